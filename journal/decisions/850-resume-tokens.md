# A cleanly stopped node proves its disk with a resume token

## Problem

A rebooted node cannot tell its disk from an old copy, so it waited for every member of its groups ([bug 17](../bugs/7017-reboot-waits-for-down-peer.md)). During a zone outage, one reboot or one recreated pod in another zone stopped
its groups until the zone returned. The only exit was to remove the nodes of that zone.

## Design

A stopping replica falls silent, syncs a random token, and gives it to one voter. After the restart that voter spends the token, once, and the replica goes on with its stored term and vote.

| Rule | What it prevents |
| --- | --- |
| The holder keeps the token only in memory, and drops it when it rejoins | Two restored disks that vouch for each other. A stored token would need a durable spend and a rule for rejoining holders, and would only help if the holder's process restarts during the issuer's reboot. |
| Any query of the issuer's node without the token discards it | An earlier copy rejoins and acknowledges writes, and the copy with the token is restored afterwards. |
| An issuer rejoins even if it has its marker | It would acknowledge writes with the third member while the holder is cut off, and a copy from the stop would still find its token unspent. |
| The token is void under another configuration, and is issued only if no quorum exists without the issuer and the holder | The holder is removed without knowing it. The issuer rejoins among the new members, and a copy later spends the token at the former holder. With three voters, a holder has the entry that removes it. With five it need not, but those serve without the issuer anyway. |
| The offer is sent once, to one incarnation, and carries the issuer's generation | A delayed or repeated offer that arrives after a rejoin |

## When to issue tokens

A token ties the next start to its holder, whereas a marker waits for nobody. No rule gives both: a start that may go on without the holder leaves a copy of the disk that the holder would still vouch for.

| Option | Verdict |
| --- | --- |
| At every stop | Every rolling restart would depend on one particular peer. |
| Whenever a member is down at the stop | Needs no setting. But after all nodes are stopped in turn, the second would wait for the third, where two restarted nodes serve today. |
| **When the marker is about to be lost** | Chosen. The node expects that as process 1, without a marker, or when `systemctl is-system-running` prints `stopping`. `--resume-tokens` overrides it. A wrong guess costs only a wait. |

The question to systemd was tested with a substitute for `systemctl`, and not during a real shutdown.

## `trust-disk`

After a power loss only an operator can tell. The command must stay harmless beyond the lost writes if the operator is wrong. The absent member then has committed entries that the others replace, and Raft would take its commit index for a match.
A higher term alone does not prevent that. So the trusted replica asks the other members to fence the absent ones, waits until they have done so durably, and the next leader removes them. The cost is a snapshot of each such replica, also when the operator was right.

The first fence dropped all Raft messages in both directions, and two of 100 simulator seeds stopped for good. In one, the trusted node rebooted before anybody else had stored the fence, and then ignored its leader forever.
In the other, a later rejoin took the fenced member's log as a vote floor, which only that member could meet. A fence now restricts only a leader. A fenced member that wins an election has lost nothing, so it is safe to follow.

Another idea was to skip fenced members in every later rejoin. That would have trusted the disk of a second rebooted node without anybody's word, so only the process that got the command skips them.

One case is left. A holder that was cut off, but kept running, still has a token after its issuer was trusted without it. Until it learns of its removal, it would vouch for a copy of that disk from the stop. The same holds after `remove-node`. Tokens now expire, which bounds both cases ([bug 844](../bugs/7844-removed-node-vouches-for-an-old-disk.md)).

## Measurement

One zone of nine nodes was killed under 800 requests/s. A node of another zone then stopped cleanly and lost its marker, and all groups served 0.6 s after its start. Another lost its power: six groups waited until `trust-disk`, which took 1 s.
The run verified. This ran once.

## Tests

`crates/replica/tests/cluster/disk_proofs.rs` has a case for each rule, and six planted bugs name them. The random faults of that crate and the simulator stop nodes with tokens, restore copies from those stops, and trust disks.
