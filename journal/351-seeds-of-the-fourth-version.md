# Seeds of the campaigns for the fourth version

None failed with a wrong answer. No limit, workload or seed of the simulator changed.

| Seed | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 80 | A gateway refused requests for a group that was back | Releases held both calls that it keeps for a group without a leader | Only clients' calls count (entry 300) | `releases-close-an-unavailable-group` |
| 1181 | A group waited for ever for a node that was no longer in the cluster | A removed replica rejoined and had its members' reports, except that of a dead one. The group replaced that member, and the map had forgotten it before this node saw it as removed. Nobody was asked again. | A waiting replica asks the placement's nodes again | `rejoin-asks-once` |
| 4843 | Migrations went on for over 120 s, as in entry 202 | Entry 311 had made an idle group's steps small again, and a quarter of the pause did not make up for that | A group that has had no write for 30 ms takes several small steps in one turn, until a small chunk is full | The seed |
| 5929 | A leader panicked because a prepared action's condition was false | Its disk was damaged. The failed read returned no item, and the commit's assertion ran before the end of the turn, which stops the node with the disk's error. | That assertion, and that of escrow, allow for a failed read | The seed |

The bug of seed 1181 is older than this version. The leftover replica had no vote that counted, but it kept its data, and `coppice status` named a node that could not be removed.

Full-size chunks for an idle group ended the inspection of seeds 4843 and 5637 after 17 and 2 s. That is what entry 311 had removed, since the destination may be busy. With small chunks they take 85 and 35 s of the
120 allowed. The margin is small, because each merge of a series still reads all of its group's retry records.
