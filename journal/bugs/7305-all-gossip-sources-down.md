# Bug 305: a restarted shard learned no routes if its three sources were down

**Found by** the independent test of the fix of bug 279. Two of four nodes were down, with the quorums of the controller and of a table's root group. About a tenth of the restarted shards refused that table's keys in healthy groups.

**Cause.** The sources of a shard's routes changed only with the map, which marks no node as down without the controller.

**Fix.** A source always answers a first pull. A shard that none of its sources has answered after three pulls chooses other ones.

**Cost.** One empty page for each new source.

**Second part.** The independent test of this fix showed that sources stayed if one had ever answered: one that died later, or an equally empty shard of the same process (2 of 141 restarts).
A source without changes sent nothing, so it looked like a dead one.

From format version 10 on, a source answers every pull, and three unanswered pulls make it silent. While the successor on the ring is silent, the node after it is a source too, and so on.
That restores the ring of live nodes, on which every route reaches every node, so it does not matter what the other two sources know. The first eight silent successors stay sources, and an answer of one ends the substitution.
Before version 10, only a source that has never answered counts as silent, since a node of 0.2.0 would otherwise be replaced whenever it has no changes.

Replacing the sources only when all are silent was rejected, because it leaves the case of the empty shard that keeps answering.

**Cost of the second part.** An idle shard gets three empty pages every 1.6 s. A successor that is silent for about 5 s, and that the map does not mark as down, costs one pull of all routes. Each further dead successor delays the routes by about 3 s.

**Tests.** `test_silent_gossip_sources_are_replaced_until_one_answers`, `test_gossip_sources_that_stop_answering_are_replaced`, which was expected to fail, and the two after it in `crates/router/tests/scripted/calls.rs`.
