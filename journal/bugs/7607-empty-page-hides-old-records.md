# GetRecords returns an empty page in place of old records

Found by the independent test of streams.

## Symptom

Two of five nodes were killed, among them the one that ran the rounds. 20 of 48 shards, whose own groups were healthy, then returned empty pages where they had returned records.
On full disks, a restart hid 200 of 200 records in the same way. The hidden records went on aging, and could expire unread.

## Cause

Watermarks exist only in memory. A new leader starts with zeros and gets others only after a complete round, and the reader took `position >= delivered` for "nothing is new".

## Fix

The root group's leader reports whether `delivered` is within 5 s of its clock. If it is not, the reader returns no empty page under it. It first scans up to the latest stored sample, so every record that ages is readable.
It then waits up to 3 s for `delivered` to advance, and otherwise fails with `ThrottlingException`. A table on full disks takes no write, so its shard still has an empty page after its last record.

The leader states "not recent" as `visible = 0`, which no reader of `GetWatermarks` used. That needs no new format, and a leader of 0.2.0 without watermarks says the same.

## What was rejected

- A fallback only for watermarks of zero. A coordinator that ran rounds an hour ago publishes those of that time when it takes over, and completes no round.
- The sample alone. It is up to 4 s behind, so records that had been returned would still be hidden.
- A wait whenever the shard holds a record above `delivered`. That is the usual state of a busy stream, and each poll would have made the rounds twenty times as frequent.

## Tests and cost

`test_outdated_watermarks_give_records_or_an_error_and_no_empty_page`, `test_shard_on_full_disks_has_an_empty_page_only_after_its_last_record` and `test_watermarks_that_lag_the_clock_are_not_recent`.

While any group lacks its quorum, a consumer that has caught up gets a retryable error after 3 s in place of an empty page. On full disks, a change that is still in its queue counts as lag, and gives no error.
