//! The feeds in the catalog.
//!
//! Invariants: a feed has a record exactly while neither its hidden table nor its source table is in deletion, and
//! that of an index while the table's settings list it. The sequence of a barrier never changes, and one version gives it
//! to the end of a parent and the start of its child.

use super::Controller;
use crate::versioned_map::Record;
use coppicedb_model::{KeyAttribute, KeyPosition, KeyRange, KeySchema, KeyType, TableId};
use coppicedb_protocol::{
    CatalogResponse, FeedBarrier, FeedDefinition, FeedRecord, FeedSchema, IndexRecord, LeaderContext, TableKind,
    TableRecord, TableSettings, Timestamp, format_feed_table_name, get_encoded_bytes,
};
use std::sync::Arc;

/// The generations of streams that one table keeps for their retention.
const MAX_GENERATION_COUNT: usize = 40;
const MAX_BACKFILL_RANGE_COUNT: usize = 256;

fn is_index(feed: &FeedRecord) -> bool {
    matches!(feed.definition.schema, FeedSchema::Index(_))
}

impl Controller {
    fn put_feed(&mut self, feed: FeedRecord) {
        self.state.put_record(Record::Feed(feed.id, Some(Arc::new(feed))));
    }

    /// Returns the barrier of a change in the next version of the map.
    fn build_barrier(&self) -> FeedBarrier {
        FeedBarrier { feed_version: self.state.get_map().version + 1, sequence: None }
    }

    fn raise_feed_version(&mut self) {
        self.state.put_record(Record::FeedVersion(self.build_barrier().feed_version));
    }

    /// Returns `feed_id` with an end that has no sequence yet.
    fn build_ending_stream(&self, feed_id: TableId) -> Result<FeedRecord, CatalogResponse> {
        let feed = self.state.get_map().feeds.get_feed(feed_id).ok_or(CatalogResponse::NotFound)?;
        if is_index(feed) {
            return Err(CatalogResponse::Invalid(format!("feed_id={} is not a stream", feed_id.0)));
        }
        // The round that ends a stream must follow the one that has started it, or the end could be below the start.
        if feed.start.sequence.is_none() || feed.end.is_some() {
            return Err(CatalogResponse::InUse);
        }
        Ok(FeedRecord { end: Some(self.build_barrier()), ..(**feed).clone() })
    }

    /// Returns the source table of `definition` if it can get that stream.
    fn validate_stream(&self, definition: &FeedDefinition) -> Result<Arc<TableRecord>, CatalogResponse> {
        let map = self.state.get_map();
        let table = map.tables.get(&definition.table_id).filter(|table| table.get_kind() == TableKind::User);
        let table = table.ok_or(CatalogResponse::NotFound)?;
        let FeedSchema::Stream(stream) = definition.schema else {
            return Err(CatalogResponse::Invalid(format!("name={} is not a stream", definition.name)));
        };
        stream.validate_limits().map_err(CatalogResponse::Invalid)?;
        let streams = || map.feeds.iterate_table_feeds(table.id).filter(|feed| !is_index(feed));
        let latest = streams().filter(|feed| feed.definition.name == definition.name).last();
        if table.is_deleting || latest.map(|feed| feed.id) != definition.parent_id {
            return Err(CatalogResponse::InUse);
        }
        if streams().count() >= MAX_GENERATION_COUNT {
            let message = format!("table {} has reached its limit of {MAX_GENERATION_COUNT} streams", table.name);
            return Err(CatalogResponse::Invalid(message));
        }
        Ok(table.clone())
    }

    /// Adds a feed of `source` and its hidden table to the pending changes, and returns that table.
    fn add_feed(
        &mut self,
        source: &TableRecord,
        definition: FeedDefinition,
        unfilled_ranges: Vec<KeyRange>,
        created_unix_ms: u64,
    ) -> Arc<TableRecord> {
        let id = self.state.get_map().next_table_id;
        let build_attribute = |name: &str| KeyAttribute { name: name.into(), key_type: KeyType::Binary };
        let table = TableRecord {
            id,
            name: format_feed_table_name(id),
            key_schema: KeySchema { hash_key: build_attribute("hash"), sort_key: Some(build_attribute("sort")) },
            root_group_id: self.choose_root_group().unwrap_or(source.root_group_id),
            created_unix_ms,
            is_deleting: false,
            settings: TableSettings { split_limits: source.settings.split_limits, ..TableSettings::default() },
        };
        self.raise_feed_version();
        self.put_feed(FeedRecord { id, definition, start: self.build_barrier(), end: None, unfilled_ranges });
        self.state.put_table(table)
    }

    /// Returns the hidden table of the new generation.
    pub(super) fn create_stream(
        &mut self,
        context: &mut LeaderContext<'_>,
        definition: FeedDefinition,
        created_unix_ms: u64,
    ) -> Result<Arc<TableRecord>, CatalogResponse> {
        let source = self.validate_stream(&definition)?;
        let parent = definition.parent_id.map(|parent_id| self.build_ending_stream(parent_id)).transpose()?;
        self.check_table_count(1)?;
        self.check_catalog_growth(get_encoded_bytes(&definition))?;
        self.has_changed |= self.state.has_pending_changes();
        parent.into_iter().for_each(|parent| self.put_feed(parent));
        let table = self.add_feed(&source, definition, Vec::new(), created_unix_ms);
        self.state.write_version(context);
        Ok(table)
    }

    /// Divides the keys of `table_id` into the ranges that a backfill reads concurrently.
    fn plan_backfill(&self, table_id: TableId) -> Vec<KeyRange> {
        let range_count = self.state.get_map().iterate_active_data_groups().count().clamp(1, MAX_BACKFILL_RANGE_COUNT);
        let get_bound = |index: usize| match u64::try_from(((index as u128) << 64) / range_count as u128) {
            Ok(hash) => KeyPosition { table_id, hash }.to_boundary(),
            Err(_) => table_id.get_range().end,
        };
        (0..range_count).map(|index| KeyRange { start: get_bound(index), end: get_bound(index + 1) }).collect()
    }

    /// Adds the changes that give each index of `table` a feed, and delete the feeds that it no longer has. `previous`
    /// is the table in the latest version. A table without one has no item, so its indexes need no backfill.
    pub(super) fn update_table_feeds(&mut self, previous: Option<&TableRecord>, table: &mut TableRecord) {
        let feeds = &self.state.get_map().feeds;
        for feed in Vec::from_iter(feeds.iterate_table_feeds(table.id).chain(feeds.get_feed(table.id)).cloned()) {
            let mut hidden_table = (*self.state.get_map().tables[&feed.id]).clone();
            let is_listed = table.settings.indexes.iter().any(|index| index.feed_id == feed.id);
            if table.is_deleting || (is_index(&feed) && feed.id != table.id && !is_listed) {
                self.state.put_table(TableRecord { is_deleting: true, ..hidden_table });
                self.state.put_record(Record::Feed(feed.id, None));
                // A later leader with an older map would otherwise report the feed as complete.
                self.raise_feed_version();
            } else if previous.is_some_and(|previous| previous.settings.split_limits != table.settings.split_limits) {
                hidden_table.settings.split_limits = table.settings.split_limits;
                self.state.put_table(hidden_table);
            }
        }
        let source = table.clone();
        for index in table.settings.indexes.iter_mut().filter(|index| index.feed_id == IndexRecord::NO_FEED) {
            let (name, schema) = (index.name.clone(), FeedSchema::Index(index.schema.clone()));
            let definition = FeedDefinition { table_id: source.id, name, schema, parent_id: None };
            index.is_backfilling = previous.is_some();
            let unfilled_ranges = if index.is_backfilling { self.plan_backfill(source.id) } else { Vec::new() };
            index.feed_id = self.add_feed(&source, definition, unfilled_ranges, source.created_unix_ms).id;
        }
    }

    pub(super) fn save_backfill(
        &mut self,
        context: &mut LeaderContext<'_>,
        feed_id: TableId,
        unfilled_ranges: Vec<KeyRange>,
    ) {
        let map = self.state.get_map();
        let Some(feed) = map.feeds.get_feed(feed_id).filter(|feed| !feed.unfilled_ranges.is_empty()).cloned() else {
            return;
        };
        let mut table = (*map.tables[&feed.definition.table_id]).clone();
        self.has_changed |= self.state.has_pending_changes();
        if unfilled_ranges.is_empty() {
            tracing::info!(table = table.name, index = feed.definition.name, "index backfilled");
            let index = table.settings.indexes.iter_mut().find(|index| index.feed_id == feed_id);
            index.into_iter().for_each(|index| index.is_backfilling = false);
            self.state.put_table(table);
        }
        self.put_feed(FeedRecord { unfilled_ranges, ..(*feed).clone() });
        self.state.write_version(context);
    }

    pub(super) fn end_stream(&mut self, context: &mut LeaderContext<'_>, feed_id: TableId) -> CatalogResponse {
        let feed = match self.build_ending_stream(feed_id) {
            Ok(feed) => feed,
            Err(refusal) => return refusal,
        };
        self.has_changed |= self.state.has_pending_changes();
        self.raise_feed_version();
        self.put_feed(feed);
        self.state.write_version(context);
        CatalogResponse::Done
    }

    /// Gives `sequence` to every barrier up to `feed_version` that has none.
    pub(super) fn complete_feed_barriers(
        &mut self,
        context: &mut LeaderContext<'_>,
        feed_version: u64,
        sequence: Timestamp,
    ) {
        self.has_changed |= self.state.has_pending_changes();
        let complete_barrier = |barrier: FeedBarrier| match barrier.is_completed_by(feed_version) {
            true => FeedBarrier { sequence: Some(sequence), ..barrier },
            false => barrier,
        };
        for feed in Vec::from_iter(self.state.get_map().feeds.iterate_feeds().cloned()) {
            let (start, end) = (complete_barrier(feed.start), feed.end.map(complete_barrier));
            if (start, end) != (feed.start, feed.end) {
                self.put_feed(FeedRecord { start, end, ..(*feed).clone() });
            }
        }
        self.state.write_version(context);
    }
}
