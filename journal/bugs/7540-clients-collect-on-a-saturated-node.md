# Bug 540: clients in rotation collect on a node whose network is saturated

This is also listed as bug 670.

**Found by** the runs on 24 machines without gateways ([entry 951](../decisions/951-the-recommended-cluster.md)). They served 19,000 to 44,000 item writes/s against 48,000 with 7d50ad21, with a far worse tail, which looked like a regression.

**It is none.** Each build ran with its own generator, and that of 7d50ad21 skips a busy endpoint ([entry 820](../decisions/820-endpoints-in-rotation.md)). `saturated_link.py` limits one node of nine to 1,000 packets a second.
These are single runs of 10 s with one generator and 512 clients, on four cores of a busy machine.

| Item writes/s; GetItem p99, ms | Nodes of 7d50ad21 | Nodes of 7cf37bb3 |
| --- | --- | --- |
| No limit | 8,465; 74 | 8,967; 59 |
| Clients in rotation | 1,652; 1,778 | 1,604; 1,499 |
| Clients that skip a busy endpoint | 7,644; 215 | 9,721; 206 |

**Cause.** The slow node gives up its groups in both builds. But every ninth request still crosses its link, so a closed loop serves nine times what that link carries, and nearly all clients wait there.

**Open.** Only the client chooses the endpoint, and a refusal needs the same packets as an answer. A node could close its port, but if all links are saturated, that would move the overload from node to node.
The shipped `haproxy.cfg` and `nginx.conf` choose the node with the fewest connections, as the last row does.

**An attempt was reverted** (commits 4065a021 and 62adc4d7). A degraded node whose round trips still queued 3 s after its handoff closed the connections of first attempts that announced a retry, without executing them.
A client with several endpoints avoids one whose connections fail. To spare a client with one endpoint, the node first shed eight requests of each address, and went on only if their retries did not return.

| Nine nodes, 512 clients in rotation, from 10 s after the limit | Requests/s in three alternating runs | Median second's p99, ms |
| --- | --- | --- |
| Before the limit, both builds | 46,000-56,000 | 25-30 |
| 6cb107bd | 3,528; 3,564; 3,462 | 1,901; 1,835; 1,868 |
| With shedding, which took 13-16 s to act | 51,289; 32,224; 36,720 | 25; 39; 42 |

The project's generator lost no call, also with one endpoint and 128 clients. **But the independent test of this change made the SDK for JavaScript fail every call**, for over 30 s after the link was healthy again. An SDK has a retry quota that only successes refill.
The slow link had emptied it, and the SDK still announced retries. So none returned, the node concluded that the client had other endpoints, and no success ever refilled the quota. The generator has no quota, which hid that.
No header shows the quota, so even a probe can fail a call. A further attempt needs positive evidence that the client's address uses other nodes, which the gateways would have to exchange, and a test with real SDKs.

**Test.** `test_clients_in_rotation_do_not_collect_on_a_node_with_a_saturated_link` is expected to fail.
