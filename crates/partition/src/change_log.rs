//! The changes of items that a backup has yet to archive.
//!
//! Invariants: a change and its record are in one log entry. A key whose changes are logged moves only to a group that
//! logs them too, because a migration carries the [`ArchiveSettings`] and is aborted when they change before its seal.

use crate::layout::{CHANGE_LOG, RecordKind};
use crate::migrated_ranges::MigratedRanges;
use coppicedb_model::{Direction, Item, Key, KeyRange, TableId, WriteKind};
use coppicedb_protocol::{
    BACKUP_TABLE_NAME, ChangeRecord, ClusterMap, Effect, GroupStore, LogPosition, Timestamp, encode_into, take_stored,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, time::Duration};

/// The stored size of the log lags by at most this.
const MAX_UNSAVED_BYTES: u64 = 1 << 20;
/// A log that was archived within this time is kept on a full disk, because the next round frees it.
const ARCHIVING_TIMEOUT: Duration = Duration::from_secs(30);
/// A recovered log skips this far, and so passes every position that its lost replicas can have reported.
const MAX_LOST_BYTES: u64 = 1 << 44;
const MAX_LOST_GAP_COUNT: u64 = 1 << 20;
/// Loaded items can take this fraction of the log's limit. The rest is for clients' writes.
const LOAD_SHARE_DIVISOR: u64 = 4;

/// What every group that owns a key must know. Later settings supersede earlier ones.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ArchiveSettings {
    /// The latest backup that is known to have started.
    pub epoch: Option<TableId>,
    /// The tables that take no further chunk.
    pub loaded_table_ids: BTreeSet<TableId>,
}

#[derive(Default, Serialize, Deserialize)]
struct LogState {
    settings: ArchiveSettings,
    is_logging: bool,
    archived: LogPosition,
    end: LogPosition,
    /// The value of `end.logged_bytes` up to which no record is stored.
    freed_bytes: u64,
    /// Only data directories up to version 8 have changed it.
    version8_migrated_ranges: MigratedRanges,
}

pub(crate) struct ChangeLog {
    state: LogState,
    /// `end.logged_bytes` as it is stored, or `None` if no record was appended since the last mark.
    saved_bytes: Option<u64>,
    max_size_bytes: u64,
    /// The epoch, and the group's elapsed milliseconds when that began or when `state.archived` last advanced. It is
    /// stored, because a leader hands off just when its disk fills.
    archive_time: Option<(TableId, u64)>,
    /// The version of the last map that was passed to `find_backup_epoch`.
    checked_map_version: u64,
}

/// Returns the keys of the bundles that can hold records with a sequence above `after`.
pub(crate) fn build_range_after(after: Timestamp) -> KeyRange {
    KeyRange { start: Key::copy_from_slice(&(after.0 + 1).to_be_bytes()), end: Key::copy_from_slice(&[u8::MAX; 9]) }
}

fn delete_bundles(store: &mut dyn GroupStore, through: Timestamp) {
    let range = KeyRange { start: Key::default(), end: build_range_after(through).start };
    store.write(Effect::DeleteRange { column: CHANGE_LOG, range });
}

impl ChangeLog {
    pub fn load(store: &mut dyn GroupStore, max_size_bytes: u64) -> Self {
        let state = RecordKind::ChangeLog.load_records(store).pop().unwrap_or_default();
        let archive_time = RecordKind::ArchiveTime.load_records(store).pop();
        Self { state, saved_bytes: None, max_size_bytes, archive_time, checked_map_version: 0 }
    }

    fn save(&self, store: &mut dyn GroupStore) {
        RecordKind::ChangeLog.put_record(store, &[], &self.state);
    }

    fn save_archive_time(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64) {
        let archive_time = self.archive_time.insert((self.state.end.epoch, elapsed_ms));
        RecordKind::ArchiveTime.put_record(store, &[], archive_time);
    }

    pub fn is_logging(&self) -> bool {
        self.state.is_logging
    }

    pub fn is_logging_epoch(&self, epoch: TableId) -> bool {
        self.state.is_logging && self.state.settings.epoch == Some(epoch)
    }

    /// Returns whether a job must wait for the backup, so that its items do not make the log overflow.
    pub fn is_backlogged(&self) -> bool {
        let size_bytes = self.state.end.logged_bytes - self.state.freed_bytes;
        self.state.is_logging && size_bytes > self.max_size_bytes / LOAD_SHARE_DIVISOR
    }

    pub fn get_version8_migrated_ranges(&self) -> &MigratedRanges {
        &self.state.version8_migrated_ranges
    }

    pub fn get_settings(&self) -> &ArchiveSettings {
        &self.state.settings
    }

    /// Returns the epoch of the backup that runs according to `map`, once for each version of the map.
    pub fn find_backup_epoch(&mut self, map: &ClusterMap) -> Option<TableId> {
        if self.checked_map_version == map.version || map.is_unconfirmed {
            return None;
        }
        self.checked_map_version = map.version;
        map.tables.values().find(|table| table.name == BACKUP_TABLE_NAME && !table.is_deleting).map(|table| table.id)
    }

    /// Returns whether `settings` had anything new.
    pub fn merge_settings(&mut self, store: &mut dyn GroupStore, map: &ClusterMap, settings: ArchiveSettings) -> bool {
        let state = &mut self.state;
        let mut has_changed = false;
        for table_id in settings.loaded_table_ids.into_iter().filter(|&id| !map.is_table_deleted(id)) {
            has_changed |= state.settings.loaded_table_ids.insert(table_id);
        }
        if let Some(epoch) = settings.epoch.filter(|_| settings.epoch > state.settings.epoch) {
            delete_bundles(store, Timestamp(u64::MAX - 1));
            state.settings.epoch = Some(epoch);
            state.is_logging = true;
            state.end = LogPosition { epoch, ..LogPosition::default() };
            state.archived = state.end;
            state.freed_bytes = 0;
            has_changed = true;
        }
        if has_changed {
            state.settings.loaded_table_ids.retain(|&id| map.is_unconfirmed || !map.is_table_deleted(id));
            self.save(store);
        }
        has_changed
    }

    /// Frees the log if its backup has stopped, and drops its records if they exceed their limit, or if the disk is full
    /// and they are not being archived.
    pub fn free_stopped_or_oversized_log(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64, map: &ClusterMap) {
        if !self.state.is_logging {
            return;
        }
        let Some((_, archived_ms)) = self.archive_time.filter(|(epoch, _)| *epoch == self.state.end.epoch) else {
            return self.save_archive_time(store, elapsed_ms);
        };
        let is_stalled = Duration::from_millis(elapsed_ms.saturating_sub(archived_ms)) >= ARCHIVING_TIMEOUT;
        let state = &mut self.state;
        let size_bytes = state.end.logged_bytes - state.freed_bytes;
        if state.settings.epoch.is_some_and(|epoch| map.is_table_dropped(epoch)) && !map.is_unconfirmed {
            state.is_logging = false;
        } else if size_bytes > self.max_size_bytes
            || (size_bytes > MAX_UNSAVED_BYTES && is_stalled && store.is_disk_full())
        {
            state.end.gap_count += 1;
        } else {
            return;
        }
        state.freed_bytes = state.end.logged_bytes;
        delete_bundles(store, Timestamp(u64::MAX - 1));
        self.save(store);
    }

    /// Drops the records of a group that has lost the end of its log, so that the backup reports a gap.
    pub fn record_lost_changes(&mut self, store: &mut dyn GroupStore) {
        if self.state.is_logging {
            self.state.end.gap_count += MAX_LOST_GAP_COUNT;
            self.state.end.logged_bytes += MAX_LOST_BYTES;
            self.state.freed_bytes = self.state.end.logged_bytes;
            delete_bundles(store, Timestamp(u64::MAX - 1));
            self.save(store);
        }
    }

    /// Appends the change of `key` to `result`.
    pub fn append_change(
        &mut self,
        store: &mut dyn GroupStore,
        sequence: Timestamp,
        timestamp: Timestamp,
        key: &Key,
        kind: &WriteKind,
        result: Option<&Item>,
    ) {
        assert!(timestamp <= sequence, "timestamp={timestamp:?} is above sequence={sequence:?}");
        let checksum =
            result.filter(|_| matches!(kind, WriteKind::Update(_))).map_or(0, ChangeRecord::compute_checksum);
        let record = ChangeRecord { sequence, timestamp, key, kind, checksum };
        let logged_bytes = &mut self.state.end.logged_bytes;
        store.append_record(CHANGE_LOG, &sequence.0.to_be_bytes(), &mut |buffer| {
            let offset = buffer.len();
            encode_into(&record, buffer);
            *logged_bytes += (buffer.len() - offset) as u64;
        });
        // The first record after a mark is always counted, because equal sizes mean that there is nothing to upload.
        if self.saved_bytes.is_none_or(|saved_bytes| *logged_bytes > saved_bytes + MAX_UNSAVED_BYTES) {
            self.saved_bytes = Some(*logged_bytes);
            self.save(store);
        }
    }

    /// Frees the log up to `archived`, and returns its end at `sequence`, unless a later position was archived.
    pub fn mark_end(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        archived: Option<LogPosition>,
        sequence: Timestamp,
    ) -> Option<LogPosition> {
        let state = &mut self.state;
        let archived = archived.unwrap_or(state.archived);
        if archived.sequence < state.archived.sequence {
            return None;
        }
        if archived.logged_bytes > state.end.logged_bytes {
            // This leader is deposed, or the position is of a history that a rollback has undone.
            delete_bundles(store, Timestamp(u64::MAX - 1));
            state.freed_bytes = state.end.logged_bytes;
            state.end.gap_count += 1;
        } else if archived.logged_bytes > state.freed_bytes {
            delete_bundles(store, archived.sequence);
            state.freed_bytes = archived.logged_bytes;
        }
        let has_advanced = archived.sequence > state.archived.sequence;
        state.archived = archived;
        state.end.sequence = sequence;
        if has_advanced {
            self.save_archive_time(store, elapsed_ms);
        }
        self.saved_bytes = None;
        self.save(store);
        Some(self.state.end)
    }

    pub fn get_archived_sequence(&self) -> Timestamp {
        self.state.archived.sequence
    }

    /// Returns about `max_bytes` of the records above `after`, and the sequence up to which they are complete. Returns
    /// `None` if some of them may have been freed since `through` was marked.
    pub fn read_records(
        &self,
        store: &mut dyn GroupStore,
        after: Timestamp,
        through: LogPosition,
        max_bytes: usize,
    ) -> Option<(Vec<u8>, Timestamp)> {
        let LogState { archived, end, .. } = self.state;
        if !self.is_logging_epoch(through.epoch) || after < archived.sequence || through.gap_count != end.gap_count {
            return None;
        }
        let mut records = Vec::new();
        let mut last_sequence = through.sequence;
        store.scan(CHANGE_LOG, &build_range_after(after), Direction::Forward, &mut |key, mut bundle| {
            let bundle_end = Timestamp(u64::from_be_bytes(key.try_into().expect("a bundle's key is a sequence")));
            if take_stored::<Timestamp>(&mut &*bundle) > after && bundle_end <= through.sequence {
                records.extend_from_slice(std::mem::take(&mut bundle));
            }
            while !bundle.is_empty() {
                let unread = bundle;
                let sequence = take_stored::<ChangeRecord>(&mut bundle).sequence;
                if after < sequence && sequence <= through.sequence {
                    records.extend_from_slice(&unread[..unread.len() - bundle.len()]);
                }
            }
            if records.len() >= max_bytes {
                last_sequence = last_sequence.min(bundle_end);
            }
            bundle_end < last_sequence
        });
        Some((records, last_sequence))
    }
}
