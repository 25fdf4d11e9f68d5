//! Judges the slots of a shard that stopped without knowing which of its planned writes had applied.
//!
//! Invariant: a write is sent only after the earlier writes to its slots have applied. So the applied writes form a
//! prefix of each slot's history, and each transaction is in the prefixes of all of its slots or of none.

use anyhow::{Context as _, Result};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::inventory::Inventory;
use super::planner::WritePlan;
use super::record::SlotState;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct SlotChange {
    slot_index: usize,
    old_state: SlotState,
    new_state: SlotState,
}

/// The slot changes of one request that may or may not have applied.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct OpenWrite(Vec<SlotChange>);

impl OpenWrite {
    pub fn from_plan(plan: &WritePlan) -> Self {
        let changes = plan.slots.iter().map(|write| SlotChange {
            slot_index: write.slot_index,
            old_state: write.old_state,
            new_state: write.new_state,
        });
        Self(changes.collect())
    }

    /// Returns whether the shard that knows `inventory` has yet to see this write apply.
    pub fn is_open(&self, inventory: &Inventory) -> bool {
        self.0.iter().any(|change| inventory.get_state(change.slot_index).version < change.new_state.version)
    }
}

/// The states of one slot. `write_indexes[i]` leads from `states[i]` to the next one.
struct SlotHistory {
    states: Vec<SlotState>,
    write_indexes: Vec<usize>,
}

/// Returns `stored` as it was before `writes`, which are in the order of their planning. Fails if no valid subset of
/// `writes` leads to `stored`.
pub(super) fn undo_open_writes(stored: &Inventory, writes: &[OpenWrite]) -> Result<Inventory> {
    let histories = build_histories(writes);
    // An empty slot has no version and can match several states, so this finds the least set of applied writes.
    let mut applied_flags = vec![false; writes.len()];
    let mut unchecked_slots: Vec<usize> = histories.keys().copied().collect();
    while let Some(slot_index) = unchecked_slots.pop() {
        let SlotHistory { states, write_indexes } = &histories[&slot_index];
        let observed = stored.get_state(slot_index);
        let min_count = write_indexes.iter().rposition(|&index| applied_flags[index]).map_or(0, |index| index + 1);
        let applied_count = (min_count..states.len()).find(|&count| states[count].has_same_content(observed));
        let applied_count = applied_count.with_context(|| {
            let key = stored.get_key(slot_index);
            let expected_states = &states[min_count..];
            format!("partial transaction or lost write: {key:?} has {observed:?}; expected one of {expected_states:?}")
        })?;
        for &write_index in &write_indexes[..applied_count] {
            if !std::mem::replace(&mut applied_flags[write_index], true) {
                unchecked_slots.extend(writes[write_index].0.iter().map(|change| change.slot_index));
            }
        }
    }
    let mut original = stored.clone();
    for (slot_index, history) in histories {
        original.set_state(slot_index, history.states[0]);
    }
    Ok(original)
}

fn build_histories(writes: &[OpenWrite]) -> FxHashMap<usize, SlotHistory> {
    let mut histories = FxHashMap::default();
    for (write_index, write) in writes.iter().enumerate() {
        for change in &write.0 {
            let create_history = || SlotHistory { states: vec![change.old_state], write_indexes: Vec::new() };
            let history = histories.entry(change.slot_index).or_insert_with(create_history);
            history.states.push(change.new_state);
            history.write_indexes.push(write_index);
        }
    }
    histories
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::super::population::{Population, Shard};
    use super::*;

    const SLOT_COUNT: usize = 4;
    const WRITE_COUNT: usize = 6;

    fn create_inventory(states: [SlotState; SLOT_COUNT]) -> Inventory {
        let population = Population { player_count: 1, slots_per_player: SLOT_COUNT as u32, ..Population::default() };
        let mut inventory = Inventory::new(&Arc::new(population), Shard { index: 0, count: 1 });
        states.into_iter().enumerate().for_each(|(slot_index, state)| inventory.set_state(slot_index, state));
        inventory
    }

    /// Applies the writes whose bits are set in `mask`, unless one of them lacks an earlier write.
    fn apply_subset(mut states: [SlotState; SLOT_COUNT], writes: &[OpenWrite], mask: usize) -> Option<Inventory> {
        let selected_writes = writes.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        for change in selected_writes.flat_map(|(_, write)| &write.0) {
            if std::mem::replace(&mut states[change.slot_index], change.new_state) != change.old_state {
                return None;
            }
        }
        Some(create_inventory(states))
    }

    #[test]
    fn test_exactly_the_reachable_states_are_accepted() {
        let initial_states = [1, 2, 3, 0].map(|item_id| SlotState { item_id, version: 1, key_suffix: 0 });
        let initial_digest = create_inventory(initial_states).compute_digest();
        let mut verdict_counts = [0; 2];
        for seed in 0..2000 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut histories = initial_states.map(|state| vec![state]);
            let mut writes = Vec::new();
            for _ in 0..WRITE_COUNT {
                let change_count = rng.usize(1..=2);
                let changes = rng.choose_multiple(0..SLOT_COUNT, change_count).into_iter().map(|slot_index| {
                    let old_state = *histories[slot_index].last().unwrap();
                    let new_state = SlotState { item_id: rng.u64(..3), version: old_state.version + 1, key_suffix: 0 };
                    histories[slot_index].push(new_state);
                    SlotChange { slot_index, old_state, new_state }
                });
                writes.push(OpenWrite(changes.collect()));
            }
            // An index past the end stands for a lost item.
            let stored = histories.map(|states| states.get(rng.usize(..=states.len())).copied().unwrap_or_default());
            let stored = create_inventory(stored);
            let mut reachable = (0..1 << WRITE_COUNT).filter_map(|mask| apply_subset(initial_states, &writes, mask));
            let is_reachable = reachable.any(|inventory| inventory.compute_digest() == stored.compute_digest());
            let is_accepted =
                undo_open_writes(&stored, &writes).is_ok_and(|original| original.compute_digest() == initial_digest);
            assert_eq!(is_accepted, is_reachable, "seed={seed}");
            verdict_counts[usize::from(is_accepted)] += 1;
        }
        assert!(verdict_counts.iter().all(|&count| count > 100), "verdict_counts={verdict_counts:?}");
    }
}
