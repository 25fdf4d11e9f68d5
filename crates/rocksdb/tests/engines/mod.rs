//! Lets a test run on both engines.

use std::path::Path;

use coppicedb_rocksdb::{EngineKind, TableIo, open_disk_with_engine};
use coppicedb_storage::{Disk, OpenError};
use tempfile::TempDir;

pub const ENGINE_KINDS: [EngineKind; 2] = [EngineKind::RocksDb, EngineKind::Native];

/// Returns a new data directory in `parent_directory`, which [`open_disk`] opens with `engine_kind`.
pub fn create_data_directory(parent_directory: impl AsRef<Path>, engine_kind: EngineKind) -> TempDir {
    println!("engine_kind={engine_kind:?}");
    let directory = TempDir::new_in(parent_directory).unwrap();
    if engine_kind == EngineKind::Native {
        let path = directory.path();
        open_disk_with_engine(engine_kind, path, path, 1 << 20, TableIo::Buffered, Default::default()).unwrap();
    }
    directory
}

/// Opens `data_directory` with the engine that has written it, and otherwise with RocksDB.
pub fn open_disk(
    data_directory: &Path,
    runtime_directory: &Path,
    memory_budget_bytes: u64,
    table_io: TableIo,
) -> Result<Disk, OpenError> {
    let engine_kind = EngineKind::detect_engine(data_directory).unwrap().unwrap_or(EngineKind::RocksDb);
    open_disk_with_engine(
        engine_kind,
        data_directory,
        runtime_directory,
        memory_budget_bytes,
        table_io,
        Default::default(),
    )
}
