//! The locks that intents put on items, and the rules by which several intents share one item.
//!
//! Invariant: each intent on an item can commit or abort whatever the others do. Either they commute, or they are
//! *ordered puts*: a put can follow earlier puts whose transactions have prepared every data key, if its condition holds
//! for all their outcomes. Those transactions acquire no further lock and their timestamps are known, so the order of
//! the votes is a serial order that respects real time. A put that commits supersedes the earlier ones.

use crate::intents::{IntentRecord, IntentState};
use coppicedb_model::{
    CHEAP_EVALUATION_BYTES, Direction, Escrow, Item, Key, KeyRange, TableId, WriteAction, WriteKind, preload_memory,
};
use coppicedb_protocol::{AttemptId, MonotonicTime};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The table of locks shrinks to this spare capacity after a burst, because each scan visits all of it.
const MIN_LOCK_CAPACITY: usize = 256;
/// Bounds the evaluations of an ordered put's condition.
const MAX_ORDERED_PUT_COUNT: usize = 64;

pub(crate) struct Holder {
    pub(crate) attempt: AttemptId,
    /// The earliest time at which its coordinator is told again that it blocks an older transaction.
    pub(crate) next_wound_at: MonotonicTime,
    priority: AttemptId,
    /// The order of creation on this leader.
    ordinal: u64,
    /// The item of a put, unless an earlier leader prepared it. Only in that case can it be read from the store.
    staged_item: Option<Item>,
    /// Its commit leaves the item as it is.
    is_check: bool,
    /// Every data key of its transaction is prepared, and the clock has passed their votes.
    is_fully_prepared: bool,
    /// Its coordinator was told that a request waits. If so, that also holds for all earlier holders.
    is_awaited: bool,
}

/// Whether the holders of an item admit others. It is determined when a second action arrives.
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
    /// A hot item has hundreds, which leave in about the order in which they came.
    holders: VecDeque<Holder>,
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
pub(crate) struct ItemLocks {
    locks: FxHashMap<Key, ItemLock>,
    next_ordinal: u64,
    /// Intents below this ordinal may have been prepared in another group, at any earlier time.
    import_ordinal: u64,
    /// The keys of `locks` in order, for the tables that [`Self::find_latest_change`] has searched.
    sorted_keys: BTreeMap<TableId, BTreeSet<Key>>,
}

impl ItemLocks {
    /// Assigns the next ordinal to `record`, and locks its item unless it is a marker.
    pub(super) fn register_intent(&mut self, record: &IntentRecord, staged_item: Option<Item>, now: MonotonicTime) {
        if !record.is_marker() {
            if let Some(keys) = self.sorted_keys.get_mut(&TableId::from_key(&record.key)) {
                keys.insert(record.key.clone());
            }
            let lock = self.locks.entry(record.key.clone()).or_default();
            lock.holders.push_back(Holder {
                attempt: record.attempt,
                next_wound_at: now,
                priority: record.priority,
                ordinal: self.next_ordinal,
                staged_item,
                is_check: matches!(record.state, IntentState::Action(WriteAction { kind: WriteKind::Check, .. })),
                is_fully_prepared: false,
                is_awaited: false,
            });
            if record.state.has_staged_item() {
                lock.sharing = Sharing::Exclusive;
            }
        }
        self.next_ordinal += 1;
    }

    /// Removes `attempt` from the holders of `key`, and returns its [`Holder::staged_item`].
    pub(super) fn unlock_item(&mut self, attempt: AttemptId, key: &Key) -> Option<Item> {
        let lock = self.locks.get_mut(key).expect("an intent that is not a marker locks its item");
        let index = lock.holders.iter().position(|holder| holder.attempt == attempt);
        let holder = index.and_then(|index| lock.holders.remove(index)).expect("the intent has a holder");
        if lock.holders.is_empty() {
            self.locks.remove(key);
            if let Some(keys) = self.sorted_keys.get_mut(&TableId::from_key(key)) {
                keys.remove(key);
            }
        } else if let Sharing::Shared(escrow) = &mut lock.sharing {
            escrow.release(holder.ordinal);
        }
        holder.staged_item
    }

    pub(crate) fn preload_lock(&self, key: &[u8]) {
        if let Some(holder) = self.locks.get(key).and_then(|lock| lock.holders.front()) {
            preload_memory(std::slice::from_ref(holder));
        }
    }

    pub(crate) fn is_locked(&self, key: &[u8]) -> bool {
        self.locks.contains_key(key)
    }

    /// Returns whether `key` has an intent whose commit can change the item.
    pub(crate) fn has_pending_change(&self, key: &Key) -> bool {
        self.iter_holders(key).any(|holder| !holder.is_check)
    }

    /// Returns an upper bound on how much the intents that share `key` enlarge the item.
    pub(crate) fn get_growth_bytes(&self, key: &Key) -> usize {
        match self.locks.get(key) {
            Some(ItemLock { sharing: Sharing::Shared(escrow), .. }) => escrow.get_growth_bytes(),
            _ => 0,
        }
    }

    /// Returns whether `action` commutes with every intent on the locked item `key`, which `read_item` reads.
    /// `find_state` returns the state of a holder's intent on `key`.
    pub(super) fn can_share_item<'a>(
        &mut self,
        key: &Key,
        action: &WriteAction,
        read_item: impl FnOnce() -> Option<Item>,
        find_state: impl Fn(AttemptId) -> Option<&'a IntentState>,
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
                let state = find_state(holder.attempt);
                matches!(state, Some(IntentState::Action(action)) if escrow.try_admit(holder.ordinal, action, current))
            });
            lock.sharing = if is_shared { Sharing::Shared(escrow) } else { Sharing::Exclusive };
        }
        matches!(&lock.sharing, Sharing::Shared(escrow) if escrow.can_admit(action, current))
    }

    /// Reserves escrow for the intent that is added next, after [`Self::can_share_item`] returned true.
    pub(crate) fn reserve_share(&mut self, key: &Key, action: &WriteAction, current: Option<&Item>) {
        let Some(ItemLock { sharing: Sharing::Shared(escrow), .. }) = self.locks.get_mut(key) else {
            panic!("key={key:?} is not shared");
        };
        assert!(escrow.try_admit(self.next_ordinal, action, current), "key={key:?} no longer admits the action");
    }

    /// Returns whether the put `action` can follow every intent on the locked item `key`, which `read_item` reads.
    pub(crate) fn can_order_put(
        &self,
        key: &Key,
        action: &WriteAction,
        read_item: impl FnOnce() -> Option<Item>,
    ) -> bool {
        let holders = &self.locks[key].holders;
        let mut cost_bytes = 0;
        let mut is_valid = |item: Option<&Item>| {
            cost_bytes += action.estimate_cost(item);
            cost_bytes <= CHEAP_EVALUATION_BYTES && action.evaluate(item).is_ok()
        };
        holders.len() < MAX_ORDERED_PUT_COUNT
            && holders.iter().all(|holder| holder.is_fully_prepared && holder.staged_item.is_some())
            && is_valid(read_item().as_ref())
            && holders.iter().all(|holder| is_valid(holder.staged_item.as_ref()))
    }

    pub(super) fn mark_fully_prepared(&mut self, attempt: AttemptId, key: &Key) {
        let holders = self.locks.get_mut(key).into_iter().flat_map(|lock| &mut lock.holders);
        holders.filter(|holder| holder.attempt == attempt).for_each(|holder| holder.is_fully_prepared = true);
    }

    pub(super) fn iter_holders(&self, key: &Key) -> impl Iterator<Item = &Holder> {
        self.locks.get(key).into_iter().flat_map(|lock| &lock.holders)
    }

    /// See [`Holder::staged_item`].
    pub(super) fn get_staged_item(&self, attempt: AttemptId, key: &Key) -> Option<Item> {
        self.iter_holders(key).find(|holder| holder.attempt == attempt)?.staged_item.clone()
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

    /// Returns the key of the latest intent in the non-empty `range` that changes its item and can be older than
    /// `ordinal`. It ignores the intents of `own_attempt`.
    pub(crate) fn find_latest_change(
        &mut self,
        range: &KeyRange,
        ordinal: u64,
        own_attempt: Option<AttemptId>,
    ) -> Option<Key> {
        let (table_id, ordinal) = (TableId::from_key(&range.start), ordinal.max(self.import_ordinal));
        let list_keys = || self.locks.keys().filter(|key| TableId::from_key(key) == table_id).cloned().collect();
        let keys = self.sorted_keys.entry(table_id).or_insert_with(list_keys).range::<Key, _>(&range.start..&range.end);
        let holders = keys.flat_map(|key| self.locks[key].holders.iter().map(move |holder| (holder, key)));
        holders
            .filter(|(holder, _)| !holder.is_check && holder.ordinal < ordinal && Some(holder.attempt) != own_attempt)
            .max_by_key(|(holder, _)| holder.ordinal)
            .map(|(_, key)| key.clone())
    }

    pub(super) fn iterate_holder_attempts(&self, key: &Key) -> impl Iterator<Item = AttemptId> {
        self.locks.get(key).into_iter().flat_map(|lock| &lock.holders).map(|holder| holder.attempt)
    }

    pub(super) fn shrink_capacity(&mut self) {
        self.sorted_keys.retain(|_, keys| !keys.is_empty());
        self.locks.shrink_to(2 * self.locks.len() + MIN_LOCK_CAPACITY);
    }
}
