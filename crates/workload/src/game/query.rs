//! Builds the Query requests for one player's items, and checks their pages.

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::key::{Holder, Key};
use super::population::Population;
use super::record::{Record, SlotState, decode_account, decode_slot};
use crate::client::{Client, Exchange};

/// More than the number of keys in an inventory.
const MAX_PAGE_COUNT: usize = 100;

#[derive(Deserialize)]
struct QueryResponse<'a> {
    #[serde(rename = "Items", borrow)]
    records: Vec<Record<'a>>,
    #[serde(rename = "LastEvaluatedKey", borrow)]
    last_key: Option<&'a RawValue>,
}

/// A Query of an inventory, or of all keys of one slot, and what it has returned so far.
pub(super) struct InventoryQuery<'a> {
    population: &'a Population,
    holder: Holder,
    /// The key without a suffix of the only slot that is read.
    slot_key: Option<Key>,
    /// In the order of the sort keys.
    items: Vec<(Key, SlotState)>,
    /// The wallet sorts after all slots.
    has_wallet: bool,
    page_count: usize,
    start_key: Option<String>,
}

impl<'a> InventoryQuery<'a> {
    pub fn for_holder(population: &'a Population, holder: Holder) -> Self {
        Self {
            population,
            holder,
            slot_key: None,
            items: Vec::new(),
            has_wallet: false,
            page_count: 0,
            start_key: None,
        }
    }

    pub fn for_slot(population: &'a Population, key: Key) -> Self {
        Self { slot_key: Some(Key { suffix: 0, ..key }), ..Self::for_holder(population, key.holder) }
    }

    /// Returns whether the last request was answered with a page that is not the last.
    pub fn has_next_page(&self) -> bool {
        self.start_key.is_some()
    }

    pub fn has_wallet(&self) -> bool {
        self.has_wallet
    }

    /// Returns the items that were returned for the slot of `key`.
    pub fn list_slot_items(&self, key: Key) -> impl Iterator<Item = SlotState> + Clone {
        let first_index = self.items.partition_point(|(item_key, _)| item_key.slot_number < key.slot_number);
        let items = self.items[first_index..].iter();
        items.take_while(move |(item_key, _)| item_key.slot_number == key.slot_number).map(|&(_, state)| state)
    }

    /// Appends the request for the next page.
    pub fn append_request(&mut self, body: &mut String) {
        append!(body, r#"{{"TableName":"{}","ConsistentRead":true,"#, self.population.get_table(self.holder));
        if let Some(key) = self.start_key.take() {
            append!(body, r#""ExclusiveStartKey":{key},"#);
        }
        append!(body, r#""ExpressionAttributeValues":{{":pk":{{"S":"{}"}}"#, self.holder);
        if let Some(key) = self.slot_key {
            append!(body, r#",":prefix":{{"S":"{}"}}"#, key.format_sort_key());
            body.push_str(r#"},"KeyConditionExpression":"pk = :pk AND begins_with(sk, :prefix)"}"#);
        } else {
            body.push_str(r#"},"KeyConditionExpression":"pk = :pk"}"#);
        }
    }

    /// Checks the order and the content of one page.
    pub fn add_page(&mut self, exchange: &Exchange) -> Result<()> {
        let holder = self.holder;
        self.page_count += 1;
        ensure!(self.page_count <= MAX_PAGE_COUNT, "a Query of {holder} needs more than {MAX_PAGE_COUNT} pages");
        let response: QueryResponse = exchange.parse_response()?;
        self.items.reserve(response.records.len());
        for record in &response.records {
            let key = record.parse_key()?;
            ensure!(self.is_in_order(key), "a Query of {holder} returned {key:?} out of order");
            if key.slot_number.is_some() {
                self.items.push((key, decode_slot(key, Some(record))?));
            } else {
                decode_account(holder, Some(record))?;
                self.has_wallet = true;
            }
        }
        self.start_key = response.last_key.map(|key| key.get().to_owned());
        Ok(())
    }

    /// Reads all pages with unmeasured calls. A wrong page is reported as a violation, and ends the Query.
    pub async fn read_items(mut self, client: &Client) -> Result<Vec<(Key, SlotState)>> {
        let mut exchange = Exchange::default();
        loop {
            self.append_request(exchange.start_body());
            client.call_until_timeout("Query", &mut exchange).await?;
            client.context.report_error(self.add_page(&exchange));
            if !self.has_next_page() {
                return Ok(self.items);
            }
        }
    }

    fn is_in_order(&self, key: Key) -> bool {
        let is_after_last_item =
            self.items.last().is_none_or(|(last, _)| (last.slot_number, last.suffix) < (key.slot_number, key.suffix));
        let slot_count = u64::from(self.population.slots_per_player);
        key.holder == self.holder
            && !self.has_wallet
            && key.slot_number.is_none_or(|number| number < slot_count && is_after_last_item)
            && self.slot_key.is_none_or(|slot_key| slot_key.slot_number == key.slot_number)
    }
}
