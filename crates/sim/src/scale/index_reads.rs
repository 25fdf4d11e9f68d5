//! Consistent reads of a global index, which wait for marks from every group of the cluster.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use coppicedb_feed::{FeedClient, FeedConfig, IndexAddress};
use coppicedb_model::{Condition, Direction, IndexProjection, IndexSchema, KeyAttribute, KeyType};
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, IndexRecord, ScanRequest, TableChange, TableRecord,
    TableSettings,
};
use futures::future::try_join_all;

use super::Scenario;
use crate::client::WriteOutcome;
use crate::feeds::SimulatedFeedHost;
use crate::operator::POLL_INTERVAL;
use crate::upgrades::activate_latest_format;
use crate::workloads::{ItemAddress, build_schema};

const TABLE_NAME: &str = "indexed";
const CLIENT_COUNT: u64 = 20;
/// Each of these further tables has 20 indexes.
const IDLE_TABLE_COUNT: usize = 10;

impl Scenario {
    /// Each client writes an item in a transaction, and then reads its entry. The table is spread over the machines.
    pub(super) async fn run_index_reads(&self, duration: Duration) -> Result<()> {
        let Self { simulation, monitor, .. } = self;
        monitor.begin_phase("indexed table");
        activate_latest_format(simulation).await?;
        let host = SimulatedFeedHost::create_client(simulation);
        let _feed_tasks = simulation.spawn_task(host.clone().run_nodes(FeedConfig::default()));
        let idle_tables =
            (0..IDLE_TABLE_COUNT).map(|number| self.create_table_with_indexes(format!("idle{number}"), 20));
        try_join_all(idle_tables).await?;
        let table = self.create_indexed_table().await?;
        monitor.begin_phase("index reads");
        let end = simulation.get_time() + duration;
        let clients = (0..CLIENT_COUNT).map(|client_index| self.run_index_client(&host, &table, client_index, end));
        let mut latencies = try_join_all(clients).await?.concat();
        latencies.sort();
        let (read_count, group_count) = (latencies.len(), simulation.get_map().context("a node is down")?.groups.len());
        let [median, highest] = [read_count / 2, read_count - 1].map(|index| latencies[index]);
        monitor.print_line(&format!(
            "group_count={group_count} read_count={read_count} median={median:.2?} highest={highest:.2?}"
        ));
        let mut world = simulation.get_world();
        world.add_count("groups under index reads", group_count as u64);
        world.add_count("milliseconds of the slowest index read", highest.as_millis() as u64);
        Ok(())
    }

    async fn create_table_with_indexes(&self, name: String, index_count: usize) -> Result<TableRecord> {
        let hash_attributes = vec![KeyAttribute { name: "revision".into(), key_type: KeyType::Number }];
        let schema =
            IndexSchema { hash_attributes, sort_attributes: Vec::new(), projection: IndexProjection::KeysOnly };
        let indexes = (0..index_count).map(|number| IndexRecord::new(format!("index{number}"), schema.clone(), false));
        let settings = TableSettings { indexes: indexes.collect(), ..TableSettings::default() }.into();
        let (key_schema, call) = (build_schema(), self.simulation.create_call());
        let request = CatalogRequest::Create { name, key_schema, settings, created_unix_ms: 0, call };
        match self.simulation.execute_catalog_call(request).await? {
            CatalogResponse::Table(table) => Ok(TableRecord::clone(&table)),
            response => bail!("the creation of a table got response={response:?}"),
        }
    }

    async fn create_indexed_table(&self) -> Result<TableRecord> {
        let simulation = &self.simulation;
        let table = self.create_table_with_indexes(TABLE_NAME.into(), 1).await?;
        let write_rate = u64::from(self.options.nodes) * u64::from(simulation.profile.settings.split_limits.write_rate);
        let changes = vec![TableChange::SetWarmThroughput { read_rate: Some(1), write_rate: Some(write_rate) }];
        let (name, call) = (TABLE_NAME.into(), simulation.create_call());
        simulation.execute_catalog_call(CatalogRequest::Update { name, changes, call }).await?;
        let is_spread = |table: &TableRecord| table.settings.warm_throughput.is_some() && !table.is_spreading();
        while !simulation.get_map().is_some_and(|map| map.tables.get(&table.id).is_some_and(|table| is_spread(table))) {
            simulation.sleep_for(POLL_INTERVAL).await;
        }
        Ok(table)
    }

    /// Returns the duration of each read.
    async fn run_index_client(
        &self,
        host: &SimulatedFeedHost,
        table: &TableRecord,
        client_index: u64,
        end: Duration,
    ) -> Result<Vec<Duration>> {
        let (simulation, index) = (&self.simulation, &table.settings.indexes[0]);
        let address = IndexAddress { feed_id: index.feed_id, root_group_id: table.root_group_id };
        let (mut latencies, mut revision) = (Vec::new(), client_index);
        while simulation.get_time() < end || latencies.is_empty() {
            simulation.sleep_randomly(10.0..2e3).await;
            revision += CLIENT_COUNT;
            let write = ItemAddress::new(table.id, revision, 0).build_put(revision as i64, 0, None);
            let WriteOutcome::Applied { .. } = simulation.write_transaction(vec![write]).await? else { continue };
            let condition = Condition::parse("revision = :r", &format!(r#"{{":r":{{"N":"{revision}"}}}}"#))?;
            let range = index.schema.build_key_range(index.feed_id, &condition)?;
            let scan =
                ScanRequest { range, direction: Direction::Forward, max_item_count: 10, max_size_bytes: 1 << 10 };
            let started_at = simulation.get_time();
            address.wait_for_backlog(host).await.ok().context("the root group has not answered")?;
            let result = host.execute_request(ClientRequest::Query(scan, 1)).await;
            ensure!(
                matches!(&result, Ok(ClientResponse::Page(page)) if page.items.len() == 1),
                "the consistent read of revision={revision} has result={result:?}"
            );
            latencies.push(simulation.get_time() - started_at);
        }
        Ok(latencies)
    }
}
