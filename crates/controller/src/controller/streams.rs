//! The streams in the catalog, which follow their tables' settings, and their resharding.
//!
//! Invariants: a table has at most one generation without an end, and has it exactly while its stream is enabled. A
//! generation is deleted only after it has begun to end, and outlives its table until then.

use super::Controller;
use crate::versioned_map::Record;
use coppicedb_model::TableId;
use coppicedb_protocol::{
    CatalogResponse, FeedBarrier, FeedDefinition, FeedRecord, FeedSchema, LeaderContext,
    MAX_CAPTURING_GENERATION_COUNT, MAX_STREAM_SHARD_COUNT, MonotonicTime, StreamArchive, StreamArchiveChange,
    StreamLoad, StreamSchema, TableRecord, Timestamp, WarmThroughput,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// A table that has this many generations gets no further stream until some have expired.
const MAX_GENERATION_COUNT: usize = 40;
/// A time in the year 8307. A label has four digits for its year.
const MAX_WALL_TIME: Duration = Duration::from_secs(200_000_000_000);
const DEFAULT_LOCAL_RETENTION_SECONDS: u64 = 600;
const MIN_SHARD_COUNT: usize = 4;
/// A new stream has a shard for this many groups.
const GROUPS_PER_SHARD: usize = 4;
/// A stream is resharded once its mean shard has exceeded either rate for `OVERLOAD_DURATION`.
const MAX_SHARD_BYTE_RATE: f64 = 2e6;
const MAX_SHARD_RECORD_RATE: f64 = 2_000.0;
const OVERLOAD_DURATION: Duration = Duration::from_secs(20);

/// Returns the wall time for the name of a stream or a generation. However wrong the clock is, later names must fit too.
pub(super) fn read_unix_ms(context: &LeaderContext<'_>) -> u64 {
    context.clock.get_wall_time().min(MAX_WALL_TIME).as_millis() as u64
}

/// Decides when the traffic of a generation needs more shards.
#[derive(Default)]
pub(super) struct ShardLoadMonitor {
    /// Since when each generation has been above a rate limit.
    overload_times: BTreeMap<TableId, MonotonicTime>,
}

impl ShardLoadMonitor {
    /// Returns whether `load` has exceeded the limits of `shard_count` shards for long enough.
    fn record_load(&mut self, now: MonotonicTime, load: StreamLoad, shard_count: u16) -> bool {
        let needed_count = (load.byte_rate / MAX_SHARD_BYTE_RATE).max(load.record_rate / MAX_SHARD_RECORD_RATE);
        if needed_count <= f64::from(shard_count) {
            self.overload_times.remove(&load.feed_id);
            return false;
        }
        now - *self.overload_times.entry(load.feed_id).or_insert(now) >= OVERLOAD_DURATION
    }
}

impl Controller {
    /// Returns the generations of the streams of `table_name`, or of all tables, oldest first.
    pub(super) fn list_generations(&self, table_name: Option<&str>) -> Vec<Arc<FeedRecord>> {
        let is_listed = |stream: &StreamSchema| table_name.is_none_or(|name| name == stream.table_name);
        let feeds = self.state.get_map().feeds.iterate_feeds();
        feeds.filter(|feed| feed.get_stream().is_some_and(is_listed)).cloned().collect()
    }

    /// Checks that `table` can get the stream that its settings ask for, under `limit_factor` times the usual limit.
    pub(super) fn check_generation_count(
        &self,
        table: &TableRecord,
        limit_factor: usize,
    ) -> Result<(), CatalogResponse> {
        if !table.settings.stream.needs_feed() {
            return Ok(());
        }
        // One generation is left for a resharding.
        let ending_count = self.state.get_map().feeds.iterate_capturing_generations(table.id).count();
        if ending_count + 1 >= MAX_CAPTURING_GENERATION_COUNT {
            return Err(CatalogResponse::Invalid(format!(
                "table {} has {ending_count} streams that are still DISABLING; wait until one is DISABLED, which can need a \
                 quorum in every group",
                table.name
            )));
        }
        if self.list_generations(Some(&table.name)).len() < limit_factor * MAX_GENERATION_COUNT {
            return Ok(());
        }
        Err(CatalogResponse::Invalid(format!(
            "table {0} has reached its limit of {MAX_GENERATION_COUNT} streams; wait until some have expired, or run \
             `coppice admin delete-streams {0}`",
            table.name
        )))
    }

    fn begin_end(&mut self, feed: &FeedRecord) {
        self.raise_feed_version();
        self.put_feed(FeedRecord { end: Some(self.build_barrier()), ..feed.clone() });
    }

    fn add_generation(&mut self, source: &TableRecord, stream: StreamSchema, parent_id: Option<TableId>) -> FeedRecord {
        // All shards would otherwise start in one group, which a busy table outruns.
        let leaf_rate = u64::from(self.state.get_map().get_split_limits(source.id).write_rate);
        let throughput =
            WarmThroughput { read_rate: 0, write_rate: u64::from(stream.shard_count) * leaf_rate, is_spreading: true };
        let created_unix_ms = stream.generation_unix_ms;
        let definition =
            FeedDefinition { table_id: source.id, name: String::new(), schema: FeedSchema::Stream(stream), parent_id };
        self.add_feed(source, definition, created_unix_ms, Some(throughput))
    }

    /// Adds the changes that make the generations of `table` follow its settings. `is_new` says that it has no item yet.
    pub(super) fn update_table_streams(&mut self, table: &mut TableRecord, is_new: bool, unix_ms: u64) {
        let settings = table.settings.stream;
        let is_enabled = settings.view_type.is_some() && !table.is_deleting;
        let feeds = self.state.get_map().feeds.iterate_table_feeds(table.id);
        for feed in Vec::from_iter(feeds.filter(|feed| feed.get_stream().is_some()).cloned()) {
            let feed_with_retention = FeedRecord { retention_seconds: settings.retention_seconds, ..(*feed).clone() };
            if feed.end.is_none() && (!is_enabled || settings.needs_feed()) {
                self.begin_end(&feed_with_retention);
            } else if feed_with_retention != *feed {
                self.put_feed(feed_with_retention);
            }
        }
        let Some(view_type) = settings.view_type.filter(|_| is_enabled && settings.needs_feed()) else { return };
        let earlier_feeds = self.list_generations(Some(&table.name));
        let earlier_times = earlier_feeds.iter().filter_map(|feed| Some(feed.get_stream()?.created_unix_ms + 1));
        let created_unix_ms = earlier_times.fold(unix_ms, Ord::max);
        let group_count = self.state.get_map().iterate_active_data_groups().count();
        let shard_count = (group_count / GROUPS_PER_SHARD).clamp(MIN_SHARD_COUNT, MAX_STREAM_SHARD_COUNT.into());
        let stream = StreamSchema {
            table_name: table.name.clone(),
            key_schema: table.key_schema.clone(),
            created_unix_ms,
            generation_unix_ms: created_unix_ms,
            parent_unix_ms: None,
            view_type,
            shard_count: (shard_count.next_power_of_two() as u16).max(settings.min_shard_count),
            is_sharded_by_hash_key: settings.is_sharded_by_hash_key,
        };
        table.settings.stream.latest_unix_ms = Some(created_unix_ms);
        let feed = self.add_generation(table, stream, None);
        // No group serves a new table without its feeds, so the stream needs no barrier to have every change.
        let sequence = is_new.then_some(Timestamp::default());
        self.put_feed(FeedRecord { start: FeedBarrier { sequence, ..feed.start }, ..feed });
    }

    /// Doubles the shards of each stream that has fewer than its settings or its traffic ask for. The new shards can be placed
    /// in any data group, so nothing starts while one of them has no leader.
    pub(super) fn reshard_streams(&mut self, context: &LeaderContext<'_>) {
        let mut feeds = self.list_generations(None);
        feeds.retain(|feed| feed.start.sequence.is_some() && feed.end.is_none());
        self.shard_loads.overload_times.retain(|&feed_id, _| feeds.iter().any(|feed| feed.id == feed_id));
        if feeds.is_empty() {
            return;
        }
        let loads = StreamLoad::sum_by_feed(self.observations.groups.values().map(|group| &group.load));
        let has_all_leaders = self
            .state
            .get_map()
            .iterate_active_data_groups()
            .all(|group| self.observations.groups.contains_key(&group.id));
        for feed in feeds {
            let source = self.state.get_map().tables.get(&feed.definition.table_id).cloned();
            let (Some(parent), Some(source)) = (feed.get_stream(), source) else { continue };
            let load = loads.get(&feed.id).copied().unwrap_or(StreamLoad { feed_id: feed.id, ..StreamLoad::default() });
            let is_due = self.shard_loads.record_load(context.now, load, parent.shard_count)
                || parent.shard_count < source.settings.stream.min_shard_count;
            if !is_due
                || !has_all_leaders
                || parent.shard_count == MAX_STREAM_SHARD_COUNT
                || self.check_table_count(1, 1).is_err()
            {
                continue;
            }
            let child = StreamSchema {
                generation_unix_ms: read_unix_ms(context).max(parent.generation_unix_ms + 1),
                parent_unix_ms: Some(parent.generation_unix_ms),
                shard_count: 2 * parent.shard_count,
                ..parent.clone()
            };
            tracing::info!(table = source.name, shard_count = child.shard_count, "stream resharded");
            self.begin_end(&feed);
            let child_feed = self.add_generation(&source, child, Some(feed.id));
            self.put_feed(child_feed);
        }
    }

    /// Deletes those of `feed_ids` that are generations with an end, and whose parents are deleted.
    pub(super) fn delete_generations(&mut self, context: &mut LeaderContext<'_>, feed_ids: &[TableId]) {
        self.has_changed |= self.state.has_pending_changes();
        for &feed_id in feed_ids {
            let feeds = &self.state.get_map().feeds;
            // A consumer that finishes a parent would not notice that its children are missing.
            let has_parent =
                |feed: &FeedRecord| feed.definition.parent_id.is_some_and(|id| feeds.get_feed(id).is_some());
            let Some(feed) = feeds.get_feed(feed_id).filter(|feed| feed.end.is_some() && !has_parent(feed)) else {
                continue;
            };
            if let Some(mut archive) = feeds.archive.as_deref().cloned() {
                archive.deleted_generations.insert(feed_id, feed.get_end_sequence().unwrap_or(Timestamp(u64::MAX)));
                self.put_stream_archive(Some(archive));
            }
            self.delete_feed(feed_id);
        }
        self.state.write_version(context);
    }

    /// The error is a message for the operator.
    pub(super) fn change_stream_archive(
        &mut self,
        context: &mut LeaderContext<'_>,
        change: StreamArchiveChange,
    ) -> Result<(), String> {
        let map = self.state.get_map();
        let mut archive = map.feeds.archive.as_deref().cloned();
        match (change, &mut archive) {
            (StreamArchiveChange::Set { local_retention_seconds: Some(0), .. }, _) => {
                return Err("the local retention must be at least 1 second".into());
            }
            (StreamArchiveChange::Set { location, local_retention_seconds, owner }, Some(archive))
                if archive.location.has_same_url(&location) =>
            {
                archive.location = location;
                archive.add_owner(owner);
                archive.local_retention_seconds = local_retention_seconds.unwrap_or(archive.local_retention_seconds);
            }
            (StreamArchiveChange::Set { .. } | StreamArchiveChange::Remove, Some(archive))
                if map.feeds.has_streams() =>
            {
                return Err(format!(
                    "the stream archive must stay at {} while the cluster has a stream",
                    archive.location.url
                ));
            }
            (StreamArchiveChange::Set { .. } | StreamArchiveChange::Remove, Some(archive))
                if !archive.deleted_generations.is_empty() =>
            {
                return Err(format!(
                    "the stream archive must stay at {} until the objects of deleted streams are deleted, which starts \
                     within a minute; if `coppice status` shows that it fails, run `coppice admin set-stream-archive \
                     --remove --keep-objects`",
                    archive.location.url
                ));
            }
            (StreamArchiveChange::Set { location, local_retention_seconds, owner }, archive) => {
                let local_retention_seconds = local_retention_seconds.unwrap_or(DEFAULT_LOCAL_RETENTION_SECONDS);
                let (deleted_generations, errors, candidates) = Default::default();
                *archive = Some(StreamArchive {
                    location,
                    local_retention_seconds,
                    deleted_generations,
                    errors,
                    owners: vec![owner],
                    candidates,
                });
            }
            (StreamArchiveChange::AddCandidate(instance_id), Some(archive)) => archive.add_candidate(instance_id),
            (StreamArchiveChange::AddOwner(instance_id), Some(archive)) => archive.add_owner(instance_id),
            (StreamArchiveChange::Remove, archive) => *archive = None,
            (StreamArchiveChange::FinishDeletion(feed_id), Some(archive)) => {
                archive.deleted_generations.remove(&feed_id);
            }
            (StreamArchiveChange::ReportPass { node_id, error }, Some(archive))
                if archive.needs_report(node_id, error.as_ref()) =>
            {
                archive.errors.retain(|&id, _| id != node_id);
                archive.errors.extend(error.map(|error| (node_id, error)));
            }
            _ => {}
        }
        self.put_stream_archive(archive);
        self.has_changed |= self.state.has_pending_changes();
        self.state.write_version(context);
        Ok(())
    }

    fn put_stream_archive(&mut self, archive: Option<StreamArchive>) {
        if archive.as_ref() != self.state.get_map().feeds.archive.as_deref() {
            self.state.put_record(Record::StreamArchive(archive.map(Arc::new)));
        }
    }

    /// Makes room for the errors of the nodes that still work.
    pub(super) fn delete_obsolete_archive_errors(&mut self) {
        let map = self.state.get_map();
        if let Some(mut archive) = map.feeds.archive.as_deref().filter(|archive| !archive.errors.is_empty()).cloned() {
            archive.errors.retain(|id, _| map.nodes.get(id).is_some_and(|node| node.can_receive_replicas()));
            self.put_stream_archive(Some(archive));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_only_a_sustained_rate_above_either_limit_needs_more_shards() {
        let idle = StreamLoad::default();
        for busy in [StreamLoad { byte_rate: 8.1e6, ..idle }, StreamLoad { record_rate: 8_100.0, ..idle }] {
            let mut monitor = ShardLoadMonitor::default();
            for (seconds, load, shard_count, expected) in [
                (0, busy, 4, false),
                (15, idle, 4, false),
                (16, busy, 4, false),
                (30, busy, 4, false),
                (36, busy, 4, true),
                (37, busy, 8, false),
            ] {
                let now = MonotonicTime::default() + Duration::from_secs(seconds);
                assert_eq!(monitor.record_load(now, load, shard_count), expected, "seconds={seconds}");
            }
        }
    }
}
