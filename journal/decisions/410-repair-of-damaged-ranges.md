# Repair the keys of a block, not the node

## Problem

One bad block on each of two nodes, in different groups, ended a cluster of three: each node quarantined all its replicas, votes and logs included, and
no group had a quorum again. Nothing read cold data, so such damage could wait for months. A truncated MANIFEST also made RocksDB delete the table files that
it no longer named, before the node had noticed anything.

The simulator missed it by its own rule: only one machine lost data at a time, and a checksum pass then exposed the damage at once.

## Options

| Option | Survives | Verdict |
| --- | --- | --- |
| Destroy the damaged replica, and add a new one | Damage in different groups | Two damaged replicas of one group still lose the quorum. |
| Keep its Raft state, and send it a snapshot | Two replicas of one group | Needs one intact replica, and copies up to 4 GB for 8 KB. |
| Let the leader write the range again through the log | The same | A damaged leader cannot, and a lost store would pass through every log. |
| **Track lost key ranges, and pull them from any member** | Any damage that leaves each key somewhere | Chosen. A lost store is just a large range. |

All effects but `Move` are blind writes, so a replica can apply its log with holes in its store. A chunk is a fact about one applied index. The receiver
applies nothing while its request is open, and installs the chunk at that index, so the protocol needs no session and no ordering.

## Getting the block out of RocksDB

Overwriting the keys is not enough: every compaction of the file fails on the block, and so can an ingestion's overlap check.

| Option | Why not |
| --- | --- |
| Drop the file | A level 0 file spans every group, and holds range deletions. |
| `RepairDB` | It rebuilds the manifest, which alone has the sequence numbers of ingested files. |
| Rebuild the store from its readable keys | Time and free space in proportion to the store. |
| **Overwrite the block in place with a valid one** | Chosen. It is 40 lines that know the block format, and `tests/damage.rs` flips bits across a whole file to check them. |

The price is that compactions no longer compare their input count with the tables' properties. The block is overwritten only after the record of its loss
is synced. A checkpoint could not serve as that record, since the block can make it fail.

## Wrong guesses

- An all-zero block is a valid empty block of any size. RocksDB's source shows that a point lookup in it reads an uninitialized pointer, and a hash index as padding
  works only up to 64 KB. The replacement holds one padded deletion of the block's index key.
- The search for that key first reused one iterator, and never ended: after one failure it repeated the error for a seek to the next block.
- The first test of two lost stores let the third replica lag behind their checkpoints. Those writes were then on no disk, and the group rightly stayed down.

## The checkpoint state and the manifest

The Raft state was a value in RocksDB, so a lost store took the votes with it. It is now also a file beside the log, at three more syncs for each checkpoint.
Table deletions are deferred until the log has shown that RocksDB opened the last checkpoint, which also protects directories without that file.

## Left

An index that is damaged while the node is stopped costs the whole store, not one file.
