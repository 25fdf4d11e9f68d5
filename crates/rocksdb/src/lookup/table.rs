//! The index, the filter and the range deletions of one table file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use super::block::{IndexCursor, KEY_SUFFIX_BYTES, visit_entries};
use super::filter::BloomFilter;
use super::footer::{Footer, INDEX_BLOCK_NAME, PROPERTIES_BLOCK_NAME, collect_entries, decode_handles};
use crate::TableIo;
use crate::options::get_prefix_extractor_name;
use crate::tables::{Extent, TableReader, read_extents};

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
        let Footer { checksum_context, list_handle } = Footer::decode_footer(&tail, size_bytes)?;
        let handles = decode_handles(list_handle.verify_block(&tail, tail_offset, checksum_context)?)?;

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
        let index = blocks.remove(INDEX_BLOCK_NAME)?;
        let properties = collect_entries(blocks.get(PROPERTIES_BLOCK_NAME)?)?;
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
