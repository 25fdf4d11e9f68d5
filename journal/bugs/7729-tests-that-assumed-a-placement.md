# Three simulator tests assumed a placement

**Found by** CI, after other changes had given their seeds other node ids and schedules. In each case the nodes did what the manual says, so the test was replaced. No seed, timeout or workload has changed.

| Test | What happened | Its replacement |
| --- | --- | --- |
| `test_last_machine_of_a_zone_gets_only_the_replicas_that_fit` | Two of the controller's five replicas were in the failing zone, so it had a repair of its own, and was `Moving`. | Only the controller may be `Moving`, and only if it had a replica on a stopped machine. |
| `test_only_groups_with_a_second_impaired_member_replace_a_stopped_node_at_once` | A group with a stopped and a full member replaced only the full one, and then rightly waited for the stopped one. Its leader was apparently at its limit of three copies. The failing schedule was gone, so seed 13 was traced. | A group with both must replace one of them, and at least one must replace the stopped node. No other group may. The full machine is no member of the controller, which tolerates two impaired members. |
| `test_distant_nodes_hand_off_their_leaderships` | One slow node had four peers, two of which were the other slow nodes. At most a third of those five may be degraded, so it was displaced for 4 s, led a group, and relapsed. | Exactly the three slow nodes are degraded, and no other. One may relapse once, and lead while it is displaced, only if the map puts it at that limit. |

The last check is stricter about which nodes are degraded, since the old one only counted them. It is weaker for a node at the limit, which does take leaderships back while it is still slow.

## A review found the replacements too weak

The first test also failed in 11 of the seeds 0 to 23. Those were traced, and the product was right in each.

| Test | Finding | Now |
| --- | --- | --- |
| The zone | Two fixed bounds assumed files of about 1.4 times the items: at least three new replicas, and at most 85% of the disk over 1.5. The seeds' random store settings give 0.93 to 1.41. No disk fell below 15% free. | Only the bounds from the measured amplification remain, which admit the same one number of replicas in seed 0. The machine must keep its groups and gain one. It runs four seeds, and passed 24. |
| The second impaired member | The disk was often not full: an idle node frees its log, and in 10 of 23 seeds no sample showed it as full. The exception for the limit on copies covered any group. | The disk is kept full for the 5 s. Each shared data group must replace the stopped node, unless its leader is sending three copies or its full member is already gone. It runs four seeds, and passed 24. |
| The distant nodes | A node could lead if the map merely allowed its displacement. | A third of its peers must be degraded at that moment. |

An independent check found that the first two had thereby become weaker than their originals. Seed 0 of the zone has its two fixed bounds again, beside the measured ones.
In each seed of the second test, at least one data group must again replace the stopped node, since the exceptions could otherwise cover every group. Both passed their four seeds with these checks; the other 20 were not repeated.

The review named two further checks.

- The seeds with feeds tried once to finalize the format, and skipped the order of hash keys if that failed. They now repeat it, and fail if it never succeeds. The seeds of an incomplete rollback had finalized without noting it, and always skipped that check.
- `tests/promises/faults.py` accepted any refusal of a time as not ordered. The error must now name an accepted time within 20 s, not counting the injected outages.

## A fourth test

`test_seconds_without_a_quorum_of_the_controller_are_restorable_after_a_restarted_member_takes_over` failed after other changes of the schedule. Its stopped machines also hold a data group's quorum, and its first write now took 2.5 s.
Its last second was then 11 s after that group's last answer, and was rightly refused as uncertain. A first change let such a second be restored with `--allow-uncertain`. That weakened the test without a known cause, and is reverted.

A trace of the frames showed that the write's reply had gone to a relay that had crashed 9 ms before. That is [bug 770](7770-reply-through-a-stopped-relay.md), which is older than those changes and now has its own test.
The test was wrong to assume that a write in the first 20 ms of a crash is fast, since its outage must stay below 10 s. It then waited those 20 ms, within which the simulator reports every closed connection. The fix of that bug removed the wait.
Its seed, its eight writes and its assertions are the original ones: each of the eight seconds is accepted without `--allow-uncertain`, and has exactly its items.
