//! The pages of secondary indexes.
//!
//! Invariant: a consistent page is read only after the index has every write that was acknowledged before the request.

use super::call::Call;
use super::page::{MAX_PAGE_BYTES, PageBounds};
use crate::Backend;
use crate::connection::Reservation;
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::large_requests::{LARGE_STEP_BYTES, ReadSample};
use crate::table_cache::Table;
use coppicedb_feed::{FeedClient, IndexAddress, fetch_highest_version};
use coppicedb_model::{Condition, Direction, IndexProjection, Item, Key, KeyRange, MAX_ITEM_BYTES, get_next_key};
use coppicedb_protocol::{ClientRequest, ClientResult, FeedValue, GroupError, IndexRecord, Page, REQUEST_TIMEOUT};
use futures_util::future::try_join_all;
use smallvec::smallvec;
use std::cell::{Cell, RefCell};
use std::time::Duration;
use tokio::time::Instant;

const SNAPSHOT_HEADER: &str = "x-coppice-snapshot";
/// A snapshot page is not read again this long before the deadline.
const SNAPSHOT_MARGIN: Duration = Duration::from_secs(1);
/// The entries of a page whose items are read from the table.
const MAX_FETCHED_ITEM_COUNT: usize = 2_000;
const FETCH_CONCURRENCY: usize = 32;
/// A step fetches at most this many items for each earlier one, because a few small items say little about the next.
const FETCH_GROWTH_FACTOR: usize = 3;
/// A page that has items ends this long before the deadline, if its fetches have taken [`MIN_FETCH_WORK`].
const FETCH_MARGIN: Duration = Duration::from_secs(2);
const MIN_FETCH_WORK: Duration = Duration::from_secs(1);
/// A full page, and the item that completes it.
const MAX_FETCHED_BYTES: usize = MAX_PAGE_BYTES as usize + MAX_ITEM_BYTES;

/// A valid read of an index.
pub(super) struct IndexRead<'a> {
    pub table: &'a Table,
    pub index: &'a IndexRecord,
    /// The request needs an attribute that only the table has.
    fetches_items: bool,
}

/// The result of an [`IndexRead`].
pub(super) struct IndexPage {
    /// The entries, or the items that they were replaced by. It can be empty although a limit has ended it.
    pub page: Page,
    /// The last entry that was read.
    pub last_entry: Option<Item>,
    pub entry_bytes: usize,
}

/// Outdated indexes of a cached table can cause such an error, so the request runs again with those of the catalog.
fn create_schema_error(message: String) -> ApiError {
    ApiError::new(ErrorKind::SchemaMismatch, message)
}

impl<'a> IndexRead<'a> {
    /// `projected_names` and `filtered_names` are the top-level attributes of the request's expressions.
    pub fn new(
        table: &'a Table,
        index_name: &str,
        is_query: bool,
        selects_all: bool,
        projected_names: Vec<String>,
        filtered_names: Vec<String>,
    ) -> ApiResult<Self> {
        let index = table.indexes.iter().find(|index| index.name == index_name);
        let index = index
            .ok_or_else(|| create_schema_error(format!("The table does not have the specified index: {index_name}")))?;
        if index.is_backfilling {
            let kind = if index.is_local { "local" } else { "global" };
            return Err(create_schema_error(format!(
                "Cannot read from backfilling {kind} secondary index: {index_name}"
            )));
        }
        let join_missing_names = |mut names: Vec<String>| {
            names.retain(|name| !index.schema.is_projected(&table.key_schema, name));
            names.dedup();
            (!names.is_empty()).then(|| names.join(", "))
        };
        let reason = if selects_all && index.schema.projection != IndexProjection::All {
            Some(format!(
                "Select type ALL_ATTRIBUTES is not supported for global secondary index {index_name} because its projection type is not ALL"
            ))
        } else if let Some(names) = join_missing_names(projected_names) {
            Some(format!("Global secondary index {index_name} does not project [{names}]"))
        } else if !is_query && !index.is_local {
            // As in DynamoDB, the filter of a Scan sees the entry, which lacks the attributes that are not projected.
            None
        } else {
            join_missing_names(filtered_names).map(|names| {
                format!("Secondary index {index_name} does not project one or more filter attributes: [{names}]")
            })
        };
        match reason {
            Some(reason) if !index.is_local => {
                Err(create_schema_error(format!("One or more parameter values were invalid: {reason}")))
            }
            reason => Ok(Self { table, index, fetches_items: reason.is_some() }),
        }
    }

    pub fn fetches_items(&self) -> bool {
        self.fetches_items
    }

    /// Returns the key of an `ExclusiveStartKey`.
    pub fn build_lookup_key(&self, key_attributes: &Item) -> ApiResult<Key> {
        let result = self.index.schema.build_lookup_key(self.index.feed_id, &self.table.key_schema, key_attributes);
        result.map_err(ApiError::from_schema_error)
    }

    /// Returns the `LastEvaluatedKey` of `entry`, which can also be its item.
    pub fn extract_key(&self, entry: &Item) -> Item {
        self.index.schema.extract_key(&self.table.key_schema, entry)
    }

    fn build_entry_key(&self, entry: &Item) -> Option<Key> {
        self.index.schema.build_entry_key(self.index.feed_id, &self.table.build_item_key(entry).ok()?, entry)
    }

    fn convert_wait_error(&self, error: GroupError) -> ApiError {
        let message = format!(
            "index={:?} is not known to have all acknowledged writes after timeout={REQUEST_TIMEOUT:?}, because it is \
             behind its table or a replica group is unavailable",
            self.index.name
        );
        ApiError::new(
            if error == GroupError::TableDropped { ErrorKind::TableDropped } else { ErrorKind::Refused },
            message,
        )
    }
}

/// Its requests share the deadline of the call's reads.
impl<B: Backend> FeedClient for Call<'_, B> {
    fn execute_request(&self, request: ClientRequest) -> impl Future<Output = ClientResult> {
        self.server.backend.execute_until(request, self.get_read_deadline())
    }

    fn is_format_version_active(&self, version: u32) -> bool {
        self.server.backend.is_format_version_active(version)
    }
}

impl<B: Backend> Call<'_, B> {
    /// Returns whether the request asks for a page that shows one point in time.
    pub fn is_snapshot_requested(&self) -> ApiResult<bool> {
        match self.request.iterate_headers().find(|(name, _)| name.eq_ignore_ascii_case(SNAPSHOT_HEADER.as_bytes())) {
            Some((_, value)) if value.eq_ignore_ascii_case(b"true") => Ok(true),
            Some((_, value)) if !value.eq_ignore_ascii_case(b"false") => {
                Err(ApiError::from_invalid_input("the header X-Coppice-Snapshot must be true or false"))
            }
            _ => Ok(false),
        }
    }

    /// A Scan has no `key_condition`.
    pub async fn read_index_page(
        &self,
        read: &IndexRead<'_>,
        mut bounds: PageBounds,
        key_condition: Option<&Condition>,
        is_consistent: bool,
    ) -> ApiResult<IndexPage> {
        let IndexRead { table, index, fetches_items } = *read;
        let address = IndexAddress { feed_id: index.feed_id, root_group_id: table.root_group_id };
        if self.is_snapshot_requested()? {
            return self.read_snapshot_page(read, address, bounds).await;
        }
        if is_consistent {
            let local_condition = key_condition.filter(|_| index.is_local);
            let result =
                match local_condition.and_then(|condition| index.schema.build_local_item_range(table.id, condition)) {
                    Some(item_range) => address.wait_for_range(self, item_range).await,
                    None => address.wait_for_writes(self).await.map(drop),
                };
            result.map_err(|error| read.convert_wait_error(error))?;
        }
        if !fetches_items {
            return self.read_entries(&bounds).await;
        }
        bounds.limit = bounds.limit.min(MAX_FETCHED_ITEM_COUNT);
        self.fetch_items(read, self.read_entries(&bounds).await?).await
    }

    async fn read_entries(&self, bounds: &PageBounds) -> ApiResult<IndexPage> {
        let Page { items, is_limit_reached } = self.read_admitted_page(bounds).await?;
        let items: Vec<_> =
            items.iter().filter_map(|item| FeedValue::from_item(item).payload).map(Item::from_encoded).collect();
        let (last_entry, entry_bytes) = (items.last().cloned(), items.iter().map(Item::get_size_bytes).sum());
        Ok(IndexPage { page: Page { items, is_limit_reached }, last_entry, entry_bytes })
    }

    /// Reads the page until none of its keys has changed since the commit timestamp up to which the index was complete.
    async fn read_snapshot_page(
        &self,
        read: &IndexRead<'_>,
        address: IndexAddress,
        bounds: PageBounds,
    ) -> ApiResult<IndexPage> {
        if read.fetches_items {
            return Err(ApiError::from_invalid_input(
                "X-Coppice-Snapshot allows only attributes that the index projects",
            ));
        }
        while Instant::now() + SNAPSHOT_MARGIN < self.get_read_deadline() {
            let watermarks = address.wait_for_writes(self).await.map_err(|error| read.convert_wait_error(error))?;
            let result = self.read_entries(&bounds).await?;
            let _reservation = self.server.reserve_item(result.entry_bytes)?;
            let last_entry = result.last_entry.as_ref().filter(|_| result.page.is_limit_reached);
            let range = match (last_entry.and_then(|entry| read.build_entry_key(entry)), bounds.direction) {
                (Some(key), Direction::Forward) => KeyRange { end: get_next_key(&key), ..bounds.range.clone() },
                (Some(key), Direction::Backward) => KeyRange { start: key, ..bounds.range.clone() },
                (None, _) => bounds.range.clone(),
            };
            if fetch_highest_version(self, range).await.map_err(|error| read.convert_wait_error(error))?
                <= watermarks.resolved
            {
                return Ok(result);
            }
        }
        let message = format!(
            "the entries of this page of index={:?} change too often for X-Coppice-Snapshot; use a lower Limit or a narrower key condition",
            read.index.name
        );
        Err(ApiError::new(ErrorKind::Refused, message))
    }

    /// Replaces the entries by their items, up to the size of a page. It omits an entry that its item no longer gives.
    async fn fetch_items(&self, read: &IndexRead<'_>, entries: IndexPage) -> ApiResult<IndexPage> {
        let entry_count = entries.page.items.len();
        if entry_count == 0 {
            return Ok(entries);
        }
        let sizes = RefCell::new(ItemSizes::default());
        let read_sample = async || {
            let page = self.fetch_page(read, &entries, &sizes, true).await?;
            Ok(match sizes.borrow().estimate_total_bytes(entry_count) {
                ..LARGE_STEP_BYTES => ReadSample::Complete(page),
                size_bytes => ReadSample::Large { size_bytes: size_bytes.min(MAX_FETCHED_BYTES) },
            })
        };
        let read_items = || self.fetch_page(read, &entries, &sizes, false);
        let max_size_bytes = (entry_count * MAX_ITEM_BYTES).min(MAX_FETCHED_BYTES);
        let page = self.server.run_multi_item_read(max_size_bytes, read_sample, read_items).await?;
        Ok(IndexPage { page, ..entries })
    }

    /// Fetches the items of `entries` in concurrent steps, and adds their sizes to `sizes`. If `is_sample`, it keeps less
    /// than [`LARGE_STEP_BYTES`], and ends once `sizes` indicates that the page is larger.
    async fn fetch_page(
        &self,
        read: &IndexRead<'_>,
        entries: &IndexPage,
        sizes: &RefCell<ItemSizes>,
        is_sample: bool,
    ) -> ApiResult<Page> {
        let max_bytes = if is_sample { LARGE_STEP_BYTES - 1 } else { MAX_FETCHED_BYTES };
        let entry_count = entries.page.items.len();
        let (mut items, mut next_index, mut page_bytes) = (Vec::new(), 0, 0);
        // The longest step can have waited for an unavailable group, which must not shorten a page.
        let (mut work_duration, mut longest_step) = (Duration::ZERO, Duration::ZERO);
        while next_index < entry_count {
            let is_large_sample = is_sample && sizes.borrow().estimate_total_bytes(entry_count) >= LARGE_STEP_BYTES;
            let started_at = Instant::now();
            let is_late = started_at + FETCH_MARGIN >= self.get_read_deadline() && work_duration >= MIN_FETCH_WORK;
            if is_large_sample || (is_late && !items.is_empty()) {
                return Ok(Page { items, is_limit_reached: true });
            }
            let _reservation = self.server.reserve_item(entries.entry_bytes + page_bytes)?;
            let count = sizes.borrow().count_fetches(next_index, page_bytes, max_bytes).min(entry_count - next_index);
            let free_bytes = Cell::new(max_bytes - page_bytes);
            let step_entries = &entries.page.items[next_index..next_index + count];
            let fetches =
                try_join_all(step_entries.iter().map(|entry| self.fetch_item(read, entry, &free_bytes))).await?;
            sizes.borrow_mut().record_step(next_index, fetches.iter().map(|fetch| fetch.size_bytes));
            work_duration += started_at.elapsed().min(longest_step);
            longest_step = started_at.elapsed().max(longest_step);
            // The next step starts at the first item that was dropped.
            for fetch in fetches.into_iter().take_while(|fetch| fetch.reservation.is_some()) {
                (next_index, page_bytes) = (next_index + 1, page_bytes + fetch.size_bytes);
                items.extend(fetch.item);
                if page_bytes >= MAX_PAGE_BYTES as usize {
                    return Ok(Page { items, is_limit_reached: true });
                }
            }
        }
        Ok(Page { items, is_limit_reached: entries.page.is_limit_reached })
    }

    /// Subtracts the size of the item of `entry` from `free_bytes`, or else drops that item at once.
    async fn fetch_item(
        &self,
        read: &IndexRead<'_>,
        entry: &Item,
        free_bytes: &Cell<usize>,
    ) -> ApiResult<FetchedItem<'_>> {
        let item = self.read_keys(smallvec![read.table.build_item_key(entry)?]).await?.pop().flatten();
        let item = item.filter(|item| read.index.schema.has_same_key(entry, item));
        let size_bytes = item.as_ref().map_or(0, Item::get_size_bytes);
        if size_bytes > free_bytes.get() {
            return Ok(FetchedItem { item: None, size_bytes, reservation: None });
        }
        free_bytes.update(|free_bytes| free_bytes - size_bytes);
        Ok(FetchedItem { item, size_bytes, reservation: Some(self.server.reserve_item(size_bytes)?) })
    }
}

struct FetchedItem<'a> {
    item: Option<Item>,
    size_bytes: usize,
    /// `None` if the item was dropped, because the page had no room for it.
    reservation: Option<Reservation<'a>>,
}

/// What the fetches of one request have shown about the sizes of its items.
#[derive(Default)]
struct ItemSizes {
    /// The size in bytes for each of the first entries.
    known_sizes: Vec<usize>,
    /// The estimate for each further entry: the largest size of the latest step.
    item_bytes: Option<usize>,
}

impl ItemSizes {
    /// `sizes` belong to the entries from `first_index` on.
    fn record_step(&mut self, first_index: usize, sizes: impl ExactSizeIterator<Item = usize>) {
        let indexes = first_index..first_index + sizes.len();
        self.known_sizes.splice(first_index..indexes.end.min(self.known_sizes.len()), sizes);
        self.item_bytes = self.known_sizes[indexes].iter().copied().max();
    }

    fn estimate_total_bytes(&self, entry_count: usize) -> usize {
        let unknown_count = entry_count - self.known_sizes.len();
        self.known_sizes.iter().sum::<usize>() + unknown_count * self.item_bytes.unwrap_or(0)
    }

    /// Returns how many items to fetch from `first_index` on, for a page that has `page_bytes` and room for `max_bytes`.
    fn count_fetches(&self, first_index: usize, page_bytes: usize, max_bytes: usize) -> usize {
        if first_index == self.known_sizes.len() {
            let max_count = (FETCH_GROWTH_FACTOR * first_index).max(max_bytes / MAX_ITEM_BYTES).max(1);
            return count_next_fetches(page_bytes, self.item_bytes).min(max_count);
        }
        let mut total_bytes = page_bytes;
        let sizes = self.known_sizes[first_index..].iter().take(FETCH_CONCURRENCY).take_while(|&&size_bytes| {
            total_bytes += size_bytes;
            total_bytes - size_bytes < MAX_PAGE_BYTES as usize
        });
        sizes.count()
    }
}

/// Returns how many items to fetch at once for a page that has `page_bytes`, if each has `item_bytes` or an unknown size.
fn count_next_fetches(page_bytes: usize, item_bytes: Option<usize>) -> usize {
    let remaining_bytes = MAX_PAGE_BYTES as usize - page_bytes;
    remaining_bytes.div_ceil(item_bytes.unwrap_or(MAX_ITEM_BYTES).max(1)).min(FETCH_CONCURRENCY)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_fetches_complete_the_page_and_exceed_it_by_at_most_one_item() {
        assert_eq!([None, Some(0), Some(500)].map(|item_bytes| count_next_fetches(0, item_bytes)), [3, 32, 32]);
        for (page_bytes, item_bytes) in [(0, 390_000), (780_000, 390_000), (300_000, 100_000), (1_048_575, 1)] {
            let total_bytes = page_bytes + count_next_fetches(page_bytes, Some(item_bytes)) * item_bytes;
            let expected_sizes = MAX_PAGE_BYTES as usize..MAX_PAGE_BYTES as usize + item_bytes;
            assert!(expected_sizes.contains(&total_bytes), "page_bytes={page_bytes}, item_bytes={item_bytes}");
        }
    }
}
