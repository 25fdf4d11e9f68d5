# A sole voter proves each sync in a second file

## Problem

Recovery must start after a torn last frame, and a destroyed last frame has the same bytes. The proofs of a sync were a later frame, which follows within 200 ms, and the restart marker, which a reboot erases.
So a one-node cluster that lost power right after an acknowledgment, and then two blocks of that frame, served the old value without a report ([bug 11](../bugs/7011-damaged-log-frame.md)).

A group with several voters does not depend on the verdict. Its rebooted member rejoins, and votes for no log behind those of the others.

## Options

| Option | Verdict |
| --- | --- |
| Treat every invalid tail as damage | An ordinary power loss would stop a one-node cluster for good. |
| Sync the empty frame before the acknowledgment | Two syncs. The proof is in the next 8 KiB of the same file, so one bad extent, or the loss of the segment, takes both. |
| Sync the position to a second file after every batch | Doubles the syncs of all clusters, for a case that replication already covers. |
| **The same, only for batches with an entry of a group whose quorum is one replica** | Chosen. A replicated cluster pays only while a new group still has one voter. |

The replica states the fact (`Storage::mark_record_unreplicated`), and the log does not infer it. Its applied configuration decides, because no entry is proposed while a configuration entry is unapplied.
An entry whose batch was synced just before a crash, without the position, can be committed after the restart. Every start first syncs an empty frame, and the new leader's first entry writes the position.

## Details

- An invalid position file proves nothing, and is not damage. Otherwise one bad sector that holds no data would end a one-node cluster.
- A failed write of the position stops the node, even for lack of space. The log retries a failed batch whole, which would append these synced records twice. The block is allocated at the start, so only a copy-on-write file system can lack space for it.
- The earlier analysis of bug 11 said that a further sync "only adds a block" to the failure. That is true, but the added block is in another file, so it takes a second, independent fault.

## Cost

Each batch of a one-node cluster takes two syncs in sequence instead of one. The effect on latency was not measured.

## Limits

Each limit has two executions that leave the same bytes on the disk.

| Limit | Execution 1 | Execution 2 | Remedy |
| --- | --- | --- | --- |
| The last frame and the position file are both destroyed or rolled back, and the machine reboots. The loss is silent. | The write is acknowledged, and then both are damaged. | Power fails during the write of the frame, and only the position file is damaged, or nothing is. The node must start. | Three nodes |
| Every voter that has an entry loses its last frame and reboots. The loss is silent. | Two of three voters sync the entry, it is acknowledged, and both frames are destroyed. | Both lose power while they write it. The group must continue. | None within one group; separate machines make the faults independent. |
| Records after a destroyed frame are not replayed. A sole voter stops. | The frame held a record on which the later ones depend, such as an installation or an intent. | It held an unrelated record. A replay is right here and invents a state in execution 1. | Peers refill the node. Without peers, salvage or restore. |

## Tests

`crates/storage/tests/suite/log_damage.rs` destroys the last frame, the last two and all segments, and cuts the power at each step of a write. `crates/sim/src/sole_voter_tests.rs` runs the fault on whole nodes, and catches the planted bug
`sole-voter-skips-position-file`. The process test in `sole_voter.rs` shows the report, the refusal to serve, and the salvage.
