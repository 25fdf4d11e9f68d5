# Bug 20: a group without a quorum blocks others

**Found** by reading, and shown by the independent check of histories: 13 of 32 items of a healthy group were locked, and 10 of 20 transactions failed.

**Cause.** A token's hash chooses its group, and only that group can decide its transaction. An undecidable intent must stay locked, but a transaction without a client's token need not depend on a dead group.

**Open;** no fix was tried. `test_transaction_does_not_need_a_group_that_has_none_of_its_items` in `node/tests/cluster/known_issues.rs` is expected to fail.
