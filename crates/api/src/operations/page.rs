//! Query and Scan.
//!
//! Invariant: a page is defined by a key range, and a segment by a range of hash values. Neither refers to partitions,
//! so paging returns each item once while leaves split, merge and migrate.

use super::call::{Call, Usage};
use super::decoding::{
    ReturnConsumedCapacity, Text, decode_input, refuse_parameters, require_parameter, require_range,
};
use super::encoding::{MAX_PAGE_JSON_BYTES, begin_element, begin_member, write_item, write_member};
use super::expression_memory::ExpressionMemory;
use super::index_reads::{IndexPage, IndexRead};
use crate::Backend;
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::large_requests::{EncodingSteps, LARGE_STEP_BYTES, ReadSample};
use crate::table_cache::Table;
use coppicedb_model::{
    CHEAP_EVALUATION_BYTES, Condition, Direction, EvaluationBudget, ExpressionBinder, ExpressionNames,
    ExpressionValues, Item, Key, KeyPosition, KeyRange, MAX_ITEM_BYTES, Projection, TableId, get_next_key,
};
use coppicedb_protocol::{ClientRequest, ClientResponse, IndexRecord, Page, ScanRequest, TryNumber};
use serde::Deserialize;
use std::{cell::Cell, ops::RangeInclusive};
use tokio::time::Instant;

pub(super) const MAX_PAGE_BYTES: u32 = 1 << 20;
/// The memory of an item in a page beyond its size: its handle, its encoding and its allocation.
const ITEM_OVERHEAD_BYTES: usize = 64;
/// Hardly a smaller size allows enough distinct keys to fill a page.
const MIN_ITEM_BYTES: usize = 4;
const MAX_LIMIT: i64 = i32::MAX as i64;
const MAX_SEGMENT_COUNT: i64 = 1_000_000;

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum Select {
    AllAttributes,
    AllProjectedAttributes,
    SpecificAttributes,
    Count,
}

/// The parameters of both operations. Each refuses those of the other.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct PageInput<'a> {
    #[serde(borrow)]
    table_name: Text<'a>,
    index_name: Option<Text<'a>>,
    key_condition_expression: Option<Text<'a>>,
    scan_index_forward: Option<bool>,
    segment: Option<i64>,
    total_segments: Option<i64>,
    filter_expression: Option<Text<'a>>,
    projection_expression: Option<Text<'a>>,
    expression_attribute_names: Option<ExpressionNames>,
    expression_attribute_values: Option<ExpressionValues>,
    select: Option<Select>,
    limit: Option<i64>,
    exclusive_start_key: Option<Item>,
    consistent_read: Option<bool>,
    return_consumed_capacity: Option<ReturnConsumedCapacity>,
}

struct Expressions {
    key_condition: Option<Condition>,
    filter: Option<Condition>,
    projection: Option<Projection>,
}

/// The keys that a page can have.
#[derive(Clone)]
pub(super) struct PageBounds {
    pub range: KeyRange,
    pub direction: Direction,
    pub limit: usize,
    pub is_query: bool,
}

impl PageBounds {
    /// Returns whether no key of `table` within these bounds can follow that of `item`.
    fn is_last_possible_item(&self, table: &Table, item: &Item) -> bool {
        let is_last_key = |key: Key| match self.direction {
            Direction::Forward => get_next_key(&key) == self.range.end,
            Direction::Backward => key == self.range.start,
        };
        self.is_query && (table.key_schema.sort_key.is_none() || table.build_item_key(item).is_ok_and(is_last_key))
    }
}

impl PageInput<'_> {
    /// Returns `None` for a read of the table itself.
    fn plan_index_read<'a>(&self, table: &'a Table, expressions: &Expressions) -> ApiResult<Option<IndexRead<'a>>> {
        let Some(index_name) = &self.index_name else { return Ok(None) };
        let projected_names =
            expressions.projection.as_ref().map(Projection::collect_attribute_names).unwrap_or_default();
        let filtered_names = expressions.filter.as_ref().map(Condition::collect_attribute_names).unwrap_or_default();
        let selects_all = self.select == Some(Select::AllAttributes);
        let is_query = expressions.key_condition.is_some();
        IndexRead::new(table, index_name, is_query, selects_all, projected_names, filtered_names).map(Some)
    }

    /// Also validates `Limit` and `Select`.
    fn bind_expressions(&self, memory: &mut ExpressionMemory<'_>) -> ApiResult<Expressions> {
        require_range("Limit", self.limit.unwrap_or(MAX_LIMIT), 1..=MAX_LIMIT)?;
        match (self.select, self.projection_expression.is_some()) {
            (Some(Select::AllProjectedAttributes), _) if self.index_name.is_none() => {
                return Err(ApiError::from_invalid_input("Select=ALL_PROJECTED_ATTRIBUTES requires an IndexName"));
            }
            (Some(Select::SpecificAttributes), false)
            | (Some(Select::AllAttributes | Select::AllProjectedAttributes | Select::Count), true) => {
                let message = "Select must be SPECIFIC_ATTRIBUTES exactly if there is a ProjectionExpression";
                return Err(ApiError::from_invalid_input(message));
            }
            _ => {}
        }
        let names = self.expression_attribute_names.as_ref();
        let values = self.expression_attribute_values.as_ref();
        let mut binder = ExpressionBinder::new(names, values);
        let expressions = Expressions {
            key_condition: self
                .key_condition_expression
                .as_ref()
                .map(|text| binder.bind_key_condition(text))
                .transpose()?,
            filter: self.filter_expression.as_ref().map(|text| binder.bind_filter(text)).transpose()?,
            projection: self.projection_expression.as_ref().map(|text| binder.bind_projection(text)).transpose()?,
        };
        memory.finish_binder(&binder)?;
        Ok(expressions)
    }

    /// Returns the hash values that a Scan covers.
    fn get_segment_hashes(&self) -> ApiResult<RangeInclusive<u64>> {
        if self.segment.is_none() && self.total_segments.is_none() {
            return Ok(0..=u64::MAX);
        }
        let segment_count = require_parameter("TotalSegments", self.total_segments)?;
        let segment_count = require_range("TotalSegments", segment_count, 1..=MAX_SEGMENT_COUNT)?;
        let segment = require_range("Segment", require_parameter("Segment", self.segment)?, 0..=segment_count - 1)?;
        let get_first_hash = |segment: i64| ((segment as u128) << 64) / segment_count as u128;
        Ok(get_first_hash(segment) as u64..=(get_first_hash(segment + 1) - 1) as u64)
    }

    fn get_direction(&self) -> Direction {
        if self.scan_index_forward == Some(false) { Direction::Backward } else { Direction::Forward }
    }

    /// Removes the keys up to `ExclusiveStartKey` from `range`, which must contain that key.
    fn skip_to_start_key(
        &self,
        table: &Table,
        index_read: Option<&IndexRead<'_>>,
        range: KeyRange,
    ) -> ApiResult<KeyRange> {
        let Some(key_attributes) = &self.exclusive_start_key else { return Ok(range) };
        let start_key = match index_read {
            Some(read) => read.build_lookup_key(key_attributes),
            None => table.build_lookup_key(key_attributes),
        };
        let start_key = start_key.map_err(|error| {
            ApiError::new(error.kind, format!("The provided starting key is invalid: {}", error.message))
        })?;
        if !range.contains(&start_key) {
            let message = format!(
                "The provided starting key is outside the key condition or the scanned segment: \
                 ExclusiveStartKey={key_attributes:?}"
            );
            return Err(ApiError::new(ErrorKind::Validation, message));
        }
        Ok(range.intersect(&match self.get_direction() {
            Direction::Forward => KeyRange { start: get_next_key(&start_key), ..KeyRange::ALL },
            Direction::Backward => KeyRange { end: start_key, ..KeyRange::ALL },
        }))
    }
}

/// Returns the keys of a table whose hash value is in `hashes`.
fn build_hash_range(table_id: TableId, hashes: &RangeInclusive<u64>) -> KeyRange {
    let build_boundary = |hash| KeyPosition { table_id, hash }.to_boundary();
    let end = hashes.end().checked_add(1).map_or_else(|| table_id.get_range().end, build_boundary);
    KeyRange { start: build_boundary(*hashes.start()), end }
}

/// Reads up to `max_item_count` items and about 1 MB. The range can be empty.
async fn read_page(
    backend: &impl Backend,
    create_request: fn(ScanRequest, TryNumber) -> ClientRequest,
    request: ScanRequest,
    try_number: TryNumber,
    deadline: Instant,
) -> ApiResult<Page> {
    if request.range.is_empty() {
        return Ok(Page::default());
    }
    match backend.execute_until(create_request(request, try_number), deadline).await? {
        ClientResponse::Page(page) => Ok(page),
        _ => Err(ApiError::from_unexpected_response()),
    }
}

pub(super) fn measure_page(page: &Page) -> usize {
    page.items.iter().map(Item::get_size_bytes).sum()
}

/// Returns at least half of the memory of a full page of up to `max_item_count` items whose mean size is at
/// least `min_item_bytes`.
fn estimate_page_memory(max_item_count: usize, min_item_bytes: usize) -> usize {
    let page_bytes = MAX_PAGE_BYTES as usize;
    let size_bytes = max_item_count.saturating_mul(MAX_ITEM_BYTES).min(page_bytes);
    size_bytes.max(max_item_count.min(page_bytes / min_item_bytes) * ITEM_OVERHEAD_BYTES)
}

/// Ends `page` before the item on which the filter and the projection would exceed one [`EvaluationBudget`], and returns
/// the cost of the rest. Each item also costs the size of both, because an evaluation can pass all their names and values.
fn limit_evaluation_cost(page: &mut Page, expressions: &Expressions) -> ApiResult<usize> {
    let (filter, projection) = (expressions.filter.as_ref(), expressions.projection.as_ref());
    let expression_bytes =
        filter.map_or(0, Condition::get_size_bytes) + projection.map_or(0, Projection::get_size_bytes);
    let mut budget = EvaluationBudget::default();
    for (index, item) in page.items.iter().enumerate() {
        match budget.spend_bytes(expression_bytes + filter.map_or(0, |filter| filter.estimate_cost(Some(item)))) {
            Ok(()) => {}
            Err(error) if index == 0 => return Err(error.into()),
            Err(_) => {
                page.items.truncate(index);
                page.is_limit_reached = true;
                break;
            }
        }
    }
    Ok(budget.get_spent_bytes())
}

/// Appends the matching items and returns their number. Ends `page` once its JSON has reached its limit.
async fn write_items(
    page: &mut Page,
    mut steps: EncodingSteps<'_>,
    is_match: impl Fn(&Item) -> bool,
    expressions: &Expressions,
    write_match: impl Fn(&mut Vec<u8>, &Item),
    output: &mut Vec<u8>,
) -> usize {
    if expressions.projection.is_none() && expressions.filter.is_none() {
        output.reserve(page.items.iter().map(|item| item.as_bytes().len() * 2).sum());
    }
    begin_member(output, "Items").push(b'[');
    let mut match_count = 0;
    for (index, item) in page.items.iter().enumerate() {
        if output.len() >= MAX_PAGE_JSON_BYTES {
            page.items.truncate(index);
            page.is_limit_reached = true;
            break;
        }
        page.items.get(index + 1).inspect(|item| item.preload_bytes());
        if is_match(item) {
            write_match(begin_element(output), item);
            match_count += 1;
        }
        steps.record_work(item.as_bytes().len() + ITEM_OVERHEAD_BYTES).await;
    }
    output.push(b']');
    match_count
}

impl<B: Backend> Call<'_, B> {
    pub async fn query_items(&mut self, output: &mut Vec<u8>) -> ApiResult {
        let input: PageInput<'_> = decode_input(self.request.body)?;
        refuse_parameters([("Segment", input.segment.is_some()), ("TotalSegments", input.total_segments.is_some())])?;
        let mut memory = ExpressionMemory::new(self.server);
        let expressions = input.bind_expressions(&mut memory)?;
        let key_condition = require_parameter("KeyConditionExpression", expressions.key_condition.as_ref())?;
        let table = self.resolve_table(&input.table_name).await?;
        let index_read = input.plan_index_read(&table, &expressions)?;
        let range = match index_read.as_ref().map(|read| read.index) {
            Some(IndexRecord { schema, feed_id, .. }) => {
                let filter_result =
                    expressions.filter.iter().try_for_each(|filter| schema.validate_query_filter(filter));
                filter_result.and_then(|()| schema.build_key_range(*feed_id, key_condition))
            }
            None => {
                let filter_result =
                    expressions.filter.iter().try_for_each(|filter| table.key_schema.validate_query_filter(filter));
                filter_result.and_then(|()| table.key_schema.build_key_range(table.id, key_condition))
            }
        };
        self.write_page(&input, &expressions, &table, index_read, range.map_err(ApiError::from_schema_error)?, output)
            .await
    }

    pub async fn scan_items(&mut self, output: &mut Vec<u8>) -> ApiResult {
        let input: PageInput<'_> = decode_input(self.request.body)?;
        refuse_parameters([
            ("KeyConditionExpression", input.key_condition_expression.is_some()),
            ("ScanIndexForward", input.scan_index_forward.is_some()),
        ])?;
        let mut memory = ExpressionMemory::new(self.server);
        let expressions = input.bind_expressions(&mut memory)?;
        let hashes = input.get_segment_hashes()?;
        let table = self.resolve_table(&input.table_name).await?;
        let index_read = input.plan_index_read(&table, &expressions)?;
        let range = build_hash_range(index_read.as_ref().map_or(table.id, |read| read.index.feed_id), &hashes);
        self.write_page(&input, &expressions, &table, index_read, range, output).await
    }

    /// Reads a page within the node's capacity for multi-item reads.
    pub async fn read_admitted_page(&self, bounds: &PageBounds) -> ApiResult<Page> {
        let PageBounds { ref range, direction, limit, is_query } = *bounds;
        let try_number = self.request.get_try_number();
        let create_request = if is_query { ClientRequest::Query } else { ClientRequest::Scan };
        let read_up_to = |item_count: usize, max_size_bytes| {
            let request =
                ScanRequest { range: range.clone(), direction, max_item_count: item_count as u32, max_size_bytes };
            read_page(&self.server.backend, create_request, request, try_number, self.get_read_deadline())
        };
        let max_item_count = Cell::new(limit);
        let read_sample = async |sample_bytes: usize| {
            let sample_item_count = sample_bytes / ITEM_OVERHEAD_BYTES;
            let page = read_up_to(limit.min(sample_item_count), sample_bytes as u32).await?;
            let (item_count, size_bytes) = (page.items.len(), measure_page(&page));
            if item_count >= limit || (size_bytes < sample_bytes && item_count < sample_item_count) {
                return Ok(ReadSample::Complete(page));
            }
            let mean_item_bytes = (size_bytes / item_count).max(1);
            // Later items can be far smaller than the sampled ones, and must not take over twice the reservation.
            let page_item_count = MAX_PAGE_BYTES as usize / mean_item_bytes.min(ITEM_OVERHEAD_BYTES);
            max_item_count.set(limit.min(2 * page_item_count));
            Ok(ReadSample::Large { size_bytes: estimate_page_memory(limit, mean_item_bytes) })
        };
        let read = || read_up_to(max_item_count.get(), MAX_PAGE_BYTES);
        let max_memory_bytes = estimate_page_memory(limit, MIN_ITEM_BYTES);
        self.server.run_multi_item_read(max_memory_bytes, || self.server.read_page_sample(read_sample), read).await
    }

    async fn write_page(
        &mut self,
        input: &PageInput<'_>,
        expressions: &Expressions,
        table: &Table,
        index_read: Option<IndexRead<'_>>,
        range: KeyRange,
        output: &mut Vec<u8>,
    ) -> ApiResult {
        let (key_condition, is_consistent) = (expressions.key_condition.as_ref(), input.consistent_read == Some(true));
        let bounds = PageBounds {
            range: input.skip_to_start_key(table, index_read.as_ref(), range)?,
            direction: input.get_direction(),
            limit: input.limit.unwrap_or(MAX_LIMIT) as usize,
            is_query: key_condition.is_some(),
        };
        let IndexPage { mut page, last_entry, entry_bytes } = match &index_read {
            Some(read) => Box::pin(self.read_index_page(read, bounds.clone(), key_condition, is_consistent)).await?,
            None if self.is_snapshot_requested()? => {
                return Err(ApiError::from_invalid_input("X-Coppice-Snapshot requires an IndexName"));
            }
            None => IndexPage { page: self.read_admitted_page(&bounds).await?, last_entry: None, entry_bytes: 0 },
        };
        let cost_bytes = limit_evaluation_cost(&mut page, expressions)?;
        let memory_bytes = measure_page(&page) + page.items.len() * ITEM_OVERHEAD_BYTES;
        let steps = self.server.begin_encoding(memory_bytes).await?;
        // A large page has just waited for its step.
        if memory_bytes < LARGE_STEP_BYTES && cost_bytes > CHEAP_EVALUATION_BYTES {
            self.server.wait_for_large_step(cost_bytes).await;
        }
        let is_match = |item: &Item| expressions.filter.as_ref().is_none_or(|filter| filter.evaluate(Some(item)));
        let match_count = if input.select == Some(Select::Count) {
            page.items.iter().filter(|item| is_match(item)).count()
        } else {
            // An item that was fetched only for the filter is returned as its entry.
            let is_reduced = expressions.projection.is_none() && input.select != Some(Select::AllAttributes);
            let reduced_read = index_read.as_ref().filter(|read| read.fetches_items() && is_reduced);
            let write_match = |output: &mut Vec<u8>, item: &Item| match reduced_read {
                Some(read) => read.index.schema.project_item(&table.key_schema, item).write_json(output),
                None => write_item(output, item, expressions.projection.as_ref()),
            };
            write_items(&mut page, steps, is_match, expressions, write_match, output).await
        };
        write_member(output, "Count", &match_count);
        write_member(output, "ScannedCount", &page.items.len());
        // The keys of an index can repeat, so a further entry is always possible.
        if let Some(last_item) = page.items.last().or(last_entry.as_ref()).filter(|_| page.is_limit_reached)
            && (index_read.is_some() || !bounds.is_last_possible_item(table, last_item))
        {
            let key = index_read
                .as_ref()
                .map_or_else(|| table.key_schema.extract_key(last_item), |read| read.extract_key(last_item));
            key.write_json(begin_member(output, "LastEvaluatedKey"));
        }
        if let Some(read) = &index_read {
            self.record_index_usage(read.index.feed_id, Usage::Read { size_bytes: entry_bytes, is_consistent });
        }
        if index_read.is_none_or(|read| read.fetches_items()) {
            self.record_usage(table.id, Usage::Read { size_bytes: measure_page(&page), is_consistent });
        }
        self.write_capacity(input.return_consumed_capacity, output);
        Ok(())
    }
}
