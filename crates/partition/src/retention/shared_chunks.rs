//! Stores the large results of plain writes in content-defined chunks, so that the records of one item share its
//! unchanged bytes.
//!
//! Invariant: a record of chunks has the position and the key suffix of each record that refers to it, precedes it in the
//! log, and does not expire before it. So every migration that carries the one carries the other.

use super::record::{RecordHeader, RecordId, Retained};
use super::{EXPIRY_STEP_COUNT, RecordWriter};
use coppicedb_model::Key;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128, xxh3_128_with_seed};

/// A result with smaller items is stored whole.
pub(super) const MIN_SHARED_BYTES: usize = 16 << 10;
const MIN_CHUNK_BYTES: usize = 2 << 10;
const MAX_CHUNK_BYTES: usize = 16 << 10;
/// A chunk ends where the rolling hash has this many leading zeros.
const BOUNDARY_BIT_COUNT: u32 = 12;
const MAX_CACHED_CHUNK_COUNT: usize = 8_192;

/// A range of the bytes of a [`Retained::Chunks`] record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChunkSpan {
    record_id: RecordId,
    range: Range<usize>,
}

/// The chunks that this leader has written lately, by a hash of their bytes, position and key suffix.
#[derive(Default)]
pub(super) struct ChunkCache {
    spans: FxHashMap<u128, ChunkSpan>,
    /// Of all those chunks.
    expiry_ms: u64,
}

impl ChunkCache {
    /// Frees the cache if its chunks would expire before a new record, which expires at `expiry_ms`.
    pub(super) fn drop_if_stale(&mut self, expiry_ms: u64) {
        if self.expiry_ms < expiry_ms {
            *self = Self::default();
        }
    }
}

/// Splits by a gear hash of the last 64 bytes, so an insertion moves no distant boundary.
fn split_chunks(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    let byte_hashes: [u64; 256] = std::array::from_fn(|byte| xxh3_64(&[byte as u8]));
    std::iter::from_fn(move || {
        let max_length = bytes.len().min(MAX_CHUNK_BYTES);
        let mut hash = 0_u64;
        let length = (MIN_CHUNK_BYTES..max_length).find(|&index| {
            hash = (hash << 1).wrapping_add(byte_hashes[usize::from(bytes[index])]);
            hash.leading_zeros() >= BOUNDARY_BIT_COUNT
        });
        bytes.split_off(..length.unwrap_or(max_length)).filter(|chunk| !chunk.is_empty())
    })
}

impl RecordWriter<'_> {
    /// Logs those chunks of `bytes` that no recent record has, and returns where all of them are.
    pub(super) fn write_chunks(&mut self, call_id: u128, bytes: &[u8], key_suffix: &Key) -> Vec<ChunkSpan> {
        let cache = &mut self.log.chunk_cache;
        if cache.expiry_ms < self.expiry_ms || cache.spans.len() > MAX_CACHED_CHUNK_COUNT {
            let expiry_ms = self.expiry_ms + self.log.lifetime_ms / EXPIRY_STEP_COUNT;
            *cache = ChunkCache { spans: FxHashMap::default(), expiry_ms };
        }
        let scope_hash = xxh3_64(&Key::from_parts(&[&self.position.to_bytes(), key_suffix]));
        let chunks: Vec<_> = split_chunks(bytes).map(|chunk| (xxh3_128_with_seed(chunk, scope_hash), chunk)).collect();
        // The id determines the content. A later record with equal chunks gets another, or an import would skip it.
        let new_hashes = chunks.iter().map(|&(hash, _)| hash).filter(|hash| !cache.spans.contains_key(hash));
        let id_parts = new_hashes.chain([call_id, cache.expiry_ms.into()]);
        let id_bytes: Vec<u8> = id_parts.flat_map(u128::to_le_bytes).collect();
        let record_id = RecordId(xxh3_128(&id_bytes));
        let mut new_bytes = Vec::new();
        let mut spans: Vec<ChunkSpan> = Vec::new();
        for (hash, chunk) in chunks {
            let span = cache.spans.entry(hash).or_insert_with(|| {
                new_bytes.extend_from_slice(chunk);
                ChunkSpan { record_id, range: new_bytes.len() - chunk.len()..new_bytes.len() }
            });
            match spans.last_mut() {
                Some(last) if last.record_id == span.record_id && last.range.end == span.range.start => {
                    last.range.end = span.range.end;
                }
                _ => spans.push(span.clone()),
            }
        }
        if !new_bytes.is_empty() {
            let header = RecordHeader { id: record_id, position: self.position, expiry_ms: cache.expiry_ms };
            let content = Retained::Chunks { bytes: new_bytes.into(), key_suffix: key_suffix.clone() };
            self.log.append_record(self.store, &(header, content));
        }
        spans
    }

    /// Returns the bytes of `spans`, or `None` if one has expired or is unreadable.
    pub(super) fn read_chunks(&mut self, spans: &[ChunkSpan]) -> Option<Vec<u8>> {
        let mut records = FxHashMap::default();
        let mut output = Vec::new();
        for ChunkSpan { record_id, range } in spans {
            let record = records.entry(*record_id).or_insert_with(|| self.find_record(*record_id));
            let Some(Retained::Chunks { bytes, .. }) = record else { return None };
            output.extend_from_slice(bytes.get(range.clone())?);
        }
        Some(output)
    }
}
