# Bug 129: A restore can have a later write and lack an earlier, unrelated one

**Found by** a reading of the code. The simulator shows it; no real cluster has. A leader whose hybrid clock is behind, as just after another group's election, gives a later write the lower timestamp.

**Cause.** A restore has the writes up to a timestamp. That order is serializable, which is what the manual promises, but follows real time only for writes that share an item, a gateway or a message.

**How far clocks diverge.** Every frame carries its sender's clock, so all follow the highest. In the simulator, with 0.2 ms for a message or a sync, eight clients wrote to eight tables for 300 s. A write is *inverted* if one that had already ended has a higher timestamp.

| Machines | Faults | Inverted writes of about 250,000 | Largest lead | Longest time for which it showed |
| --- | --- | --- | --- | --- |
| 3 | None, or 62 crashes | 0 | | |
| 3 | 61 power losses | 1 to 2 | 0.23 s | 1.4 ms |
| 9 | Skewed and drifting wall clocks | 0 | | |
| 9 | 61 or 62 crashes or power losses, with or without skew | 62 to 86 | 0.98 s | 16 ms |

So the cause is the election: a new leader starts at its group's high-water mark, up to 1 s ahead, and the others learn of that some milliseconds later. None of those runs had a second's timestamp in such an interval.

**Fix.** Partial. In each second the coordinator probes all leaders. If all answer within 25 ms, it has each defer its writes and prepares and report its clock. The highest report is the second's timestamp. Each leader logs it as its high-water mark, resumes, and confirms with a quorum that its pause lasted.
If all confirm and no group was added, the manifest marks the second as ordered. The restore of any other second warns. In the runs above, 299 of 299 seconds were ordered without faults, 290 to 297 with crashes, and 251 to 264 with power losses.

- *Order.* All confirmed pauses contain the moment at which the coordinator has every report. A write or vote up to the timestamp was issued before it, and any other after it. The commit timestamp is the highest vote, so a restored write began before that moment and an omitted one ended after it. No clock is assumed.
- *Failover.* A pause is only in its leader's memory, so a successor confirms none, and a deposed leader has no quorum to confirm with. A report covers earlier leaders through their high-water mark, and the logged mark binds later ones.
- *Safety.* A paused request waits like one that finds the batch full. Reads, commits and recovery go on. Any timestamp is a serializable cut, so a failed pause costs only the mark.
- *Availability.* A leader ends a pause after 50 ms by itself, and starts at most one in 500 ms. While a group is silent the probe fails, and nobody pauses.

**What remains.** For the unmarked seconds, no design keeps these three promises:

1. A group with a quorum serves, whatever happens to other groups and to the controller. Let *L* bound the time in which it acknowledges a write, any commit wait included; it is at most 5 s.
2. Every second in which the cluster serves is restorable, if no group has dropped its changes.
3. Nothing is assumed of clocks but rates within 1/128.

*Proof.* Groups A and B are on disjoint nodes, each side has a gateway, and the network between the sides is down for a long time. In its middle, a client that reaches both sends write *a(k)* to A at time 4*kL*, and *b(k)* to B at (4*k* + 2)*L*, for *k* from 1 to a large *n*. In this history the real-time order is *a(1)*, *b(1)*, *a(2)*, *b(2)*, and so on.

The second history differs only on B's side. Its clocks run slower by 1/128 until they are 8*L* behind, each *b(k)* is sent 8*L* later, and the clocks then catch up before the network heals. Now *b(k)* lies between *a(k + 2)* and *a(k + 3)*. Every node receives the same inputs at the same readings of its own clocks, so both histories write the same archive.

By 2, a second in the middle of the writes is restorable. In both histories it has the same first *i* writes of A and first *j* of B, with 3 < *i* < *n*. To follow real time, *j* must be *i* or *i* − 1 in the first history, and *i* − 2 or *i* − 3 in the second. One of the two restores is therefore out of order. ∎

The proof covers a commit wait, an exchange of clocks, and a choice among quiet intervals, since it assumes nothing about the algorithm.
It does not cover a second in which all leaders answer, but one takes over 25 ms or there are over 2,048 groups. The same pause would order it with a longer timeout, for which every write would wait once a second.

**Cost.** While a backup runs: three requests a second to each group, a log entry about once a second in an idle group, and one round trip a second in which writes wait. The closed-loop clients above made 1% fewer writes on three machines, and no fewer on nine. Manifests have format version 3.

**Tests.** `order.rs` in `crates/sim/src/backup/tests/`, whose first test fails without the pause, and `pause.rs` in `crates/partition/tests/partition/`. Random simulations check the order of every marked second that they restore.

**The first conclusion.** The two histories of the proof are indistinguishable, so this was called a limit. Since [720](../decisions/720-proven-bounds-for-restore-points.md) the restore prints the interval in which it can happen, and the nearest ordered point, and the pause has a budget.
`test_only_a_pause_orders_the_timestamps_of_unrelated_writes` shows the limit, and `test_group_without_a_quorum_delays_no_other_write_and_its_seconds_are_reported` restores the suggested point.

## The refusal

The independent test of the stated limits showed it on real nodes: after a partition of 12 s and a restart with a clock 0.5 s ahead, 6 or 7 of 7 seconds had a pair of values that never existed, and exited with 0.
The proof above assumes that every second is restorable. A restore can refuse instead, so the limit was wrongly drawn.

**Fix.** A restore or an export refuses a point that is not ordered, and names the nearest ordered times and `--allow-unordered`. Without `--time` it refuses too, since a fallback would silently drop acknowledged writes.
`--allow-uncertain` implies the new flag, because the seconds for which it exists are hardly ever ordered.

Refusing all such points would refuse an idle cluster on a busy machine, and every second of one with over 2,048 groups. So the plan first reads the log up to the nearest point on each side that is ordered or has separate bounds,
and accepts the point if the selected tables have no change on one side. `jobs/order.rs` has the argument.

**Not taken.** The report proposed to accept a second in which only one group has writes. But a transaction is acknowledged before its items' group learns the commit timestamp, which another group's vote can have set, so a later write there can have a lower one.
The report also proposed a longer pause once a minute, to give a large or overloaded cluster some ordered points. That delays every write and changes what leaders promise, and is not built.

**Cost.** Under writes, a restore of an unordered second takes a second command, also that of the latest second after a disaster. The plan reads up to 64 MiB of the log on each side.
The released types of the admin API cannot gain a field, so the new flags use the operations `restore_with_choice` and `export_with_choice`, which a node of 0.2.0 refuses.

**What remains.** Manifests before version 4 have no bounds, and keep their warning. The separation of two unordered points' bounds trusts their wall clocks to 2 s.

**Tests.** Five tests of `points.rs` restore a second that is not ordered on purpose, and now pass the flag, as do the process tests, whose seconds a busy machine can leave unordered.
The refusal has three tests in `order.rs`. Random simulations first restore with default flags, and check the real-time order of every second that is accepted.

`test_second_among_writes_is_restored_with_default_flags_although_leaders_answer_slowly` shows the refusal that slow leaders cause, and is expected to fail. [Entry 1390](../decisions/1390-review-of-relaxed-checks.md) reviews the tests that pass the flag.
