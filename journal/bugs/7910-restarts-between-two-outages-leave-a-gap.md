# Restarts between two outages make the served seconds a gap of the backup

**Found by** the independent test of the operator's tools. Release 0.2.0 has it too. **It is not fixed.**

**Symptom.** All nodes crash, serve for 20 s while they restart one at a time about every second, and crash again. The reported gap covers all 22 served seconds. No restore gives a wrong state.

**Cause.** The log of points accepts no earlier point after a later one. So before a coordinator skips the seconds of the first outage, it gives the standbys 5 s to store them, and a standby waits for up to 3 s before it skips any.
Until then every later point is only in memory. If each process restarts sooner, nobody passes the outage, and the second crash loses the rest.

**Failed attempt.** A standby starts its wait again whenever a new coordinator changes the request. With a wait that continues while the log's last point is the same, the simulator still had all 12 served seconds in the gap, so that change was removed.
A shorter wait would let one node skip seconds that another has. A fix needs a stored answer of each standby, or a log that accepts points out of order.

**Test.** `test_seconds_of_rolling_restarts_between_two_outages_are_restorable` is expected to fail.
