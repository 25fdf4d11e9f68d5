# Bug 895: `status` reported running nodes as down after a partition

**Found by** the [third run on 500 machines](../decisions/1350-three-terabytes-after-the-fixes.md). Seven minutes after a zone had returned, `status` showed 17 of its running nodes as `DOWN`, and 89 groups as under-replicated. A second call, 14 s later, showed them up, and 13 such groups.

**Cause.** The node that answered logged "Connection reset by peer" for such nodes in the same second. During the partition, a peer with unacknowledged data closes its end of a connection. An idle end notices nothing, and a large cluster has many idle connections.
The first frame on one gets a reset, and an admin request took any lost connection for a node that is down.

**Fix.** A query that only reads is sent once more after a lost connection. `remove-node`, `finalize-upgrade` and `recover-group` use the same queries. A query that changes something is not repeated, and its command reports the node as unconfirmed, as before.

**Cost.** A node that is really down is reported after a second failed connection, which waits for at most 200 ms.

**Test.** `test_status_asks_again_after_a_connection_is_reset` fails without the fix. The run on 500 machines was not repeated.
