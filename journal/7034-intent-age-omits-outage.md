# Bug 34: an intent's age omits the time in which its group was down

**Found** in entry 442.

**Cause.** The age follows a monotonic clock of the group, which stands while no member runs. The other part of this bug, silent nodes in `status` on large clusters, was not examined again after bug 114.

**Open;** no fix was tried. `test_lifetime_of_an_intent_includes_an_outage_of_its_group` in `node/tests/cluster/known_issues.rs` is expected to fail.
