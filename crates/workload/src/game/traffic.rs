//! One shard's game traffic during a fill or a run.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use rustc_hash::FxHashSet;
use tokio::sync::Semaphore;

use super::checkpoint::{CheckpointWriter, UpdateCounts, store_checkpoint};
use super::inventory::Inventory;
use super::mix::{Action, Mix};
use super::planner::{Planner, WriteMode, WritePlan};
use super::population::Population;
use super::slot_cache::save_slots;
use super::write_ahead::WriteAheadQueue;
use super::zipf::Popularity;
use crate::arguments::Workload;
use crate::client::{Client, Exchange};
use crate::context::Context;
use crate::driver::Traffic;
use crate::report::Completion;

/// The item writes per second that a closed loop assumes until it has measured its first second.
const INITIAL_WRITE_RATE: f64 = 50_000.0;
const MAX_CONCURRENT_RESOLUTIONS: usize = 32;
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(10);
const WRITE_AHEAD_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct GameTraffic {
    pub(super) client: Client,
    pub(super) population: Arc<Population>,
    pub(super) planner: RefCell<Planner>,
    pub(super) write_ahead_queue: Option<RefCell<WriteAheadQueue>>,
    workload: Workload,
    mix: RefCell<Mix>,
    /// A lower bound of the market account's `update_count`.
    pub(super) market_update_count: Cell<u64>,
    pub(super) acknowledged_update_count: Cell<u64>,
    pub(super) unknown_update_count: Cell<u64>,
    pub(super) last_write_time: Cell<Instant>,
    pub(super) in_doubt_count: Cell<usize>,
    /// The slots for which a write of the fill has had an unknown outcome.
    pub(super) uncertain_fill_slots: RefCell<FxHashSet<usize>>,
    /// The time after which no write with an unknown outcome can apply.
    pub(super) last_in_doubt_deadline: Cell<Instant>,
    pub(super) resolver_permits: Semaphore,
    /// Set when the traffic has ended: no resolution starts after this time.
    pub(super) resolution_deadline: Cell<Option<Instant>>,
}

impl GameTraffic {
    pub fn for_fill(context: &Arc<Context>, inventory: Inventory) -> Rc<Self> {
        Self::new(context, Workload::Load, WriteMode::Fill, inventory)
    }

    pub fn for_run(context: &Arc<Context>, inventory: Inventory) -> Rc<Self> {
        Self::new(context, context.arguments.workload, WriteMode::for_run(&context.arguments), inventory)
    }

    fn new(context: &Arc<Context>, workload: Workload, mode: WriteMode, inventory: Inventory) -> Rc<Self> {
        let arguments = &context.arguments;
        let population = inventory.population.clone();
        let write_rate = arguments.write_rate.first().copied().unwrap_or(INITIAL_WRITE_RATE);
        let create_planner = |inventory| {
            Planner::new(inventory, Popularity::new(population.player_count, write_rate), mode, arguments.batch_size)
        };
        let create_queue = || WriteAheadQueue::new(create_planner(inventory.clone()), Mix::new(workload, arguments));
        Rc::new(Self {
            client: Client::new(context),
            write_ahead_queue: (arguments.write_ahead && workload != Workload::Load)
                .then(create_queue)
                .map(RefCell::new),
            planner: RefCell::new(create_planner(inventory)),
            population,
            workload,
            mix: RefCell::new(Mix::new(workload, &context.arguments)),
            market_update_count: Cell::new(0),
            acknowledged_update_count: Cell::new(0),
            unknown_update_count: Cell::new(0),
            last_write_time: Cell::new(Instant::now()),
            in_doubt_count: Cell::new(0),
            uncertain_fill_slots: RefCell::default(),
            last_in_doubt_deadline: Cell::new(Instant::now()),
            resolver_permits: Semaphore::new(MAX_CONCURRENT_RESOLUTIONS),
            resolution_deadline: Cell::new(None),
        })
    }

    /// Counts a stall from `start`, and starts no try after `send_deadline`.
    pub fn set_period(&self, start: Instant, send_deadline: Instant) {
        self.last_write_time.set(start.max(Instant::now()));
        self.client.set_send_deadline(send_deadline);
    }

    /// With `--write-ahead`, plans more writes if few are left, and releases them once a checkpoint lists them.
    async fn record_next_writes(&self, writer: &mut CheckpointWriter) -> Result<()> {
        let Some(queue) = &self.write_ahead_queue else { return Ok(()) };
        let plans = queue.borrow_mut().plan_batch(&mut self.planner.borrow_mut().inventory);
        if plans.is_empty() {
            return Ok(());
        }
        let acknowledged_count = self.acknowledged_update_count.get();
        let unknown_count = queue.borrow().get_planned_update_count() - acknowledged_count;
        let counts = UpdateCounts { acknowledged_count, unknown_count, is_incomplete: false };
        let open_writes = queue.borrow().get_open_writes().to_vec();
        let checkpoint = writer.build_checkpoint(&self.client, &self.planner.borrow().inventory, counts, open_writes);
        let shard_index = self.planner.borrow().inventory.shard.index;
        store_checkpoint(&self.client, &self.population.tables[0], shard_index, &checkpoint).await?;
        plans.into_iter().for_each(|plan| queue.borrow_mut().enqueue_plan(plan, false));
        Ok(())
    }

    /// Repeats `record_next_writes` until `end`.
    pub async fn record_writes_until(&self, writer: &mut CheckpointWriter, end: Instant) -> Result<()> {
        while self.write_ahead_queue.is_some() && Instant::now() < end {
            self.record_next_writes(writer).await?;
            tokio::time::sleep(WRITE_AHEAD_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until no write can still apply and those in doubt are resolved, and then stores the final checkpoint.
    pub async fn finish_traffic(self: Rc<Self>, writer: CheckpointWriter) -> Result<Inventory> {
        tokio::time::sleep_until(self.last_in_doubt_deadline.get().into()).await;
        self.resolution_deadline.set(Some(Instant::now() + self.client.context.arguments.setup_timeout));
        // The other references belong to the driver's and the resolvers' tasks, which end by their own timeouts.
        while Rc::strong_count(&self) > 1 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let traffic = Rc::into_inner(self).context("the traffic is still in use")?;
        let inventory = traffic.planner.into_inner().inventory;
        let counts = UpdateCounts {
            acknowledged_count: traffic.acknowledged_update_count.get(),
            unknown_count: traffic.unknown_update_count.get(),
            is_incomplete: false,
        };
        writer.store_final_checkpoint(&traffic.client, &inventory, counts).await?;
        if let Some(directory) = &traffic.client.context.arguments.cache_directory {
            save_slots(directory, &inventory)?;
        }
        Ok(inventory)
    }

    fn begin_write(&self, action: Action) -> Option<WritePlan> {
        let mut planner = self.planner.borrow_mut();
        match &self.write_ahead_queue {
            Some(queue) => queue.borrow_mut().take_plan(action == Action::ViralWrite, &mut planner.inventory),
            None => planner.plan_write(action),
        }
    }
}

impl Traffic for GameTraffic {
    async fn execute_request(self: &Rc<Self>, exchange: &mut Exchange, elapsed_fraction: f64) -> Option<Completion> {
        let action = self.mix.borrow_mut().draw_action(&mut self.planner.borrow_mut().rng, elapsed_fraction);
        Some(match action {
            Action::GetItem => self.get_item(exchange).await,
            Action::QueryInventory => self.query_inventory(exchange).await,
            Action::FindOwner => self.find_owner(exchange).await,
            Action::ViewTrade => self.view_trade(exchange).await,
            Action::MarketRead => self.get_market(exchange).await,
            _ => self.execute_write(self.begin_write(action)?, exchange).await,
        })
    }

    fn is_exhausted(&self) -> bool {
        self.workload == Workload::Load
            && (self.planner.borrow().count_unfilled_slots() == 0
                || self.client.context.report_error(self.check_fill_progress()).is_none())
    }

    fn set_total_rate(&self, requests_per_second: f64) {
        // A `hot-item` request writes at most one player.
        let writes_per_request =
            if self.workload == Workload::HotItem { 1.0 } else { self.mix.borrow().writes_per_request };
        let write_rate = requests_per_second * writes_per_request;
        let popularity = Popularity::new(self.population.player_count, write_rate);
        if let Some(queue) = &self.write_ahead_queue {
            queue.borrow_mut().set_popularity(popularity);
        }
        self.planner.borrow_mut().popularity = popularity;
    }
}
