# Bug 66: A restore returned another history

**Found by** the independent tests of backups and of open leads. After a rollback of all disks, the latest time was that of the abandoned history. A started copy of a cluster wrote its own data into the original's backup.

**Cause.** Both histories had the same stored state, and so extended one chain of manifests. A restore takes the greatest name.

**Fix.** A coordinator saves the state before its first manifest, so its predecessors can leave only the next number. It lists the later manifests at its start and after every six. If they have stopped growing at its start, it continues under a higher name with a new base; otherwise it pauses and reports that. A copy that starts first finds no such manifest, so a cluster also pauses when no node runs at a stored peer address. `backup start` confirms the cluster.

A copy with the same addresses that starts while the original is down cannot be told from a restart. It takes the backup, and the original pauses and says so when it returns.

**Cost.** After all nodes have moved at once, the backup waits for `backup start`. After a rollback it waits 20 s and scans again.

**Test.** `histories.rs` in `crates/sim/src/backup/tests/`.
