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

**What remains.** The ticks count only once an intact replica has sent a chunk. Before that, and while every source is damaged too, a repair still yields without a bound.

**Test.** Seed 1370, which fails without the fix. There is no directed test yet.
