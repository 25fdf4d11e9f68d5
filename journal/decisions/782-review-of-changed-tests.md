# Review of the tests that changed after 7d50ad21

**Problem.** A test that changes with its code can hide a regression. It must stay as strict, unless its promise changed or its case became a stated limit with a test of the remedy.

**Method.** The differences up to 2ee24dce were read. No bug was planted to confirm a verdict, and the bodies of changed planted bugs were not reviewed.

## Weaker than before

| Test | What it no longer detects | Smallest repair |
| --- | --- | --- |
| `test_original_of_a_shed_copy_does_not_apply_after_its_lifetime` | The copy goes to a second server, so it never meets its original. | Share the fixture. |
| `test_pages_wait_for_capacity_and_slow_ones_release_it` | It skips an error of any type that mentions a deadline. | Assert the type of each error. |
| `read_restores` in `tests/promises/faults.py` | All times but the last use `--allow-uncertain`, so a needless refusal passes. Contents are still checked. | Try without the flag, and accept a refusal only near an outage. |
| `check_step_in_partition` | It expects the same refusal with and without a clock lead, and checks neither contents nor bounds. | Restore the time, and call `check_time_bounds`. |

## Accepted

| Tests | Reason |
| --- | --- |
| The scrubber test (0ff3aacc) | It still needs both repairs without a read. It repeats only after a leaf has moved, and checks the data each time. |
| The rest of `deadlines.rs` | Requests are now dated by polls. Of the changed statuses, those that matter go from success to refusal. The test of an unknown age lost its input; the replacement is the branch for a failed `getsockopt`, for which this review saw no test. |
| Token lifetimes (c0846841) | They are stricter, and follow the corrected promise. |
| Controller outages (8bbb6972) | An uncertain time is allowed only if a data group also lost its quorum. The items are still checked. |
| The simulator's random restores | They excuse one warning on unordered points, as before, and now check both bounds. |
| `tests/promises/restores.py` | The printed bounds can only narrow the earlier margin. |
| `test_last_machine_of_a_zone_gets_only_the_replicas_that_fit` (3ae1edc6) | It needs one new replica instead of three, but now bounds the item bytes on both sides. Its safety checks are unchanged. |
| Histories (cbf51178, 2ba81e4d) | The frame header grew, and only abandoned machines are exempt from the monitors. An old one-node disk must now refuse reads. |
| Expected failures that became limits | Each limit has a test of its remedy or of its report. |
