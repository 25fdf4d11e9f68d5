# Bug 792: a repair waits for one volume with enough space, although its zone has plenty

**Found by** the run with 3 TB on 500 two-core machines (commit 2c6fa5a9).

**Symptom.** Seven minutes after five machines of one zone had been destroyed, six groups still had only two replicas. `status` said that the repair of five waited, because no node had the disk space.

**The admission rule worked as documented.** The volumes reported a capacity of 270 GB, but the margins depend on the usable space, which was about 25 GB.
A destination must keep 15% of that and twice its reserve of 2 GiB free, so 4.3 GB. The amplification with its margin was about 1, as estimated from one node's files.

| | GB |
| --- | --- |
| The five groups | 6.1 to 7.3, and 32.6 in total |
| The free space that the smallest needed | About 10.4 |
| The zone's node with the most free space, which was receiving the sixth group (5.5 GB) | 12.0 |
| The next node | 10.3 |
| The median of the 141 nodes of the zone that answered | 8.7 |
| The zone's free space above the margins | About 700 |

The median node had 18.5 GB of items, for which the [operations guide](../../docs/guide/operations.md) asks for at least 28 GB.

**Cause.** A replica is copied whole, and a blocked repair had no effect on any other plan. The planner neither migrated leaves out of that group, nor moved a small replica off a volume to free space there.
`balance_bytes` shrank a group only if a member's volume was nearly full or above its share, or if the group exceeded 1.25 times the mean.
The five groups did exceed that, and 249 migrations were running, so they might have fit later. The run ended before it could show that.

**Test.** `test_group_that_fits_on_no_volume_is_repaired_if_its_zone_has_space` in `crates/controller/tests/planner/bytes.rs` failed without the fix. It runs the planner against a model of 102 nodes with volumes of 30 GiB and groups of about 5.6 GiB.
One node fails with 18 GB of items, and its zone has space for 87 GB by the planner's margins. After 10 minutes none of its three groups was repaired. With volumes of 40 GiB, which is the control, all were.

**Release 0.2.0** (7cf37bb3) has the same admission rule and the same `balance_bytes`.

**Fix.** `list_oversized_groups` finds the groups that need a new replica which the failure domains allow and no volume admits. That covers a lost or removed node, a drain, and a copy whose destination has filled.
`balance_bytes` serves those groups first, and migrates their leaves to healthy groups until they fit. Each migrated leaf has three replicas at once.
A destination's volumes must pass the admission rule of a copy, so a zone that really lacks the space is not filled by leaves instead.

Moving a small replica off a volume was not tried. It would copy bytes that already have three replicas, and needs a volume that admits that replica.

**Cost.** A blocked repair now causes migrations, which are not undone if the node returns. On 500 machines, it made five such groups fit within nine minutes ([entry 1350](../decisions/1350-three-terabytes-after-the-fixes.md)).
