//! Decides what is read from one queue, and which of its writes are sent. It performs no I/O.
//!
//! A write whose owner has no room is not kept. Its sequence joins that owner's *deferred range*, which is read again
//! once the owner has room. An owner therefore delays only its own keys, and holds only the memory of its window.
//!
//! Invariants: a record is acknowledged only after each of its writes is applied. Every write up to the cursor is
//! applied, in flight, or in a deferred or failed range.

use crate::delivery_windows::{DeliveryWindows, PROBE_BYTES};
use coppicedb_model::{Key, TableId};
use coppicedb_protocol::{FeedQueueState, FeedValue, GroupError, GroupId, QueueBatch, Timestamp};
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

/// About the most bytes that a group returns for one chunk of a read.
const READ_BYTES: usize = 256 << 10;
/// A read of several chunks takes at most this fraction of the free memory.
const FREE_MEMORY_DIVISOR: usize = 8;
/// The memory of a call and of a value, beside keys and payloads.
const CALL_OVERHEAD_BYTES: usize = 4 << 10;
const VALUE_OVERHEAD_BYTES: usize = 192;
/// The deliveries in flight to an owner since a failure. The second one passes a key that the owner always refuses.
const MAX_PROBE_COUNT: usize = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// A queue is read at this interval even if it seems unchanged, because reads also advance its head.
const MAX_READ_INTERVAL: Duration = Duration::from_secs(5);
/// While an owner fails, the whole queue is read again after this time and after each doubling of it. That finds the
/// keys which were deferred under an outdated route.
const FIRST_RESCAN_DELAY: Duration = Duration::from_secs(10);
/// The record of one change has at most this many writes. A longer one is a page of a backfill.
const MAX_CHANGE_WRITE_COUNT: usize = 2;

/// The sequences above `after` and up to `through`.
#[derive(Clone, Copy)]
pub(crate) struct SequenceRange {
    pub after: Timestamp,
    pub through: Timestamp,
}

impl SequenceRange {
    fn from_bounds(first: Timestamp, last: Timestamp) -> Self {
        Self { after: Timestamp(first.0 - 1), through: last }
    }

    fn extend_range(&mut self, other: Self) {
        (self.after, self.through) = (self.after.min(other.after), self.through.max(other.through));
    }
}

/// A read in flight, with its reservation.
pub(crate) struct QueueRead {
    pub range: SequenceRange,
    /// It continues at the cursor.
    pub is_new: bool,
    pub chunk_count: usize,
    /// The owner whose deferred range is read. The read holds a part of its window.
    owner: Option<GroupId>,
    reserved_bytes: usize,
}

/// One request to an owner, without its values.
pub(crate) struct Delivery {
    pub owner: GroupId,
    /// The sequence of the record of each write, in ascending order, and the write's index in that record.
    writes: Vec<(Timestamp, usize)>,
    size_bytes: usize,
    /// The owner's consecutive failures before this delivery.
    failure_count: u32,
    /// The deliveries of one read share it.
    batch: Rc<()>,
}

/// The deliveries of the queue to one owner.
#[derive(Default)]
struct OwnerProgress {
    deferred_range: Option<SequenceRange>,
    /// The records of failed deliveries. They join `deferred_range` once its reads have passed the second value, so that
    /// a key which always fails blocks no later one.
    failed_range: Option<(SequenceRange, Timestamp)>,
    delivery_count: usize,
    delivery_bytes: usize,
    failure_count: u32,
    /// The latest delivery has failed for a full disk, which takes only the oldest records.
    is_disk_full: bool,
    /// `deferred_range` is not read before this time.
    retry_at: Duration,
}

impl OwnerProgress {
    fn defer_records(&mut self, range: SequenceRange) {
        self.deferred_range.get_or_insert(range).extend_range(range);
    }

    fn has_deferred_records_before(&self, sequence: Timestamp) -> bool {
        self.deferred_range.is_some_and(|range| range.after < sequence)
    }

    fn record_failed_records(&mut self, range: SequenceRange) {
        if self.is_disk_full {
            let earlier_range = self.failed_range.take().map(|(range, _)| range);
            return earlier_range.into_iter().chain([range]).for_each(|range| self.defer_records(range));
        }
        let pass_end = self.deferred_range.map_or(Timestamp::default(), |deferred| deferred.through);
        self.failed_range.get_or_insert((range, pass_end)).0.extend_range(range);
    }

    fn defer_failed_records(&mut self) {
        let has_passed = |pass_end| self.deferred_range.is_none_or(|deferred| deferred.after >= pass_end);
        if let Some((range, _)) = self.failed_range.take_if(|(_, pass_end)| has_passed(*pass_end)) {
            self.defer_records(range);
        }
    }

    fn compute_allowance(&self, windows: &DeliveryWindows, owner: GroupId) -> usize {
        let allowance = windows.compute_allowance(owner, self.delivery_bytes);
        match self.failure_count {
            0 => allowance,
            _ if self.delivery_count < MAX_PROBE_COUNT => allowance.min(PROBE_BYTES),
            _ => 0,
        }
    }
}

/// A record that is not acknowledged, and has a write that is in flight or applied.
struct RecordProgress {
    /// One bit for each write, which is set while the write is in flight or applied.
    started_bits: SmallVec<[u8; 16]>,
    write_count: usize,
    in_flight_count: usize,
    applied_count: usize,
    /// It is kept whatever the memory: a page would be costly to send again, and the first record that a repeated read
    /// sends guarantees progress.
    is_pinned: bool,
}

impl RecordProgress {
    fn new(write_count: usize) -> Self {
        let (started_bits, is_pinned) = (smallvec![0; write_count.div_ceil(8)], write_count > MAX_CHANGE_WRITE_COUNT);
        Self { started_bits, write_count, in_flight_count: 0, applied_count: 0, is_pinned }
    }

    fn is_started(&self, index: usize) -> bool {
        self.started_bits[index / 8] >> (index % 8) & 1 == 1
    }

    fn toggle_started(&mut self, index: usize) {
        self.started_bits[index / 8] ^= 1 << (index % 8);
    }
}

/// What one read sends to one owner.
#[derive(Default)]
struct BatchPart {
    allowance: usize,
    size_bytes: usize,
    writes: Vec<(Timestamp, usize)>,
    /// The latest value of each key.
    values: BTreeMap<Key, FeedValue>,
    /// The records with a write beyond the allowance.
    deferred_range: Option<SequenceRange>,
}

/// The memory of one entry of [`QueueProgress::count_tracked_records`].
pub(crate) const TRACKED_RECORD_BYTES: usize = 2 * size_of::<(Timestamp, RecordProgress)>();

pub(crate) struct QueueProgress {
    pub group_id: GroupId,
    pub feed_id: TableId,
    /// The latest listing, or `None` once the queue is empty or its group has another leader.
    pub listed_state: Option<FeedQueueState>,
    /// When the latest read of new records started, and the latest one of a deferred range.
    read_at: Duration,
    retried_at: Duration,
    /// Every record up to this sequence has been read.
    cursor: Timestamp,
    /// The listing before the latest read that reached the end of the queue, and the time of that read.
    consumed_state: Option<(FeedQueueState, Duration)>,
    is_reading: bool,
    was_last_read_new: bool,
    /// The deliveries of the next read must finish before any other read.
    is_next_batch_exclusive: bool,
    exclusive_batch: Weak<()>,
    /// The key `None` has the keys without a known owner, and the rescan.
    owners: BTreeMap<Option<GroupId>, OwnerProgress>,
    /// While an owner fails: since when, and the delay from then to the next rescan.
    rescan_schedule: Option<(Duration, Duration)>,
    records: BTreeMap<Timestamp, RecordProgress>,
    /// The records whose acknowledgment has not started.
    applied_sequences: Vec<Timestamp>,
    /// `applied_sequences` was not empty at the previous tick.
    is_acknowledgment_due: bool,
}

impl QueueProgress {
    pub(crate) fn new(group_id: GroupId, feed_id: TableId) -> Self {
        Self {
            group_id,
            feed_id,
            listed_state: None,
            read_at: Duration::ZERO,
            retried_at: Duration::ZERO,
            cursor: Timestamp::default(),
            consumed_state: None,
            is_reading: false,
            was_last_read_new: false,
            is_next_batch_exclusive: false,
            exclusive_batch: Weak::new(),
            owners: BTreeMap::new(),
            rescan_schedule: None,
            records: BTreeMap::new(),
            applied_sequences: Vec::new(),
            is_acknowledgment_due: false,
        }
    }

    pub(crate) fn count_tracked_records(&self) -> usize {
        self.records.len()
    }

    /// Returns the time from which the queue's next read has waited.
    pub(crate) fn get_wait_start(&self) -> Duration {
        let has_deferred_range = self.owners.values().any(|owner| owner.deferred_range.is_some());
        if has_deferred_range { self.retried_at.min(self.read_at) } else { self.read_at }
    }

    /// Returns the applied records that have waited for other deliveries of their read since the previous tick.
    pub(crate) fn handle_tick(&mut self, now: Duration) -> Vec<Timestamp> {
        self.owners.values_mut().for_each(OwnerProgress::defer_failed_records);
        self.owners.retain(|_, owner| owner.deferred_range.is_some() || owner.delivery_count > 0);
        let has_failure = self.owners.values().any(|owner| owner.failure_count > 0);
        self.rescan_schedule = has_failure.then(|| self.rescan_schedule.unwrap_or((now, FIRST_RESCAN_DELAY)));
        if let Some((failed_at, delay)) = &mut self.rescan_schedule
            && now >= *failed_at + *delay
        {
            *delay *= 2;
            self.owners.entry(None).or_default().defer_records(SequenceRange::from_bounds(Timestamp(1), self.cursor));
        }
        let is_due = std::mem::replace(&mut self.is_acknowledgment_due, !self.applied_sequences.is_empty());
        if is_due { self.take_applied_sequences() } else { Vec::new() }
    }

    fn take_applied_sequences(&mut self) -> Vec<Timestamp> {
        self.is_acknowledgment_due = false;
        std::mem::take(&mut self.applied_sequences)
    }

    /// Returns the deferred range that is read next. The lowest is first, so that its reads serve the other owners too.
    fn find_ready_range(&self, windows: &DeliveryWindows, now: Duration) -> Option<(Option<GroupId>, SequenceRange)> {
        let ready_ranges = self.owners.iter().filter_map(|(&owner, progress)| {
            let range = progress.deferred_range.filter(|_| now >= progress.retry_at)?;
            owner.is_none_or(|owner| progress.compute_allowance(windows, owner) > 0).then_some((owner, range))
        });
        ready_ranges.min_by_key(|(owner, range)| (owner.is_none(), range.after))
    }

    /// Reserves the next read, if one is due and fits. Reads of new and of deferred records alternate.
    ///
    /// A queue has one read in flight, which waits for a commit of its group, so the size of a read limits the queue's
    /// rate. A backlog is therefore read in up to `max_chunk_count` chunks, as far as the memory and the owner have room.
    pub(crate) fn start_read(
        &mut self,
        windows: &mut DeliveryWindows,
        max_chunk_count: usize,
        now: Duration,
    ) -> Option<QueueRead> {
        let state = self.listed_state.filter(|_| !self.is_reading && self.exclusive_batch.strong_count() == 0)?;
        if !windows.can_read(self.group_id) {
            return None;
        }
        let has_new_records =
            self.consumed_state.is_none_or(|(consumed, time)| consumed != state || now >= time + MAX_READ_INTERVAL);
        let deferred = self.find_ready_range(windows, now).filter(|_| self.was_last_read_new || !has_new_records);
        let new_range = SequenceRange { after: self.cursor, through: Timestamp(u64::MAX) };
        let (owner, range) = deferred.or(has_new_records.then_some((None, new_range)))?;
        let is_new = deferred.is_none();
        if is_new {
            (self.consumed_state, self.read_at) = (Some((state, now)), now);
        } else {
            self.retried_at = now;
        }
        (self.is_reading, self.was_last_read_new) = (true, is_new);
        let size_bytes = state.size_bytes as usize;
        let allowance = match owner {
            Some(owner) => self.owners[&Some(owner)].compute_allowance(windows, owner),
            None if is_new => usize::MAX,
            None => 0,
        };
        let max_bytes = allowance.min(windows.get_free_bytes() / FREE_MEMORY_DIVISOR);
        let chunk_count = size_bytes.div_ceil(READ_BYTES).min(max_bytes / READ_BYTES).clamp(1, max_chunk_count);
        let reserved_bytes = CALL_OVERHEAD_BYTES + (chunk_count * READ_BYTES).min(size_bytes);
        windows.charge_read(self.group_id, reserved_bytes);
        owner.inspect(|&owner| windows.charge_delivery(owner, reserved_bytes));
        Some(QueueRead { range, is_new, chunk_count, owner, reserved_bytes })
    }

    fn release_read(&mut self, windows: &mut DeliveryWindows, read: &QueueRead, has_reached_end: bool) {
        windows.release_read(self.group_id, read.reserved_bytes);
        read.owner.inspect(|&owner| windows.release_delivery(owner, read.reserved_bytes));
        self.is_reading = false;
        self.consumed_state.take_if(|_| read.is_new && !has_reached_end);
    }

    /// Ends a read that has no result. Its range is read again.
    pub(crate) fn cancel_read(&mut self, windows: &mut DeliveryWindows, read: &QueueRead) {
        self.release_read(windows, read, false);
    }

    pub(crate) fn suspend_reads(&mut self) {
        self.is_reading = true;
    }

    /// The first batch is then delivered alone, so that its redirects update the routes before the backlog follows.
    pub(crate) fn resume_reads(&mut self) {
        (self.is_reading, self.is_next_batch_exclusive) = (false, true);
    }

    /// Removes the sequences that `batch` covers from the deferred ranges, or moves the cursor past them.
    fn advance_ranges(&mut self, read: &QueueRead, batch: &QueueBatch) {
        if read.is_new {
            let last_sequence = batch.records.last().map(|(sequence, _)| *sequence);
            self.cursor = batch.paused_at.or(last_sequence).unwrap_or(self.cursor);
            return;
        }
        let end = batch.paused_at.unwrap_or(read.range.through);
        for OwnerProgress { deferred_range, .. } in self.owners.values_mut() {
            if let Some(range) = deferred_range.as_mut().filter(|range| range.after >= read.range.after) {
                range.after = range.after.max(end);
            }
            deferred_range.take_if(|range| range.after >= range.through);
        }
    }

    fn compute_allowance(&self, windows: &DeliveryWindows, read: &QueueRead, owner: GroupId, now: Duration) -> usize {
        let allowance = match self.owners.get(&Some(owner)) {
            None => windows.compute_allowance(owner, 0),
            Some(progress) if !read.is_new && now < progress.retry_at => 0,
            // A slow owner gets its oldest records first, because those hold back the watermarks.
            Some(progress) if read.is_new && progress.failure_count == 0 && progress.deferred_range.is_some() => 0,
            Some(progress) if progress.is_disk_full && progress.has_deferred_records_before(read.range.after) => 0,
            Some(progress) => progress.compute_allowance(windows, owner),
        };
        if read.owner == Some(owner) { allowance.max(PROBE_BYTES) } else { allowance }
    }

    /// Ends `read`, and returns the deliveries to start. `owners` has the owner of each write of `batch`.
    pub(crate) fn start_deliveries(
        &mut self,
        windows: &mut DeliveryWindows,
        read: &QueueRead,
        batch: QueueBatch,
        owners: Vec<Option<GroupId>>,
        now: Duration,
    ) -> Vec<(Delivery, Vec<(Key, FeedValue)>)> {
        self.release_read(windows, read, batch.paused_at.is_none());
        self.advance_ranges(read, &batch);
        let mut parts: BTreeMap<Option<GroupId>, BatchPart> = BTreeMap::new();
        let mut owners = owners.into_iter();
        for (sequence, writes) in batch.records {
            let mut record = self.records.remove(&sequence).unwrap_or_else(|| RecordProgress::new(writes.len()));
            for (index, (key, payload)) in writes.into_iter().enumerate() {
                let owner = owners.next().expect("each write has an entry in owners");
                if record.is_started(index) {
                    continue;
                }
                let part = parts.entry(owner).or_insert_with(|| BatchPart {
                    allowance: owner.map_or(0, |owner| self.compute_allowance(windows, read, owner, now)),
                    ..BatchPart::default()
                });
                if part.size_bytes >= part.allowance {
                    part.deferred_range.get_or_insert(SequenceRange::from_bounds(sequence, sequence)).through =
                        sequence;
                    continue;
                }
                part.size_bytes += VALUE_OVERHEAD_BYTES + key.len() + payload.as_ref().map_or(0, |bytes| bytes.len());
                record.is_pinned |= !read.is_new && part.writes.is_empty();
                part.writes.push((sequence, index));
                part.values.insert(key, FeedValue { version: sequence, payload });
                record.toggle_started(index);
                record.in_flight_count += 1;
            }
            if record.in_flight_count + record.applied_count > 0 {
                self.records.insert(sequence, record);
            }
        }
        let batch = Rc::new(());
        if std::mem::take(&mut self.is_next_batch_exclusive) {
            self.exclusive_batch = Rc::downgrade(&batch);
        }
        let deliveries = parts.into_iter().filter_map(|(owner, part)| {
            let progress = self.owners.entry(owner).or_default();
            part.deferred_range.inspect(|&range| progress.defer_records(range));
            if owner.is_none() {
                progress.retry_at = now + MIN_BACKOFF;
            }
            let owner = owner.filter(|_| !part.writes.is_empty())?;
            let (size_bytes, failure_count) = (CALL_OVERHEAD_BYTES + part.size_bytes, progress.failure_count);
            progress.delivery_count += 1;
            progress.delivery_bytes += size_bytes;
            windows.charge_delivery(owner, size_bytes);
            let delivery = Delivery { owner, writes: part.writes, size_bytes, failure_count, batch: batch.clone() };
            Some((delivery, part.values.into_iter().collect()))
        });
        deliveries.collect()
    }

    /// Ends `delivery`, and returns the records to acknowledge if it was the last one of its read.
    ///
    /// Unless `can_track_records` holds, the applied write of a change whose other write is deferred is sent again.
    pub(crate) fn finish_delivery(
        &mut self,
        windows: &mut DeliveryWindows,
        delivery: Delivery,
        result: Result<(), GroupError>,
        can_track_records: bool,
        now: Duration,
    ) -> Vec<Timestamp> {
        let Delivery { owner, writes, size_bytes, failure_count, batch } = delivery;
        windows.release_delivery(owner, size_bytes);
        windows.record_result(owner, &result);
        let progress = self.owners.entry(Some(owner)).or_default();
        progress.delivery_count -= 1;
        progress.delivery_bytes -= size_bytes;
        progress.is_disk_full = result == Err(GroupError::DiskFull);
        if result.is_ok() {
            (progress.failure_count, progress.retry_at) = (0, now);
        } else {
            progress.failure_count = progress.failure_count.max(failure_count.saturating_add(1));
            progress.retry_at = now + MAX_BACKOFF.min(MIN_BACKOFF * 2u32.saturating_pow(progress.failure_count - 1));
            progress.record_failed_records(SequenceRange::from_bounds(writes[0].0, writes[writes.len() - 1].0));
        }
        for (sequence, index) in writes {
            let record = self.records.get_mut(&sequence).expect("a record with a write in flight is tracked");
            record.in_flight_count -= 1;
            if result.is_ok() {
                record.applied_count += 1;
            } else {
                record.toggle_started(index);
            }
            let is_kept = record.applied_count > 0 && (can_track_records || record.is_pinned);
            if record.applied_count == record.write_count {
                self.applied_sequences.push(sequence);
            } else if record.in_flight_count == 0 && !is_kept {
                self.records.remove(&sequence);
            }
        }
        if Rc::strong_count(&batch) == 1 { self.take_applied_sequences() } else { Vec::new() }
    }

    /// Ends the acknowledgment of `sequences`. A failed one is repeated at a later tick.
    pub(crate) fn finish_acknowledgment(&mut self, sequences: Vec<Timestamp>, has_succeeded: bool) {
        if has_succeeded {
            sequences.iter().for_each(|sequence| drop(self.records.remove(sequence)));
        } else {
            self.applied_sequences.extend(sequences);
        }
    }
}
