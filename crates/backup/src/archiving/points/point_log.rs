//! The replicated log of the points that are not yet archived. They thus outlast a change of the coordinator, a restart
//! of all nodes and an outage of the destination.
//!
//! The log is a sequence of numbered items in the backup's system table. Each is written once, and only if it does not
//! exist, so two writers cannot interleave their entries. The coordinator is the only writer, except for the seconds that
//! it has no sample of: see [`crate::archiving::points::missing_points`].

use crate::archiving::points::bounds::ClockExchange;
use crate::archiving::points::missing_points::{MissingPoints, STANDBY_TIMEOUT, has_standby};
use crate::archiving::points::samples::{Sample, Samples, Tables, is_same_table};
use crate::cluster::state::{StoredState, delete_state};
use crate::format::block::divide_into_batches;
use crate::format::evidence::ClockStatus;
use crate::format::manifest::RestorePoint;
use crate::{Host, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::{TableRecord, Timestamp};
use futures_util::{StreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, convert::Infallible, sync::Arc, time::Duration};

const BOUNDS_STATE_NAME: &str = "point-bounds";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An item has up to this size and one more entry.
const ITEM_BYTES: u64 = 128 << 10;
/// A snapshot follows this many entries, and two more for each table.
const MIN_SNAPSHOT_DISTANCE: usize = 16;
const READ_CONCURRENCY: usize = 8;
const DELETION_BATCH_COUNT: u64 = 64;

#[derive(Serialize, Deserialize)]
enum Entry {
    /// Removes all tables. It is the first entry of its item, and the log can start there.
    Snapshot,
    PutTable(Arc<TableRecord>),
    DeleteTable(TableId),
    /// The fields of a [`Sample`] other than its tables.
    Sample {
        point: RestorePoint,
        clock_status: ClockStatus,
        is_ordered: bool,
        exchange: Option<ClockExchange>,
    },
    /// Only earlier releases write this and the following variants.
    Point(RestorePoint),
    /// A point with the lead of [`ClockStatus::Disputed`].
    DisputedPoint(RestorePoint, i64),
    /// Follows a point that has [`Sample::is_ordered`], and holds its timestamp.
    Ordered(Timestamp),
}

#[derive(Default, Serialize, Deserialize)]
struct Bounds {
    /// The items before this one are deleted.
    first_stored_index: u64,
    /// The items before this one have no pending point.
    first_index: u64,
}

pub(crate) struct PointLog {
    table_id: TableId,
    bounds: StoredState<Bounds>,
    end_index: u64,
    tables: Tables,
    last_point: Option<RestorePoint>,
    /// The index of each snapshot, and the timestamp of the point before it.
    snapshots: VecDeque<(u64, Timestamp)>,
    entries_since_snapshot: usize,
}

fn format_item_name(index: u64) -> String {
    format!("points-{index}")
}

/// Returns whether `point` is a new second after `previous`. A wall clock that was set back gives earlier seconds.
pub(crate) fn is_later_point(point: RestorePoint, previous: Option<RestorePoint>) -> bool {
    previous.is_none_or(|previous| point.timestamp > previous.timestamp && point.unix_seconds != previous.unix_seconds)
}

pub(crate) fn are_seconds_skipped(earlier: RestorePoint, later: RestorePoint) -> bool {
    later.unix_seconds > earlier.unix_seconds + 1
}

/// Removes the samples up to `last_point`. The newest sample stays, so that the next one can share its tables.
fn discard_stored_samples(samples: &mut VecDeque<Sample>, last_point: Option<RestorePoint>) {
    let stored_timestamp = last_point.map(|point| point.timestamp);
    while samples.len() > 1 && Some(samples[0].point.timestamp) <= stored_timestamp {
        samples.pop_front();
    }
}

/// Appends the entries that turn `old` into `new`.
fn append_table_changes(entries: &mut Vec<Entry>, old: &Tables, new: &Tables) {
    if !old.ptr_eq(new) {
        entries.extend(old.keys().filter(|id| !new.contains_key(id)).map(|&id| Entry::DeleteTable(id)));
        let changed = new.values().filter(|table| old.get(&table.id).is_none_or(|old| !is_same_table(old, table)));
        entries.extend(changed.cloned().map(Entry::PutTable));
    }
}

impl PointLog {
    /// Reads the log, and replaces `pending` by its points.
    pub async fn load(host: &impl Host, table_id: TableId, pending: &Samples) -> Result<Self> {
        let bounds = StoredState::<Bounds>::load(host, table_id, BOUNDS_STATE_NAME).await?;
        let mut log = Self {
            table_id,
            end_index: bounds.value.first_index,
            bounds,
            tables: Tables::default(),
            last_point: None,
            snapshots: VecDeque::new(),
            entries_since_snapshot: 0,
        };
        let points = Samples::default();
        log.read_new_items(host, &points).await?;
        pending.swap(&points);
        Ok(log)
    }

    /// Reads the items from `end_index` on, and appends their points to `pending`.
    async fn read_new_items(&mut self, host: &impl Host, pending: &Samples) -> Result<()> {
        let table_id = self.table_id;
        let read_item = async |index| StoredState::<Vec<Entry>>::load(host, table_id, &format_item_name(index)).await;
        let mut items = stream::iter(self.end_index..).map(read_item).buffered(READ_CONCURRENCY);
        while let Some(item) = items.next().await.transpose()?.filter(|item| !item.value.is_empty()) {
            self.apply_item(item.value, &mut pending.borrow_mut());
        }
        Ok(())
    }

    /// Returns the seconds between the log's last point and the first of `samples` that follows it, if there are any.
    fn find_missing_points(&self, samples: &[Sample]) -> Option<MissingPoints> {
        let after = self.last_point?;
        let before = samples.iter().find(|sample| is_later_point(sample.point, Some(after)))?.point;
        are_seconds_skipped(after, before).then_some(MissingPoints { after, before })
    }

    fn apply_item(&mut self, entries: Vec<Entry>, points: &mut VecDeque<Sample>) {
        for entry in entries {
            self.entries_since_snapshot += 1;
            match entry {
                Entry::Snapshot => {
                    let timestamp = self.last_point.map(|point| point.timestamp).unwrap_or_default();
                    self.snapshots.push_back((self.end_index, timestamp));
                    self.entries_since_snapshot = 0;
                    self.tables = Tables::default();
                }
                Entry::PutTable(table) => self.tables.insert_mut(table.id, table),
                Entry::DeleteTable(table_id) => _ = self.tables.remove_mut(&table_id),
                Entry::Sample { point, clock_status, is_ordered, exchange } => {
                    points.push_back(Sample { clock_status, is_ordered, exchange, ..self.apply_point(point) });
                }
                Entry::Point(point) => points.push_back(self.apply_point(point)),
                Entry::DisputedPoint(point, lead_seconds) => {
                    let clock_status = ClockStatus::Disputed { lead_seconds };
                    points.push_back(Sample { clock_status, ..self.apply_point(point) });
                }
                Entry::Ordered(timestamp) => {
                    if let Some(sample) = points.back_mut().filter(|sample| sample.point.timestamp == timestamp) {
                        sample.is_ordered = true;
                        sample.exchange = Some(ClockExchange::from_ordered_point(sample.point));
                    }
                }
            }
        }
        self.end_index += 1;
    }

    fn apply_point(&mut self, point: RestorePoint) -> Sample {
        self.last_point = Some(point);
        Sample { point, tables: self.tables.clone(), ..Sample::default() }
    }

    /// Returns the entries for those of `samples` that follow the log's last point.
    fn build_entries(&self, samples: &[Sample]) -> Vec<Entry> {
        let mut entries = Vec::new();
        let (mut tables, mut last_point) = (self.tables.clone(), self.last_point);
        for sample in samples {
            if !is_later_point(sample.point, last_point) {
                continue;
            }
            if entries.is_empty() && self.entries_since_snapshot >= MIN_SNAPSHOT_DISTANCE + 2 * tables.size() {
                entries.push(Entry::Snapshot);
                tables = Tables::default();
            }
            append_table_changes(&mut entries, &tables, &sample.tables);
            let &Sample { point, clock_status, is_ordered, exchange, .. } = sample;
            entries.push(Entry::Sample { point, clock_status, is_ordered, exchange });
            (tables, last_point) = (sample.tables.clone(), Some(sample.point));
        }
        entries
    }

    /// Stores those of `samples` that follow the log's last point, and appends them to `pending`.
    pub async fn append_samples(&mut self, host: &impl Host, samples: &[Sample], pending: &Samples) -> Result<()> {
        let entries = self.build_entries(samples);
        let get_size = |entry: &Entry| serde_json::to_vec(entry).expect("an entry has only string keys").len() as u64;
        for entries in divide_into_batches(entries, ITEM_BYTES, get_size) {
            let mut item = StoredState::new(self.table_id, &format_item_name(self.end_index), entries);
            item.save(host).await?;
            self.apply_item(item.value, &mut pending.borrow_mut());
        }
        Ok(())
    }

    /// Stores the coordinator's `samples`. Before it skips a second, the standbys can store theirs, for a total of
    /// [`STANDBY_TIMEOUT`] in one call.
    async fn store_own_samples(&mut self, host: &impl Host, samples: &Samples, pending: &Samples) -> Result<()> {
        let own_samples = Vec::from(samples.borrow().clone());
        let mut deadline = None;
        for run in own_samples.chunk_by(|earlier, later| !are_seconds_skipped(earlier.point, later.point)) {
            if let Some(missing_points) = self.find_missing_points(run).filter(|_| has_standby(host)) {
                missing_points.store_request(host, self.table_id).await?;
                let deadline = *deadline.get_or_insert(host.read_monotonic_clock() + STANDBY_TIMEOUT);
                while self.find_missing_points(run).is_some() && host.read_monotonic_clock() < deadline {
                    host.sleep(POLL_INTERVAL).await;
                    self.read_new_items(host, pending).await?;
                }
            }
            self.append_samples(host, run, pending).await?;
        }
        discard_stored_samples(&mut samples.borrow_mut(), self.last_point);
        Ok(())
    }

    /// Deletes some of the items before the last snapshot that precedes all of `pending`.
    async fn delete_archived_items(&mut self, host: &impl Host, pending: &Samples) -> Result<()> {
        let first_pending = pending.borrow().front().map(|sample| sample.point.timestamp);
        let is_archived = |(_, timestamp): &mut (u64, Timestamp)| first_pending.is_none_or(|first| first > *timestamp);
        if let Some((index, _)) = std::iter::from_fn(|| self.snapshots.pop_front_if(is_archived)).last() {
            self.bounds.value.first_index = index;
            self.bounds.save(host).await?;
        }
        let Bounds { first_stored_index, first_index } = self.bounds.value;
        let indexes = first_stored_index..first_index.min(first_stored_index + DELETION_BATCH_COUNT);
        if !indexes.is_empty() {
            self.bounds.value.first_stored_index = indexes.end;
            let delete_item = async |index| delete_state(host, self.table_id, &format_item_name(index)).await;
            try_join_all(indexes.map(delete_item)).await?;
            self.bounds.save(host).await?;
        }
        Ok(())
    }
}

/// Stores each new element of `samples` in the table `table_id`, and then appends it to `pending`. A point is deleted
/// from the table after the caller has removed it from the front of `pending`, where it can reappear until then.
pub(crate) async fn run_point_log(host: &impl Host, table_id: TableId, samples: &Samples, pending: &Samples) {
    let follow_samples = async || -> Result<Infallible> {
        let mut log = PointLog::load(host, table_id, pending).await?;
        loop {
            log.store_own_samples(host, samples, pending).await?;
            log.delete_archived_items(host, pending).await?;
            host.sleep(POLL_INTERVAL).await;
        }
    };
    loop {
        let Err(error) = follow_samples().await;
        tracing::debug!(%error, "the log of the backup's points is loaded again");
        host.sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::{KeyAttribute, KeySchema, KeyType};
    use coppicedb_protocol::GroupId;

    #[test]
    fn test_only_unstored_samples_and_the_newest_one_stay_in_memory() {
        let build_point = |unix_seconds| RestorePoint { unix_seconds, timestamp: Timestamp(unix_seconds) };
        for (stored_seconds, expected_count) in [(None, 4), (Some(2), 2), (Some(4), 1)] {
            let build_sample = |seconds| Sample { point: build_point(seconds), ..Sample::default() };
            let mut samples = (1..=4).map(build_sample).collect();
            discard_stored_samples(&mut samples, stored_seconds.map(build_point));
            assert_eq!(samples.len(), expected_count, "stored_seconds={stored_seconds:?}");
        }
    }

    #[test]
    fn test_pending_points_share_their_unchanged_tables() {
        const TABLE_COUNT: usize = 100;
        let mut log = PointLog {
            table_id: TableId::default(),
            bounds: StoredState::new(TableId::default(), BOUNDS_STATE_NAME, Bounds::default()),
            end_index: 0,
            tables: Tables::default(),
            last_point: None,
            snapshots: VecDeque::new(),
            entries_since_snapshot: 0,
        };
        let first_table = build_table(0);
        let mut pending = VecDeque::new();
        log.apply_item(vec![Entry::PutTable(first_table.clone())], &mut pending);
        for index in 1..TABLE_COUNT as u64 {
            let point = RestorePoint { unix_seconds: index, timestamp: Timestamp(index) };
            log.apply_item(vec![Entry::PutTable(build_table(index)), Entry::Point(point)], &mut pending);
        }
        let reference_count = Arc::strong_count(&first_table);
        assert!(reference_count < TABLE_COUNT / 2, "reference_count={reference_count}");
    }

    fn build_table(id: u64) -> Arc<TableRecord> {
        Arc::new(TableRecord {
            id: TableId(id.try_into().unwrap()),
            name: format!("table{id}"),
            key_schema: KeySchema {
                hash_key: KeyAttribute { name: "id".into(), key_type: KeyType::String },
                sort_key: None,
            },
            root_group_id: GroupId::CONTROLLER,
            created_unix_ms: 0,
            is_deleting: false,
            settings: Default::default(),
        })
    }
}
