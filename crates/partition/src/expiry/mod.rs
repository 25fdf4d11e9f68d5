//! Time to live: a leader scans those of its leaves that can have an expired item, and deletes such items, in steps under
//! the budget of its process. See `journal/decisions/841-expiry-on-leaders.md`.
//!
//! Invariant: an item is read and deleted in one step, only while it has no lock, and only under an [`ExpiryPermit`]. A
//! concurrent update, a stale cluster map or one wrong clock therefore never loses an item.

mod bound;
mod locked_items;

pub(crate) use bound::ExpiryBound;

use crate::group::{Group, skip_lost_items};
use crate::layout::ITEMS;
use crate::operations::{BlockReason, Scheduler};
use crate::timer::BACKGROUND_STEP_INTERVAL;
use crate::tree::{Leaf, Tree};
use bound::read_expiry;
use bytes::Bytes;
use coppicedb_budget::{JobKind, Step};
use coppicedb_model::{Direction, Item, Key, KeyPosition, KeyRange, TableId};
use coppicedb_protocol::{ClusterMap, LeaderContext, LogIndex, MonotonicTime, PartitionId};
use locked_items::LockedItems;
use std::{collections::BTreeMap, time::Duration};

/// A table's passes start at least this far apart.
const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// The delay of a step that the group cannot take now.
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// The longest pause for the budget.
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// A step ends at either limit, so that it takes a fraction of a millisecond.
const MAX_STEP_BYTES: usize = 128 << 10;
const MAX_STEP_DELETION_COUNT: usize = 100;
/// A step counts as at least this many bytes, which bounds the rate of steps through small leaves.
const MIN_STEP_BYTES: usize = 2 << 10;
/// A group's tables share this rate of unexpired items equally. One that needs more for a pass of `MAX_PASS_DURATION` gets it.
const MIN_SCAN_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
const MAX_PASS_DURATION: Duration = Duration::from_secs(30 * 60);

/// The evidence under which a leader may delete expired items.
#[derive(Clone, Copy, Debug)]
pub struct ExpiryPermit {
    /// The synchronized clocks have passed this Unix time.
    pub unix_seconds: u64,
    /// The controller had no later map when the permit was requested.
    pub map_version: u64,
    /// [`coppicedb_protocol::EXPIRY_DELETION_TIMEOUT`] after that request.
    pub expires_at: MonotonicTime,
}

fn get_expiry_attribute(map: &ClusterMap, table_id: TableId) -> Option<&str> {
    let table = map.tables.get(&table_id).filter(|table| !table.is_deleting)?;
    table.settings.time_to_live_attribute.as_deref()
}

/// Returns the leaves in `range` that can have an item that has expired by `unix_seconds`.
fn iterate_due_leaves<'a>(
    tree: &'a Tree,
    map: &'a ClusterMap,
    range: KeyRange,
    unix_seconds: u64,
) -> impl Iterator<Item = &'a Leaf> {
    let leaves = tree.leaves.iter_overlapping(&range).map(|(_, leaf)| leaf);
    leaves.filter(move |leaf| {
        get_expiry_attribute(map, leaf.get_table_id()).is_some_and(|attribute| {
            leaf.expiry_bound.as_ref().is_none_or(|bound| bound.is_due(attribute, unix_seconds))
        })
    })
}

/// Returns whether the group has a leaf with time to live, and whether one must be scanned at `unix_seconds`.
pub(crate) fn find_expiry_demand(tree: &Tree, map: &ClusterMap, unix_seconds: Option<u64>) -> ExpiryDemand {
    if unix_seconds.is_some_and(|seconds| iterate_due_leaves(tree, map, KeyRange::ALL, seconds).next().is_some()) {
        ExpiryDemand::Permit
    } else if tree.leaves.iter().any(|(_, leaf)| get_expiry_attribute(map, leaf.get_table_id()).is_some()) {
        ExpiryDemand::Time
    } else {
        ExpiryDemand::Nothing
    }
}

/// What a leader needs from its node for time to live. Each variant includes the previous one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExpiryDemand {
    /// No leaf has a table with time to live.
    #[default]
    Nothing,
    /// The time of the synchronized clocks, which tells when a leaf is due.
    Time,
    /// An [`ExpiryPermit`].
    Permit,
}

/// The scan of the keys that one leaf had at its start.
struct LeafScan {
    /// The leaf whose bound the scan sets. It is `None` if the scan has started within the leaf.
    leaf_id: Option<PartitionId>,
    attribute: Box<str>,
    unread_range: KeyRange,
    /// The scan is abandoned after this many further bytes of unexpired items. Otherwise insertions ahead of it could
    /// keep it from ever reaching the other leaves. A leaf that grows so much also splits.
    remaining_bytes: u64,
}

/// The items of one step.
#[derive(Default)]
struct StepItems {
    expired_items: Vec<(Key, Item)>,
    unexpired_bytes: usize,
    /// Of the unexpired items.
    earliest_seconds: Option<u64>,
    read_bytes: usize,
}

/// A pass over the due leaves of one table. The tables of a group take turns, so a large one delays no other.
struct TablePass {
    table_id: TableId,
    scan: Option<LeafScan>,
    /// Where the pass continues after `scan`. A new leader starts a large table at a random key, so that frequent elections do not
    /// always omit the same items.
    next_key: Option<Key>,
    next_pass_at: MonotonicTime,
    next_step_at: MonotonicTime,
    /// The rate of unexpired items at which the pass takes [`MAX_PASS_DURATION`].
    min_bytes_per_second: f64,
}

impl TablePass {
    /// Returns the scan of the next due leaf, or `None` at the end of the pass.
    fn start_scan(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        unix_seconds: u64,
    ) -> Option<LeafScan> {
        let KeyRange { start: first_key, end } = self.table_id.get_range();
        let iterate_leaves =
            |start| iterate_due_leaves(&group.tree, context.map, KeyRange { start, end: end.clone() }, unix_seconds);
        if self.next_key.as_ref().is_none_or(|key| *key == first_key) {
            let size_bytes: u64 = iterate_leaves(first_key.clone()).map(Leaf::get_size_bytes).sum();
            self.min_bytes_per_second = size_bytes as f64 / MAX_PASS_DURATION.as_secs_f64();
            self.next_pass_at = context.now + if self.next_key.is_some() { PASS_INTERVAL } else { Duration::ZERO };
        }
        let is_first_scan = self.next_key.is_none();
        let leaf = match self.next_key.clone() {
            Some(key) if key >= end => None,
            Some(key) => iterate_leaves(key).next(),
            None => context.rng.choice(iterate_leaves(first_key).collect::<Vec<_>>()),
        }?;
        let attribute = get_expiry_attribute(context.map, leaf.get_table_id())?;
        let mut unread_range = leaf.record.shape.range.clone();
        self.next_key = Some(unread_range.end.clone());
        let split_bytes = context.map.get_split_limits(leaf.get_table_id()).size_bytes;
        let remaining_bytes = leaf.get_size_bytes().saturating_add(split_bytes.min(leaf.get_size_bytes() + (1 << 20)));
        let leaf_id = Some(leaf.record.id).filter(|_| !is_first_scan);
        if is_first_scan {
            unread_range.start = choose_start_key(&unread_range, context.rng);
        } else {
            group.tree.leaves.get_mut(&unread_range.start)?.1.expiry_bound =
                Some(ExpiryBound::new(attribute, unix_seconds));
        }
        Some(LeafScan { leaf_id, attribute: attribute.into(), unread_range, remaining_bytes })
    }
}

#[derive(Default)]
pub(crate) struct Expirer {
    permit: Option<ExpiryPermit>,
    passes: Vec<TablePass>,
    /// When the tables without a pass are examined again. It is `None` before the first passes.
    next_passes_at: Option<MonotonicTime>,
    next_step_at: MonotonicTime,
    /// The entry with the latest deletions. The next step waits for its commit.
    deletion_index: LogIndex,
    locked_items: LockedItems,
}

impl Expirer {
    pub(crate) fn set_permit(&mut self, permit: ExpiryPermit) {
        self.permit = Some(permit);
    }

    pub(crate) fn get_next_step(&self) -> Option<MonotonicTime> {
        self.permit.map(|_| self.locked_items.get_next_retry().into_iter().fold(self.next_step_at, Ord::min))
    }

    pub(crate) fn run_due_step(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        scheduler: &mut Scheduler,
    ) {
        self.permit.take_if(|permit| context.now >= permit.expires_at);
        self.locked_items.retry_deletions(context, group, scheduler, self.permit);
        let Some(permit) = self.permit.filter(|_| context.now >= self.next_step_at) else { return };
        self.next_step_at = if context.store.get_commit_index() < self.deletion_index {
            context.now + BACKGROUND_STEP_INTERVAL
        } else if context.map.version < permit.map_version
            || context.is_storage_saturated
            || !scheduler.can_expire_items(context, group)
        {
            context.now + RETRY_DELAY
        } else {
            self.start_passes(context, group, permit.unix_seconds);
            self.advance_pass(context, group, scheduler, permit.unix_seconds)
        };
    }

    /// Starts a pass for each table that has a due leaf and no pass, at most once in [`PASS_INTERVAL`].
    fn start_passes(&mut self, context: &mut LeaderContext<'_>, group: &Group, unix_seconds: u64) {
        if self.next_passes_at.is_some_and(|time| context.now < time) {
            return;
        }
        let is_new_leader = self.next_passes_at.replace(context.now + PASS_INTERVAL).is_none();
        let leaves = iterate_due_leaves(&group.tree, context.map, KeyRange::ALL, unix_seconds);
        let mut table_sizes = BTreeMap::<TableId, u64>::new();
        leaves.for_each(|leaf| *table_sizes.entry(leaf.get_table_id()).or_default() += leaf.get_size_bytes());
        self.passes.iter().for_each(|pass| _ = table_sizes.remove(&pass.table_id));
        self.passes.extend(table_sizes.into_iter().map(|(table_id, size_bytes)| TablePass {
            table_id,
            scan: None,
            next_key: (!is_new_leader || size_bytes <= MAX_STEP_BYTES as u64).then(|| table_id.get_range().start),
            next_pass_at: context.now,
            next_step_at: context.now,
            min_bytes_per_second: 0.0,
        }));
        // Frequent elections must not always omit the same tables.
        context.rng.shuffle(&mut self.passes);
    }

    /// Takes a step of the pass that has waited longest, and returns the time of the group's next step.
    fn advance_pass(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        scheduler: &mut Scheduler,
        unix_seconds: u64,
    ) -> MonotonicTime {
        let next_passes_at = self.next_passes_at.unwrap_or_default();
        let Some(index) = (0..self.passes.len()).min_by_key(|&index| self.passes[index].next_step_at) else {
            return next_passes_at;
        };
        if context.now < self.passes[index].next_step_at {
            return self.passes[index].next_step_at.min(next_passes_at);
        }
        let mut pass = self.passes.swap_remove(index);
        let Some(scan) = pass.scan.take().or_else(|| pass.start_scan(context, group, unix_seconds)) else {
            if context.now >= pass.next_pass_at && pass.next_key != Some(pass.table_id.get_range().start) {
                let next_key = Some(pass.table_id.get_range().start);
                self.passes.push(TablePass { next_key, next_step_at: context.now + RETRY_DELAY, ..pass });
            }
            return context.now + BACKGROUND_STEP_INTERVAL;
        };
        let (pause, scanned_bytes) = self.advance_scan(context, group, scheduler, &mut pass, scan, unix_seconds);
        let equal_share = MIN_SCAN_BYTES_PER_SECOND / (self.passes.len() + 1) as f64;
        let get_rate = |pass: &TablePass| pass.min_bytes_per_second.max(equal_share);
        let group_rate = get_rate(&pass) + self.passes.iter().map(get_rate).sum::<f64>();
        let compute_pause = |rate| pause.max(Duration::from_secs_f64(scanned_bytes as f64 / rate));
        pass.next_step_at = context.now + compute_pause(get_rate(&pass));
        self.passes.push(pass);
        context.now + compute_pause(group_rate)
    }

    /// Takes one step of `scan`, and keeps it in `pass` unless it has ended. Returns the least pause until the next step,
    /// and the bytes that count toward the rate of unexpired items.
    fn advance_scan(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        scheduler: &mut Scheduler,
        pass: &mut TablePass,
        mut scan: LeafScan,
        unix_seconds: u64,
    ) -> (Duration, usize) {
        let start = scan.unread_range.start.clone();
        let attribute =
            get_expiry_attribute(context.map, TableId::from_key(&start)).filter(|name| **name == *scan.attribute);
        // The leaf can have split, merged or migrated since the last step.
        let (Some(attribute), Some((leaf_range, _))) = (attribute, group.tree.leaves.get(&start)) else {
            pass.next_key = Some(start);
            return (BACKGROUND_STEP_INTERVAL, 0);
        };
        // The leaf stays due, and the other tables do not wait for its indexes.
        if group.is_bulk_load_throttled(context.map, &start) {
            return (RETRY_DELAY, 0);
        }
        let range = skip_lost_items(context.store, leaf_range.intersect(&scan.unread_range));
        if !context.store.prepare_scan_step(ITEMS, &range, MAX_STEP_BYTES) {
            pass.scan = Some(scan);
            return (BACKGROUND_STEP_INTERVAL, 0);
        }
        let (items, end) = read_step(context, range, attribute, unix_seconds);
        let mut earliest_seconds = items.earliest_seconds;
        for (key, item) in &items.expired_items {
            match scheduler.try_expire_item(context, group, key, item) {
                Ok(()) => self.deletion_index = context.store.get_write_index(),
                Err(reason) => {
                    earliest_seconds = Some(0);
                    if matches!(reason, BlockReason::Items(_)) {
                        self.locked_items.add_item(scheduler, key, context.now);
                    }
                }
            }
        }
        context.counters.expiry_scanned_bytes += items.unexpired_bytes as u64;
        scan.unread_range.start = end;
        scan.remaining_bytes = scan.remaining_bytes.saturating_sub(items.unexpired_bytes as u64);
        let leaf =
            group.tree.leaves.get_mut(&start).map(|(_, leaf)| leaf).filter(|leaf| Some(leaf.record.id) == scan.leaf_id);
        if let Some(bound) = leaf.and_then(|leaf| leaf.expiry_bound.as_mut()) {
            bound.record_step(earliest_seconds, scan.unread_range.is_empty());
        }
        pass.scan = Some(scan).filter(|scan| !scan.unread_range.is_empty() && scan.remaining_bytes > 0);
        let item_count = items.expired_items.len() as u64;
        let step = Step { job: JobKind::Expiry.into(), size_bytes: items.read_bytes as u64, item_count };
        (context.budget.charge_step(step, MAX_PAUSE, context.now.into()), items.unexpired_bytes.max(MIN_STEP_BYTES))
    }
}

/// Returns a random key of `range` that starts a hash value, or else the start of `range`.
fn choose_start_key(range: &KeyRange, rng: &mut fastrand::Rng) -> Key {
    let (start, end) = (KeyPosition::from_key(&range.start), KeyPosition::from_key(&range.end));
    let last_hash = if end.table_id == start.table_id { end.hash } else { u64::MAX };
    let key = KeyPosition { hash: rng.u64(start.hash..=last_hash), ..start }.to_boundary();
    if range.contains(&key) { key } else { range.start.clone() }
}

/// Reads the start of `range`, and returns the first key that it has not read.
fn read_step(context: &mut LeaderContext<'_>, range: KeyRange, attribute: &str, unix_seconds: u64) -> (StepItems, Key) {
    let mut items = StepItems::default();
    let mut next_key = None;
    let pause_key = context.store.scan_step(ITEMS, &range, Direction::Forward, &mut |key, value| {
        if items.read_bytes >= MAX_STEP_BYTES || items.expired_items.len() >= MAX_STEP_DELETION_COUNT {
            next_key = Some(Key::copy_from_slice(key));
            return false;
        }
        items.read_bytes += key.len() + value.len();
        let item = Item::from_encoded(Bytes::copy_from_slice(value));
        match read_expiry(&item, attribute, unix_seconds) {
            Some(expiry_seconds) if expiry_seconds < unix_seconds => {
                items.expired_items.push((Key::copy_from_slice(key), item));
            }
            expiry_seconds => {
                items.unexpired_bytes += item.get_size_bytes();
                items.earliest_seconds = items.earliest_seconds.into_iter().chain(expiry_seconds).min();
            }
        }
        true
    });
    (items, next_key.or(pause_key).unwrap_or(range.end))
}
