//! RocksDB's manifest: a log of edits that add and remove table files. RocksDB's `db/log_format.h` and
//! `db/version_edit.cc` describe it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};

use crc_fast::{CrcAlgorithm, checksum};
use serde::{Deserialize, Serialize};

use super::block::{KEY_SUFFIX_BYTES, take_varint};

/// No fragment of a record crosses a multiple of this offset.
const LOG_BLOCK_BYTES: usize = 32 << 10;
/// The checksum, the length and the type of a fragment.
const HEADER_BYTES: usize = 7;
const FULL_FRAGMENT: u8 = 1;
const FIRST_FRAGMENT: u8 = 2;
const MIDDLE_FRAGMENT: u8 = 3;
const LAST_FRAGMENT: u8 = 4;

pub(crate) const COMPARATOR_TAG: u8 = 1;
/// The log number, the next file number, the last sequence number, the previous log number, the lowest log number that
/// is needed, and the highest column family. The converter needs none of them.
const NUMBER_TAGS: [u64; 6] = [2, 3, 4, 9, 10, 203];
const COMPACTION_CURSOR_TAG: u64 = 5;
const DELETED_FILE_TAG: u64 = 6;
const NEW_FILE_TAG: u64 = 103;
/// A tag with this bit has a length and can be skipped.
const IGNORABLE_TAG_BIT: u64 = 1 << 13;
const END_FIELD: u64 = 1;
const EPOCH_FIELD: u64 = 13;
/// A field of a new file with this bit changes the meaning of the file.
const REQUIRED_FIELD_BIT: u64 = 1 << 6;

/// A table file that a manifest lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OldTable {
    pub number: u64,
    pub size_bytes: u64,
    /// Its entries are within this range, and its range deletions apply only there.
    pub range: Range<Vec<u8>>,
}

impl OldTable {
    pub fn get_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{:06}.sst", self.number))
    }

    /// Returns the path of the file that repeats the table's tail and keys. Format 8 introduced it.
    pub fn get_metadata_path(&self, directory: &Path) -> PathBuf {
        self.get_path(directory).with_extension("metadata")
    }
}

struct ListedTable {
    table: OldTable,
    /// Orders the files of level 0, which overlap: the epoch, and then the highest sequence number.
    age: (u64, u64),
}

fn compute_masked_checksum(typed_payload: &[u8]) -> [u8; 4] {
    (checksum(CrcAlgorithm::Crc32Iscsi, typed_payload) as u32).rotate_right(15).wrapping_add(0xa282_ead8).to_le_bytes()
}

/// Returns a log with the one `record`, which must fit in a block.
pub(crate) fn encode_log(record: &[u8]) -> Vec<u8> {
    let typed_payload = [&[FULL_FRAGMENT], record].concat();
    [&compute_masked_checksum(&typed_payload)[..], &(record.len() as u16).to_le_bytes(), &typed_payload].concat()
}

/// Returns the records before the first invalid fragment, and whether they are the whole `log`.
pub(super) fn decode_log(log: &[u8]) -> (Vec<Vec<u8>>, bool) {
    let mut records = Vec::new();
    let mut unfinished_record: Option<Vec<u8>> = None;
    for mut block in log.chunks(LOG_BLOCK_BYTES) {
        while block.len() >= HEADER_BYTES {
            let (header, rest) = block.split_at(HEADER_BYTES - 1);
            let fragment = rest.split_at_checked(1 + usize::from(u16::from_le_bytes([header[4], header[5]])));
            let Some((fragment, rest)) = fragment.filter(|(data, _)| compute_masked_checksum(data) == header[..4])
            else {
                return (records, false);
            };
            block = rest;
            let mut record = match (fragment[0], unfinished_record.take()) {
                (FULL_FRAGMENT | FIRST_FRAGMENT, None) => Vec::new(),
                (MIDDLE_FRAGMENT | LAST_FRAGMENT, Some(record)) => record,
                _ => return (records, false),
            };
            record.extend_from_slice(&fragment[1..]);
            match fragment[0] {
                FULL_FRAGMENT | LAST_FRAGMENT => records.push(record),
                _ => unfinished_record = Some(record),
            }
        }
    }
    (records, unfinished_record.is_none())
}

fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let size_bytes = take_varint(input)? as usize;
    input.split_off(..size_bytes)
}

fn take_new_file(input: &mut &[u8]) -> Option<((u64, u64), ListedTable)> {
    let (level, number, size_bytes) = (take_varint(input)?, take_varint(input)?, take_varint(input)?);
    let (first_key, _) = take_bytes(input)?.split_last_chunk::<KEY_SUFFIX_BYTES>()?;
    let (last_key, last_suffix) = take_bytes(input)?.split_last_chunk::<KEY_SUFFIX_BYTES>()?;
    let (_first_sequence, last_sequence) = (take_varint(input)?, take_varint(input)?);
    let mut epoch = 0;
    loop {
        match take_varint(input)? {
            END_FIELD => break,
            EPOCH_FIELD => epoch = take_varint(&mut take_bytes(input)?)?,
            field if field & REQUIRED_FIELD_BIT == 0 => _ = take_bytes(input)?,
            _ => return None,
        }
    }
    // The highest sequence number marks the exclusive end of a range deletion.
    let is_exclusive = last_suffix[1..] == [0xff; 7];
    let end = if is_exclusive { last_key.to_vec() } else { [last_key, &[0]].concat() };
    let table = OldTable { number, size_bytes, range: first_key.to_vec()..end };
    Some(((level, number), ListedTable { table, age: (epoch, last_sequence) }))
}

/// Returns the tables after all `edits`. Of two that share a key, the newer one is first. Returns `None` for an edit
/// that no release has written.
pub(super) fn apply_edits(edits: &[Vec<u8>]) -> Option<Vec<OldTable>> {
    let mut tables = BTreeMap::new();
    for mut input in edits.iter().map(Vec::as_slice) {
        let input = &mut input;
        while !input.is_empty() {
            match take_varint(input)? {
                DELETED_FILE_TAG => _ = tables.remove(&(take_varint(input)?, take_varint(input)?))?,
                NEW_FILE_TAG => tables.extend([take_new_file(input)?]),
                COMPACTION_CURSOR_TAG => _ = (take_varint(input)?, take_bytes(input)?),
                tag if NUMBER_TAGS.contains(&tag) => _ = take_varint(input)?,
                tag if tag == COMPARATOR_TAG.into() || tag & IGNORABLE_TAG_BIT != 0 => _ = take_bytes(input)?,
                _ => return None,
            }
        }
    }
    let mut tables = Vec::from_iter(tables);
    tables.sort_by_cached_key(|((level, number), listed)| {
        (*level, (*level == 0).then_some(Reverse((listed.age, *number))), listed.table.range.start.clone())
    });
    Some(tables.into_iter().map(|(_, listed)| listed.table).collect())
}
