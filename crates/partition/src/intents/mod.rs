//! The intents and outcome markers of a group: their table in memory, and the events that store each change.
//!
//! Invariant: an intent has a holder in [`ItemLocks`] exactly while it is not a marker.

pub(crate) mod clock;
mod loader;
mod locks;
pub(crate) mod log;
mod pending_updates;
mod record;
mod unlocks;

pub(crate) use loader::IntentLoader;
pub(crate) use locks::ItemLocks;
pub(crate) use record::{IntentRecord, IntentState};

use crate::layout::{ITEMS, STAGED_ITEMS};
use bytes::Bytes;
use clock::{IntentClock, IntentTime};
use coppicedb_model::{Item, Key, KeyRange, TableId, WriteAction, WriteKind, preload_memory};
use coppicedb_protocol::{
    AttemptId, ClusterMap, Effect, GroupStore, Keys, LeaderContext, MonotonicTime, Timestamp, get_encoded_bytes,
};
use log::{Event, IntentLog, Pin, Slot};
use pending_updates::PendingUpdates;
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;
use unlocks::UnlockIndexes;

/// An older intent is in doubt: a failure, and not contention, delays its transaction.
pub(crate) const IN_DOUBT_AGE: Duration = Duration::from_secs(1);
/// Old intents are saved again once the log has this many more bundles than intents.
const MAX_EXCESS_BUNDLE_COUNT: usize = 32;

pub(crate) struct Intent {
    pub(crate) record: IntentRecord,
    /// Also the key of its staged item.
    slot: Slot,
    pin: Pin,
    /// The time of the prepare, whichever leader executed it.
    pub(crate) prepared_at: IntentTime,
    /// When this leader created or loaded the intent.
    pub(crate) created_at: MonotonicTime,
    /// When this leader last asked for its recovery, or `created_at`.
    pub(crate) checked_at: MonotonicTime,
    /// A migration has brought it, so it can be far older than `created_at`, and its recovery was not yet asked for.
    pub(crate) is_imported: bool,
    /// A recoverer may have seen it prepared, and may propose the commit.
    is_probed: bool,
}

impl Intent {
    /// Returns whether another leader executed the prepare, so that the intent can be older than its measured age.
    pub(crate) fn is_inherited(&self, store: &dyn GroupStore) -> bool {
        self.is_imported || self.slot.0 != store.get_term()
    }

    fn save(&mut self, store: &mut dyn GroupStore, log: &mut IntentLog) {
        let pin = log.save_intent(store, self.slot, &self.record, self.prepared_at);
        log.release_pin(std::mem::replace(&mut self.pin, pin));
        if self.is_probed {
            log.append_event(store, Event::Probed(self.slot));
        }
    }

    pub(crate) fn is_revocable(&self) -> bool {
        !self.is_probed && !matches!(self.record.state, IntentState::Committed | IntentState::Ledger { .. })
    }
}

/// The intents and markers of each attempt.
#[derive(Default)]
struct IntentTable(FxHashMap<AttemptId, Vec<Intent>>);

impl IntentTable {
    fn get_record(&self, attempt: AttemptId, key: &Key) -> Option<&IntentRecord> {
        self.0.get(&attempt)?.iter().map(|intent| &intent.record).find(|record| record.key == *key)
    }

    fn has_item_intent(&self, attempt: AttemptId) -> bool {
        let mut states = self.0.get(&attempt).into_iter().flatten().map(|intent| &intent.record.state);
        states.any(|state| matches!(state, IntentState::Action(_)) || state.has_staged_item())
    }

    fn find_intent(&mut self, attempt: AttemptId, key: &Key) -> Option<&mut Intent> {
        self.0.get_mut(&attempt)?.iter_mut().find(|intent| intent.record.key == *key)
    }

    fn take_intent(&mut self, attempt: AttemptId, key: &Key) -> Option<Intent> {
        let Entry::Occupied(mut entry) = self.0.entry(attempt) else { return None };
        let index = entry.get().iter().position(|intent| intent.record.key == *key)?;
        let intent = entry.get_mut().swap_remove(index);
        if entry.get().is_empty() {
            entry.remove();
        }
        Some(intent)
    }
}

/// The item of a put that has committed.
pub(crate) struct StagedItem {
    slot: Slot,
    /// `None` if an earlier leader prepared it.
    item: Option<Item>,
}

impl StagedItem {
    /// Makes it the value of `key`, without logging it again.
    pub(crate) fn move_to_key(self, store: &mut dyn GroupStore, key: &Key) {
        let source_key = self.slot.to_key();
        let key = key.clone();
        match self.item {
            Some(item) => store.move_staged_value((STAGED_ITEMS, source_key), ITEMS, key, item.into_bytes()),
            None => store.write(Effect::Move { source_column: STAGED_ITEMS, source_key, column: ITEMS, key }),
        }
    }
}

#[derive(Default)]
pub(crate) struct Intents {
    table: IntentTable,
    log: IntentLog,
    clock: IntentClock,
    has_saved_epoch: bool,
    pub(crate) locks: ItemLocks,
    pub(crate) unlocks: UnlockIndexes,
    pub(crate) pending_updates: PendingUpdates,
}

impl Intents {
    fn register_intent(
        &mut self,
        record: IntentRecord,
        slot: Slot,
        pin: Pin,
        staged_item: Option<Item>,
        prepared_at: IntentTime,
        now: MonotonicTime,
    ) -> &mut Intent {
        self.locks.register_intent(&record, staged_item, now);
        let attempt = record.attempt;
        let siblings = self.table.0.entry(attempt).or_default();
        assert!(
            siblings.iter().all(|other| other.record.key != record.key),
            "attempt={attempt:?} was prepared twice on one key"
        );
        siblings.push_mut(Intent {
            record,
            slot,
            pin,
            prepared_at,
            created_at: now,
            checked_at: now,
            is_imported: false,
            is_probed: false,
        })
    }

    /// Logs an intent. If its item has other intents, the caller has checked [`Self::can_share_item`] or
    /// [`ItemLocks::can_order_put`].
    pub(crate) fn add_intent(
        &mut self,
        store: &mut dyn GroupStore,
        now: MonotonicTime,
        record: IntentRecord,
        staged_item: Option<Bytes>,
    ) {
        self.log_intent(store, now, record, staged_item, Duration::ZERO);
    }

    fn log_intent(
        &mut self,
        store: &mut dyn GroupStore,
        now: MonotonicTime,
        record: IntentRecord,
        staged_item: Option<Bytes>,
        age: Duration,
    ) {
        let slot = Slot(store.get_term(), self.locks.get_next_ordinal());
        let prepared_at = self.clock.read_time(now) - age;
        let pin = self.log.save_intent(store, slot, &record, prepared_at);
        if let Some(value) = staged_item.clone() {
            store.stage_value(STAGED_ITEMS, slot.to_key(), value);
        }
        self.register_intent(record, slot, pin, staged_item.map(Item::from_encoded), prepared_at, now);
    }

    /// Logs an intent or a marker of a range that has migrated here. Unless `is_revocable`, it counts as probed.
    pub(crate) fn import_intent(
        &mut self,
        store: &mut dyn GroupStore,
        now: MonotonicTime,
        record: IntentRecord,
        staged_item: Option<Bytes>,
        age: Duration,
        is_revocable: bool,
    ) {
        let attempt = record.attempt;
        let key = record.key.clone();
        self.log_intent(store, now, record, staged_item, age);
        self.table.find_intent(attempt, &key).expect("the intent was just added").is_imported = true;
        if !is_revocable {
            self.mark_probed(store, attempt, &key);
        }
    }

    /// Returns whether the data key `key` has an intent of `attempt` that no recoverer can have seen.
    pub(crate) fn is_revocable(&mut self, attempt: AttemptId, key: &Key) -> bool {
        self.table.find_intent(attempt, key).is_some_and(|intent| intent.is_revocable())
    }

    /// Logs that the intent can no longer be revoked.
    pub(crate) fn mark_probed(&mut self, store: &mut dyn GroupStore, attempt: AttemptId, key: &Key) {
        if let Some(intent) = self.table.find_intent(attempt, key).filter(|intent| intent.is_revocable()) {
            intent.is_probed = true;
            self.log.append_event(store, Event::Probed(intent.slot));
        }
    }

    /// See [`ItemLocks::can_share_item`].
    pub(crate) fn can_share_item(
        &mut self,
        key: &Key,
        action: &WriteAction,
        read_item: impl FnOnce() -> Option<Item>,
    ) -> bool {
        self.locks.can_share_item(key, action, read_item, |attempt| Some(&self.table.get_record(attempt, key)?.state))
    }

    /// Lets puts follow those of `attempt`, if it has prepared `keys` here. All its other data keys must be prepared.
    /// Returns whether it has.
    pub(crate) fn mark_fully_prepared(&mut self, attempt: AttemptId, keys: &Keys) -> bool {
        let is_prepared = keys.iter().all(|key| self.table.find_intent(attempt, key).is_some());
        if is_prepared {
            keys.iter().for_each(|key| self.locks.mark_fully_prepared(attempt, key));
        }
        is_prepared
    }

    /// Makes the prepared puts of `key` with a vote below `vote` change nothing, and returns their number.
    pub(crate) fn supersede_puts(&mut self, store: &mut dyn GroupStore, key: &Key, vote: Timestamp) -> u64 {
        let mut superseded_count = 0;
        for holder in self.locks.iter_holders(key) {
            let intent = self.table.find_intent(holder.attempt, key).expect("a holder has an intent");
            if intent.record.vote < vote && intent.record.state.has_staged_item() {
                store.write(Effect::Delete { column: STAGED_ITEMS, key: intent.slot.to_key() });
                intent.record.state = IntentState::Action(WriteAction { kind: WriteKind::Check, condition: None });
                intent.save(store, &mut self.log);
                superseded_count += 1;
            }
        }
        superseded_count
    }

    pub(crate) fn preload_attempt(&self, attempt: AttemptId) {
        if let Some(intents) = self.table.0.get(&attempt) {
            preload_memory(&intents[..]);
        }
    }

    pub(crate) fn get_intent(&self, attempt: AttemptId, key: &Key) -> Option<&IntentRecord> {
        self.table.get_record(attempt, key)
    }

    /// Returns the digest and the commit timestamp of the intent on `ledger_key`, if it has a verdict.
    pub(crate) fn find_verdict(&self, ledger_key: &Key) -> Option<(u128, Timestamp)> {
        let holder = self.locks.iter_holders(ledger_key).next()?;
        match self.get_intent(holder.attempt, ledger_key)?.state {
            IntentState::Ledger { digest, verdict, .. } => Some((digest, verdict?)),
            _ => None,
        }
    }

    /// Logs the decision to commit in the attempt's ledger intent.
    pub(crate) fn set_verdict(
        &mut self,
        store: &mut dyn GroupStore,
        attempt: AttemptId,
        key: &Key,
        timestamp: Timestamp,
    ) {
        if let Some(intent) = self.table.find_intent(attempt, key)
            && let IntentState::Ledger { verdict, .. } = &mut intent.record.state
        {
            *verdict = Some(timestamp);
            intent.save(store, &mut self.log);
        }
    }

    /// Turns an intent into a marker and unlocks its item. Returns what the caller must apply, and the item of a put.
    pub(crate) fn commit_intent(
        &mut self,
        context: &mut LeaderContext<'_>,
        attempt: AttemptId,
        key: &Key,
    ) -> Option<(IntentState, StagedItem)> {
        let intent = self.table.find_intent(attempt, key).filter(|intent| !intent.record.is_marker())?;
        let state = std::mem::replace(&mut intent.record.state, IntentState::Committed);
        let slot = intent.slot;
        intent.checked_at = context.now;
        context.counters.intent_lifetimes.record_duration(self.clock.measure_age(intent.prepared_at, context.now));
        self.log.append_event(context.store, Event::Committed(slot));
        let item = self.unlock_item(context.store, attempt, key);
        Some((state, StagedItem { slot, item }))
    }

    /// Deletes a resolved intent or a marker. Returns whether that has unlocked `key`.
    pub(crate) fn finish_intent(&mut self, context: &mut LeaderContext<'_>, attempt: AttemptId, key: &Key) -> bool {
        let Some(intent) = self.remove_intent(context.store, attempt, key).filter(|intent| !intent.record.is_marker())
        else {
            return false;
        };
        context.counters.intent_lifetimes.record_duration(self.clock.measure_age(intent.prepared_at, context.now));
        true
    }

    /// Deletes an intent or a marker, with its staged item.
    fn remove_intent(&mut self, store: &mut dyn GroupStore, attempt: AttemptId, key: &Key) -> Option<Intent> {
        let intent = self.table.take_intent(attempt, key)?;
        self.log.append_event(store, Event::Removed(intent.slot));
        self.log.release_pin(intent.pin);
        if intent.record.state.has_staged_item() {
            store.write(Effect::Delete { column: STAGED_ITEMS, key: intent.slot.to_key() });
        }
        if !intent.record.is_marker() {
            self.unlock_item(store, attempt, key);
        }
        Some(intent)
    }

    /// The only way to end a lock. The caller has just logged the event that ends the intent.
    fn unlock_item(&mut self, store: &dyn GroupStore, attempt: AttemptId, key: &Key) -> Option<Item> {
        self.unlocks.record_unlock(store, key);
        if self.pending_updates.contains_attempt(attempt) && !self.table.has_item_intent(attempt) {
            self.pending_updates.remove_attempt(attempt);
        }
        self.locks.unlock_item(attempt, key)
    }

    /// Drops every marker of an attempt whose ledger key is committed. It writes nothing.
    pub(crate) fn release_markers(&mut self, attempt: AttemptId) {
        let Entry::Occupied(mut entry) = self.table.0.entry(attempt) else { return };
        for marker in entry.get_mut().extract_if(.., |intent| intent.record.is_marker()) {
            self.log.release_pin(marker.pin);
        }
        if entry.get().is_empty() {
            entry.remove();
        }
    }

    /// Deletes the events that are no longer needed. If intents older than `max_age` keep many, it first saves those
    /// again, as far as the open batch has room, and returns their number.
    pub(crate) fn trim_log(&mut self, store: &mut dyn GroupStore, now: MonotonicTime, max_age: Duration) -> u64 {
        self.log.delete_unpinned_bundles(store);
        self.locks.shrink_capacity();
        let mut saved_count = 0;
        if self.log.get_bundle_count() > MAX_EXCESS_BUNDLE_COUNT + self.iter().count() {
            let intents = self.table.0.values_mut().flatten();
            let mut old_intents: Vec<_> = intents.filter(|intent| now - intent.created_at >= max_age).collect();
            old_intents.sort_by_key(|intent| intent.pin);
            for intent in old_intents {
                if store.is_batch_full() {
                    break;
                }
                intent.save(store, &mut self.log);
                saved_count += 1;
            }
        }
        saved_count
    }

    fn read_staged_item(&self, store: &mut dyn GroupStore, intent: &Intent) -> Option<Bytes> {
        let IntentRecord { attempt, ref key, ref state, .. } = intent.record;
        if !state.has_staged_item() {
            return None;
        }
        let item = self.locks.get_staged_item(attempt, key);
        item.map(Item::into_bytes).or_else(|| store.get(STAGED_ITEMS, &intent.slot.to_key()))
    }

    /// Returns whether the intents and markers of `range`, with their staged items, have at most `max_bytes`.
    pub(crate) fn is_range_within(&self, store: &mut dyn GroupStore, range: &KeyRange, max_bytes: usize) -> bool {
        let mut size_bytes = 0;
        self.iter().filter(|intent| range.contains(&intent.record.key)).all(|intent| {
            size_bytes += get_encoded_bytes(&(&intent.record, self.read_staged_item(store, intent)));
            size_bytes <= max_bytes
        })
    }

    /// Deletes the intents and markers of `range`, and returns them with their staged items.
    pub(crate) fn extract_range(
        &mut self,
        store: &mut dyn GroupStore,
        range: &KeyRange,
    ) -> Vec<(Intent, Option<Bytes>)> {
        let selected = self
            .iter()
            .filter(|intent| range.contains(&intent.record.key))
            .map(|intent| ((intent.record.attempt, intent.record.key.clone()), self.read_staged_item(store, intent)));
        let selected: Vec<_> = selected.collect();
        let remove = |((attempt, key), item)| Some((self.remove_intent(store, attempt, &key)?, item));
        selected.into_iter().filter_map(remove).collect()
    }

    /// Precedes each entry with an intent or a reading of the clock. A leader without either writes nothing.
    pub(crate) fn save_epoch_once(&mut self, context: &mut LeaderContext<'_>) {
        if !std::mem::replace(&mut self.has_saved_epoch, true) {
            self.clock.save_epoch(context);
        }
    }

    pub(crate) fn get_clock(&self) -> IntentClock {
        self.clock
    }

    /// Returns the attempt and the age of each intent that is not a marker.
    pub(crate) fn iterate_ages(&self, now: MonotonicTime) -> impl Iterator<Item = (AttemptId, Duration)> {
        let unresolved = self.iter().filter(|intent| !intent.record.is_marker());
        unresolved.map(move |intent| (intent.record.attempt, self.clock.measure_age(intent.prepared_at, now)))
    }

    /// Returns when the oldest intent that holds the lock of `key` is in doubt, unless it ends before.
    pub(crate) fn compute_in_doubt_time(&self, key: &Key, now: MonotonicTime) -> MonotonicTime {
        let intents =
            self.locks.iterate_holder_attempts(key).filter_map(|attempt| self.table.0.get(&attempt)).flatten();
        let max_age = intents.map(|intent| self.clock.measure_age(intent.prepared_at, now)).max();
        now + IN_DOUBT_AGE.saturating_sub(max_age.unwrap_or_default())
    }

    pub(crate) fn has_intent_on_dropped_table(&self, map: &ClusterMap) -> bool {
        self.iter().any(|intent| map.is_table_dropped(TableId::from_key(&intent.record.key)))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Intent> {
        self.table.0.values().flatten()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Intent> {
        self.table.0.values_mut().flatten()
    }
}
