# Bug 30: retry records keep whole items

**Found by** reading, and shown by the independent test of guards and limits.

**Symptom.** 2,500 updates of one 400 KB item with `ALL_NEW` left a store of 948 MiB, until their records expired after about five minutes.

**Cause.** A retry must get the result of its call, and that result is the item. The space is the rate of returned bytes times the lifetime of a record.

**Fix.** A result of 16 KB or more is cut into content-defined chunks of 2-16 KB. Its record lists them, and only those are logged that the leader has not logged for that hash key in the last 16 s
(`partition/src/retention/shared_chunks.rs`). An item then takes its size once in 16 s, and a few chunks for each update.

The chunks are a record of the same log and the same Raft entry, so no crash separates them from a record that needs them. They have its position and key suffix, precede it and expire no earlier, so each migration
carries them first. A new leader starts with an empty cache. If chunks are missing anyway, the call gets "unknown outcome" and is not executed again.

**Rejected.** Dropping items beyond a budget would give the retries after a failover 500, and refusing writes would let records limit the write rate.

**What remains.** An item that is updated less than once in 16 s is stored whole each time, so the records of such updates can take about 20 times the size of their items. So are the results of a group that returns over about 50 MB of
different items in 16 s, and the items in the reasons of a canceled transaction without an attempt number. A migration copies the records and leaves them at its source until they expire, so a range that keeps moving multiplies them. A group also keeps the route of each range that has left it until a merge replaces it, because a stale gateway needs it.

**Cost.** Two more passes over each such result. The records of a group that has them stay up to 16 s longer.

**Tests.** `test_retry_records_of_one_item_take_a_bounded_multiple_of_its_size` and `test_records_share_the_unchanged_bytes_of_an_item_and_answer_after_migrations`.
`test_records_of_seldom_updated_items_are_smaller_than_the_items` is expected to fail.
