# Bug 283: a paused endpoint hung `coppice import`

**Found by** the independent test of clients. The endpoint's node was paused during an import. The table appeared after 8 s, and the command had printed nothing after 200 s.

**Cause.** The limit of 120 s for a silent endpoint was checked between polls, and each poll had the general timeout of an hour.

**Fix.** A poll of a job has 30 s, for restore, export and salvage too. Other admin requests keep the hour, because some of them read all data before they answer.
The independent test of this fix found the same mistake in `status --wait-healthy`, which outlasted `--wait-timeout`. Its polls now have 15-60 s.

**Tests.** The one in `crates/coppicedb/src/commands/status.rs`, and `test_endpoint_that_never_answers_ends_the_wait_for_a_job` in `crates/coppicedb/src/commands/backup.rs`.
