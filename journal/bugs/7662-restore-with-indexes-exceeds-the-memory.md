# Bug 662: a restore with indexes exceeds the memory

**Found by** the independent tests of restores and of indexes.

**Symptom.** A restore with indexes took over twice `--memory`, and writes to another table failed. These runs had three nodes with `--memory 256MB`, on a busy machine.

| Restore | Build | Highest resident memory, MB | Failed writes to the other table |
| --- | --- | --- | --- |
| 300,000 small items, five indexes | Release 0.2.0 | 560, 570 | 35, 6 |
| | Before the fix of [bug 630](7630-log-entry-exceeds-a-frame.md) | 320 | 3 |
| | Later builds | 303, 318 | 0, 9 |
| | With grants only | 264 | 2 |
| | With the whole fix | 257 | 0 |
| 6 MB, 20 indexes | Before the fix of bug 630 | 262 | 3 |
| | Later builds | 256, 267, 283, 245 | 0, 5, 3, 0 |
| | With grants only | 242 | 4 |
| | With the whole fix | 208 | 0 |

Two more runs gave no result, because their restores refused the latest time as unordered.

**Cause.** The deliveries of all indexes were outside any budget, as in [bug 660](7660-backfill-floods-one-node.md). A load could also queue 64 MiB for each index, and its entries were taken until the store shed clients' writes too.
Each index started in one group.

**Fix.** Receivers grant the bytes of deliveries, and the queues of a shard share one limit for what they have read. A load waits while its queues in a group together exceed a 64th of the shard's memory,
and both it and its deliveries yield when a store of their group nears its backlog. A restore or a salvage spreads each index as it spreads the table.

**A wrong guess** was that the fix of bug 630, which ends a load when its log entry is full, had brought the first gain. The build before it does as well. That gain probably comes from the pacing of bulk writes in commit d2a96c36, which was not tested by itself.

**Test.** `test_restore_spreads_each_index_before_it_loads_the_table` in the simulator, and those of bug 660. Resident memory itself varies between runs, and has no test.

**Cost.** A restore with indexes is slower on small nodes, because it now waits for their checkpoints. The second restore above took 10 s in one run, and 5 s in one before the fix.
