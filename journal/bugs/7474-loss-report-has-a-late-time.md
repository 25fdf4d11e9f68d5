# Bug 474: the report of `recover-group` gave a time after the lost writes

**Found by** the independent test of group recovery, before any release.

**Symptom.** The survivor led its group, and its machine froze for 25 s. The two other members served on, and were then lost. The report said that writes since the end of the freeze may be lost, but 2,357 of 2,519 lost writes were older.

**Cause.** The woken survivor still took itself for the leader, and logged entries with current timestamps. The recovery commits the whole log, and the report took its time from the state after that.
The design had noted that such entries prove nothing about generations, and missed that the same holds for their times.

**Fix.** The time is read from the survivor's committed state when the command arrives, and is logged with the request. A second recovery before the group has settled keeps it.

**Test.** `test_reported_time_precedes_the_uncommitted_writes_of_a_leader_that_was_paused`, with the planted bug `loss-report-dates-uncommitted-entries`.
