//! The verify phase of one thread: reads its share of the slots and accounts back.
//!
//! Invariant: items move only between the slots of one shard, so one shard's slots prove that each of its items has
//! exactly one owner. Currency moves between all accounts, so only the sum over all threads proves its conservation.

use std::cell::RefCell;
use std::sync::Arc;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};

use super::bulk::{get_query_concurrency, read_all_records, read_player_items};
use super::checkpoint::{UpdateCounts, read_checkpoint};
use super::inventory::Inventory;
use super::key::{Holder, Key};
use super::manifest::Manifest;
use super::population::{Population, Shard, get_initial_gold};
use super::record::decode_account;
use super::slot_cache::load_slots;
use crate::client::Client;
use crate::report::Verification;

/// Verifies the accounts of `verifier`, and its share of the shards that last wrote the slots.
/// `known_inventory` is this thread's knowledge from an earlier phase. That or `--cache-directory` lets a violation name
/// its slot.
pub(crate) async fn verify_share(
    client: &Client,
    manifest: &Manifest,
    verifier: Shard,
    mut known_inventory: Option<Inventory>,
) -> Result<Verification> {
    let population = &Arc::new(manifest.population.clone());
    let mut totals = sum_accounts(client, population, verifier).await?;
    if population.has_new_keys {
        check_one_key_per_slot(client, population, verifier).await?;
    }
    let mut update_counts = if verifier.index == 0 { manifest.update_counts } else { UpdateCounts::default() };
    for index in verifier.list_members(manifest.shard_counts.last().copied().unwrap_or(0)) {
        let mut checkpoint = read_checkpoint(client, &population.tables[0], index).await?.unwrap_or_default();
        update_counts = update_counts.add_counts(checkpoint.update_counts);
        if let Some(message) = &checkpoint.first_violation {
            client.context.report_violation(format!("a run of shard_index={index} found: {message}"));
        }
        let shard = Shard { index, count: manifest.shard_count };
        if index >= shard.count {
            continue;
        }
        if checkpoint.shard_count != shard.count {
            checkpoint = Default::default();
        }
        let stored = checkpoint.verify_slots(client, Inventory::new(population, shard)).await?;
        totals.item_count += stored.count_items() as u64;
        totals.unproven_shard_count += u64::from(checkpoint.digest.is_none());
        totals.interrupted_shard_count += u64::from(checkpoint.has_open_writes());
        let load_cache = || {
            let directory = client.context.arguments.cache_directory.as_ref()?;
            load_slots(directory, Inventory::new(population, shard), &checkpoint)
        };
        if let Some(mut known) = known_inventory.take_if(|inventory| inventory.shard == shard).or_else(load_cache) {
            for (slot_index, state) in (0..known.get_slot_count()).zip(stored.list_states()) {
                client.context.report_error(known.check_read(known.begin_read(slot_index), state));
            }
        }
    }
    totals.min_update_count = update_counts.acknowledged_count;
    totals.max_update_count = update_counts.get_max_count();
    Ok(totals)
}

/// Finds items that should have been deleted or never written, under keys that no shard remembers. The exclusive
/// players are checked when their slots are read.
async fn check_one_key_per_slot(client: &Client, population: &Population, verifier: Shard) -> Result<()> {
    let check_player = async |player: u32| read_player_items(client, population, player).await.map(drop);
    let players = stream::iter(verifier.list_members(population.count_shared_players()));
    players.map(check_player).buffer_unordered(get_query_concurrency(client)).try_collect().await
}

async fn sum_accounts(client: &Client, population: &Population, verifier: Shard) -> Result<Verification> {
    let holders: Vec<Holder> = population.list_accounts(verifier).collect();
    let totals = RefCell::new(Verification::default());
    let get_key = |index: usize| Key::for_account(holders[index]);
    read_all_records(client, population, holders.len(), get_key, |_, key, record| {
        let mut totals = totals.borrow_mut();
        totals.initial_gold += u128::from(get_initial_gold(key.holder));
        let account = decode_account(key.holder, record)?;
        totals.account_count += 1;
        totals.gold += u128::from(account.gold);
        totals.update_count = totals.update_count.saturating_add(account.update_count);
        Ok(())
    })
    .await?;
    Ok(totals.into_inner())
}
