//! Restart markers as small files on tmpfs, named by boot id and disk identity.
//!
//! Invariant: a marker is never on a volume that a backup could restore together with the data. The name does not
//! depend on the data directory's path, so two copies of one disk on one machine share a marker.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use coppicedb_storage::MarkerStore;

use crate::file_system::ignore_not_found;

const TMPFS_MAGIC: u64 = 0x0102_1994;

/// Returns `/dev/shm/coppicedb-<user id>`. Unlike `XDG_RUNTIME_DIR`, it does not depend on how the node was started.
pub fn get_default_runtime_directory() -> PathBuf {
    PathBuf::from(format!("/dev/shm/coppicedb-{}", rustix::process::geteuid().as_raw()))
}

pub(crate) struct MarkerDirectory {
    /// The directory and the boot id, or `None` if markers are not kept.
    location: Option<(PathBuf, String)>,
    /// The marker that was last written.
    file: Option<fs::File>,
}

impl MarkerDirectory {
    pub fn open(runtime_directory: &Path) -> Self {
        let location = prepare_directory(runtime_directory)
            .and_then(|()| fs::read_to_string("/proc/sys/kernel/random/boot_id"))
            .map(|boot_id| (runtime_directory.to_owned(), boot_id.trim().to_owned()))
            .inspect_err(|error| {
                tracing::warn!(
                    "cannot keep a restart marker in runtime_directory={}: {error}; a restart waits for all peers",
                    runtime_directory.display()
                );
            });
        Self { location: location.ok(), file: None }
    }

    fn overwrite_file(&mut self, disk_identity: u64, marker: &[u8]) -> io::Result<()> {
        if self.file.is_none() {
            let open_file = |path| OpenOptions::new().write(true).create(true).truncate(false).open(path);
            self.file = self.get_marker_path(disk_identity).map(open_file).transpose()?;
        }
        // One system call, so a killed process leaves either the old marker or the new one.
        self.file.as_ref().map_or(Ok(()), |file| file.write_all_at(marker, 0))
    }

    fn get_marker_path(&self, disk_identity: u64) -> Option<PathBuf> {
        let (directory, boot_id) = self.location.as_ref()?;
        Some(directory.join(format!("{boot_id}-{disk_identity:016x}.marker")))
    }
}

fn prepare_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let metadata = fs::metadata(path)?;
    if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.mode() & 0o022 != 0 {
        return Err(io::Error::other("another user can write to it"));
    }
    if rustix::fs::statfs(path)?.f_type as u64 != TMPFS_MAGIC {
        return Err(io::Error::other("it is not on tmpfs"));
    }
    Ok(())
}

impl MarkerStore for MarkerDirectory {
    fn read_marker(&mut self, disk_identity: u64) -> io::Result<Option<Vec<u8>>> {
        match self.get_marker_path(disk_identity).map(fs::read).transpose() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result,
        }
    }

    fn write_marker(&mut self, disk_identity: u64, marker: &[u8]) -> io::Result<()> {
        match self.overwrite_file(disk_identity, marker) {
            Err(error) if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => {
                tracing::warn!("cannot write the restart marker: {error}; a restart waits for all peers");
                // An older marker must not outlast the position that it describes.
                self.remove_marker(disk_identity)?;
                self.location = None;
                Ok(())
            }
            result => result,
        }
    }

    fn remove_marker(&mut self, disk_identity: u64) -> io::Result<()> {
        self.file = None;
        self.get_marker_path(disk_identity).map_or(Ok(()), |path| ignore_not_found(fs::remove_file(path)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_full_runtime_directory_only_costs_the_marker() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = MarkerDirectory { location: Some((directory.path().into(), "boot".into())), file: None };
        let path = store.get_marker_path(1).unwrap();
        std::os::unix::fs::symlink("/dev/full", &path).unwrap();
        for _ in 0..2 {
            store.write_marker(1, b"marker").unwrap();
            assert!(!path.exists());
        }
    }
}
