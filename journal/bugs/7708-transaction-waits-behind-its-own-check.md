# A transaction waited behind a read that its own check blocked

**Found by** the independent check of a record of requests, in the fix of [613](7613-partition-key-order.md). Release 0.2.0 does not have this bug.

**Symptom.** With `--shard-by-partition-key` and a key that spans two groups, four clients of one order stalled together for 2.5 s, again and again. They made 553 calls in 20 s, against 30,951 in the control.

**Cause.** A transaction checked the order's header in one group, and its put in the other group sent `AwaitIntents`, which queued for another transaction's update of the header. A read queued ahead of it. After that update's commit only the first waiter was tried, and the check still blocked it.

**Fix.** `AwaitIntents` holds nothing, so it is tried at every change of the item.

**Test.** `test_prepare_does_not_wait_behind_a_read_that_its_own_check_blocks`.
