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
