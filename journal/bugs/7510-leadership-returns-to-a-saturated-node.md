# Bug 510: leadership keeps returning to a saturated node

**Found by** the verification of 3 TB on 500 machines ([entry 1002](../decisions/1002-terabytes-on-a-thousand-machines.md)), in which each of 500 generators had 32 Queries of 150 KB in flight. No fault was injected, and no answer was wrong.

**The logs show** that for about 100 s many nodes found three machines unreachable, again and again. Those machines share groups. One group went from term 5 to 25, and two others through 17 and 11 terms. The cycle was:

1. The leader lost its leadership without a transfer, and a follower was elected.
2. Within a few seconds, and often within one, the new leader transferred the group back.
3. After 3 to 15 s, step 1 followed again.

Two of the three were found degraded only as the load ended. The gateways refused 15,942 requests for a leaderless group, and nine tenths of the shares ended within 8 s of each other, about 45 s after most machines had become idle.

**The test** is `crates/node/tests/cluster/saturated_leader.rs`. One of six nodes is a group's preferred leader, and all its frames share one outgoing queue of 625 KB/s. Clients of the other five repeat a Query of 150 KB for 60 s of virtual time.

| Clients | Leader changes | Returns to the capped node |
| --- | --- | --- |
| 2 (the control) | 3 | 1, as designed after a degraded node's recovery delay of 30 s |
| 40, before the fix | 32 | 11 |

The group returns about every 5 s. In a run of 120 s there were 64 changes, and the node was not degraded at its end. In runs of 30 s, eight seeds gave 11 to 16 changes with 40 clients, and one change each with 2. Without the cap, 40 clients caused none.

**The cause** of that cycle has three parts:

1. The leader answers all waiting Queries at once, and its heartbeats queue behind the replies. The followers elect another leader 1.1 s later. `Limit::ReplyBacklog` counts the bytes for one peer, so it does not bound the sum over many gateways.
2. `is_better_leader` returns the group once the preferred leader has answered heartbeats for one election timeout, which it does as soon as its queue has drained. Nothing records that its last term ended in a timeout. If the third voter wins the election, it first hands the group to the second, as in the logs.
3. The node is not found degraded, although that would end the cycle. By the code, that takes a long round trip in four of eight windows. A window in which no report arrives counts as a delay of zero, so a longer queue can give fewer such windows. This explanation was not traced, but it fits the runs of 30 s below.

| Time to send the replies to all 40 clients | Leader changes in 30 s | Degraded at the end |
| --- | --- | --- |
| 3 s; 4.8 s | 7; 4 | Yes |
| 6 s; 8 s; 9.6 s; 12 s; 15 s; 20 s | 23; 19; 16; 13; 10; 7 | No |

**The test does not show** that the link was the bottleneck on the 500 machines. The two degraded nodes there reported `cause=cpu`, so late turns may have delayed their heartbeats as well; part 2 holds for either delay.
Their successors also lost terms, whereas the test's have no cap. No call of the runs with 40 clients was refused, but each return cost about 1.1 s of service. The test's single queue is also harsher on heartbeats than a link that TCP connections share fairly.

**Fix.** A node that loses a term without a transfer, wins one, and loses that too within a minute is degraded, so its groups stay away for its recovery delay. The node knows that itself, so it needs no message and outlasts the transfers between the other voters.
The test now passes with its limit of seven changes. [Entry 1160](../decisions/1160-saturated-machines.md) has two further causes that a limited link showed, and the measurements.

**A first form was wrong.** It also degraded a healthy leader whose two followers crashed twice, which `test_leader_whose_followers_keep_crashing_is_not_degraded` shows. A loss within 2 s of a closed connection no longer counts.

**Cost.** A node that is paused or cut off twice in a minute leads nothing for the next 30 s. The replies in flight to all peers together are still not bounded, so the first two losses each cost about 1.1 s of service.
