//! Sends the game's reads and checks their answers.

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;
use smallvec::SmallVec;

use super::inventory::ReadStart;
use super::key::{Holder, Key};
use super::record::{Record, SlotState, decode_account, decode_slot};
use super::request::{append_list, append_table_and_key};
use super::traffic::GameTraffic;
use crate::client::Exchange;
use crate::report::{Completion, RequestClass, RequestResult};

/// More than the number of keys in an inventory.
const MAX_PAGE_COUNT: usize = 100;

#[derive(Deserialize)]
struct GetResponse<'a> {
    #[serde(rename = "Item", borrow)]
    record: Option<Record<'a>>,
}

#[derive(Deserialize)]
struct TransactGetResponse<'a> {
    #[serde(rename = "Responses", borrow)]
    responses: [GetResponse<'a>; 4],
}

#[derive(Deserialize)]
struct QueryResponse<'a> {
    #[serde(rename = "Items", borrow)]
    records: Vec<Record<'a>>,
    #[serde(rename = "LastEvaluatedKey", borrow)]
    last_key: Option<&'a RawValue>,
}

/// The part of an inventory that a Query has returned so far.
struct InventoryPages {
    holder: Holder,
    /// The slots up to the last one that was returned.
    slots: Vec<SlotState>,
    /// The wallet sorts after all slots.
    has_wallet: bool,
}

impl InventoryPages {
    /// Checks one page and returns the key at which the next one starts.
    fn add_page(&mut self, exchange: &Exchange, slots_per_player: u32) -> Result<Option<String>> {
        let response: QueryResponse = exchange.parse_response()?;
        for record in &response.records {
            let key = record.parse_key()?;
            let remaining_numbers = self.slots.len() as u64..u64::from(slots_per_player);
            let is_in_order =
                !self.has_wallet && key.slot_number.is_none_or(|number| remaining_numbers.contains(&number));
            ensure!(
                key.holder == self.holder && is_in_order,
                "a Query of {} returned {key:?} out of order",
                self.holder
            );
            if let Some(number) = key.slot_number {
                self.slots.resize(number as usize, SlotState::default());
                self.slots.push(decode_slot(key, Some(record))?);
            } else {
                decode_account(self.holder, Some(record))?;
                self.has_wallet = true;
            }
        }
        Ok(response.last_key.map(|key| key.get().to_owned()))
    }
}

impl GameTraffic {
    pub(super) async fn get_item(&self, exchange: &mut Exchange) -> Completion {
        let slot_index = self.planner.borrow_mut().sample_slot();
        let (start, key) = self.begin_read(slot_index);
        self.append_get_request(exchange.start_body(), key);
        self.call_and_check(RequestClass::GetItem, "GetItem", exchange, |exchange| {
            let observed = decode_slot(key, exchange.parse_response::<GetResponse>()?.record.as_ref())?;
            self.planner.borrow_mut().inventory.check_read(start, observed)
        })
        .await
    }

    /// The market's `update_count` only grows, so it serves as the version that all processes share.
    pub(super) async fn get_market(&self, exchange: &mut Exchange) -> Completion {
        let min_count = self.market_update_count.get();
        self.append_get_request(exchange.start_body(), Key::for_account(Holder::Market));
        self.call_and_check(RequestClass::GetItem, "GetItem", exchange, |exchange| {
            let record = exchange.parse_response::<GetResponse>()?.record;
            let count = decode_account(Holder::Market, record.as_ref())?.update_count;
            ensure!(
                count >= min_count,
                "stale read: the market has update_count={count}; expected at least {min_count}"
            );
            self.market_update_count.update(|known_count| known_count.max(count));
            Ok(())
        })
        .await
    }

    pub(super) async fn view_trade(&self, exchange: &mut Exchange) -> Completion {
        let reads = self.sample_trade_slots().map(|slot_index| self.begin_read(slot_index));
        let body = exchange.start_body();
        body.push_str(r#"{"TransactItems":["#);
        append_list(body, reads, |body, (_, key)| {
            body.push_str(r#"{"Get":{"#);
            append_table_and_key(body, &self.population, key);
            body.push_str("}}");
        });
        body.push_str("]}");
        self.call_and_check(RequestClass::TransactGet, "TransactGetItems", exchange, |exchange| {
            let mut item_ids = SmallVec::<[u64; 4]>::new();
            for ((start, key), response) in
                reads.into_iter().zip(exchange.parse_response::<TransactGetResponse>()?.responses)
            {
                let observed = decode_slot(key, response.record.as_ref())?;
                self.planner.borrow_mut().inventory.check_read(start, observed)?;
                let is_unique = observed.is_empty() || !item_ids.contains(&observed.item_id);
                ensure!(is_unique, "duplicated item: one TransactGetItems returned item_id={} twice", observed.item_id);
                item_ids.push(observed.item_id);
            }
            Ok(())
        })
        .await
    }

    /// Checks the content of every item, and the version of those that this shard owns.
    pub(super) async fn query_inventory(&self, exchange: &mut Exchange) -> Completion {
        let player = self.planner.borrow_mut().sample_player();
        let own_slots = self.planner.borrow().inventory.get_player_slots(player);
        let reads: Vec<(ReadStart, Key)> = own_slots.map(|slot_index| self.begin_read(slot_index)).collect();
        let holder = Holder::Player(player);
        let mut pages = InventoryPages { holder, slots: Vec::new(), has_wallet: false };
        let mut start_key: Option<String> = None;
        let mut page_count = 0;
        loop {
            page_count += 1;
            let body = exchange.start_body();
            append!(body, r#"{{"TableName":"{}","ConsistentRead":true,"#, self.population.get_table(holder));
            start_key.take().inspect(|key| append!(body, r#""ExclusiveStartKey":{key},"#));
            append!(
                body,
                r#""KeyConditionExpression":"pk = :pk","ExpressionAttributeValues":{{":pk":{{"S":"{holder}"}}}}}}"#
            );
            let check_page = |exchange: &Exchange| {
                ensure!(page_count <= MAX_PAGE_COUNT, "a Query of {holder} needs more than {MAX_PAGE_COUNT} pages");
                start_key = pages.add_page(exchange, self.population.slots_per_player)?;
                if start_key.is_some() {
                    return Ok(());
                }
                ensure!(pages.has_wallet, "lost account: a Query of {holder} returned no wallet");
                reads.iter().try_for_each(|&(start, key)| {
                    let observed = key.slot_number.and_then(|number| pages.slots.get(number as usize).copied());
                    self.planner.borrow_mut().inventory.check_read(start, observed.unwrap_or_default())
                })
            };
            let completion = self.call_and_check(RequestClass::Query, "Query", exchange, check_page).await;
            if start_key.is_none() {
                return completion;
            }
        }
    }

    /// Returns two pairs of neighbouring slots, all distinct.
    fn sample_trade_slots(&self) -> [usize; 4] {
        let mut planner = self.planner.borrow_mut();
        let pair_count = planner.inventory.player_slot_count / 2;
        let first_pair = planner.sample_slot() / 2 % pair_count;
        let second_pair = planner.sample_slot() / 2 % pair_count;
        let second_pair = if second_pair == first_pair { (first_pair + 1) % pair_count } else { second_pair };
        [2 * first_pair, 2 * first_pair + 1, 2 * second_pair, 2 * second_pair + 1]
    }

    fn begin_read(&self, slot_index: usize) -> (ReadStart, Key) {
        let inventory = &self.planner.borrow().inventory;
        (inventory.begin_read(slot_index), inventory.get_key(slot_index))
    }

    fn append_get_request(&self, body: &mut String, key: Key) {
        body.push_str(r#"{"ConsistentRead":true,"#);
        append_table_and_key(body, &self.population, key);
        body.push('}');
    }

    async fn call_and_check(
        &self,
        class: RequestClass,
        operation: &str,
        exchange: &mut Exchange,
        check_answer: impl FnOnce(&Exchange) -> Result<()>,
    ) -> Completion {
        let is_answered = self.client.call_operation(operation, exchange).await.is_ok();
        let is_correct = is_answered && self.client.context.report_error(check_answer(exchange)).is_some();
        Completion::without_writes(class, if is_correct { RequestResult::Succeeded } else { RequestResult::Failed })
    }
}
