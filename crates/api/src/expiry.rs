//! Deletes expired items in the background, at a bounded rate.
//!
//! Invariant: each deletion is conditional on the item's expiry time, and is sent only after the catalog has
//! confirmed the table's setting and another machine the time. A stale cluster map, a concurrent update or one wrong
//! clock therefore never loses an item.

use crate::error::{ApiError, ApiResult};
use crate::operations::{build_hash_range, read_page};
use crate::sigv4::get_unix_seconds;
use crate::{Backend, Server};
use coppicedb_model::{
    Condition, Direction, ExpressionBinder, ExpressionNames, Item, Key, KeyRange, TableId, WriteAction, WriteKind,
    get_next_key, parse_json,
};
use coppicedb_protocol::{
    CallIdentity, CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, ItemWrite, ReturnedItems, TableRecord,
};
use futures_util::future::{join_all, select};
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::{Duration, SystemTime};
use tokio::time::{Instant, sleep};

const PAGE_ITEM_COUNT: u32 = 100;
/// A page counts as at least this many items, which bounds the request rate for small tables and after errors.
const MIN_PAGE_COST: usize = 10;
/// An older value is assumed not to be a time, as in DynamoDB.
const MAX_AGE_SECONDS: u64 = 5 * 365 * 24 * 60 * 60;

/// The progress of one pass over a table.
struct Pass {
    started_at: Instant,
    /// The first key that the pass has not read, or `None` once it is complete.
    next_key: Option<Key>,
}

impl Pass {
    fn start() -> Self {
        Self { started_at: Instant::now(), next_key: Some(KeyRange::ALL.start) }
    }
}

/// Returns the condition that is true for an item that has expired by the Unix time `now`.
fn build_expiry_condition(attribute: &str, now: u64) -> ApiResult<Condition> {
    let (oldest, latest) = (now.saturating_sub(MAX_AGE_SECONDS), now.saturating_sub(1));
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

impl<B: Backend> Server<B> {
    /// Deletes expired items until shutdown. One thread of each node runs it.
    pub async fn run_expiry(&self) {
        let mut passes = BTreeMap::new();
        let run_passes = async {
            loop {
                if !self.advance_passes(&mut passes).await {
                    sleep(self.config.expiry_interval).await;
                }
            }
        };
        select(pin!(run_passes), pin!(self.wait_for_shutdown())).await;
    }

    /// Processes one page of each table that is due, so that a large table does not delay the others. Returns whether
    /// any table was due.
    async fn advance_passes(&self, passes: &mut BTreeMap<TableId, Pass>) -> bool {
        let map = self.backend.get_cluster_map();
        passes.retain(|table_id, _| map.tables.contains_key(table_id));
        let mut is_any_due = false;
        for table in map.tables.values().filter(|table| !table.is_deleting) {
            let Some(attribute) = &table.settings.time_to_live_attribute else { continue };
            let Some(hashes) = self
                .backend
                .get_expiry_range()
                .filter(|_| !self.backend.is_overloaded() && !self.admission.is_limiting())
            else {
                return false;
            };
            let pass = passes.entry(table.id).or_insert_with(Pass::start);
            if pass.next_key.is_none() && pass.started_at.elapsed() >= self.config.expiry_interval {
                *pass = Pass::start();
            }
            let Some(start) = pass.next_key.clone() else { continue };
            let range = build_hash_range(table.id, &hashes).intersect(&KeyRange { start, ..KeyRange::ALL });
            let result = self.expire_page(table, attribute, range, pass).await;
            let item_count = result.unwrap_or_else(|error| {
                tracing::debug!(table = table.name, error = error.message, "a page of the expiry scan failed");
                PAGE_ITEM_COUNT as usize
            });
            let page_cost = item_count.max(MIN_PAGE_COST) as u32;
            sleep(Duration::from_secs(1) * page_cost / self.config.expiry_scan_rate.max(1)).await;
            is_any_due = true;
        }
        is_any_due
    }

    /// Deletes the expired items of the first page of `range`, advances `pass`, and returns the number of items read.
    async fn expire_page(
        &self,
        table: &TableRecord,
        attribute: &str,
        range: KeyRange,
        pass: &mut Pass,
    ) -> ApiResult<usize> {
        let page = read_page(&self.backend, range, Direction::Forward, PAGE_ITEM_COUNT, 1).await?;
        let local_condition = build_expiry_condition(attribute, get_unix_seconds(SystemTime::now()))?;
        let candidates: Vec<_> = page.items.iter().filter(|item| local_condition.evaluate(Some(item))).collect();
        if !candidates.is_empty()
            && let Some(agreed_time) = self.backend.fetch_agreed_unix_seconds().await
            && self.is_setting_current(table).await?
        {
            let condition = build_expiry_condition(attribute, agreed_time)?;
            let expired_items = candidates.into_iter().filter(|item| condition.evaluate(Some(item)));
            let deletions = expired_items.map(|item| build_deletion(table, item, &condition));
            let deletions = deletions.collect::<ApiResult<Vec<_>>>()?;
            // The next pass repeats a deletion that fails, so the results are not needed.
            join_all(deletions.into_iter().map(|write| {
                let id = self.generate_unique_id();
                self.backend.execute(ClientRequest::Write(write, CallIdentity { id, try_number: 1 }))
            }))
            .await;
        }
        pass.next_key = match page.items.last().filter(|_| page.is_limit_reached) {
            Some(item) => Some(get_next_key(&table.key_schema.build_item_key(table.id, item)?)),
            None => None,
        };
        Ok(page.items.len())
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
