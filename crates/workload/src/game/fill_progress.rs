//! Lets an interrupted fill continue where it stopped.
//!
//! Invariant: a fill's order and items depend only on its shard and its batch size, so positions in that order say which
//! slots are written and what they hold. The final digest includes them, so the verification still finds one that was lost.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::batch_order::order_batches;
use super::inventory::Inventory;
use super::record::SlotState;

/// Limits `later_batches` to 44 KB of text. That many batches of 25 have 13 GB.
const MAX_LATER_BATCH_COUNT: usize = 1 << 18;

/// The slots of [`order_fill`] that are acknowledged.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct FillProgress {
    batch_size: u8,
    /// The length of the acknowledged prefix.
    slot_count: usize,
    /// A bitmap in base64, with a set bit for each batch after that prefix that is completely acknowledged.
    #[serde(default)]
    later_batches: String,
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
    /// Returns whether a fill has stored this progress, which it does only after it has written its accounts.
    pub fn has_started(&self) -> bool {
        self.batch_size > 0
    }

    /// Gives the empty `inventory` the items that were written. The fill must have started.
    pub fn restore_slots(&self, inventory: &mut Inventory) {
        let order = order_fill(inventory, self.batch_size);
        let (prefix, later_slots) = order.split_at(self.slot_count.min(order.len()));
        let bitmap = BASE64_STANDARD.decode(&self.later_batches).unwrap_or_default();
        let flags = bitmap.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
        let batches = later_slots.chunks(self.batch_size.into()).zip(flags);
        let written_slots = batches.filter(|&(_, is_written)| is_written).flat_map(|(batch, _)| batch);
        for &slot_index in prefix.iter().chain(written_slots) {
            let item_id = compute_fill_item_id(inventory, slot_index);
            inventory.set_state(slot_index, SlotState { item_id, version: 1, key_suffix: 0 });
        }
    }
}

/// Follows the acknowledged slots of a running fill.
pub(crate) struct FillCursor {
    order: Vec<usize>,
    batch_size: u8,
    /// Whether each batch of `order` is known to be acknowledged.
    written_flags: Vec<bool>,
    /// The index of the first batch that is not.
    first_batch_index: usize,
}

impl FillCursor {
    pub fn new(inventory: &Inventory, batch_size: u8) -> Self {
        let order = order_fill(inventory, batch_size);
        let written_flags = vec![false; order.len().div_ceil(batch_size.into())];
        Self { order, batch_size, written_flags, first_batch_index: 0 }
    }

    pub fn measure_progress(&mut self, inventory: &Inventory) -> FillProgress {
        let batch_size = usize::from(self.batch_size);
        let mut bitmap = Vec::new();
        for (index, batch) in self.order.chunks(batch_size).enumerate().skip(self.first_batch_index) {
            let offset = index - self.first_batch_index;
            if offset == MAX_LATER_BATCH_COUNT {
                break;
            }
            let is_written = &mut self.written_flags[index];
            *is_written = *is_written || batch.iter().all(|&slot_index| !inventory.get_state(slot_index).is_empty());
            if *is_written && offset == 0 {
                self.first_batch_index += 1;
            } else if *is_written {
                bitmap.resize(offset / 8 + 1, 0_u8);
                bitmap[offset / 8] |= 1 << (offset % 8);
            }
        }
        FillProgress {
            batch_size: self.batch_size,
            slot_count: self.order.len().min(self.first_batch_index * batch_size),
            later_batches: BASE64_STANDARD.encode(bitmap),
        }
    }
}
