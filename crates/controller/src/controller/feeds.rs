//! The feeds in the catalog.
//!
//! Invariants: a feed has a record exactly while neither its hidden table nor its source table is in deletion. The
//! sequence of a barrier never changes, and one version gives it to the end of a parent and the start of its child.

use super::Controller;
use crate::versioned_map::Record;
use coppicedb_model::{KeyAttribute, KeySchema, KeyType, TableId};
use coppicedb_protocol::{
    CatalogResponse, FeedBarrier, FeedDefinition, FeedRecord, FeedSchema, GroupId, LeaderContext, TableKind,
    TableRecord, TableSettings, Timestamp, format_feed_table_name, get_encoded_bytes,
};
use std::sync::Arc;

/// DynamoDB's 25 indexes, and the generations of streams that are kept for their retention.
const MAX_TABLE_FEED_COUNT: usize = 64;

impl Controller {
    fn put_feed(&mut self, feed: FeedRecord) {
        self.state.put_record(Record::Feed(feed.id, Some(Arc::new(feed))));
    }

    /// Returns the barrier of a change in the next version of the map.
    fn build_barrier(&self) -> FeedBarrier {
        FeedBarrier { feed_version: self.state.get_map().version + 1, sequence: None }
    }

    /// Returns `feed_id` with an end that has no sequence yet.
    fn build_ending_stream(&self, feed_id: TableId) -> Result<FeedRecord, CatalogResponse> {
        let feed = self.state.get_map().feeds.get_feed(feed_id).ok_or(CatalogResponse::NotFound)?;
        if !matches!(feed.definition.schema, FeedSchema::Stream(_)) {
            return Err(CatalogResponse::Invalid(format!("feed_id={} is not a stream", feed_id.0)));
        }
        // The round that ends a stream must follow the one that has started it, or the end could be below the start.
        if feed.start.sequence.is_none() || feed.end.is_some() {
            return Err(CatalogResponse::InUse);
        }
        Ok(FeedRecord { end: Some(self.build_barrier()), ..(**feed).clone() })
    }

    /// Returns the source table of `definition` if it can get that feed.
    fn validate_feed(&self, definition: &FeedDefinition) -> Result<&TableRecord, CatalogResponse> {
        let map = self.state.get_map();
        let table = map.tables.get(&definition.table_id).filter(|table| table.get_kind() == TableKind::User);
        let table = table.ok_or(CatalogResponse::NotFound)?;
        definition.schema.validate_limits().map_err(CatalogResponse::Invalid)?;
        if definition.parent_id.is_some() && !matches!(definition.schema, FeedSchema::Stream(_)) {
            return Err(CatalogResponse::Invalid(format!("the index name={} has a parent", definition.name)));
        }
        let latest = map.feeds.iterate_table_feeds(table.id).filter(|feed| feed.definition.name == definition.name);
        if table.is_deleting || latest.last().map(|feed| feed.id) != definition.parent_id {
            return Err(CatalogResponse::InUse);
        }
        if map.feeds.iterate_table_feeds(table.id).count() >= MAX_TABLE_FEED_COUNT {
            let message = format!("table {} has reached its limit of {MAX_TABLE_FEED_COUNT} feeds", table.name);
            return Err(CatalogResponse::Invalid(message));
        }
        Ok(table)
    }

    /// Returns the hidden table of the new feed.
    pub(super) fn create_feed(
        &mut self,
        context: &mut LeaderContext<'_>,
        definition: FeedDefinition,
        root_group_id: GroupId,
        created_unix_ms: u64,
    ) -> Result<Arc<TableRecord>, CatalogResponse> {
        let split_limits = self.validate_feed(&definition)?.settings.split_limits;
        let parent = definition.parent_id.map(|parent_id| self.build_ending_stream(parent_id)).transpose()?;
        let id = self.state.get_map().next_table_id;
        let build_attribute = |name: &str| KeyAttribute { name: name.into(), key_type: KeyType::Binary };
        let table = TableRecord {
            id,
            name: format_feed_table_name(id),
            key_schema: KeySchema { hash_key: build_attribute("hash"), sort_key: Some(build_attribute("sort")) },
            root_group_id,
            created_unix_ms,
            is_deleting: false,
            settings: TableSettings { split_limits, ..TableSettings::default() },
        };
        let feed = FeedRecord { id, definition, start: self.build_barrier(), end: None };
        self.check_table_count()?;
        self.check_catalog_growth(get_encoded_bytes(&(&table, &feed)))?;
        self.state.put_record(Record::FeedVersion(feed.start.feed_version));
        parent.into_iter().chain([feed]).for_each(|feed| self.put_feed(feed));
        Ok(self.write_table(context, table))
    }

    pub(super) fn end_stream(&mut self, context: &mut LeaderContext<'_>, feed_id: TableId) -> CatalogResponse {
        let feed = match self.build_ending_stream(feed_id) {
            Ok(feed) => feed,
            Err(refusal) => return refusal,
        };
        self.has_changed |= self.state.has_pending_changes();
        self.state.put_record(Record::FeedVersion(self.build_barrier().feed_version));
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

    /// Adds the deletion of the feed `table_id`, or of the feeds of that table, to the pending changes.
    pub(super) fn delete_feeds(&mut self, table_id: TableId) {
        let feeds = &self.state.get_map().feeds;
        let feeds = feeds.iterate_table_feeds(table_id).chain(feeds.get_feed(table_id));
        for feed_id in Vec::from_iter(feeds.map(|feed| feed.id)) {
            let table = TableRecord { is_deleting: true, ..(*self.state.get_map().tables[&feed_id]).clone() };
            self.state.put_table(table);
            self.state.put_record(Record::Feed(feed_id, None));
            // A later leader with an older map would otherwise report the feed as complete.
            self.state.put_record(Record::FeedVersion(self.build_barrier().feed_version));
        }
    }
}
