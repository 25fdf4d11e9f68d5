//! The leader's view of its store: the applied state, overlaid with the effects of its unapplied entries.
//!
//! Invariant: a key's overlay entry is newer than every range deletion in the overlay that covers the key, and it is
//! removed in the turn in which the log entry that last wrote it is applied.

use std::collections::VecDeque;
use std::mem;
use std::ops::Bound::{Excluded, Unbounded};

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyMap, KeyMapRange, KeyRange};
use coppicedb_protocol::{Column, Effect, GroupId, GroupStore, LogIndex, MonotonicTime, RequestId, ScanRequest, Term};
use coppicedb_storage::{ScanExtent, ScanPriority, SpaceId, Storage, Visitor};
use raft::eraftpb::Entry;

use crate::log::Payload;
use crate::lost_ranges::LostRanges;
use crate::replica::Core;
use crate::spaces::StoreId;

/// Estimated memory of an effect beside its keys and value.
const EFFECT_OVERHEAD_BYTES: usize = 32;
/// A bundle of this size takes no further record, which bounds the cost of finding one in it.
const MAX_BUNDLE_BYTES: usize = 16 << 10;

/// `value` is `None` for a deletion.
struct Version {
    value: Option<Bytes>,
    index: LogIndex,
}

#[derive(Default)]
struct ColumnOverlay {
    versions: KeyMap<Version>,
    /// In ascending order of index.
    deleted_ranges: Vec<(KeyRange, LogIndex)>,
    /// The bundle that takes further records. It is empty, or part of the open batch and not yet among its effects.
    bundle_key: Vec<u8>,
    bundle_value: Vec<u8>,
}

impl ColumnOverlay {
    fn is_empty(&self) -> bool {
        self.versions.is_empty() && self.deleted_ranges.is_empty()
    }

    fn find_range_deletion(&self, key: &[u8]) -> Option<&(KeyRange, LogIndex)> {
        self.deleted_ranges.iter().rfind(|(range, _)| range.contains(key))
    }
}

#[derive(Default)]
struct Batch {
    effects: Vec<Effect>,
    size_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Overlay {
    columns: [ColumnOverlay; Column::COUNT as usize],
    open_batch: Batch,
    proposed_batches: VecDeque<(LogIndex, Batch)>,
    /// The size of the open and the proposed batches.
    size_bytes: usize,
    read_dependency: LogIndex,
    has_read_lost_key: bool,
}

impl Overlay {
    pub fn has_read_lost_key(&self) -> bool {
        self.has_read_lost_key
    }

    /// Returns whether an unapplied entry sets or deletes a single key of `range`.
    pub fn has_version(&self, column: Column, range: &KeyRange) -> bool {
        let versions = &self.columns[usize::from(column.0)].versions;
        versions.iterate_range(&range.start, Excluded(&range.end)).next().is_some()
    }

    pub fn has_open_batch(&self) -> bool {
        self.open_batch.size_bytes > 0
    }

    pub fn get_open_bytes(&self) -> usize {
        self.open_batch.size_bytes
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Encodes the open batch as the entry `index`, and keeps its effects so that applying it needs no decoding.
    pub fn seal_batch(&mut self, index: LogIndex) -> Entry {
        (0..Column::COUNT).for_each(|column| self.close_bundle(Column(column), index));
        let Batch { effects, size_bytes } = mem::take(&mut self.open_batch);
        self.open_batch.effects.reserve(effects.len());
        let payload = Payload::Effects(effects);
        let entry = payload.to_entry();
        if let Payload::Effects(effects) = payload {
            self.proposed_batches.push_back((index, Batch { effects, size_bytes }));
        }
        entry
    }

    /// Returns the effects of the entry `index`, which the caller applies at once.
    pub fn take_batch(&mut self, index: LogIndex) -> Option<Vec<Effect>> {
        let (_, batch) = self.proposed_batches.pop_front_if(|(batch_index, _)| *batch_index == index)?;
        self.size_bytes -= batch.size_bytes;
        Some(batch.effects)
    }

    /// Removes what the entries up to `applied_index` wrote. Visits the writes of all entries.
    pub fn remove_applied(&mut self, applied_index: LogIndex) {
        for column in self.columns.iter_mut().filter(|column| !column.is_empty()) {
            column.versions.remove_entries(&[], Unbounded, |_, version| version.index <= applied_index);
            column.deleted_ranges.retain(|(_, index)| *index > applied_index);
        }
    }

    /// Turns the column's open bundle into an effect of the open batch, which is the entry `index`.
    fn close_bundle(&mut self, column: Column, index: LogIndex) {
        let ColumnOverlay { versions, bundle_key, bundle_value, .. } = self.get_column(column);
        if !bundle_value.is_empty() {
            let key = Key::copy_from_slice(bundle_key);
            let value = Bytes::copy_from_slice(bundle_value);
            bundle_value.clear();
            bundle_value.shrink_to(2 * MAX_BUNDLE_BYTES);
            versions.find_entry(&key).set_value(Version { value: Some(value.clone()), index });
            self.open_batch.effects.push(Effect::Insert { column, key, value });
        }
    }

    /// Adds `effect` to the open batch, without making it visible to reads.
    fn push_effect(&mut self, effect: Effect) {
        let size_bytes = match &effect {
            Effect::Put { key, value, .. } | Effect::Insert { key, value, .. } => key.len() + value.len(),
            Effect::Delete { key, .. } => key.len(),
            Effect::DeleteRange { range, .. } => range.start.len() + range.end.len(),
            Effect::Move { source_key, key, .. } => source_key.len() + key.len(),
        };
        self.add_open_bytes(size_bytes + EFFECT_OVERHEAD_BYTES);
        self.open_batch.effects.push(effect);
    }

    fn add_open_bytes(&mut self, size_bytes: usize) {
        self.size_bytes += size_bytes;
        self.open_batch.size_bytes += size_bytes;
    }

    fn get_column(&mut self, column: Column) -> &mut ColumnOverlay {
        &mut self.columns[usize::from(column.0)]
    }
}

/// A group's store on its leader, for the duration of one or more handler calls.
pub struct LeaderStore<'a> {
    overlay: &'a mut Overlay,
    storage: &'a mut Storage,
    lost_ranges: &'a LostRanges,
    group_id: GroupId,
    store_id: StoreId,
    term: Term,
    commit_index: LogIndex,
    open_index: LogIndex,
    max_batch_bytes: usize,
    last_entry_time: Option<MonotonicTime>,
    has_logged_entry: bool,
    initial_damaged_read_count: u64,
    space: GroupSpace,
}

/// The state of a group's disks. See the methods of [`GroupStore`] with the same names.
#[derive(Clone, Copy)]
pub(crate) struct GroupSpace {
    pub is_disk_full: bool,
    pub has_full_voter: bool,
    pub is_disk_exhausted: bool,
}

impl<'a> LeaderStore<'a> {
    pub(crate) fn new(
        core: &'a Core,
        overlay: &'a mut Overlay,
        storage: &'a mut Storage,
        max_batch_bytes: usize,
        space: GroupSpace,
    ) -> Self {
        let term = core.raft.term;
        let commit_index = core.raft.raft_log.committed;
        let open_index = core.raft.raft_log.last_index() + 1;
        let Core { group_id, store_id, last_entry_time, has_logged_entry, .. } = *core;
        let initial_damaged_read_count = storage.get_damaged_read_count();
        Self {
            overlay,
            storage,
            lost_ranges: &core.lost_ranges,
            group_id,
            store_id,
            term,
            commit_index,
            open_index,
            max_batch_bytes,
            last_entry_time,
            has_logged_entry,
            initial_damaged_read_count,
            space,
        }
    }

    /// Returns the value, and the index of the unapplied entry that decided it or 0.
    fn find_value(
        &mut self,
        column: Column,
        key: &[u8],
        read_storage: impl FnOnce(&mut Storage, SpaceId, &[u8]) -> Option<Bytes>,
    ) -> (Option<Bytes>, LogIndex) {
        self.close_bundle_at(column, key);
        let overlay = self.overlay.get_column(column);
        if let Some(version) = overlay.versions.get(key) {
            (version.value.clone(), version.index)
        } else if let Some(&(_, index)) = overlay.find_range_deletion(key) {
            (None, index)
        } else if self.lost_ranges.contains_key(column, key) {
            self.overlay.has_read_lost_key = true;
            (None, 0)
        } else {
            (read_storage(self.storage, self.store_id.get_space(column), key), 0)
        }
    }

    fn close_bundle_at(&mut self, column: Column, key: &[u8]) {
        let overlay = self.overlay.get_column(column);
        if !overlay.bundle_value.is_empty() && overlay.bundle_key == key {
            self.overlay.close_bundle(column, self.open_index);
        }
    }

    fn set_version(&mut self, column: Column, key: &Key, value: Option<Bytes>) {
        self.close_bundle_at(column, key);
        self.overlay.get_column(column).versions.find_entry(key).set_value(Version { value, index: self.open_index });
    }
}

impl GroupStore for LeaderStore<'_> {
    fn is_disk_full(&self) -> bool {
        self.space.is_disk_full
    }

    fn has_full_voter(&self) -> bool {
        self.space.has_full_voter
    }

    fn is_disk_exhausted(&self) -> bool {
        self.space.is_disk_exhausted
    }

    fn has_failed(&self) -> bool {
        self.storage.get_failure().is_some()
            || self.storage.get_damaged_read_count() != self.initial_damaged_read_count
            || self.overlay.has_read_lost_key
    }

    fn has_lost_keys(&self) -> bool {
        !self.lost_ranges.is_empty()
    }

    fn find_lost_range(&self, column: Column, range: &KeyRange, direction: Direction) -> Option<KeyRange> {
        self.lost_ranges.find_lost_range(column, range, direction)
    }

    fn get(&mut self, column: Column, key: &[u8]) -> Option<Bytes> {
        let (value, index) = self.find_value(column, key, Storage::get);
        self.overlay.read_dependency = self.overlay.read_dependency.max(index);
        value
    }

    fn scan(
        &mut self,
        column: Column,
        range: &KeyRange,
        direction: Direction,
        visitor: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        range.scan_in_steps(direction, |unread| self.scan_step(column, unread, direction, visitor));
    }

    fn scan_step(
        &mut self,
        column: Column,
        range: &KeyRange,
        direction: Direction,
        visitor: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Option<Key> {
        if range.is_empty() {
            return None;
        }
        if self.lost_ranges.find_lost_range(column, range, Direction::Forward).is_some() {
            self.overlay.has_read_lost_key = true;
            return None;
        }
        self.overlay.close_bundle(column, self.open_index);
        let overlay = &self.overlay.columns[usize::from(column.0)];
        let range_deletion = overlay.deleted_ranges.iter().rfind(|(deleted, _)| deleted.overlaps(range));
        let mut merge = Merge::new(overlay, range, direction, visitor);
        let mut deleted_range = None;
        let pause_key = self.storage.scan_step(self.store_id.get_space(column), range, direction, &mut |key, value| {
            deleted_range = overlay.find_range_deletion(key);
            deleted_range.is_none() && merge.visit_through(key) && (merge.is_shadowed || merge.visit_entry(key, value))
        });
        // The next step starts after a range whose deletion is not applied yet, and so passes none of its stored keys.
        let pause_key = pause_key.or(deleted_range.and_then(|(deleted, _)| match direction {
            Direction::Forward => (deleted.end < range.end).then(|| deleted.end.clone()),
            Direction::Backward => (deleted.start > range.start).then(|| deleted.start.clone()),
        }));
        let should_continue = merge.visit_rest(pause_key.as_ref());
        let dependency = merge.dependency.max(range_deletion.map_or(0, |(_, index)| *index));
        self.overlay.read_dependency = self.overlay.read_dependency.max(dependency);
        pause_key.filter(|_| should_continue)
    }

    fn prefetch_values(&mut self, column: Column, keys: &mut dyn Iterator<Item = &Key>, request_id: RequestId) -> bool {
        self.storage.prefetch_values(self.store_id.get_space(column), keys, (self.group_id.0.into(), request_id.0))
    }

    fn prefetch_range(
        &mut self,
        column: Column,
        request: &ScanRequest,
        measure_value: fn(&[u8]) -> usize,
        request_id: RequestId,
    ) -> bool {
        let build_extent = || ScanExtent {
            range: request.range.clone(),
            direction: request.direction,
            max_entry_count: request.max_item_count as usize,
            max_size_bytes: request.max_size_bytes as usize,
            measure_value,
        };
        self.storage.prefetch_range(
            self.store_id.get_space(column),
            build_extent,
            (self.group_id.0.into(), request_id.0),
        )
    }

    fn prepare_scan_step(&mut self, column: Column, range: &KeyRange, step_bytes: usize) -> bool {
        self.storage.prepare_scan_step(self.store_id.get_space(column), range, step_bytes, ScanPriority::Background)
    }

    fn prepare_urgent_scan_step(&mut self, column: Column, range: &KeyRange, step_bytes: usize) -> bool {
        self.storage.prepare_scan_step(self.store_id.get_space(column), range, step_bytes, ScanPriority::Urgent)
    }

    fn write(&mut self, effect: Effect) {
        match &effect {
            Effect::Put { column, key, value } | Effect::Insert { column, key, value } => {
                self.set_version(*column, key, Some(value.clone()));
            }
            Effect::Delete { column, key } => self.set_version(*column, key, None),
            Effect::DeleteRange { column, range } => {
                self.overlay.close_bundle(*column, self.open_index);
                let overlay = self.overlay.get_column(*column);
                overlay.versions.remove_entries(&range.start, Excluded(&range.end), |_, _| true);
                overlay.deleted_ranges.push((range.clone(), self.open_index));
            }
            Effect::Move { source_column, source_key, column, key } => {
                if let (Some(value), _) = self.find_value(*source_column, source_key, Storage::get_uncached) {
                    self.set_version(*source_column, source_key, None);
                    self.set_version(*column, key, Some(value));
                }
            }
        }
        self.overlay.push_effect(effect);
    }

    fn is_batch_full(&self) -> bool {
        self.overlay.get_open_bytes() >= self.max_batch_bytes
    }

    fn has_logged_entry(&self) -> bool {
        self.has_logged_entry
    }

    fn get_last_entry_time(&self) -> Option<MonotonicTime> {
        self.last_entry_time
    }

    fn stage_value(&mut self, column: Column, key: Key, value: Bytes) {
        self.overlay.push_effect(Effect::Insert { column, key, value });
    }

    fn move_staged_value(&mut self, source: (Column, Key), column: Column, key: Key, value: Bytes) {
        self.set_version(column, &key, Some(value));
        self.overlay.push_effect(Effect::Move { source_column: source.0, source_key: source.1, column, key });
    }

    fn append_record(&mut self, column: Column, key: &[u8], encode: &mut dyn FnMut(&mut Vec<u8>)) -> bool {
        if self.overlay.get_column(column).bundle_value.len() >= MAX_BUNDLE_BYTES {
            self.overlay.close_bundle(column, self.open_index);
        }
        let ColumnOverlay { bundle_key, bundle_value, .. } = self.overlay.get_column(column);
        let previous_bytes = bundle_value.len();
        key.clone_into(bundle_key);
        encode(bundle_value);
        let record_bytes = bundle_value.len() - previous_bytes;
        self.overlay.add_open_bytes(record_bytes);
        previous_bytes > 0
    }

    fn take_read_dependency(&mut self) -> LogIndex {
        let index = mem::take(&mut self.overlay.read_dependency);
        if index > self.commit_index { index } else { 0 }
    }

    fn get_write_index(&self) -> LogIndex {
        if self.overlay.has_open_batch() { self.open_index } else { self.open_index - 1 }
    }

    fn get_commit_index(&self) -> LogIndex {
        self.commit_index
    }

    fn get_term(&self) -> Term {
        self.term
    }
}

/// Interleaves the overlay's versions with the keys of a storage scan.
struct Merge<'a, 'b> {
    versions: KeyMapRange<'a, Version>,
    next_version: Option<(&'a Key, &'a Version)>,
    direction: Direction,
    visitor: &'a mut Visitor<'b>,
    is_stopped: bool,
    /// The overlay has a version of the stored key that was last passed to `visit_through`.
    is_shadowed: bool,
    dependency: LogIndex,
}

impl<'a, 'b> Merge<'a, 'b> {
    fn new(overlay: &'a ColumnOverlay, range: &KeyRange, direction: Direction, visitor: &'a mut Visitor<'b>) -> Self {
        let versions = overlay.versions.iterate_range(&range.start, Excluded(&range.end));
        let is_stopped = false;
        let is_shadowed = false;
        let mut merge =
            Self { versions, next_version: None, direction, visitor, is_stopped, is_shadowed, dependency: 0 };
        merge.advance_version();
        merge
    }

    fn advance_version(&mut self) {
        self.next_version = match self.direction {
            Direction::Forward => self.versions.next(),
            Direction::Backward => self.versions.next_back(),
        };
    }

    fn visit_entry(&mut self, key: &[u8], value: &[u8]) -> bool {
        self.is_stopped = !(self.visitor)(key, value);
        !self.is_stopped
    }

    /// Visits the versions up to and including `stored_key`, and returns whether the scan continues.
    fn visit_through(&mut self, stored_key: &[u8]) -> bool {
        let is_forward = self.direction == Direction::Forward;
        let last_key = self.visit_versions(|key| if is_forward { key <= stored_key } else { key >= stored_key });
        self.is_shadowed = last_key == Some(stored_key);
        !self.is_stopped
    }

    /// Visits the versions that precede `pause_key`, or all of them, and returns whether the scan continues.
    fn visit_rest(&mut self, pause_key: Option<&Key>) -> bool {
        let is_forward = self.direction == Direction::Forward;
        self.visit_versions(|key| pause_key.is_none_or(|bound| (key < &bound[..]) == is_forward));
        !self.is_stopped
    }

    /// Returns the key of the last version that it visited.
    fn visit_versions(&mut self, is_due: impl Fn(&[u8]) -> bool) -> Option<&'a [u8]> {
        let mut last_key = None;
        while let Some((key, version)) = self.next_version.filter(|(key, _)| !self.is_stopped && is_due(key)) {
            last_key = Some(&key[..]);
            self.dependency = self.dependency.max(version.index);
            if let Some(value) = &version.value {
                self.visit_entry(key, value);
            }
            self.advance_version();
        }
        last_key
    }
}
