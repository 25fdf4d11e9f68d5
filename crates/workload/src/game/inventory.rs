//! What one shard knows about its inventory slots.
//!
//! Invariant: a slot has at most one write in flight or in doubt, and only this shard writes it. The stored content is
//! therefore the known state or that write's result, a condition on it is never stale, and every read can be verified.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use super::key::{Holder, Key};
use super::population::{Population, Shard};
use super::record::SlotState;

/// How the slots of a viral guild bank are named.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ViralKeys {
    pub run_id: u64,
    pub is_ascending: bool,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    state: SlotState,
    /// The item that the pending write stores as the next version, and the suffix of its key.
    pending_item_id: u64,
    pending_key_suffix: u64,
    is_pending: bool,
    /// The highest version that was acknowledged or read.
    visible_version: u32,
    /// The highest acknowledged version at which the slot was empty.
    last_empty_version: Option<u32>,
}

impl Slot {
    fn get_pending_state(&self) -> Option<SlotState> {
        self.is_pending.then_some(SlotState {
            item_id: self.pending_item_id,
            version: self.state.version + 1,
            key_suffix: self.pending_key_suffix,
        })
    }
}

/// What a read of `key` knew about its slot when it started.
#[derive(Clone, Copy)]
pub(crate) struct ReadStart {
    pub key: Key,
    slot_index: usize,
    state: SlotState,
    visible_version: u32,
}

impl ReadStart {
    /// Returns the start of a read of another `key` of the same slot.
    pub fn with_key(self, key: Key) -> Self {
        Self { key, ..self }
    }
}

/// The players' slots, followed by those of the viral guild bank.
#[derive(Clone)]
pub(crate) struct Inventory {
    pub population: Arc<Population>,
    pub shard: Shard,
    pub viral_keys: ViralKeys,
    pub player_slot_count: usize,
    /// Whether `--fill-deadline` has left slots unwritten.
    pub is_partial: bool,
    slots: Vec<Slot>,
}

impl Inventory {
    /// Creates an inventory whose slots are all empty.
    pub fn new(population: &Arc<Population>, shard: Shard) -> Self {
        let player_slot_count = population.count_shard_slots(shard, population.player_count);
        let slots = vec![Slot { last_empty_version: Some(0), ..Slot::default() }; player_slot_count];
        Self {
            population: population.clone(),
            shard,
            viral_keys: ViralKeys::default(),
            player_slot_count,
            is_partial: false,
            slots,
        }
    }

    pub fn get_slot_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_viral_slot_count(&self) -> usize {
        self.slots.len() - self.player_slot_count
    }

    /// Adds empty slots to the viral guild bank, or forgets its last ones.
    pub fn set_viral_slot_count(&mut self, count: usize) {
        self.slots.resize(self.player_slot_count + count, Slot { last_empty_version: Some(0), ..Slot::default() });
    }

    /// Returns the key of the slot's item, or of its last item if it is empty.
    pub fn get_key(&self, slot_index: usize) -> Key {
        let Some(viral_index) = slot_index.checked_sub(self.player_slot_count) else {
            let suffix = self.slots[slot_index].state.key_suffix;
            return Key {
                suffix,
                ..self.population.get_slot_key(self.population.get_slot_position(self.shard, slot_index))
            };
        };
        let position = self.shard.get_position(viral_index);
        // Reversing the bits spreads consecutive positions evenly over the sort keys.
        let number = if self.viral_keys.is_ascending { position } else { position.reverse_bits() };
        Key { holder: Holder::ViralGuild(self.viral_keys.run_id), slot_number: Some(number), suffix: 0 }
    }

    pub fn get_player_slots(&self, player: u32) -> Range<usize> {
        self.population.count_shard_slots(self.shard, player)..self.population.count_shard_slots(self.shard, player + 1)
    }

    pub fn get_state(&self, slot_index: usize) -> SlotState {
        self.slots[slot_index].state
    }

    pub fn list_states(&self) -> impl Iterator<Item = SlotState> {
        self.slots.iter().map(|slot| slot.state)
    }

    pub fn count_items(&self) -> usize {
        self.list_states().filter(|state| !state.is_empty()).count()
    }

    /// Returns whether the slot is in `state` and has no pending write.
    pub fn is_settled_at(&self, slot_index: usize, state: SlotState) -> bool {
        self.slots[slot_index].state == state && !self.slots[slot_index].is_pending
    }

    pub fn has_pending_write(&self) -> bool {
        self.slots.iter().any(|slot| slot.is_pending)
    }

    /// Adopts the content that a read returned, while nothing writes the slot.
    pub fn set_state(&mut self, slot_index: usize, state: SlotState) {
        let last_empty_version = state.is_empty().then_some(state.version);
        self.slots[slot_index] = Slot { state, visible_version: state.version, last_empty_version, ..Slot::default() };
    }

    /// Returns whether the slot has an item and no pending write.
    pub fn has_available_item(&self, slot_index: usize) -> bool {
        !self.slots[slot_index].state.is_empty() && !self.slots[slot_index].is_pending
    }

    /// Starts a write that stores `item_id`, or empties the slot if that is zero. Returns the resulting state.
    pub fn begin_write(&mut self, slot_index: usize, item_id: u64, key_suffix: u64) -> SlotState {
        let slot = &mut self.slots[slot_index];
        assert!(!slot.is_pending, "slot_index={slot_index} already has a pending write");
        slot.pending_item_id = item_id;
        slot.pending_key_suffix = key_suffix;
        slot.is_pending = true;
        SlotState { item_id, version: slot.state.version + 1, key_suffix }
    }

    /// Ends the pending write.
    pub fn end_write(&mut self, slot_index: usize, is_applied: bool) -> Result<()> {
        let slot = &mut self.slots[slot_index];
        if is_applied {
            slot.state = slot.get_pending_state().expect("only a pending write can be applied");
            if slot.state.is_empty() {
                slot.last_empty_version = Some(slot.state.version);
            }
        }
        slot.is_pending = false;
        let is_consistent = std::mem::replace(&mut slot.visible_version, slot.state.version) <= slot.state.version;
        ensure!(is_consistent, "dirty read: a write to {:?} was read but not applied", self.get_key(slot_index));
        Ok(())
    }

    pub fn begin_read(&self, slot_index: usize) -> ReadStart {
        ReadStart {
            key: self.get_key(slot_index),
            slot_index,
            state: self.get_state(slot_index),
            visible_version: self.slots[slot_index].visible_version,
        }
    }

    /// Checks that the slot held `observed` at some time since `start`. An empty `observed` means no item at
    /// `start.key`.
    pub fn check_read(&mut self, start: ReadStart, observed: SlotState) -> Result<()> {
        let slot = self.slots[start.slot_index];
        let pending = slot.get_pending_state();
        let current = self.get_state(start.slot_index);
        let version = if observed.is_empty() {
            let known_states = [start.state, current].into_iter().chain(pending);
            let absent_states = known_states.filter(|state| state.is_empty() || state.key_suffix != start.key.suffix);
            let absent_versions = absent_states.map(|state| state.version).chain(slot.last_empty_version);
            absent_versions.filter(|&version| version >= start.visible_version).min()
        } else {
            // The items of versions between the start and now are not remembered; their content was checked.
            let is_intermediate = start.state.version < observed.version && observed.version < current.version;
            let is_known = observed == start.state || observed == current || Some(observed) == pending;
            Some(observed.version).filter(|&version| (is_known || is_intermediate) && version >= start.visible_version)
        };
        ensure!(
            version.is_some(),
            "stale read or lost write: {:?} returned {observed:?}; expected at least version={}, current={current:?}",
            start.key,
            start.visible_version
        );
        self.slots[start.slot_index].visible_version = slot.visible_version.max(version.unwrap_or_default());
        Ok(())
    }

    /// Returns a hash of all items and their slots, without the pending writes.
    pub fn compute_digest(&self) -> u64 {
        let mut hasher = Xxh3::new();
        for slot in &self.slots {
            let state = if slot.state.is_empty() { SlotState::default() } else { slot.state };
            hasher.update(&(state.item_id ^ state.key_suffix).to_le_bytes());
            hasher.update(&state.version.to_le_bytes());
        }
        hasher.digest()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EMPTY: SlotState = SlotState { item_id: 0, version: 0, key_suffix: 0 };
    const ORIGINAL: SlotState = SlotState { item_id: 5, version: 1, key_suffix: 0 };

    fn create_inventory(shard: Shard) -> Inventory {
        Inventory::new(&Arc::new(Population { player_count: 9, slots_per_player: 75, ..Population::default() }), shard)
    }

    fn create_occupied_slot() -> Inventory {
        let mut inventory = create_inventory(Shard { index: 0, count: 1 });
        inventory.set_state(0, ORIGINAL);
        inventory
    }

    #[test]
    fn test_shards_partition_the_slots() {
        let mut keys = rustc_hash::FxHashSet::default();
        for inventory in (0..100).map(|index| create_inventory(Shard { index, count: 100 })) {
            for player in 0..9 {
                for key in inventory.get_player_slots(player).map(|slot_index| inventory.get_key(slot_index)) {
                    assert!(key.holder == Holder::Player(player) && keys.insert(key), "key={key:?}");
                }
            }
        }
        assert_eq!(keys.len(), 9 * 75);
    }

    #[test]
    fn test_shards_partition_shared_and_exclusive_players() {
        let mut population = Population { player_count: 45, slots_per_player: 75, ..Population::default() };
        population.max_shared_player_count = Some(9);
        let population = Arc::new(population);
        let mut keys = rustc_hash::FxHashSet::default();
        for shard in (0..7).map(|index| Shard { index, count: 7 }) {
            let inventory = Inventory::new(&population, shard);
            for player in 0..45 {
                let slots = inventory.get_player_slots(player);
                let expected_counts = if player < 9 { [10, 11] } else { [0, 75] };
                assert!(expected_counts.contains(&slots.len()), "player={player}, slots={slots:?}");
                for slot_index in slots {
                    let key = inventory.get_key(slot_index);
                    assert!(key.holder == Holder::Player(player) && keys.insert(key), "key={key:?}");
                }
            }
            // Each slot is sampled in place of one slot of every shard, except in the two incomplete rounds.
            let mut sample_counts = vec![0; inventory.get_slot_count() + 75];
            for position in 0..population.get_slot_count() {
                sample_counts[population.find_nearest_slot(shard, position)] += 1;
            }
            let uneven_count = sample_counts[..inventory.get_slot_count()].iter().filter(|&&count| count != 7).count();
            assert!(uneven_count <= 76, "shard={shard:?}, uneven_count={uneven_count}");
        }
        assert_eq!(keys.len(), 45 * 75);
    }

    #[test]
    fn test_concurrent_read_may_return_either_state_but_later_read_may_not() {
        for new_item_id in [0, 6] {
            let mut inventory = create_occupied_slot();
            let early_start = inventory.begin_read(0);
            let written = inventory.begin_write(0, new_item_id, 0);
            let observed = if written.is_empty() { EMPTY } else { written };
            assert!(inventory.check_read(early_start, observed).is_ok());
            assert!(inventory.check_read(inventory.begin_read(0), ORIGINAL).is_err());
            inventory.end_write(0, true).unwrap();
            assert!(inventory.check_read(early_start, ORIGINAL).is_ok());
            assert!(inventory.check_read(inventory.begin_read(0), observed).is_ok());
        }
    }

    #[test]
    fn test_replaced_key_is_absent_and_new_key_is_present() {
        let mut inventory = create_occupied_slot();
        let old_key_start = inventory.begin_read(0);
        let written = inventory.begin_write(0, 6, 77);
        assert!(inventory.check_read(old_key_start, EMPTY).is_ok());
        assert!(inventory.check_read(inventory.begin_read(0), ORIGINAL).is_err());
        inventory.end_write(0, true).unwrap();
        let new_key_start = inventory.begin_read(0);
        assert_eq!(new_key_start.key.suffix, 77);
        assert!(inventory.check_read(old_key_start, EMPTY).is_ok());
        assert!(inventory.check_read(new_key_start, written).is_ok());
        assert!(inventory.check_read(new_key_start, EMPTY).is_err());
        assert!(inventory.check_read(new_key_start, ORIGINAL).is_err());
    }

    #[test]
    fn test_unwritten_and_refused_states_are_violations() {
        let mut inventory = create_occupied_slot();
        for observed in [EMPTY, SlotState { item_id: 6, ..ORIGINAL }, SlotState { version: 2, ..ORIGINAL }] {
            assert!(inventory.check_read(inventory.begin_read(0), observed).is_err(), "observed={observed:?}");
        }
        let written = inventory.begin_write(0, 6, 0);
        inventory.check_read(inventory.begin_read(0), written).unwrap();
        assert!(inventory.end_write(0, false).is_err());
    }
}
