//! Intents and outcome markers, and the lock that intents put on an item.
//!
//! Invariant: each intent on an item can commit or abort whatever the others do. Either they commute, or they are
//! *ordered puts*: a put can follow earlier puts whose transactions have prepared every data key, if its condition holds
//! for all their outcomes. Those transactions acquire no further lock and their timestamps are known, so the order of
//! the votes is a serial order that respects real time. A put that commits supersedes the earlier ones.

use crate::intent_clock::{IntentClock, IntentTime};
use crate::intent_log::{Event, IntentLog, Pin, Slot};
use crate::layout::{ITEMS, STAGED_ITEMS};
use crate::tree::Usage;
use bytes::Bytes;
use coppicedb_model::{Direction, Escrow, Item, Key, KeyRange, WriteAction, WriteKind};
use coppicedb_protocol::{
    AttemptId, Effect, GroupStore, Keys, LeaderContext, MonotonicTime, Timestamp, get_encoded_bytes,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::hash_map::Entry;
use std::time::Duration;

/// The escrow id of an action that is admitted and has no intent yet. Intents use their ordinals.
const CANDIDATE_ID: u64 = u64::MAX;
/// Old intents are saved again once the log has this many more bundles than intents.
const MAX_EXCESS_BUNDLE_COUNT: usize = 32;
/// The table of locks shrinks to this spare capacity after a burst, because each scan visits all of it.
const MIN_LOCK_CAPACITY: usize = 256;
/// Bounds the evaluations of an ordered put's condition.
const MAX_ORDERED_PUT_COUNT: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum IntentState {
    /// A put. Its item is staged, so that the commit does not log it again.
    StagedPut { old: Usage, new: Usage },
    /// An update, a delete or a check, which the commit evaluates on the item of that time.
    Action(WriteAction),
    /// The ledger entry. `verdict` is a logged decision to commit.
    Ledger { digest: u128, keys: Vec<Key>, verdict: Option<Timestamp> },
    /// An outcome marker: the intent has been applied, and the ledger entry may not be committed yet.
    Committed,
    /// A staged put that follows others, so that the value it replaces is unknown.
    OrderedPut { new: Usage },
}

impl IntentState {
    pub(crate) fn has_staged_item(&self) -> bool {
        matches!(self, Self::StagedPut { .. } | Self::OrderedPut { .. })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IntentRecord {
    pub(crate) key: Key,
    pub(crate) attempt: AttemptId,
    pub(crate) priority: AttemptId,
    pub(crate) ledger_key: Key,
    pub(crate) vote: Timestamp,
    pub(crate) state: IntentState,
}

impl IntentRecord {
    /// Returns a timestamp below that of the change which the intent can still make to an item, if any.
    pub(crate) fn get_resolved_bound(&self) -> Option<Timestamp> {
        let is_pending = !matches!(self.state, IntentState::Committed | IntentState::Ledger { .. });
        is_pending.then(|| Timestamp(self.vote.0 - 1))
    }
}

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
}

impl Intent {
    pub(crate) fn is_marker(&self) -> bool {
        matches!(self.record.state, IntentState::Committed)
    }

    fn save(&mut self, store: &mut dyn GroupStore, log: &mut IntentLog) {
        let pin = log.save_intent(store, self.slot, &self.record, self.prepared_at);
        log.release_pin(std::mem::replace(&mut self.pin, pin));
    }
}

/// The intents and markers of each attempt.
#[derive(Default)]
struct IntentTable(FxHashMap<AttemptId, Vec<Intent>>);

impl IntentTable {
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

pub(crate) struct Holder {
    pub(crate) attempt: AttemptId,
    /// The earliest time at which its coordinator is told again that it blocks an older transaction.
    pub(crate) next_wound_at: MonotonicTime,
    priority: AttemptId,
    /// The order of creation on this leader.
    ordinal: u64,
    /// The item of a put, unless an earlier leader prepared it. Only in that case can it be read from the store.
    staged_item: Option<Item>,
    /// Every data key of its transaction is prepared, and the clock has passed their votes.
    is_fully_prepared: bool,
    /// Its coordinator was told that a request waits. If so, that also holds for all earlier holders.
    is_awaited: bool,
}

/// The item of a put that has committed.
pub(crate) struct StagedItem {
    slot: Slot,
    /// As in [`Holder::staged_item`].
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

/// Whether the holders of an item admit others. It is worked out when a second action arrives.
#[derive(Default)]
enum Sharing {
    #[default]
    Undetermined,
    Exclusive,
    Shared(Box<Escrow>),
}

/// Exists while an item has an intent that is not a marker. `holders` is in the order of its ordinals.
#[derive(Default)]
struct ItemLock {
    holders: SmallVec<[Holder; 1]>,
    sharing: Sharing,
}

impl ItemLock {
    /// Commuting writes apply in any order, so the stored value of a shared item need not be a state of the serial
    /// order.
    fn is_shared(&self) -> bool {
        matches!(self.sharing, Sharing::Shared(_))
    }
}

#[derive(Default)]
pub(crate) struct Intents {
    table: IntentTable,
    log: IntentLog,
    clock: IntentClock,
    locks: FxHashMap<Key, ItemLock>,
    next_ordinal: u64,
    /// Intents below this ordinal may have been prepared in another group, at any earlier time.
    import_ordinal: u64,
}

impl Intents {
    /// The release of a marker is not logged, so one can reappear here. Recovery releases it again, unless the group no
    /// longer owns its key.
    pub(crate) fn load(store: &mut dyn GroupStore, now: MonotonicTime, is_owned: impl Fn(&Key) -> bool) -> Self {
        let (log, records) = IntentLog::load(store);
        let clock = IntentClock::load(store, now, records.values().map(|(_, prepared_at, _)| *prepared_at));
        let mut intents = Self { log, clock, ..Self::default() };
        for (slot, (record, prepared_at, pin)) in records {
            if is_owned(&record.key) || !matches!(record.state, IntentState::Committed) {
                intents.register_intent(record, slot, pin, None, prepared_at, now);
            } else {
                intents.log.release_pin(pin);
            }
        }
        intents
    }

    fn register_intent(
        &mut self,
        record: IntentRecord,
        slot: Slot,
        pin: Pin,
        staged_item: Option<Item>,
        prepared_at: IntentTime,
        now: MonotonicTime,
    ) {
        let intent = Intent { record, slot, pin, prepared_at, created_at: now, checked_at: now, is_imported: false };
        let IntentRecord { attempt, priority, ref key, .. } = intent.record;
        if !intent.is_marker() {
            let lock = self.locks.entry(key.clone()).or_default();
            let ordinal = self.next_ordinal;
            lock.holders.push(Holder {
                attempt,
                next_wound_at: now,
                priority,
                ordinal,
                staged_item,
                is_fully_prepared: false,
                is_awaited: false,
            });
            if intent.record.state.has_staged_item() {
                lock.sharing = Sharing::Exclusive;
            }
        }
        self.next_ordinal += 1;
        let siblings = self.table.0.entry(attempt).or_default();
        assert!(
            siblings.iter().all(|other| other.record.key != *key),
            "attempt={attempt:?} was prepared twice on one key"
        );
        siblings.push(intent);
    }

    /// Logs an intent. If its item has other intents, the caller has checked [`Self::can_share_item`] or
    /// [`Self::can_order_put`].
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
        let slot = Slot(store.get_term(), self.next_ordinal);
        let prepared_at = self.clock.read_time(now) - age;
        let pin = self.log.save_intent(store, slot, &record, prepared_at);
        if let Some(value) = staged_item.clone() {
            store.stage_value(STAGED_ITEMS, slot.to_key(), value);
        }
        self.register_intent(record, slot, pin, staged_item.map(Item::from_encoded), prepared_at, now);
    }

    /// Logs an intent or a marker of a range that has migrated here.
    pub(crate) fn import_intent(
        &mut self,
        store: &mut dyn GroupStore,
        now: MonotonicTime,
        record: IntentRecord,
        staged_item: Option<Bytes>,
        age: Duration,
    ) {
        let attempt = record.attempt;
        let key = record.key.clone();
        self.log_intent(store, now, record, staged_item, age);
        self.table.find_intent(attempt, &key).expect("the intent was just added").is_imported = true;
    }

    /// Returns whether `action` commutes with every intent on the locked item `key`, which `read_item` reads.
    pub(crate) fn can_share_item(
        &mut self,
        key: &Key,
        action: &WriteAction,
        read_item: impl FnOnce() -> Option<Item>,
    ) -> bool {
        let lock = self.locks.get_mut(key).expect("the caller has checked that the item is locked");
        if matches!(lock.sharing, Sharing::Exclusive) {
            return false;
        }
        let current = read_item();
        let current = current.as_ref();
        if matches!(lock.sharing, Sharing::Undetermined) {
            let mut escrow = Box::<Escrow>::default();
            let is_shared = lock.holders.iter().all(|holder| {
                let state = self.table.find_intent(holder.attempt, key).map(|intent| &intent.record.state);
                matches!(state, Some(IntentState::Action(action)) if escrow.try_admit(holder.ordinal, action, current))
            });
            lock.sharing = if is_shared { Sharing::Shared(escrow) } else { Sharing::Exclusive };
        }
        let Sharing::Shared(escrow) = &mut lock.sharing else { return false };
        let is_admitted = escrow.try_admit(CANDIDATE_ID, action, current);
        if is_admitted {
            escrow.release(CANDIDATE_ID);
        }
        is_admitted
    }

    /// Returns whether the put `action` can follow every intent on the locked item `key`, which `read_item` reads.
    pub(crate) fn can_order_put(
        &self,
        key: &Key,
        action: &WriteAction,
        read_item: impl FnOnce() -> Option<Item>,
    ) -> bool {
        let holders = &self.locks[key].holders;
        let is_valid = |item: Option<&Item>| action.evaluate(item).is_ok();
        holders.len() < MAX_ORDERED_PUT_COUNT
            && holders.iter().all(|holder| holder.is_fully_prepared && holder.staged_item.is_some())
            && is_valid(read_item().as_ref())
            && holders.iter().all(|holder| is_valid(holder.staged_item.as_ref()))
    }

    /// Lets puts follow those of `attempt`, if it has prepared `keys` here. All its other data keys must be prepared.
    /// Returns whether it has.
    pub(crate) fn mark_fully_prepared(&mut self, attempt: AttemptId, keys: &Keys) -> bool {
        let is_prepared = keys.iter().all(|key| self.table.find_intent(attempt, key).is_some());
        for key in keys.iter().filter(|_| is_prepared) {
            let holders = self.locks.get_mut(key).into_iter().flat_map(|lock| &mut lock.holders);
            holders.filter(|holder| holder.attempt == attempt).for_each(|holder| holder.is_fully_prepared = true);
        }
        is_prepared
    }

    /// Makes the prepared puts of `key` with a vote below `vote` change nothing, and returns their number.
    pub(crate) fn supersede_puts(&mut self, store: &mut dyn GroupStore, key: &Key, vote: Timestamp) -> u64 {
        let mut superseded_count = 0;
        for holder in self.locks.get(key).into_iter().flat_map(|lock| &lock.holders) {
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

    /// Reserves escrow for the intent that is added next, after [`Self::can_share_item`] returned true.
    pub(crate) fn reserve_share(&mut self, key: &Key, action: &WriteAction, current: Option<&Item>) {
        let Some(ItemLock { sharing: Sharing::Shared(escrow), .. }) = self.locks.get_mut(key) else {
            panic!("key={key:?} is not shared");
        };
        assert!(escrow.try_admit(self.next_ordinal, action, current), "key={key:?} no longer admits the action");
    }

    pub(crate) fn get_intent(&mut self, attempt: AttemptId, key: &Key) -> Option<&IntentRecord> {
        self.table.find_intent(attempt, key).map(|intent| &intent.record)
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
        let intent = self.table.find_intent(attempt, key).filter(|intent| !intent.is_marker())?;
        let state = std::mem::replace(&mut intent.record.state, IntentState::Committed);
        let slot = intent.slot;
        intent.checked_at = context.now;
        context.counters.intent_lifetimes.record_duration(self.clock.measure_age(intent.prepared_at, context.now));
        self.log.append_event(context.store, Event::Committed(slot));
        let item = self.unlock_item(attempt, key).and_then(|holder| holder.staged_item);
        Some((state, StagedItem { slot, item }))
    }

    fn unlock_item(&mut self, attempt: AttemptId, key: &Key) -> Option<Holder> {
        let lock = self.locks.get_mut(key)?;
        let index = lock.holders.iter().position(|holder| holder.attempt == attempt)?;
        let holder = lock.holders.remove(index);
        if lock.holders.is_empty() {
            self.locks.remove(key);
        } else if let Sharing::Shared(escrow) = &mut lock.sharing {
            escrow.release(holder.ordinal);
        }
        Some(holder)
    }

    /// Deletes a resolved intent or a marker. Returns whether that has unlocked `key`.
    pub(crate) fn finish_intent(&mut self, context: &mut LeaderContext<'_>, attempt: AttemptId, key: &Key) -> bool {
        let Some(intent) = self.remove_intent(context.store, attempt, key).filter(|intent| !intent.is_marker()) else {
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
        if !intent.is_marker() {
            self.unlock_item(attempt, key);
        }
        Some(intent)
    }

    /// Drops every marker of an attempt whose ledger key is committed. It writes nothing.
    pub(crate) fn release_markers(&mut self, attempt: AttemptId) {
        let Entry::Occupied(mut entry) = self.table.0.entry(attempt) else { return };
        for marker in entry.get_mut().extract_if(.., |intent| intent.is_marker()) {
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
        self.locks.shrink_to(2 * self.locks.len() + MIN_LOCK_CAPACITY);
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
        let lock = self.locks.get(key).filter(|_| state.has_staged_item())?;
        let holder = lock.holders.iter().find(|holder| holder.attempt == attempt)?;
        holder.staged_item.clone().map(Item::into_bytes).or_else(|| store.get(STAGED_ITEMS, &intent.slot.to_key()))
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

    pub(crate) fn is_locked(&self, key: &[u8]) -> bool {
        self.locks.contains_key(key)
    }

    pub(crate) fn iter_younger_holders(
        &mut self,
        key: &[u8],
        priority: AttemptId,
    ) -> impl Iterator<Item = &mut Holder> {
        let holders = self.locks.get_mut(key).into_iter().flat_map(|lock| &mut lock.holders);
        holders.filter(move |holder| holder.priority > priority)
    }

    /// Records that a request waits for `key`, and passes the holders for which that is new to `notify`.
    pub(crate) fn await_holders(&mut self, key: &Key, mut notify: impl FnMut(AttemptId)) {
        let holders = self.locks.get_mut(key).into_iter().flat_map(|lock| lock.holders.iter_mut().rev());
        for holder in holders.take_while(|holder| !holder.is_awaited) {
            holder.is_awaited = true;
            notify(holder.attempt);
        }
    }

    /// Intents that are added from now on have this ordinal or a higher one.
    pub(crate) fn get_next_ordinal(&self) -> u64 {
        self.next_ordinal
    }

    /// Records that a migration has added intents. Their ordinals are new, but their transactions can be acknowledged.
    pub(crate) fn mark_import(&mut self) {
        self.import_ordinal = self.next_ordinal;
    }

    /// Returns the first key of the non-empty `range`, in scan order, that is shared or whose intent can be older than
    /// `ordinal`. It visits every lock, which costs far less than keeping them in order.
    pub(crate) fn find_locked_key(&self, range: &KeyRange, direction: Direction, ordinal: u64) -> Option<Key> {
        let ordinal = ordinal.max(self.import_ordinal);
        let locks = self.locks.iter().filter(|(key, _)| (&range.start..&range.end).contains(key));
        let keys = locks.filter(|(_, lock)| lock.is_shared() || lock.holders[0].ordinal < ordinal).map(|(key, _)| key);
        match direction {
            Direction::Forward => keys.min().cloned(),
            Direction::Backward => keys.max().cloned(),
        }
    }

    pub(crate) fn get_clock(&self) -> IntentClock {
        self.clock
    }

    /// Returns the attempt and the age of each intent that is not a marker.
    pub(crate) fn iterate_ages(&self, now: MonotonicTime) -> impl Iterator<Item = (AttemptId, Duration)> {
        let unresolved = self.iter().filter(|intent| !intent.is_marker());
        unresolved.map(move |intent| (intent.record.attempt, self.clock.measure_age(intent.prepared_at, now)))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Intent> {
        self.table.0.values().flatten()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Intent> {
        self.table.0.values_mut().flatten()
    }
}
