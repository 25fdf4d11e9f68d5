# An omitted node repaired the restored ones, because a voter without a stamp counted as current

**Found by** the simulator, with seed 1500000009 of an intermediate build. It is a fault of the fix of [420](7420-rollback-omits-a-node.md), which no release has.

**Symptom.** Four of five machines were rolled back. One shard of the fifth admitted three of them as single old disks, and gave them its later entries, 0.4 s before its process refused. A restored machine then returned an item of the abandoned history.

**Cause.** That shard had no stamp of the fourth restored machine, which was in none of its groups and had not been relayed to it. Every group of the others had a voter there or on the omitted machine.
A voter counted as suspect only if it was rolled back, or had a stamp and was silent. With no silent peer left, the shard took each group for repairable, although no peer had shown a stamp.
By reading, a shard with stamps of only two processes did the same at the first answer.

**Fix** (`rollbacks/inquiry.rs`). While no peer has shown its stamp and at least two processes are rolled back or silent, a node also waits if some group has only such voters and those of which it has no stamp.

**Cost.** A shard whose stamped peers are all restored or down waits until one of them answers or is repaired by others. If two or more disks were restored at once and it has stamps of no other process, that can need `remove-node` or `--accept-mixed-disks`.

**Tests.** `test_voter_without_a_stamp_does_not_count_as_current`, and the one after it for ordinary restores.
On the build that showed it, the seed passes with this change alone.
