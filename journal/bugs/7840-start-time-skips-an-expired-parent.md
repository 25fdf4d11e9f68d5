# `AT_TIMESTAMP` skipped the expired records of a parent shard

**Found by** the independent test of clients. Release 0.2.0 has it too.

**Symptom.** The time lay shortly after the start of a resharding, and the parent generation had expired. Every child opened without an error, and lacked 11 writes. With an outage of 8 s during the resharding, it lacked 1,133.

**Cause.** The time was compared with the start of the resharding, but the parent has all records up to the later barrier.

**Fix.** It is compared with the barrier's sequence (`check_parent_records` in `feed/src/shard_reader.rs`).

**Test.** `test_start_time_fails_up_to_the_barrier_of_an_expired_parent`. The finder's script passes with and without its control and its outage.

**Cost.** A time that follows the barrier by less than the lead of the sequences is refused too, for at most about a minute ([841](7841-start-time-ignores-the-lead-of-sequences.md)).
