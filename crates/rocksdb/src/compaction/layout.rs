//! The table files of a store at one moment, grouped into slices and their sorted runs.

use std::collections::BTreeMap;

use rocksdb::LiveFile;

use crate::engine::METADATA_KEY;
use crate::tables::sentinel::is_reserved_key;

/// RocksDB's levels. A slice has one sorted run in each level that it uses.
pub(crate) const LEVEL_COUNT: i32 = 32;
pub(super) const LAST_LEVEL: i32 = LEVEL_COUNT - 1;
/// Receives the merged checkpoints, which then move down onto their slices.
pub(super) const STAGING_LEVEL: i32 = 1;

#[derive(Clone, Debug, Default)]
pub(super) struct TableFile {
    /// A later file has a higher number.
    pub number: u64,
    pub level: i32,
    pub first_key: Vec<u8>,
    /// Can also be the end of a range deletion.
    pub last_key: Vec<u8>,
    pub size_bytes: u64,
    pub value_count: u64,
    pub deletion_count: u64,
    /// The estimated size of the unusually large values that its changes replace.
    pub shrinkage_bytes: u64,
}

impl From<LiveFile> for TableFile {
    fn from(file: LiveFile) -> Self {
        let number = file.name.trim_start_matches('/').trim_end_matches(".sst").parse();
        Self {
            number: number.expect("RocksDB names a table file by its number"),
            level: file.level,
            first_key: file.start_key.unwrap_or_default(),
            last_key: file.end_key.unwrap_or_default(),
            size_bytes: file.size as u64,
            value_count: file.num_entries.saturating_sub(file.num_deletions),
            deletion_count: file.num_deletions,
            shrinkage_bytes: 0,
        }
    }
}

pub(super) fn sum_bytes<'a>(files: impl IntoIterator<Item = &'a TableFile>) -> u64 {
    files.into_iter().map(|file| file.size_bytes).sum()
}

/// Returns the disk space for each value of `files`, which one deletion is assumed to free.
pub(super) fn compute_mean_value_bytes<'a>(files: impl IntoIterator<Item = &'a TableFile>) -> u64 {
    let add_file =
        |(size_bytes, value_count), file: &TableFile| (size_bytes + file.size_bytes, value_count + file.value_count);
    let (size_bytes, value_count) = files.into_iter().fold((0, 0), add_file);
    size_bytes / u64::max(value_count, 1)
}

/// The files of a slice in one level, in ascending order.
pub(super) struct Run<'a> {
    pub level: i32,
    pub files: Vec<&'a TableFile>,
}

pub(super) fn iterate_files<'a>(runs: &[Run<'a>]) -> impl Iterator<Item = &'a TableFile> {
    runs.iter().flat_map(|run| run.files.iter().copied())
}

/// Files that overlap each other, directly or through others, and no other file of their levels.
pub(super) struct Slice<'a> {
    pub first_key: &'a [u8],
    /// From the newest to the oldest, which is the *base*. Not empty.
    pub runs: Vec<Run<'a>>,
}

impl<'a> Slice<'a> {
    /// Returns the runs above the base.
    pub fn get_upper_runs(&self) -> &[Run<'a>] {
        &self.runs[..self.runs.len() - 1]
    }

    pub fn iterate_base_files(&self) -> impl Iterator<Item = &'a TableFile> {
        iterate_files(&self.runs[self.runs.len() - 1..])
    }
}

pub(super) struct Layout {
    /// In ascending order of the first key.
    files: Vec<TableFile>,
}

impl Layout {
    pub fn new(mut files: Vec<TableFile>) -> Self {
        files.sort_by(|left, right| left.first_key.cmp(&right.first_key));
        Self { files }
    }

    pub fn get_files(&self) -> &[TableFile] {
        &self.files
    }

    pub fn iterate_checkpoints(&self) -> impl Iterator<Item = &TableFile> {
        self.files.iter().filter(|file| file.level == 0)
    }

    /// Returns whether RocksDB will ingest the next checkpoint into level 0. It takes the deepest level that is above
    /// all overlapping keys, and every checkpoint has the metadata's key.
    pub fn has_metadata_on_top(&self) -> bool {
        self.files.iter().any(|file| file.level <= STAGING_LEVEL && file.last_key == METADATA_KEY)
    }

    /// Returns the slices of the levels from `min_level` on, in ascending order. The file of the metadata's key in the
    /// staging level belongs to none, and so stays there.
    pub fn list_slices(&self, min_level: i32) -> Vec<Slice<'_>> {
        let is_staged_metadata = |file: &TableFile| file.level == STAGING_LEVEL && is_reserved_key(&file.first_key);
        let mut files =
            self.files.iter().filter(|file| file.level >= min_level && !is_staged_metadata(file)).peekable();
        let mut slices = Vec::new();
        while let Some(&first_file) = files.peek() {
            let first_key = &first_file.first_key[..];
            let mut last_key = &first_file.last_key[..];
            let mut levels: BTreeMap<i32, Vec<_>> = BTreeMap::new();
            while let Some(file) = files.next_if(|file| *file.first_key <= *last_key) {
                last_key = last_key.max(&file.last_key);
                levels.entry(file.level).or_default().push(file);
            }
            let runs = levels.into_iter().map(|(level, files)| Run { level, files }).collect();
            slices.push(Slice { first_key, runs });
        }
        slices
    }
}
