# Seeds of the campaigns for the fourth version

None failed with a wrong answer. No limit, workload or seed of the simulator changed.

| Seed | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 80 | A gateway refused requests for a group that was back | Releases held both calls that it keeps for a group without a leader | Only clients' calls count (entry 300) | `releases-close-an-unavailable-group` |
| 1181 | A group waited for ever for a node that was no longer in the cluster | A removed replica rejoined and had its members' reports, except that of a dead one. The group replaced that member, and the map had forgotten it before this node saw it as removed. Nobody was asked again. | A waiting replica asks the placement's nodes again | `rejoin-asks-once` |
| 4843 | Migrations went on for over 120 s, as in entry 202 | Entry 311 had made an idle group's steps small again, and a quarter of the pause did not make up for that | A group that has had no write for 30 ms sends full-size chunks | `test_records_travel_in_small_chunks_unless_the_group_is_idle` |
| 5929 | A leader panicked because a prepared action's condition was false | Its disk was damaged. The failed read returned no item, and the commit's assertion ran before the end of the turn, which stops the node with the disk's error. | That assertion, and that of escrow, allow for a failed read | The seed |
| 3410 | Contended transactions timed out without any fault | A node could be reached only through one relay, and reported saturation. The relay held its frames for 200 ms, including the Raft messages inside, which a direct connection never holds. | A detour's frame with a Raft message ends the hold | `relay-holds-raft-messages` |
| 8012 | `check-replicas` got no checksum from one node for 20 s | The link to that node failed in one direction. Its greetings arrived every 500 ms and counted as replies, so the link was never probed. | A query's timeout starts probes | `query-timeout-starts-no-probe` |

The bug of seed 1181 is older than this version. The leftover replica had no vote that counted, but it kept its data, and `coppice status` named a node that could not be removed.

Full-size chunks are what entry 311 had removed, since the destination may be busy. So I first kept them small, and let an idle group take four steps in one turn (8b7b215). Seed 4843's inspection then took 85 s of the 120 allowed, and a campaign
over higher seeds failed 12012 and 16857. Shorter pauses on top gave 119 s. With full-size chunks, 4843, 5637 and 12012 take 47, 3 and 31 s. Each merge of a series still reads all of its group's retry records.

That campaign was stopped at about 17,000. It also failed seed 12551 with the symptom of 3410; it passes since that fix, and was not diagnosed apart.

Seeds 3410 and 8012 also pass if their fix is enabled only once the failing phase has begun, so that the schedule until then is the same. The saturation in seed 3410 was not real: the transit time
of the relay's frames jumped by 1.5 s, as after a clock that stood still, and the baseline forgets such a step with a time constant of 10 s. That is unchanged, so other frames can still be held for some tens of seconds after one.

Seeds 0..10000 are clean at cccc7bf. There, 66 of 67 planted bugs were caught. The test of `item-wait-not-discounted` had fewer calls than the new floor of entry 300, and now has more.
