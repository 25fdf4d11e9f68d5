# Bug 129: A restore can have a later write and lack an earlier, unrelated one

**Found by** a reading of the code. Not on a real cluster. A leader whose hybrid clock is behind, as just after another group's election, gives a later write the lower timestamp.

**Cause.** A restore has the writes up to a timestamp. That order is serializable, which is what the manual promises, but follows real time only for writes that share an item, a gateway or a message.

**Fix.** None; the bug is open, and no design removes it while keeping these three promises:

1. A group with a quorum serves, whatever happens to other groups and to the controller. Let *L* bound the time in which it acknowledges a write, any commit wait included; it is at most 5 s.
2. Every second in which the cluster serves is restorable, if no group has dropped its changes.
3. Nothing is assumed of clocks but rates within 1/128.

*Proof.* Groups A and B are on disjoint nodes, each side has a gateway, and the network between the sides is down for a long time. In its middle, a client that reaches both sends write *a(k)* to A at time 4*kL*, and *b(k)* to B at (4*k* + 2)*L*, for *k* from 1 to a large *n*. In this history the real-time order is *a(1)*, *b(1)*, *a(2)*, *b(2)*, and so on.

The second history differs only on B's side. Its clocks run slower by 1/128 until they are 8*L* behind, each *b(k)* is sent 8*L* later, and the clocks then catch up before the network heals. Now *b(k)* lies between *a(k + 2)* and *a(k + 3)*. Every node receives the same inputs at the same readings of its own clocks, so both histories write the same archive.

By 2, a second in the middle of the writes is restorable. In both histories it has the same first *i* writes of A and first *j* of B, with 3 < *i* < *n*. To follow real time, *j* must be *i* or *i* − 1 in the first history, and *i* − 2 or *i* − 3 in the second. One of the two restores is therefore out of order. ∎

The proof covers a commit wait, an exchange of clocks, and a choice among quiet intervals, since it assumes nothing about the algorithm. It does not exclude an ordered cut for the seconds in which all leaders answer. That needs every leader to hold its writes once a second until the slowest has answered, and a timeout for a silent one. It was not built: it delays all writes, and times out during the failures that cause most elections, which is when clocks differ.

**Cost.** None.

**Test.** `test_later_write_of_another_group_has_a_higher_timestamp` in `crates/partition/tests/partition/archive.rs` is expected to fail.
