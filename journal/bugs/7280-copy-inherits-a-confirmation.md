# Bug 280: a copy of a cluster inherited a pending `backup start`

**Found by** the independent test of the operator's tools. It changed a backup's retention, stopped the node 2 s later, and started a copy of its directory at another address.
The copy continued the backup, the restarted original paused, and a restore gave the copy's data without a warning.

**Cause.** A repeated `backup start` is also the operator's confirmation of a cluster. Until the next round it is pending in replicated state, which did not say which nodes had executed it.

**Fix.** The command stores its cluster's peer addresses, and the identities of its node and of up to eight leaders. A coordinator that finds all nodes changed discards the confirmation unless one of those nodes runs in its cluster.
If none of their addresses answers, as when the only leader executed the command and died, the stored addresses decide, provided that they differ from the backup's. The new retention and key apply in either case.

**Cost.** A repeated `backup start` asks up to eight leaders, for at most 1 s. Its state item, which no release has, gains one field. Frames and archives are unchanged.
The command must be repeated if all nodes move before its round. So it must if all directories have just changed at the same addresses, and none of the stored nodes still leads a group at the first check.

**Rollback in place.** Such disks have the same identities, so their pending confirmation hid the rollback, and also ended a pause for another writer. The command now stores the name of the destination's last manifest,
and a coordinator discards the confirmation if an abandoned history has a later one. The first `backup start` in a destination with earlier backups had the same mistake, and now accepts only manifests below its own name.
That costs the command one listing. If the listing fails, the retention and the key apply, but no other history is superseded. A discarded confirmation delays the new history by another 20 s.

**Tests.** `crates/sim/src/backup/tests/confirmations.rs` has copies at new addresses, in other directories, on other machines and of a paused cluster; a confirmation through each node, a gateway-only one too, that crashes at once; and rollbacks of a running, a paused and a new backup.
