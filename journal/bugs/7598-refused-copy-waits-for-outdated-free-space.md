# Bug 598: a node refused a copy for ever after its disk was briefly full

**Found by** simulator seed 210043 ([entry 1080](../decisions/1080-the-last-campaign.md)). Two groups with a leader kept two healthy replicas.

**The trace shows** that the disk of an emptied node filled while it copied a replica. The node discarded the copy and logged `free_bytes=1099512584898`.

**Cause.** A discarded copy starts again only with more free space than the disk had at the failure. The node measures its free space once in each tick, and the write had failed before the next measurement.
It therefore waited for more space than its disk ever has. Any program that fills the volume within a tick, and frees it later, had that effect. Only a restart of the node ended it.

**Fix.** If a write finds the disk full while the last measurement is above the reserve, the free space counts as zero.

**Test.** `test_copy_starts_again_after_another_program_has_briefly_filled_the_disk`, and the planted bug `refused-copy-waits-for-outdated-free-space`.
