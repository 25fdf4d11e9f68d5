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

**What remains.** Empty pages still come first if over 128 pages precede the time, which needs a lead of seconds on a busy shard, or a slow archive. No record is skipped.
If the gateway's and the client's clock are both over a minute behind those of the leaders, expired or archived records of that difference can be skipped.
