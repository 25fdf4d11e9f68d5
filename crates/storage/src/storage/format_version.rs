//! The format version of a data directory, which is raised when an upgrade of its cluster is finalized.
//!
//! Invariant: a record of the new version precedes, in the log, everything that was appended under that version. An
//! earlier release therefore refuses the directory before it can read anything that it does not understand.

use bytes::Bytes;

use crate::{LogSequence, OpenError, Storage};

/// The latest version of data directories and of frames that this release supports; see `docs/internals/formats.md`.
pub const LATEST_FORMAT_VERSION: u32 = 10;
/// The oldest version that this release writes. A directory of an earlier one is raised to it at its first start.
pub const OLDEST_FORMAT_VERSION: u32 = 9;

/// No record of a higher layer starts with these bytes. The version follows them.
const RECORD_PREFIX: &[u8] = b"\xff\xff\xff\xff\xff\xffformat";

/// The versions of one data directory, and of the release that has opened it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FormatVersions {
    /// The latest version whose formats the node may write.
    pub active: u32,
    /// A release that lacks this version refuses the directory, also after a power loss.
    pub durable: u32,
    /// The latest version that the release supports.
    pub latest: u32,
}

pub(super) struct DirectoryFormat {
    pub version: u32,
    /// The version before the last record of a new one, and the sequence of that record.
    previous: (u32, LogSequence),
}

impl DirectoryFormat {
    pub fn new(version: u32) -> Self {
        Self { version, previous: (version, LogSequence::default()) }
    }
}

pub(crate) fn check_format_version(format_version: u32, supported_version: u32) -> Result<(), OpenError> {
    if format_version > supported_version {
        return Err(OpenError::NewerFormat { format_version, supported_version });
    }
    Ok(())
}

/// Removes the records of [`Storage::raise_format_version`] from `records`, and returns their highest version, or 0.
pub(super) fn take_format_version(records: &mut Vec<Bytes>) -> u32 {
    let mut highest_version = 0;
    records.retain(|record| {
        let version = record.strip_prefix(RECORD_PREFIX).and_then(|version| version.try_into().ok());
        highest_version = highest_version.max(version.map_or(0, u32::from_le_bytes));
        version.is_none()
    });
    highest_version
}

impl Storage {
    /// Returns the versions of the directory and of this release.
    pub fn get_format_versions(&self) -> FormatVersions {
        let DirectoryFormat { version, previous: (previous_version, sequence) } = self.format;
        let durable = if sequence <= self.get_synced_sequence() { version } else { previous_version };
        FormatVersions { active: version, durable, latest: self.config.latest_format_version }
    }

    /// Makes the releases that lack `version` refuse the directory. Returns false if it has that version or a later one.
    ///
    /// # Panics
    /// If this release does not support `version`.
    pub fn raise_format_version(&mut self, version: u32) -> bool {
        let FormatVersions { active, durable, latest } = self.get_format_versions();
        assert!(version <= latest, "version={version} is above latest={latest}");
        if version <= active {
            return false;
        }
        let sequence = self.append_record(|output| output.extend(RECORD_PREFIX.iter().chain(&version.to_le_bytes())));
        self.format = DirectoryFormat { version, previous: (durable, sequence) };
        // The tools that read only the checkpoint metadata then find the version too.
        self.request_checkpoint();
        true
    }
}
