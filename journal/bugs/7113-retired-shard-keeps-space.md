# Bug 113: a deleted shard kept its disk space

**Found by** the independent test of operations: after `--threads` went from 6 to 2, the process kept 51-103 MB of unlinked files open until its next restart.

**Cause.** The shard's storage threads never ended, and their workers own the engine and the log. RocksDB could even compact after its directory was deleted.

**Fix.** A retired shard closes its job queues and joins those threads, which closes the engine, before it deletes its directory.

**Test.** `test_deleted_shard_returns_its_files_and_its_share_of_the_volume` in `coppicedb/tests/process/shards.rs`.
