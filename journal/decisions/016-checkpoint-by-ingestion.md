# Write a checkpoint as one ingested table file

## Problem

Our write buffer is already sorted and free of duplicates. It has to reach RocksDB atomically and cheaply.

## Method

`cargo run --release -p coppicedb-rocksdb --example storage_benchmark`, pinned to two cores of a shared AMD EPYC virtual
machine, ext4, with all files in the page cache. Values are incompressible and average 2 KB. CPU is the whole process for
each write, compaction until idle included; "written" includes about 2.3 KB of log. Each row is one run, at a load
average of 5-25, so ignore CPU differences under 15%. Commits 2aef36a and 542a7ed select every variant of this entry and
the next two by environment variable.

1.5 million keys, 512 MiB, 2 million uniform writes at 80,000/s, no reads:

| Option | CPU µs | Written KB | Read KB | Peak RSS MiB | Worst turn ms |
| --- | --- | --- | --- | --- | --- |
| **One ingested file, read back** | 23.3 | 10.6 | 2.1 | 151 | 38 |
| The same, not read back | 21.2 | 11.1 | 2.0 | 151 | 15 |
| One file for each space | 22.0 | 14.3 | 2.1 | 201 | 67 |
| Write batches and a flush | 24.1 | 10.3 | 0 | 273 | 30 |
| Write batches with BlobDB | 22.3 | 5.5 | 0 | 257 | 57 |

(Values were still shared with the generator here, so RSS leaves out our own buffer.)

## Decision

Ingestion. We expected it to save much CPU, and it saves almost none: bytes moved through the page cache dominate, and
zeroing new pages alone was 29% of a profile. It wins on memory, since a memtable is a second copy of the buffer, and a
failed attempt leaves nothing in the database. In RocksDB 11.8.1, `ExternalSstFileIngestionJob::Prepare` syncs the linked
file and its directory, and `VersionSet::ProcessManifestWrites` syncs the manifest. Real power loss was not tested.

## What went wrong

- **`SstFileWriter` evicts its file from the page cache**, and the C interface cannot turn that off. Reads then go to the
  disk on the core thread. With two skewed reads for each write, a get took 14.1 µs against 7.3, a scan 550 µs against
  269, and the p99.9 turn 26 ms against 8. The worker therefore reads the file back. That costs 2 KB of disk reads for
  each write, which compaction would otherwise pay.
- **Reusing the temporary name destroyed a live table.** Ingestion links the file and unlinks it later. After a kill
  between the two, the next checkpoint truncated the link. The SIGKILL test found it on its first run. The name is now
  removed before each use.
