# The main job beside all other jobs, under a memory limit

## Question

Is a node killed if its limit is 1.1 times `--memory`, while the main job runs beside a backfill, a restore with indexes, a new stream and a group without a quorum?

## Method

Nine nodes with one thread each shared a busy machine. A monitor killed and restarted any node whose peak resident memory passed the limit.
The main job ran for 110 s on a table of 200 MB, or 300 MB with the larger setting. After 15 s that table got an index of all attributes and a stream of both images, and a restore loaded 150,000 items with five indexes.
About 6 s later, while the backfill and the restore ran, two members of one data group were killed for 40 s.

## Result

Each row is one run. In all of them the restore and the backfill finished.

| Code | `--memory` | Offered requests/s | Limit, MiB | Highest peak, MiB | Kills |
| --- | --- | --- | --- | --- | --- |
| Before the fixes of bugs 660 to 664 | 256MB | 1,500 | 282 | 409 | 27, on three nodes |
| After | 256MB | 1,500 | 282 | 231 | 0 |
| After | 256MB | 4,000, an overload | 282 | 241 | 0 |
| After | 512MB | 1,500 | 563 | 409 | 0 |
| After, the main job alone for 40 s | 256MB | 1,500 | 282 | 138 | 0 |

The main job's verification had no violation in the first, third and fourth run; that of the others was not kept. At 1,500 requests/s, about a tenth of its calls failed, while at least one group was down for a third of the time.

## Left

- A restore lists all manifests. Their number follows from the retention and not from the cluster's size: 605,000 for 35 days, at 130 bytes or more each.
- The indexes of table files grow with the data, by 0.1 to 1%. They shrink the item cache, and nothing stops them once that is at its minimum.
- The limits are separate shares of `--memory` whose sum exceeds it. The item cache gives way to some of them, and no run has filled all at once.
