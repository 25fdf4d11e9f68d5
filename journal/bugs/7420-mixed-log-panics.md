# Bug 420: restored nodes panicked at every start

**Found by** the reproduction of the stated limits on real processes.

**Symptom.** A rollback left out one node, and that node started on its later disk. One or two restored nodes then panicked with "a configuration entry changes one member",
and again at each start. Their other groups lost a replica too.

**Cause.** Both histories had used the same Raft terms, so Raft appended the end of one log to the start of the other. A configuration entry then followed a configuration
from which it differed in several members. The entry was committed, so every start applied it again.

**Fix.** A replica checks a configuration entry before it applies it. If the entry cannot follow, the replica applies nothing more, logs an error, and is as silent as a rejoining one.
Its node's other replicas go on. [Stamps](7420-rollback-omits-a-node.md) prevent the mixture itself.

Applying the entry anyway was rejected: the store has the effects of two histories, and after a checkpoint nothing would show that.

**Cost.** The group has one working replica fewer until the operator empties that node. A mixed log without a configuration entry is not detected here.

**Test.** `test_configuration_entry_of_another_history_suspends_only_its_replica` in `crates/replica/tests/cluster/mixed_logs.rs` panicked with that message before the fix.
Its first version required two logs of equal length, which a write of two entries overshot.
