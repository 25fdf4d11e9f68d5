# Bug 94: A replaced store was never repaired on a volume over half full

**Found by** the independent test of storage. After one flipped bit in a MANIFEST, the refill took the volume to 99% and stopped.

**Cause.** The damaged store was kept until an operator deleted it, and a repair asked for chunks whatever the free space.

**Fix.** A chunk says whether its sender is intact. On a full disk, a shard whose groups all have an intact replica removes the store that it has replaced, and no other quarantine.
A repair pauses on a full disk while another replica leads and its source is intact.

**Cost.** The damaged store is then no longer there for a salvage.

**Tests.** `test_replaced_store_leaves_a_full_disk_only_if_another_replica_is_intact` in `crates/replica/tests/cluster/repair.rs`, and the test in `crates/rocksdb/src/quarantine.rs`.
