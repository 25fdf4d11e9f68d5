//! The earlier owners of a group's keys, which can still have changes of those keys in their queues.
//!
//! Invariant: an arrival is forgotten only once `delivered` has passed it for every feed of its table. Watermarks are not
//! stored, so that deletion is what tells a later leader.

use crate::layout::RecordKind;
use coppicedb_model::TableId;
use coppicedb_protocol::{FeedRecord, GroupId, GroupStore, LeaderContext, Timestamp, encode};
use std::collections::BTreeMap;

/// From this format version on, an arrival has its table and its source.
const MIN_SOURCE_FORMAT_VERSION: u32 = 10;

pub(super) struct Arrivals {
    /// At least the sequence of every change that the source of an arrival under an earlier format version has queued.
    anonymous_sequence: Option<Timestamp>,
    /// The same for each table and source. No value is empty.
    sources: BTreeMap<TableId, BTreeMap<GroupId, Timestamp>>,
}

impl Arrivals {
    pub(super) fn load(store: &mut dyn GroupStore) -> Self {
        let mut sources: BTreeMap<TableId, BTreeMap<GroupId, Timestamp>> = BTreeMap::new();
        for (table_id, source_id, sequence) in RecordKind::FeedSource.load_records(store) {
            sources.entry(table_id).or_default().insert(source_id, sequence);
        }
        Self { anonymous_sequence: RecordKind::FeedArrival.load_records(store).pop(), sources }
    }

    pub(super) fn get_anonymous_sequence(&self) -> Option<Timestamp> {
        self.anonymous_sequence
    }

    pub(super) fn get_sources(&self) -> &BTreeMap<TableId, BTreeMap<GroupId, Timestamp>> {
        &self.sources
    }

    /// `high_water` is at least every sequence that `source_id` has issued for the range of `table_id`.
    pub(super) fn record_arrival(
        &mut self,
        context: &mut LeaderContext<'_>,
        table_id: TableId,
        source_id: GroupId,
        high_water: Timestamp,
    ) {
        if context.format_version >= MIN_SOURCE_FORMAT_VERSION {
            let sequence = self.sources.entry(table_id).or_default().entry(source_id).or_default();
            *sequence = high_water.max(*sequence);
            let record = (table_id, source_id, *sequence);
            RecordKind::FeedSource.put_record(context.store, &encode(&(table_id, source_id)), &record);
        } else if Some(high_water) > self.anonymous_sequence {
            self.anonymous_sequence = Some(high_water);
            RecordKind::FeedArrival.put_record(context.store, &[], &high_water);
        }
    }

    /// Deletes the arrivals whose sequence `is_delivered` for all their feeds. The map must have the group's feed version.
    pub(super) fn delete_delivered_arrivals(
        &mut self,
        context: &mut LeaderContext<'_>,
        is_delivered: impl Fn(&FeedRecord, Timestamp) -> bool,
    ) {
        let feeds = &context.map.feeds;
        let is_obsolete = |sequence: &mut Timestamp| feeds.iterate_feeds().all(|feed| is_delivered(feed, *sequence));
        if self.anonymous_sequence.take_if(is_obsolete).is_some() {
            RecordKind::FeedArrival.delete_record(context.store, &[]);
        }
        self.sources.retain(|&table_id, sources| {
            let is_obsolete = |_: &GroupId, sequence: &mut Timestamp| {
                feeds.iterate_table_feeds(table_id).all(|feed| is_delivered(feed, *sequence))
            };
            for (source_id, _) in sources.extract_if(.., is_obsolete) {
                RecordKind::FeedSource.delete_record(context.store, &encode(&(table_id, source_id)));
            }
            !sources.is_empty()
        });
    }
}
