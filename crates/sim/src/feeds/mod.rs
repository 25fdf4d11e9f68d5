//! Creates, reshards and deletes feeds on the workloads' tables under faults, and checks their watermarks and contents.

mod consistent_reads;
mod contents;
mod host;
mod reader;

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use coppicedb_feed::{FeedConfig, FeedHost, IndexCheck};
use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute, KeyType, TableId};
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, FeedDefinition, FeedRecord, FeedSchema, IndexRecord, SplitLimits, StreamRecord,
    StreamSchema, TableChange, TableRecord, Timestamp, Watermarks, format_feed_table_name,
};
use fastrand::Rng;
use futures::future::{RemoteHandle, try_join, try_join_all};

use self::consistent_reads::PairedItems;
use self::contents::{Items, check_index, check_stream, collect_items};
use self::host::SimulatedFeedHost;
use self::reader::{FeedReader, decode_entry, decode_record};
use crate::operator::POLL_INTERVAL;
use crate::profile::{choose_duration, choose_magnitude};
use crate::simulation::Simulation;

/// The indexes and streams that exist at one time.
const SLOT_COUNT: usize = 3;

/// An index, or a stream with all its generations.
pub(crate) struct CheckedFeed {
    reader: FeedReader,
    /// The records of the stream's ended generations, in the order of a consumer.
    consumed_records: Vec<StreamRecord>,
    /// The table just after the stream's start.
    early_items: Items,
}

pub(crate) struct FeedCheck {
    simulation: Simulation,
    host: SimulatedFeedHost,
    table_ids: Vec<TableId>,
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
        };
        Self {
            simulation: simulation.clone(),
            host: SimulatedFeedHost::create_client(simulation),
            table_ids: table_ids.to_vec(),
            _nodes: simulation.spawn_task(SimulatedFeedHost::run_nodes(simulation.clone(), config)),
        }
    }

    /// Returns the feeds that exist when the fault phase has ended.
    pub async fn run_traffic(&self) -> Result<Vec<CheckedFeed>> {
        let slots = try_join_all((0..SLOT_COUNT).map(|slot_index| self.run_slot(slot_index)));
        Ok(try_join(slots, PairedItems::run_traffic(&self.simulation, &self.host)).await?.0)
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
                let is_stream = matches!(feed.reader.definition.schema, FeedSchema::Stream(_));
                match rng.u8(..60) {
                    0 => break,
                    1 if is_stream => break self.end_stream(&mut feed).await?,
                    2..=5 if is_stream => self.reshard_stream(&mut feed).await?,
                    6..=11 if !is_stream => self.check_index_page(&feed.reader).await?,
                    _ => drop(feed.reader.scan_feed(&self.host).await?),
                }
            }
            self.delete_feed(&feed.reader).await?;
        }
    }

    /// Requires that the check of an operator finds no difference in the first page of the table or of the index.
    async fn check_index_page(&self, reader: &FeedReader) -> Result<()> {
        let map = self.host.get_map();
        let Some(table) = map.tables.get(&reader.definition.table_id) else { return Ok(()) };
        let index =
            table.settings.indexes.iter().find(|index| index.feed_id == reader.feed_id && !index.is_backfilling);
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

    /// Waits until `get_sequence` finds the sequence of a barrier in the record of `feed_id`.
    async fn wait_for_barrier(
        &self,
        feed_id: TableId,
        get_sequence: fn(&Arc<FeedRecord>) -> Option<Timestamp>,
    ) -> Timestamp {
        loop {
            if let Some(sequence) = self.host.get_map().feeds.get_feed(feed_id).and_then(get_sequence) {
                return sequence;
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

    async fn create_stream(&self, definition: FeedDefinition) -> Result<FeedReader> {
        let simulation = &self.simulation;
        let request = CatalogRequest::CreateStream {
            definition: definition.clone(),
            created_unix_ms: 0,
            call: simulation.create_call(),
        };
        let table = match simulation.execute_catalog_call(request).await? {
            CatalogResponse::Table(table) => table,
            response => bail!("the creation of a feed with definition={definition:?} got response={response:?}"),
        };
        // A stream only grows, so the size limit of the tables would give each record a leaf.
        let size_bytes = choose_magnitude(&mut simulation.fork_rng(), 5e3..100e3) as u64;
        let limits = SplitLimits { size_bytes, ..simulation.profile.settings.split_limits };
        self.update_table(table.id, TableChange::SetSplitLimits(Some(limits))).await?;
        Ok(FeedReader::new(table.id, definition))
    }

    async fn update_table(&self, table_id: TableId, change: TableChange) -> Result<Arc<TableRecord>> {
        let name = loop {
            match self.host.get_map().tables.get(&table_id) {
                Some(table) => break table.name.clone(),
                None => self.simulation.sleep_for(POLL_INTERVAL).await,
            }
        };
        let request = CatalogRequest::Update { name, changes: vec![change], call: self.simulation.create_call() };
        match self.simulation.execute_catalog_call(request).await? {
            CatalogResponse::Table(table) => Ok(table),
            response => bail!("a change of an index got response={response:?}"),
        }
    }

    /// Adds an index, and returns it once the catalog shows it as complete.
    async fn create_index(&self, definition: FeedDefinition, schema: IndexSchema) -> Result<FeedReader> {
        let change = TableChange::CreateIndex(IndexRecord::new(definition.name.clone(), schema, false));
        let table = self.update_table(definition.table_id, change).await?;
        let feed_id = table.settings.find_index(&definition.name).context("a new index is missing")?.feed_id;
        while !self.host.get_map().feeds.get_feed(feed_id).is_some_and(|feed| feed.unfilled_ranges.is_empty()) {
            self.simulation.sleep_randomly(10.0..100.0).await;
        }
        Ok(FeedReader::new(feed_id, definition))
    }

    /// Creates a random feed, and returns it once it is complete.
    async fn start_feed(&self, name: String) -> Result<CheckedFeed> {
        let mut rng = self.simulation.fork_rng();
        let table_id = self.table_ids[rng.usize(..self.table_ids.len())];
        let schema = if rng.bool() {
            FeedSchema::Index(generate_index(&mut rng, &self.scan_table(table_id).await?))
        } else {
            let (shard_count, is_sharded_by_hash_key) = (1 << rng.u8(..3), rng.bool());
            FeedSchema::Stream(StreamSchema {
                shard_count,
                is_sharded_by_hash_key,
                has_old_image: true,
                has_new_image: true,
            })
        };
        let definition = FeedDefinition { table_id, name, schema: schema.clone(), parent_id: None };
        if let FeedSchema::Index(index) = schema {
            let reader = self.create_index(definition, index).await?;
            return Ok(CheckedFeed { reader, consumed_records: Vec::new(), early_items: Items::new() });
        }
        let mut reader = self.create_stream(definition).await?;
        let sequence = self.wait_for_barrier(reader.feed_id, |feed| feed.start.sequence).await;
        self.scan_until(&mut reader, |watermarks| watermarks.delivered >= sequence).await?;
        Ok(CheckedFeed { reader, consumed_records: Vec::new(), early_items: self.scan_table(table_id).await? })
    }

    async fn delete_feed(&self, reader: &FeedReader) -> Result<()> {
        let FeedDefinition { table_id, name, schema, .. } = &reader.definition;
        if matches!(schema, FeedSchema::Index(_)) {
            return self.update_table(*table_id, TableChange::DeleteIndex(name.clone())).await.map(drop);
        }
        let request = CatalogRequest::Delete {
            name: format_feed_table_name(reader.feed_id),
            call: self.simulation.create_call(),
        };
        let response = self.simulation.execute_catalog_call(request).await?;
        ensure!(matches!(response, CatalogResponse::Table(_)), "the deletion of a feed got response={response:?}");
        self.simulation.count_branch("feed deleted");
        Ok(())
    }

    /// Appends the records that the current generation shows up to `through` to those of `feed`.
    async fn consume_records(&self, feed: &mut CheckedFeed, through: Timestamp) -> Result<()> {
        let start = self.wait_for_barrier(feed.reader.feed_id, |feed| feed.start.sequence).await;
        for value in feed.reader.values.values().filter(|value| start < value.version && value.version <= through) {
            feed.consumed_records.push(decode_record(value)?);
        }
        Ok(())
    }

    /// Reads a generation that has begun to end, up to its end.
    async fn consume_generation(&self, feed: &mut CheckedFeed) -> Result<()> {
        let end = loop {
            feed.reader.scan_feed(&self.host).await?;
            if let Some(end) =
                self.host.get_map().feeds.get_feed(feed.reader.feed_id).and_then(|feed| feed.get_end_sequence())
            {
                break end;
            }
            self.simulation.sleep_randomly(20.0..200.0).await;
        };
        self.scan_until(&mut feed.reader, |watermarks| watermarks.delivered >= end).await?;
        let delivered = feed.reader.watermarks.delivered;
        ensure!(delivered == end, "a stream's generation has delivered={delivered:?}, above end={end:?}");
        self.consume_records(feed, end).await
    }

    async fn end_stream(&self, feed: &mut CheckedFeed) -> Result<()> {
        let request = CatalogRequest::EndStream { feed_id: feed.reader.feed_id, call: self.simulation.create_call() };
        let response = self.simulation.execute_catalog_call(request).await?;
        ensure!(response == CatalogResponse::Done, "the end of a stream got response={response:?}");
        self.simulation.count_branch("stream ended");
        self.consume_generation(feed).await
    }

    async fn reshard_stream(&self, feed: &mut CheckedFeed) -> Result<()> {
        let parent_id = feed.reader.feed_id;
        let mut definition = FeedDefinition { parent_id: Some(parent_id), ..feed.reader.definition.clone() };
        if let FeedSchema::Stream(stream) = &mut definition.schema {
            stream.shard_count = (2 * stream.shard_count).min(16);
        }
        let child = self.create_stream(definition).await?;
        self.consume_generation(feed).await?;
        let parent = std::mem::replace(&mut feed.reader, child);
        self.simulation.count_branch("stream resharded");
        self.delete_feed(&parent).await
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
        self.scan_until(&mut feed.reader, |watermarks| watermarks.resolved >= sequence).await?;
        let FeedDefinition { table_id, schema, .. } = feed.reader.definition.clone();
        let items = self.scan_table(table_id).await?;
        let result = if let FeedSchema::Index(index) = &schema {
            self.simulation.count_branch("index verified");
            let entries = feed.reader.values.values().map(decode_entry).collect::<Result<_>>()?;
            collect_items(table_id, entries).and_then(|entries| check_index(index, &entries, &items))
        } else {
            self.simulation.count_branch("stream verified");
            self.consume_records(&mut feed, Timestamp(u64::MAX)).await?;
            check_stream(table_id, &feed.consumed_records, &feed.early_items, &items)
        };
        result.with_context(|| format!("feed_id={}", feed.reader.feed_id.0))?;
        // The later checks require bursts of writes to succeed, which a small queue would rightly refuse.
        if self.simulation.profile.has_small_queues {
            self.delete_feed(&feed.reader).await?;
        }
        Ok(())
    }

    /// Checks the indexes of the restored tables, whose names have a suffix.
    pub async fn verify_restored_indexes(&self) -> Result<()> {
        for table in self.host.get_map().iterate_user_tables().filter(|table| table.name.contains('-')) {
            for index in &table.settings.indexes {
                let (name, schema) = (index.name.clone(), FeedSchema::Index(index.schema.clone()));
                let definition = FeedDefinition { table_id: table.id, name, schema, parent_id: None };
                let mut reader = FeedReader::new(index.feed_id, definition);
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
