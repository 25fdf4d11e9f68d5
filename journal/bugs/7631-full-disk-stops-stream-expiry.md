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

## Tests

`test_stream_is_trimmed_on_a_full_disk`, `test_marks_on_a_full_disk_advance_rarely_and_stay_below_later_changes`, `test_stalled_stream_ages_with_one_sample_for_each_pass` and
`test_long_pause_of_one_coordinator_does_not_age_the_records_of_another`.

With that fix, a full disk still took no delivery. Records that were queued for it, and all later ones, expired only after space was freed.

## The second part: an outage that fills the disks

The independent test of clients showed that the last paragraph can be a cycle. Two of five nodes were down until a stream with a retention of 10 s had filled the other volumes. The oldest queued record dated from the start of the outage,
and its owner was full, so `delivered` never advanced and none of the 343 MB could expire. That happened twice, with disks near 0 bytes. One run with the fixes of [bug 635](7635-restore-with-indexes-keeps-the-disks-full.md) recovered within 45 s, but only one of its disks was below the reserve.

These options were rejected at first:

| Option | Objection |
| --- | --- |
| Deliver to a full disk without a limit | A queue can have 256 MiB, which is the whole reserve, and nothing may expire for a day. |
| Deliver while half of the reserve is left | The leader is usually the one voter that is not full, and does not know its followers' free space. |
| Lend each group a few megabytes for its oldest records, and let trimming repay that | A batch that holds the oldest record also holds later ones, so several queues can use up the loan before any of it expires. One record at a time is too slow, since a record ages only from its delivery on. |

**Fix.** A full group lends its reserve, under four conditions that answer those objections:

| Condition | Reason |
| --- | --- |
| The delivery's oldest record is at most 1 s above `delivered`. | All queues then advance together, so nearly every lent byte falls below the watermark. An outage that holds the watermark gets one second of records at most. |
| That record is older than the retention period, or the local one of the archive. | Otherwise nothing above the watermark is due, and an ordinary full disk keeps its reserve. |
| No commit needs a disk whose space is exhausted. | Followers have reported that state since [bug 740](7740-follower-never-frees-its-disk.md). The last quarter of the reserve stays for the deletions. |
| A parent generation has no undelivered record. | Its child expires only after it. |

A refusal is `DiskFull`, which the router does not retry, since the call would keep its part of the owner's window from older records. The queue then starts again at its oldest record for that owner.
After any other failure it first passes over the later records, which would have taken minutes. The node's [grants](../decisions/1200-receivers-grant-deliveries.md) leave the decision to the group, and a group with a full disk asks for the watermarks of all streams.

**Result.** The finder's script shows the bug only by a race, and passed twice on the old program. A variant lets other files take each volume down to 30 or 34 MB before the two nodes return, where the reserve is 37.5 MB.
Without the fix, the stream kept its 301 MB for 90 s and all 10 other tables refused writes, in one run. With it, in three runs of which one had an archive, all tables accepted writes within 70 s and the stream had shrunk below 20 MB within 100 s.

**Cost.** Each step waits for one retention period, so a long retention must still be shortened. If a group needs a disk that is already exhausted, its records stay queued until that disk gains space.
`test_exhausted_disk_takes_the_overdue_record_that_holds_back_the_watermark` is expected to fail for that case.

The tests are `test_oldest_queued_record_of_a_stream_is_delivered_to_a_full_disk`, which now waits until its record is overdue, `test_full_disk_takes_only_the_overdue_records_that_hold_back_the_watermark`,
`test_full_owner_gets_the_oldest_records_of_queues_that_keep_growing`, `test_delivery_to_a_full_disk_is_not_retried`, `test_group_with_a_full_disk_asks_for_the_watermarks_of_streams` and `test_overdue_record_of_a_stream_passes_the_admission_of_a_full_node`.
