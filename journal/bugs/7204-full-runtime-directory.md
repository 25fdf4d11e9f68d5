# Bug 204: a full `/dev/shm` keeps a node from starting

**Found by** the independent test of the core, by reading.

**Cause.** A restart marker that could not be written was a storage error, although a node runs without one if its runtime directory is unusable in any other way.

**Fix.** Without space, the node removes its marker, logs a warning and keeps none. No older marker remains, so the next start rejoins.

**Cost.** That start waits for all peers.

**Test.** `test_full_runtime_directory_only_costs_the_marker` in `rocksdb/src/marker.rs`.
