//! Intents and outcome markers, and the lock that intents put on an item.
//!
//! Invariant: the intents on one item commute, so each can commit or abort whatever the others do.

use crate::layout::{INTENTS, STAGED_ITEMS};
use crate::tree::Usage;
use bytes::Bytes;
use coppicedb_model::{Direction, Escrow, Item, Key, KeyRange, WriteAction};
use coppicedb_protocol::{Effect, GroupStore, MonotonicTime, Stamp, Timestamp, decode_stored, encode};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

/// The escrow id of an action that is admitted and has no intent yet. Intents use their ordinals.
const CANDIDATE_ID: u64 = u64::MAX;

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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IntentRecord {
    pub(crate) key: Key,
    pub(crate) attempt: Stamp,
    pub(crate) priority: Stamp,
    pub(crate) ledger_key: Key,
    pub(crate) vote: Timestamp,
    pub(crate) state: IntentState,
}

pub(crate) struct Intent {
    pub(crate) record: IntentRecord,
    /// The key in the store, which is never reused.
    pub(crate) slot: Bytes,
    /// When this leader created or loaded the intent.
    pub(crate) created_at: MonotonicTime,
    /// When this leader last asked for its recovery, or `created_at`.
    pub(crate) checked_at: MonotonicTime,
}

impl Intent {
    pub(crate) fn is_marker(&self) -> bool {
        matches!(self.record.state, IntentState::Committed)
    }

    pub(crate) fn save(&self, store: &mut dyn GroupStore) {
        store.write(Effect::Put { column: INTENTS, key: self.slot.clone(), value: encode(&self.record) });
    }
}

pub(crate) struct Holder {
    pub(crate) attempt: Stamp,
    /// The earliest time at which its coordinator is told again that it blocks an older transaction.
    pub(crate) next_wound_at: MonotonicTime,
    priority: Stamp,
    /// The order of creation on this leader.
    ordinal: u64,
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

#[derive(Default)]
pub(crate) struct Intents {
    intents: FxHashMap<(Stamp, Key), Intent>,
    locks: BTreeMap<Key, ItemLock>,
    next_ordinal: u64,
    /// Intents below this ordinal may have been prepared in another group, at any earlier time.
    import_ordinal: u64,
}

impl Intents {
    pub(crate) fn load(store: &mut dyn GroupStore, now: MonotonicTime) -> Self {
        let mut intents = Self::default();
        store.scan(INTENTS, &KeyRange::ALL, Direction::Forward, &mut |slot, value| {
            intents.register_intent(decode_stored(value), Bytes::copy_from_slice(slot), now);
            true
        });
        intents
    }

    fn register_intent(&mut self, record: IntentRecord, slot: Bytes, now: MonotonicTime) {
        let intent = Intent { record, slot, created_at: now, checked_at: now };
        let IntentRecord { attempt, priority, ref key, .. } = intent.record;
        if !intent.is_marker() {
            let holder = Holder { attempt, next_wound_at: now, priority, ordinal: self.next_ordinal };
            self.locks.entry(key.clone()).or_default().holders.push(holder);
        }
        self.next_ordinal += 1;
        let previous = self.intents.insert((attempt, key.clone()), intent);
        assert!(previous.is_none(), "attempt={attempt:?} was prepared twice on one key");
    }

    /// Logs an intent. If its item has other intents, the caller has checked [`Self::can_share_item`].
    pub(crate) fn add_intent(
        &mut self,
        store: &mut dyn GroupStore,
        now: MonotonicTime,
        record: IntentRecord,
        staged_item: Option<Bytes>,
    ) {
        let slot: Bytes = [store.get_term().to_be_bytes(), self.next_ordinal.to_be_bytes()].concat().into();
        store.write(Effect::Insert { column: INTENTS, key: slot.clone(), value: encode(&record) });
        if let Some(value) = staged_item {
            store.write(Effect::Insert { column: STAGED_ITEMS, key: slot.clone(), value });
        }
        self.register_intent(record, slot, now);
    }

    /// Returns whether `action` commutes with every intent on the locked item `key`, whose value is `current`.
    pub(crate) fn can_share_item(&mut self, key: &Key, action: &WriteAction, current: Option<&Item>) -> bool {
        let lock = self.locks.get_mut(key).expect("the caller has checked that the item is locked");
        if matches!(lock.sharing, Sharing::Undetermined) {
            let mut escrow = Box::<Escrow>::default();
            let is_shared = lock.holders.iter().all(|holder| {
                let state = &self.intents[&(holder.attempt, key.clone())].record.state;
                matches!(state, IntentState::Action(action) if escrow.try_admit(holder.ordinal, action, current))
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

    /// Reserves escrow for the intent that is added next, after [`Self::can_share_item`] returned true.
    pub(crate) fn reserve_share(&mut self, key: &Key, action: &WriteAction, current: Option<&Item>) {
        let Some(ItemLock { sharing: Sharing::Shared(escrow), .. }) = self.locks.get_mut(key) else {
            panic!("key={key:?} is not shared");
        };
        assert!(escrow.try_admit(self.next_ordinal, action, current), "key={key:?} no longer admits the action");
    }

    pub(crate) fn get_intent(&mut self, attempt: Stamp, key: &Key) -> Option<&mut Intent> {
        self.intents.get_mut(&(attempt, key.clone()))
    }

    /// Ends the attempt's lock on `key`. Its record stays.
    pub(crate) fn unlock_item(&mut self, attempt: Stamp, key: &Key) {
        let Some(lock) = self.locks.get_mut(key) else { return };
        let Some(index) = lock.holders.iter().position(|holder| holder.attempt == attempt) else { return };
        let holder = lock.holders.remove(index);
        if lock.holders.is_empty() {
            self.locks.remove(key);
        } else if let Sharing::Shared(escrow) = &mut lock.sharing {
            escrow.release(holder.ordinal);
        }
    }

    /// Deletes an intent or a marker, with its staged item.
    pub(crate) fn remove_intent(&mut self, store: &mut dyn GroupStore, attempt: Stamp, key: &Key) -> Option<Intent> {
        let intent = self.intents.remove(&(attempt, key.clone()))?;
        store.write(Effect::Delete { column: INTENTS, key: intent.slot.clone() });
        if matches!(intent.record.state, IntentState::StagedPut { .. }) {
            store.write(Effect::Delete { column: STAGED_ITEMS, key: intent.slot.clone() });
        }
        if !intent.is_marker() {
            self.unlock_item(attempt, key);
        }
        Some(intent)
    }

    /// Deletes the intents and markers of `range`, and returns them with their staged items.
    pub(crate) fn extract_range(
        &mut self,
        store: &mut dyn GroupStore,
        range: &KeyRange,
    ) -> Vec<(IntentRecord, Option<Bytes>)> {
        let selected = self.intents.iter().filter(|((_, key), _)| range.contains(key));
        let selected: Vec<_> =
            selected.map(|(id, intent)| (id.clone(), store.get(STAGED_ITEMS, &intent.slot))).collect();
        let remove = |((attempt, key), item)| Some((self.remove_intent(store, attempt, &key)?.record, item));
        selected.into_iter().filter_map(remove).collect()
    }

    pub(crate) fn is_locked(&self, key: &[u8]) -> bool {
        self.locks.contains_key(key)
    }

    pub(crate) fn iter_younger_holders(&mut self, key: &[u8], priority: Stamp) -> impl Iterator<Item = &mut Holder> {
        let holders = self.locks.get_mut(key).into_iter().flat_map(|lock| &mut lock.holders);
        holders.filter(move |holder| holder.priority > priority)
    }

    /// Intents that are added from now on have this ordinal or a higher one.
    pub(crate) fn get_next_ordinal(&self) -> u64 {
        self.next_ordinal
    }

    /// Records that a migration has added intents. Their ordinals are new, but their transactions can be acknowledged.
    pub(crate) fn mark_import(&mut self) {
        self.import_ordinal = self.next_ordinal;
    }

    /// Returns the first key of the non-empty `range`, in scan order, whose intent can be older than `ordinal`.
    pub(crate) fn find_locked_key(&self, range: &KeyRange, direction: Direction, ordinal: u64) -> Option<Key> {
        let ordinal = ordinal.max(self.import_ordinal);
        let locks = self.locks.range::<[u8], _>((Included(&*range.start), Excluded(&*range.end)));
        let mut keys = locks.filter(|(_, lock)| lock.holders[0].ordinal < ordinal).map(|(key, _)| key.clone());
        match direction {
            Direction::Forward => keys.next(),
            Direction::Backward => keys.next_back(),
        }
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Intent> {
        self.intents.values()
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut Intent> {
        self.intents.values_mut()
    }
}
