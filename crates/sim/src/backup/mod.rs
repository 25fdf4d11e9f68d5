//! Backs up the cluster under faults, and compares restores to random times with the writes up to them.

mod host;
#[cfg(test)]
mod tests;

use std::{rc::Rc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use coppicedb_backup::{
    BackupConfig, BackupError, BackupStatus, Host, JobStatus, Location, Request, Response, RestoreDiagnostics,
    TimeBounds,
};
use coppicedb_protocol::Timestamp;
use futures::future::{RemoteHandle, try_join};

use self::host::{START_UNIX_SECONDS, SimulatedHost};
use crate::operator::POLL_INTERVAL;
use crate::profile::choose_duration;
use crate::simulation::Simulation;
use crate::workloads::{Receipts, TimedWrite, check_real_time_order};

const TABLE_NAME: &str = "receipts";
const LONG_RETENTION_SECONDS: u64 = 100_000;

pub(crate) struct BackupCheck {
    simulation: Simulation,
    host: SimulatedHost,
    receipts: Rc<Receipts>,
    _nodes: RemoteHandle<()>,
}

fn build_location() -> Location {
    Location { url: "memory".into(), s3_access: None }
}

fn build_restore(time: Option<u64>, table_suffix: &str, allow_uncertain: bool) -> Request {
    Request::Restore {
        source: build_location(),
        time,
        allow_uncertain,
        table_suffix: table_suffix.into(),
        scope: Default::default(),
    }
}

/// Checks both `bounds` of the restore point `cut` against the true times at which the clients saw their `writes`.
fn check_time_bounds(writes: &[TimedWrite], cut: Timestamp, bounds: TimeBounds) -> Result<()> {
    let convert_bound = |bound_ms: Option<u64>| {
        let bound_ms = bound_ms.with_context(|| format!("cut={cut:?} has an unknown bound: {bounds:?}"))?;
        anyhow::Ok(Duration::from_millis(bound_ms).saturating_sub(Duration::from_secs(START_UNIX_SECONDS)))
    };
    let lower_bound = convert_bound(bounds.includes_writes_before_ms)?;
    let upper_bound = convert_bound(bounds.excludes_writes_after_ms)?;
    for write in writes {
        let is_restored = write.timestamp <= cut;
        ensure!(
            is_restored || write.ended_at >= lower_bound,
            "cut={cut:?} with lower_bound={lower_bound:?} lacks {write:?}"
        );
        ensure!(
            !is_restored || write.started_at <= upper_bound,
            "cut={cut:?} with upper_bound={upper_bound:?} has {write:?}"
        );
    }
    Ok(())
}

impl BackupCheck {
    pub async fn create_table(simulation: &Simulation) -> Result<Self> {
        let mut rng = simulation.fork_rng();
        let config =
            BackupConfig { round_interval: choose_duration(&mut rng, 20.0..1e3), object_bytes: 1_024 << rng.u32(..6) };
        Self::from_config(simulation, config).await
    }

    async fn from_config(simulation: &Simulation, config: BackupConfig) -> Result<Self> {
        let host = SimulatedHost::new(simulation, config);
        let receipts = Rc::new(Receipts::new(simulation.clone(), simulation.create_table(TABLE_NAME).await?));
        Ok(Self {
            simulation: simulation.clone(),
            _nodes: simulation.spawn_task(host.clone().run_nodes()),
            host,
            receipts,
        })
    }

    /// Repeats `request` on random nodes until it succeeds or fails for good.
    async fn execute_request(&self, request: Request) -> Result<Response, BackupError> {
        loop {
            self.simulation.sleep_for(POLL_INTERVAL).await;
            let Some(host) = self.host.choose_node().filter(|host| host.get_map().cluster_id != 0) else { continue };
            match host.run_in_process(coppicedb_backup::execute_request(&host, request.clone())).await {
                result @ (None | Some(Err(BackupError::Transient(_)))) => {
                    tracing::debug!(?result, ?request, "retrying")
                }
                Some(result) => return result,
            }
        }
    }

    async fn start_backup(&self, retention_seconds: u64) -> Result<()> {
        self.execute_request(Request::BackupStart {
            destination: build_location(),
            retention_seconds: Some(retention_seconds),
        })
        .await?;
        Ok(())
    }

    /// Starts the backup at a random time during the traffic.
    pub async fn run_traffic(&self) -> Result<()> {
        let start = async {
            self.simulation.sleep_randomly(1.0..3e3).await;
            self.start_backup(LONG_RETENTION_SECONDS).await
        };
        try_join(start, self.receipts.run_traffic()).await.map(drop)
    }

    async fn wait_for_backup(&self, condition: impl Fn(&BackupStatus) -> bool) -> Result<BackupStatus> {
        loop {
            match self.execute_request(Request::BackupStatus).await? {
                Response::Backup(status) if condition(&status) => return Ok(status),
                response => tracing::debug!(?response),
            }
        }
    }

    /// Restores `time` even if it is uncertain. Returns `None` if it is in a gap of the backup.
    async fn restore_tables(&self, time: Option<u64>, table_suffix: &str) -> Result<Option<JobStatus>> {
        if let Err(error) = self.execute_request(build_restore(time, table_suffix, true)).await {
            return if error.to_string().contains("gap") { Ok(None) } else { Err(error.into()) };
        }
        self.wait_for_job().await.map(Some)
    }

    async fn wait_for_job(&self) -> Result<JobStatus> {
        self.poll_job(Request::JobStatus).await
    }

    async fn poll_job(&self, status_request: Request) -> Result<JobStatus> {
        loop {
            match self.execute_request(status_request.clone()).await? {
                Response::Job(JobStatus { error: Some(error), .. }) => bail!("a restore failed: {error}"),
                Response::Job(job) if job.is_finished => return Ok(job),
                response => tracing::debug!(?response),
            }
        }
    }

    /// Checks that the status reports `time`, which a restore has refused, as a part of a gap.
    async fn check_gap(&self, time: u64) -> Result<()> {
        let gaps = self.wait_for_backup(|_| true).await?.gaps;
        ensure!(
            gaps.iter().any(|gap| (gap.start..=gap.end).contains(&time)),
            "time={time} is refused, and is not in gaps={gaps:?}"
        );
        self.simulation.count_branch("gap reported");
        Ok(())
    }

    /// Checks a restore of the first restorable second from `time` on.
    async fn check_restore(&self, mut time: u64, table_suffix: &str) -> Result<()> {
        let job = loop {
            // Default flags must give an ordered state or a refusal, after which the other checks still apply.
            if self.execute_request(build_restore(Some(time), table_suffix, false)).await.is_ok() {
                let job = self.wait_for_job().await?;
                ensure!(!job.is_order_unverified, "a restore with default flags has an unverified order: {job:?}");
                break job;
            }
            match self.restore_tables(Some(time), table_suffix).await? {
                Some(job) => break job,
                None => self.check_gap(time).await?,
            }
            time += 1;
        };
        ensure!(job.time == Some(time), "a restore of time={time} gave restored_time={:?}", job.time);
        let mut diagnostics = job.diagnostics.clone();
        // A long outage widens the bounds of an unordered point. They and its contents are still checked.
        diagnostics.warnings.retain(|text| !(job.is_order_unverified && text.contains("a group did not answer")));
        ensure!(
            diagnostics == RestoreDiagnostics::default(),
            "a restore of time={time} has diagnostics={diagnostics:?}"
        );
        let name = format!("{TABLE_NAME}{table_suffix}");
        let table_id = loop {
            let map = self.simulation.get_map().unwrap_or_default();
            if let Some(table) = map.iterate_user_tables().find(|table| table.name == name) {
                break table.id;
            }
            self.simulation.sleep_for(POLL_INTERVAL).await;
        };
        self.simulation.count_branch("restore verified");
        let cut = job.timestamp.context("a restore has no timestamp")?;
        check_time_bounds(&self.receipts.timed_writes.borrow(), cut, job.bounds)?;
        if !job.is_order_unverified {
            check_real_time_order(&self.receipts.timed_writes.borrow(), cut)?;
        }
        self.receipts.check_copy(table_id, cut).await
    }

    /// Sets all wall clocks far ahead and then only the coordinator's far behind, and checks the times of later restores.
    async fn check_wrong_clock(&self) -> Result<()> {
        let error_seconds = 2 * LONG_RETENTION_SECONDS as i64;
        let is_ahead = |status: &BackupStatus| status.latest_restorable_time > Some(self.host.get_true_unix_seconds());
        self.host.set_clock_errors(error_seconds, error_seconds);
        self.wait_for_backup(is_ahead).await?;
        let expected_time = Some(self.host.get_true_unix_seconds());
        self.host.set_clock_errors(-error_seconds, 0);
        let latest_time = self.wait_for_backup(|status| !is_ahead(status)).await?.latest_restorable_time;
        self.host.set_clock_errors(0, 0);
        ensure!(latest_time >= expected_time, "the backup has latest_time={latest_time:?}, before {expected_time:?}");
        for (time, table_suffix) in [(None, "-4"), (latest_time, "-5")] {
            let restored_time = self.restore_tables(time, table_suffix).await?.and_then(|job| job.time);
            let expected_times = latest_time..=time.or(Some(self.host.get_true_unix_seconds()));
            ensure!(
                expected_times.contains(&restored_time),
                "restored_time={restored_time:?} is not in {expected_times:?}"
            );
        }
        Ok(())
    }

    /// Checks restores to the time of the traffic, and in some runs after a wrong clock or after the earlier bases have
    /// expired.
    pub async fn verify_restores(&self) -> Result<()> {
        let mut rng = self.simulation.fork_rng();
        let end_time = self.host.read_wall_clock().as_secs();
        let status = self.wait_for_backup(|status| status.latest_restorable_time > Some(end_time)).await?;
        let earliest_time = status.earliest_restorable_time.context("a restorable backup has no earliest time")?;
        let traffic_seconds = self.simulation.profile.fault_phase_duration.as_secs();
        for table_suffix in ["-1", "-2"] {
            let time = (earliest_time + rng.u64(..traffic_seconds)).min(end_time.max(earliest_time));
            self.check_restore(time, table_suffix).await?;
        }
        if rng.u8(..4) == 0 {
            self.start_backup(1).await?;
            self.wait_for_backup(|status| status.earliest_restorable_time > Some(earliest_time)).await?;
            self.start_backup(LONG_RETENTION_SECONDS).await?;
            let time = self.wait_for_backup(|_| true).await?.earliest_restorable_time;
            self.check_restore(time.context("every base has expired")?, "-3").await?;
        }
        if rng.u8(..4) == 0 {
            self.check_wrong_clock().await?;
        }
        self.execute_request(Request::BackupStop).await?;
        Ok(())
    }
}
