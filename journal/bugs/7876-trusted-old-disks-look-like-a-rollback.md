# Bug 876: two trusted old disks look like a rollback of their group (open)

**Found by** repeating the case of [bug 864](7864-fenced-leader-counts-a-diverged-member.md) on nine real nodes, of which 3 of 30 runs did not end healthy.

**Symptom.** The operator wrongly trusted the old disks of A and B while S was down. After S had returned, A and B refused clients, and `status` said that a rollback had given them older disks.
S ignored both, so `status` on A showed it as down. That had not changed after 70 s.

**Cause.** A data group had the voters A, B and S. Its leader removed the silent S, as it does any fenced member. S had later [stamps](../../docs/internals/control-plane.md#rollbacks) of A and B, and their answers now named a group
whose voters were all rolled back. That is the proof of an incomplete rollback, and it is true: S had acknowledged writes that the group has lost. Before its removal, S would have counted as the voter that repairs the group.

**Why it is not fixed.** Neither option below was built. Each withholds evidence from the detection of [incomplete rollbacks](7420-mixed-log-panics.md), and this bug needs two wrong claims, after which the manual already requires a restore.

| Option | Objection |
| --- | --- |
| Name the fenced members among the voters | A shard also answers for the other shards of its process, whose fences it does not know. And the fence of a replaced member stays for ever, so it could hide a later rollback. |
| Omit the groups that lack a voter after `trust-disk` | An operator who has rolled back two of three nodes is advised to trust them. The third must then still refuse to mix its later state with theirs. |

**Remedy.** Restore a backup, or start every node with a new `--history` and `--accept-mixed-disks` (`test_two_trusted_old_disks_serve_once_mixed_disks_are_accepted`).
Removing S was tried in that test, and did not end the conflict in `status`, apparently because other nodes had later stamps too.
`test_absent_voter_stops_no_node_after_two_old_disks_were_trusted` is expected to fail.
