# Bug 11: A damaged log frame lost a write without a report

**Found** in [411](../decisions/411-truncated-logs.md), and shown by the independent test of earlier leads. One flipped bit in the last frame returned the old value. In an earlier frame it stopped a one-node cluster for good.

**Cause.** An invalid frame without a successor passed for a torn write, although the restart marker proved its sync. Any other damage truncated the log.

**Fix.** The marker is proof if the disk has remains of the frame; a restored copy has none. An empty frame follows the last records within two ticks, which is proof after a reboot too. A frame that is
proven synced is corrected if one bit or its padding explains the 64-bit checksum, so nothing is truncated. The end of the log is read twice, since one wrong read also looked like a torn write.

That left a destroyed sector, which is how disks usually fail. So each frame now ends with a parity block, from which any one 4 KiB block of it is reconstructed, the header included.
That needs no proof of a sync, so it also works for the last frame across a reboot.

**Why it is safe.** A reconstructed frame must pass both 64-bit checksums and continue the chain, so it is the frame that was written. If it was torn and never acknowledged, the result equals a write that
completed just before the crash. Every later start reconstructs the same frame from the same bytes. A frame whose file ends before its parity block stays invalid, as after a write that found no space.

**Left.**

- Two destroyed blocks of one frame truncate the log. More parity moves that limit, and no amount removes it.
- If they are in the last frame within 200 ms of a stop that a reboot follows, the loss is silent. In one history the frame is synced and acknowledged, and the disk then returns the old bytes for all its blocks.
  In the other, power fails before the first of them is written. Both leave the same disk, and the second must start. A further sync only adds a block to the first history.
- The entries after a truncation stay unused. They are effects on a state that lacks the destroyed frame, which can hold any group's entries, votes or installations. A rename or a transaction's commit
  that is applied across that gap gives a state that never existed, and nothing says which groups are affected. A Raft log without a gap in its indexes could be spliced, but only
  with a rule for each kind of record in the gap. That was not built.

**Cost.** 4 KiB more in each write of the log, so a log of small batches grows twice as fast. One more sync after each burst of writes. A correction is repeated at each start until the next checkpoint,
and a torn frame that its parity completes counts as damage in the metric.

**Tests.** `crates/storage/tests/suite/log_damage.rs`, in which two tests are expected to fail. The test of flipped bits in `faults.rs` demanded that some flips cost the last batch, which is this bug; it now allows no loss.
The tests of truncation flip two bits, since one no longer truncates.
With the parity they damage two blocks. Tests of full disks had sizes for frames of one block, so one has twice the reserve, and those of replicas have segments of twice the size.

**Later.** A sole voter now syncs its log position to a second file before it acknowledges, so its destroyed last frame is reported. [Decision 740](../decisions/740-log-position-file.md) has the design and the proofs of the remaining limits. No test of this bug is expected to fail any more.
