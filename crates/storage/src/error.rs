//! Errors of the storage layer.

use std::io;

/// The reason why a data directory cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Synced data is missing or fails its checksum. The caller quarantines it.
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// A newer release wrote the directory. It is intact and must not be modified.
    #[error("format_version={format_version} is newer than supported_version={supported_version}")]
    NewerFormat {
        /// The version on disk.
        format_version: u32,
        /// The highest version that this release reads.
        supported_version: u32,
    },
    /// The environment refused an operation. The data can be intact.
    #[error("{0}")]
    Io(String),
}

/// A failed operation on the disk or the engine.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// The disk has no free space, or the process no free descriptor. The operation had no effect and can be retried.
    #[error("no free disk space: {0}")]
    NoSpace(String),
    /// Stored data fails its checksum. See [`crate::Storage::take_damaged_ranges`].
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    /// Any other failure, including a failed sync. The node must stop.
    #[error("{0}")]
    Io(String),
}

impl StorageError {
    /// Classifies the `error` of `operation`, which must be safe to retry when the disk was full.
    pub fn from_io(operation: &str, error: &io::Error) -> Self {
        let message = format!("{operation}: {error}");
        if Self::is_resource_exhausted(error) { Self::NoSpace(message) } else { Self::Io(message) }
    }

    /// Returns whether `error` reports a full volume, an exhausted quota or the limit on open files.
    pub fn is_resource_exhausted(error: &io::Error) -> bool {
        // `ENFILE` and `EMFILE` have no `ErrorKind`.
        const TOO_MANY_OPEN_FILES: [i32; 2] = [23, 24];
        matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
            || error.raw_os_error().is_some_and(|number| TOO_MANY_OPEN_FILES.contains(&number))
    }
}

/// Returns whether the `error` of a read can be confined to some sectors. Only a read of other data shows that it is.
///
/// Linux reports any failure of the device as `EIO` to a read through the page cache. A read with `O_DIRECT` gets the
/// number that `blk_status_to_errno` gives the device's status. Those for a lost path, a reservation conflict and an
/// offline device (`ENOLINK`, `EBADE` and `ENODEV`) say nothing about the data.
pub fn is_unreadable(error: &io::Error) -> bool {
    const ERROR_NUMBERS: [i32; 8] = [
        libc::EIO,
        // `BLK_STS_MEDIUM`, `BLK_STS_PROTECTION` and `BLK_STS_TARGET`.
        libc::ENODATA,
        libc::EILSEQ,
        libc::EREMOTEIO,
        // `BLK_STS_TIMEOUT` and `BLK_STS_DURATION_LIMIT`. A disk can retry a bad sector for longer than those.
        libc::ETIMEDOUT,
        libc::ETIME,
        // `EFSBADCRC` and `EFSCORRUPTED` of ext4 and XFS, whose own record of the file's blocks is damaged.
        libc::EBADMSG,
        libc::EUCLEAN,
    ];
    error.raw_os_error().is_some_and(|number| ERROR_NUMBERS.contains(&number))
}

impl From<StorageError> for OpenError {
    fn from(error: StorageError) -> Self {
        match error {
            StorageError::Damaged(message) => Self::Damaged(message),
            StorageError::NoSpace(_) | StorageError::Io(_) => Self::Io(error.to_string()),
        }
    }
}
