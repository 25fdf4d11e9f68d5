//! Unmeasured batch reads and writes, for set-up and verification.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::batch_order::order_batches;
use super::inventory::Inventory;
use super::key::{Holder, Key};
use super::population::{Population, Shard};
use super::query::InventoryQuery;
use super::record::{Record, SlotState, append_new_account, decode_slot};
use super::request::{append_batch, append_batch_put};
use super::writes::{is_batch_complete, list_unprocessed_keys};
use crate::client::{Client, Exchange};

const KEYS_PER_READ: usize = 100;
const ITEMS_PER_WRITE: usize = 25;
const CONCURRENT_BATCH_COUNT: usize = 4;
const CONCURRENT_SLOT_QUERY_COUNT: usize = 32;
const CONCURRENT_INVENTORY_QUERY_COUNT: usize = 16;
const UNPROCESSED_BACKOFF: Duration = Duration::from_millis(50);

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct BatchGetResponse<'a> {
    #[serde(borrow)]
    responses: BTreeMap<String, Vec<Record<'a>>>,
    #[serde(default)]
    unprocessed_keys: BTreeMap<String, IgnoredAny>,
}

/// Returns the number of Queries of whole inventories that a thread keeps in flight.
pub(super) fn get_query_concurrency(client: &Client) -> usize {
    let arguments = &client.context.arguments;
    let thread_concurrency =
        arguments.get_unmeasured_concurrency().map(|count| count.div_ceil(arguments.get_thread_count()));
    thread_concurrency.map_or(CONCURRENT_INVENTORY_QUERY_COUNT, |count| count as usize)
}

/// Reads up to 100 `keys` and calls `check_record` once for each, with its index. An error of `check_record` is a
/// violation; an error of this function means that the keys could not be read.
pub(super) async fn read_records(
    client: &Client,
    population: &Population,
    keys: &[Key],
    mut check_record: impl FnMut(usize, Option<&Record>) -> Result<()>,
) -> Result<()> {
    let mut unread_indexes: FxHashMap<Key, usize> = keys.iter().copied().zip(0..).collect();
    let mut exchange = Exchange::default();
    let deadline = Instant::now() + client.context.arguments.setup_timeout;
    while !unread_indexes.is_empty() {
        let unread_keys = unread_indexes.keys().map(|key| (key.holder, key));
        let delimiters = [r#"{"ConsistentRead":true,"Keys":["#, "]}"];
        append_batch(exchange.start_body(), population, unread_keys, delimiters, |body, key| {
            append!(body, "{{{key}}}")
        });
        client.call_until_timeout("BatchGetItem", &mut exchange).await?;
        let response: BatchGetResponse = exchange.parse_response()?;
        for record in response.responses.values().flatten() {
            let key = record.parse_key()?;
            let index =
                unread_indexes.remove(&key).with_context(|| format!("BatchGetItem returned an extra {key:?}"))?;
            client.context.report_error(check_record(index, Some(record)));
        }
        if response.unprocessed_keys.is_empty() {
            break;
        }
        ensure!(Instant::now() < deadline, "BatchGetItem still leaves keys unprocessed after --setup-timeout");
        tokio::time::sleep(UNPROCESSED_BACKOFF).await;
    }
    for index in unread_indexes.into_values() {
        client.context.report_error(check_record(index, None));
    }
    Ok(())
}

/// Like [`read_records`], for the keys at `0..key_count`.
pub(super) async fn read_all_records(
    client: &Client,
    population: &Population,
    key_count: usize,
    get_key: impl Fn(usize) -> Key,
    check_record: impl Fn(usize, Key, Option<&Record>) -> Result<()>,
) -> Result<()> {
    let read_batch = async |indexes: &[usize]| {
        let keys: Vec<Key> = indexes.iter().copied().map(&get_key).collect();
        read_records(client, population, &keys, |index, record| check_record(indexes[index], keys[index], record)).await
    };
    let indexes = order_batches(population, key_count, KEYS_PER_READ, fastrand::u32(..), &get_key);
    let batches = stream::iter(indexes.chunks(KEYS_PER_READ));
    batches.map(read_batch).buffer_unordered(CONCURRENT_BATCH_COUNT).try_collect().await
}

/// Replaces the state of every slot of `inventory` with the stored one. Reports damaged and duplicated items.
pub(super) async fn read_inventory(client: &Client, inventory: Inventory) -> Result<Inventory> {
    let population = inventory.population.clone();
    let slot_count = inventory.get_slot_count();
    let shared_slot_count = population.count_shard_slots(inventory.shard, population.count_shared_players());
    let slot_indexes: Vec<usize> = (0..shared_slot_count).chain(inventory.player_slot_count..slot_count).collect();
    let inventory = RefCell::new(inventory);
    let get_key = |index: usize| inventory.borrow().get_key(slot_indexes[index]);
    read_all_records(client, &population, slot_indexes.len(), get_key, |index, key, record| {
        inventory.borrow_mut().set_state(slot_indexes[index], decode_slot(key, record)?);
        Ok(())
    })
    .await?;
    if population.has_new_keys {
        find_new_keys(client, &population, &inventory, shared_slot_count).await?;
    }
    read_exclusive_players(client, &population, &inventory).await?;
    let inventory = inventory.into_inner();
    let mut items: Vec<(u64, usize)> =
        (0..slot_count).map(|index| (inventory.get_state(index).item_id, index)).collect();
    items.sort_unstable();
    for &[(item_id, slot_index), (next_item_id, next_slot_index)] in items.array_windows() {
        if item_id == next_item_id && item_id != 0 {
            let keys = [slot_index, next_slot_index].map(|index| inventory.get_key(index));
            client
                .context
                .report_violation(format!("duplicated item: item_id={item_id} has two owners, keys={keys:?}"));
        }
    }
    Ok(inventory)
}

/// Returns the items of `player`, and reports each slot that has two.
pub(super) async fn read_player_items(
    client: &Client,
    population: &Population,
    player: u32,
) -> Result<Vec<(Key, SlotState)>> {
    let items = InventoryQuery::for_holder(population, Holder::Player(player)).read_items(client).await?;
    for [(key, _), (next_key, _)] in items.array_windows() {
        if key.slot_number == next_key.slot_number {
            client.context.report_violation(format!("extra item: one slot has both {key:?} and {next_key:?}"));
        }
    }
    Ok(items)
}

async fn read_exclusive_players(
    client: &Client,
    population: &Population,
    inventory: &RefCell<Inventory>,
) -> Result<()> {
    let read_player = async |player: u32| {
        let first_slot_index = inventory.borrow().get_player_slots(player).start;
        for (key, state) in read_player_items(client, population, player).await? {
            let slot_number = key.slot_number.expect("a Query lists only slots as items");
            inventory.borrow_mut().set_state(first_slot_index + slot_number as usize, state);
        }
        Ok(())
    };
    let shared_count = population.count_shared_players();
    let indexes = inventory.borrow().shard.list_members(population.player_count - shared_count);
    let players = stream::iter(indexes.map(|index| shared_count + index));
    players.map(read_player).buffer_unordered(get_query_concurrency(client)).try_collect().await
}

/// Reads those of the first `slot_count` slots that have no item under their key without a suffix.
async fn find_new_keys(
    client: &Client,
    population: &Population,
    inventory: &RefCell<Inventory>,
    slot_count: usize,
) -> Result<()> {
    let query_slot = async |slot_index: usize| {
        let key = inventory.borrow().get_key(slot_index);
        if let Some(&(_, state)) = InventoryQuery::for_slot(population, key).read_items(client).await?.first() {
            inventory.borrow_mut().set_state(slot_index, state);
        }
        Ok(())
    };
    let empty_slots = (0..slot_count).filter(|&slot_index| inventory.borrow().get_state(slot_index).is_empty());
    stream::iter(empty_slots).map(query_slot).buffer_unordered(CONCURRENT_SLOT_QUERY_COUNT).try_collect().await
}

/// Writes the accounts of `shard` with their initial balances, with `concurrency` batches in flight.
pub(crate) async fn create_accounts(
    client: &Client,
    population: &Population,
    shard: Shard,
    concurrency: u32,
) -> Result<()> {
    let write_batch = async |holders: &[Holder]| {
        let mut exchange = Exchange::default();
        let mut holders = holders.to_vec();
        let deadline = Instant::now() + client.context.arguments.setup_timeout;
        loop {
            let elements = holders.iter().map(|&holder| (holder, holder));
            append_batch_put(exchange.start_body(), population, elements, append_new_account);
            client.call_until_timeout("BatchWriteItem", &mut exchange).await?;
            if is_batch_complete(&exchange) {
                return Ok(());
            }
            // A gateway of a large cluster may never admit a whole batch within its wait.
            let unprocessed_keys = list_unprocessed_keys(&exchange)?;
            holders.retain(|&holder| unprocessed_keys.contains(&Key::for_account(holder)));
            ensure!(Instant::now() < deadline, "BatchWriteItem still leaves items unprocessed after --setup-timeout");
            tokio::time::sleep(UNPROCESSED_BACKOFF).await;
        }
    };
    let holders: Vec<Holder> = population.list_accounts(shard).collect();
    let get_key = |index: usize| Key::for_account(holders[index]);
    let indexes = order_batches(population, holders.len(), ITEMS_PER_WRITE, shard.index, get_key);
    let holders: Vec<Holder> = indexes.into_iter().map(|index| holders[index]).collect();
    let batches = stream::iter(holders.chunks(ITEMS_PER_WRITE));
    batches.map(write_batch).buffer_unordered(concurrency as usize).try_collect().await
}
