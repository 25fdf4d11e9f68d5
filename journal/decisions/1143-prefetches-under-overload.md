# Prefetches under overload

## The problem

A prefetch is repeated if a checkpoint has finished meanwhile, because the write buffers then no longer show what has replaced its result. "Meanwhile" began when the job was created.
Under overload, a job waits for a thread for a tenth of a second or more, and a node with `--memory 384MB` finishes a checkpoint every half second. The busier the disk was, the more reads it therefore made twice.

## Options

| Option | Verdict |
| --- | --- |
| Accept a result across the checkpoint that was already running when the job was created | Not built. It holds only for keys that no buffer had, so not for a Query. |
| **Count from the start of the read.** The job's thread loads a shared count of the finished checkpoints. | Chosen. It covers every kind of job, and replaces the special case for waiting bulk jobs. |

## Measurements

Three nodes had `--memory 384MB --direct-io` and 3.8 GB with a backlog of merges, on six cores of a 32-core EPYC VM whose other cores and disk were busy. Two builds alternated, and were offered 5,200 item writes/s for each core for 10 s, which the disk could not serve.

| | Before | After |
| --- | --- | --- |
| Item writes/s that each core served | 3,368; 3,564; 3,693 | 4,063; 3,972; **3,269** |
| Disk reads for a request | 0.92; 0.88; 0.83 | 0.83; 0.84; **0.94** |

Two pairs of three gained, and the third lost. The count of reads is the whole device's, so it includes other programs. The repeated jobs themselves were not counted. Within the latency limits a job hardly waits, and nothing changes.

## An inconclusive comparison

The changes of entries [1140](1140-the-cost-of-a-cold-read.md) and [1141](1141-table-files-without-truncation.md) together ran against a build without them, at 4,000 item writes/s for each core, on the same data. Nine of ten runs overloaded the disk, which other programs also used.

| Served for each core | Without | With |
| --- | --- | --- |
| Three pairs of 13 s | 4,008; 3,742; 3,735 | **3,442; 2,747; 2,646** |
| Two pairs of 12 s, minutes later | 3,299; 3,061 | 3,373; 3,736 |

The first three pairs alone would show a loss, and the next two a gain. A sync took 1.1 to 5.5 ms in these runs, against 0.5 ms in an earlier run that served 4,000 with a write p99 of 10.4 ms.

Three further pairs of 13 s had 3,400 for each core, and also this entry's change:

| | Without | With |
| --- | --- | --- |
| Served for each core | 3,256; 3,191; 3,405 | 3,395; 3,398; **136** |
| Write p99, ms | 889; 1,090; 36 | 125; 26; **19,399** |

The collapse of the last run is unexplained, and its nodes' logs were lost. The nodes used about one core in all, a sync took 1.3 ms, and the device served 29,000 reads a second for all programs.
The machine's load average was about 150. Five more runs of that build served 2,781 to 3,408, and none collapsed. The comparison needs an idle machine.
