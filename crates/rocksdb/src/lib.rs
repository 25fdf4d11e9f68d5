//! RocksDB implementation of the storage engine.
