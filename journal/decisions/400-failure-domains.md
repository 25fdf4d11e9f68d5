# Repairs that keep the failure domains

## Problem

Three machines ran two nodes each. One stopped for 45 s, and every group then had two voters on one machine, while health said
"fully replicated". When another machine's disks were emptied, 6 of 13 groups were lost.

Shared machines were only the first term of a cost. A repair took the cheapest node that was up, and with the third machine
down, each of those shared a machine with a survivor. Drains, new groups and growing groups chose in the same way.

The simulator missed it because each node had a machine of its own, no fault struck two nodes for a common reason, and nothing
checked placement. The planner's test of a lost zone even required the repair into two zones.

## Options

| Rule | Result |
| --- | --- |
| Repair anyway, and report it | Two of three voters on one machine can acknowledge a write alone, so one loss destroys it. Two live voters on two machines cannot. The third replica made the data less safe. |
| Allow only fully spread placements | A group that is already colocated could not be repaired while the third machine is down, although nothing would get worse. |
| **Never lower the number of domains of any level** | Chosen. The new member must be in an unused zone or machine if the old one was, and if the cluster has one that is not removed. |

`failure_domains.rs` states the rule once. Every change of a member passes through it, and `status` evaluates the same constraints
to explain a wait, without the controller. Three domains of each level decide any case, so a check does not visit every node.

The price: a lost zone of three is no longer repaired until the operator removes its nodes.

"Fully replicated" compared each group with the number of remaining nodes, so `remove-node` lowered the goal. Removed nodes stay in
the map, and now count towards the goal. That needs no stored setting, and holds for existing clusters. A draining node no longer
lowers the planned count either: a removal during a drain let a group drop the draining replica without a replacement.

## Checks

The simulator now puts several nodes on a host, cuts the power of hosts and zones for longer than the replacement timeout, and
empties all disks of a host. A monitor compares successive maps with its own count of domains. Before the fix it failed 3 of
100 seeds, and four planner tests failed. A process test repeats the sequence above.

Two tests required the old results, and now require the new ones: the lost zone is repaired only after its removal, and two
replicas after a removal are healthy but not full replication.

## The voter in between

The rule judges targets only. A move between two nodes of one machine still gave that machine two of four voters for a moment,
and removing the old voter first would only have moved the exposure to the other two machines. Commit 59a9f1c closed it: a voter
is replaced through joint consensus.
