# An empty page at the end of an outage hid old records

**Found by** the independent test of restores and streams.

**Symptom.** Two of six nodes were killed or paused for 12 s. As they returned, GetRecords gave an empty page although the shard had records that were acknowledged up to 17 s earlier.
The resolved timestamp was correct, and a later page had the records.

**Cause.** Under outdated watermarks, the reader waits for `delivered` to advance ([bug 607](7607-empty-page-hides-old-records.md)), and it accepted any advance. The first one after an outage can be as outdated,
for example if its round began before the outage.

**Fix.** If the advance gives no record and does not end the shard, the reader polls for up to 3 s more, until `delivered` is within 5 s of the ticket, which is the root group's clock at the first of these polls.
Otherwise it fails with `ThrottlingException`. `Watermarks::is_outdated_at` states that rule for the leader and the reader. No message changes.

**Rejected.**

- `is_recent` on the result of the wait. Only `GetWatermarks` resets `visible` for outdated watermarks, so the answer to a poll would have passed.
- A further `GetWatermarks`. A new stream or a new leader has no `visible` while an intent is pending, so a shard whose `delivered` is current would have been refused.
- Waiting for recent watermarks at once. A consumer would get no records while the delivery of a backlog is more than 5 s behind.

**Tests.** `test_watermarks_that_advance_give_an_empty_page_only_once_they_are_recent`, and the planted bug `any-advance-gives-an-empty-page`.
In two runs of the finder's load with six outages each, no empty page hid a record that was over 5.0 s old. Only some runs had failed before the fix.

**Cost.** An empty page that has waited for watermarks takes one more poll, of up to 0.25 s. While delivery advances but is more than 5 s behind, a shard without new records gives a retryable error in place of an empty page.
