//! The create and fill phases.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;

use super::{Bench, Progress};
use crate::arguments::{BenchArguments, Phase, Workload};
use crate::client::Client;
use crate::game::checkpoint::{CheckpointWriter, read_checkpoint};
use crate::game::manifest::{Manifest, create_manifest, read_manifest, record_fill};
use crate::game::{GameTraffic, Inventory, MEAN_ITEM_BYTES, Population, SLOTS_PER_PLAYER, Shard, create_accounts};
use crate::schedule::get_unix_time;
use crate::threads::{run_on_threads, run_task};

const DEFAULT_PLAYER_COUNT: u32 = 2000;
const MIN_SLOTS_PER_SHARD: usize = 64;
/// Batches in flight in one process, unless it only fills or `--concurrency` is lower.
const FILL_CONCURRENCY: u32 = 16;
/// Batches of accounts that each thread may keep in flight, however low that concurrency is.
const MIN_ACCOUNT_CONCURRENCY: u32 = 4;

fn get_requested_player_count(arguments: &BenchArguments) -> Option<u32> {
    let count_players =
        |size: u64| size.div_ceil(MEAN_ITEM_BYTES * u64::from(SLOTS_PER_PLAYER)).clamp(2, 1_000_000_000);
    arguments.players.or(arguments.size.map(|size| count_players(size) as u32))
}

fn get_fill_concurrency(arguments: &BenchArguments) -> u32 {
    arguments.get_unmeasured_concurrency().unwrap_or(FILL_CONCURRENCY.min(arguments.get_concurrency()))
}

/// Checks that the stored population suits the flags.
fn check_population(arguments: &BenchArguments, population: &Population) -> Result<()> {
    let Population { tables, player_count, .. } = population;
    let expected_tables = arguments.get_table_names();
    let expected_count = get_requested_player_count(arguments).unwrap_or(*player_count);
    ensure!(
        (tables, *player_count) == (&expected_tables, expected_count),
        "the existing population has tables={tables:?} and players={player_count}, not tables={expected_tables:?} and \
         players={expected_count}; name a new table with --tables"
    );
    let slot_count = population.get_slot_count();
    let shard_count = arguments.get_shard_count();
    let last_shard = Shard { index: shard_count - 1, count: shard_count };
    ensure!(
        arguments.workload == Workload::HotItem
            || population.count_shard_slots(last_shard, *player_count) >= MIN_SLOTS_PER_SHARD,
        "players={player_count} have slot_count={slot_count}, but each of the {shard_count} generator threads needs \
         {MIN_SLOTS_PER_SHARD}; use more --players or fewer --threads"
    );
    Ok(())
}

impl Bench<'_> {
    pub(super) fn create_tables(&self) -> Result<()> {
        let context = &self.context;
        let arguments = &context.arguments;
        ensure!(
            !context.endpoints.iter().all(|endpoint| endpoint.refuses_connections()),
            "nothing listens at --endpoints={}; start a cluster, or give its URLs",
            arguments.endpoints.join(",")
        );
        run_task(async || {
            let client = Client::new(context);
            if let Some(table) = arguments.get_history_table() {
                client.create_table(&table).await?;
            }
            if arguments.workload == Workload::History {
                return Ok(());
            }
            let population = Population {
                tables: arguments.get_table_names(),
                player_count: get_requested_player_count(arguments).unwrap_or(DEFAULT_PLAYER_COUNT),
                slots_per_player: if arguments.workload == Workload::HotItem { 0 } else { SLOTS_PER_PLAYER },
                max_shared_player_count: Some(arguments.shared_players),
                has_new_keys: false,
            };
            check_population(arguments, &population)?;
            for table in &population.tables {
                client.create_table(table).await?;
                if let Some(view) = arguments.stream {
                    client.enable_stream(table, view).await?;
                }
            }
            if let Some(write_rate) = arguments.warm_write_rate {
                let table_rate = write_rate.div_ceil(population.tables.len() as u64);
                try_join_all(population.tables.iter().map(|table| client.warm_table(table, table_rate))).await?;
            }
            create_manifest(&client, &population).await
        })
    }

    pub(super) fn load_manifest(&self) -> Result<Manifest> {
        let context = &self.context;
        let table = &context.arguments.get_table_names()[0];
        let manifest = run_task(async || read_manifest(&Client::new(context), table).await)?;
        check_population(&context.arguments, &manifest.population)?;
        Ok(manifest)
    }

    /// Writes this process's accounts and slots. For `load` it writes only the accounts: the slots are its run phase.
    pub(super) fn fill_population(&mut self, manifest: &Manifest, population: &Arc<Population>) -> Result<()> {
        let context = &self.context.clone();
        let arguments = &context.arguments;
        let table = &population.tables[0];
        // No run starts while a fill is unfinished, so the slots that this one has written are unchanged.
        let is_unfinished = manifest.unfilled_process_indexes.contains(&arguments.process_index);
        run_task(async || record_fill(&Client::new(context), table, false).await)?;
        let shards: Vec<Shard> = self.take_shards().into_iter().map(|(shard, _)| shard).collect();
        let total_item_count =
            shards.iter().map(|&shard| population.count_shard_slots(shard, population.player_count) as u64).sum();
        let item_count = AtomicU64::new(0);
        let fill_shard = async |shard: Shard| {
            let client = Client::new(context);
            let concurrency = get_fill_concurrency(arguments).div_ceil(arguments.get_thread_count());
            let previous_checkpoint = read_checkpoint(&client, table, shard.index).await?;
            let has_earlier_writer =
                previous_checkpoint.is_some() || manifest.shard_counts.iter().any(|&count| count != shard.count);
            let previous_checkpoint = previous_checkpoint.unwrap_or_default();
            let progress = Some(&previous_checkpoint.fill_progress).filter(|progress| {
                is_unfinished && previous_checkpoint.shard_count == shard.count && progress.has_started()
            });
            if progress.is_none() {
                create_accounts(&client, population, shard, concurrency.max(MIN_ACCOUNT_CONCURRENCY)).await?;
            }
            if arguments.workload == Workload::Load {
                return Ok(None);
            }
            let mut inventory = Inventory::new(population, shard);
            let mut writer = CheckpointWriter::for_fill(&previous_checkpoint);
            if let Some(progress) = progress {
                writer.set_fill_progress(progress.clone());
                progress.restore_slots(&mut inventory);
            }
            writer.clear_digest(&client, &inventory, false).await?;
            let traffic = GameTraffic::for_fill(context, inventory);
            let report_items = |count| _ = item_count.fetch_add(count, Ordering::Relaxed);
            traffic.fill_slots_resumably(&mut writer, concurrency, has_earlier_writer, report_items).await?;
            traffic.finish_traffic(writer).await.map(Some)
        };
        let start = Instant::now();
        let mut reported_seconds = 0;
        let poll_progress = || {
            if start.elapsed().as_secs() > reported_seconds {
                reported_seconds = start.elapsed().as_secs();
                (self.report_progress)(Progress::Fill {
                    item_count: item_count.load(Ordering::Relaxed),
                    total_item_count,
                });
            }
        };
        self.inventories = run_on_threads(shards, fill_shard, poll_progress)?.into_iter().flatten().collect();
        self.summary.filled_item_count = item_count.into_inner();
        run_task(async || record_fill(&Client::new(context), table, true).await)?;
        if let Some(start_at) = arguments.start_at.filter(|_| arguments.phases.contains(&Phase::Run)) {
            let now = get_unix_time().as_secs();
            ensure!(now < u64::from(start_at), "the fill ended at unix_time={now}, after --start-at={start_at}");
        }
        Ok(())
    }
}
