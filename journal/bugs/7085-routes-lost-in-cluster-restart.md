# Bug 85: after a restart of all nodes, a dead root group blocked healthy groups' keys

**Found by** the independent test of client histories.

**Symptom.** After all nodes had restarted, the loss of a table's root group made every key unreachable that no client had used since, although the keys had left that group.

**Cause.** Routes exist only in memory, and were published only at a migration or a merge.

**Fix.** A new leader publishes the route of each leaf that its node would look for elsewhere. Gossip spreads them.

**Cost.** After such a restart, caches hold a route for each leaf outside its root group. A gateway needs a few gossip intervals to learn them.

**Test.** `test_new_leader_publishes_the_routes_of_its_leaves`.
