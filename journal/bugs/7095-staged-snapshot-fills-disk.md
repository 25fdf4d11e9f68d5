# Bug 95: A returning node filled its disk with a staged snapshot

**Found by** the independent test of replication. On volumes that were 60-70% used, a node that needed a snapshot never caught up.

**Cause.** The snapshot is staged beside the old store, and both did not fit.

**Fix.** When the disk gets full during a transfer, the replica logs all its keys as lost and deletes them. It keeps its log and its votes, as after [damage](../decisions/410-repair-of-damaged-ranges.md). Only an intact replica sends a snapshot, so a newer copy exists.

**Cost.** Until the snapshot is installed, a salvage finds no items of that group on this node.

**Test.** `test_returning_voter_catches_up_without_room_for_a_second_copy` in `crates/replica/tests/cluster/member_health.rs`. Its expected-failure version shrank the disk again after each release of space, so no fix could pass it.
