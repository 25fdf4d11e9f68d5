# `restore --table` revived the expired tokens of a history that release 0.2.0 had replaced

**Found by** the independent test of the operator's tools, by reading. It was reproduced in the simulator only.

**Symptom.** A new transaction that reused such a token got 200 without applying.

**Cause.** A cluster lists its earlier histories, and takes any other point for one of another cluster, whose tokens it loads without any age. Release 0.2.0 did not write that list.

**Fix.** An unlisted history that has this cluster's id, and precedes the listed ones, gives its tokens the age since its point by the agreed clock. Nothing shows whether a recovery or a rollback has lost them, so the unexpired ones are loaded.

**Cost.** For such a point an outage counts toward the age. That includes a rollback of all disks to a time before any backup, if a new backup starts before the restore.

**Test.** `test_restore_of_one_table_loads_only_the_unexpired_tokens_of_an_unrecorded_history`.

**Replaced.** A recovery also leaves an unlisted history, whose live tokens this fix omitted. Since [bug 905](7905-restore-omits-live-tokens.md), only archived seconds counted as the age. Since [bug 935](7935-restore-omits-renewed-tokens.md) none do, so the symptom is back as part of known issue 905, and the test is an expected failure.
