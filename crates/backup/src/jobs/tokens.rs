//! Loads the `ClientRequestToken`s of a restore point, so that a repeated transaction does not apply to a restored state
//! that has it.
//!
//! Invariant: a token's age counts from a point that follows its record in real time. During a partition, a group's clock
//! can be behind the points, so only an exchange of clocks shows that.
//!
//! Invariant: a token ages only by time that the archive proves to be served, never by a wall clock. A token that is loaded
//! too long refuses its reuse, but one that is omitted lets a transaction apply twice.
//!
//! Invariant: the time after the restored point adds no age. A rollback or a recovery that loses a token also loses its
//! renewals, so it can be unexpired however long the cluster has served since.

use crate::archiving::backup_state::{Backup, load_backup};
use crate::archiving::own_histories::OwnHistories;
use crate::archiving::rounds::mark_log;
use crate::archiving::token_scan::SCANNED_SEGMENT_KIND;
use crate::cluster::fanout::stagger_call;
use crate::cluster::requests::{call_group, create_response_error, list_data_groups};
use crate::format::block::{Block, divide_into_batches, read_blocks, sum_block_bytes};
use crate::format::manifest::{ChainLink, Manifest, RestorePoint, read_manifest_chain};
use crate::jobs::histories::parse_history_id;
use crate::jobs::job::Progress;
use crate::jobs::loading::{send_in_chunks, send_load};
use crate::jobs::replay::ArchivedPoint;
use crate::jobs::task::JobTask;
use crate::{Archive, BackupError, Host, Result};
use coppicedb_model::{POSITION_BYTES, TableId};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, ArchivedToken, ChangeRecord, GroupCommand, GroupId, GroupRequest, GroupResponse,
    LogPosition, RecoveryProgress, TOKEN_LIFETIME, Timestamp, decode, iterate_stored,
};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

/// The tokens of one job that full disks take. With their change records they are under 4 MB.
const MAX_RESERVE_TOKEN_COUNT: usize = 20_000;
/// The time between the points of consecutive seconds.
const POINT_INTERVAL: Duration = Duration::from_secs(1);
/// The age that the points of one manifest add at most. A manifest proves that every group has answered its round, but it
/// also has the points of the seconds before that round in which a group had no leader.
const MAX_MANIFEST_AGE: Duration = Duration::from_secs(10);

/// Decodes and checks the tokens of an operator's request, which are in hexadecimal.
pub(crate) fn decode_tokens(encoded_tokens: &str) -> Result<Vec<ArchivedToken>> {
    let is_valid = |token: &ArchivedToken| {
        token.position.len() == POSITION_BYTES && TableId::from_key(&token.position) == TableId::LEDGER
    };
    let tokens = hex::decode(encoded_tokens).ok().and_then(|bytes| decode::<Vec<ArchivedToken>>(&bytes).ok());
    let tokens = tokens.filter(|tokens| tokens.iter().all(is_valid));
    tokens.ok_or_else(|| BackupError::Permanent("encoded_tokens is not a list of tokens of the ledger".into()))
}

/// Stores `tokens` in the cluster, each with the lifetime that it had left at the hybrid time `source_time`. A token
/// that the cluster has committed is at most renewed. The job has `part_count` such lists.
pub(crate) async fn load_tokens(
    host: &impl Host,
    mut tokens: Vec<ArchivedToken>,
    source_time: Timestamp,
    part_count: usize,
) -> Result<()> {
    let can_use_reserve = tokens.len().saturating_mul(part_count) <= MAX_RESERVE_TOKEN_COUNT;
    tokens.sort_unstable_by_key(|token| (token.position.clone(), Reverse((token.timestamp, token.expiry))));
    let load_chunk = async |mut tokens: Vec<ArchivedToken>| {
        while !tokens.is_empty() {
            match send_load(host, ArchiveRequest::LoadTokens { tokens: tokens.clone(), source_time, can_use_reserve })
                .await?
            {
                Some(ArchiveResponse::Loaded { item_count }) => drop(tokens.drain(..item_count)),
                _ => return Err(create_response_error()),
            }
        }
        Ok(())
    };
    send_in_chunks(host, tokens, 1, |token| size_of_val(token) as u64, load_chunk).await
}

/// Returns the age that a token gains between two consecutive points.
///
/// The hybrid clock jumps when a process starts with a fast wall clock, and the seconds jump when most wall clocks are
/// set. Both jump if that process names the seconds, which looks like an outage. The lesser advance of the two, and at
/// most [`POINT_INTERVAL`], is therefore taken as the time between two points: seconds without a point add no age.
fn measure_point_distance(earlier: RestorePoint, later: RestorePoint) -> Duration {
    let hybrid_advance = Duration::from_nanos(later.timestamp.0 - earlier.timestamp.0);
    let wall_advance = Duration::from_secs(later.unix_seconds.saturating_sub(earlier.unix_seconds));
    hybrid_advance.min(wall_advance).min(POINT_INTERVAL)
}

/// The restored point and those of the token lifetime before it, the latest first, each with its age.
#[derive(Clone, Serialize, Deserialize)]
struct PointAges(Vec<(RestorePoint, Duration)>);

impl PointAges {
    /// Adds those of the ascending `points` that precede the known ones, and with them up to `max_added_age`. Returns a
    /// sequence below which every token has expired.
    fn add_earlier_points(&mut self, points: &[RestorePoint], max_added_age: Duration) -> Timestamp {
        let mut points = points.iter().rev();
        let max_age = self.0.last().expect("the list starts with the restored point").1 + max_added_age;
        loop {
            let &(later, age) = self.0.last().expect("the list starts with the restored point");
            if age >= TOKEN_LIFETIME {
                return later.timestamp;
            }
            let Some(&point) = points.find(|point| point.timestamp < later.timestamp) else {
                return Timestamp::default();
            };
            self.0.push((point, max_age.min(age + measure_point_distance(point, later))));
        }
    }

    /// Returns the lifetime that is left of a token which had `expiry` at the hybrid time `sequence`. It counts from the
    /// first point at or above `logged_before`, so the result is never too short.
    fn compute_remaining_lifetime(&self, sequence: Timestamp, expiry: Timestamp, logged_before: Timestamp) -> Duration {
        let later_count = self.0.partition_point(|(point, _)| point.timestamp >= sequence.max(logged_before));
        let age = self.0[..later_count].last().unwrap_or(&self.0[0]).1;
        Duration::from_nanos(expiry.0.saturating_sub(sequence.0)).min(TOKEN_LIFETIME).saturating_sub(age)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RestoreTokensTask {
    segments: Vec<Block>,
    /// For each segment, a timestamp from which on the points follow those of its records that have no higher sequence.
    segment_bounds: Vec<Timestamp>,
    /// The points that have exchanged clocks with every group.
    ordered_timestamps: BTreeSet<Timestamp>,
    timestamp: Timestamp,
    ages: PointAges,
    /// The number of such tasks in the job.
    task_count: usize,
}

impl RestoreTokensTask {
    pub fn measure_input(&self) -> u64 {
        sum_block_bytes(&self.segments)
    }

    pub async fn restore_tokens(self, host: &impl Host, archive: &impl Archive) -> Result<()> {
        let Self { segments, segment_bounds, ordered_timestamps, timestamp, ages, task_count } = self;
        let contents = read_blocks(archive, &segments).await?;
        let select_tokens = move || {
            let segments = contents.iter().zip(segment_bounds);
            let records = segments.flat_map(|(content, bound)| iterate_stored(content).zip(std::iter::repeat(bound)));
            let select_token = |(record, bound): (ChangeRecord, Timestamp)| {
                let sequence = record.sequence;
                let token = ArchivedToken::from_record(record).filter(|token| token.timestamp <= timestamp)?;
                let logged_before = ordered_timestamps.range(sequence..).next().map_or(bound, |&next| next.min(bound));
                let lifetime = ages.compute_remaining_lifetime(sequence, token.expiry, logged_before);
                let expiry = Timestamp(timestamp.0 + lifetime.as_nanos() as u64);
                (expiry > timestamp).then_some(ArchivedToken { expiry, ..token })
            };
            records.filter_map(select_token).collect()
        };
        load_tokens(host, host.run_blocking(select_tokens).await, timestamp, task_count).await
    }
}

/// Returns whether the group can have been recovered from one replica since its log was at `position`.
async fn can_have_lost_writes(
    host: &impl Host,
    backup: &Backup,
    group_id: GroupId,
    position: Option<&LogPosition>,
) -> Result<bool> {
    let request = GroupRequest::Command(GroupCommand::ReadRecovery);
    let Some(GroupResponse::Internal(payload)) = call_group(host, Some(group_id), request).await? else {
        return Err(create_response_error());
    };
    if decode::<RecoveryProgress>(&payload).map_err(|_| create_response_error())? == RecoveryProgress::Absent {
        return Ok(false);
    }
    // A recovery has no time, but it leaves a gap in the log of a running backup.
    let is_logging = |position: &&LogPosition| position.epoch == backup.epoch && backup.is_running(&host.get_map());
    let Some(position) = position.filter(is_logging) else { return Ok(true) };
    Ok(mark_log(host, backup.epoch, group_id, None).await?.end.gap_count != position.gap_count)
}

impl ArchivedPoint {
    /// Returns whether this cluster still has all unexpired tokens of the point: its state has passed through the point, and
    /// no group can have been recovered since. To load an expired one would refuse another table's transaction that reuses it.
    pub(crate) async fn has_cluster_kept_tokens(&self, host: &impl Host) -> Result<bool> {
        let Some(backup) = load_backup(host).await? else { return Ok(false) };
        let histories = OwnHistories::load(host, &backup).await?;
        if !histories.has_point(parse_history_id(&self.manifest_name), self.point.timestamp) {
            return Ok(false);
        }
        let manifest = Manifest::read_object(&host.open_archive(&self.source)?, &self.manifest_name).await?;
        let group_ids = list_data_groups(&host.get_map());
        let calls = group_ids.iter().enumerate().map(|(index, &id)| {
            stagger_call(host, index, can_have_lost_writes(host, &backup, id, manifest.positions.get(&id)))
        });
        // A retired group no longer reports its recovery.
        Ok(manifest.positions.keys().all(|id| group_ids.contains(id)) && !try_join_all(calls).await?.contains(&true))
    }

    /// Loads the tokens that were unexpired at this point.
    pub(crate) async fn restore_tokens(&self, host: &impl Host, progress: &Progress, phase: &str) -> Result<()> {
        let timestamp = self.point.timestamp;
        let mut ages = PointAges(vec![(self.point, Duration::ZERO)]);
        let (mut segments, mut ordered_timestamps) = (Vec::new(), BTreeSet::new());
        let (mut later_sequence, mut log_bound) = (Timestamp(u64::MAX), Timestamp(u64::MAX));
        let find_min_sequence = |manifest: &ChainLink| {
            // The coordinator had the answers to this round's marks when it sent its clock with those of a later round.
            let sequence = manifest.positions.values().map(|position| position.sequence).max().unwrap_or_default();
            if sequence < later_sequence {
                log_bound = std::mem::replace(&mut later_sequence, sequence);
            }
            // A scan's segments can be much older than their manifest, and their sequence follows an exchange of clocks.
            segments.extend(manifest.segments.iter().map(|segment| {
                let is_scanned = segment.object_name.contains(SCANNED_SEGMENT_KIND);
                (segment.clone(), if is_scanned { Timestamp::default() } else { log_bound })
            }));
            ordered_timestamps.extend(&manifest.ordered_timestamps);
            ages.add_earlier_points(&manifest.points, MAX_MANIFEST_AGE);
            // These are the points of all rounds of a scan.
            ages.add_earlier_points(&manifest.unrestorable_points, TOKEN_LIFETIME)
        };
        read_manifest_chain(host, &host.open_archive(&self.source)?, &self.manifest_name, None, find_min_sequence)
            .await?;
        let batches = divide_into_batches(segments, progress.task_bytes, |(segment, _)| segment.size_bytes);
        let task_count = batches.len();
        let tasks = batches.into_iter().map(|batch| {
            let (segments, segment_bounds) = batch.into_iter().unzip();
            let (ordered_timestamps, ages) = (ordered_timestamps.clone(), ages.clone());
            JobTask::RestoreTokens(RestoreTokensTask {
                segments,
                segment_bounds,
                ordered_timestamps,
                timestamp,
                ages,
                task_count,
            })
        });
        progress.run_phase::<()>(host, phase, &self.source, tasks.collect()).await.map(drop)
    }
}
