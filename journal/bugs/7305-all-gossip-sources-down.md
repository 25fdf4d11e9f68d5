# Bug 305: a restarted shard learned no routes if its three sources were down

**Found by** the independent test of the fix of bug 279. Two of four nodes were down, with the quorums of the controller and of a table's root group. About a tenth of the restarted shards refused that table's keys in healthy groups.

**Cause.** The sources of a shard's routes changed only with the map, which marks no node as down without the controller.

**Fix.** A source always answers a first pull. A shard that none of its sources has answered after three pulls chooses other ones.

**Cost.** One empty page for each new source.

**Still open.** The independent test of this fix showed that sources stay if one has ever answered: one that died later, or an equally empty shard of the same process (2 of 141 restarts).
A source without changes sends nothing, so detecting that needs an answer to every pull, which was not tried. `test_gossip_sources_that_stop_answering_are_replaced` is expected to fail.

**Test.** `test_silent_gossip_sources_are_replaced_until_one_answers` in `crates/router/tests/scripted/calls.rs`.
