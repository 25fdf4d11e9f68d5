# Bug 47: a node is dropped from every group when another process takes its address

Found by the independent tests of replication and of the operator's tools. Two of three nodes swapped their addresses, or a gateway-only node
took that of a down node. The absent node left every group at once, all reports showed two replicas as full replication, and one lost disk then ended a group.

**Cause.** A down node whose address was up counted as emptied, and no longer as a process or failure domain. The replica count was derived
from the remaining addresses, so it fell to two, and the planner removed the third member.

**Fix.** That guess now only starts a repair early, and a gateway-only node supersedes no storage node. The map stores the highest replica
count, as a record that older directories gain in the controller's first round. The planned count is that, or the number of process ids that are not removed.
A storage node that restarts as gateway-only lowered that count in the same way, and now keeps its replicas until they are replaced.
A superseded node's zone and machine count until it is removed or has no replica.

**Cost.** An emptied node that returns in another zone does not replace the last node of its old zone before `remove-node`. `status` says so.

**Tests.** `crates/controller/tests/cluster/addresses.rs`.
