# An unavailable group delays the index keys of healthy ones

**Found by** the independent tests of indexes and of the design. This bug is open.

**Symptom.** While one group has no quorum, the entries of healthy keys fell 19 s behind in 37 s, consistent Queries of a local index failed for other keys, and a node with 4,109 stalled deliveries refused table operations.

**Cause, from reading.** A batch waits for all its owners, and holds one of 16 slots for 5 s. A local read waits for the head of the whole queue. Deliveries count towards the limit of table operations.

**No fix was tried.** Each owner needs its own acknowledgments and slots, and a local read should wait only for the records of its range.

**Test.** `test_local_read_does_not_wait_for_the_record_of_another_hash_key` is expected to fail.
