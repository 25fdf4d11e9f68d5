# Bug 643: the limit on open files stopped a snapshot's source, and a full Btrfs volume prevented a start

**Found by** the independent test of the store.

**Symptom.** Two nodes with a limit of 256 descriptors copied their replicas to a third while clients opened 192 connections. One exited with "Too many open files".
Separately, a node whose Btrfs volume another program had filled failed its first or second start, because it could not write its manifest.

**Cause.** An export opens a key file for each chunk, and an inspection opens a table for each read. Both took `EMFILE` for a fatal error of the disk, where every writer takes it for a lack of space.

Btrfs needs new blocks to overwrite the manifest, and a start frees a part of the `reserve` file for that. But the file was allocated as one extent, and Btrfs frees an extent only when none of its bytes is in use.

**Fix.** Opening and reading a table's files classify their errors as writes do, so the copy or the inspection is repeated later. The `reserve` file is allocated in parts of 128 KiB.

**Tests.** `test_export_and_inspection_without_a_free_descriptor_stop_no_node`. Mounting Btrfs needs root and a loop device, so no test of the repository covers that. Three starts on a full Btrfs volume served reads in the independent test's case.

**Left.** A full `reserve` file of an earlier release stays one extent until a start or a blocked log has used it, and free space has restored it.
