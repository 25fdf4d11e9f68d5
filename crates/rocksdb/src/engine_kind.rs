//! Tells which engine has written a store directory, so that RocksDB refuses a native one.

use std::path::Path;
use std::{fs, io};

use coppicedb_storage::OpenError;

use crate::STORE_DIRECTORY_NAME;
use crate::native::TABLES_DIRECTORY_NAME;

/// The implementation of [`coppicedb_storage::Engine`] that holds a shard's checkpointed data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EngineKind {
    /// RocksDB.
    RocksDb,
    /// `coppicedb-store`.
    Native,
}

impl EngineKind {
    /// Returns the engine of one shard's `data_directory`, or `None` if its store is absent or empty.
    pub fn detect_engine(data_directory: &Path) -> io::Result<Option<Self>> {
        let store_directory = data_directory.join(STORE_DIRECTORY_NAME);
        if store_directory.join(TABLES_DIRECTORY_NAME).try_exists()? {
            return Ok(Some(Self::Native));
        }
        match fs::read_dir(store_directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            entries => Ok(entries?.next().map(|_| Self::RocksDb)),
        }
    }

    /// Fails if RocksDB would open a native store. The native store converts that of RocksDB.
    pub(crate) fn check_directory(self, data_directory: &Path) -> Result<(), OpenError> {
        let directory = data_directory.display();
        let describe_error = |error| OpenError::Io(format!("cannot use data_directory={directory}: {error}"));
        if self == Self::RocksDb && Self::detect_engine(data_directory).map_err(describe_error)? == Some(Self::Native) {
            let message =
                format!("the native store has written data_directory={directory}; start it with --native-store");
            return Err(OpenError::OtherEngine(message));
        }
        Ok(())
    }
}
