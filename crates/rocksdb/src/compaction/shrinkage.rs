//! Estimates the space that a compaction frees where changes replace values far above the store's mean size.
//!
//! A table file counts its deletions, but does not know the sizes of the values below it. Each checkpoint therefore
//! reads the old values of a sample of its keys. A sample belongs to the file that holds its change, until that change
//! reaches the base of its slice. A file keeps the samples across a restart. Its loss costs only disk space.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut};
use coppicedb_storage::WriteBuffer;
use rocksdb::{DB, ReadOptions};
use xxhash_rust::xxh3::xxh3_64;

use super::layout::{LAST_LEVEL, STAGING_LEVEL, TableFile};
use crate::engine::encode_key;

/// The expected number of reads for one checkpoint.
const SAMPLE_COUNT: usize = 256;
/// A new value of this size makes its run large, which starts a merge by itself.
const MAX_NEW_VALUE_BYTES: usize = 64 << 10;
/// A change counts if it frees this many times the mean size of a value.
const MIN_MEAN_MULTIPLE: u64 = 2;

const FILE_NAME: &str = "shrinkage";

/// One change that frees a large value, which stands for the unsampled ones near it.
pub(crate) struct ShrinkageSample {
    key: Vec<u8>,
    size_bytes: u64,
    /// The number and the level of the file with the change, once the checkpoint has been ingested.
    file: Option<(u64, i32)>,
}

/// Samples `changes` before they are ingested. A failed read only loses its sample.
pub(super) fn sample_shrinkage(database: &DB, changes: &WriteBuffer, mean_value_bytes: u64) -> Vec<ShrinkageSample> {
    let iterate_candidates = || {
        let entries = changes.iterate_spaces().flat_map(|(space, buffer)| {
            buffer.iterate_entries().map(move |(key, value)| (space, key, value.map_or(0, |value| value.len())))
        });
        entries.filter(|(.., new_bytes)| *new_bytes < MAX_NEW_VALUE_BYTES)
    };
    let stride = iterate_candidates().count().div_ceil(SAMPLE_COUNT) as u64;
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    let sampled_entries = iterate_candidates().filter(|(_, key, _)| xxh3_64(key).is_multiple_of(stride));
    let samples = sampled_entries.filter_map(|(space, key, new_bytes)| {
        let key = encode_key(space, key);
        let freed_bytes = database.get_pinned_opt(&key, &options).ok()??.len().saturating_sub(new_bytes) as u64;
        let size_bytes = freed_bytes * stride;
        (freed_bytes > MIN_MEAN_MULTIPLE * mean_value_bytes).then(|| ShrinkageSample {
            key: key.to_vec(),
            size_bytes,
            file: None,
        })
    });
    // The keys of different spaces can be equal, and are then all sampled or none.
    samples.take(2 * SAMPLE_COUNT).collect()
}

/// Adds each of `samples` to the [`TableFile::shrinkage_bytes`] of its file, and drops those that have been merged.
pub(super) fn assign_samples(samples: &mut Vec<ShrinkageSample>, files: &mut [TableFile]) {
    files.sort_unstable_by_key(|file| file.number);
    samples.retain_mut(|sample| {
        let index = match sample.file {
            None => files.iter().rposition(|file| file.level == 0),
            Some((number, level)) => files.binary_search_by_key(&number, |file| file.number).ok().or_else(|| {
                // A compaction writes to the level of its oldest input, or below.
                let is_output = |file: &TableFile| {
                    file.level >= level.max(STAGING_LEVEL) && (&file.first_key..=&file.last_key).contains(&&sample.key)
                };
                (0..files.len()).filter(|&index| is_output(&files[index])).min_by_key(|&index| files[index].level)
            }),
        };
        let Some(file) = index.map(|index| &mut files[index]).filter(|file| file.level < LAST_LEVEL) else {
            return false;
        };
        file.shrinkage_bytes += sample.size_bytes;
        sample.file = Some((file.number, file.level));
        true
    });
}

/// The stored samples: for each, its size, its file's number and level, and its key with a length. A checksum follows.
pub(super) struct SampleFile {
    path: PathBuf,
    /// Of the samples that were last read or written.
    checksum: u64,
}

impl SampleFile {
    /// Returns no samples if the file in `store_directory` is absent or damaged.
    pub fn open(store_directory: &Path) -> (Self, Vec<ShrinkageSample>) {
        let path = store_directory.join(FILE_NAME);
        let contents = fs::read(&path).unwrap_or_default();
        let parts = contents.split_last_chunk().filter(|(input, checksum)| xxh3_64(input).to_le_bytes() == **checksum);
        let mut input = parts.map_or(&[][..], |(input, _)| input);
        let checksum = xxh3_64(input);
        let decode_sample = || {
            let size_bytes = input.try_get_u64_le().ok()?;
            let file = Some((input.try_get_u64_le().ok()?, input.try_get_i32_le().ok()?));
            let key_bytes = input.try_get_u32_le().ok()? as usize;
            Some(ShrinkageSample { key: input.split_off(..key_bytes)?.to_vec(), size_bytes, file })
        };
        (Self { path, checksum }, std::iter::from_fn(decode_sample).collect())
    }

    pub fn encode_samples(samples: &[ShrinkageSample]) -> Vec<u8> {
        let mut output = Vec::new();
        for (sample, (number, level)) in samples.iter().filter_map(|sample| Some((sample, sample.file?))) {
            output.put_u64_le(sample.size_bytes);
            output.put_u64_le(number);
            output.put_i32_le(level);
            output.put_u32_le(sample.key.len() as u32);
            output.put_slice(&sample.key);
        }
        output
    }

    /// Stores the result of [`Self::encode_samples`] if it has changed. The next call repeats a failed write.
    pub fn write_samples(&mut self, mut contents: Vec<u8>) {
        let checksum = xxh3_64(&contents);
        contents.put_u64_le(checksum);
        if checksum != self.checksum && fs::write(&self.path, contents).is_ok() {
            self.checksum = checksum;
        }
    }
}
