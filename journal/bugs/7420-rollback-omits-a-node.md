# Bug 420: a rollback that left out a node mixed two states of the cluster

**Found by** the work on bug 293, and reopened by the reproduction of the stated limits on real processes.

**Symptom.** Five of six nodes returned to a snapshot, and the sixth started on its later disk. One TransactGetItems then showed 8 of the 16 writes of a transaction, while `status` was healthy.
If that node had joined more groups after the snapshot, it undid all 8 writes that the restored nodes had acknowledged. With a later snapshot in its place, all 12 indexes differed from their tables. Restored nodes could also [panic](7420-mixed-log-panics.md).

**Cause.** Each group decided alone. One with the omitted node took that member's later log, as it must after the restore of a single disk. One without it served the snapshot, as it must after a power loss.

**The wrong conclusion.** This entry used to call that a limit, because a *restored* node gets the same input as after a power loss. The *omitted* node does not: it has seen states of its peers that they no longer have.

**Fix.** Nodes store stamps of their own and their peers' directories, and check each new process of a peer against its stamp. The node with the later data judges the groups of the rolled-back ones,
and refuses to serve if one of those has no voter left that could repair it. [The manual](../../docs/internals/control-plane.md#rollbacks) has the rules, which need format version 10.

| Option | Why it was not chosen |
| --- | --- |
| After a reboot, wait for every node of the cluster. | One machine that does not return from a power loss would stop every group. |
| Refuse a known node whose map has another history. | A map does not identify a disk. If the omitted node is a member of the controller's group, there is only one history of the map. |
| Put a random epoch in each group's log. | That stops the election, but not the mixture, which needs no election. |
| A node stops when two peers lack the run id that it saw. | Two restored disks without a common group would stop all other nodes. Snapshots of running nodes contain the run id. |
| Admit the first rolled-back peer at once if each of its groups has another voter. | The first version did. If the restored nodes start one by one, the first can then receive later entries before the others show the rollback. A peer that has kept its stamp must now answer first. |
| Admit one rolled-back peer after 2 s whenever the controller answers. | Two omitted nodes can be the controller's quorum, and would admit the restored nodes one by one. The current map must now have a further voter for each of that peer's groups. |
| Drop the Raft messages for a peer that is not checked yet. | A lost vote request costs an election timeout after an ordinary restart. They now wait for the answer. |
| Store the refusal. | The stored stamps give the next process the same proof. A stored refusal would outlast the return of the latest disks. |

The last four rows were reasoned from the code, and not reproduced.

Two leaks remained in the first version that was committed.

- With 20 nodes, the omitted one has stamps of only some. The others took its later map and routes before it had a proof, so a table whose deletion was rolled back and a migrated range stayed unreadable. A node now withholds both until its peers show that they were not rolled back.
- In 2 of 70 seeds, restored nodes got the later map or later stamps, and then refused each other. A shard whose groups had been idle since the snapshot had kept its stamp, and passed for current. A shard now also takes a new stamp for a new map, and for a change on a nearby shard.

The independent test of histories then found three faults in the use of `--history`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Of three nodes, the omitted one got the same name, and silently undid the rollback. | A node took its own name for a known one. | Its own name is known only once most members of its groups have it in their stamps. Until then, it repairs no peer. |
| Snapshots of different times tore transactions under a clean `status`, once the refusing nodes had restarted. | The same. Each node repaired the earlier ones, and a repair covered 2^20 further stamps, which erased the later nodes' proofs. | A repair also covers only the reported stamp. |
| In a second rollback, one omitted node made all correct nodes refuse. | One unknown name stopped a node, although its own was new too. | If neither history follows the other, the majority decides. |

Snapshots that are taken one after another from running nodes used to start, with torn transactions, and are refused with `--history`. They can be all that an operator has, so `--accept-mixed-disks` discards the peers' stamps.

A brief run after the snapshots left no proof, because a stamp took up to 600 ms to be sent and stored. The answer to a query now waits for the run's first stamp and carries it, and the asking node logs it before it handles that peer's messages.
So any change on the omitted node follows a proof in its log. With snapshots of one stop and `--history`, one proof suffices. `test_named_rollback_of_a_brief_run_notices_an_omitted_node` stops the cluster 10 ms after its first entry, and failed before.

Snapshots of running nodes that were under two seconds older than the omitted disk still left no proof, and neither did snapshots that were taken within that time of each other.
A node now sends its synced log sequence with its Raft messages, and the receiver logs it in the batch that has their entries. A directory that gets a new `--history` stores the end of its log, and a higher sequence of that run is a proof.
Simultaneous snapshots never give one, since a sequence leaves only after its sync.

The first version found those proofs among six snapshots that were 5 ms apart, and then repaired the peers. Each node had proofs against few peers, and the others had answered under the new name, which made that name known. A loss of only a sequence now always counts as a new history.

The other idea was to refuse a new `--history` on a directory that was not stopped cleanly. It was not built, because it refuses correct rollbacks: those to simultaneous snapshots of running nodes, to snapshots after a power loss, and to any stop at which one node had crashed.
`test_named_rollback_to_simultaneous_snapshots_under_writes_stops_no_node` is such a rollback. Its operator would have to add `--accept-mixed-disks`, which discards all proofs, so that an omitted node of any age would go unnoticed.

**Cost.**

- A frame with Raft messages has about 6 more bytes if its sender has synced since the previous one, and a log batch has a further record of up to about 100 bytes. Neither adds a frame or a sync. The effect on throughput was not measured.
- Snapshots that are taken milliseconds apart under writes used to start with `--history`, and now need `--accept-mixed-disks`.
- The record of the stamps has a new name again, so directories of earlier builds of the unreleased format 10 start without stamps.
- A shard that commits entries, or is near one that does, logs one record of at most about 8 KB twice a second, and sends each peer of its replicas the stamps of all of them. An idle cluster does neither.
- The first exchange with a restarted peer takes one more round trip, after that peer's first sync, and logs the record once.
- A node that reaches fewer than half of the members of its groups passes its map and routes only to those members and to gateway-only nodes.
- A node on an old disk waits while all other voters of one of its groups are down, and `status` names them. That group is unavailable in any case.

**Limits.** With `--history` and snapshots of running nodes, the omitted node has no proof if it logged its last batch before a member of its groups had reported a sync after the snapshots. That is one round of concurrent writes, or the last step of a transaction whose other steps ran on distant nodes.
A proof in that round would need a second sync after every batch. A node with the same name and proofs against fewer than half of the processes reports those peers as rolled back, and not itself.
Without `--history`, a rollback by less than the age of the stored stamps, about two seconds, can leave too few proofs, since those of distant nodes are relayed. If every group has an omitted voter, the input equals that of single restores, which the cluster must repair; only [`--history`](7293-abandoned-log-wins-an-election.md) tells them apart.
By reading, the later map can still reach a member of the omitted node's groups that has been stopped since the snapshot. So it can if several omitted nodes are each other's peers, or if one keeps running while the others restart within about two seconds.

**Attempts at those limits.**

| Case | Attempt | Result |
| --- | --- | --- |
| No `--history`, and every group has an omitted voter | Refuse as soon as most voters of a group were rolled back. | `test_two_restored_voters_are_repaired_by_the_third` fails. Two old disks in a cluster of three are the same execution as that rollback, and the cluster must repair them. |
| Snapshots of running nodes, under two seconds old | Take a new `--history` for a proof, without a lost stamp. | The expected failure passes, and six other tests fail. Among them are a correct rollback to snapshots of running nodes, and a name that stays configured. Those disks differ from the late ones only in writes that no stamp covers yet. |
| The same | Store and send a stamp in every turn, and not twice a second. | The expected failure passes, but six tests never ended, which was not traced. A stamp would still follow the acknowledgment of its write. The sequences above replaced this attempt. |
| Before the upgrade is finalized | Exchange stamps at format version 9 too. | A node of 0.2.0 logged that it drops those frames as malformed, with all other messages in them. An omitted node of that release cannot refuse anything. Stamps between upgraded nodes only are possible, but would change the frozen format 9. |

**Tests.** `crates/node/tests/cluster/incomplete_rollbacks.rs` has the incomplete rollbacks, and the ordinary restores and power losses that must stop no node. The simulator's seeds from 1,500,000,000 on omit a machine under faults.
`test_named_rollback_of_two_consecutive_writes_notices_an_omitted_node` and `test_named_snapshots_that_are_milliseconds_apart_are_refused_until_they_are_accepted` failed without the sequences.
`test_named_rollback_by_less_than_the_age_of_the_stamps_notices_an_omitted_node` has one round of concurrent writes, and is expected to fail.
