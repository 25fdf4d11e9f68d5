//! Checks a stream's order against real time. Each write adds its id to `gold`, so all writes to an item commute.
//!
//! A write that starts after another's acknowledgment must have the later record, if both change one item. In a stream
//! that is sharded by hash key, that also holds if they change one hash key.

use std::{cell::RefCell, collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use coppicedb_controller::{AdminRequest, AdminResponse};
use coppicedb_model::{Item, Key, get_hash_prefix};
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, PartitionKind, SplitLimits, StreamChange, StreamRecord, StreamSettings,
    StreamViewType, TableRecord, TableSettings, Timestamp,
};
use futures::future::{try_join, try_join_all};

use super::consumer::Consumer;
use super::host::SimulatedFeedHost;
use crate::client::WriteOutcome;
use crate::simulation::Simulation;
use crate::workloads::{ItemAddress, build_schema, get_number};

const TABLE_NAME: &str = "orders";
const HASH_KEY_COUNT: u64 = 2;
const SORT_KEY_COUNT: u64 = 4;
const WRITER_COUNT: usize = 2;
/// A writer sends this many writes to one hash key, each as soon as the previous one has ended.
const BURST_LENGTH: usize = 3;
/// About two items, so that a hash key is split.
const SPLIT_SIZE_BYTES: u64 = 1_500;

struct SentWrite {
    started_at: Duration,
    acknowledged_at: Option<Duration>,
}

pub(super) struct OrderedWrites<'a> {
    simulation: &'a Simulation,
    table: Arc<TableRecord>,
    /// The id of a write is its index plus 1.
    writes: RefCell<Vec<SentWrite>>,
    /// A leader orders a hash key that spans groups only once format version 10 is active.
    is_hash_key_ordered: bool,
}

fn get_gold(image: &Option<Item>) -> i64 {
    image.as_ref().and_then(|item| get_number(item, "gold")).unwrap_or(0)
}

impl<'a> OrderedWrites<'a> {
    /// Returns after the fault phase, once the stream has been checked.
    pub async fn run_traffic(simulation: &'a Simulation, host: &'a SimulatedFeedHost) -> Result<()> {
        let is_sharded_by_hash_key = simulation.fork_rng().u8(..3) > 0;
        let view_type = Some(StreamViewType::NewAndOldImages);
        let stream = StreamSettings { view_type, is_sharded_by_hash_key, ..StreamSettings::default() };
        let split_limits =
            Some(SplitLimits { size_bytes: SPLIT_SIZE_BYTES, ..simulation.profile.settings.split_limits });
        let settings = TableSettings { stream, split_limits, ..TableSettings::default() };
        let (name, key_schema, call) = (TABLE_NAME.into(), build_schema(), simulation.create_call());
        let request = CatalogRequest::Create { name, key_schema, settings: settings.into(), created_unix_ms: 0, call };
        let CatalogResponse::Table(table) = simulation.execute_catalog_call(request).await? else {
            bail!("the table {TABLE_NAME} was not created");
        };
        let is_hash_key_ordered = is_sharded_by_hash_key && simulation.get_world().upgrade.is_finalized;
        let check = Self { simulation, table, writes: RefCell::default(), is_hash_key_ordered };
        let (_, records) = try_join(check.write_and_end_stream(), check.consume_stream(host)).await?;
        check.check_records(&records)
    }

    async fn write_bursts(&self) -> Result<()> {
        let mut rng = self.simulation.fork_rng();
        while self.simulation.is_fault_phase() {
            self.simulation.sleep_randomly(10.0..1.5e3).await;
            let hash_key = rng.u64(..HASH_KEY_COUNT);
            for _ in (0..BURST_LENGTH).take_while(|_| self.simulation.is_fault_phase()) {
                let mut addresses = vec![ItemAddress::new(self.table.id, hash_key, rng.u64(..SORT_KEY_COUNT))];
                let other = ItemAddress::new(self.table.id, rng.u64(..HASH_KEY_COUNT), rng.u64(..SORT_KEY_COUNT));
                if rng.u8(..3) == 0 && other.build_key() != addresses[0].build_key() {
                    addresses.push(other);
                }
                self.send_write(&addresses, rng.bool()).await?;
            }
        }
        Ok(())
    }

    async fn send_write(&self, addresses: &[ItemAddress], is_transaction: bool) -> Result<()> {
        let index = self.writes.borrow().len();
        self.writes.borrow_mut().push(SentWrite { started_at: self.simulation.get_time(), acknowledged_at: None });
        // The padding makes a hash key large enough to be split.
        let values = format!(r#"":id":{{"N":"{}"}},":pad":{{"S":"{:0600}"}}"#, index + 1, 0);
        let text = format!("ADD gold :id SET pad{} = :pad", index % BURST_LENGTH);
        let mut writes = Vec::from_iter(addresses.iter().map(|address| address.build_update(&text, &values, None)));
        let outcome = match is_transaction || writes.len() > 1 {
            true => self.simulation.write_transaction(writes).await?,
            false => self.simulation.write_item(writes.remove(0)).await?,
        };
        if matches!(outcome, WriteOutcome::Applied { .. }) {
            self.writes.borrow_mut()[index].acknowledged_at = Some(self.simulation.get_time());
        }
        Ok(())
    }

    /// Spreads the hash keys over the groups.
    async fn migrate_leaves(&self) -> Result<()> {
        let mut rng = self.simulation.fork_rng();
        while self.simulation.is_fault_phase() {
            self.simulation.sleep_randomly(200.0..1e3).await;
            let response = self.simulation.send_admin_request(AdminRequest::Tree { table: TABLE_NAME.into() }).await;
            let Some(AdminResponse::Tree(mut tree)) = response else { continue };
            tree.partitions.retain(|partition| partition.kind != PartitionKind::Forwarder);
            if let Some(partition_id) = rng.choice(&tree.partitions).map(|leaf| leaf.id) {
                let request = AdminRequest::Migrate { table: TABLE_NAME.into(), partition_id, destination: None };
                self.simulation.send_admin_request(request).await;
            }
        }
        Ok(())
    }

    async fn write_and_end_stream(&self) -> Result<()> {
        try_join(try_join_all((0..WRITER_COUNT).map(|_| self.write_bursts())), self.migrate_leaves()).await?;
        self.simulation.change_stream(TABLE_NAME, StreamChange::Disable).await.map(drop)
    }

    async fn consume_stream(&self, host: &SimulatedFeedHost) -> Result<Vec<StreamRecord>> {
        let mut consumer = Consumer::open(self.simulation, host, &self.table).await;
        let mut records = Vec::new();
        while !consumer.has_ended() {
            // A page can have just one archived object, so a consumer that lags needs many polls after the last write.
            self.simulation
                .sleep_randomly(if self.simulation.is_fault_phase() { 200.0..2e3 } else { 20.0..200.0 })
                .await;
            records.extend(consumer.poll_shards().await?);
            ensure!(!consumer.is_trimmed, "a stream was trimmed within its retention period");
        }
        Ok(records)
    }

    fn check_records(&self, records: &[StreamRecord]) -> Result<()> {
        let writes = self.writes.borrow();
        let mut timestamps = BTreeMap::<Key, Timestamp>::new();
        // For each item or hash key, the latest start of a write that has a record so far.
        let mut latest_starts = BTreeMap::<Key, Duration>::new();
        for record in records {
            let id = get_gold(&record.new_image) - get_gold(&record.old_image);
            let write = writes.get((id - 1) as usize).with_context(|| format!("no write has record={record:?}"))?;
            let key = self.table.key_schema.build_item_key(self.table.id, &record.keys)?;
            let timestamp = record.origin.timestamp;
            let earlier_timestamp = timestamps.insert(key.clone(), timestamp).unwrap_or_default();
            let scope = match self.is_hash_key_ordered {
                true => Key::copy_from_slice(get_hash_prefix(&key)),
                false => key,
            };
            let latest_start = latest_starts.entry(scope).or_default();
            ensure!(
                write.acknowledged_at.is_none_or(|time| time >= *latest_start),
                "write_id={id} was acknowledged_at={:?}, and its record follows that of a write that started_at={latest_start:?}",
                write.acknowledged_at
            );
            ensure!(timestamp > earlier_timestamp, "an item has record={record:?} after {earlier_timestamp:?}");
            *latest_start = write.started_at.max(*latest_start);
        }
        self.simulation.count_branch(match self.is_hash_key_ordered {
            true => "order of hash keys verified",
            false => "order of items verified",
        });
        Ok(())
    }
}
