//! Reads a feed repeatedly, and checks that no change is first applied at or below a published watermark.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use coppicedb_feed::{FeedClient, fetch_watermarks};
use coppicedb_model::{Direction, Item, Key, KeyRange, get_next_key};
use coppicedb_protocol::{
    ClientRequest, ClientResponse, FeedRecord, FeedSchema, FeedValue, ScanRequest, StreamEntry, StreamPosition,
    StreamRecord, StreamSeries, Watermarks, decode,
};

use super::host::SimulatedFeedHost;
use crate::workloads::build_schema;

pub(super) fn decode_entry(value: &FeedValue) -> Result<Item> {
    Ok(Item::from_encoded(value.payload.clone().context("a page of an index has a tombstone")?))
}

fn decode_record(value: &FeedValue) -> Result<StreamRecord> {
    let entry = decode(value.payload.as_ref().context("a page of a stream has a tombstone")?)?;
    let StreamEntry::Record(record) = entry else { bail!("a shard has entry={entry:?}") };
    Ok(record)
}

pub(super) struct FeedReader {
    pub feed: Arc<FeedRecord>,
    /// The result of the latest complete scan.
    pub values: BTreeMap<Key, FeedValue>,
    /// The highest watermarks that were published before that scan.
    pub watermarks: Watermarks,
}

impl FeedReader {
    pub fn new(feed: Arc<FeedRecord>) -> Self {
        Self { feed, values: BTreeMap::new(), watermarks: Watermarks::default() }
    }

    fn build_key(&self, value: &FeedValue) -> Result<Key> {
        let build_item_key = |item: &Item| build_schema().build_item_key(self.feed.definition.table_id, item);
        match &self.feed.definition.schema {
            FeedSchema::Index(index) => {
                let entry = decode_entry(value)?;
                index.build_entry_key(self.feed.id, &build_item_key(&entry)?, &entry).context("an entry lacks its key")
            }
            FeedSchema::Stream(stream) => {
                let StreamRecord { origin, keys, .. } = decode_record(value)?;
                let shard = StreamSeries::Shard(stream.compute_shard_index(&build_item_key(&keys)?));
                Ok(shard.build_key(self.feed.id, origin.get_position()))
            }
        }
    }

    /// Returns the ranges that hold the entries of an index or the records of a stream.
    fn list_ranges(&self) -> Vec<KeyRange> {
        let Some(stream) = self.feed.get_stream() else { return vec![self.feed.id.get_range()] };
        let build_range =
            |index| StreamSeries::Shard(index).build_range(self.feed.id, StreamPosition(0), StreamPosition::MAX);
        (0..stream.shard_count).map(build_range).collect()
    }

    /// Checks a value that the previous scan did not have.
    fn check_new_value(&self, value: &FeedValue) -> Result<()> {
        let Watermarks { delivered, resolved, .. } = self.watermarks;
        let (feed_id, version) = (self.feed.id.0, value.version);
        ensure!(version > delivered, "feed_id={feed_id} got version={version:?} after delivered={delivered:?}");
        if self.feed.get_stream().is_some() {
            let origin = decode_record(value)?.origin;
            ensure!(origin.timestamp > resolved, "feed_id={feed_id} got {origin:?} after resolved={resolved:?}");
        }
        Ok(())
    }

    /// Fetches the watermarks and then scans the feed. Returns false if a request has failed.
    pub async fn scan_feed(&mut self, host: &SimulatedFeedHost) -> Result<bool> {
        let Ok(watermarks) = fetch_watermarks(host, &self.feed).await else { return Ok(false) };
        let mut values = BTreeMap::new();
        let mut ranges = self.list_ranges();
        while let Some(range) = ranges.last_mut() {
            let direction = Direction::Forward;
            let scan = ScanRequest { range: range.clone(), direction, max_item_count: 200, max_size_bytes: 24 << 10 };
            let Ok(ClientResponse::Page(page)) = host.execute_request(ClientRequest::Scan(scan, 1)).await else {
                return Ok(false);
            };
            for value in page.items.iter().map(FeedValue::from_item) {
                let key = self.build_key(&value)?;
                ensure!(range.contains(&key), "key={key:?} is out of order in a scan of range={range:?}");
                if self.values.get(&key) != Some(&value) {
                    self.check_new_value(&value)?;
                }
                range.start = get_next_key(&key);
                values.insert(key, value);
            }
            if !page.is_limit_reached {
                ranges.pop();
            }
        }
        if self.feed.get_stream().is_some() {
            let lost_key = self.values.keys().find(|key| !values.contains_key(*key));
            ensure!(lost_key.is_none(), "feed_id={} has lost the record with key={lost_key:?}", self.feed.id.0);
        }
        self.values = values;
        self.watermarks.advance_to(watermarks);
        Ok(true)
    }
}
