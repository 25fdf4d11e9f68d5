//! Opens the data directories that a salvage reads.

use anyhow::{Context, Result, bail, ensure};
use coppicedb_disk::{
    KEPT_DIRECTORY_NAME, LOG_DIRECTORY_NAME, QUARANTINE_PREFIX, STORE_DIRECTORY_NAME, SourceLock, TableIo,
    create_overlay, open_disk,
};
use coppicedb_node::{Node, NodeConfig, summarize_truncated_records};
use coppicedb_protocol::MonotonicTime;
use coppicedb_storage::{OpenError, Opened, Storage, StorageConfig};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};
use tempfile::TempDir;

const MEMORY_BYTES: u64 = 64 << 20;

/// The temporary directories through which the data directories are read, and so left unchanged. The store of an
/// earlier release is converted into its overlay.
#[derive(Default)]
pub struct Overlays(Vec<(TempDir, SourceLock)>);

impl Overlays {
    fn add_overlay(&mut self, source_directory: &Path) -> Result<PathBuf> {
        let directory = tempfile::tempdir().context("cannot create a directory in TMPDIR")?;
        let lock = create_overlay(source_directory, directory.path())
            .with_context(|| format!("cannot read {}", source_directory.display()))?;
        let path = directory.path().to_owned();
        self.0.push((directory, lock));
        Ok(path)
    }
}

/// Opens each of `data_directories` with the shards and the quarantined data in it. Leaves out what is too damaged to
/// open, with a warning, and nodes that never joined a cluster. Returns the current nodes and the quarantined ones.
pub fn open_nodes(data_directories: &[PathBuf], overlays: &mut Overlays) -> Result<(Vec<Node>, Vec<Node>)> {
    let runtime_directory = tempfile::tempdir()?;
    let mut nodes = Vec::new();
    let mut quarantined_nodes = Vec::new();
    for data_directory in data_directories {
        ensure!(has_storage(data_directory), "{} is not the --data-dir of a node", data_directory.display());
        for directory in list_storage_directories(data_directory)? {
            let overlay = overlays.add_overlay(&directory)?;
            let disk =
                open_disk(&overlay, runtime_directory.path(), MEMORY_BYTES, TableIo::Buffered, Default::default());
            let config = StorageConfig::from_memory_budget(MEMORY_BYTES);
            match disk.and_then(|disk| Storage::open_with_truncation(disk, config, summarize_truncated_records)) {
                Ok(Opened { storage, recovery, .. }) => {
                    let config = NodeConfig::new("".into());
                    let node = Node::open(config, storage, recovery, MonotonicTime::default(), Duration::ZERO, 0)?;
                    if node.get_map().cluster_id != 0 {
                        if is_quarantined(&directory)? { &mut quarantined_nodes } else { &mut nodes }.push(node);
                    }
                }
                Err(error @ OpenError::Damaged(_)) => eprintln!("Skipping {}: {error}", directory.display()),
                Err(error) => {
                    bail!("cannot read {} through a directory in TMPDIR: {error}", directory.display())
                }
            }
        }
    }
    let cluster_ids: BTreeSet<_> =
        nodes.iter().chain(&quarantined_nodes).map(|node| node.get_map().cluster_id).collect();
    ensure!(
        cluster_ids.len() == 1,
        "each --data-dir must be that of a node of one cluster, and at least one must be readable"
    );
    Ok((nodes, quarantined_nodes))
}

fn is_quarantined(directory: &Path) -> io::Result<bool> {
    let path = directory.canonicalize()?;
    Ok(path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(QUARANTINE_PREFIX)))
}

fn has_storage(directory: &Path) -> bool {
    directory.join(STORE_DIRECTORY_NAME).is_dir() && directory.join(LOG_DIRECTORY_NAME).is_dir()
}

/// Returns `directory`, and the directories with a storage that are nested in it.
fn list_storage_directories(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut directories = vec![directory.to_owned()];
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        // The directory before a conversion is an outdated copy of the same node.
        if has_storage(&path) && !path.ends_with(KEPT_DIRECTORY_NAME) {
            directories.extend(list_storage_directories(&path)?);
        }
    }
    Ok(directories)
}
