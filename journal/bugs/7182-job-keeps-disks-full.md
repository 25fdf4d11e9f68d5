# Bug 182: A restore that did not fit the disks blocked every write

**Found by** the independent test of the operator's tools. A restore with a suffix filled the disks. Every client's write was refused, the job showed no error, and its hidden tables could not be deleted.

**Cause.** A group answered a load on a full disk like one during a short backlog. Three levels of retries then took about 90 minutes.

**Fix.** A full disk has its own answer. If a chunk gets it for 10 s, the job fails, and its tables are deleted.

**Cost.** A job fails although a later move might have made room. Writes are still refused until its tables are deleted.

**Test.** `test_restore_that_meets_full_disks_fails_soon_and_deletes_its_tables` in `crates/sim/src/backup/tests/`.
