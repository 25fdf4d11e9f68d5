//! The part of a table file after its data blocks: the index, the range deletions and the properties.
//!
//! A damaged tail is read from the table's metadata file. Without one, one flipped bit in each small part is corrected,
//! and a damaged index is rebuilt from the data blocks.

use std::io;
use std::ops::Range;
use std::path::Path;

use coppicedb_storage::correct_bit;

use super::OldTable;
use super::block::{BlockHandle, EncodedKey, IndexCursor, KEY_SUFFIX_BYTES, take_entry, take_varint, visit_entries};
use super::file::OldFile;
use super::footer::{FOOTER_BYTES, Footer, INDEX_BLOCK_NAME, PROPERTIES_BLOCK_NAME, collect_entries, decode_handles};
use super::metadata_file::MetadataFile;

const RANGE_DELETIONS_BLOCK_NAME: &str = "rocksdb.range_del";
/// The entries between two restart points of a data block.
const DATA_RESTART_INTERVAL: usize = 16;
/// Correcting a bit takes time in proportion to the square of a block's size.
const MAX_CORRECTED_BYTES: usize = 16 << 10;
/// The size of the first read of a block without an index, which doubles until the block ends in it.
const FIRST_READ_BYTES: u64 = 16 << 10;
/// No block is larger.
const MAX_BLOCK_BYTES: u64 = 256 << 20;

pub(super) struct RangeDeletion {
    pub range: Range<Vec<u8>>,
    pub sequence: u64,
}

pub(super) struct IndexEntry {
    pub handle: BlockHandle,
    /// At or above the keys of the block, and at or below those of the next one.
    pub separator: Vec<u8>,
}

pub(super) struct Tail {
    pub checksum_context: u32,
    pub index: Vec<IndexEntry>,
    /// Whether `index` was derived from the data blocks, which all later readers therefore need.
    pub is_index_rebuilt: bool,
    /// In ascending order of their starts.
    pub deletions: Vec<RangeDeletion>,
    /// The number of entries in the data blocks.
    pub entry_count: u64,
    /// The sum of the hashes of their keys. Files of format 4 and earlier lack it.
    pub key_checksum: Option<u64>,
    /// The hash of the checkpoint metadata in this file, or 0 for its deletion. Files of format 4 and earlier lack it.
    pub metadata_checksum: Option<u64>,
}

/// Splits an internal key into the key, the sequence number and the entry type.
pub(super) fn split_internal_key(internal_key: &[u8]) -> Option<(&[u8], u64, u8)> {
    let (key, suffix) = internal_key.split_last_chunk::<KEY_SUFFIX_BYTES>()?;
    Some((key, u64::from_le_bytes(*suffix) >> 8, suffix[0]))
}

enum TailSource<'a> {
    TableFile(&'a OldFile),
    /// The offset and the bytes of the tail, from the metadata file.
    Copy(u64, Vec<u8>),
    DamagedTableFile(&'a OldFile),
}

impl TailSource<'_> {
    fn read_part<T>(&self, offsets: Range<u64>, parse: impl Fn(&[u8]) -> Option<T>) -> io::Result<Option<T>> {
        match self {
            Self::TableFile(file) => file.read_valid(&offsets, |data| parse(&data)),
            Self::Copy(offset, data) => {
                let start = offsets.start.checked_sub(*offset);
                Ok(start.and_then(|start| data.get(start as usize..(offsets.end - offset) as usize)).and_then(parse))
            }
            Self::DamagedTableFile(file) => Ok(file.read_bytes(&offsets)?.and_then(|mut data| {
                let max_bytes = if data.len() <= MAX_CORRECTED_BYTES { data.len() } else { 0 };
                correct_bit(&mut data, max_bytes, |data| parse(data).is_some());
                parse(&data)
            })),
        }
    }

    fn read_block(&self, footer: Footer, handle: Option<&BlockHandle>) -> io::Result<Option<Vec<u8>>> {
        let Some(handle) = handle else { return Ok(None) };
        self.read_part(handle.offset..handle.get_end_offset(), |data| {
            handle.verify_block(data, handle.offset, footer.checksum_context).map(<[u8]>::to_vec)
        })
    }

    fn read_tail(&self, size_bytes: u64) -> io::Result<Option<Tail>> {
        let footer_offsets = size_bytes.saturating_sub(FOOTER_BYTES as u64)..size_bytes;
        let Some(footer) = self.read_part(footer_offsets, |data| Footer::decode_footer(data, size_bytes))? else {
            return Ok(None);
        };
        let list_block = self.read_block(footer, Some(&footer.list_handle))?;
        let Some(handles) = list_block.as_deref().and_then(decode_handles) else { return Ok(None) };
        let properties_block = self.read_block(footer, handles.get(PROPERTIES_BLOCK_NAME))?;
        let Some(properties) = properties_block.as_deref().and_then(collect_entries) else { return Ok(None) };
        let read_number = |name: &str| take_varint(&mut &properties.get(name)?[..]);
        let read_required =
            |name| read_number(name).ok_or_else(|| io::Error::other(format!("the table file lacks property={name}")));
        let data_bytes = read_required("rocksdb.data.size")?;
        let key_suffix_bytes = if read_required("rocksdb.index.key.is.user.key")? == 0 { KEY_SUFFIX_BYTES } else { 0 };
        let deletion_count = read_required("rocksdb.num.range-deletions")?;
        let deletions = match self.read_block(footer, handles.get(RANGE_DELETIONS_BLOCK_NAME))? {
            Some(block) => decode_deletions(&block).filter(|deletions| deletions.len() as u64 == deletion_count),
            None if deletion_count > 0 => return Ok(None),
            None => Some(Vec::new()),
        };
        let index_block = self.read_block(footer, handles.get(INDEX_BLOCK_NAME))?;
        let index = match (&index_block, self) {
            _ if data_bytes == 0 => Some(Vec::new()),
            (Some(block), _) => decode_index(block, key_suffix_bytes),
            (None, Self::DamagedTableFile(file)) => match rebuild_index(file, data_bytes, footer.checksum_context)? {
                None => return Ok(None),
                index => index,
            },
            (None, _) => return Ok(None),
        };
        let index = index.filter(|index| is_contiguous(index, data_bytes));
        let describe_error = |part| io::Error::other(format!("the {part} passes its checksum, but is invalid"));
        Ok(Some(Tail {
            checksum_context: footer.checksum_context,
            index: index.ok_or_else(|| describe_error("index"))?,
            is_index_rebuilt: index_block.is_none(),
            deletions: deletions.ok_or_else(|| describe_error("block of range deletions"))?,
            entry_count: read_required("rocksdb.num.entries")?.saturating_sub(deletion_count),
            key_checksum: read_number("coppicedb.key.checksum"),
            metadata_checksum: read_number("coppicedb.metadata.checksum"),
        }))
    }
}

/// Returns the tail of `table`, whose file is `file`, or `None` if it is lost.
pub(super) fn read_tail(directory: &Path, table: &OldTable, file: &OldFile) -> io::Result<Option<Tail>> {
    if let Some(tail) = TailSource::TableFile(file).read_tail(table.size_bytes)? {
        return Ok(Some(tail));
    }
    tracing::error!(path = %table.get_path(directory).display(), "the tail of a table file is missing or damaged");
    if let Some((offset, data)) = MetadataFile::open(table.get_metadata_path(directory))?.read_tail()?
        && let Some(tail) = TailSource::Copy(offset, data).read_tail(table.size_bytes)?
    {
        return Ok(Some(tail));
    }
    TailSource::DamagedTableFile(file).read_tail(table.size_bytes)
}

fn decode_deletions(block: &[u8]) -> Option<Vec<RangeDeletion>> {
    let mut deletions = Vec::new();
    visit_entries(block, |internal_key, end| {
        let (start, sequence, _) = split_internal_key(internal_key)?;
        deletions.push(RangeDeletion { range: start.to_vec()..end.to_vec(), sequence });
        Some(())
    })?;
    deletions.sort_by(|left, right| left.range.start.cmp(&right.range.start));
    Some(deletions)
}

fn decode_index(block: &[u8], key_suffix_bytes: usize) -> Option<Vec<IndexEntry>> {
    let mut index = Vec::new();
    let mut cursor = IndexCursor::open(block, key_suffix_bytes)?;
    while let Some(handle) = cursor.handle {
        index.push(IndexEntry { handle, separator: cursor.get_separator()?.to_vec() });
        cursor.advance_entry()?;
    }
    Some(index)
}

/// Returns whether the blocks of `index` are all of the first `data_bytes` of their file.
fn is_contiguous(index: &[IndexEntry], data_bytes: u64) -> bool {
    let pass_block =
        |offset, entry: &IndexEntry| (entry.handle.offset == offset).then(|| entry.handle.get_end_offset());
    index.iter().try_fold(0, pass_block) == Some(data_bytes)
}

/// Returns `None` if a data block is damaged too.
fn rebuild_index(file: &OldFile, data_bytes: u64, checksum_context: u32) -> io::Result<Option<Vec<IndexEntry>>> {
    let mut index = Vec::new();
    let (mut offset, mut size_bytes) = (0, FIRST_READ_BYTES);
    while offset < data_bytes {
        let offsets = offset..data_bytes.min(offset + size_bytes);
        match file.read_bytes(&offsets)?.and_then(|data| find_block(&data, offset, checksum_context)) {
            Some(entry) => {
                (offset, size_bytes) = (entry.handle.get_end_offset(), FIRST_READ_BYTES);
                index.push(entry);
            }
            None if offsets.end == data_bytes || size_bytes >= MAX_BLOCK_BYTES => return Ok(None),
            None => size_bytes *= 2,
        }
    }
    Ok(Some(index))
}

/// Returns the valid block at the start of `data`, which is at `offset` of its file. A block ends after the first
/// entry that its restart points, their count and its checksum follow.
fn find_block(data: &[u8], offset: u64, checksum_context: u32) -> Option<IndexEntry> {
    let mut input = data;
    let mut key = EncodedKey::new();
    for entry_count in 1usize.. {
        take_entry(&mut input, &mut key)?;
        let restart_count = entry_count.div_ceil(DATA_RESTART_INTERVAL);
        let handle = BlockHandle { offset, size_bytes: (data.len() - input.len() + 4 * (restart_count + 1)) as u64 };
        if input.get(4 * restart_count..)?.starts_with(&(restart_count as u32).to_le_bytes())
            && handle.verify_block(data, offset, checksum_context).is_some()
        {
            return Some(IndexEntry { handle, separator: split_internal_key(&key)?.0.to_vec() });
        }
    }
    None
}
