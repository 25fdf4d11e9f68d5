//! The engine's scans, in steps of limited work.
//!
//! Invariant: a step that pauses has passed at least one key, so a scan ends with any limit.

use coppicedb_model::{Direction, Key, KeyRange, get_next_key};
use coppicedb_storage::{ScanStep, SpaceId, Visitor};
use rocksdb::DB;

use crate::cursor::{Cursor, CursorScope, Snapshot, Stop};
use crate::engine::{EncodedKey, encode_key};
use crate::read_monitor::ReadMonitor;
use crate::tables::sentinel::SENTINEL_KEY;

/// The units of work of a seek, beside its reads.
const SEEK_WORK: usize = 128;

/// Errors are RocksDB's status as text.
pub(crate) struct Scanner<'a> {
    pub database: &'a DB,
    pub snapshot: Option<&'a Snapshot>,
    pub read_monitor: &'a ReadMonitor,
}

pub(crate) fn strip_space(encoded_key: &[u8]) -> &[u8] {
    &encoded_key[size_of::<SpaceId>()..]
}

impl Scanner<'_> {
    /// See [`coppicedb_storage::EngineReader::scan_step`].
    pub fn scan_step(
        &self,
        (space, range): (SpaceId, &KeyRange),
        direction: Direction,
        mut max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, String> {
        loop {
            let step = self.try_step((space, range), direction, max_work, visit)?;
            if step.pause_key.as_ref() != Some(range.get_first_bound(direction)) {
                return Ok(step);
            }
            max_work = max_work.saturating_mul(4);
        }
    }

    fn try_step(
        &self,
        (space, range): (SpaceId, &KeyRange),
        direction: Direction,
        max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, String> {
        assert!(max_work > 0, "a step needs max_work of at least 1");
        let start = &encode_key(space, &range.start);
        let end = &encode_key(space, &range.end);
        let scope = CursorScope { database: self.database, snapshot: self.snapshot, start, end, direction };
        // The seek reads one block of each sorted run.
        let mut cursor = self.read_monitor.run_lookup(1, || Cursor::seek_first_entry(scope, max_work));
        let leading_deleted_count = cursor.get_deleted_key_count();
        let mut visited_key: Option<EncodedKey> = None;
        let pause_key = loop {
            let Some((key, value)) = cursor.get_entry() else {
                break match cursor.get_stop() {
                    Stop::End => None,
                    Stop::Failed(status) => return Err(status),
                    Stop::Interrupted(key) => {
                        let key = key.as_slice().clamp(&start[..], &end[..]);
                        Some(find_pause_key(range, direction, strip_space(key), visited_key.as_deref() == Some(key)))
                    }
                };
            };
            if visited_key.is_some() && cursor.get_work() >= max_work {
                break Some(find_pause_key(range, direction, strip_space(key), false));
            }
            if !visit(strip_space(key), value) {
                break None;
            }
            visited_key = Some(EncodedKey::from_slice(key));
            cursor.advance_entry();
        };
        Ok(ScanStep { pause_key, work: cursor.get_work() + SEEK_WORK, leading_deleted_count })
    }

    /// See [`coppicedb_storage::EngineReader::find_space`].
    pub fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, String> {
        let start = &start.0.to_be_bytes();
        let end = &SENTINEL_KEY;
        let direction = Direction::Forward;
        let scope = CursorScope { database: self.database, snapshot: self.snapshot, start, end, direction };
        // The key of a discarded block can be shorter than a space id.
        let decode_space = |key: &[u8]| Some(crate::engine::decode_bound(key).0);
        let mut max_work = 4 * SEEK_WORK;
        loop {
            let cursor = Cursor::seek_first_entry(scope, max_work);
            if let Some((key, _)) = cursor.get_entry() {
                return Ok(decode_space(key));
            }
            match cursor.get_stop() {
                Stop::End => return Ok(None),
                Stop::Failed(status) => return Err(status),
                Stop::Interrupted(key) if key[..] > start[..] => return Ok(decode_space(&key)),
                Stop::Interrupted(_) => max_work = max_work.saturating_mul(4),
            }
        }
    }
}

/// Returns the bound between the passed keys of `range` and the others. The scan is at `key`.
fn find_pause_key(range: &KeyRange, direction: Direction, key: &[u8], is_key_passed: bool) -> Key {
    if is_key_passed == (direction == Direction::Forward) {
        get_next_key(key).min(range.end.clone())
    } else {
        Key::copy_from_slice(key)
    }
}
