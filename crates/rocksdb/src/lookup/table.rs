//! The index, the filter and the range deletions of one table file. RocksDB's `table/format.cc` describes the footer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::{Buf, Bytes};

use super::block::{BlockHandle, IndexCursor, KEY_SUFFIX_BYTES, TRAILER_BYTES, visit_entries};
use super::filter::BloomFilter;
use crate::TableIo;
use crate::options::get_prefix_extractor_name;
use crate::tables::{Extent, TableReader, read_extents};

const FOOTER_BYTES: u64 = 53;
/// The checksum type XXH3, and the extended magic number.
const FOOTER_PREFIX: [u8; 5] = [4, 0x3e, 0, 0x7a, 0];
/// The format version 7, and the magic number of a block-based table.
const FOOTER_SUFFIX: [u8; 12] = [7, 0, 0, 0, 0xf7, 0xcf, 0xf4, 0x85, 0xb7, 0x41, 0xe2, 0x88];
/// The end of a file that holds its footer and its list of metadata blocks.
const FIRST_READ_BYTES: u64 = 1_024;

pub(super) struct Table {
    pub reader: Arc<TableReader>,
    /// A random number of the file, on which each of its checksums depends.
    pub checksum_context: u32,
    pub filter: BloomFilter,
    /// The filter also holds the prefix of each key.
    pub has_prefix_filter: bool,
    pub deleted_ranges: Vec<Range<Bytes>>,
    pub memory_bytes: usize,
    index: Bytes,
    index_key_suffix_bytes: usize,
}

fn collect_entries(block: &[u8]) -> Option<BTreeMap<String, &[u8]>> {
    let mut entries = BTreeMap::new();
    visit_entries(block, |name, value| {
        entries.insert(str::from_utf8(name).ok()?.to_owned(), value);
        Some(())
    })?;
    Some(entries)
}

impl Table {
    /// Returns `None` if the file is obsolete, unreadable, damaged or of another format.
    pub fn open(path: &Path, size_bytes: u64, table_io: TableIo) -> Option<Self> {
        let reader = TableReader::open(path, table_io == TableIo::Direct).ok()?;
        let read_tail = |offset| {
            let extent = Extent { reader: &reader, offsets: offset..size_bytes };
            read_extents(&[extent], |parts| Bytes::copy_from_slice(parts[0])).ok().map(|(tail, _)| tail)
        };
        let tail_offset = size_bytes.saturating_sub(FIRST_READ_BYTES);
        let tail = read_tail(tail_offset)?;
        let footer = tail.last_chunk::<{ FOOTER_BYTES as usize }>()?;
        let mut fields = footer.strip_prefix(&FOOTER_PREFIX)?.strip_suffix(&FOOTER_SUFFIX)?;
        // The checksum of the block that the other two fields describe verifies them.
        let [_footer_checksum, checksum_context, list_bytes] = [(); 3].map(|()| fields.get_u32_le());
        let list_offset = size_bytes.checked_sub(FOOTER_BYTES + TRAILER_BYTES as u64 + u64::from(list_bytes))?;
        let list_handle = BlockHandle { offset: list_offset, size_bytes: list_bytes.into() };
        let handles: BTreeMap<_, _> =
            collect_entries(list_handle.verify_block(&tail, tail_offset, checksum_context)?)?
                .into_iter()
                .map(|(name, mut handle)| Some((name, BlockHandle::decode_handle(&mut handle)?)))
                .collect::<Option<_>>()?;

        let metadata_offset = handles.values().map(|handle| handle.offset).min()?;
        let metadata = read_tail(metadata_offset)?;
        let mut blocks = BTreeMap::new();
        for (name, handle) in handles {
            blocks.insert(name, metadata.slice_ref(handle.verify_block(&metadata, metadata_offset, checksum_context)?));
        }
        let mut deleted_ranges = Vec::new();
        if let Some(block) = blocks.get("rocksdb.range_del") {
            visit_entries(block, |start, end| {
                let start = start.split_last_chunk::<KEY_SUFFIX_BYTES>()?.0;
                deleted_ranges.push(Bytes::copy_from_slice(start)..block.slice_ref(end));
                Some(())
            })?;
        }
        let filter = blocks.remove("fullfilter.rocksdb.BuiltinBloomFilter").map(BloomFilter::from_block);
        let index = blocks.remove("rocksdb.index")?;
        let properties = collect_entries(blocks.get("rocksdb.properties")?)?;
        let has_property = |name, value: &[u8]| properties.get(name) == Some(&value);
        // A file loses its name before it is reused.
        (has_property("rocksdb.index.value.is.delta.encoded", &[1]) && path.exists()).then(|| Self {
            reader,
            checksum_context,
            filter: filter.unwrap_or_default(),
            has_prefix_filter: has_property("rocksdb.prefix.extractor.name", get_prefix_extractor_name().as_bytes()),
            deleted_ranges,
            memory_bytes: metadata.len(),
            index,
            index_key_suffix_bytes: if has_property("rocksdb.index.key.is.user.key", &[1]) {
                0
            } else {
                KEY_SUFFIX_BYTES
            },
        })
    }

    /// See [`IndexCursor::seek_key`].
    pub fn seek_index(&self, key: &[u8]) -> Option<IndexCursor<'_>> {
        IndexCursor::seek_key(&self.index, self.index_key_suffix_bytes, key)
    }
}
