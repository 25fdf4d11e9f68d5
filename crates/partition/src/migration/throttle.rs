//! Limits the writes to a migrating range that changes faster than its largest chunks can copy it.
//!
//! Invariant: a throttled write waits only for the next chunks, never for a transaction, so it closes no cycle of waits.

use super::Migrations;
use coppicedb_protocol::MonotonicTime;
use std::time::Duration;

/// Throttling starts after this many chunks that were smaller than the writes required. With the default sizes, they
/// have carried twice the largest leaf.
const MAX_CAPPED_CHUNK_COUNT: u32 = 16;
/// No write waits for a chunk that is older, so that an unavailable destination does not stop the range.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Throttle {
    capped_chunk_count: u32,
    /// The bytes that writes may still change. A large transaction makes it negative for several chunks.
    allowance_bytes: i64,
    expires_at: MonotonicTime,
}

impl Throttle {
    pub(super) fn is_active(&self) -> bool {
        self.capped_chunk_count >= MAX_CAPPED_CHUNK_COUNT
    }

    /// Notes the start of a chunk, which catches up with `allowance_bytes` of writes.
    pub(super) fn record_chunk(&mut self, now: MonotonicTime, is_capped: bool, allowance_bytes: usize) {
        self.capped_chunk_count = self.capped_chunk_count.saturating_add(is_capped.into());
        self.allowance_bytes = self.allowance_bytes.min(0) + allowance_bytes as i64;
        self.expires_at = now + CHUNK_TIMEOUT;
    }

    fn is_enforced(&self, now: MonotonicTime) -> bool {
        self.is_active() && now < self.expires_at
    }
}

impl Migrations {
    /// Returns whether a write of `key` must wait for the next chunk.
    pub(crate) fn is_throttled(&mut self, key: &[u8], now: MonotonicTime) -> bool {
        self.find_throttle(key, now).is_some_and(|throttle| throttle.allowance_bytes <= 0)
    }

    /// Charges a write or a prepare that was admitted. The change of a prepare comes too late to hold back others.
    pub(crate) fn charge_write(&mut self, key: &[u8], item_bytes: usize, now: MonotonicTime) {
        if let Some(throttle) = self.find_throttle(key, now) {
            throttle.allowance_bytes -= (key.len() + item_bytes) as i64;
        }
    }

    fn find_throttle(&mut self, key: &[u8], now: MonotonicTime) -> Option<&mut Throttle> {
        let mut throttles = self.outgoing.values_mut().filter_map(|migration| migration.find_throttle(key));
        throttles.next().filter(|throttle| throttle.is_enforced(now))
    }
}
