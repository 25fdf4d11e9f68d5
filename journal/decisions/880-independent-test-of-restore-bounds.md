# 880: An independent test of the restore bounds

**Problem.** P12 had no independent test ([781](781-restore-bounds-not-independently-tested.md)).

**Method.** Commit af61ea65 ran as three to seven processes with a backup, and with two tables that split and migrated. Seven or eleven clients sent puts of new keys, and
transactions that put one key into both tables and incremented a counter. They recorded the real start, end and status of each call. Unless the table says otherwise, a fault hit the backup's coordinator.
A new cluster then restored **every second** of the run. Each restore was checked for:

- both printed bounds, with no tolerance but the offset of the clocks;
- whole transactions, counters that equal the number of restored transactions, and no refused write;
- the order of all writes, unless the restore warned;
- a refusal if a bound was over 10 s away.

**Result.** No promise was broken in 438 restores. The last column is the worst error of the lower and the upper bound against real time. A negative one means that the bound held.

| Nodes and clock offsets | Faults | Restores | Worst errors |
| --- | --- | --- | --- |
| 3, none | Stops of 20 to 300 ms within the pause of writes, a kill, a pause, a network partition, a clean stop | 43 | -4 ms, -2 ms |
| 3: +0.45 s, -0.45 s, 0 | Six changes of the coordinator | 48 | +446 ms, +449 ms |
| 3, one +1.7 s | A pause of 12 s, clean stops, kills of two and of all nodes | 62 | -3 ms, -1 ms |
| 5, one -0.9 s | Kills of two nodes, a pause, a one-way partition, a partition of another node | 60 | -3 ms, +896 ms |
| 5, one +1.7 s | Steps of the coordinator's clock by 20 s each way, a partition of two nodes for 13 s, one-way partitions | 60 | See below |
| 5, none | Five partitions in which a node of one side restarts 30 to 150 s ahead | 57 | -3 ms, -4 ms |
| 3 that grow to 7 | New nodes that start 30 s ahead, a kill, a pause | 43 | -6 ms, -3 ms |
| 3 of 7d50ad21, twice | Kills and pauses, then a kill of all nodes under load and a start of af61ea65 | 65 | Within the offsets |

The upgraded backup continued in its chain. Only the two or three seconds in which no node ran are a gap, and the earlier release's seconds restore without bounds, within 1.5 s of their time.

**Skew below a second shifts the bounds, and a change of the coordinator adds nothing to that.** That change was the lead of 781, but no error exceeded the offset of one clock, and no pair of bounds was inverted.
The manual states this accuracy. It is the real limit, though: a coordinator that is 0.9 s behind four right clocks prints two bounds that are 1 ms apart and both 0.9 s early, without a warning.
Peers report whole seconds, so readings in milliseconds would be needed to do better.

In the fifth run, three seconds had a lower bound that was 1 s late. Two of the three queried clocks were wrong then, and each of those seconds was refused because the clocks disagreed.

**Not tested.** A suspended machine, a step of all clocks at once, an S3 destination, exports, and table changes during the faults.
