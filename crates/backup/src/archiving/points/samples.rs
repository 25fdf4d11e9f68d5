//! Assigns a commit timestamp and the table definitions to each second.
//!
//! Every member of the controller's group takes samples, so a new coordinator has those of the failover itself, or
//! else a standby has them.
//!
//! Invariant: a sample is from its second, even if the node was partitioned or paused then. A quorum has confirmed both
//! its timestamp and its tables, either within that second or later without any change before the timestamp.
//!
//! A sample has exactly the table changes up to its timestamp. If the controller does not know those, as after a change
//! of its leader, the sample is taken again within its second.

use crate::archiving::points::bounds::ClockExchange;
use crate::archiving::points::clock::{Adjustment, AgreedClock, compute_delay};
use crate::archiving::points::controller_outage::ControllerOutage;
use crate::archiving::points::group_clocks::{ClockReading, GroupClocks};
use crate::archiving::points::ordered_point::ClusterPause;
use crate::cluster::requests::{
    call_archive, find_controller_rank, list_data_groups, list_groups_of_distinct_leaders, read_timestamp,
};
use crate::format::evidence::ClockStatus;
use crate::format::manifest::RestorePoint;
use crate::{Host, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, BACKUP_TABLE_NAME, ChangedTable, ClusterMap, GroupId, TableRecord, Timestamp,
    is_valid_table_name,
};
use futures_util::future::{join, join3, ready, select_ok};
use futures_util::{StreamExt, stream};
use std::collections::VecDeque;
use std::{cell::RefCell, sync::Arc, time::Duration};

/// The seconds that can become restorable after the coordinator could not store its samples.
const MAX_COORDINATOR_SAMPLE_COUNT: usize = 3_600;
/// The seconds that can become restorable after a failover.
const MAX_STANDBY_SAMPLE_COUNT: usize = 120;
/// The samples that can wait for their confirmation. They span more than [`crate::archiving::points::controller_outage::MAX_OUTAGE`].
const MAX_UNCONFIRMED_SAMPLE_COUNT: usize = MAX_COORDINATOR_SAMPLE_COUNT;
/// The tries of one second's sample while its tables are unknown.
const MAX_SAMPLE_TRY_COUNT: usize = 4;
/// The groups that are asked for a confirmation. One answer suffices.
const PINGED_GROUP_COUNT: usize = 3;
/// A hybrid clock that gains more than this on the monotonic clock has learned of a later one.
const MAX_CLOCK_GAIN: Duration = Duration::from_millis(100);
/// Clocks that are this far behind the start of a second still confirm it.
const MAX_CONFIRMATION_LAG: Duration = Duration::from_millis(500);
/// A table change must follow a sample by this much to count as later, which covers the drift of monotonic clocks.
const MIN_TABLE_CHANGE_DELAY: Duration = Duration::from_millis(100);

/// The users' tables. Consecutive samples share all entries that are unchanged.
pub(crate) type Tables = rpds::RedBlackTreeMap<TableId, Arc<TableRecord>>;

/// A point that is not yet restorable, with the tables of its time.
#[derive(Clone, Default)]
pub(crate) struct Sample {
    pub point: RestorePoint,
    pub tables: Tables,
    pub clock_status: ClockStatus,
    /// The latest exchange of the sampling node. It is stored with the point, and so outlasts that node.
    pub exchange: Option<ClockExchange>,
    /// The timestamp is known to separate the writes in real time.
    pub is_ordered: bool,
}

/// The oldest first.
pub(crate) type Samples = RefCell<VecDeque<Sample>>;

pub(crate) fn is_same_table(left: &Arc<TableRecord>, right: &Arc<TableRecord>) -> bool {
    Arc::ptr_eq(left, right) || left == right
}

fn is_user_table(table: &Arc<TableRecord>) -> bool {
    is_valid_table_name(&table.name) && !table.is_deleting
}

/// Returns `previous` after `changes`, which is `previous` itself if none of them changes a user's table.
fn apply_table_changes(previous: &Tables, changes: Vec<ChangedTable>) -> Tables {
    let mut tables = previous.clone();
    for (table_id, table) in changes {
        match table.filter(is_user_table) {
            table if table.as_ref() == tables.get(&table_id) => {}
            Some(table) => tables.insert_mut(table_id, table),
            None => _ = tables.remove_mut(&table_id),
        }
    }
    tables
}

/// Returns the tables of `map`, which are `previous` itself if they are equal.
fn extract_tables(map: &ClusterMap, previous: &Tables) -> Tables {
    let mut tables = previous.clone();
    for table in map.iterate_user_tables() {
        if previous.get(&table.id).is_none_or(|previous| !is_same_table(previous, table)) {
            tables.insert_mut(table.id, table.clone());
        }
    }
    // An outdated map also lacks the tables that are not yet created or published.
    for table_id in previous.keys().filter(|id| !map.tables.get(id).is_some_and(is_user_table)) {
        tables.remove_mut(table_id);
    }
    tables
}

/// Advances the node's hybrid clock to that of a leader which has a quorum.
async fn ping_leaders(host: &impl Host) -> Result<()> {
    let group_ids = list_groups_of_distinct_leaders(&host.get_map(), PINGED_GROUP_COUNT);
    let ping_group = |group_id| Box::pin(call_archive(host, Some(group_id), ArchiveRequest::Ping));
    let pings: Vec<_> = group_ids.into_iter().map(ping_group).collect();
    if pings.is_empty() { Ok(()) } else { select_ok(pings).await.map(drop) }
}

/// Asks whether the tables of `map_version` were current at `timestamp`, which was read at the monotonic `read_at`.
async fn confirm_tables(
    host: &impl Host,
    map_version: u64,
    timestamp: Timestamp,
    read_at: Duration,
) -> Option<ArchiveResponse> {
    // A delay of the request only moves the confirmed time forward.
    let age = (host.read_monotonic_clock() - read_at).saturating_sub(MIN_TABLE_CHANGE_DELAY);
    let request = ArchiveRequest::ConfirmTables { map_version, timestamp, age };
    call_archive(host, Some(GroupId::CONTROLLER), request).await.ok()?
}

/// Returns whether the hybrid clock has advanced from `earlier` to `later` by more than the monotonic time `elapsed`.
fn has_clock_gained(earlier: Timestamp, later: Timestamp, elapsed: Duration) -> bool {
    Duration::from_nanos(later.0.saturating_sub(earlier.0)) > elapsed + MAX_CLOCK_GAIN
}

/// The result of one try to take a sample.
enum SampleCandidate {
    Confirmed {
        sample: Box<Sample>,
        /// Only the hybrid clocks tell whether a table change preceded the sample.
        has_concurrent_change: bool,
        /// The data groups that the controller had after the sample.
        group_ids: Vec<GroupId>,
        /// The query of the wall clocks that confirmed the second.
        adjustment: Adjustment,
    },
    UnknownTables,
}

/// Returns the sample of the current second, unless it cannot be confirmed. Only the coordinator's can be ordered.
async fn take_sample(
    host: &impl Host,
    clock: &AgreedClock,
    samples: &Samples,
    outage: &ControllerOutage,
    group_clocks: &GroupClocks,
) -> Option<Sample> {
    let second = (clock.get_adjustment()?, clock.read_time(host)?.as_secs());
    let local_map = host.get_map();
    let mut answers = group_clocks.collect_answers(list_data_groups(&local_map));
    let pause = if find_controller_rank(host) == Some(0) { ClusterPause::start(host).await } else { None };
    let paused_at = ClockReading::from_clock(host, clock);
    let leader_timestamp = pause.as_ref().and_then(|pause| pause.timestamp);
    let finish_pause = async {
        let pause = pause?;
        let timestamp = pause.finish(host).await.then_some(leader_timestamp?)?;
        group_clocks.record_pause(&pause.group_ids, paused_at?, timestamp);
        answers = group_clocks.collect_answers(pause.group_ids);
        Some(timestamp)
    };
    let candidate = confirm_sample(host, clock, samples, outage, second, local_map, leader_timestamp);
    let (ordered_timestamp, mut candidate) = join(finish_pause, candidate).await;
    for _ in 1..MAX_SAMPLE_TRY_COUNT {
        if !matches!(candidate, Some(SampleCandidate::UnknownTables)) {
            break;
        }
        // The leaders refuse another pause so soon, so this try is not ordered.
        candidate = confirm_sample(host, clock, samples, outage, second, host.get_map(), None).await;
    }
    let SampleCandidate::Confirmed { sample, has_concurrent_change, group_ids, adjustment } = candidate? else {
        return None;
    };
    let is_ordered = !has_concurrent_change && Some(sample.point.timestamp) == ordered_timestamp;
    let exchange = answers.and_then(|answers| answers.build_exchange(&group_ids, adjustment.get_origin_range()));
    Some(Sample { is_ordered, exchange, ..*sample })
}

/// Returns a sample of `unix_seconds`, with `leader_timestamp` unless that is missing or already outdated.
///
/// `local_map` must have been read before `leader_timestamp`, so that all its changes precede the sample.
async fn confirm_sample(
    host: &impl Host,
    clock: &AgreedClock,
    samples: &Samples,
    outage: &ControllerOutage,
    (mut adjustment, unix_seconds): (Adjustment, u64),
    local_map: Arc<ClusterMap>,
    leader_timestamp: Option<Timestamp>,
) -> Option<SampleCandidate> {
    let read_tables = |map: &ClusterMap| {
        extract_tables(map, &samples.borrow().back().map(|sample| sample.tables.clone()).unwrap_or_default())
    };
    let is_same_second = || clock.read_time(host).map(|time| time.as_secs()) == Some(unix_seconds);
    let started_at = host.read_monotonic_clock();
    let (local_version, local_tables) = (local_map.version, read_tables(&local_map));
    drop(local_map);
    // After a pause of this node, the timestamp can be of any second within it.
    let own_timestamp = read_timestamp(host).await.ok().filter(|_| is_same_second())?;
    let mut timestamp = leader_timestamp.unwrap_or(own_timestamp);
    let mut read_at = host.read_monotonic_clock();

    ping_leaders(host).await.ok()?;
    let confirmed_timestamp = read_timestamp(host).await.ok()?;
    if has_clock_gained(timestamp, confirmed_timestamp, host.read_monotonic_clock() - started_at) {
        timestamp = is_same_second().then_some(confirmed_timestamp)?;
        read_at = host.read_monotonic_clock();
    }
    // This map has every table that a write up to `timestamp` has used.
    let map = outage.fetch_map(host).await?;
    let (map_version, is_map_of_same_second) = (map.version, is_same_second());
    let are_tables_equal = extract_tables(&map, &local_tables).ptr_eq(&local_tables);
    let group_ids = list_data_groups(&map);
    drop(map);
    let (mut tables, mut has_concurrent_change) = (local_tables.clone(), false);
    // Equal tables can have changed and changed back.
    if map_version != local_version {
        match confirm_tables(host, local_version, timestamp, read_at).await? {
            ArchiveResponse::Done { .. } => {}
            ArchiveResponse::ChangedTables(changes) => {
                tables = apply_table_changes(&local_tables, changes);
                has_concurrent_change = !are_tables_equal || !tables.ptr_eq(&local_tables);
                // A controller whose hybrid clock was ahead has left out changes that preceded the sample.
                let latest_timestamp = read_timestamp(host).await.ok()?;
                if has_clock_gained(timestamp, latest_timestamp, host.read_monotonic_clock() - read_at)
                    || (has_concurrent_change && !is_map_of_same_second)
                {
                    return Some(SampleCandidate::UnknownTables);
                }
            }
            _ => return Some(SampleCandidate::UnknownTables),
        }
    }
    // The monotonic clock stops while a machine is suspended, so only wall clocks can confirm the second.
    if has_clock_gained(adjustment.timestamp, timestamp, read_at - adjustment.started_at)
        || adjustment.has_wall_clock_jumped(host)
    {
        adjustment = clock.query_machines(host).await?;
        // The sample is from the start of its second, where a clock that is slightly behind shows the previous one.
        let (time, start) = (adjustment.origin + read_at, Duration::from_secs(unix_seconds));
        if time + MAX_CONFIRMATION_LAG < start || time.as_secs() > unix_seconds {
            return None;
        }
    }
    let clock_status = adjustment.clock_status;
    let sample = Sample { point: RestorePoint { unix_seconds, timestamp }, tables, clock_status, ..Sample::default() };
    Some(SampleCandidate::Confirmed { sample: sample.into(), has_concurrent_change, group_ids, adjustment })
}

/// Returns the system table of the running backup, if the node's map has one.
pub(crate) fn find_backup_table(host: &impl Host) -> Option<TableId> {
    host.get_map().tables.values().find(|table| table.name == BACKUP_TABLE_NAME).map(|table| table.id)
}

/// Appends a sample for each second in which a backup runs and this node can become its coordinator.
pub(crate) async fn collect_samples(host: &impl Host, clock: &AgreedClock, samples: &Samples) {
    let group_clocks = &GroupClocks::default();
    let outage = ControllerOutage::default();
    let is_needed = || find_controller_rank(host).is_some() && find_backup_table(host).is_some();
    let wait_for_second = async |()| {
        host.sleep(compute_delay(clock.read_time(host).unwrap_or_default(), Duration::ZERO)).await;
    };
    let append_sample = |sample: Option<Sample>| {
        let max_count = match find_controller_rank(host).filter(|_| is_needed()) {
            Some(0) => MAX_COORDINATOR_SAMPLE_COUNT,
            Some(_) if outage.is_recent(host) => MAX_UNCONFIRMED_SAMPLE_COUNT,
            Some(_) => MAX_STANDBY_SAMPLE_COUNT,
            None => 0,
        };
        let mut samples = samples.borrow_mut();
        samples.extend(sample);
        let excess_count = samples.len().saturating_sub(max_count);
        samples.drain(..excess_count);
        ready(())
    };
    let seconds = stream::repeat(()).then(wait_for_second);
    let new_samples = seconds
        .map(|()| take_sample(host, clock, samples, &outage, group_clocks))
        .buffered(MAX_UNCONFIRMED_SAMPLE_COUNT);
    // A standby's samples are used only if the coordinator fails, so only then does it need the groups' answers.
    let needs_answers = || is_needed() && (find_controller_rank(host) == Some(0) || outage.is_ongoing(host));
    let follow_groups = group_clocks.follow_groups(host, clock, needs_answers);
    join3(clock.follow_machines(host, is_needed), follow_groups, new_samples.for_each(append_sample)).await;
}
