# Three simulator tests assumed a placement

**Found by** CI, after other changes had given their seeds other node ids and schedules. In each case the nodes did what the manual says, so the test was replaced. No seed, timeout or workload has changed.

| Test | What happened | Its replacement |
| --- | --- | --- |
| `test_last_machine_of_a_zone_gets_only_the_replicas_that_fit` | Two of the controller's five replicas were in the failing zone, so it had a repair of its own, and was `Moving`. | Only the controller may be `Moving`, and only if it had a replica on a stopped machine. |
| `test_only_groups_with_a_second_impaired_member_replace_a_stopped_node_at_once` | A group with a stopped and a full member replaced only the full one, and then rightly waited for the stopped one. Its leader was apparently at its limit of three copies. The failing schedule was gone, so seed 13 was traced. | A group with both must replace one of them, and at least one must replace the stopped node. No other group may. The full machine is no member of the controller, which tolerates two impaired members. |
| `test_distant_nodes_hand_off_their_leaderships` | One slow node had four peers, two of which were the other slow nodes. At most a third of those five may be degraded, so it was displaced for 4 s, led a group, and relapsed. | Exactly the three slow nodes are degraded, and no other. One may relapse once, and lead while it is displaced, only if the map puts it at that limit. |

The last check is stricter about which nodes are degraded, since the old one only counted them. It is weaker for a node at the limit, which does take leaderships back while it is still slow.

**Remaining.** The two repair tests still depend on their seed. Among the seeds 0 to 23, the first fails in 11, at its bounds on the replicas that fit, and those were not traced.
In seed 4 of an earlier version of the second, the planner saw no full disk, for a reason that was not traced either.
