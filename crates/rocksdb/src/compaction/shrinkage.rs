//! Estimates the space that a compaction frees where changes replace values far above the store's mean size.
//!
//! A table file counts its deletions, but does not know the sizes of the values below it. Each checkpoint therefore
//! reads the old values of a sample of its keys. A sample belongs to the file that holds its change, until that change
//! reaches the base of its slice. Samples are not stored, so a restart leaves only the estimate from the counts.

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
