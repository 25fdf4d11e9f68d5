//! Directed tests of backups and jobs, on three simulated machines without random faults.

mod bounds;
mod clock_steps;
mod clocks;
mod confirmations;
mod file_imports;
mod foreign_objects;
mod histories;
mod incremental_imports;
mod jobs;
mod lost_states;
mod order;
mod partial_restores;
mod points;
mod retention;
mod salvage;
mod slow_links;
mod stale_exports;
mod tokens;
mod unavailable_groups;
mod unrecorded_nodes;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use coppicedb_backup::{BackupConfig, BackupError, BackupStatus, JobStatus, Request, TimeChoice};
use coppicedb_controller::AdminRequest;
use coppicedb_model::TableId;
use coppicedb_partition::PartitionConfig;
use coppicedb_protocol::{CatalogRequest, CatalogResponse, ClusterSettings, GroupId, TableChange, TableRecord};
use coppicedb_replica::ReplicaConfig;
use coppicedb_storage::StorageConfig;
use fastrand::Rng;

use super::{BackupCheck, LONG_RETENTION_SECONDS, TABLE_NAME, build_location, build_restore, check_time_bounds};
use crate::client::WriteOutcome;
use crate::operator::POLL_INTERVAL;
use crate::profile::Profile;
use crate::simulation::run_simulation;
use crate::workloads::ItemAddress;
use crate::world::{MachineIndex, Termination};

const MACHINE_COUNT: usize = 3;
const TEST_TIMEOUT: Duration = Duration::from_secs(600);

fn build_profile(rng: &mut Rng) -> Profile {
    let profile = Profile::generate(rng);
    Profile {
        machine_count: MACHINE_COUNT,
        gateway_only_count: 0,
        max_shard_count: 1,
        network_latency: Duration::from_millis(1),
        disk_latency: Duration::from_millis(1),
        has_clock_skew: false,
        retry_percent: 0,
        settings: ClusterSettings { groups_per_thread: 1, ..ClusterSettings::default() },
        partition: PartitionConfig::default(),
        replica: ReplicaConfig::default(),
        // The reserve of a full disk must hold a segment and a checkpoint.
        storage: StorageConfig { segment_bytes: 128 << 10, write_buffer_bytes: 128 << 10, ..profile.storage },
        ..profile
    }
}

/// Runs `test` once a backup of the empty table [`TABLE_NAME`] is restorable.
fn run_test(test: impl AsyncFnOnce(&BackupCheck) -> Result<()> + 'static) {
    run_long_test(TEST_TIMEOUT, test);
}

fn run_long_test(timeout: Duration, test: impl AsyncFnOnce(&BackupCheck) -> Result<()> + 'static) {
    run_test_with_profile(timeout, |_| (), test);
}

fn run_test_with_profile(
    timeout: Duration,
    change_profile: impl FnOnce(&mut Profile),
    test: impl AsyncFnOnce(&BackupCheck) -> Result<()> + 'static,
) {
    let mut rng = Rng::with_seed(0);
    let mut profile = build_profile(&mut rng);
    change_profile(&mut profile);
    let report = run_simulation(profile, rng, async move |simulation| {
        simulation.get_world().fault_phase_end = Duration::ZERO;
        let phase = async {
            (0..simulation.profile.machine_count).for_each(|_| simulation.get_world().add_machine());
            while simulation.send_admin_request_to(0, AdminRequest::Init).await.is_none() {
                simulation.sleep_for(POLL_INTERVAL).await;
            }
            simulation.wait_until_replicated(None).await;
            let check = BackupCheck::from_config(&simulation, BackupConfig::default()).await?;
            check.start_backup(LONG_RETENTION_SECONDS).await?;
            check.wait_until_archived().await?;
            test(&check).await
        };
        simulation.run_phase("test", timeout, phase).await
    });
    assert_eq!(report.failure, None);
}

/// Returns the times that the `error` of a refused restore suggests.
fn parse_accepted_times(error: &str) -> Vec<u64> {
    let words = error.split_once("nearest accepted").unwrap_or_default().1.split([' ', ';']);
    words.filter_map(|word| coppicedb_backup::parse_unix_time(word).ok()).collect()
}

impl BackupCheck {
    async fn sleep_seconds(&self, seconds: u64) {
        self.simulation.sleep_for(Duration::from_secs(seconds)).await;
    }

    /// Returns a second that follows all earlier requests and precedes all later ones.
    async fn pass_second(&self) -> u64 {
        let time = self.host.get_true_unix_seconds() + 1;
        let now = self.simulation.get_time();
        self.simulation.sleep_until(Duration::from_millis(now.as_secs() * 1_000 + 1_100)).await;
        time
    }

    async fn wait_until_archived(&self) -> Result<BackupStatus> {
        let time = self.host.get_true_unix_seconds();
        self.wait_for_backup(|status| status.latest_restorable_time > Some(time)).await
    }

    async fn wait_for_error(&self, text: &str) -> Result<BackupStatus> {
        self.wait_for_backup(|status| status.last_error.as_ref().is_some_and(|message| message.contains(text))).await
    }

    fn intercept_requests(&self, intercept: impl Fn(&str, &str) -> Result<Duration, BackupError> + 'static) {
        self.host.archive.interceptor.replace(Some(Box::new(intercept)));
    }

    fn start_outage(&self) {
        self.intercept_requests(|method, name| match (method, name) {
            ("LIST", "backups") => Ok(Duration::ZERO),
            _ => Err(BackupError::Transient("the test's outage".into())),
        });
    }

    fn refuse_manifests(&self) {
        self.intercept_requests(|method, name| match method == "PUT" && name.starts_with("manifests") {
            true => Err(BackupError::Transient("the test refuses manifests".into())),
            false => Ok(Duration::ZERO),
        });
    }

    fn end_interception(&self) {
        self.host.archive.interceptor.take();
    }

    fn find_leader(&self, group_id: GroupId) -> Result<MachineIndex> {
        let node_id = self.simulation.get_map().context("a node is down")?.groups[&group_id].members[0];
        self.simulation.get_world().find_machine(node_id).context("the leader has no machine")
    }

    fn find_coordinator(&self) -> Result<MachineIndex> {
        self.find_leader(GroupId::CONTROLLER)
    }

    /// Calls `change_disks` while all processes are stopped.
    async fn restart_cluster(&self, change_disks: impl FnOnce()) {
        (0..MACHINE_COUNT).for_each(|index| self.simulation.get_world().stop_process(index, Termination::PowerLoss));
        change_disks();
        (0..MACHINE_COUNT).for_each(|index| self.simulation.get_world().start_process(index));
        self.simulation.wait_until_replicated(None).await;
    }

    async fn find_table(&self, name: &str) -> Result<Option<Arc<TableRecord>>> {
        match self.simulation.execute_catalog_call(CatalogRequest::Describe { name: name.into() }).await? {
            CatalogResponse::Table(table) => Ok(Some(table)),
            _ => Ok(None),
        }
    }

    async fn get_table_id(&self, name: &str) -> Result<TableId> {
        Ok(self.find_table(name).await?.with_context(|| format!("the table {name} does not exist"))?.id)
    }

    async fn change_table(&self, change: TableChange) -> Result<()> {
        let call = self.simulation.create_call();
        let request = CatalogRequest::Update { name: TABLE_NAME.into(), changes: vec![change], call };
        self.simulation.execute_catalog_call(request).await.map(drop)
    }

    async fn delete_table(&self, name: &str) -> Result<()> {
        let call = self.simulation.create_call();
        self.simulation.execute_catalog_call(CatalogRequest::Delete { name: name.into(), call }).await?;
        while self.find_table(name).await?.is_some() {}
        Ok(())
    }

    async fn put_item(&self, hash_key: u64) -> Result<()> {
        let put = ItemAddress::new(self.get_table_id(TABLE_NAME).await?, hash_key, 0).build_put(0, 0, None);
        while !matches!(self.simulation.write_item(put.clone()).await?, WriteOutcome::Applied { .. }) {}
        Ok(())
    }

    async fn check_items(&self, name: &str, expected_keys: &[u64]) -> Result<()> {
        let range = self.get_table_id(name).await?.get_range();
        let items = self.simulation.scan_items(range).await?.context("the scan failed")?;
        let mut keys: Vec<u64> =
            items.iter().filter_map(|item| item.get_attribute("pk")?.as_str()?.parse().ok()).collect();
        keys.sort_unstable();
        ensure!(keys == expected_keys, "table={name} has keys={keys:?}, expected={expected_keys:?}");
        Ok(())
    }

    async fn start_restore(&self, time: Option<u64>, table_suffix: &str) -> Result<()> {
        self.execute_request(build_restore(time, table_suffix, false)).await?;
        Ok(())
    }

    /// Like [`Self::start_restore`], with `--allow-unordered`.
    async fn start_unordered_restore(&self, time: u64, table_suffix: &str) -> Result<()> {
        let choice = TimeChoice { time: Some(time), allow_unordered: true, ..TimeChoice::default() };
        let (source, table_suffix) = (build_location(), table_suffix.into());
        self.execute_request(Request::RestoreWithChoice { source, choice, table_suffix, scope: Default::default() })
            .await?;
        Ok(())
    }

    async fn restore_choice(&self, choice: TimeChoice, table_suffix: &str) -> Result<JobStatus> {
        let (source, table_suffix) = (build_location(), table_suffix.into());
        self.execute_request(Request::RestoreWithChoice { source, choice, table_suffix, scope: Default::default() })
            .await?;
        self.wait_for_job().await
    }

    /// Checks that a restore of `time` is refused for `reason` and starts no job. Returns the times that the error suggests.
    async fn check_refusal(&self, time: u64, reason: &str) -> Result<Vec<u64>> {
        let fetch_job = async || anyhow::Ok(format!("{:?}", self.execute_request(Request::JobStatus).await?));
        let previous_job = fetch_job().await?;
        let result = self.start_restore(Some(time), "-refused").await;
        let error = result.err().with_context(|| format!("time={time} is accepted"))?.to_string();
        ensure!(error.contains(reason) && error.contains("--allow-uncertain"), "error={error}");
        ensure!(fetch_job().await? == previous_job, "the refused restore has started a job");
        Ok(parse_accepted_times(&error))
    }

    /// Restores all tables of `time`, and returns the copy of [`TABLE_NAME`] if it has exactly `expected_keys`.
    async fn check_restored_items(&self, time: Option<u64>, expected_keys: &[u64]) -> Result<Arc<TableRecord>> {
        let table_suffix = format!("-{}", time.unwrap_or(0));
        self.start_restore(time, &table_suffix).await?;
        self.check_restore_result(&table_suffix, expected_keys).await
    }

    /// Like [`Self::check_restored_items`], with `--allow-unordered`.
    async fn check_unordered_items(&self, time: u64, expected_keys: &[u64]) -> Result<Arc<TableRecord>> {
        self.start_unordered_restore(time, &format!("-{time}")).await?;
        self.check_restore_result(&format!("-{time}"), expected_keys).await
    }

    async fn check_restore_result(&self, table_suffix: &str, expected_keys: &[u64]) -> Result<Arc<TableRecord>> {
        let job = self.wait_for_job().await?;
        ensure!(job.omitted_tables.is_empty(), "omitted_tables={:?}", job.omitted_tables);
        let name = format!("{TABLE_NAME}{table_suffix}");
        self.check_items(&name, expected_keys).await?;
        self.find_table(&name).await?.context("the table was deleted")
    }
}
