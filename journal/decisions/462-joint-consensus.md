# Replacing a voter through joint consensus

**Problem.** A move promoted the new replica and then removed the old one. In between, the group had four voters and a quorum of three, for a second or more
if the old replica led. With shards, both ends of a move are usually in one process: every group of an upgraded node makes such a move. The loss of that one
disk would have left two voters of four, for good. Two nodes on one machine had the same gap. It was found by reasoning: 400 seeds with shards did not hit it,
because a disk has to be lost within that second. A directed test now stops both ends.

| Option | Verdict |
| --- | --- |
| Remove the old voter first | The group then has two voters, and the loss of either ends it. |
| Exchange both in one entry | Unsafe: an old and a new majority need not intersect. |
| Shorten the interval | It lowers the risk and leaves the gap. |
| **Joint consensus** | Chosen. The two other voters are a majority of both the old and the new voters. Every set of three is still a quorum, so it is used for every move, with no knowledge of machines. |

A joint configuration can end either way, since a placement can be reverted. The `raft` crate ends it only forwards, so the wrapper first restores four ordinary voters
without letting the crate commit in that state. The two voters follow the learners in the stored configuration, so older records decode unchanged.

## Two moves at once

Seed 4461 of commit d5f27f0 lowered the shard counts of two machines, so two voters of one group were surplus together. The new voter on the second machine was exchanged for the first
surplus voter in the list, which was on the first machine. The second machine then had two voters of the new configuration, and the loss of its disk ended the group.

A new voter now replaces the surplus voter that is nearest by process, machine and zone. An exchange also ends with the removal of its own outgoing voter, and no longer waits for
the other move, whose next step would have turned it into four ordinary voters. That can still happen while the outgoing voter leads and has no successor.

Seeds 0 to 9,999 pass at commit 16e7841, which has this change.
