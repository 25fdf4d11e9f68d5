# Bug 184: Over a slow link to S3, no backup or restore ever ended

**Found by** the independent test of the operator's tools. At 4 Mbit/s a backup of 30 MB never became restorable and named no problem. At 16 Mbit/s a restore of 120 MB finished no task.

**Cause.** A request had 30 s with its body. The transfers of all groups shared the link, timed out together, and started again together.

**Fix.** A download has 45 s for each 128 KB. An upload shows no progress, so it has 45 s plus its size at a required rate. That starts at 256 KB/s, falls to a quarter with each timeout, down to 8 KB/s, and recovers with fast uploads. While no base exists, the status names the error of a task that the scan repeats, and a job logs it.

**Cost.** A server that stops answering fails a request after 45 s instead of 30 s, and a large upload after up to 10 minutes.

**Test.** `test_download_that_makes_progress_outlasts_the_timeout` and `test_upload_that_times_out_gives_the_next_one_more_time` in `crates/object-store`, and `test_first_scan_reports_a_task_that_it_repeats` in `crates/sim/src/backup/tests/`.
