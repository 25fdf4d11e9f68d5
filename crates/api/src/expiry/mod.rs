//! Deletes expired items in the background, at a bounded rate.
//!
//! Invariant: each deletion is conditional on the item's expiry time, and is sent only after the catalog has
//! confirmed the table's setting and two machines the time. A stale cluster map, a concurrent update or one wrong
//! clock therefore never loses an item. The node's own clock is only one of the readings, so it delays no deletion.

mod cursor;
mod outages;
mod schedule;

use crate::error::{ApiError, ApiResult};
use crate::operations::build_hash_range;
use crate::{Backend, Server};
use coppicedb_model::{
    Condition, ExpressionBinder, ExpressionNames, Item, KeyPosition, KeyRange, WriteAction, WriteKind, parse_json,
};
use coppicedb_protocol::{
    CallIdentity, CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, EXPIRY_DELETION_TIMEOUT, ItemWrite,
    ReturnedItems, TableRecord,
};
use cursor::PassCursor;
use futures_util::future::{join, join_all, select};
use outages::GroupOutages;
use schedule::{PageResult, Schedule};
use std::pin::pin;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const PAGE_ITEM_COUNT: u32 = 100;
/// The longest random delay of a table's first page.
const MAX_JITTER_NS: u64 = 1_000_000;
/// The agreed time is fetched again after this long. An old one is safe, because it is earlier.
const AGREED_TIME_LIFETIME: Duration = Duration::from_secs(1);
/// An older value is assumed not to be a time, as in DynamoDB.
const MAX_AGE_SECONDS: u64 = 5 * 365 * 24 * 60 * 60;

/// A result of [`Backend::fetch_agreed_unix_seconds`].
struct AgreedTime {
    unix_seconds: u64,
    fetched_at: Instant,
}

/// Returns the condition that is true for an item that has expired by the Unix time `now`.
fn build_expiry_condition(attribute: &str, now: u64) -> ApiResult<Condition> {
    let oldest = now.saturating_sub(MAX_AGE_SECONDS);
    let latest = now.saturating_sub(1);
    let values = parse_json(format!(r#"{{":oldest":{{"N":"{oldest}"}},":latest":{{"N":"{latest}"}}}}"#).as_bytes())?;
    let names = ExpressionNames::from_entries([("#expiry", attribute)]);
    Ok(ExpressionBinder::new(Some(&names), Some(&values)).bind_condition("#expiry BETWEEN :oldest AND :latest")?)
}

fn build_deletion(table: &TableRecord, item: &Item, condition: &Condition) -> ApiResult<ItemWrite> {
    Ok(ItemWrite {
        key: table.key_schema.build_item_key(table.id, item)?,
        action: WriteAction { kind: WriteKind::Delete, condition: Some(condition.clone()) },
        returned_items: ReturnedItems::default(),
    })
}

fn get_expiry_attribute(table: &TableRecord) -> Option<&str> {
    table.settings.time_to_live_attribute.as_deref().filter(|_| !table.is_deleting)
}

impl<B: Backend> Server<B> {
    /// Deletes expired items until shutdown. One thread of each node runs it.
    pub async fn run_expiry(&self) {
        let outages = GroupOutages::default();
        let work = join(self.scan_tables(&outages), outages.probe_groups(&self.backend));
        select(pin!(work), pin!(self.wait_for_shutdown())).await;
    }

    async fn scan_tables(&self, outages: &GroupOutages) {
        let mut schedule = Schedule::new(Instant::now(), self.config.expiry_interval, self.config.expiry_scan_rate);
        let mut map_position = None;
        let mut agreed_time = None;
        loop {
            let now = Instant::now();
            let map = self.backend.get_cluster_map();
            if map_position.replace(map.get_position()) != Some(map.get_position()) {
                let tables = map.tables.values().filter(|table| get_expiry_attribute(table).is_some());
                // The order is random, so that frequent restarts do not always omit the same tables.
                let choose_due_time =
                    || now + Duration::from_nanos(self.backend.choose_random_value(0..=MAX_JITTER_NS));
                schedule.set_tables(tables.map(|table| table.id).collect(), choose_due_time);
            }
            let next_check_at = now + self.config.expiry_interval;
            let is_overloaded = self.backend.is_overloaded();
            let Some(hashes) = self.backend.get_expiry_range().filter(|_| !is_overloaded) else {
                sleep_until(next_check_at).await;
                continue;
            };
            let Some(mut scan) = schedule.take_due_scan(now) else {
                sleep_until(schedule.get_due_time().map_or(next_check_at, |due_at| due_at.min(next_check_at))).await;
                continue;
            };
            let table = &map.tables[&scan.table_id];
            let range = build_hash_range(table.id, &hashes);
            let cursor = scan.cursors.select_share(&range, || {
                KeyPosition { table_id: table.id, hash: self.backend.choose_random_value(hashes) }.to_boundary()
            });
            let result = self.expire_page(table, range, cursor, &mut agreed_time, outages).await;
            let result = result.unwrap_or_else(|error| {
                tracing::debug!(table = table.name, error = error.message, "a page of the expiry scan failed");
                let item_count = PAGE_ITEM_COUNT as usize;
                PageResult { item_count, unexpired_size_bytes: 0, has_expired_item: false, is_pass_complete: false }
            });
            schedule.finish_page(scan, now, result);
        }
    }

    /// Deletes the expired items of the next page of `cursor` within `range`. An error leaves `cursor` unchanged.
    async fn expire_page(
        &self,
        table: &TableRecord,
        range: KeyRange,
        cursor: &mut PassCursor,
        agreed_time: &mut Option<AgreedTime>,
        outages: &GroupOutages,
    ) -> ApiResult<PageResult> {
        let (unread_keys, direction) = cursor.get_next_range();
        let range = range.intersect(&unread_keys);
        let (page, prefix_end) = outages.read_available_page(&self.backend, range, direction, PAGE_ITEM_COUNT).await?;
        let mut deletions = Vec::new();
        let mut unexpired_size_bytes = page.items.iter().map(Item::get_size_bytes).sum();
        if let Some(attribute) = get_expiry_attribute(table).filter(|_| !page.items.is_empty())
            && let Some(unix_seconds) = self.refresh_agreed_time(agreed_time).await
        {
            let condition = build_expiry_condition(attribute, unix_seconds)?;
            for item in page.items.iter().filter(|item| condition.evaluate(Some(item))) {
                deletions.push(build_deletion(table, item, &condition)?);
                unexpired_size_bytes -= item.get_size_bytes();
            }
        }
        let has_expired_item = !deletions.is_empty();
        let deadline = Instant::now() + EXPIRY_DELETION_TIMEOUT;
        if has_expired_item && self.is_setting_current(table).await? {
            // The next pass repeats a deletion that fails, so the results are not needed.
            join_all(deletions.into_iter().map(|write| {
                let id = self.generate_unique_id();
                self.backend.execute_until(ClientRequest::Write(write, CallIdentity::new(id, 1)), deadline)
            }))
            .await;
        }
        let build_key = |item| table.key_schema.build_item_key(table.id, item);
        let full_page_keys = match page.items.first().zip(page.items.last()).filter(|_| page.is_limit_reached) {
            Some((first_item, last_item)) => Some((build_key(first_item)?, build_key(last_item)?)),
            None => None,
        };
        let is_pass_complete = cursor.advance_past_page(full_page_keys, prefix_end);
        Ok(PageResult { item_count: page.items.len(), unexpired_size_bytes, has_expired_item, is_pass_complete })
    }

    async fn refresh_agreed_time(&self, agreed_time: &mut Option<AgreedTime>) -> Option<u64> {
        if agreed_time.as_ref().is_none_or(|time| time.fetched_at.elapsed() >= AGREED_TIME_LIFETIME) {
            let unix_seconds = self.backend.fetch_agreed_unix_seconds().await?;
            *agreed_time = Some(AgreedTime { unix_seconds, fetched_at: Instant::now() });
        }
        agreed_time.as_ref().map(|time| time.unix_seconds)
    }

    async fn is_setting_current(&self, table: &TableRecord) -> ApiResult<bool> {
        let request = ClientRequest::Catalog(CatalogRequest::Describe { name: table.name.clone() });
        match self.backend.execute(request).await? {
            ClientResponse::Catalog(CatalogResponse::Table(current)) => Ok(current.id == table.id
                && current.settings.time_to_live_attribute == table.settings.time_to_live_attribute),
            ClientResponse::Catalog(_) => Ok(false),
            _ => Err(ApiError::from_unexpected_response()),
        }
    }
}
