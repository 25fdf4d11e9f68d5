# A restore with indexes exceeds the memory

**Found by** the independent tests of restores and of indexes. This bug is smaller than it was, and still open.

**Symptom.** A restore with indexes took over twice `--memory`, and writes to another table failed. These runs had three nodes with `--memory 256MB`, on a busy machine.

| Restore | Build | Highest resident memory, MB | Failed writes to the other table |
| --- | --- | --- | --- |
| 300,000 small items, five indexes | Release 0.2.0 | 560, 570 | 35, 6 |
| | Before the fix of [bug 630](7630-log-entry-exceeds-a-frame.md) | 320 | 3 |
| | Later builds | 303, 318 | 0, 9 |
| 6 MB, 20 indexes | Before that fix | 262 | 3 |
| | Later builds | 256, 267, 283 | 0, 5, 3 |

One more run gave no result, because its restore refused the latest time as unordered.

**A wrong guess** was that the fix of bug 630, which ends a load when its log entry is full, had brought the gain. The build before it does as well. The gain probably comes from the pacing of bulk writes in commit d2a96c36, which was not tested by itself.

**Cause of the rest, from reading.** The deliveries of all indexes are outside any budget, as in [bug 660](7660-backfill-floods-one-node.md). No fix was tried.

**Test.** The expected failure of bug 660 shows those deliveries. This bug has none of its own: without a profile, the remaining excess shows only as resident memory of real processes, which varies between runs.
