//! Turns an action into the slots and accounts that it writes.
//!
//! Invariant: a plan conserves currency and never copies an item: it moves it, or replaces it with a new one. Emptied
//! slots are refilled first, so inventories keep their size and new items follow the players' popularity.
//!
//! With `new-keys`, an item that enters a slot gets a new sort key, so replacing an item takes a delete and a put. The
//! actions are adjusted to keep their numbers of item writes.

use std::collections::VecDeque;

use anyhow::Result;
use fastrand::Rng;
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::fill_progress::{compute_fill_item_id, order_fill};
use super::inventory::Inventory;
use super::key::{Holder, Key};
use super::mix::Action;
use super::record::SlotState;
use super::zipf::Popularity;
use crate::arguments::{BenchArguments, Workload};
use crate::report::RequestClass;

/// With this many empty slots, a craft replaces its ingredient instead of deleting it.
const MAX_EMPTY_SLOT_COUNT: usize = 16;
/// The same for `new-keys`, where each put in flight needs an empty slot.
const MAX_EMPTY_SLOT_COUNT_WITH_NEW_KEYS: usize = 48;
const MAX_SAMPLE_COUNT: usize = 200;
/// The most batches of a fill that repeat failed writes at once, unless a quarter of its concurrency is more. Without a
/// limit, all its requests would soon wait for the slowest group.
const MAX_REPEATED_BATCH_COUNT: usize = 4;
/// A fill with a deadline writes this many parts of its slots in order of popularity.
const POPULARITY_TIER_COUNT: usize = 32;
const MAX_PRICE: i64 = 100;
/// Withdrawals are a ninth as frequent as deposits and six times as large, so the market's balance grows slowly.
const MAX_WITHDRAWAL: i64 = 600;
const VIRAL_UPDATE_PERCENT: u32 = 30;

/// A write to one slot, on the condition that it is in `old_state`. `key` has the suffix of `new_state`.
#[derive(Clone, Copy)]
pub(crate) struct SlotWrite {
    pub slot_index: usize,
    pub key: Key,
    pub old_state: SlotState,
    pub new_state: SlotState,
}

impl SlotWrite {
    /// Returns one write for each key: a delete and a put if the slot's item is replaced under a new key.
    fn split_by_key(self) -> impl Iterator<Item = Self> + Clone {
        let old_key = Key { suffix: self.old_state.key_suffix, ..self.key };
        if self.old_state.is_empty() || old_key == self.key {
            return std::iter::once(self).chain(None);
        }
        let delete = Self { key: old_key, new_state: SlotState::default(), ..self };
        std::iter::once(delete).chain(Some(Self { old_state: SlotState::default(), ..self }))
    }
}

/// Adds `amount` to an account; a debit has the condition that the balance suffices.
pub(crate) struct AccountWrite {
    pub holder: Holder,
    pub amount: i64,
}

/// One write request. Its actions are those of `list_item_writes` followed by the account writes.
pub(crate) struct WritePlan {
    pub class: RequestClass,
    /// Whether the slot writes are unconditional puts of the bulk fill.
    pub is_fill: bool,
    pub slots: SmallVec<[SlotWrite; 6]>,
    pub accounts: SmallVec<[AccountWrite; 2]>,
}

impl WritePlan {
    /// Returns the writes of `slots`, one for each key.
    pub fn list_item_writes(&self) -> impl Iterator<Item = SlotWrite> + Clone {
        self.slots.iter().flat_map(|write| write.split_by_key())
    }

    pub fn count_item_writes(&self) -> usize {
        self.list_item_writes().count() + self.accounts.len()
    }

    fn add_transfer(&mut self, payer: Holder, payee: Holder, amount: i64) {
        self.accounts.extend([AccountWrite { holder: payer, amount: -amount }, AccountWrite { holder: payee, amount }]);
    }
}

/// What a planner writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WriteMode {
    /// Every slot once, with an item that depends only on the slot, so that two fills of one shard agree.
    Fill,
    /// Every slot once, with a new item.
    Load,
    Game,
    GameWithNewKeys,
}

impl WriteMode {
    pub fn for_run(arguments: &BenchArguments) -> Self {
        match arguments.workload {
            Workload::Load => Self::Load,
            _ if arguments.uses_new_keys() => Self::GameWithNewKeys,
            _ => Self::Game,
        }
    }
}

pub(crate) struct Planner {
    pub inventory: Inventory,
    pub popularity: Popularity,
    pub rng: Rng,
    /// Slots whose items are not to be chosen.
    pub excluded_slots: FxHashSet<usize>,
    /// The players' slots that are empty and have no pending write, oldest first. A fill lists only its failed writes.
    empty_slots: VecDeque<usize>,
    /// The slots that the bulk fill has yet to write.
    unfilled_slots: std::vec::IntoIter<usize>,
    /// The first slot of each pending batch of a fill that repeats failed writes.
    repeated_slots: FxHashSet<usize>,
    max_repeated_batch_count: usize,
    /// New slots get at least every second batch of a fill, since quick failures never reach the limit of pending ones.
    is_last_batch_repeated: bool,
    /// For a fill, the number of slots that have their item.
    filled_slot_count: usize,
    batch_size: usize,
    mode: WriteMode,
}

impl Planner {
    /// `batch_size` applies to the modes that write every slot.
    pub fn new(inventory: Inventory, popularity: Popularity, mode: WriteMode, batch_size: u8) -> Self {
        let all_slots = 0..inventory.player_slot_count;
        let (empty_slots, unfilled_slots) = match mode {
            WriteMode::Fill => {
                let mut slots = order_fill(&inventory, batch_size);
                slots.retain(|&slot_index| inventory.get_state(slot_index).is_empty());
                (VecDeque::new(), slots)
            }
            WriteMode::Load => (VecDeque::new(), all_slots.collect()),
            _ => {
                // Refilling the slots that a fill has left would send every new item to cold players and slow groups.
                let should_refill = |state: SlotState| state.is_empty() && (state.version > 0 || !inventory.is_partial);
                (all_slots.filter(|&index| should_refill(inventory.get_state(index))).collect(), Vec::new())
            }
        };
        Self {
            filled_slot_count: inventory.player_slot_count - unfilled_slots.len(),
            inventory,
            popularity,
            rng: Rng::new(),
            excluded_slots: FxHashSet::default(),
            empty_slots,
            unfilled_slots: unfilled_slots.into_iter(),
            repeated_slots: FxHashSet::default(),
            max_repeated_batch_count: MAX_REPEATED_BATCH_COUNT,
            is_last_batch_repeated: false,
            batch_size: batch_size.into(),
            mode,
        }
    }

    pub fn set_fill_concurrency(&mut self, concurrency: u32) {
        self.max_repeated_batch_count = MAX_REPEATED_BATCH_COUNT.max(concurrency as usize / 4);
    }

    /// Orders the remaining batches of a fill, so that one that ends early leaves the least popular players empty.
    pub fn sort_fill_by_popularity(&mut self) {
        let slots = self.unfilled_slots.as_slice();
        let mut batches: Vec<&[usize]> = slots.chunks(self.batch_size).collect();
        let compute_tier = |batch: &&[usize]| batch[0] * POPULARITY_TIER_COUNT / self.inventory.player_slot_count;
        batches[..slots.len() / self.batch_size].sort_by_key(compute_tier);
        self.unfilled_slots = batches.concat().into_iter();
    }

    pub fn get_filled_slot_count(&self) -> usize {
        self.filled_slot_count
    }

    /// Returns the number of slots for which the bulk fill has no write applied or pending.
    pub fn count_unfilled_slots(&self) -> usize {
        self.unfilled_slots.len() + self.empty_slots.len()
    }

    /// Returns whether a write with an unknown outcome can simply be sent again.
    pub fn is_idempotent(&self) -> bool {
        self.mode == WriteMode::Fill
    }

    pub fn sample_player(&mut self) -> u32 {
        self.popularity.sample_player(&mut self.rng)
    }

    /// Samples a slot of any shard by popularity, and returns the corresponding slot of this shard.
    pub fn sample_slot(&mut self) -> usize {
        let player = self.sample_player();
        let position = self.rng.u64(self.inventory.population.get_player_positions(player));
        let Inventory { population, shard, player_slot_count, .. } = &self.inventory;
        population.find_nearest_slot(*shard, position).min(player_slot_count - 1)
    }

    /// Plans `action` and marks its slots as pending. Returns `None` if too few slots are available.
    pub fn plan_write(&mut self, action: Action) -> Option<WritePlan> {
        let slots = SmallVec::new();
        let accounts = SmallVec::new();
        let mut plan = WritePlan { class: RequestClass::TransactWrite, is_fill: false, slots, accounts };
        if self.add_action(&mut plan, action).is_some() {
            return Some(plan);
        }
        for write in &plan.slots {
            self.end_write(write, false).expect("no read can have seen a write that was never sent");
        }
        None
    }

    /// Ends a planned write.
    pub fn end_write(&mut self, write: &SlotWrite, is_applied: bool) -> Result<()> {
        self.repeated_slots.remove(&write.slot_index);
        self.filled_slot_count += usize::from(is_applied);
        let state = if is_applied { write.new_state } else { write.old_state };
        if state.is_empty() && write.slot_index < self.inventory.player_slot_count {
            self.empty_slots.push_back(write.slot_index);
        }
        self.inventory.end_write(write.slot_index, is_applied)
    }

    fn add_action(&mut self, plan: &mut WritePlan, action: Action) -> Option<()> {
        let price = self.rng.i64(1..=MAX_PRICE);
        match action {
            Action::UpdateItem => {
                plan.class = RequestClass::UpdateItem;
                let slot_index = self.find_item(None)?;
                self.add_update(plan, slot_index);
            }
            Action::PutItem if self.lacks_empty_slot() => self.add_action(plan, Action::DeleteItem)?,
            Action::PutItem => {
                plan.class = RequestClass::PutItem;
                let slot_index = self.take_destination()?;
                self.add_new_item(plan, slot_index);
            }
            Action::DeleteItem => {
                plan.class = RequestClass::DeleteItem;
                let slot_index = self.find_item(None)?;
                self.add_slot_write(plan, slot_index, 0);
            }
            Action::Deposit => {
                let player = self.sample_player();
                plan.add_transfer(Holder::Player(player), self.inventory.population.get_guild(player), price);
            }
            Action::Gift => _ = self.add_exchange(plan, true)?,
            Action::Craft => _ = self.add_craft(plan)?,
            Action::GuildCraft => {
                let player = self.add_craft(plan)?;
                plan.add_transfer(Holder::Player(player), self.inventory.population.get_guild(player), price);
            }
            Action::Sale | Action::Barter => {
                let (seller, mut buyer) = self.add_exchange(plan, true)?;
                if buyer == seller {
                    buyer = (seller + 1) % self.inventory.population.player_count;
                }
                plan.add_transfer(Holder::Player(buyer), Holder::Player(seller), price);
                if action == Action::Barter {
                    self.add_exchange(plan, false)?;
                    if !self.uses_new_keys() {
                        self.add_exchange(plan, false)?;
                    }
                }
            }
            Action::MarketDeposit => plan.add_transfer(Holder::Player(self.sample_player()), Holder::Market, price),
            Action::MarketWithdrawal => {
                plan.add_transfer(
                    Holder::Market,
                    Holder::Player(self.sample_player()),
                    self.rng.i64(1..=MAX_WITHDRAWAL),
                );
            }
            Action::MarketIncrement => {
                plan.class = RequestClass::UpdateItem;
                plan.accounts.push(AccountWrite { holder: Holder::Market, amount: 0 });
            }
            Action::ViralWrite => self.add_viral_write(plan),
            Action::Fill => self.add_fill_batch(plan)?,
            Action::GetItem | Action::QueryInventory | Action::FindOwner | Action::ViewTrade | Action::MarketRead => {
                unreachable!("action={action:?} is a read")
            }
        }
        Some(())
    }

    fn uses_new_keys(&self) -> bool {
        self.mode == WriteMode::GameWithNewKeys
    }

    fn has_available_item(&self, slot_index: usize) -> bool {
        self.inventory.has_available_item(slot_index) && !self.excluded_slots.contains(&slot_index)
    }

    /// Returns whether a put has no slot for its new key. It then becomes a delete, which adds to the empty slots.
    fn lacks_empty_slot(&self) -> bool {
        self.uses_new_keys() && self.empty_slots.is_empty()
    }

    /// Swaps the contents of two slots, which is a move if the second is empty. Returns their players.
    fn add_exchange(&mut self, plan: &mut WritePlan, prefers_move: bool) -> Option<(u32, u32)> {
        let source = self.find_item(None)?;
        let should_delete = prefers_move && self.lacks_empty_slot();
        let empty_slot = self.empty_slots.pop_front_if(|_| prefers_move);
        let destination = empty_slot.or_else(|| self.find_item(Some(source)))?;
        let get_item_id = |index| if should_delete { 0 } else { self.inventory.get_state(index).item_id };
        let [source_id, destination_id] = [source, destination].map(get_item_id);
        let source_player = self.add_slot_write(plan, source, destination_id).get_player()?;
        Some((source_player, self.add_slot_write(plan, destination, source_id).get_player()?))
    }

    /// Returns the player who crafts.
    fn add_craft(&mut self, plan: &mut WritePlan) -> Option<u32> {
        let product = self.find_item(None)?;
        let player = self.add_new_item(plan, product).get_player()?;
        if !self.uses_new_keys() {
            let tool = self.find_player_item(player)?;
            self.add_update(plan, tool);
        }
        let ingredient = self.find_player_item(player)?;
        let max_count = if self.uses_new_keys() { MAX_EMPTY_SLOT_COUNT_WITH_NEW_KEYS } else { MAX_EMPTY_SLOT_COUNT };
        if self.empty_slots.len() < max_count {
            self.add_slot_write(plan, ingredient, 0);
        } else if self.uses_new_keys() {
            self.add_update(plan, ingredient);
        } else {
            self.add_new_item(plan, ingredient);
        }
        Some(player)
    }

    fn add_viral_write(&mut self, plan: &mut WritePlan) {
        plan.class = RequestClass::ViralWrite;
        let is_update = !self.inventory.viral_keys.is_ascending && self.rng.u32(..100) < VIRAL_UPDATE_PERCENT;
        let existing_slot = self.rng.choice(self.inventory.player_slot_count..self.inventory.get_slot_count());
        match existing_slot.filter(|&index| is_update && self.has_available_item(index)) {
            Some(slot_index) => self.add_update(plan, slot_index),
            None => {
                let slot_index = self.inventory.get_slot_count();
                self.inventory.set_viral_slot_count(self.inventory.get_viral_slot_count() + 1);
                self.add_new_item(plan, slot_index);
            }
        }
    }

    fn add_fill_batch(&mut self, plan: &mut WritePlan) -> Option<()> {
        plan.class = if self.batch_size == 1 { RequestClass::PutItem } else { RequestClass::BatchWrite };
        plan.is_fill = true;
        let should_repeat = self.mode != WriteMode::Fill
            || (self.repeated_slots.len() < self.max_repeated_batch_count && !self.is_last_batch_repeated)
            || self.unfilled_slots.len() == 0;
        let repeated_count = if should_repeat { self.empty_slots.len().min(self.batch_size) } else { 0 };
        self.is_last_batch_repeated = repeated_count > 0;
        self.repeated_slots.extend(self.empty_slots.front().filter(|_| should_repeat));
        // A fill adds no new slots to a short batch, which would make all later batches span two leaders.
        let slot_count =
            if self.mode == WriteMode::Fill && repeated_count > 0 { repeated_count } else { self.batch_size };
        while plan.slots.len() < slot_count
            && let Some(slot_index) =
                self.empty_slots.pop_front_if(|_| should_repeat).or_else(|| self.unfilled_slots.next())
        {
            if self.mode == WriteMode::Fill {
                self.add_slot_write(plan, slot_index, compute_fill_item_id(&self.inventory, slot_index));
            } else {
                self.add_new_item(plan, slot_index);
            }
        }
        (!plan.slots.is_empty()).then_some(())
    }

    /// Returns an empty slot, or else one whose item is to be replaced.
    fn take_destination(&mut self) -> Option<usize> {
        self.empty_slots.pop_front().or_else(|| self.find_item(None))
    }

    fn find_item(&mut self, excluded_slot: Option<usize>) -> Option<usize> {
        (0..MAX_SAMPLE_COUNT).find_map(|_| {
            Some(self.sample_slot()).filter(|&index| Some(index) != excluded_slot && self.has_available_item(index))
        })
    }

    /// Falls back to another player if this shard has no available item of `player`.
    fn find_player_item(&mut self, player: u32) -> Option<usize> {
        let slot_index = self.rng.choice(self.inventory.get_player_slots(player));
        slot_index.filter(|&index| self.has_available_item(index)).or_else(|| self.find_item(None))
    }

    fn add_update(&mut self, plan: &mut WritePlan, slot_index: usize) {
        self.add_slot_write(plan, slot_index, self.inventory.get_state(slot_index).item_id);
    }

    fn add_new_item(&mut self, plan: &mut WritePlan, slot_index: usize) -> Holder {
        let item_id = self.rng.u64(1..);
        self.add_slot_write(plan, slot_index, item_id)
    }

    fn add_slot_write(&mut self, plan: &mut WritePlan, slot_index: usize, item_id: u64) -> Holder {
        let old_state = self.inventory.get_state(slot_index);
        let is_entering = item_id != 0 && item_id != old_state.item_id;
        let suffix = if is_entering && self.uses_new_keys() {
            self.rng.u64(1..)
        } else if old_state.is_empty() {
            0
        } else {
            old_state.key_suffix
        };
        let key = Key { suffix, ..self.inventory.get_key(slot_index) };
        let new_state = self.inventory.begin_write(slot_index, item_id, suffix);
        plan.slots.push(SlotWrite { slot_index, key, old_state, new_state });
        key.holder
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use clap::Parser;

    use super::super::mix::Mix;
    use super::super::population::{Population, Shard};
    use super::*;

    const PLAYER_COUNT: u32 = 20_000;

    /// Plans and applies `request_count` requests, and returns the plans of the writes.
    fn plan_requests(command: &str, shard: Shard, request_count: usize) -> (Planner, Vec<WritePlan>) {
        let arguments = BenchArguments::parse_from(std::iter::once("bench").chain(command.split(' ')));
        let population = Population { player_count: PLAYER_COUNT, slots_per_player: 75, ..Population::default() };
        let mut inventory = Inventory::new(&Arc::new(population), shard);
        for index in 0..inventory.player_slot_count {
            inventory.set_state(index, SlotState { item_id: index as u64 + 1, version: 1, key_suffix: 0 });
        }
        let mut planner =
            Planner::new(inventory, Popularity::new(PLAYER_COUNT, 250_000.0), WriteMode::for_run(&arguments), 1);
        planner.rng.seed(u64::from(shard.index));
        let mut mix = Mix::new(arguments.workload, &arguments);
        let mut plans = Vec::new();
        for _ in 0..request_count {
            let action = mix.draw_action(&mut planner.rng, 0.5);
            if !action.is_read() {
                let plan = planner.plan_write(action).unwrap();
                plan.slots.iter().for_each(|write| planner.end_write(write, true).unwrap());
                plans.push(plan);
            }
        }
        (planner, plans)
    }

    #[test]
    fn test_fill_continues_beside_players_whose_writes_all_fail() {
        assert_fill_continues(8);
    }

    /// A client that waits after a failure has no pending batch, so few are pending if failures are quick.
    #[test]
    fn test_fill_continues_if_each_failure_precedes_the_next_batch() {
        assert_fill_continues(1);
    }

    fn assert_fill_continues(pending_count: usize) {
        let population = Population {
            tables: vec!["table".into()],
            player_count: 100,
            slots_per_player: 75,
            max_shared_player_count: Some(0),
            ..Population::default()
        };
        let inventory = Inventory::new(&Arc::new(population), Shard { index: 0, count: 1 });
        let mut planner = Planner::new(inventory, Popularity::new(100, 1.0), WriteMode::Fill, 25);
        let get_player = |write: &SlotWrite| write.key.holder.get_player().unwrap();
        let mut pending_plans = VecDeque::new();
        for _ in 0..1_000 {
            while pending_plans.len() < pending_count {
                pending_plans.push_back(planner.plan_write(Action::Fill).unwrap());
            }
            let plan = pending_plans.pop_front().unwrap();
            assert!(plan.slots.iter().all(|write| get_player(write) == get_player(&plan.slots[0])));
            plan.slots.iter().for_each(|write| planner.end_write(write, get_player(write) >= 10).unwrap());
        }
        assert_eq!(planner.inventory.list_states().filter(|state| !state.is_empty()).count(), 90 * 75);
    }

    fn count_writes<'a>(plans: impl IntoIterator<Item = &'a WritePlan>) -> usize {
        plans.into_iter().map(WritePlan::count_item_writes).sum()
    }

    #[test]
    fn test_purlane_mix_is_exact_and_inventories_keep_their_size() {
        use RequestClass::{DeleteItem, PutItem, TransactWrite, UpdateItem};
        let (planner, plans) = plan_requests("purlane", Shard { index: 1, count: 4 }, 100_000);
        let count_plans = |class| plans.iter().filter(|plan| plan.class == class).count();
        assert_eq!([UpdateItem, PutItem, DeleteItem, TransactWrite].map(count_plans), [12_000, 7000, 5000, 6000]);
        assert_eq!(count_writes(&plans), 48_000);
        assert!(planner.empty_slots.len() < 2 * MAX_EMPTY_SLOT_COUNT, "empty_slots={:?}", planner.empty_slots);
    }

    #[test]
    fn test_new_keys_keeps_the_mix_and_never_puts_a_key_twice() {
        let (planner, plans) = plan_requests("purlane --variant new-keys", Shard { index: 1, count: 4 }, 100_000);
        let count_plans = |class| plans.iter().filter(|plan| plan.class == class).count();
        assert_eq!([RequestClass::UpdateItem, RequestClass::TransactWrite].map(count_plans), [12_000, 6000]);
        assert!((6990..=7000).contains(&count_plans(RequestClass::PutItem)));
        assert_eq!(count_writes(&plans), 48_000);
        assert!(planner.empty_slots.len() <= MAX_EMPTY_SLOT_COUNT_WITH_NEW_KEYS);
        let mut keys = rustc_hash::FxHashSet::default();
        for write in plans.iter().flat_map(WritePlan::list_item_writes) {
            let is_put = !write.new_state.is_empty() && write.new_state.item_id != write.old_state.item_id;
            assert!(!is_put || write.key.suffix != 0 && keys.insert(write.key), "key={:?}", write.key);
        }
        assert!(keys.len() > 13_900, "key_count={}", keys.len());
    }

    #[test]
    fn test_viral_hash_key_peaks_at_half_of_the_writes() {
        let (_, plans) = plan_requests("viral", Shard { index: 0, count: 1 }, 100_000);
        let viral_count = count_writes(plans.iter().filter(|plan| plan.class == RequestClass::ViralWrite));
        assert!((2 * viral_count).abs_diff(count_writes(&plans)) < 100, "viral_count={viral_count}");
    }

    #[test]
    fn test_skew_survives_a_thousand_shards() {
        let mut write_counts = vec![0.0; PLAYER_COUNT as usize];
        for index in 0..1000 {
            for plan in plan_requests("purlane", Shard { index, count: 1000 }, 1000).1 {
                let holders = plan.slots.iter().map(|write| write.key.holder);
                let holders = holders.chain(plan.accounts.iter().map(|write| write.holder));
                holders.filter_map(Holder::get_player).for_each(|player| write_counts[player as usize] += 1.0);
            }
        }
        let top_rate = write_counts[..20].iter().sum::<f64>() / 20.0 / 480_000.0 * 250_000.0;
        assert!((400.0..500.0).contains(&top_rate), "top_rate={top_rate}");
    }
}
