//! Damages the copy of a document that its replica reads, and not only one that a migration has left behind.

use crate::damage::{build_text, find_paths};
use coppicedb_disk::{TableIo, open_disk};
use coppicedb_model::{Key, KeyRange};
use coppicedb_node::{Node, NodeConfig};
use coppicedb_protocol::{Column, GroupId, LogIndex, MonotonicTime, Term};
use coppicedb_storage::{Opened, Storage, StorageConfig};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The entries of two adjacent documents differ from their texts by less than this.
const MAX_ENTRY_OVERHEAD_BYTES: usize = 150;

/// The text of one document in a file.
pub struct DocumentCopy {
    pub id: usize,
    pub path: PathBuf,
    offset: usize,
    /// Documents precede and follow it directly, so the key range of its block is within the table.
    is_between_documents: bool,
}

/// Returns the offset and the id of each whole text in `contents`.
fn find_texts(contents: &[u8]) -> Vec<(usize, usize)> {
    let parse_id = |bytes: &[u8]| {
        let digits = bytes.strip_prefix(b"<")?.get(..6)?.split(|byte| *byte == b'>').next()?;
        let id = str::from_utf8(digits).ok()?.parse().ok()?;
        let is_start = bytes.starts_with(format!("<{id}><{id}>").as_bytes());
        (is_start && bytes.starts_with(build_text(id).as_bytes())).then_some(id)
    };
    let mut texts = Vec::new();
    let mut offset = 0;
    while offset < contents.len() {
        let id = parse_id(&contents[offset..]);
        texts.extend(id.map(|id| (offset, id)));
        offset += id.map_or(1, |id| build_text(id).len());
    }
    texts
}

/// Returns the documents in the data blocks of the table files below `data_directory`.
pub fn list_copies(data_directory: &Path) -> Vec<DocumentCopy> {
    let mut copies = Vec::new();
    for path in find_paths(data_directory, ".table") {
        let contents = fs::read(&path).unwrap_or_default();
        let texts = find_texts(&contents);
        let precedes_document = |index: usize| {
            let (offset, id) = texts[index];
            let max_offset = offset + build_text(id).len() + MAX_ENTRY_OVERHEAD_BYTES;
            texts.get(index + 1).is_some_and(|(next_offset, _)| *next_offset < max_offset)
        };
        for (index, &(offset, id)) in texts.iter().enumerate() {
            let is_between_documents = index > 0 && precedes_document(index - 1) && precedes_document(index);
            copies.push(DocumentCopy { id, path: path.clone(), offset, is_between_documents });
        }
    }
    copies
}

/// Flips two bits of each of `copies` that is the document `id`. Returns false if the file of one is gone.
pub fn damage_copies(copies: &[DocumentCopy], id: usize) -> bool {
    copies.iter().filter(|copy| copy.id == id).all(|copy| {
        let file = fs::File::options().write(true).open(&copy.path);
        file.map(|file| file.write_all_at(&[b'<' ^ 3], copy.offset as u64).unwrap()).is_ok()
    })
}

/// Returns the table files of a running node, unless a merge is writing or deleting one. A finished table ends
/// with the same checksum as its key file.
pub fn list_settled_tables(data_directory: &Path) -> Option<BTreeSet<PathBuf>> {
    let paths = BTreeSet::from_iter(find_paths(data_directory, ".table"));
    let read_checksum = |path: &Path| fs::read(path).ok()?.last_chunk::<8>().copied();
    let is_finished = |path: &Path| {
        read_checksum(&path.with_extension("keys")).is_some_and(|checksum| read_checksum(path) == Some(checksum))
    };
    paths.iter().all(|path| is_finished(path)).then_some(paths)
}

/// Copies the stopped node in `data_directory`, and returns the result of `read_shard` for each shard of the copy.
fn read_shards<T>(data_directory: &Path, copy_directory: &Path, read_shard: impl Fn(Opened) -> T) -> Vec<T> {
    const MEMORY_BYTES: u64 = 64 << 20;
    let mut command = std::process::Command::new("cp");
    assert!(command.arg("-r").args([data_directory, copy_directory]).status().unwrap().success());
    let runtime_directory = tempfile::tempdir().unwrap();
    let shards = [copy_directory.to_owned()].into_iter().chain(find_paths(copy_directory, "shard-"));
    let open_shard = |shard: PathBuf| {
        let disk = open_disk(&shard, runtime_directory.path(), MEMORY_BYTES, TableIo::Buffered, Default::default());
        Storage::open(disk.unwrap(), StorageConfig::from_memory_budget(MEMORY_BYTES)).unwrap()
    };
    shards.map(open_shard).map(read_shard).collect()
}

/// Returns the result of `read_replica` for each replica of the stopped node in `data_directory`.
fn read_replicas<T>(data_directory: &Path, read_replica: impl Fn(&Node, GroupId) -> T) -> BTreeMap<GroupId, T> {
    let read_shard = |Opened { storage, recovery, .. }| {
        let config = NodeConfig::new("".into());
        let node = Node::open(config, storage, recovery, MonotonicTime::default(), Duration::ZERO, 0).unwrap();
        let group_ids = node.get_replica_host().list_groups();
        Vec::from_iter(group_ids.into_iter().map(|group_id| (group_id, read_replica(&node, group_id))))
    };
    read_shards(data_directory, &tempfile::tempdir().unwrap().path().join("copy"), read_shard)
        .into_iter()
        .flatten()
        .collect()
}

/// Returns the term and the last log index of each replica of the stopped node in `data_directory`.
pub fn list_log_ends(data_directory: &Path) -> BTreeMap<GroupId, (Term, LogIndex)> {
    read_replicas(data_directory, |node, group_id| {
        let status = node.get_replica_host().get_status(group_id).unwrap();
        (status.term, status.last_index)
    })
}

/// Returns the keys that the replicas of the stopped node in `data_directory` find lost at its start. Each must be
/// reported singly, and not as a part of a range.
pub fn list_lost_keys(data_directory: &Path) -> BTreeSet<(GroupId, Column, Key)> {
    let mut keys = BTreeSet::new();
    let list_ranges = |node: &Node, group_id| node.get_replica_host().list_lost_ranges(group_id);
    for (group_id, ranges) in read_replicas(data_directory, list_ranges) {
        for (column, range) in ranges {
            assert_eq!(range, KeyRange::from_key(&range.start), "group_id={group_id:?} column={column:?}");
            keys.insert((group_id, column, range.start));
        }
    }
    keys
}

/// Copies the stopped node in `data_directory` to `intact_directory`. Then damages each copy of a document that only
/// its table files have, so that one of them is live wherever its leaf is.
pub fn damage_checkpointed_document(data_directory: &Path, intact_directory: &Path) {
    damage_other_checkpointed_document(data_directory, intact_directory, None);
}

/// Like [`damage_checkpointed_document`], for a document other than `excluded_id`. Returns its id.
pub fn damage_other_checkpointed_document(
    data_directory: &Path,
    intact_directory: &Path,
    excluded_id: Option<usize>,
) -> usize {
    // The documents that the node would take from its log or its state.
    let list_logged_documents = |Opened { recovery, .. }| {
        let records = recovery.records.iter().chain(&recovery.checkpoint_state);
        Vec::from_iter(records.flat_map(|record| find_texts(record)).map(|(_, id)| id))
    };
    let logged_ids = read_shards(data_directory, intact_directory, list_logged_documents);
    let mut excluded_ids = BTreeSet::from_iter(logged_ids.into_iter().flatten().chain(excluded_id));
    let copies = list_copies(data_directory);
    excluded_ids.extend(copies.iter().filter(|copy| !copy.is_between_documents).map(|copy| copy.id));
    let id = copies.iter().map(|copy| copy.id).find(|id| !excluded_ids.contains(id)).unwrap();
    assert!(damage_copies(&copies, id));
    id
}
