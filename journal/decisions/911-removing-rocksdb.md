# 911: What the native store needed to ship alone

**Problem.** The native store passed its own tests, but salvage, the upgrade and several safeguards still relied on RocksDB or had never run without it.

## What we ran

| Test, on the native store | Result |
| --- | --- |
| The 124 process tests | One failed, because it looked for RocksDB's `.metadata` files. Three that had timed out earlier passed. |
| The guarantees on six nodes under faults, and the 89 client tests | Passed |
| The scripts that reproduce 17 earlier storage and salvage bugs, adapted to the new file names | All but that of bug 110 passed. That bug is in the write buffer, and not in either engine. |
| Four nodes of release 0.1.0 with two shards and 450 MB each, killed under transactions with a backup running | Each conversion was then killed at its first, second and later syncs, 13 to 52 times a node. All 23,970 acknowledged items were intact, no transaction was partial, and a restore of the continued backup equalled the table. On one node we also started the old release after every kill from the exchange on, and it refused the directory. |

## Decisions

**A converting node keeps its replicas.** In the run above we started the fourth node 75 s late, and the controller had moved all its replicas away.
A converting node does not listen, so it cannot announce itself, and the old release records no clean stop. But a map without the record of the absence timeouts can only
come from that release. The first controller that loads one now records a clean stop for every process. The same run then moved no replica.
A node that needs over ten minutes more than the others still loses its replicas, unless the operator raises that timeout.

**Salvage converts an old store into its overlay.** The alternative was a read-only engine over the converter's reader. That reader only goes forward, so it would have needed point reads,
backward scans and reports of damage: a third engine, for directories of one release. The conversion is the tested path, changes no file of the source, and costs the store's size in `TMPDIR`.

**Merges respect the disk reserve.** After RocksDB was deleted, the compiler reported the reserve as unused. RocksDB's policy had merged overwritten values before they took it, and the native one did not.
A shard on a small or shared volume could therefore refuse writes while up to half of its size was garbage. The limit on deltas now also falls with the space above the reserve, to the same 1/16.

**Spare files count as used space.** They were neither used nor free, so the controller underestimated a volume by up to 512 MiB a shard.

**Hard links are no longer required.** Only the second name of a file with unreadable sectors uses one, and that is optional.

## What went away

RocksDB, its six C++ adapters, the compaction policy, the second table reader and the repair of its files. The build needs a C compiler, and no C++ compiler or libclang.
[Entry 910](910-tests-of-rocksdb-on-the-native-store.md) maps the deleted tests to their replacements. Commit 60d5f747 is the last whose nodes run either engine, chosen with `--native-store`.
Its `crates/rocksdb/tests/rocksdb_conversion.rs` writes the converter's test archives.
