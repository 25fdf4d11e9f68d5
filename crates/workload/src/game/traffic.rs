//! One shard's game traffic during a fill or a run.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use tokio::sync::Semaphore;

use super::inventory::Inventory;
use super::mix::{Action, Mix};
use super::planner::Planner;
use super::population::Population;
use super::zipf::Popularity;
use crate::arguments::Workload;
use crate::client::{Client, Exchange};
use crate::context::{Context, lock_mutex};
use crate::driver::Traffic;
use crate::report::{Completion, RequestResult};

/// The item writes per second that a closed loop assumes until it has measured its first second.
const INITIAL_WRITE_RATE: f64 = 50_000.0;
const MAX_CONCURRENT_RESOLUTIONS: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What a shard knows when its traffic has ended.
pub(crate) struct TrafficResult {
    pub inventory: Inventory,
    /// Account updates that were acknowledged.
    pub acknowledged_update_count: u64,
    /// Account updates that may or may not have applied.
    pub unknown_update_count: u64,
}

pub(crate) struct GameTraffic {
    pub(super) client: Client,
    pub(super) population: Arc<Population>,
    pub(super) planner: RefCell<Planner>,
    workload: Workload,
    mix: RefCell<Mix>,
    /// A lower bound of the market account's `update_count`.
    pub(super) market_update_count: Cell<u64>,
    pub(super) acknowledged_update_count: Cell<u64>,
    pub(super) unknown_update_count: Cell<u64>,
    pub(super) last_write_time: Cell<Instant>,
    pub(super) in_doubt_count: Cell<usize>,
    /// The time after which no write with an unknown outcome can apply.
    pub(super) last_in_doubt_deadline: Cell<Instant>,
    pub(super) resolver_permits: Semaphore,
    /// Set when the traffic has ended: no resolution starts after this time.
    pub(super) resolution_deadline: Cell<Option<Instant>>,
}

impl GameTraffic {
    pub fn new(context: &Arc<Context>, workload: Workload, inventory: Inventory) -> Rc<Self> {
        let population = inventory.population.clone();
        let popularity = Popularity::new(population.player_count, INITIAL_WRITE_RATE);
        let batch_size = (workload == Workload::Load).then_some(context.arguments.batch_size);
        let uses_new_keys = workload != Workload::Load && context.arguments.uses_new_keys();
        Rc::new(Self {
            client: Client::new(context),
            population,
            planner: RefCell::new(Planner::new(inventory, popularity, batch_size, uses_new_keys)),
            workload,
            mix: RefCell::new(Mix::new(workload, &context.arguments)),
            market_update_count: Cell::new(0),
            acknowledged_update_count: Cell::new(0),
            unknown_update_count: Cell::new(0),
            last_write_time: Cell::new(Instant::now()),
            in_doubt_count: Cell::new(0),
            last_in_doubt_deadline: Cell::new(Instant::now()),
            resolver_permits: Semaphore::new(MAX_CONCURRENT_RESOLUTIONS),
            resolution_deadline: Cell::new(None),
        })
    }

    /// Writes every slot, with `concurrency` requests in flight, and reports the size of each acknowledged batch.
    pub async fn fill_slots(self: &Rc<Self>, concurrency: u32, report_items: impl Fn(u64)) -> Result<()> {
        let run_client = async |_| {
            let mut exchange = Exchange::default();
            while self.planner.borrow().count_unfilled_slots() + self.in_doubt_count.get() > 0 {
                self.check_fill_progress()?;
                match self.execute_request(&mut exchange, 0.0).await {
                    Some(completion) if completion.result == RequestResult::Succeeded => {
                        report_items(completion.item_write_count as u64);
                    }
                    _ => tokio::time::sleep(POLL_INTERVAL).await,
                }
            }
            Ok(())
        };
        futures_util::future::try_join_all((0..concurrency).map(run_client)).await.map(drop)
    }

    /// Waits until no write can still apply, and those in doubt are resolved.
    pub async fn finish_traffic(self: Rc<Self>) -> Result<TrafficResult> {
        tokio::time::sleep_until(self.last_in_doubt_deadline.get().into()).await;
        self.resolution_deadline.set(Some(Instant::now() + self.client.context.arguments.setup_timeout));
        // The other references belong to the driver's and the resolvers' tasks, which end by their own timeouts.
        while Rc::strong_count(&self) > 1 {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let traffic = Rc::into_inner(self).context("the traffic is still in use")?;
        Ok(TrafficResult {
            inventory: traffic.planner.into_inner().inventory,
            acknowledged_update_count: traffic.acknowledged_update_count.get(),
            unknown_update_count: traffic.unknown_update_count.get(),
        })
    }

    /// A bulk fill has no time limit, so it ends when it makes no progress.
    fn check_fill_progress(&self) -> Result<()> {
        let context = &self.client.context;
        ensure!(
            self.last_write_time.get().elapsed() < context.arguments.setup_timeout,
            "no write of the fill was acknowledged within --setup-timeout; errors={:?}",
            lock_mutex(&context.error_counts).by_type
        );
        Ok(())
    }
}

impl Traffic for GameTraffic {
    async fn execute_request(self: &Rc<Self>, exchange: &mut Exchange, elapsed_fraction: f64) -> Option<Completion> {
        let action = self.mix.borrow_mut().draw_action(&mut self.planner.borrow_mut().rng, elapsed_fraction);
        Some(match action {
            Action::GetItem => self.get_item(exchange).await,
            Action::QueryInventory => self.query_inventory(exchange).await,
            Action::ViewTrade => self.view_trade(exchange).await,
            Action::MarketRead => self.get_market(exchange).await,
            _ => {
                let plan = self.planner.borrow_mut().plan_write(action)?;
                self.execute_write(plan, exchange).await
            }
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
        self.planner.borrow_mut().popularity = Popularity::new(self.population.player_count, write_rate);
    }
}
