# Bug 66: A restore returned another history

**Found by** the independent tests of backups and of open leads. After a rollback of all disks, the latest time was that of the abandoned history. A started copy of a cluster wrote its own data into the original's backup.

**Cause.** Both histories had the same stored state, and so extended one chain of manifests. A restore takes the greatest name.

**Fix.** A coordinator saves the state before its first manifest, so its predecessors can leave only the next number. It lists the later manifests at its start and after every six. The state also has the addresses of some nodes, the inode and birth time of their data directories, and a digest of their `/etc/machine-id`. That shows a volume snapshot on other machines, which keeps its inodes.

A cluster at new addresses pauses until `backup start`. One that finds later manifests, or only other directories or machines at the same addresses, watches the destination for 20 s. If that grows, it pauses. Otherwise it continues under a higher name, so it neither extends nor deletes the old objects. Until `backup start` is repeated, its status and every restore of its seconds warn that it may be a copy. For a second that two histories have, a restore prefers the confirmed one, and exits with 1 if that does not decide.

The new chain starts at the cluster's own last manifest, unless its disks are older than that chain and may be from different moments. That manifest and its base must exist, and every group must accept its position. The first fix always began with a new base, so `backup start` on a paused original lost the paused seconds.

**Open.** A block-level copy at the same addresses and on the same machines or their clones, started while the original is down, has the same bytes, inodes, machine ids and messages as the restarted original, so no code can treat the two differently. Machines without an id count as the same. A pause after every restart would stop an unattended original's backup. The copy continues the backup and its retention. The original's seconds stay restorable for that period, and the original reports the other writer when it returns.

**Cost.** After all nodes have moved to new addresses at once, the backup waits for `backup start`. After a rollback, a move of all directories at once, or a restart that gives all machines new ids, it waits 20 s and scans again, and the old objects stay until the operator deletes them.

**Test.** `histories.rs` in `crates/sim/src/backup/tests/`.

**A limit.** In one execution all machines reboot. In another they stay down, and block-level copies start with their addresses and machine ids. Each node reads the same disk and the same destination in both, and must continue the backup in the first.
The remedy is to block the copy's access to the destination, which `test_block_level_copy_without_access_to_the_destination_leaves_the_backup_intact` checks.

## The refusal

The independent test of the stated limits started a copy with a *new cluster key* at the original's address. A default restore on a new cluster exited with 0 and had the copy's write: with a warning for a copied directory, and without one for a block-level copy.

**Fix.** The state `backup-key` holds the key's fingerprint with the history's name. Another key starts a new, unconfirmed history, as other directories do. The record names its history, so it ends in the step that starts the next one.
It is an item of its own because the released state cannot gain a field, and an earlier coordinator would drop one.

A restore or an export refuses an unconfirmed history, lists the histories, and accepts `--history ID`. It never falls back to a confirmed one, which would drop all writes since. Two cases need no flag:
a history that was confirmed later, and the one that the restoring cluster writes itself, as after a rollback. A reboot or a power loss starts no history, and so refuses nothing.

**Cost.** A new cluster key starts a new scan, and the earlier history stays until the operator deletes it. If nobody repeats `backup start` after a new key, a rollback or a move of all nodes, a restore on a new cluster needs `--history`.

**What remains.** A block-level copy with the same key, addresses and machine ids, as shown above. A directory that release 0.2.0 ran last records no key, so its copy passes with any key; the same holds for [298](7298-upgraded-copy-continues-the-backup.md).

**Tests.** The last three of `histories.rs`. `test_exact_copy_does_not_continue_the_backup` is expected to fail.
