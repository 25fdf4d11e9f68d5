# Even merges, and spare files of any size

## The problem

With data of ten times the memory, the write p99 was 7 ms at 2,140 item writes/s for each core, where GetItem had 3 ms, and it reached its limit at little over half of the peak.
Merges take only 6 us of a request's 142. Suspending them nevertheless lowered the p99 by a quarter to two fifths, so they delay the requests at the disk, and mostly the log's sync.

Each merge wrote at twice the log's rate. Merges of checkpoint tables need about 0.65 of it, and those of slices 1.2. Two merges thus overlapped at four times the log's rate,
and then paused. All replicas get the same writes, so their bursts also coincide.

## Method

Three nodes on six cores of an idle AMD EPYC VM shared one disk, with `--memory 512MB --direct-io` and 5 GB. One build drew a setting at random every 2 or 3 s, and each of three runs had
10 or 12 s of each. A cell is the geometric mean of the seconds' p99 in ms, over all requests. Runs of one setting differ by as much as most settings do, so only a change that won all
three runs was kept. A slower merge leaves work to the next setting, which flatters it.

| At 3,150 item writes/s for each core | p99 | Kept |
| --- | --- | --- |
| Twice the log's rate | 8.9, 7.8, 8.5 | |
| No merges, as a bound | 6.4, 5.1, 4.9 | |
| 1.1 times the log's rate for checkpoint tables, and 0.8 for slices | 7.0, 7.4, 6.7 | As a ramp |
| Reads and writes of 64 KiB in place of 256 | 8.0, 7.9, 6.2 | No |
| At least 0.8 ms between two syncs of the log | 7.6, 8.4, 6.7 | No |

| At 3,800, on another VM, with a ramp from 0.75 and up to 2 GiB of spares | p99 | Kept |
| --- | --- | --- |
| Only files from 4 MiB become spares | 12.8, 17.3, 20.0 | |
| All files do | 10.2, 16.1, 14.4 | Yes, from 16 KiB |
| The same, and a reused file is not truncated | 8.5, 13.5, 18.2 | No |
| That, with reads and writes of 64 KiB | 13.3, 16.5, 20.0 | No |
| That, with 0.8 ms between syncs in their place | 12.7, 13.9, 17.5 | No |

## Decisions

**The rate of a merge rises from the log's rate to three times that** while its backlog goes from 1 to 1.5, and by a factor of 16 for each further unit as before. The merges thus settle at the rate that they need,
and run nearly all the time. The cost is space: by that formula, deltas settle about a tenth above their limit under this load. The ramp starts at 1, and not at the 0.75 of the experiment, so that a bulk load
on a nearly full volume never outruns the merge of its checkpoint tables. That exact ramp was not compared with the constant rate.

**The merge of a slice hurries for the checkpoint tables that wait behind it.** A store runs one merge at a time, so a slow base merge would otherwise let them accumulate until writes are shed.
No run showed that stall, with or without this rule. It matters more at the lower rate, and a test constructs the case.

**Small files become spares too.** A merge of checkpoint tables retires 24 files at once, nearly all below 4 MiB with so little memory. Each removal discarded its blocks, at about 0.5 ms on this disk.
The spares keep their limit of 512 MiB; 2 GiB added 1.2 GB to a node with 5 GB of data, and was not measured by itself.

## Not built

- A file that is longer than its table would save the remaining discards. It won two runs of three, and every count of disk space would have to include the unused ends.
- Fewer syncs in a checkpoint. A checkpoint takes 2 us of a request, and no write waited for one in any of these runs.
- Blocks of 4 KiB, and fewer tables under a Query. Cold Queries take 1 to 2 us of a request.

## What limits the rate now

At 3,800 item writes/s for each core, the nodes use 5.5 of their six cores, at 116 us for each request, where a closed loop takes 81. Of the 116, the store's threads have 9 and the cold reads about 8.
The target of 4,200 allows 114 us with no idle time at all. A store that cost nothing would leave about 99, so most of the remaining gain must come from the request path and from larger batches.
