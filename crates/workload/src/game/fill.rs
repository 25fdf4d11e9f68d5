//! Writes the slots of one shard in batches, until all are written or until `--fill-deadline`.
//!
//! Invariant: a fill that ends at its deadline reads each unacknowledged slot that a write may have reached, and no other.
//! Its digest thus has every acknowledged item, and requires all slots that were never written to be empty.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::LocalBoxFuture;

use super::bulk::read_all_records;
use super::checkpoint::CheckpointWriter;
use super::fill_progress::FillCursor;
use super::record::decode_slot;
use super::traffic::{GameTraffic, POLL_INTERVAL};
use crate::client::Exchange;
use crate::context::lock_mutex;
use crate::driver::Traffic;
use crate::report::RequestResult;
use crate::schedule::get_unix_time;

const FAILED_BATCH_BACKOFF: Duration = Duration::from_millis(100);
/// For a whole process. Ten such writes a second would count as clients' traffic, to which a node's batch writes yield.
const FILL_PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

impl GameTraffic {
    /// Writes every empty slot, with `concurrency` requests in flight. Starts no request after the Unix time `deadline`.
    pub async fn fill_slots(self: &Rc<Self>, concurrency: u32, deadline: Option<u32>) -> Result<()> {
        let has_time = || deadline.is_none_or(|deadline| get_unix_time().as_secs() < deadline.into());
        let run_client = async |_| {
            let mut exchange = Exchange::default();
            while self.planner.borrow().count_unfilled_slots() + self.in_doubt_count.get() > 0 && has_time() {
                self.check_fill_progress()?;
                match self.execute_request(&mut exchange, 0.0).await {
                    Some(completion) if completion.result == RequestResult::Succeeded => {}
                    Some(_) => tokio::time::sleep(FAILED_BATCH_BACKOFF).await,
                    None => tokio::time::sleep(POLL_INTERVAL).await,
                }
            }
            Ok(())
        };
        futures_util::future::try_join_all((0..concurrency).map(run_client)).await.map(drop)
    }

    /// Like [`Self::fill_slots`] until `--fill-deadline`, and stores the progress, from which a later fill can continue.
    /// `has_earlier_writer` tells whether another process may have written slots that are empty in the inventory.
    /// `report_items` receives each increase of the number of items.
    pub async fn fill_slots_resumably(
        self: &Rc<Self>,
        writer: &mut CheckpointWriter,
        concurrency: u32,
        has_earlier_writer: bool,
        report_items: impl Fn(u64),
    ) -> Result<()> {
        let arguments = &self.client.context.arguments;
        let table = &self.population.tables[0];
        let mut cursor = FillCursor::new(&self.planner.borrow().inventory, arguments.batch_size);
        let shard = self.planner.borrow().inventory.shard;
        self.planner.borrow_mut().set_fill_concurrency(concurrency);
        if arguments.fill_deadline.is_some() {
            self.planner.borrow_mut().sort_fill_by_popularity();
        }
        let reported_count = Cell::new(0);
        let report_count = |count: usize| {
            report_items(count.saturating_sub(reported_count.replace(count.max(reported_count.get()))) as u64)
        };
        let clients = Box::pin(self.fill_slots(concurrency, arguments.fill_deadline));
        let store_progress = Box::pin(async {
            loop {
                tokio::time::sleep(FILL_PROGRESS_INTERVAL * arguments.get_thread_count()).await;
                writer.set_fill_progress(cursor.measure_progress(&self.planner.borrow().inventory));
                // Without this checkpoint, a later fill only repeats more writes.
                let _ = writer.store_fill_progress(&self.client, table, shard).await;
            }
        });
        let report_progress = Box::pin(async {
            loop {
                report_count(self.planner.borrow().get_filled_slot_count());
                tokio::time::sleep(FILL_PROGRESS_INTERVAL / 4).await;
            }
        });
        futures_util::future::select_all([clients as LocalBoxFuture<'_, Result<()>>, store_progress, report_progress])
            .await
            .0?;
        writer.set_fill_progress(cursor.measure_progress(&self.planner.borrow().inventory));
        if self.planner.borrow().count_unfilled_slots() > 0 {
            // The condition of this write fails if another process has taken over the shard.
            let is_taken_over = writer.store_fill_progress(&self.client, table, shard).await.is_err();
            self.resolve_unfilled_slots(has_earlier_writer || is_taken_over).await?;
        }
        report_count(self.planner.borrow().inventory.count_items());
        Ok(())
    }

    /// Adopts the items of the unacknowledged writes that have applied.
    async fn resolve_unfilled_slots(&self, has_other_writer: bool) -> Result<()> {
        let arguments = &self.client.context.arguments;
        let mut slot_indexes: Vec<usize> = if has_other_writer {
            let delay = arguments.request_timeout + arguments.max_network_delay + arguments.in_doubt_delay;
            self.last_in_doubt_deadline.set(Instant::now() + delay);
            (0..self.planner.borrow().inventory.player_slot_count).collect()
        } else {
            self.uncertain_fill_slots.take().into_iter().collect()
        };
        slot_indexes.retain(|&slot_index| self.planner.borrow().inventory.get_state(slot_index).is_empty());
        tokio::time::sleep_until(self.last_in_doubt_deadline.get().into()).await;
        let get_key = |index: usize| self.planner.borrow().inventory.get_key(slot_indexes[index]);
        read_all_records(&self.client, &self.population, slot_indexes.len(), get_key, |index, key, record| {
            self.planner.borrow_mut().inventory.set_state(slot_indexes[index], decode_slot(key, record)?);
            Ok(())
        })
        .await?;
        self.planner.borrow_mut().inventory.is_partial = true;
        Ok(())
    }

    /// A bulk fill can have no time limit, so it ends when it makes no progress.
    pub(super) fn check_fill_progress(&self) -> Result<()> {
        let context = &self.client.context;
        ensure!(
            self.last_write_time.get().elapsed() < context.arguments.setup_timeout,
            "no write of the fill was acknowledged within --setup-timeout; errors={:?}",
            lock_mutex(&context.error_counts).by_type
        );
        Ok(())
    }
}
