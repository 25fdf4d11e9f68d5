//! Transfers gold in a table that has a stream from its creation, and ends that stream right after the last transfer.
//!
//! With a long retention, the stream must have each transfer once, and conserve gold at every resolved timestamp. With a
//! short one, a consumer must miss no record silently, and none that has not expired.

use std::cell::Cell;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use coppicedb_feed::FeedHost;
use coppicedb_model::Item;
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, StreamChange, StreamRecord, StreamSettings, StreamViewType, TableRecord,
    TableSettings,
};
use futures::future::{try_join, try_join_all};

use super::consumer::Consumer;
use super::host::SimulatedFeedHost;
use crate::client::WriteOutcome;
use crate::simulation::Simulation;
use crate::workloads::{ItemAddress, build_schema, get_number, get_sort_number};

const TABLE_NAME: &str = "wallets";
const WALLET_COUNT: u64 = 6;
const WRITER_COUNT: usize = 3;

fn get_image_number(image: &Option<Item>, name: &str) -> i64 {
    image.as_ref().and_then(|item| get_number(item, name)).unwrap_or(0)
}

pub(super) struct Wallets<'a> {
    simulation: &'a Simulation,
    host: &'a SimulatedFeedHost,
    table: Arc<TableRecord>,
    /// `None` if no record expires within the run.
    short_retention: Option<Duration>,
    acknowledged_count: Cell<usize>,
    unknown_count: Cell<usize>,
    is_writing: Cell<bool>,
}

impl<'a> Wallets<'a> {
    /// Returns after the fault phase, once the stream has been checked.
    pub async fn run_traffic(simulation: &'a Simulation, host: &'a SimulatedFeedHost) -> Result<()> {
        let mut rng = simulation.fork_rng();
        let short_retention = rng.bool().then(|| Duration::from_secs(rng.u64(1..=3)));
        let mut stream =
            StreamSettings { view_type: Some(StreamViewType::NewAndOldImages), ..StreamSettings::default() };
        stream.retention_seconds = short_retention.map_or(stream.retention_seconds, |retention| retention.as_secs());
        let settings = TableSettings { stream, ..TableSettings::default() };
        let (name, key_schema, call) = (TABLE_NAME.into(), build_schema(), simulation.create_call());
        let request = CatalogRequest::Create { name, key_schema, settings: settings.into(), created_unix_ms: 0, call };
        let CatalogResponse::Table(table) = simulation.execute_catalog_call(request).await? else {
            bail!("the table {TABLE_NAME} was not created");
        };
        let (acknowledged_count, unknown_count) = Default::default();
        let is_writing = Cell::new(true);
        let wallets = Self { simulation, host, table, short_retention, acknowledged_count, unknown_count, is_writing };
        match short_retention {
            Some(retention) => try_join(wallets.write_and_end_stream(), wallets.check_trimming(retention)).await?,
            None => try_join(wallets.write_and_end_stream(), wallets.check_transfers()).await?,
        };
        Ok(())
    }

    async fn write_transfers(&self) -> Result<()> {
        let mut rng = self.simulation.fork_rng();
        while self.simulation.is_fault_phase() {
            self.simulation.sleep_randomly(10.0..2e3).await;
            if rng.u8(..30) == 0 {
                self.simulation.request_shards(TABLE_NAME).await?;
            }
            let (payer, amount) = (rng.u64(..WALLET_COUNT), rng.i64(1..100));
            let payee = (payer + rng.u64(1..WALLET_COUNT)) % WALLET_COUNT;
            let writes = [(payer, -amount), (payee, amount)].map(|(wallet, amount)| {
                let mut text = String::from("ADD gold :gold, revision :one");
                let mut values = format!(r#"":gold":{{"N":"{amount}"}},":one":{{"N":"1"}}"#);
                // Without it, the updates commute.
                if self.short_retention.is_some() {
                    text += " SET sent_ms = :time";
                    values += &format!(r#",":time":{{"N":"{}"}}"#, self.simulation.get_time().as_millis());
                }
                ItemAddress::new(self.table.id, wallet, wallet).build_update(&text, &values, None)
            });
            match self.simulation.write_transaction(writes.into()).await? {
                WriteOutcome::Applied { .. } => self.acknowledged_count.update(|count| count + 1),
                WriteOutcome::TimedOut => self.unknown_count.update(|count| count + 1),
                _ => {}
            }
        }
        Ok(())
    }

    async fn write_and_end_stream(&self) -> Result<()> {
        try_join_all((0..WRITER_COUNT).map(|_| self.write_transfers())).await?;
        self.is_writing.set(false);
        if self.simulation.fork_rng().bool() {
            return self.simulation.change_stream(TABLE_NAME, StreamChange::Disable).await.map(drop);
        }
        let request = CatalogRequest::Delete { name: TABLE_NAME.into(), call: self.simulation.create_call() };
        self.simulation.execute_catalog_call(request).await.map(drop)
    }

    /// Checks that `record` directly follows the latest of its wallet in `revisions`, if there is one.
    fn check_revision(record: &StreamRecord, revisions: &mut BTreeMap<u64, i64>) -> Result<()> {
        let wallet = get_sort_number(&record.keys).context("a record lacks its key")?;
        let [old_revision, revision] =
            [&record.old_image, &record.new_image].map(|image| get_image_number(image, "revision"));
        let latest = revisions.insert(wallet, revision).unwrap_or(old_revision);
        ensure!(
            latest == old_revision && revision == latest + 1,
            "a stream has record={record:?} after revision={latest}"
        );
        Ok(())
    }

    async fn check_transfers(&self) -> Result<()> {
        let mut consumer = Consumer::open(self.simulation, self.host, &self.table).await;
        let mut revisions = BTreeMap::from_iter((0..WALLET_COUNT).map(|wallet| (wallet, 0)));
        let mut transfers = BTreeMap::<_, Vec<i64>>::new();
        let mut whole_count = 0;
        while !consumer.has_ended() {
            self.simulation.sleep_randomly(20.0..1e3).await;
            for record in consumer.poll_shards().await? {
                Self::check_revision(&record, &mut revisions)?;
                let amount = get_image_number(&record.new_image, "gold") - get_image_number(&record.old_image, "gold");
                let attempt = record.origin.attempt.context("the record of a transaction lacks its id")?;
                transfers.entry((record.origin.timestamp, attempt)).or_default().push(amount);
            }
            ensure!(!consumer.is_trimmed, "a stream was trimmed within its retention period");
            let resolved = consumer.get_resolved();
            for (id, amounts) in transfers.extract_if(.., |(timestamp, _), _| *timestamp <= resolved) {
                let is_whole = matches!(amounts[..], [first, second] if first + second == 0);
                // A transfer with an unknown outcome can commit while the stream ends.
                ensure!(
                    is_whole || consumer.has_ended(),
                    "transfer={id:?} has amounts={amounts:?} at resolved={resolved:?}"
                );
                whole_count += usize::from(is_whole);
            }
        }
        let min_count = self.acknowledged_count.get();
        let expected_counts = min_count..=min_count + self.unknown_count.get();
        ensure!(
            expected_counts.contains(&whole_count),
            "a stream has transfer_count={whole_count}, expected={expected_counts:?}"
        );
        self.simulation.count_branch("transfers of a stream verified");
        Ok(())
    }

    /// Consumes the stream from its oldest records, with long pauses, and starts again when they have expired.
    async fn check_trimming(&self, retention: Duration) -> Result<()> {
        while self.is_writing.get() {
            let opening = Consumer::open(self.simulation, self.host, &self.table);
            // The stream can expire as a whole once it has ended.
            let Some(mut consumer) = self.simulation.await_until(self.simulation.get_time() + retention, opening).await
            else {
                continue;
            };
            let mut revisions = BTreeMap::new();
            while self.is_writing.get() && !consumer.is_trimmed && self.simulation.fork_rng().u8(..10) > 0 {
                for record in consumer.poll_shards().await? {
                    let earlier_count = revisions.len();
                    Self::check_revision(&record, &mut revisions)?;
                    if revisions.len() > earlier_count && record.old_image.is_some() {
                        let sent_at = Duration::from_millis(get_image_number(&record.old_image, "sent_ms") as u64);
                        let age = self.simulation.get_time() - sent_at;
                        ensure!(age >= retention, "the predecessor of record={record:?} has expired at age={age:?}");
                        self.simulation.count_branch("stream record expired");
                    }
                }
                self.simulation.sleep_randomly(50.0..8e3).await;
            }
            if consumer.is_trimmed {
                self.simulation.count_branch("consumer overtaken by trimming");
            }
        }
        let is_stored = || {
            let map = self.host.get_map();
            map.version == 0 || map.feeds.iterate_table_feeds(self.table.id).next().is_some()
        };
        while is_stored() {
            self.simulation.sleep_randomly(200.0..1e3).await;
        }
        Ok(())
    }
}
