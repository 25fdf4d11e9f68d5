# A slow request is explained afterwards, from the router's slow calls

**Problem.** Ten minutes after a PutItem took 300 ms, nothing showed when, on which table or why. Whatever records that runs on every request, and may cost the main job 2%.

| Option | Result |
| --- | --- |
| Carry a trace with each request, through the shard and the leader | Exact, but it enlarges every message and hand-off for the one request in thousands that needs it. |
| Trace a sample | It misses the request that a player reports. |
| Ask the shard before the response is sent | A stalled shard, which is one cause, would delay the response again. |
| **The router keeps its last 1,024 tries of calls over 5 ms, and a slow request is sent to its shard after its response** | Chosen. A fast request pays one comparison in the router, one clock reading and one hash table entry. |

The request and the call are matched by table and time, since a token is reused as soon as its reply arrives. Under load the call can therefore be that of a concurrent request on the same table, and the manual says so.
The leader's own time is not divided into disk and quorum. Its counters show that.

**Metrics for each table** are summed for the process, not for each shard, because a table that left one shard's list would look like a counter's reset. The limit is by recent load. With a limit by total load, a table that has just become busy would have no series.
Labels are ids, as Prometheus cannot sign a scrape.

**The history** is that of one node's gateway. Gathering it from all nodes would make each refresh of the console transfer a day from every node, and behind a load balancer one node is a fair sample.

**"Requests fail".** A status that starts just after a leader's node pauses lists that node's groups as unavailable, although they elect new leaders meanwhile. The console now says so only for a group without a majority of answering nodes, one that awaits a rejoin, or one that has stayed unavailable for 5 s.
