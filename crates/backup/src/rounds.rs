//! The coordinator of a running backup.
//!
//! In each round, every group marks the end of its change log, the logs are uploaded up to those marks, and a manifest
//! names the new segments. The *cut* is the lowest resolved timestamp of the marks, and the points up to it become
//! restorable.
//!
//! Invariant: the uploaded logs hold every write up to the cut. An intent that is pending when a round starts is
//! counted by the group that holds it then: that group has either committed it before its mark, or still holds it, or
//! reports its departure, which it forgets only after a manifest has passed it.

use crate::base::scan_base;
use crate::block::Block;
use crate::cluster::{call_archive, create_response_error, list_data_groups, wait_for_map};
use crate::manifest::{Base, Manifest, ObjectNames, Point};
use crate::points::{Sample, Samples, discard_stale_samples, record_gap};
use crate::retention::{RetainedBase, record_base};
use crate::segment::UploadTask;
use crate::state::StoredState;
use crate::task::{Task, run_task};
use crate::{BackupError, Host, Location, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::{ArchiveRequest, ArchiveResponse, ClusterMap, GroupId, LogMark, LogPosition, Timestamp};
use futures_util::future::{Either, FutureExt, LocalBoxFuture, join_all, select};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::{future::poll_fn, ops::RangeInclusive, pin::pin, task::Poll};

pub(crate) const BACKUP_STATE_NAME: &str = "backup";
/// A new base starts when the log exceeds the last base's size, and this many objects.
const MIN_LOG_OBJECT_COUNT: u64 = 64;

/// The replicated state of a backup.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Backup {
    pub name: String,
    /// See [`ArchiveRequest::Mark`].
    pub epoch: TableId,
    pub destination: Location,
    pub retention_seconds: u64,
    pub manifest_name: Option<String>,
    /// The oldest first.
    pub bases: Vec<RetainedBase>,
    pub latest_point: Option<Point>,
    /// See [`record_gap`].
    #[serde(default)]
    pub gaps: Vec<RangeInclusive<u64>>,
    /// Why the latest round made nothing restorable.
    pub problem: Option<String>,
}

impl Backup {
    pub fn is_running(&self, map: &ClusterMap) -> bool {
        !map.is_table_dropped(self.epoch)
    }

    pub fn get_names(&self, manifest_number: u64) -> ObjectNames {
        ObjectNames { backup_name: self.name.clone(), manifest_number }
    }
}

async fn mark_log(host: &impl Host, epoch: TableId, group_id: GroupId, archived: LogPosition) -> Result<LogMark> {
    match call_archive(host, Some(group_id), ArchiveRequest::Mark { epoch, archived }).await? {
        Some(ArchiveResponse::Mark(mark)) => Ok(mark),
        _ => Err(create_response_error()),
    }
}

/// Work that continues beside the rounds.
struct BackgroundWork<'a, T> {
    future: Option<LocalBoxFuture<'a, Result<T>>>,
    result: Option<Result<T>>,
}

impl<T> BackgroundWork<'_, T> {
    const IDLE: Self = Self { future: None, result: None };

    fn poll_future(&mut self, context: &mut std::task::Context<'_>) {
        if let Some(Poll::Ready(result)) = self.future.as_mut().map(|future| future.poll_unpin(context)) {
            *self = Self { future: None, result: Some(result) };
        }
    }
}

struct Archiver<'a, H: Host> {
    host: &'a H,
    archive: H::Archive,
    samples: &'a Samples,
    base_scan: RefCell<BackgroundWork<'a, Base>>,
    deletion: RefCell<BackgroundWork<'a, ()>>,
}

/// Runs rounds until the backup stops or another coordinator takes over.
pub(crate) async fn run_rounds(host: &impl Host, samples: &Samples, state: StoredState<Option<Backup>>) -> Result<()> {
    let Some(backup) = state.value.clone().filter(|backup| backup.is_running(&host.get_map())) else { return Ok(()) };
    discard_stale_samples(samples, &host.get_map());
    let archiver = Archiver {
        host,
        archive: host.open_archive(&backup.destination)?,
        samples,
        base_scan: RefCell::new(BackgroundWork::IDLE),
        deletion: RefCell::new(BackgroundWork::IDLE),
    };
    let run_background = poll_fn(|context| {
        archiver.base_scan.borrow_mut().poll_future(context);
        archiver.deletion.borrow_mut().poll_future(context);
        Poll::<()>::Pending
    });
    match select(pin!(archiver.repeat_rounds(state, backup)), run_background).await {
        Either::Left((result, _)) => result,
        Either::Right(_) => unreachable!("the background work never ends"),
    }
}

impl<H: Host> Archiver<'_, H> {
    async fn repeat_rounds(&self, mut state: StoredState<Option<Backup>>, mut backup: Backup) -> Result<()> {
        let host = self.host;
        while backup.is_running(&host.get_map()) {
            let mut next_backup = backup.clone();
            let result = self.run_round(&mut next_backup).await;
            match &result {
                Ok(_) => backup = next_backup,
                Err(error) => backup.problem = Some(error.to_string()),
            }
            let has_expired_bases = backup.expire_bases(host).await;
            if backup.problem.is_some() && state.value.as_ref().is_some_and(|stored| stored.problem.is_none()) {
                tracing::warn!(problem = backup.problem, "the backup is not advancing");
            }
            state.value = Some(backup.clone());
            state.save(host).await?;
            if has_expired_bases {
                self.deletion.borrow_mut().future = Some(backup.clone().delete_expired_objects(host).boxed_local());
            }
            // The groups free their records at once, so that most never reach their stores' files.
            let positions = result.unwrap_or_default().into_iter();
            let trim_logs = join_all(positions.map(|(id, position)| mark_log(host, backup.epoch, id, position)));
            let trim_logs = pin!(trim_logs.then(|_| std::future::pending::<()>()));
            select(trim_logs, pin!(host.sleep(host.get_config().round_interval))).await;
        }
        Ok(())
    }

    async fn upload_log(
        &self,
        backup: &Backup,
        manifest: &Manifest,
        group_id: GroupId,
    ) -> Result<(LogMark, Vec<Block>)> {
        let archived = manifest.positions.get(&group_id).copied().unwrap_or_default();
        let mark = mark_log(self.host, backup.epoch, group_id, archived).await?;
        if mark.end.logged_bytes == archived.logged_bytes {
            return Ok((mark, Vec::new()));
        }
        let names = backup.get_names(manifest.number);
        let task = Task::Upload(UploadTask { names, group_id, after: archived.sequence, through: mark.end });
        Ok((mark, run_task(self.host, &backup.destination, group_id, &task).await?))
    }

    /// Writes the next manifest, and returns its positions. A group that fails only keeps the cut from advancing.
    async fn run_round(&self, backup: &mut Backup) -> Result<BTreeMap<GroupId, LogPosition>> {
        let Manifest { number, positions, base, log_bytes, .. } = match &backup.manifest_name {
            Some(name) => Manifest::read_object(&self.archive, name).await?,
            None => Manifest::default(),
        };
        let previous_name = backup.manifest_name.clone();
        let mut manifest =
            Manifest { number: number + 1, previous_name, positions, base, log_bytes, ..Manifest::default() };
        // A later point can have a table that was loaded after the marks.
        let mut cut = self.samples.borrow().back().map(|Sample { point, .. }| point.timestamp).unwrap_or_default();
        let group_ids = list_data_groups(&self.host.get_map());
        let results = join_all(group_ids.iter().map(|&group_id| self.upload_log(backup, &manifest, group_id))).await;

        let mut failure = None;
        let mut map_version = 0;
        let mut loaded_table_ids = BTreeSet::new();
        for (&group_id, result) in group_ids.iter().zip(results) {
            let Ok((mark, segments)) = result.map_err(|error| failure = Some(error)) else { continue };
            if manifest.positions.insert(group_id, mark.end).unwrap_or_default().gap_count != mark.end.gap_count {
                tracing::warn!(%group_id, "a change log overflowed, so the backup has a gap until its next base");
                manifest.base = None;
                self.base_scan.replace(BackgroundWork::IDLE);
            }
            manifest.log_bytes += segments.iter().map(|segment| segment.size_bytes).sum::<u64>();
            manifest.segments.extend(segments);
            cut = cut.min(mark.resolved);
            map_version = map_version.max(mark.map_version);
            loaded_table_ids.extend(mark.loaded_table_ids);
        }
        let map = wait_for_map(self.host, |map| map.version >= map_version).await?;
        let is_complete = failure.is_none() && list_data_groups(&map) == group_ids;
        if is_complete {
            failure = self.adopt_base(&mut manifest, backup).err();
            self.publish_points(&mut manifest, backup, cut, &loaded_table_ids);
        }
        backup.problem = failure.as_ref().map(BackupError::to_string);
        backup.manifest_name =
            Some(manifest.write_object(self.host, &self.archive, &backup.get_names(manifest.number)).await?);
        if is_complete && self.needs_base(&manifest, backup, &map, &loaded_table_ids) {
            // This round's manifest may yet lose to another coordinator's, but then this coordinator ends.
            let names = backup.get_names(manifest.number + 1);
            let scan = scan_base(self.host, backup.destination.clone(), names, backup.epoch, map);
            self.base_scan.borrow_mut().future = Some(scan.boxed_local());
        }
        Ok(manifest.positions)
    }

    /// Replaces the base by a completed scan, unless points that only the old one can restore are still to come.
    fn adopt_base(&self, manifest: &mut Manifest, backup: &Backup) -> Result<()> {
        let published = backup.latest_point.map(|point| point.timestamp);
        let is_due = |result: &mut Result<Base>| {
            manifest.base.is_none() || result.as_ref().ok().is_none_or(|base| Some(base.last_sequence) <= published)
        };
        if let Some(result) = self.base_scan.borrow_mut().result.take_if(is_due) {
            manifest.base = Some(result?);
            manifest.log_bytes = 0;
        }
        Ok(())
    }

    fn publish_points(&self, manifest: &mut Manifest, backup: &mut Backup, cut: Timestamp, loaded: &BTreeSet<TableId>) {
        let Some(base) = &manifest.base else { return };
        let mut samples = self.samples.borrow_mut();
        let is_after = |point: &Point, latest: Option<Point>| {
            latest.is_none_or(|latest| point.timestamp > latest.timestamp && point.unix_seconds != latest.unix_seconds)
        };
        samples.retain(|Sample { point, .. }| {
            point.timestamp >= base.last_sequence && is_after(point, backup.latest_point)
        });
        let mut tables = BTreeMap::new();
        for Sample { point, map, .. } in samples.iter().take_while(|Sample { point, .. }| point.timestamp <= cut) {
            // After the wall clock was set back, the remaining points go into the next manifest.
            if manifest.points.last().is_some_and(|last| point.unix_seconds <= last.unix_seconds) {
                break;
            }
            manifest.points.push(*point);
            if let Some(previous) = backup.latest_point.replace(*point) {
                record_gap(&mut backup.gaps, previous.unix_seconds, point.unix_seconds);
            }
            for table in map.iterate_user_tables() {
                let first = tables.get(&table.id).map_or(point.unix_seconds, |(_, first, _)| *first);
                tables.insert(table.id, (table.clone(), first, point.unix_seconds));
            }
        }
        manifest.uncovered_table_ids =
            tables.keys().copied().filter(|&id| !is_table_covered(base, id, loaded)).collect();
        manifest.tables = tables.into_values().map(|(table, first, last)| (table, first..=last)).collect();
        if let Some(point) = manifest.points.first() {
            let base = RetainedBase {
                first_manifest_number: base.first_manifest_number,
                first_unix_seconds: point.unix_seconds,
            };
            record_base(&mut backup.bases, base, backup.retention_seconds);
        }
    }

    fn needs_base(&self, manifest: &Manifest, backup: &Backup, map: &ClusterMap, loaded: &BTreeSet<TableId>) -> bool {
        let min_log_bytes = MIN_LOG_OBJECT_COUNT * self.host.get_config().object_bytes as u64;
        let is_outdated = |base: &Base| {
            manifest.log_bytes > base.size_bytes.max(min_log_bytes)
                || self.host.read_wall_clock().as_secs() > base.started_unix_seconds + backup.retention_seconds / 2
                || map.iterate_user_tables().any(|table| !is_table_covered(base, table.id, loaded))
        };
        let scan = self.base_scan.borrow();
        scan.future.is_none() && scan.result.is_none() && manifest.base.as_ref().is_none_or(is_outdated)
    }
}

/// A table that was created after the base started is restored from its changes alone, unless a job has loaded it.
fn is_table_covered(base: &Base, table_id: TableId, loaded_table_ids: &BTreeSet<TableId>) -> bool {
    base.table_ids.contains(&table_id) || (table_id >= base.next_table_id && !loaded_table_ids.contains(&table_id))
}
