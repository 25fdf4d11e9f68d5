# `AT_TIMESTAMP` ignored the lead of the sequences

**Found by** the independent test of clients. Release 0.2.0 has it too.

**Symptom.** After 12 restarts, 10 to 17 empty pages preceded records that were 8 s old, although an empty page should mean that nothing is new.
By the finder's reading, a lead above the retention period would also fail every such request with `TrimmedDataAccessException`.

**Cause.** A reader started at the sequence that equals its time. Sequences follow the fastest clock that any node has had, and gain with each election, so that position is earlier by their lead. Each page then dropped its earlier records.

**Fix.** Both parts are in `feed/src/shard_reader.rs`.

- The samples give the age of each sequence by monotonic clocks. A reader starts no earlier than the last sample that is a minute older than its time, so at most about a minute of records precedes it.
- GetShardIterator passes those records, in up to 128 pages of up to 1,000.

| Choice | Reason |
| --- | --- |
| No binary search by the records' times | One leader with a slow clock would make it skip records. |
| The age is that by the later of the gateway's clock and the request's date | One slow clock must not skip records. A request without a date uses no sample. |
| The sample is not used if the record before it is of the requested time | That shows that both clocks are behind. |
| An error ends the passing, and not the request | A slow archive would otherwise fail every retry. |

**Tests.** `test_first_page_from_a_time_is_not_empty_although_sequences_are_ahead`, `test_start_time_within_the_retention_period_succeeds_although_sequences_are_a_day_ahead` and `test_wrong_age_of_a_start_time_skips_no_record`.
The finder's script passes with and without its control.

**Cost.** Such a GetShardIterator takes about five more reads, and the pages that GetRecords used to drop.

## Two slow clocks skipped records

That fix made a wrong answer possible, which release 0.2.0 does not give. If the gateway's and the client's clock were both over a minute behind those of the leaders, the sample was too recent.
Only a record that was still in the cluster could show that. Archived records were skipped, and so were expired ones, without `TrimmedDataAccessException`.

**Fix.** The sample now needs evidence: the shard's last record up to it must be known to precede the time. That record can be in the cluster or in the archive.
For an expired one, the shard's header now has the time too, from format version 10 on. An expired parent leaves no record, so the time must follow that of the resharding, which the controller's leader has stored.

Asking a leader for its clock was rejected. A node keeps the clock of its start, and the leader that dated a record need not lead any more, whereas the record's own time is what the request is compared with.

**Tests.** The four tests in `feed/src/stream_tests.rs` whose names continue `test_wrong_age_of_a_start_time` with an archived or expired record or parent fail without the fix. No clock of a real process was shifted.

**Cost.** Only while sequences are over a minute ahead, or the clocks that far behind, GetShardIterator reads up to two more blocks of the archive, and fails if it cannot.
Without evidence the reader starts where release 0.2.0 does, and so can get a needless `TrimmedDataAccessException`. That concerns a header from before format version 10, and a time before the oldest record that an archive still has.

**What remains.** Empty pages still come first if over 128 pages precede the time, which needs a lead of seconds on a busy shard, or a slow archive. No record is skipped. That and the needless error each have a test that is expected to fail.
One record stands for all earlier ones. So if one leader's clock is over a minute ahead of the gateway's, the client's and another leader's, its earlier records are placed by their real age and not by their dates.

## The oldest retained minute gets a needless error

**Found by** the independent test of that fix, on real processes. After the clocks had been an hour ahead, with a retention period of 100 s, times that were 44 to 98 s old got `TrimmedDataAccessException`, also without an archive. This remains open.

**Cause.** The sample that is a minute older than such a time has expired, so the reader's position is below the shard's header.

**Failed attempt.** The reader started at the header whenever the header's time preceded the requested one. That ends the error, but the header has only the time of the last deleted record.
If that record's leader had a slower clock than the leader of an earlier one, the reader skipped a deleted record of the requested time without an error. The attempt was therefore dropped.
A sound fix needs the highest time of all deleted records in the header, and trimming reads only the last record that it deletes.

**Tests.** `test_start_time_in_the_oldest_retained_minute_succeeds_although_sequences_are_a_day_ahead` is expected to fail. The attempt made it pass, and made `test_start_time_reports_an_expired_record_that_precedes_one_with_an_earlier_time` fail.
