//! Lets an interrupted fill continue where it stopped.
//!
//! Invariant: a fill's order and items depend only on its shard and its batch size, so a count says which slots are
//! written and what they hold. The final digest includes them, so the verification still finds one that was lost.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::batch_order::order_batches;
use super::inventory::Inventory;
use super::record::SlotState;

/// The first `slot_count` slots of [`order_fill`] are acknowledged.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct FillProgress {
    batch_size: u8,
    slot_count: usize,
}

pub(super) fn compute_fill_item_id(inventory: &Inventory, slot_index: usize) -> u64 {
    xxh3_64(&inventory.population.get_slot_position(inventory.shard, slot_index).to_le_bytes()).max(1)
}

/// Returns the indexes of the players' slots in the order in which a fill writes them.
pub(super) fn order_fill(inventory: &Inventory, batch_size: u8) -> Vec<usize> {
    let Inventory { population, shard, player_slot_count, .. } = inventory;
    order_batches(population, *player_slot_count, batch_size.into(), shard.index, |index| inventory.get_key(index))
}

impl FillProgress {
    /// Gives the empty `inventory` the items that were written, and returns their number.
    pub fn restore_slots(self, inventory: &mut Inventory) -> usize {
        if self.slot_count > 0 {
            for slot_index in order_fill(inventory, self.batch_size).into_iter().take(self.slot_count) {
                let item_id = compute_fill_item_id(inventory, slot_index);
                inventory.set_state(slot_index, SlotState { item_id, version: 1, key_suffix: 0 });
            }
        }
        self.slot_count
    }
}

/// Follows the acknowledged slots of a running fill.
pub(crate) struct FillCursor {
    order: Vec<usize>,
    progress: FillProgress,
}

impl FillCursor {
    pub fn new(inventory: &Inventory, batch_size: u8) -> Self {
        Self { order: order_fill(inventory, batch_size), progress: FillProgress { batch_size, slot_count: 0 } }
    }

    pub fn measure_progress(&mut self, inventory: &Inventory) -> FillProgress {
        let later_slots = self.order[self.progress.slot_count..].iter();
        self.progress.slot_count += later_slots.take_while(|&&index| !inventory.get_state(index).is_empty()).count();
        self.progress
    }
}
