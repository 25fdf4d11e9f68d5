//! Finds the tables and the checkpoint metadata of an old store.
//!
//! Invariant: no manifest is trusted by itself. Its tables must exist, and must hold the checkpoint that the copy of
//! the metadata beside the log names.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use bytes::Bytes;
use coppicedb_storage::{LATEST_FORMAT_VERSION, OpenError, decode_format_version, is_earlier_checkpoint};
use serde::{Deserialize, Serialize};

use super::cursor::OldCursor;
use super::file::OldFile;
use super::manifest::{apply_edits, decode_log};
use super::{METADATA_KEY, OldTable, Value, compute_hash, list_names};

/// The last version of a data directory that can have a RocksDB store.
const LAST_FORMAT_VERSION: u32 = 9;
const MANIFEST_PREFIX: &str = "MANIFEST-";
const COPY_SUFFIX: &str = ".copy";
/// Starts the second names that format 8 gave to the manifests while it tried to open the store.
const SAVED_PREFIX: &str = "saved-";

/// The copies of the checkpoint metadata in the log's directory. Formats before 4 have none.
#[derive(Clone, Debug, Default)]
pub struct CheckpointCopies {
    /// The metadata of the last checkpoint that was reported as durable.
    pub current: Option<Bytes>,
    /// Whether the store can hold the checkpoint after that one.
    pub is_update_pending: bool,
    /// The metadata of that later checkpoint, if it was written in full.
    pub pending: Option<Bytes>,
}

/// What a conversion reads.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OldStore {
    /// Of two tables that share a key, the newer one is first.
    pub tables: Vec<OldTable>,
    /// `None` if no checkpoint was ever written.
    pub metadata: Option<Bytes>,
    /// The store had replaced a damaged one, and has had no checkpoint since.
    pub is_lost: bool,
    /// Nothing proves yet that the table files outside `tables` are obsolete.
    pub has_unlisted_tables: bool,
}

impl OldStore {
    /// Fails with [`OpenError::Damaged`] if no manifest describes the last checkpoint.
    pub fn open(directory: &Path, copies: &CheckpointCopies) -> Result<Self, OpenError> {
        let describe_cause = |cause| format!("cannot read store_directory={}: {cause}", directory.display());
        let store = find_store(directory, copies).map_err(|error| OpenError::Io(describe_cause(error.to_string())))?;
        let store = store.map_err(|cause| OpenError::Damaged(describe_cause(cause)))?;
        // A native store that has lost its directory of tables looks like an old one without any table.
        let supported_version = if store.is_lost { LATEST_FORMAT_VERSION } else { LAST_FORMAT_VERSION };
        match store.metadata.as_deref().and_then(decode_format_version) {
            Some(format_version) if format_version > supported_version => {
                Err(OpenError::NewerFormat { format_version, supported_version })
            }
            _ => Ok(store),
        }
    }
}

/// Returns the store, or else the cause for which its first manifest was rejected.
fn find_store(directory: &Path, copies: &CheckpointCopies) -> io::Result<Result<OldStore, String>> {
    let names = BTreeSet::from_iter(list_names(directory)?);
    for name in names.iter().filter(|name| name.ends_with(".log")) {
        if directory.join(name).metadata()?.len() > 0 {
            return Err(io::Error::other(format!("file={name} has writes, so no release has written this store")));
        }
    }
    let stored_table_count = names.iter().filter(|name| name.ends_with(".sst")).count();
    if stored_table_count == 0 {
        let metadata = copies.current.clone();
        return Ok(Ok(OldStore { is_lost: metadata.is_some(), metadata, ..OldStore::default() }));
    }
    let mut causes = Vec::new();
    let mut candidates = Vec::new();
    for name in list_manifest_names(directory, &names)? {
        let file = OldFile::open(directory.join(&name))?;
        let whole_log = file.read_valid(&(0..file.size_bytes), |log| Some(decode_log(&log)).filter(|log| log.1))?;
        let (edits, is_whole) = match whole_log {
            Some(log) => log,
            None => decode_log(&file.read_bytes(&(0..file.size_bytes))?.unwrap_or_default()),
        };
        let tables = apply_edits(&edits).ok_or_else(|| io::Error::other(format!("file={name} has an unknown edit")))?;
        let missing_tables: Vec<_> = tables.iter().filter(|table| !table.get_path(directory).exists()).collect();
        if let Some(table) = missing_tables.iter().find(|table| !table.get_metadata_path(directory).exists()) {
            causes.push(format!("file={name} lists table_number={}, which is missing", table.number));
        } else if let Some(metadata) = find_metadata(directory, &tables, copies)? {
            let has_unlisted_tables = copies.current.is_none() && stored_table_count > tables.len();
            let rank = (missing_tables.len(), std::cmp::Reverse(edits.len()), !is_whole);
            candidates.push((rank, OldStore { tables, metadata, is_lost: false, has_unlisted_tables }));
        } else {
            causes.push(format!("the tables of file={name} lack the last checkpoint"));
        }
    }
    let store = candidates.into_iter().min_by_key(|(rank, _)| *rank).map(|(_, store)| store);
    Ok(store.ok_or_else(|| causes.into_iter().next().unwrap_or_else(|| "it has no manifest".into())))
}

fn parse_manifest_number(name: &str) -> Option<u64> {
    name.trim_end_matches(COPY_SUFFIX).strip_prefix(MANIFEST_PREFIX)?.parse().ok()
}

/// Returns the names of the current manifest and of its copy, as far as they exist.
fn list_manifest_names(directory: &Path, names: &BTreeSet<String>) -> io::Result<Vec<String>> {
    let saved_name = format!("{SAVED_PREFIX}CURRENT");
    let is_attempt_unfinished = names.contains(&saved_name) && has_newest_manifest_a_copy(directory, names)?;
    let select_name = |name: String| {
        let saved_name = is_attempt_unfinished.then(|| format!("{SAVED_PREFIX}{name}"));
        saved_name.into_iter().chain([name]).find(|name| names.contains(name))
    };
    let unsaved_names =
        names.iter().map(|name| name.strip_prefix(SAVED_PREFIX).filter(|_| is_attempt_unfinished).unwrap_or(name));
    let numbers: BTreeSet<_> = unsaved_names.filter_map(parse_manifest_number).collect();
    let file = OldFile::open(directory.join(if is_attempt_unfinished { &saved_name } else { "CURRENT" }))?;
    let parse_contents = |contents: Vec<u8>| {
        parse_manifest_number(str::from_utf8(&contents).ok()?.strip_suffix('\n')?)
            .filter(|number| numbers.contains(number))
    };
    let number = file.read_valid(&(0..file.size_bytes), parse_contents)?.or(numbers.last().copied());
    let names = number
        .into_iter()
        .flat_map(|number| ["", COPY_SUFFIX].map(|suffix| format!("{MANIFEST_PREFIX}{number:06}{suffix}")));
    Ok(names.filter_map(select_name).collect())
}

/// If not, a release before format 8 has opened the store last, and has outdated any saved files.
fn has_newest_manifest_a_copy(directory: &Path, names: &BTreeSet<String>) -> io::Result<bool> {
    let manifests: BTreeSet<_> = names.iter().filter_map(|name| Some((parse_manifest_number(name)?, name))).collect();
    for (_, name) in manifests.into_iter().rev() {
        if name.ends_with(COPY_SUFFIX) || directory.join(name).metadata()?.len() > 0 {
            return Ok(name.ends_with(COPY_SUFFIX));
        }
    }
    Ok(true)
}

/// Returns the metadata of the checkpoint that `tables` hold, or `None` unless that is known to be the last one.
fn find_metadata(
    directory: &Path,
    tables: &[OldTable],
    copies: &CheckpointCopies,
) -> io::Result<Option<Option<Bytes>>> {
    if tables.is_empty() {
        return Ok(copies.current.is_none().then_some(None));
    }
    let (value, checksum) = read_stored_metadata(directory, tables)?;
    let metadata = match (value, checksum) {
        (Value::Present(metadata), _) => Some(metadata).filter(|metadata| {
            copies.current.as_ref().is_none_or(|current| {
                metadata == current || (copies.is_update_pending && !is_earlier_checkpoint(metadata, current))
            })
        }),
        // No block was discarded between a checkpoint and the update of the copy.
        (_, Some(0)) | (Value::Deleted, None) => copies.current.clone(),
        (_, Some(checksum)) => {
            copies.current.iter().chain(&copies.pending).find(|metadata| compute_hash(metadata) == checksum).cloned()
        }
        (Value::Lost, None) => copies.current.clone().filter(|_| !copies.is_update_pending),
    };
    Ok(metadata.map(Some))
}

/// Returns the newest entry of the metadata, and the hash that its table has recorded for it.
fn read_stored_metadata(directory: &Path, tables: &[OldTable]) -> io::Result<(Value, Option<u64>)> {
    let key = METADATA_KEY.to_vec();
    for table in tables.iter().filter(|table| table.range.contains(&key)) {
        let cursor = OldCursor::open(directory, table, &key, None)?;
        let checksum = cursor.tail.as_ref().and_then(|tail| tail.metadata_checksum);
        if cursor.lost_ranges.iter().any(|range| range.contains(&key)) {
            return Ok((Value::Lost, checksum));
        } else if let Some(entry) = cursor.get_entry().filter(|entry| *entry.key == *key) {
            return Ok((entry.value.clone(), checksum));
        }
    }
    Ok((Value::Deleted, None))
}
