//! Creates, reshards and deletes feeds on the workloads' tables under faults, and checks their watermarks and contents.

mod consistent_reads;
mod consumer;
mod contents;
mod host;
mod objects;
#[cfg(test)]
mod outage_tests;
mod reader;
mod wallets;
mod write_order;

use std::{cell::RefCell, collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use coppicedb_feed::{FeedClient, FeedConfig, FeedHost, IndexCheck, format_marker, format_marker_name};
use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute, KeyType, TableId};
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, ClientRequest, FeedDefinition, FeedRecord, FeedSchema, IndexRecord,
    StreamArchiveChange, StreamChange, StreamOptions, StreamRecord, StreamViewType, TableChange, TableRecord,
    Timestamp, Watermarks,
};
use fastrand::Rng;
use futures::future::{RemoteHandle, try_join_all, try_join4};

use self::consistent_reads::PairedItems;
use self::consumer::Consumer;
use self::contents::{Items, check_index, check_stream, collect_image_chains, collect_items};
pub(crate) use self::host::SimulatedFeedHost;
use self::reader::{FeedReader, decode_entry};
use self::wallets::Wallets;
use self::write_order::OrderedWrites;
use crate::operator::POLL_INTERVAL;
use crate::profile::{choose_duration, choose_magnitude};
use crate::simulation::Simulation;

/// The indexes and streams that exist at one time.
const SLOT_COUNT: usize = 3;

/// An index, or a stream with all its generations.
pub(crate) struct CheckedFeed {
    /// It reads the latest generation of a stream.
    reader: FeedReader,
    table_name: String,
    stream: Option<CheckedStream>,
}

struct CheckedStream {
    consumer: Consumer,
    consumed_records: Vec<StreamRecord>,
    /// The table just after the stream's start.
    early_items: Items,
}

pub(crate) struct FeedCheck {
    simulation: Simulation,
    host: SimulatedFeedHost,
    table_ids: Vec<TableId>,
    /// A table has one stream at a time.
    streamed_table_ids: RefCell<BTreeSet<TableId>>,
    /// Records of streams move to an object store after a second.
    has_archive: bool,
    _nodes: RemoteHandle<()>,
}

/// Returns an index on up to two of the numbers that `items` have.
fn generate_index(rng: &mut Rng, items: &Items) -> IndexSchema {
    let attributes = items.values().flat_map(|item| item.iterate_attributes());
    let names: Vec<_> = attributes.filter(|(_, value)| value.as_decimal().is_some()).map(|(name, _)| name).collect();
    let [first, second] = [(); 2].map(|()| KeyAttribute {
        name: rng.choice(&names).copied().unwrap_or("revision").into(),
        key_type: KeyType::Number,
    });
    let hash_key = KeyAttribute { name: "pk".into(), key_type: KeyType::String };
    let projection = match rng.u8(..3) {
        0 => IndexProjection::KeysOnly,
        1 => IndexProjection::Include(vec![second.name.clone()]),
        _ => IndexProjection::All,
    };
    let (hash_attributes, sort_attributes) = match rng.u8(..4) {
        0 => (vec![hash_key], Vec::new()),
        1 => (vec![hash_key], vec![first]),
        2 => (vec![first], Vec::new()),
        _ if first == second => (vec![hash_key, first], Vec::new()),
        _ => (vec![hash_key, first], vec![second]),
    };
    IndexSchema { hash_attributes, sort_attributes, projection }
}

impl FeedCheck {
    pub fn new(simulation: &Simulation, table_ids: &[TableId]) -> Self {
        let rng = &mut simulation.fork_rng();
        let config = FeedConfig {
            batch_interval: choose_duration(rng, 10.0..200.0),
            round_interval: choose_duration(rng, 20.0..300.0),
            fast_round_interval: choose_duration(rng, 5.0..100.0),
            sample_interval: choose_duration(rng, 200.0..1e3),
            object_bytes: choose_magnitude(rng, 500.0..20e3) as usize,
            max_delivery_bytes: choose_magnitude(&mut rng.clone(), 64e3..8e6) as usize,
        };
        let host = SimulatedFeedHost::create_client(simulation);
        Self {
            simulation: simulation.clone(),
            host: host.clone(),
            table_ids: table_ids.to_vec(),
            streamed_table_ids: RefCell::default(),
            has_archive: rng.bool(),
            _nodes: simulation.spawn_task(host.run_nodes(config)),
        }
    }

    /// Returns the feeds that exist when the fault phase has ended.
    pub async fn run_traffic(&self) -> Result<Vec<CheckedFeed>> {
        if self.has_archive {
            self.set_stream_archive().await?;
        }
        let slots = try_join_all((0..SLOT_COUNT).map(|slot_index| self.run_slot(slot_index)));
        let paired_items = PairedItems::run_traffic(&self.simulation, &self.host);
        let wallets = Wallets::run_traffic(&self.simulation, &self.host);
        Ok(try_join4(slots, paired_items, wallets, OrderedWrites::run_traffic(&self.simulation, &self.host)).await?.0)
    }

    /// Creates feeds that last until [`Self::verify_feeds`], in place of [`Self::run_traffic`].
    pub async fn start_feeds(&self) -> Result<Vec<CheckedFeed>> {
        try_join_all((0..SLOT_COUNT).map(|slot_index| self.start_feed(format!("feed{slot_index}")))).await
    }

    async fn set_stream_archive(&self) -> Result<()> {
        let (cluster_id, owner) = loop {
            let map = self.host.get_map();
            match map.nodes.keys().next() {
                Some(node_id) => break (map.cluster_id, node_id.0),
                None => self.simulation.sleep_for(POLL_INTERVAL).await,
            }
        };
        self.host.objects.borrow_mut().insert(format_marker_name(cluster_id), format_marker(&self.host));
        let change = StreamArchiveChange::Set { location: Default::default(), local_retention_seconds: Some(1), owner };
        self.simulation.execute_catalog_call(CatalogRequest::ChangeStreamArchive(change)).await.map(drop)
    }

    async fn run_slot(&self, slot_index: usize) -> Result<CheckedFeed> {
        let mut rng = self.simulation.fork_rng();
        loop {
            self.simulation.sleep_randomly(10.0..3e3).await;
            let mut feed = self.start_feed(format!("feed{slot_index}")).await?;
            loop {
                self.simulation.sleep_randomly(20.0..1e3).await;
                if !self.simulation.is_fault_phase() {
                    return Ok(feed);
                }
                let is_stream = feed.stream.is_some();
                match rng.u8(..60) {
                    0..=1 => break,
                    2..=5 if is_stream => self.simulation.request_shards(&feed.table_name).await?,
                    6..=11 if !is_stream => self.check_index_page(&feed.reader.feed).await?,
                    12..40 if is_stream => self.consume_records(&mut feed).await?,
                    // Records leave the hidden table.
                    _ if is_stream && self.has_archive => {}
                    _ => drop(feed.reader.scan_feed(&self.host).await?),
                }
            }
            self.delete_feed(feed).await?;
        }
    }

    /// Requires that the check of an operator finds no difference in the first page of the table or of the index.
    async fn check_index_page(&self, feed: &FeedRecord) -> Result<()> {
        let map = self.host.get_map();
        let Some(table) = map.tables.get(&feed.definition.table_id) else { return Ok(()) };
        let index = table.settings.indexes.iter().find(|index| index.feed_id == feed.id && !index.is_backfilling);
        let Some(index) = index else { return Ok(()) };
        let table_id = if self.simulation.fork_rng().bool() { table.id } else { index.feed_id };
        if let Ok(page) = (IndexCheck { client: &self.host, table, index }).check_page(table_id.get_range().start).await
        {
            self.simulation.count_branch("index page checked");
            ensure!(page.differences.is_empty(), "feed_id={} has differences={:?}", index.feed_id.0, page.differences);
        }
        Ok(())
    }

    async fn scan_table(&self, table_id: TableId) -> Result<Items> {
        loop {
            if let Some(items) = self.simulation.scan_items(table_id.get_range()).await? {
                return collect_items(table_id, items);
            }
            self.simulation.sleep_for(POLL_INTERVAL).await;
        }
    }

    /// Waits until some node's map has `feed_id`, and the feed is not being backfilled.
    async fn wait_for_feed(&self, feed_id: TableId) -> Arc<FeedRecord> {
        loop {
            if let Some(feed) =
                self.host.get_map().feeds.get_feed(feed_id).filter(|feed| feed.unfilled_ranges.is_empty())
            {
                return feed.clone();
            }
            self.simulation.sleep_randomly(10.0..100.0).await;
        }
    }

    async fn scan_until(&self, reader: &mut FeedReader, is_reached: impl Fn(Watermarks) -> bool) -> Result<()> {
        while !(reader.scan_feed(&self.host).await? && is_reached(reader.watermarks)) {
            self.simulation.sleep_randomly(50.0..500.0).await;
        }
        Ok(())
    }

    async fn update_table(&self, name: &str, change: TableChange) -> Result<Arc<TableRecord>> {
        let request =
            CatalogRequest::Update { name: name.into(), changes: vec![change], call: self.simulation.create_call() };
        match self.simulation.execute_catalog_call(request).await? {
            CatalogResponse::Table(table) => Ok(table),
            response => bail!("a change of an index got response={response:?}"),
        }
    }

    /// Creates a random feed, and returns it once it is complete. `name` is that of an index.
    async fn start_feed(&self, name: String) -> Result<CheckedFeed> {
        let mut rng = self.simulation.fork_rng();
        let table_id = self.table_ids[rng.usize(..self.table_ids.len())];
        let table_name = loop {
            match self.host.get_map().tables.get(&table_id) {
                Some(table) => break table.name.clone(),
                None => self.simulation.sleep_for(POLL_INTERVAL).await,
            }
        };
        if rng.bool() || !self.streamed_table_ids.borrow_mut().insert(table_id) {
            let schema = generate_index(&mut rng, &self.scan_table(table_id).await?);
            let table = self
                .update_table(&table_name, TableChange::CreateIndex(IndexRecord::new(name.clone(), schema, false)))
                .await?;
            let feed_id = table.settings.find_index(&name).context("a new index is missing")?.feed_id;
            return Ok(CheckedFeed {
                reader: FeedReader::new(self.wait_for_feed(feed_id).await),
                table_name,
                stream: None,
            });
        }
        let options = StreamOptions {
            retention_seconds: None,
            min_shard_count: Some(1),
            is_sharded_by_hash_key: Some(rng.bool()),
        };
        self.simulation.change_stream(&table_name, StreamChange::SetOptions(options)).await?;
        let table =
            self.simulation.change_stream(&table_name, StreamChange::Enable(StreamViewType::NewAndOldImages)).await?;
        let consumer = Consumer::open(&self.simulation, &self.host, &table).await;
        let reader = FeedReader::new(consumer.iterate_generations().next().context("a stream has no feed")?.clone());
        let stream =
            CheckedStream { consumer, consumed_records: Vec::new(), early_items: self.scan_table(table_id).await? };
        Ok(CheckedFeed { reader, table_name, stream: Some(stream) })
    }

    /// A stream is disabled and read to its end first.
    async fn delete_feed(&self, mut feed: CheckedFeed) -> Result<()> {
        let FeedDefinition { table_id, name, .. } = feed.reader.feed.definition.clone();
        if feed.stream.is_none() {
            return self.update_table(&feed.table_name, TableChange::DeleteIndex(name)).await.map(drop);
        }
        self.simulation.change_stream(&feed.table_name, StreamChange::Disable).await?;
        while feed.stream.as_ref().is_some_and(|stream| !stream.consumer.has_ended()) {
            self.consume_records(&mut feed).await?;
            self.simulation.sleep_randomly(20.0..200.0).await;
        }
        self.simulation.count_branch("stream ended");
        let stream = feed.stream.context("the feed is no stream")?;
        collect_image_chains(table_id, &stream.consumed_records)?;
        let feed_ids = stream.consumer.iterate_generations().map(|feed| feed.id).collect();
        let request = ClientRequest::Catalog(CatalogRequest::DeleteGenerations { feed_ids });
        while self.host.execute_request(request.clone()).await.is_err() {
            self.simulation.sleep_for(POLL_INTERVAL).await;
        }
        self.simulation.count_branch("feed deleted");
        self.streamed_table_ids.borrow_mut().remove(&table_id);
        Ok(())
    }

    /// Reads a page of each open shard of a stream.
    async fn consume_records(&self, feed: &mut CheckedFeed) -> Result<()> {
        let Some(CheckedStream { consumer, consumed_records, .. }) = &mut feed.stream else { return Ok(()) };
        consumed_records.extend(consumer.poll_shards().await?);
        ensure!(!consumer.is_trimmed, "a stream was trimmed within its retention period");
        if let Some(latest) =
            consumer.iterate_generations().next_back().filter(|latest| latest.id != feed.reader.feed.id)
        {
            feed.reader = FeedReader::new(latest.clone());
        }
        Ok(())
    }

    async fn wait_until_drained(&self) {
        let has_queue = || {
            let world = self.simulation.get_world();
            let mut leaders = world.iterate_shards().flat_map(|(_, node)| node.iterate_partition_leaders());
            leaders.any(|(_, _, leader)| !leader.list_feed_backlogs().is_empty())
        };
        while has_queue() {
            self.simulation.sleep_for(POLL_INTERVAL).await;
        }
    }

    async fn verify_feed(&self, mut feed: CheckedFeed, sequence: Timestamp) -> Result<()> {
        while feed.stream.as_ref().is_some_and(|stream| stream.consumer.get_resolved() < sequence) {
            self.consume_records(&mut feed).await?;
            self.simulation.sleep_randomly(1.0..50.0).await;
        }
        let is_stream = feed.stream.is_some();
        if !(is_stream && self.has_archive) {
            self.scan_until(&mut feed.reader, |watermarks| is_stream || watermarks.resolved >= sequence).await?;
        }
        let FeedDefinition { table_id, schema, .. } = feed.reader.feed.definition.clone();
        let items = self.scan_table(table_id).await?;
        let result = if let FeedSchema::Index(index) = &schema {
            self.simulation.count_branch("index verified");
            let entries = feed.reader.values.values().map(decode_entry).collect::<Result<_>>()?;
            collect_items(table_id, entries).and_then(|entries| check_index(index, &entries, &items))
        } else {
            self.simulation.count_branch("stream verified");
            let stream = feed.stream.as_ref().context("the feed is no stream")?;
            check_stream(table_id, &stream.consumed_records, &stream.early_items, &items)
        };
        result.with_context(|| format!("feed_id={}", feed.reader.feed.id.0))?;
        // The later checks require bursts of writes to succeed, which a small queue would rightly refuse.
        if self.simulation.profile.has_small_queues {
            self.delete_feed(feed).await?;
        }
        Ok(())
    }

    /// Checks the indexes of the restored tables, whose names have a suffix, and that they have no stream.
    pub async fn verify_restored_indexes(&self) -> Result<()> {
        for table in self.host.get_map().iterate_user_tables().filter(|table| table.name.contains('-')) {
            ensure!(table.settings.stream.view_type.is_none(), "the restored table={} has a stream", table.name);
            for index in &table.settings.indexes {
                let mut reader = FeedReader::new(self.wait_for_feed(index.feed_id).await);
                self.scan_until(&mut reader, |_| true).await?;
                let entries =
                    collect_items(table.id, reader.values.values().map(decode_entry).collect::<Result<_>>()?)?;
                check_index(&index.schema, &entries, &self.scan_table(table.id).await?)
                    .with_context(|| format!("table={} index={}", table.name, index.name))?;
                self.simulation.count_branch("restored index verified");
            }
        }
        Ok(())
    }

    /// Checks that the queues drain, and that each of `feeds` is its function of its table. No write may be in flight.
    pub async fn verify_feeds(&self, feeds: Vec<CheckedFeed>) -> Result<()> {
        let sequence = self.host.fetch_highest_sequence().await;
        try_join_all(feeds.into_iter().map(|feed| self.verify_feed(feed, sequence))).await?;
        self.wait_until_drained().await;
        Ok(())
    }
}
