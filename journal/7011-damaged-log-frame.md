# Bug 11: A damaged log frame lost a write without a report

**Found** in [411](411-truncated-logs.md), and shown by the independent test of earlier leads. One flipped bit in the last frame returned the old value. In an earlier frame it stopped a one-node cluster for good.

**Cause.** An invalid frame without a successor passed for a torn write, although the restart marker proved its sync. Any other damage truncated the log.

**Fix.** The marker is proof if the disk has remains of the frame; a restored copy has none. An empty frame follows the last records within two ticks, which is proof after a reboot too. A frame that is
proven synced is corrected if one bit or its padding explains the 64-bit checksum, so nothing is truncated. The end of the log is read twice, since one wrong read also looked like a torn write.

**Left.** A frame that is destroyed within 200 ms of the stop, with its header or across a reboot, is a torn write to any reader; only a second sync for each commit would tell them apart. So is a burst that also destroys every later frame. Wider damage, or a bit in
a frame over 128 KiB, still truncates. A one-node cluster then needs a salvage, since going on could lose a write, and the entries after the damage stay unused.

**Cost.** One more sync of 4 KiB after each burst of writes. A correction takes up to a few seconds at each start until the next checkpoint.

**Tests.** `crates/storage/tests/suite/log_damage.rs`, whose last test is expected to fail. The test of flipped bits in `faults.rs` demanded that some flips cost the last batch, which is this bug; it now allows no loss.
The tests of truncation flip two bits, since one no longer truncates.
