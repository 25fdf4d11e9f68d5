# Bug 474: the report of `recover-group` gave a time after the lost writes

**Found by** the independent test of group recovery, before any release.

**Symptom.** The survivor led its group, and its machine froze for 25 s. The two other members served on, and were then lost. The report said that writes since the end of the freeze may be lost, but 2,357 of 2,519 lost writes were older.

**Cause.** The woken survivor still took itself for the leader, and logged entries with current timestamps. The recovery commits the whole log, and the report took its time from the state after that.
The design had noted that such entries prove nothing about generations, and missed that the same holds for their times.

**Fix.** The time was first read from the survivor's committed state, which passed that test. [Bug 475](7475-loss-report-follows-a-fast-clock.md) then showed that no timestamp is a safe bound, and the report no longer has a time.
