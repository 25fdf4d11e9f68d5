//! The feeds in the catalog.
//!
//! Invariants: a feed has a record exactly while its hidden table is not in deletion, and an index while its table
//! is not in deletion and lists it. The sequence of a barrier never changes, and one version gives it
//! to the end of a parent and the start of its child.

use super::Controller;
use crate::versioned_map::Record;
use coppicedb_model::{KeyAttribute, KeyRange, KeySchema, KeyType, TableId};
use coppicedb_protocol::{
    FeedBarrier, FeedDefinition, FeedRecord, FeedSchema, INDEXED_TABLE_TAG, IndexRecord, LeaderContext, TableRecord,
    TableSettings, Timestamp, WarmThroughput, format_feed_table_name,
};
use std::sync::Arc;

const MAX_BACKFILL_RANGE_COUNT: usize = 256;

impl Controller {
    pub(super) fn put_feed(&mut self, feed: FeedRecord) {
        self.state.put_record(Record::Feed(feed.id, Some(Arc::new(feed))));
    }

    /// Returns the barrier of a change in the next version of the map.
    pub(super) fn build_barrier(&self) -> FeedBarrier {
        FeedBarrier { feed_version: self.state.get_map().version + 1, sequence: None }
    }

    pub(super) fn raise_feed_version(&mut self) {
        self.state.put_record(Record::FeedVersion(self.build_barrier().feed_version));
    }

    /// Adds the hidden table of a new feed of `source` to the pending changes, and returns the record for the caller to put.
    pub(super) fn add_feed(
        &mut self,
        source: &TableRecord,
        definition: FeedDefinition,
        created_unix_ms: u64,
        warm_throughput: Option<WarmThroughput>,
    ) -> FeedRecord {
        let id = self.state.get_map().next_table_id;
        let build_attribute = |name: &str| KeyAttribute { name: name.into(), key_type: KeyType::Binary };
        self.state.put_table(TableRecord {
            id,
            name: format_feed_table_name(id),
            key_schema: KeySchema { hash_key: build_attribute("hash"), sort_key: Some(build_attribute("sort")) },
            root_group_id: self.choose_root_group().unwrap_or(source.root_group_id),
            created_unix_ms,
            is_deleting: false,
            settings: TableSettings {
                split_limits: source.settings.split_limits,
                warm_throughput,
                ..TableSettings::default()
            },
        });
        self.raise_feed_version();
        FeedRecord {
            id,
            definition,
            start: self.build_barrier(),
            end: None,
            unfilled_ranges: Vec::new(),
            retention_seconds: source.settings.stream.retention_seconds,
            source_group_id: source.root_group_id,
        }
    }

    pub(super) fn delete_feed(&mut self, feed_id: TableId) {
        let map = self.state.get_map();
        let mut hidden_table = (*map.tables[&feed_id]).clone();
        if let Some(feed) = map.feeds.get_feed(feed_id).filter(|feed| feed.get_stream().is_none()) {
            hidden_table.settings.tags.insert(INDEXED_TABLE_TAG.into(), feed.definition.table_id.0.to_string());
        }
        self.state.put_table(TableRecord { is_deleting: true, ..hidden_table });
        self.state.put_record(Record::Feed(feed_id, None));
        // A later leader with an older map would otherwise report the feed as complete.
        self.raise_feed_version();
    }

    fn change_hidden_table(&mut self, feed_id: TableId, change_settings: impl FnOnce(&mut TableSettings)) {
        let mut hidden_table = (*self.state.get_map().tables[&feed_id]).clone();
        change_settings(&mut hidden_table.settings);
        self.state.put_table(hidden_table);
    }

    /// Spreads the indexes whose warm throughput was set to its previous value, as after nodes were added.
    pub(super) fn spread_indexes_again(&mut self, context: &mut LeaderContext<'_>, feed_ids: &[TableId]) {
        for &feed_id in feed_ids {
            if self.state.get_map().tables.get(&feed_id).is_some_and(|table| !table.is_spreading()) {
                self.change_hidden_table(feed_id, |settings| {
                    settings.warm_throughput.iter_mut().for_each(|throughput| throughput.is_spreading = true);
                });
                self.state.write_version(context);
            }
        }
    }

    /// Returns the throughput for which the new `index` of `source` is spread: its warm throughput, or more for a backfill, which
    /// would otherwise deliver all entries to one group. The size of the cluster's data bounds that of `source`.
    fn plan_index_throughput(&self, source: &TableRecord, index: &IndexRecord) -> Option<WarmThroughput> {
        let limits = self.state.get_map().get_split_limits(source.id);
        let size_bytes: u64 = self.observations.groups.values().map(|group| group.load.size_bytes).sum();
        let leaf_count = if index.is_backfilling { size_bytes / limits.size_bytes.max(1) } else { 0 };
        let backfill_rate = leaf_count.min(MAX_BACKFILL_RANGE_COUNT as u64) * u64::from(limits.write_rate);
        let (read_rate, write_rate) = source
            .settings
            .get_index_warm_throughput(&index.name)
            .map_or((0, 0), |warm| (warm.read_rate, warm.write_rate));
        let write_rate = write_rate.max(backfill_rate);
        (read_rate > 0 || write_rate > 0).then_some(WarmThroughput { read_rate, write_rate, is_spreading: true })
    }

    /// Divides the keys of `table_id` into the ranges that a backfill reads concurrently.
    fn plan_backfill(&self, table_id: TableId) -> Vec<KeyRange> {
        let range_count = self.state.get_map().iterate_active_data_groups().count().clamp(1, MAX_BACKFILL_RANGE_COUNT);
        (0..range_count).map(|index| table_id.get_hash_part(index, range_count)).collect()
    }

    /// Adds the changes that give each index of `table` a feed, and delete the indexes that it no longer has. `previous`
    /// is the table in the latest version. A table without one has no item, so its indexes need no backfill.
    pub(super) fn update_table_feeds(&mut self, previous: Option<&TableRecord>, table: &mut TableRecord) {
        for feed in Vec::from_iter(self.state.get_map().feeds.iterate_table_feeds(table.id).cloned()) {
            let is_listed = table.settings.indexes.iter().any(|index| index.feed_id == feed.id);
            if feed.get_stream().is_none() && (table.is_deleting || !is_listed) {
                self.delete_feed(feed.id);
                continue;
            }
            if previous.is_some_and(|previous| previous.settings.split_limits != table.settings.split_limits) {
                self.change_hidden_table(feed.id, |settings| settings.split_limits = table.settings.split_limits);
            }
            let get_throughput = |table: &TableRecord| table.settings.get_index_warm_throughput(&feed.definition.name);
            if feed.get_stream().is_none()
                && previous.is_some_and(|previous| get_throughput(previous) != get_throughput(table))
            {
                let throughput = get_throughput(table).map(|warm| WarmThroughput { is_spreading: true, ..warm });
                self.change_hidden_table(feed.id, |settings| settings.warm_throughput = throughput);
            }
        }
        let source = table.clone();
        for index in table.settings.indexes.iter_mut().filter(|index| index.feed_id == IndexRecord::NO_FEED) {
            let (name, schema) = (index.name.clone(), FeedSchema::Index(index.schema.clone()));
            let definition = FeedDefinition { table_id: source.id, name, schema, parent_id: None };
            index.is_backfilling = previous.is_some();
            let unfilled_ranges = if index.is_backfilling { self.plan_backfill(source.id) } else { Vec::new() };
            let throughput = self.plan_index_throughput(&source, index);
            let feed = self.add_feed(&source, definition, source.created_unix_ms, throughput);
            index.feed_id = feed.id;
            self.put_feed(FeedRecord { unfilled_ranges, ..feed });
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
            // The leaves that only the backfill needed may merge again.
            let throughput = table.settings.get_index_warm_throughput(&feed.definition.name);
            self.change_hidden_table(feed_id, |settings| {
                let is_spreading = settings.warm_throughput.is_some_and(|warm| warm.is_spreading);
                settings.warm_throughput = throughput.map(|warm| WarmThroughput { is_spreading, ..warm });
            });
            self.state.put_table(table);
        }
        self.put_feed(FeedRecord { unfilled_ranges, ..(*feed).clone() });
        self.state.write_version(context);
    }

    /// Gives a sequence to every barrier up to `feed_version` that has none, or only to those of the streams of `table_id`.
    pub(super) fn complete_feed_barriers(
        &mut self,
        context: &mut LeaderContext<'_>,
        table_id: Option<TableId>,
        feed_version: u64,
        start_sequence: Timestamp,
        end_sequence: Timestamp,
    ) {
        self.has_changed |= self.state.has_pending_changes();
        let complete_barrier = |barrier: FeedBarrier, sequence| match barrier.is_completed_by(feed_version) {
            true => FeedBarrier { sequence: Some(sequence), ..barrier },
            false => barrier,
        };
        let is_covered =
            |feed: &FeedRecord| table_id.is_none_or(|id| id == feed.definition.table_id && feed.get_stream().is_some());
        // A parent precedes its child.
        for feed in Vec::from_iter(self.state.get_map().feeds.iterate_feeds().filter(|feed| is_covered(feed)).cloned())
        {
            let parent = feed.definition.parent_id.and_then(|parent_id| self.state.get_map().feeds.get_feed(parent_id));
            let start = complete_barrier(
                feed.start,
                parent.and_then(|parent| parent.get_end_sequence()).unwrap_or(start_sequence),
            );
            // The start can be from later rounds of another coordinator.
            let end = feed.end.map(|end| complete_barrier(end, end_sequence.max(start.sequence.unwrap_or_default())));
            if (start, end) != (feed.start, feed.end) {
                self.put_feed(FeedRecord { start, end, ..(*feed).clone() });
            }
        }
        self.state.write_version(context);
    }
}
