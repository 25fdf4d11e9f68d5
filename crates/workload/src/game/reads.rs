//! Sends the game's reads and checks their answers.

use anyhow::{Result, ensure};
use serde::Deserialize;
use smallvec::SmallVec;

use super::inventory::ReadStart;
use super::key::{Holder, Key};
use super::query::InventoryQuery;
use super::record::{Record, SlotState, decode_account, decode_slot};
use super::request::{append_list, append_table_and_key};
use super::traffic::GameTraffic;
use crate::arguments::{IndexKind, IndexReads};
use crate::client::Exchange;
use crate::report::{Completion, RequestClass, RequestResult};

#[derive(Deserialize)]
struct GetResponse<'a> {
    #[serde(rename = "Item", borrow)]
    record: Option<Record<'a>>,
}

#[derive(Deserialize)]
struct IndexResponse<'a> {
    #[serde(rename = "Items", borrow)]
    records: Vec<Record<'a>>,
}

#[derive(Deserialize)]
struct TransactGetResponse<'a> {
    #[serde(rename = "Responses", borrow)]
    responses: [GetResponse<'a>; 4],
}

impl GameTraffic {
    pub(super) async fn get_item(&self, exchange: &mut Exchange) -> Completion {
        let slot_index = self.planner.borrow_mut().sample_slot();
        let start = self.begin_read(slot_index);
        self.append_get_request(exchange.start_body(), start.key);
        self.call_and_check(RequestClass::GetItem, "GetItem", exchange, |exchange| {
            let observed = decode_slot(start.key, exchange.parse_response::<GetResponse>()?.record.as_ref())?;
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
        append_list(body, reads, |body, start| {
            body.push_str(r#"{"Get":{"#);
            append_table_and_key(body, &self.population, start.key);
            body.push_str("}}");
        });
        body.push_str("]}");
        self.call_and_check(RequestClass::TransactGet, "TransactGetItems", exchange, |exchange| {
            let mut item_ids = SmallVec::<[u64; 4]>::new();
            for (start, response) in reads.into_iter().zip(exchange.parse_response::<TransactGetResponse>()?.responses)
            {
                let observed = decode_slot(start.key, response.record.as_ref())?;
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
        let player = self.population.find_nearest_player(self.planner.borrow().inventory.shard, player);
        let own_slots = self.planner.borrow().inventory.get_player_slots(player);
        let reads: Vec<ReadStart> = own_slots.map(|slot_index| self.begin_read(slot_index)).collect();
        let holder = Holder::Player(player);
        let mut query = InventoryQuery::for_holder(&self.population, holder);
        loop {
            query.append_request(exchange.start_body());
            let check_page = |exchange: &Exchange| {
                query.add_page(exchange)?;
                if query.has_next_page() {
                    return Ok(());
                }
                ensure!(query.has_wallet(), "lost account: a Query of {holder} returned no wallet");
                reads.iter().try_for_each(|&start| self.check_queried_slot(&query, start))
            };
            let completion = self.call_and_check(RequestClass::Query, "Query", exchange, check_page).await;
            if !query.has_next_page() {
                return completion;
            }
        }
    }

    /// A consistent read must return exactly the slot that has had the item throughout, with its current version.
    pub(super) async fn find_owner(&self, exchange: &mut Exchange) -> Completion {
        let arguments = &self.client.context.arguments;
        let index = arguments.index.expect("--index-reads requires --index");
        let is_consistent = arguments.index_reads == Some(IndexReads::Consistent);
        let slot_index = self.planner.borrow_mut().sample_slot();
        let (key, state) = (self.begin_read(slot_index).key, self.planner.borrow().inventory.get_state(slot_index));
        let (body, item_id) = (exchange.start_body(), state.item_id);
        append!(body, r#"{{"TableName":"{}","#, self.population.get_table(key.holder));
        append!(body, r#""IndexName":"{}","ConsistentRead":{is_consistent},"#, index.get_index_name());
        append!(body, r#""ExpressionAttributeValues":{{":id":{{"N":"{item_id}"}}"#);
        if index == IndexKind::Local {
            append!(
                body,
                r#",":pk":{{"S":"{}"}}}},"KeyConditionExpression":"pk = :pk AND item_id = :id"}}"#,
                key.holder
            );
        } else {
            body.push_str(r#"},"KeyConditionExpression":"item_id = :id"}"#);
        }
        self.call_and_check(RequestClass::IndexQuery, "Query", exchange, |exchange| {
            let records = exchange.parse_response::<IndexResponse>()?.records;
            let keys = records.iter().map(Record::parse_key).collect::<Result<Vec<_>>>()?;
            if is_consistent && !state.is_empty() && self.planner.borrow().inventory.is_settled_at(slot_index, state) {
                ensure!(keys == [key], "stale index: item_id={item_id} of {key:?} has entries with keys={keys:?}");
                let is_current = index != IndexKind::All || decode_slot(key, records.first())? == state;
                ensure!(is_current, "stale index: the entry of {key:?} differs from {state:?}");
            }
            Ok(())
        })
        .await
    }

    /// Each key of a Query is a separate read, so a slot whose key changes meanwhile may have two items or none.
    fn check_queried_slot(&self, query: &InventoryQuery, start: ReadStart) -> Result<()> {
        let inventory = &mut self.planner.borrow_mut().inventory;
        let mut items = query.list_slot_items(start.key);
        if items.clone().all(|state| state.key_suffix != start.key.suffix) {
            inventory.check_read(start, SlotState::default())?;
        }
        items.try_for_each(|state| inventory.check_read(start, state))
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

    fn begin_read(&self, slot_index: usize) -> ReadStart {
        self.planner.borrow().inventory.begin_read(slot_index)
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
