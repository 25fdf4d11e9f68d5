# Bug 298: a copy continued a backup whose state recorded no nodes

**Found by** an independent test of the operator's tools. A copy of a cluster of commit 40d8802 started with the new build, a new key and new addresses. It extended the original's backup, and a restore gave the copy's write without a warning.

**Cause.** That commit's state has no addresses or identities, so the first check passed any cluster. The state of a new backup likewise had no identities until its first round, so a copy from that interval passed at the same addresses.
A new history is not affected, since it is saved together with its nodes.

**Fix.** A node that starts at another address than its stored map has creates `address-changed` in its data directory, before it sends a frame. A coordinator with that file pauses a backup that records no nodes.
`backup start` records the identities itself.

**Cost.** An original whose controller's node moves during the upgrade needs a repeated `backup start`. `test_running_backup_continues_after_the_upgrade` opens an archived directory at a new address, so it now requires the pause and confirms it.
The first test below covers the upgrade without a confirmation.

**What remains.** A copy of directories of 40d8802 continues the backup if it keeps the addresses, or has run that commit at its new ones. That commit stored no directory or machine id, so such a copy has the same contents as the original.
A new history at every upgrade was rejected without a trial, because it would leave every upgraded original unconfirmed. A copy also passes if its first coordinator is a node that joined it with an empty directory.

**Tests.** In `crates/sim/src/backup/tests/unrecorded_nodes.rs`: `test_upgraded_copy_at_new_addresses_continues_only_after_a_confirmation` and `test_copy_from_before_the_first_round_is_unconfirmed`.

**A limit.** An upgrade of the original, and an upgrade of its copy at the same addresses while the original is down, start from the same stored state and destination. `test_upgraded_copy_without_access_to_the_destination_leaves_the_backup_intact` checks the remedy.

A restore now [refuses an unconfirmed history](7066-restore-of-another-history.md#the-refusal). That does not reach this case: the stored state has no node and no key, so to refuse the copy's seconds is to refuse those of every upgraded original.
