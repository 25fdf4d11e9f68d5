//! Reads all shards of a stream with the shipped reader, parents before their children, and checks each cursor's promises.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use coppicedb_feed::{
    FeedClient, FeedHost, ObjectClient, PageSource, ShardCursor, ShardReader, ShardStart, StreamError,
};
use coppicedb_model::{Direction, KeyRange, TableId};
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, ClientError, ClientRequest, ClientResponse, FeedRecord, Page, ScanRequest,
    SplitLimits, StreamChange, StreamOptions, StreamPosition, StreamRecord, TableChange, TableRecord, Timestamp,
    format_feed_table_name,
};
use futures::future::try_join_all;

use super::host::SimulatedFeedHost;
use crate::profile::choose_magnitude;
use crate::simulation::Simulation;

const MAX_SHARD_COUNT: u16 = 16;

impl Simulation {
    pub(super) async fn change_stream(&self, table_name: &str, change: StreamChange) -> Result<Arc<TableRecord>> {
        let changes = vec![TableChange::ChangeStream(change)];
        let request = CatalogRequest::Update { name: table_name.into(), changes, call: self.create_call() };
        match self.execute_catalog_call(request).await? {
            CatalogResponse::Table(table) => Ok(table),
            response => bail!("change={change:?} of a stream got response={response:?}"),
        }
    }

    /// Asks for up to four times the shards that a stream starts with.
    pub(super) async fn request_shards(&self, table_name: &str) -> Result<()> {
        let min_shard_count = Some(MAX_SHARD_COUNT >> self.fork_rng().u8(..2));
        let options = StreamOptions { min_shard_count, ..StreamOptions::default() };
        self.change_stream(table_name, StreamChange::SetOptions(options)).await.map(drop)
    }
}

impl PageSource for SimulatedFeedHost {
    type Error = StreamError;

    async fn query_range(&self, range: KeyRange, max_count: usize) -> Result<Page, StreamError> {
        // Trimming can overtake the reader between its requests.
        self.simulation.sleep_randomly(0.1..200.0).await;
        let scan = ScanRequest {
            range,
            direction: Direction::Forward,
            max_item_count: max_count as u32,
            max_size_bytes: 24 << 10,
        };
        match self.execute_request(ClientRequest::Query(scan, 1)).await {
            Ok(ClientResponse::Page(page)) => Ok(page),
            Err(ClientError::TableDropped) => Err(StreamError::Trimmed),
            _ => Err(StreamError::Unavailable),
        }
    }

    fn has_archive(&self) -> bool {
        self.simulation.fork_rng().bool()
    }

    async fn read_object(&self, name: &str, range: Range<u64>) -> Result<Bytes, String> {
        self.get_object(&Default::default(), name, Some(range)).await
    }

    async fn wait_for_timeout(&self, timeout: Duration) {
        self.simulation.sleep_for(timeout).await;
    }
}

struct OpenShard {
    feed_id: TableId,
    index: u16,
    /// `None` until the shard is opened at its oldest record.
    cursor: Option<ShardCursor>,
    /// The highest value of the cursors of this shard and its ancestors.
    resolved: Timestamp,
}

enum ShardProgress {
    Open,
    Ended,
    Trimmed,
}

pub(super) struct Consumer {
    simulation: Simulation,
    host: SimulatedFeedHost,
    /// Each record is from some node's map, and can be outdated.
    generations: BTreeMap<TableId, Arc<FeedRecord>>,
    shards: Vec<OpenShard>,
    /// A shard has reported expired records, so the consumer cannot continue.
    pub is_trimmed: bool,
}

impl Consumer {
    /// Starts at the oldest records of the latest stream of `table`, once that is enabled.
    pub async fn open(simulation: &Simulation, host: &SimulatedFeedHost, table: &TableRecord) -> Self {
        let first_feed = loop {
            let request = CatalogRequest::ListStreams { table_name: Some(table.name.clone()) };
            if let Ok(ClientResponse::Catalog(CatalogResponse::Streams(feeds))) =
                host.execute_request(ClientRequest::Catalog(request)).await
                && let Some(feed) = feeds.into_iter().find(|feed| {
                    feed.get_stream().map(|stream| stream.created_unix_ms) == table.settings.stream.latest_unix_ms
                })
                && feed.start.sequence.is_some()
            {
                break feed;
            }
            simulation.sleep_randomly(10.0..100.0).await;
        };
        let indexes = 0..first_feed.get_stream().map_or(0, |stream| stream.shard_count);
        let shards = indexes.map(|index| OpenShard {
            feed_id: first_feed.id,
            index,
            cursor: None,
            resolved: Timestamp::default(),
        });
        let mut consumer = Self {
            simulation: simulation.clone(),
            host: host.clone(),
            shards: shards.collect(),
            generations: BTreeMap::new(),
            is_trimmed: false,
        };
        // The end is read from a map, which then has the child too.
        consumer.add_generation(Arc::new(FeedRecord { end: None, ..(*first_feed).clone() }));
        consumer
    }

    /// Returns the generations that the consumer knows of, oldest first.
    pub fn iterate_generations(&self) -> impl DoubleEndedIterator<Item = &Arc<FeedRecord>> {
        self.generations.values()
    }

    pub fn has_ended(&self) -> bool {
        self.shards.is_empty()
    }

    /// Returns a commit timestamp up to which every record was returned.
    pub fn get_resolved(&self) -> Timestamp {
        self.shards.iter().map(|shard| shard.resolved).min().unwrap_or(Timestamp(u64::MAX))
    }

    fn add_generation(&mut self, feed: Arc<FeedRecord>) {
        let name = format_feed_table_name(feed.id);
        if self.generations.insert(feed.id, feed).is_some() {
            return;
        }
        // A stream only grows, so the size limit of the tables would give each record a leaf.
        let simulation = self.simulation.clone();
        let size_bytes = choose_magnitude(&mut simulation.fork_rng(), 5e3..100e3) as u64;
        let changes = vec![TableChange::SetSplitLimits(Some(SplitLimits {
            size_bytes,
            ..simulation.profile.settings.split_limits
        }))];
        self.simulation.spawn_check(async move {
            simulation
                .execute_catalog_call(CatalogRequest::Update { name, changes, call: simulation.create_call() })
                .await
                .map(drop)
        });
    }

    fn refresh_generations(&mut self) {
        for feed in self.host.get_map().feeds.iterate_feeds().filter(|feed| feed.start.sequence.is_some()) {
            let is_child = feed.definition.parent_id.is_some_and(|parent_id| self.generations.contains_key(&parent_id));
            if is_child || self.generations.contains_key(&feed.id) {
                self.add_generation(feed.clone());
            }
        }
    }

    async fn read_shard(&self, shard: &mut OpenShard) -> Result<(Vec<StreamRecord>, ShardProgress)> {
        let mut rng = self.simulation.fork_rng();
        let feed = &self.generations[&shard.feed_id];
        let reader = ShardReader { client: &self.host, feed, shard_index: shard.index };
        let read_page = async {
            let cursor = match shard.cursor {
                None => reader.open_cursor(ShardStart::Oldest, &self.host).await?,
                // A consumer that restarts has only its position.
                Some(cursor) if rng.u8(..8) == 0 => {
                    reader.open_cursor(ShardStart::After(cursor.position), &self.host).await?
                }
                Some(cursor) => cursor,
            };
            shard.cursor = Some(cursor);
            Ok((
                cursor.position,
                reader.read_page(cursor, choose_magnitude(&mut rng, 2.0..500.0) as usize, &self.host).await?,
            ))
        };
        let (mut position, page) = match read_page.await {
            Ok(result) => result,
            Err(StreamError::Trimmed) => return Ok((Vec::new(), ShardProgress::Trimmed)),
            Err(
                StreamError::Unavailable | StreamError::Stalled | StreamError::Archive(_) | StreamError::Overloaded(_),
            ) => {
                return Ok((Vec::new(), ShardProgress::Open));
            }
        };
        for StreamRecord { origin, .. } in &page.records {
            ensure!(origin.get_position() > position, "a shard has {origin:?} after position={position:?}");
            ensure!(origin.timestamp > shard.resolved, "a shard has {origin:?} after resolved={:?}", shard.resolved);
            position = origin.get_position();
        }
        if !page.records.is_empty()
            && rng.u8(..8) == 0
            && let Ok(last) = reader.find_last_record(position, &self.host).await
        {
            ensure!(last == position, "a shard has returned position={position:?}, and has last={last:?} up to it");
        }
        let Some(cursor) = page.next_cursor else { return Ok((page.records, ShardProgress::Ended)) };
        (shard.cursor, shard.resolved) = (Some(cursor), shard.resolved.max(cursor.resolved));
        Ok((page.records, ShardProgress::Open))
    }

    /// Reads one page of each open shard. The records of an item are returned in their order.
    pub async fn poll_shards(&mut self) -> Result<Vec<StreamRecord>> {
        self.refresh_generations();
        let mut shards = std::mem::take(&mut self.shards);
        let pages = try_join_all(shards.iter_mut().map(|shard| self.read_shard(shard))).await?;
        let mut all_records = Vec::new();
        for (shard, (records, progress)) in shards.into_iter().zip(pages) {
            all_records.extend(records);
            self.is_trimmed |= matches!(progress, ShardProgress::Trimmed);
            if !matches!(progress, ShardProgress::Ended) {
                self.shards.push(shard);
            } else if let Some(child) =
                self.generations.values().find(|feed| feed.definition.parent_id == Some(shard.feed_id))
            {
                self.simulation.count_branch("stream resharded");
                let OpenShard { index, resolved, .. } = shard;
                let position = StreamPosition::from_sequence_end(child.start.sequence.unwrap_or_default());
                let cursor = Some(ShardCursor { position, ..ShardCursor::default() });
                self.shards.extend([2 * index, 2 * index + 1].map(|index| OpenShard {
                    feed_id: child.id,
                    index,
                    cursor,
                    resolved,
                }));
            }
        }
        Ok(all_records)
    }
}
