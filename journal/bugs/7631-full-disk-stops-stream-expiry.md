# A stream that fills the disks never expires

Found by the independent test of streams.

## Symptom

A stream filled three volumes of 400 MB. 90 s after its retention was set to 5 s, or after its archive had returned, it still had all its records, and every table refused writes.

## Cause

A full disk counts as saturated storage, which refused samples, headers and deletions. It also refused marks, so a record above `delivered` could never have expired, such as after a long outage of one group.

## Fix

- Samples, headers, blocks, trimming and the purge of an index's tombstones run on a full disk.
- A group with a full disk answers every mark, and logs one every 30 s. In between it reports its stored high-water mark, which needs no log entry.
- While the watermarks stand still, a generation stores one sample for each pass, and not one every 2 s, to protect the reserve.
- `status` says how to free a stream's space.

## Wrong guesses

The first draft stored the sample of a long pause under its own age. A second coordinator's sample from the end of that pause would then have got an age from its start, and its records would have expired up to 60 s early.
All successors of one sample now have one key, so only the first is stored. Such a sample can also be the latest while its key has expired, and deleting it would have set the age back to 0.

A refusal of all marks but one in 30 s would not have worked, because a round needs every group at once.

## Tests and what remains

`test_stream_is_trimmed_on_a_full_disk`, `test_marks_on_a_full_disk_advance_rarely_and_stay_below_later_changes`, `test_stalled_stream_ages_with_one_sample_for_each_pass` and
`test_long_pause_of_one_coordinator_does_not_age_the_records_of_another`.

A full disk still takes no delivery. Records that are queued for it, and all later ones, expire only after space is freed, for example by the expiry of earlier records or by `delete-streams`.

## Still open: an outage that fills the disks

The independent test of clients showed that the last paragraph can be a cycle. Two of five nodes were down until a stream with a retention of 10 s had filled the other volumes. The oldest queued record dated from the start of the outage,
and its owner was full, so `delivered` never advanced and none of the 343 MB could expire. That happened twice, with disks near 0 bytes. One run with the fixes of [bug 635](7635-restore-with-indexes-keeps-the-disks-full.md) recovered within 45 s, but only one of its disks was below the reserve.

No fix was built. These were considered:

| Option | Objection |
| --- | --- |
| Deliver to a full disk without a limit | A queue can have 256 MiB, which is the whole reserve, and nothing may expire for a day. |
| Deliver while half of the reserve is left | The leader is usually the one voter that is not full, and does not know its followers' free space. |
| Lend each group a few megabytes for its oldest records, and let trimming repay that | A batch that holds the oldest record also holds later ones, so several queues can use up the loan before any of it expires. One record at a time is too slow, since a record ages only from its delivery on. |

The guide and `status` now say that a shorter retention frees only the records that are older than the lag. `test_oldest_queued_record_of_a_stream_is_delivered_to_a_full_disk` is expected to fail.
