//! The coordinator of a running backup.
//!
//! In each round, every group marks the end of its change log, the logs are uploaded up to those marks, and a manifest
//! names the new segments. The *cut* is the lowest resolved timestamp of the marks, and the points up to it become
//! restorable.
//!
//! Invariant: the uploaded logs hold every write up to the cut. An intent that is pending when a round starts is
//! counted by the group that holds it then: that group has either committed it before its mark, or still holds it, or
//! reports its departure, which it forgets only after a manifest has passed it.

use crate::archiving::backup_state::Backup;
use crate::archiving::base::scan_base;
use crate::archiving::gaps::{GapCause, record_gap};
use crate::archiving::history::{HistoryGuard, Verdict};
use crate::archiving::lease_expiry::LeaseCounts;
use crate::archiving::points::bounds::compute_bounds;
use crate::archiving::points::clock::AgreedClock;
use crate::archiving::points::point_log::{is_later_point, run_point_log};
use crate::archiving::points::samples::{Sample, Samples, is_same_table};
use crate::archiving::retention::{RetainedBase, record_base};
use crate::archiving::scan_progress::{ScanProgress, ScanState};
use crate::archiving::segment::{IndexedSegment, UploadTask};
use crate::archiving::table_times::record_table_times;
use crate::archiving::task::ArchivingTask;
use crate::archiving::token_scan::add_earlier_tokens;
use crate::archiving::unlogged_tables::fetch_unlogged_table_ids;
use crate::archiving::unresponsive_groups::{FirstMarks, run_while_responsive};
use crate::cluster::fanout::stagger_call;
use crate::cluster::requests::{call_archive, create_response_error, list_data_groups, read_timestamp, wait_for_map};
use crate::cluster::state::StoredState;
use crate::cluster::task::run_task;
use crate::format::block::Block;
use crate::format::evidence::{ClockStatus, TimeEvidence};
use crate::format::manifest::{Base, Manifest};
use crate::{BackupError, Host, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::{ArchiveRequest, ArchiveResponse, GroupId, LogMark, LogPosition, TOKEN_LIFETIME, Timestamp};
use futures_util::future::{Either, FutureExt, LocalBoxFuture, join, join_all, select};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::{future::poll_fn, pin::pin, rc::Rc, task::Poll, time::Duration};

/// A new base starts when the log exceeds the last base's size, and this many objects.
const MIN_LOG_OBJECT_COUNT: u64 = 64;
/// This many points can wait for the destination, or those of the retention period if they are more.
const MIN_PENDING_POINT_LIMIT: u64 = 3_600;
/// No token outlives this many points.
const MAX_UNRESTORABLE_POINT_COUNT: usize = 2 * TOKEN_LIFETIME.as_secs() as usize;
/// A job waits for a backlogged log, so the next round starts after this fraction of the usual interval.
const BACKLOG_INTERVAL_DIVISOR: u32 = 10;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn mark_log(
    host: &impl Host,
    epoch: TableId,
    group_id: GroupId,
    archived: Option<LogPosition>,
) -> Result<LogMark> {
    try_mark_log(host, epoch, group_id, archived).await?.ok_or_else(create_response_error)
}

/// Returns `None` if the group has a later `epoch`, or was told a later `archived`.
async fn try_mark_log(
    host: &impl Host,
    epoch: TableId,
    group_id: GroupId,
    archived: Option<LogPosition>,
) -> Result<Option<LogMark>> {
    match call_archive(host, Some(group_id), ArchiveRequest::Mark { epoch, archived }).await? {
        Some(ArchiveResponse::Mark(mark)) => Ok(Some(mark)),
        Some(ArchiveResponse::Outdated) => Ok(None),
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

    fn is_idle(&self) -> bool {
        self.future.is_none() && self.result.is_none()
    }

    fn poll_future(&mut self, context: &mut std::task::Context<'_>) {
        if let Some(Poll::Ready(result)) = self.future.as_mut().map(|future| future.poll_unpin(context)) {
            *self = Self { future: None, result: Some(result) };
        }
    }
}

/// Returns whether `base` and the change records after it can restore a table. One that was created after the base
/// started is restored from its changes alone.
fn is_table_covered(base: &Base, table_id: TableId, unlogged_ids: &BTreeSet<TableId>) -> bool {
    base.table_ids.contains(&table_id) || (table_id >= base.next_table_id && !unlogged_ids.contains(&table_id))
}

impl Manifest {
    /// Adds the points of `samples`, whose seconds ascend, and their tables.
    fn add_samples(&mut self, samples: &[Sample]) {
        let mut indexes: BTreeMap<TableId, usize> = BTreeMap::new();
        for run in samples.chunk_by(|left, right| left.tables.ptr_eq(&right.tables)) {
            let (first_seconds, last_seconds) = (run[0].point.unix_seconds, run[run.len() - 1].point.unix_seconds);
            for table in run[0].tables.values() {
                match indexes.get(&table.id).map(|&index| &mut self.tables[index]) {
                    Some((previous, seconds)) if is_same_table(previous, table) => {
                        *seconds = *seconds.start()..=last_seconds;
                    }
                    _ => {
                        indexes.insert(table.id, self.tables.len());
                        self.tables.push((table.clone(), first_seconds..=last_seconds));
                    }
                }
            }
        }
        let header = self.header.get_or_insert_default();
        header.ordered_seconds.extend(samples.iter().filter(|s| s.is_ordered).map(|s| s.point.unix_seconds));
        self.points.extend(samples.iter().map(|sample| sample.point));
    }
}

struct Archiver<'a, H: Host> {
    host: &'a H,
    clock: &'a AgreedClock,
    /// The points of the replicated log.
    pending: Samples,
    base_scan: RefCell<BackgroundWork<'a, (Base, Vec<Block>)>>,
    scan_progress: Rc<RefCell<ScanProgress>>,
    deletion: RefCell<BackgroundWork<'a, (u64, LeaseCounts)>>,
    /// Those of an earlier round that some groups have yet to answer.
    first_marks: Cell<Option<FirstMarks<'a>>>,
    /// The last round archived a backlogged log.
    is_backlogged: Cell<bool>,
}

/// Runs rounds until the backup stops or another coordinator takes over.
pub(crate) async fn run_rounds(
    host: &impl Host,
    clock: &AgreedClock,
    samples: &Samples,
    state: StoredState<Option<Backup>>,
) -> Result<()> {
    let Some(backup) = state.value.clone().filter(|backup| backup.is_running(&host.get_map())) else { return Ok(()) };
    let archiver = Archiver {
        host,
        clock,
        pending: Samples::default(),
        base_scan: RefCell::new(BackgroundWork::IDLE),
        scan_progress: Rc::default(),
        deletion: RefCell::new(BackgroundWork::IDLE),
        first_marks: Cell::new(None),
        is_backlogged: Cell::new(false),
    };
    let run_background = poll_fn(|context| {
        archiver.base_scan.borrow_mut().poll_future(context);
        archiver.deletion.borrow_mut().poll_future(context);
        Poll::<()>::Pending
    });
    let run_background = pin!(join(run_background, run_point_log(host, backup.epoch, samples, &archiver.pending)));
    let wait_for_stop = pin!(async {
        while backup.is_running(&host.get_map()) {
            host.sleep(STOP_POLL_INTERVAL).await;
        }
    });
    match select(pin!(archiver.repeat_rounds(state, backup.clone())), select(run_background, wait_for_stop)).await {
        Either::Left((result, _)) => result,
        Either::Right(_) => Ok(()),
    }
}

impl<H: Host> Archiver<'_, H> {
    async fn repeat_rounds(&self, mut state: StoredState<Option<Backup>>, mut backup: Backup) -> Result<()> {
        let host = self.host;
        // From here on, no earlier coordinator can save a round.
        state.save(host).await?;
        let mut history = HistoryGuard::new(&backup);
        let mut ages_updated_at = host.read_monotonic_clock();
        loop {
            backup.load_settings(host).await?;
            let result = match history.check_history(host, &mut backup).await {
                Ok(Verdict::Continue) => {
                    let mut next_backup = backup.clone();
                    self.run_round(&mut next_backup, &mut history).await.inspect(|_| backup = next_backup)
                }
                Ok(Verdict::Restart) => {
                    state.value = Some(backup);
                    return state.save(host).await;
                }
                Err(error) => Err(error),
            };
            if let Err(error) = &result {
                backup.last_error = Some(error.to_string());
            }
            if backup.last_error.is_some() && state.value.as_ref().is_some_and(|stored| stored.last_error.is_none()) {
                tracing::warn!(problem = backup.last_error, "the backup is not advancing");
            }
            let now = host.read_monotonic_clock();
            let elapsed = now - std::mem::replace(&mut ages_updated_at, now);
            backup.advance_base_ages(elapsed);
            backup.advance_lease_ages(elapsed);
            if history.is_verified() {
                self.finish_deletion(&mut backup);
                // The operator may have raised the retention during a long round.
                backup.load_settings(host).await?;
                backup.expire_bases(host).await;
            }
            backup.round_timestamp = Some(read_timestamp(host).await?);
            state.value = Some(backup.clone());
            state.save(host).await?;
            self.discard_points(&backup);
            // A full destination fails every round until this deletion. A failed round adds no base to `backup`.
            let is_deletion_due = backup.has_expired_objects() && self.deletion.borrow().is_idle();
            if is_deletion_due && (result.is_ok() || history.can_delete_after_failure(host, &backup).await == Ok(true))
            {
                self.deletion.borrow_mut().future = Some(backup.clone().delete_expired_objects(host).boxed_local());
            }
            let divisor = if self.is_backlogged.take() && result.is_ok() { BACKLOG_INTERVAL_DIVISOR } else { 1 };
            // The groups free their records at once, so that most never reach their stores' files.
            let positions = result.unwrap_or_default().into_iter();
            let trim_log =
                |(index, (id, position))| stagger_call(host, index, mark_log(host, backup.epoch, id, Some(position)));
            let trim_logs = join_all(positions.enumerate().map(trim_log));
            let trim_logs = pin!(trim_logs.then(|_| std::future::pending::<()>()));
            select(trim_logs, pin!(host.sleep(host.get_config().round_interval / divisor))).await;
        }
    }

    fn finish_deletion(&self, backup: &mut Backup) {
        let Some(result) = self.deletion.borrow_mut().result.take() else { return };
        if let (Err(error), None) = (&result, &backup.last_deletion_error) {
            tracing::warn!(%error, "the expired objects of the backup are not deleted");
        }
        backup.last_deletion_error = result.as_ref().err().map(BackupError::to_string);
        if let Ok((first_stored_number, lease_counts)) = result {
            backup.first_stored_number = first_stored_number;
            backup.record_leases(lease_counts);
        }
    }

    /// Removes the pending points up to the latest one of `backup`, which is saved, and those beyond the limit.
    fn discard_points(&self, backup: &Backup) {
        let mut pending = self.pending.borrow_mut();
        let published = backup.latest_point.map(|point| point.timestamp);
        let published_count = pending.partition_point(|sample| Some(sample.point.timestamp) <= published);
        let excess_count = pending.len().saturating_sub(backup.retention_seconds.max(MIN_PENDING_POINT_LIMIT) as usize);
        pending.drain(..published_count.max(excess_count));
    }

    /// Returns no segments if the group has freed records that follow the position in `manifest`. That is so if the state
    /// has lost its last rounds in the recovery of its group, or else if this coordinator is deposed and cannot save it.
    async fn upload_log(
        &self,
        backup: &Backup,
        manifest: &Manifest,
        group_id: GroupId,
    ) -> Result<(LogMark, Option<Vec<IndexedSegment>>)> {
        // The first manifest precedes every base, so it needs no segments. The logs may have served another chain.
        let archived = manifest.positions.get(&group_id).copied().unwrap_or_default();
        let archived = backup.manifest_name.is_some().then_some(archived);
        let Some(mark) = try_mark_log(self.host, backup.epoch, group_id, archived).await? else {
            return Ok((mark_log(self.host, backup.epoch, group_id, None).await?, None));
        };
        let Some(archived) = archived.filter(|archived| archived.logged_bytes != mark.end.logged_bytes) else {
            return Ok((mark, Some(Vec::new())));
        };
        let names = backup.get_names(manifest.number);
        let task = ArchivingTask::Upload(UploadTask { names, group_id, after: archived.sequence, through: mark.end });
        Ok((mark, Some(run_task(self.host, &backup.destination, group_id, &task).await?)))
    }

    /// Writes the next manifest, and returns its positions. A group that fails only keeps the cut from advancing.
    async fn run_round(
        &self,
        backup: &mut Backup,
        history: &mut HistoryGuard,
    ) -> Result<BTreeMap<GroupId, LogPosition>> {
        let archive = self.host.open_archive(&backup.destination)?;
        let Manifest { number, positions, base, log_bytes, .. } = match &backup.manifest_name {
            Some(name) => Manifest::read_object(&archive, name).await?,
            None => Manifest::default(),
        };
        let server_lead_seconds = self.clock.measure_server_lead(self.host, &archive);
        let previous_name = backup.manifest_name.clone();
        let mut manifest =
            Manifest { number: number + 1, previous_name, positions, base, log_bytes, ..Manifest::default() };
        // A later point can have a table that was loaded after the marks.
        let last_point = self.pending.borrow().back().map(|sample| sample.point);
        let group_ids = list_data_groups(&self.host.get_map());
        // A transaction that has committed in every group before these marks has its ledger intent before the next ones.
        let unfinished_marks = self.first_marks.take().filter(|marks| marks.group_ids == group_ids);
        let mut first_marks =
            unfinished_marks.unwrap_or_else(|| FirstMarks::new(self.host, backup.epoch, &group_ids, last_point));
        first_marks.collect_answers(self.host).await;
        let last_point = first_marks.last_point;
        let mut cut = last_point.map(|point| point.timestamp).unwrap_or_default();
        let upload_log = async |&group_id: &GroupId| -> Result<_> {
            let resolved = first_marks.get_resolved_timestamp(group_id)?;
            let upload = self.upload_log(backup, &manifest, group_id);
            let (mark, segments) = run_while_responsive(self.host, group_id, upload).await?;
            Ok((LogMark { resolved: resolved.min(mark.resolved), ..mark }, segments))
        };
        let results =
            join_all(group_ids.iter().enumerate().map(|(index, id)| stagger_call(self.host, index, upload_log(id))))
                .await;
        let failure_count = results.iter().filter(|result| result.is_err()).count();
        if failure_count > 0 && failure_count == first_marks.count_unanswered() {
            self.first_marks.set(Some(first_marks));
        }

        let mut failure = None;
        let mut map_version = 0;
        for (&group_id, result) in group_ids.iter().zip(results) {
            let Ok((mark, segments)) = result.map_err(|error| failure = Some(error)) else { continue };
            let previous_end = manifest.positions.insert(group_id, mark.end).unwrap_or_default();
            if previous_end.gap_count != mark.end.gap_count || segments.is_none() {
                tracing::warn!(%group_id, "a change log lacks records, so the backup has a gap until its next base");
                backup.has_dropped_changes = true;
                (manifest.base, backup.base_timestamp, backup.scan) = (None, None, None);
                self.base_scan.replace(BackgroundWork::IDLE);
            }
            for (segment, blocks) in segments.into_iter().flatten() {
                manifest.log_bytes += segment.size_bytes;
                manifest.segment_blocks.insert(manifest.segments.len(), blocks);
                manifest.segments.push(segment);
            }
            self.is_backlogged.set(self.is_backlogged.get() || mark.is_backlogged);
            cut = cut.min(mark.resolved);
            map_version = map_version.max(mark.map_version);
        }
        if let Some(error) = failure.take_if(|_| backup.manifest_name.is_none()) {
            return Err(error);
        }
        let map = wait_for_map(self.host, |map| map.version >= map_version).await?;
        if failure.is_none() && manifest.base.is_some() {
            failure = add_earlier_tokens(self.host, backup, &mut manifest).await.err();
        }
        let is_complete = failure.is_none() && list_data_groups(&map) == group_ids;
        let mut unlogged_ids = BTreeSet::new();
        if is_complete {
            unlogged_ids = fetch_unlogged_table_ids(self.host, backup).await?;
            let had_base = manifest.base.is_some();
            failure = self.adopt_base(&mut manifest, backup).err();
            if !had_base && manifest.base.is_some() {
                backup.base_timestamp = Some(read_timestamp(self.host).await?);
            }
            self.publish_points(&mut manifest, backup, cut, &unlogged_ids, server_lead_seconds);
        }
        let scan_error = self.scan_progress.borrow().error.clone().filter(|_| manifest.base.is_none());
        let scan_message = scan_error.map(|error| format!("the scan of the tables repeats a task: {error}"));
        backup.last_error = failure.as_ref().map(BackupError::to_string).or(scan_message);
        let names = backup.get_names(manifest.number);
        let manifest_name = manifest.generate_name(self.host, &names);
        history.record_manifest(manifest_name.clone());
        names.check_marker(&archive).await?;
        if let Some(scan) = &mut backup.scan {
            scan.write_steps(self.host, &archive, &names, &self.scan_progress).await?;
        }
        let header = manifest.header.get_or_insert_default();
        header.is_unconfirmed = backup.is_unconfirmed;
        header.lacks_earlier_tokens =
            manifest.points.first().is_some_and(|point| Some(point.timestamp) < backup.token_scan_timestamp);
        manifest.write_object(&archive, &manifest_name).await?;
        names.check_upload(&archive, &manifest_name).await?;
        backup.manifest_name = Some(manifest_name);
        record_table_times(self.host, backup, &manifest, &unlogged_ids).await?;
        let unix_seconds = last_point.map_or(self.host.read_wall_clock().as_secs(), |point| point.unix_seconds);
        let lacks_table =
            |base| map.iterate_user_tables().any(|table| !is_table_covered(base, table.id, &unlogged_ids));
        let needs_base = |base| lacks_table(base) || self.is_outdated(base, &manifest, backup, unix_seconds);
        if is_complete && backup.scan.is_none() && manifest.base.as_ref().is_none_or(needs_base) {
            // This round's manifest may yet lose to another coordinator's, but then this coordinator ends.
            backup.scan = Some(ScanState {
                first_manifest_number: manifest.number + 1,
                started_unix_seconds: unix_seconds,
                next_table_id: map.next_table_id,
                step_blocks: Vec::new(),
            });
        }
        if let Some(scan) = backup.scan.clone().filter(|_| is_complete && self.base_scan.borrow().is_idle()) {
            self.scan_progress.take();
            let (names, progress) = (backup.get_names(scan.first_manifest_number), Rc::clone(&self.scan_progress));
            let scan = scan_base(self.host, backup.destination.clone(), names, backup.epoch, scan, progress);
            self.base_scan.borrow_mut().future = Some(scan.boxed_local());
        }
        Ok(manifest.positions)
    }

    /// Replaces the base by a completed scan, unless points that only the old one can restore are still to come.
    fn adopt_base(&self, manifest: &mut Manifest, backup: &mut Backup) -> Result<()> {
        let published = backup.latest_point.map(|point| point.timestamp);
        let is_due = |result: &mut Result<(Base, _)>| {
            manifest.base.is_none()
                || result.as_ref().ok().is_none_or(|(base, _)| Some(base.last_sequence) <= published)
        };
        if let Some(result) = self.base_scan.borrow_mut().result.take_if(is_due) {
            // After a transient failure, the scan continues from its stored steps.
            backup.scan.take_if(|_| !matches!(result, Err(BackupError::Transient(_))));
            let (base, token_segments) = result?;
            manifest.base = Some(base);
            backup.has_scanned_tokens = true;
            manifest.segments.extend(token_segments);
            manifest.log_bytes = 0;
        }
        Ok(())
    }

    fn publish_points(
        &self,
        manifest: &mut Manifest,
        backup: &mut Backup,
        cut: Timestamp,
        unlogged_ids: &BTreeSet<TableId>,
        server_lead_seconds: Option<i64>,
    ) {
        let Some(base) = manifest.base.clone() else { return };
        let mut samples: Vec<Sample> = Vec::new();
        let mut unrestorable_points = Vec::new();
        let pending = self.pending.borrow();
        let published = backup.latest_point.map(|point| point.timestamp);
        let unpublished = pending.range(pending.partition_point(|sample| Some(sample.point.timestamp) <= published)..);
        let exchanges: Vec<_> = unpublished.clone().map(|sample| (sample.point, sample.exchange)).collect();
        let all_bounds = compute_bounds(&exchanges, backup.includes_writes_before_ms);
        for (sample @ &Sample { point, clock_status, .. }, bounds) in unpublished.zip(all_bounds) {
            if !is_later_point(point, backup.latest_point) {
                continue;
            }
            if point.timestamp < base.last_sequence {
                unrestorable_points.push(point);
                continue;
            }
            // After the wall clock was set back, the remaining points go into the next manifest.
            if point.timestamp > cut || samples.last().is_some_and(|last| point.unix_seconds < last.point.unix_seconds)
            {
                break;
            }
            let has_dropped_changes = std::mem::take(&mut backup.has_dropped_changes);
            if let Some(previous) = backup.latest_point.replace(point) {
                let cause = if has_dropped_changes { GapCause::DroppedChanges } else { GapCause::UnrecordedTimes };
                record_gap(&mut backup.gaps, previous.unix_seconds, point, cause);
            }
            backup.includes_writes_before_ms = bounds.includes_writes_before_ms;
            let clock_status =
                server_lead_seconds.map_or(clock_status, |lead_seconds| ClockStatus::Disputed { lead_seconds });
            let header = manifest.header.get_or_insert_default();
            header.time_evidence.insert(point.unix_seconds, TimeEvidence { bounds, clock_status });
            samples.push(sample.clone());
        }
        manifest.add_samples(&samples);
        let table_ids = manifest.tables.iter().map(|(table, _)| table.id);
        manifest.uncovered_table_ids = table_ids.filter(|&id| !is_table_covered(&base, id, unlogged_ids)).collect();
        if let Some(point) = manifest.points.first() {
            backup.base_timestamp = None;
            unrestorable_points.drain(..unrestorable_points.len().saturating_sub(MAX_UNRESTORABLE_POINT_COUNT));
            manifest.header.get_or_insert_default().unrestorable_points = unrestorable_points;
            let base = RetainedBase {
                first_manifest_number: base.first_manifest_number,
                first_unix_seconds: point.unix_seconds,
                first_timestamp: point.timestamp,
                age_ms: None,
            };
            record_base(&mut backup.bases, base, backup.retention_seconds);
        }
    }

    fn is_outdated(&self, base: &Base, manifest: &Manifest, backup: &Backup, unix_seconds: u64) -> bool {
        let min_log_bytes = MIN_LOG_OBJECT_COUNT * self.host.get_config().object_bytes as u64;
        manifest.log_bytes > base.size_bytes.max(min_log_bytes)
            || unix_seconds > base.started_unix_seconds + backup.retention_seconds / 2
            || !backup.has_scanned_tokens
            || !base.index.object_name.contains(&backup.name)
    }
}
