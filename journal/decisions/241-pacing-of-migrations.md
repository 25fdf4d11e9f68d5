# What the slowest requests wait for during a migration

A temporary patch logged every turn over 2.5 ms and every disk job over 4 ms, with its CPU time, and each seal and activation. The
machine was shared, at a load average of 30-170, so only large differences count.

## The measurement itself

In `hot_range.py`, the p99 of each second was 1-2 ms for three seconds and 7-28 ms from then on, also without a viral key. That is
when the script begins to poll, by starting `coppice` ten times a second, and I had run it on the generator's core. On another core,
the other players' p99 was 2.3 ms on the old build, and 3.8 ms (viral) and 3.0 ms (ascending) on the new one, at 5,000 requests/s on
tmpfs. The runs of entry 151 did not pin the script, so some of their misses may have this cause; that is not proven.

Each `coppice tree` also made every leader rank its sampled keys, which only `hot-keys` shows. That took a turn of 3-6 ms on a
busy leader. It is now done only for `hot-keys`.

## One leaf at 500 writes/s

| Suspect | Found |
| --- | --- |
| Seal to redirect | 1-5 ms on tmpfs and 2-8 ms on the disk, for a few writes in each migration |
| The survey, and the delete of the source's copy | No turn over 3 ms |
| First use of a huge page, while a node's memory grows | Turns of 7-9 ms, mostly in a node's first migration |
| The disk | The slowest write, 33 ms, waited for syncs of 24-29 ms on all five nodes at once |

So the handoff is not what the slowest write waits for, and I did not change it. A redirect at the seal would save the held writes
two round trips, but the destination would have to hold requests (entry 003). With the script on its own core, the slowest write on
the disk took 13 ms on the old build and 17 and 20 ms on the new, and 13, 17 and 16 ms in the seconds after the last migration.

## Several leaves of a busy group

A move of load starts up to six migrations for each destination. Each had the whole rate limit, and all made their steps in one
turn. Each also reads all of the group's retry records, at about 130 ns each. Now they share the limit, take one step in each turn,
and pause between steps through the records in proportion to their number.

Five leaves left one group that took 5,000 item writes/s of `purlane`, on three nodes with three cores and real-time priority.
The p99 of a second without a migration was mostly 2-4 ms, and up to 11 ms on the old build, which the script's polls delayed.

| Leaves, and traffic before | Build | Seconds | Highest p99 of a second, ms | Highest median, ms |
| --- | --- | --- | --- | --- |
| 72 MB, 6 s | Old | 2.6 | 17 | 4.0 |
| | Shared limit, one step a turn | 3.0 | 11 | 1.9 |
| | The same at 8 MB/s | 10.1 | 8, and 15 in the pass over the records | 0.8, and 4.4 |
| 18 MB, 15 s | Old | 1.0, 1.2 | 23, 23 | 4.6, 6.7 |
| | With the pauses too | 1.6, 2.1, 1.8 | 10, 24, 11 | 1.2, 6.7, 4.1 |

Four runs of the first case without that priority were too noisy to rank the builds. A copy at 32 MB/s costs about as much as 16,000 puts/s
cost in bytes. The balancer now corrects small excesses (entry 240), so such a move copies at a quarter of the rate, and takes separate hot
leaves where it took their cold neighbours. I did not measure that choice of leaves by itself.

## Not built

- **One pass over the records for all migrations.** It would save about 50 ms of CPU for each further migration of a group with
  400,000 records. The pass is the largest cost left, but only at rates near the peak.
- **Several chunks in flight.** Between machines a migration copies 7 MB/s. Every row above shows that bytes per second are what
  the other requests pay for, and a hot range moves in several migrations at once, which together can reach the limit.
