# An import succeeds although a file is empty or was replaced

Found by the independent test of clients, after the fix of [610](7610-import-skips-files.md). A `.gz` or `.zst` file of 0 bytes counted as a file without rows.
A file that was replaced during its import gave a mixture of both versions without 500 rows that both had. Both exited with 0.

**Cause.** An empty file never reached the decompressor, and the ranged reads noticed only a file that had become shorter.

**Fix.** An empty compressed file fails the import. A task compares the size and the ETag or modification time of its file before and after it reads it. The state `import-files` has a checksum of the listed names and sizes, so a run that follows an interrupted one fails if they differ.
The files of an export keep the checksums of its manifest instead. Modification times are not compared across nodes, because each can have its own copy of a directory.

**Cost.** Two more requests for each file.

## A replacement of the same size

That fix missed a replacement of exactly the same size between an interrupted task and its repetition. The simulator showed it: the import succeeded with the rows of both versions.

**Fix** (`jobs/import/file_checksum.rs`). Before a task stores the rows of a part of its file, it saves the size and the checksum of all that it has read in the job's staging table. A repetition fails the import if it has another checksum at that size.
Comparing modification times would fail an import from equal copies on several nodes, and a checksum of the whole file would need a second read.

**Cost.** An import of files creates one more hidden table. Each file takes one more read, and each part one more write. **What remains.** Tasks on nodes of release 0.2.0 save no checksum.

## A file that is replaced and put back

A repetition stored rows before it had reached the size of the saved checksum. If it was interrupted there and the file was put back, the import succeeded with a row of the other version.

**Fix.** A repetition first reads the file up to that size, and keeps the checksum after each part in memory. It stores the rows of a part only if its second read has the same checksum.
A stored checksum for each part would not do, because the size of the parts can differ between two tasks.

**Cost.** A repeated task reads that start of its file twice. `test_file_that_is_replaced_and_put_back_across_two_interruptions_mixes_no_rows` failed without the fix.

**Tests.** `file_imports.rs` in `crates/sim/src/backup/tests/`.
