//! The metadata of a table, which ends both of its files and stays in memory.
//!
//! It is one frame: the [`Tail`] in postcard's encoding, and then the lines of the filter.

use coppicedb_model::{Key, KeyRange};
use serde::{Deserialize, Serialize};

use super::filter::Filter;
use super::index::Index;
use super::ranges::RangeSet;

/// What a table holds of one column.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ColumnSummary {
    pub column: u8,
    /// Includes the tombstones.
    pub entry_count: u64,
    pub tombstone_count: u64,
    /// The size of the keys and values, without any compression.
    pub entry_bytes: u64,
}

/// A change that replaces a value far above the mean size. It stands for the unsampled changes near it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ShrinkageSample {
    pub key: Key,
    /// The space that a merge into the base is expected to free.
    pub size_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Tail {
    pub index: Index,
    /// From the first entry to just after the last one, or `None` if there are only range deletions.
    pub entry_range: Option<KeyRange>,
    /// Whether the writer has tried to compress the blocks.
    pub is_compressed: bool,
    /// They hide the keys of older tables, and not those of this one.
    pub deleted_ranges: RangeSet,
    /// The columns that have entries, in ascending order.
    pub columns: Vec<ColumnSummary>,
    pub samples: Vec<ShrinkageSample>,
}

impl Tail {
    pub fn encode_contents(&self, filter: &Filter) -> Vec<u8> {
        let mut contents = postcard::to_stdvec(self).expect("every tail can be encoded");
        filter.encode_lines(&mut contents);
        contents
    }

    pub fn decode_contents(contents: &[u8]) -> Option<(Self, Filter)> {
        let (tail, lines) = postcard::take_from_bytes(contents).ok()?;
        Some((tail, Filter::decode_lines(lines)?))
    }

    pub fn get_size_bytes(&self) -> usize {
        self.index.get_size_bytes()
            + size_of_val(self.deleted_ranges.get_ranges())
            + size_of_val(&self.columns[..])
            + size_of_val(&self.samples[..])
    }
}
