# Bug 497: a repair of lost ranges yielded to the foreground for ever

**Symptom.** In simulator seed 1370, a replica that had lost its store was still incomplete after 66 s, so its group stayed under-replicated. No data was lost.

**Cause.** A repair requested no chunk while its storage was near its backlog, which under that seed's traffic was so at nine ticks of ten. It had reached the column of retry records, whose keys ascend.
Each write appended a record inside the lost range, about as fast as the repair copied them. Copies of whole replicas have a minimum share, and repairs had none.

The first guess was the group's 112 unfinished migrations. A log line for each installed chunk showed the repair following the end of that column instead.

| Option | Verdict |
| --- | --- |
| Never yield | Every short repair would then cause the backlog at which clients' writes are refused. |
| Let a write remove its key from the lost ranges | It fragments the ranges, and the gaps between the keys still have to be copied. |
| **Yield for 20 election timeouts in all, and then only while writes are refused too** | Chosen. The seed's replica is complete after 25 s. |

**The first fix was incomplete.** Its ticks counted only once an intact replica had sent a chunk, so a repair that began near the backlog never requested one.
If every replica was damaged, the group then did not serve. A repair also stopped for as long as writes were refused.

| Job | Rule now |
| --- | --- |
| A repair that its group may need, because no intact source or no other leader is known | It does not yield to a storage that is only near its backlog |
| Any repair | It requests a chunk in each election timeout, unless the write buffer is at its limit |
| Batch writes, which a process near its backlog refused without a bound | Each shard still admits 256 KB/s |

The other jobs were read for the same fault. Snapshots, catch-up and cold scans have a minimum rate. Migrations, restores, backfills and expiry stop only while clients' writes are refused too.

**Tests.** Seed 1370, three tests in `crates/replica/tests/cluster/repair.rs`, and `test_batch_writes_keep_a_minimum_rate_while_their_leader_stays_near_its_backlog`.
The planted bugs `repair-yields-for-ever` and `needed-repair-yields` each fail one of those tests.
Without the fix, no repair ended in 120 s and no batch write succeeded.
