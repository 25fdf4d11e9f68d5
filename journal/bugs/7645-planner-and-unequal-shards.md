# Bugs 595 and 645: the planner mishandled processes with other numbers of shards

**Found by** simulator seed 205345 (595), and by the independent test of membership on real processes (645).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A target of three in two zones became a target of two in one (595). | One of three processes was removed, so the target had to shrink. The planner dropped its first leaving member, which was a retired shard of a running process, and kept the removed node. | Only a removed node leaves without a replacement. |
| A reboot of the one node with fewer `--threads` copied 13 of 57 replicas. | Shard indexes are aligned while all processes have equally many shards, and only those that were up counted. | Those that are down count too. |
| An emptied node with fewer `--threads` got the replicas of its old second shard only after the failure timeout. | A shard was superseded only by a node with exactly its address. | Another process at its process's address supersedes it too. |

The drain that put the controller in two zones, which is the third part of bug 645, no longer showed in its script before this change. `remove_surplus_members` already kept a member that is alone in its zone.

**Tests.** The last three in `controller/tests/planner/shards.rs`.

**Cost.** A lost node with another number of shards keeps the indexes unaligned until it is removed. If only the directory of shard 0 is emptied, a repair can start for a further shard that reports later, and is then canceled.

**Wrong guess.** Bug 595 was thought to be that drain. Its trace has no drain, and no controller of five.
