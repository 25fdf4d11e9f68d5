# Bug 257: a write that raced DeleteTable reported a passed deadline

**Found by** the independent test of the fix of bug 279. The write got a 500 with "the deadline passed" after 0.1-0.3 s.

**Cause.** If a try may have been executed and its table is then deleted, the outcome is unknown at once. Every unknown outcome had the message of a timeout.

**Fix.** An unknown outcome has a message of its own, which names both causes. The status code is unchanged.

**Test.** `test_unknown_outcome_at_a_table_deletion_does_not_claim_a_passed_deadline` in `crates/router/tests/scripted/calls.rs`.
