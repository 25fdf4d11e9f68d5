# Keep the price of a write near the write amplification

## Problem

With `--memory 1GB` and 37,000 players, one run failed 9,166 calls at 6,000 item writes/s, 20 s after the bulk fill. Another run of the same command failed none.

From 24 files in level 0, a byte of the log was admitted for 2 bytes of compaction, and that price grew eightfold for each 12 further files. A compaction's input
counts until it ends, so under bulk writes level 0 swings between 16 and 32 files, and the price between 0 and 8, around a write amplification of 3-4. A fill that
ends near the peak leaves 120 MB/s of compaction, which then admits 15 MB/s of log. 9,000 item writes/s need 18. That lasts until the compaction ends, up to 30 s.
So the failure depends on where in that cycle the fill ends.

## Measured

`purlane` at 9,000 item writes/s runs beside `load`, which is stopped when level 0 reaches a given size. Each row has two such episodes on one cluster, of which
seconds 2 to 20 after the stop count. Three nodes on six cores, `--memory 1GB`, 256 MiB of page cache, a shared machine.

| Option | Stopped at, files | Compaction MB/s | Most seconds that a node shed writes | Failed calls |
| --- | --- | --- | --- | --- |
| As it was | 30, 30 | 116-127 | 6.0, 5.3 | 2,365, 1,550 |
| **A price of at most 3.5 up to 36 files** | 29, 33 | 119-177 | 0, 4.0 | 0, 73 |
| That, and migrations wait from 24 files on | 31, 31 | 138-258 | 0, 0 | 0, 0 |

The peak under bulk writes rose from 32 files to 37. Beyond 36 the price grows as before, so level 0 stays bounded.

One fill of 37,000 players with the chosen option ended at the peak: level 0 stayed at 29-32 files for the next 30 s. At 6,000 and then 9,000 item writes/s, no request was refused or retried.

## What remains

The 73 calls failed while the log took 43-50 MB/s, most of it presumably for migrations of the bulk table. They compete with client writes for admission.
Making them wait (commit 6e0170e) was removed again. In the fill of 37,000 players, one node then aborted 19 migrations at their timeout of 10 s, against none, and the copying
moved into the minute after the fill. The faster compaction in that row also explains its result by itself. A better rule needs to tell bulk client writes from moderate ones, and
needs the followers' backlog, which a leader does not know.

## Wrong guesses

- That pacing slowed the compaction. At 24 files its limit is 16 times the even rate. The thread got 0.35-0.45 of the core that it shares with an API thread and the log.
- That the log overstates compaction's work, by its padding. Charging the write buffer's growth instead (commit 6641435) counted 14-23 MB/s where the log had 16-22, and was removed.
- That a smaller store would show it. With `--memory 512MB`, three fills of the old code were followed by no refusal.
