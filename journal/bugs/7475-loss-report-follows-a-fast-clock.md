# Bug 475: the report of `recover-group` gave a time from a fast clock

**Found by** the independent test of group recovery, before any release.

**Symptom.** One node ran for 3 s with its clock 300 s ahead. A later recovery reported that writes since a time 300 s in the future may be lost, and 2,683 of 2,685 lost writes were older.

**Cause.** The time was a timestamp of the group, and those follow the fastest clock that any node has had. It is the same kind as [bug 474](7474-loss-report-has-a-late-time.md): a value that orders writes was shown as a wall time.

**Fix.** The report has no time, and says that the age of the lost writes is not known. Subtracting the clock's present lead would miss one that has since been overtaken. A stored wall time would still be wrong if the leader's own clock was fast.

**Test.** None is possible, because the field is gone. The simulator checks that the reported ranges cover every lost write.
