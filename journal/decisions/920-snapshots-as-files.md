# Snapshots as files

## The problem

A snapshot was a stream of keys and values. Each byte passed the shard's thread at both ends, and then the receiver's write buffer, a checkpoint and several merges.
That cost 19 CPU-seconds a GB, and the repair of a one-core machine with 4.3 GB took 414 s. The native store keeps each replica in files of its own, so those can travel as they are.

## Decisions

**The copy is of a checkpoint, and spill files supply the later entries.** The old stream carried the changes to earlier keys in each chunk, and so needed no long log.
Files cannot do that. While a copy or its receiver's catch-up depends on them, the leader's spilled entries may reach twice the store's size or 1 GiB, in place of two thirds of it.
A move whose group has written half of its size gets the priority of a repair, which needs no estimate of a write rate.

| Option | Why not |
| --- | --- |
| Send the current tables and the write buffers, without a checkpoint | It needs a second format, and pins the buffers' memory for the whole copy. |
| Send the last checkpoint's tables | The log since that checkpoint is usually gone. |

**The receiver pulls, and the export belongs to the source's node.** Leaders move often, and another leader has other files. If the leadership owned the stream, each handoff would restart it.
The leader only repeats an offer, and a new leader adopts the running copy if its log has that position with the same term.
The installation waits for the next offer, so that its answer reaches the current leader. No leader adds a replica that was installed for another.

**The stream is one range of bytes,** with each table's tail first. The receiver thus knows every frame's bounds before it arrives, and verifies it before the write.
The source verifies nothing, and inspects the table of the offset that the receiver rejects. A table keeps its checksum seed, so no checksum is computed twice.

**A checkpoint follows the import, although the manifest already lists the files.** If both current copies of the manifest are damaged, a start uses the previous generation as long as it has the same checkpoint.
Without the further checkpoint, that generation would lack the new store while the log has its installation, and the replica would be empty without knowing it.

**A start never reuses the id of a listed store.** The import's commit can precede the checkpoint that records the allocation of its id. A later small snapshot under the same id would inherit the old keys after a replay of the log.

**A restart of either end starts the copy again.** The old stream resumed from the receiver's checkpoint, because a copy took many minutes. To resume files, the manifest would have to list partial stores that merges must not touch.
A replica of 5 GB now takes under two minutes, so that was not built.

**An offer without files comes first.** Otherwise a receiver that refuses, as one with a full disk does, would cost the source a checkpoint every two seconds.

## What the planted bugs showed

The reuse of a store id first passed its test, because the stale offer of the interrupted copy took that id and discarded it. The test now creates a group right after the start.
No test fails if damage does not cancel an export: the loss of a key also ends the leadership that would have offered it. The simulator finds a snapshot with a wrong index at seed 5.

## Measurements

Three idle nodes ran with one shard each, `--memory 256MB --direct-io`, no TLS, and the items of `purlane`. One was restarted with an empty directory.
The figures are the CPU-seconds of all three processes for each GB of items, from that start until 4 s after full replication. Other programs kept all cores of the host busy.

| Build and data | Keys and values, on RocksDB | Files |
| --- | --- | --- |
| Development build, 0.45 GB, alternating | 11.5, 17.0, 17.4 | 5.1, 4.8, 5.2 |
| Release build, 0.9 GB | 16.3, 17.2, 17.3 | 5.2, 4.9 |
| The time of those copies | 22-24 s | 10-12 s |

**The target of 3 is missed.** The files were 8-18% larger than the items, and the idle work of three processes is about a tenth of the figure.
In a profile, the largest parts were the copies into and out of the connections' buffers (15%), the frames' checksums (13%), and the workers' copies (9%). The checksums of the blocks were below 1%.

Five further runs with 0.9 GB gave 18 to 25, and a first guess was a fault of the new code. The balancer had migrated leaves at the same time: the faster fill had left that work for later.
A migration still moves keys and values, and its cold reads took more CPU than the whole copy.
