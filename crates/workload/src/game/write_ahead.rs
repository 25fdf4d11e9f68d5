//! `--write-ahead`: plans writes in batches, so that a checkpoint can list them before they are sent.
//!
//! Invariant: a plan is released only after a stored checkpoint lists it, and after the earlier plans for its slots
//! have applied. Later plans assume that it applies, so a plan that fails is queued again.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::inventory::Inventory;
use super::mix::{Action, Mix};
use super::open_writes::OpenWrite;
use super::planner::{Planner, WritePlan};
use super::zipf::Popularity;
use crate::report::RequestClass;

/// The plans in one batch. A queue gets another batch when it has fewer than this.
const BATCH_SIZE: usize = 750;
/// Keeps a checkpoint below the limit of 400 KB for an item.
const MAX_OPEN_WRITE_COUNT: usize = 5000;
/// A slot for which this many plans are overdue gets none in the next batch.
const MAX_OVERDUE_PLAN_COUNT: usize = 8;

struct QueuedPlan {
    plan: WritePlan,
    /// Whether the plan has failed, or a request has passed it because one of its slots was not ready.
    is_overdue: bool,
}

pub(super) struct WriteAheadQueue {
    /// Its inventory is the state after all planned writes.
    planner: Planner,
    mix: Mix,
    /// The ordinary plans, and those for the viral guild bank, whose share changes with time.
    queues: [VecDeque<QueuedPlan>; 2],
    open_writes: Vec<OpenWrite>,
    planned_update_count: u64,
}

impl WriteAheadQueue {
    pub fn new(planner: Planner, mix: Mix) -> Self {
        Self { planner, mix, queues: Default::default(), open_writes: Vec::new(), planned_update_count: 0 }
    }

    pub fn set_popularity(&mut self, popularity: Popularity) {
        self.planner.popularity = popularity;
    }

    /// Returns the writes that had not applied at the last `plan_batch`, with those that it planned.
    pub fn get_open_writes(&self) -> &[OpenWrite] {
        &self.open_writes
    }

    /// Returns the number of account updates in all plans so far.
    pub fn get_planned_update_count(&self) -> u64 {
        self.planned_update_count
    }

    /// Plans a batch for each queue that is short. `inventory` is the shard's current knowledge.
    pub fn plan_batch(&mut self, inventory: &mut Inventory) -> Vec<WritePlan> {
        let is_short =
            |queue: &VecDeque<QueuedPlan>| queue.iter().filter(|entry| !entry.is_overdue).count() < BATCH_SIZE;
        let mut actions = Vec::new();
        if is_short(&self.queues[0]) {
            let all_actions = std::iter::repeat_with(|| self.mix.draw_action(&mut self.planner.rng, 0.0));
            actions.extend(all_actions.filter(|action| !action.is_read()).take(BATCH_SIZE));
        }
        if self.mix.is_viral && is_short(&self.queues[1]) {
            actions.extend([Action::ViralWrite; BATCH_SIZE]);
        }
        self.open_writes.retain(|write| write.is_open(inventory));
        if actions.is_empty() || self.open_writes.len() + actions.len() > MAX_OPEN_WRITE_COUNT {
            return Vec::new();
        }
        self.planner.excluded_slots = self.list_congested_slots().collect();
        let mut plans = Vec::new();
        for action in actions {
            let Some(plan) = self.planner.plan_write(action) else { continue };
            for write in &plan.slots {
                self.planner.end_write(write, true).expect("no read is checked against the planned state");
            }
            self.planned_update_count += plan.accounts.len() as u64;
            self.open_writes.push(OpenWrite::from_plan(&plan));
            plans.push(plan);
        }
        inventory.set_viral_slot_count(self.planner.inventory.get_viral_slot_count());
        plans
    }

    /// Queues `plan`, which a stored checkpoint lists. `has_failed` says that it was sent and did not apply.
    pub fn enqueue_plan(&mut self, plan: WritePlan, has_failed: bool) {
        // No plan depends on one without slots.
        if !has_failed || !plan.slots.is_empty() {
            let queue = &mut self.queues[usize::from(plan.class == RequestClass::ViralWrite)];
            queue.push_back(QueuedPlan { plan, is_overdue: has_failed });
        }
    }

    /// Returns the first plan whose slots are ready, and marks them as pending in `inventory`.
    pub fn take_plan(&mut self, is_viral: bool, inventory: &mut Inventory) -> Option<WritePlan> {
        let queue = &mut self.queues[usize::from(is_viral)];
        let index = queue.iter_mut().position(|entry| {
            entry.is_overdue = true;
            entry.plan.slots.iter().all(|write| inventory.is_settled_at(write.slot_index, write.old_state))
        })?;
        let plan = queue.remove(index)?.plan;
        for write in &plan.slots {
            inventory.begin_write(write.slot_index, write.new_state.item_id, write.new_state.key_suffix);
        }
        Some(plan)
    }

    /// A slot takes one write at a time, so at a high latency the plans for a popular one would fill the queue.
    fn list_congested_slots(&self) -> impl Iterator<Item = usize> {
        let mut overdue_counts = FxHashMap::<usize, usize>::default();
        for write in self.queues[0].iter().filter(|entry| entry.is_overdue).flat_map(|entry| &entry.plan.slots) {
            *overdue_counts.entry(write.slot_index).or_default() += 1;
        }
        overdue_counts.into_iter().filter(|&(_, count)| count >= MAX_OVERDUE_PLAN_COUNT).map(|(index, _)| index)
    }
}
