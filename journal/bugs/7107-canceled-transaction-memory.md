# Bug 107: canceled transactions with `ALL_OLD` took several times `--memory`

**Found by** the independent test of guards and limits.

**Symptom.** 192 connections whose 100 conditions failed on items of 400 KB took nodes with `--memory 512MB` to 2-3 GB.

**Cause.** A vote carried up to 32 MB of items. Nothing counted them while they waited for their barrier at the leader, or for the other votes at the coordinator.

**Fix.** A cancellation returns at most 4 MB of items, like a read transaction. A shard's leaders count the large items in their replies to writes and prepares, and refuse
further such requests at 16 MB. The gateway charges a no vote like the result of a read.

**Cost.** Beyond 4 MB, a failed condition's reason is a `ValidationError`. `test_vote_reports_returned_items_beyond_its_limit_as_errors` now expects that lower limit.

**Tests.** `test_leader_holds_few_returned_items_at_once`, `test_items_of_no_votes_are_charged_until_their_attempt_ends` and `test_items_of_all_no_votes_share_one_limit`.
