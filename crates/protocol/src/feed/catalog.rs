//! The definitions of feeds in the cluster map.

use crate::{GroupId, StreamSchema, Timestamp};
use coppicedb_model::{IndexSchema, Item, KeyPosition, KeyRange, TableId, ValidationError};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The most generations that capture a table's changes. Each adds up to 1.6 MB to the log entry of a change, as each
/// of 25 indexes adds up to 0.8 MB.
pub const MAX_CAPTURING_GENERATION_COUNT: usize = 4;

/// What a feed derives from the changes of its table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedSchema {
    /// At most one entry for each item.
    Index(IndexSchema),
    /// One record for each change.
    Stream(StreamSchema),
}

/// The properties of a feed that never change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedDefinition {
    /// The table whose changes the feed gets.
    pub table_id: TableId,
    /// The name of the index. It is empty for a stream.
    pub name: String,
    /// What the feed holds.
    pub schema: FeedSchema,
    /// The generation of the stream that ends where this one starts.
    pub parent_id: Option<TableId>,
}

/// A change of a feed's settings, which the groups learn at different times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedBarrier {
    /// The [feed version](FeedCatalog::version) that made the change.
    pub feed_version: u64,
    /// Every change of an item with a higher sequence is captured with the new settings. It is `None` until every group
    /// has reported `feed_version`.
    pub sequence: Option<Timestamp>,
}

impl FeedBarrier {
    /// Returns whether a round in which every group has reported `feed_version` gives this barrier its sequence.
    pub fn is_completed_by(&self, feed_version: u64) -> bool {
        self.sequence.is_none() && self.feed_version <= feed_version
    }
}

/// One feed. The map also has a [`crate::TableRecord`] with its id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedRecord {
    /// The id of the hidden table.
    pub id: TableId,
    /// What the feed holds.
    pub definition: FeedDefinition,
    /// The creation. A stream shows the records above its sequence.
    pub start: FeedBarrier,
    /// The end of a stream's generation, which shows the records up to its sequence.
    pub end: Option<FeedBarrier>,
    /// The keys of the source table whose entries a backfill has yet to queue. It is empty once the index is complete.
    pub unfilled_ranges: Vec<KeyRange>,
    /// How long a stream keeps a record. It follows the table's settings for as long as the table exists.
    pub retention_seconds: u64,
    /// The root group of the source table, which every round gives the watermarks.
    pub source_group_id: GroupId,
}

/// The stage of a stream's life cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
#[allow(missing_docs)]
pub enum StreamState {
    Enabling,
    Enabled,
    Disabling,
    Disabled,
}

impl FeedRecord {
    /// Returns the definition of a generation of a stream, or `None` for an index.
    pub fn get_stream(&self) -> Option<&StreamSchema> {
        match &self.definition.schema {
            FeedSchema::Stream(stream) => Some(stream),
            FeedSchema::Index(_) => None,
        }
    }

    /// Returns the state of the stream whose latest generation this is.
    pub fn get_stream_state(&self) -> StreamState {
        match self.end {
            Some(FeedBarrier { sequence: Some(_), .. }) => StreamState::Disabled,
            Some(_) => StreamState::Disabling,
            None if self.start.sequence.is_none() && self.definition.parent_id.is_none() => StreamState::Enabling,
            None => StreamState::Enabled,
        }
    }

    /// Returns the sequence above which the feed needs no change, once that is known.
    pub fn get_end_sequence(&self) -> Option<Timestamp> {
        self.end?.sequence
    }

    /// Returns the fraction of the source table's hash values that the backfill has passed.
    pub fn measure_backfill(&self) -> f64 {
        let get_position = |key: &[u8]| match KeyPosition::from_key(key) {
            position if position.table_id == self.definition.table_id => position.hash as f64 / u64::MAX as f64,
            _ => 1.0,
        };
        let lengths = self.unfilled_ranges.iter().map(|range| get_position(&range.end) - get_position(&range.start));
        (1.0 - lengths.sum::<f64>()).clamp(0.0, 1.0)
    }
}

/// The feeds that are not deleted.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FeedCatalog {
    /// The *feed version*: the version of the map that last created, deleted or began to end a feed, or 0.
    pub version: u64,
    /// Where the older records of streams are.
    pub archive: Option<Arc<crate::StreamArchive>>,
    feeds: BTreeMap<TableId, Arc<FeedRecord>>,
    /// No value is empty.
    feeds_by_table: BTreeMap<TableId, BTreeMap<TableId, Arc<FeedRecord>>>,
}

impl FeedCatalog {
    /// Returns whether the cluster has no feed.
    pub fn is_empty(&self) -> bool {
        self.feeds.is_empty()
    }

    /// Returns whether the cluster has a stream, enabled or not.
    pub fn has_streams(&self) -> bool {
        self.iterate_feeds().any(|feed| feed.get_stream().is_some())
    }

    /// Returns the bytes that the cluster would hold of a generation at the rate of `load`.
    pub fn project_size(&self, load: &crate::StreamLoad) -> u64 {
        let Some(feed) = self.get_feed(load.feed_id).filter(|feed| feed.end.is_none()) else { return 0 };
        (load.byte_rate * self.get_disk_retention_seconds(feed) as f64) as u64
    }

    /// Returns how long a record of the generation `feed` stays on the disks, before it expires or moves to the archive.
    pub fn get_disk_retention_seconds(&self, feed: &FeedRecord) -> u64 {
        let local_seconds = self.archive.as_ref().map_or(u64::MAX, |archive| archive.local_retention_seconds);
        feed.retention_seconds.min(local_seconds)
    }

    /// Returns the feed whose hidden table is `feed_id`.
    pub fn get_feed(&self, feed_id: TableId) -> Option<&Arc<FeedRecord>> {
        self.feeds.get(&feed_id)
    }

    /// Returns all feeds, in the order of their ids.
    pub fn iterate_feeds(&self) -> impl Iterator<Item = &Arc<FeedRecord>> {
        self.feeds.values()
    }

    /// Returns whether a feed gets the changes of the item `key`.
    #[inline]
    pub fn is_captured_key(&self, key: &[u8]) -> bool {
        !self.feeds.is_empty() && self.feeds_by_table.contains_key(&TableId::from_key(key))
    }

    /// Returns the feeds that store a change of the item `key`: those of its table, without the streams that have ended.
    #[inline]
    pub fn iterate_open_feeds(&self, key: &[u8]) -> impl Iterator<Item = &Arc<FeedRecord>> + use<'_> {
        self.iterate_table_feeds(TableId::from_key(key)).filter(|feed| feed.get_end_sequence().is_none())
    }

    /// Returns the feeds that get the changes of `table_id`, in the order of their ids.
    pub fn iterate_table_feeds(&self, table_id: TableId) -> impl Iterator<Item = &Arc<FeedRecord>> {
        self.feeds_by_table.get(&table_id).into_iter().flat_map(BTreeMap::values)
    }

    /// Returns the generations that still capture the changes of `table_id`, which includes those that are ending.
    pub fn iterate_capturing_generations(&self, table_id: TableId) -> impl Iterator<Item = &Arc<FeedRecord>> {
        self.iterate_table_feeds(table_id)
            .filter(|feed| feed.get_stream().is_some() && feed.get_end_sequence().is_none())
    }

    /// Returns the generations of the streams of `table_name` that are disabled or being disabled.
    pub fn list_disabled_generations(&self, table_name: &str) -> Vec<TableId> {
        let generations = self.iterate_feeds().filter_map(|feed| Some((feed, feed.get_stream()?)));
        let generations: Vec<_> = generations.filter(|(_, stream)| stream.table_name == table_name).collect();
        let enabled_unix_ms =
            generations.iter().find(|(feed, _)| feed.end.is_none()).map(|(_, stream)| stream.created_unix_ms);
        let disabled = generations.iter().filter(|(_, stream)| Some(stream.created_unix_ms) != enabled_unix_ms);
        disabled.map(|(feed, _)| feed.id).collect()
    }

    /// Checks the index keys of `item`, the new value of `key`. An update of `updated_item` can keep an invalid key, which
    /// it had before the index existed.
    pub fn validate_item(&self, key: &[u8], item: &Item, updated_item: Option<&Item>) -> Result<(), ValidationError> {
        self.iterate_table_feeds(TableId::from_key(key)).try_for_each(|feed| {
            match (&feed.definition.schema, updated_item) {
                (FeedSchema::Index(index), Some(old_item)) => {
                    index.validate_update(&feed.definition.name, old_item, item)
                }
                (FeedSchema::Index(index), None) => index.validate_item(&feed.definition.name, item),
                _ => Ok(()),
            }
        })
    }

    /// Adds or replaces the feed `feed_id`, or removes it if `feed` is `None`.
    pub fn set_feed(&mut self, feed_id: TableId, feed: Option<Arc<FeedRecord>>) {
        if let Some(feed) = feed {
            self.feeds_by_table.entry(feed.definition.table_id).or_default().insert(feed_id, feed.clone());
            self.feeds.insert(feed_id, feed);
        } else if let Some(removed) = self.feeds.remove(&feed_id) {
            let siblings = self.feeds_by_table.entry(removed.definition.table_id).or_default();
            siblings.remove(&feed_id);
            if siblings.is_empty() {
                self.feeds_by_table.remove(&removed.definition.table_id);
            }
        }
    }
}
