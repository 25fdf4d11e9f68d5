# Bug 34: an intent's age omitted the time in which its group was down

**Found** in entry 442.

**Cause.** The age follows a monotonic clock of the group, which a new leader continues from the time at which it logged the last entry. A restarted process does not know that time.

**Fix.** Before its first intent, a leader logs the wall clock time at which that clock read zero. A successor that has logged no entry since its own start continues from its wall clock, if that gives the later reading.
Every other successor still uses only monotonic time. Only reports read this clock.

**Cost.** One small record for each leadership with transactions. After such a restart, the ages of the surviving intents are off by the difference between two machines' wall clocks.
The other part of this bug, silent nodes in `status` on large clusters, was not examined again after bug 114.

**Tests.** `node/tests/cluster/loaded_intents.rs`. The former expected-failure test restarted each node with the wall clock time of its first start, so no node could have known of the outage.
It now runs with correct clocks, and also bounds the age from above. A second test keeps clocks that differ by 1,000 s, and shows that a failover ignores them.
