//! Reads from the engine on other threads before a caller needs the data, while the engine's reads wait for the disk.
//!
//! Invariant: a prefetch changes only how long a later read takes. Its result is kept only if no checkpoint has
//! finished since the job began to read, and only below the write buffers, so no write has replaced it. Otherwise it is
//! repeated, but only once, since a read can take longer than the time between checkpoints.
//! A failed prefetch keeps nothing, and the later read meets the error again.
//!
//! A job can expire while it waits for a thread. It then reads nothing, so a long queue does not keep the disk busy
//! with requests that nobody awaits.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::EventKind;
use crate::engine_copy::EngineCopy;
use crate::key_list::{CollectedRange, MAX_KEY_COUNT, MAX_VALUE_BYTES, RangeCollector, find_shared_position};
use crate::{Engine, LookupStep, ReadAhead, SpaceId, Storage, StorageError, StorageEvent, Visitor};

/// With this many jobs outstanding, callers read for themselves.
const MAX_PENDING_JOB_COUNT: usize = 4_096;
/// Further bulk jobs wait. Their blocks would evict those of the finished jobs from the engine's cache before their
/// scans have run, and they would occupy all threads.
const MAX_STARTED_BULK_JOB_COUNT: usize = 4;
const MIN_BULK_BYTES: usize = 64 << 10;
const MAX_WINDOW_COUNT: usize = 32;
/// The copies of windows take at most this much memory, or half a write buffer.
const MAX_COPIED_BYTES: u64 = 32 << 20;
/// A listed range that lacks at most this many values is completed by point reads. A scan reads each sorted run.
pub(super) const MAX_MISSING_VALUE_COUNT: usize = 12;
/// The absent keys are forgotten at this count. Each is needed only until its request runs.
const MAX_ABSENT_KEY_COUNT: usize = 1_024;

/// Tells the caller what a finished prefetch was for.
pub type PrefetchTag = (u64, u64);

/// The entries that a scan will visit: those of `range` up to either limit.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct ScanExtent {
    pub range: KeyRange,
    pub direction: Direction,
    pub max_entry_count: usize,
    pub max_size_bytes: usize,
    /// Returns what a value counts towards `max_size_bytes`.
    pub measure_value: fn(&[u8]) -> usize,
}

/// When a long scan yields to requests.
#[derive(Clone, Copy, Debug)]
pub enum ScanPriority {
    /// While their reads queue, or background work exceeds its share of the disk.
    Background,
    /// Only while many of their reads queue.
    Snapshot,
    /// Never.
    Urgent,
}

enum Target {
    /// The job fills in the values. They can be those that the cache lacks for a scan.
    Values(Vec<(Key, Option<Bytes>)>, Option<ScanExtent>),
    /// The job copies the part of the range that the scan needs, if it can be cached.
    Range(ScanExtent, Option<CollectedRange>),
    /// The job ends the range at the last key at which a step of the given size can start, and copies the steps.
    Window(KeyRange, usize, Option<EngineCopy>),
}

/// A blocking read. Any number of them can run at once, on any threads and in any order.
pub struct PrefetchJob {
    engine: Arc<dyn Engine>,
    space: SpaceId,
    target: Target,
    /// `None` for a window.
    tag: Option<PrefetchTag>,
    /// The engine had at least this many checkpoints when the job began to read.
    checkpoint_count: u64,
    shared_counts: Arc<SharedCounts>,
    max_step_work: usize,
    is_repeated: bool,
    /// The value of [`SharedCounts::tick_count`] from which the job does not start to read.
    expiry_tick: Option<u64>,
    /// It had expired when its thread took it.
    is_skipped: bool,
}

/// What the threads that run the jobs know of the storage.
#[derive(Default)]
struct SharedCounts {
    /// The number of finished checkpoints.
    checkpoint_count: AtomicU64,
    tick_count: AtomicU64,
}

impl PrefetchJob {
    /// Returns whether [`Self::run`] will read nothing. See [`Storage::limit_prefetch_wait`].
    pub fn has_expired(&self) -> bool {
        self.expiry_tick.is_some_and(|tick| self.shared_counts.tick_count.load(Ordering::Relaxed) >= tick)
    }

    /// Returns whether the job reads single values. Such jobs cost less CPU in one batch, while a scan would delay it.
    pub fn is_point_read(&self) -> bool {
        matches!(self.target, Target::Values(..))
    }

    /// Returns whether the job reads a large part of a range that spans hash keys.
    fn is_bulk(&self) -> bool {
        let Target::Range(extent, _) = &self.target else { return false };
        extent.max_size_bytes >= MIN_BULK_BYTES && find_shared_position(&extent.range).is_none()
    }

    /// Returns the number of keys of a point read, and otherwise 0.
    pub fn count_keys(&self) -> usize {
        if let Target::Values(entries, _) = &self.target { entries.len() } else { 0 }
    }

    /// Calls [`Engine::start_lookup`] for one key of a point read.
    pub fn start_lookup(&self, key_index: usize) -> LookupStep {
        let Target::Values(entries, _) = &self.target else { return LookupStep::MustBlock };
        self.engine.start_lookup(self.space, &entries[key_index].0)
    }

    /// Like [`Self::run`] for a point read. `values` has the result of the lookup of each key.
    pub fn finish_lookups(self, values: impl ExactSizeIterator<Item = Option<Bytes>>) -> StorageEvent {
        assert!(self.is_point_read() && values.len() == self.count_keys(), "each key needs a result");
        self.complete_job(&mut values.map(Ok))
    }

    /// Reads the data, and returns the event for [`Storage::handle_event`].
    pub fn run(self) -> StorageEvent {
        Self::run_batch(&mut vec![self]).next().expect("each job has an event")
    }

    /// Like [`Self::run`] for all `jobs` of one storage. Their point reads wait for the disk together.
    pub fn run_batch(jobs: &mut Vec<Self>) -> impl Iterator<Item = StorageEvent> {
        // Under overload, a job waits for a thread for much of the time between two checkpoints.
        for job in &mut *jobs {
            job.checkpoint_count = job.shared_counts.checkpoint_count.load(Ordering::Acquire);
            job.is_skipped = job.has_expired();
        }
        let mut keys = Vec::new();
        for job in jobs.iter().filter(|job| !job.is_skipped) {
            if let Target::Values(entries, _) = &job.target {
                keys.extend(entries.iter().map(|(key, _)| (job.space, &key[..])));
            }
        }
        let mut results = jobs.first().map(|job| job.engine.get_values(&keys)).unwrap_or_default().into_iter();
        jobs.drain(..).map(move |job| job.complete_job(&mut results))
    }

    /// `results` starts with those of this job's point reads.
    fn complete_job(mut self, results: &mut impl Iterator<Item = Result<Option<Bytes>, StorageError>>) -> StorageEvent {
        match &mut self.target {
            _ if self.is_skipped => {}
            Target::Values(entries, _) => {
                entries
                    .retain_mut(|(_, value)| results.next().and_then(Result::ok).map(|found| *value = found).is_some());
            }
            Target::Range(extent, collected_range) => {
                *collected_range = read_short_range(&*self.engine, self.space, extent)
                    .or_else(|| scan_extent(&*self.engine, self.space, extent, self.max_step_work));
            }
            Target::Window(range, step_bytes, copy) => {
                let copy = copy.insert(EngineCopy::new(self.space, &range.start));
                range.end = copy.read_window(&*self.engine, &range.end, *step_bytes, self.max_step_work);
            }
        }
        StorageEvent(EventKind::Prefetched(Box::new(self)))
    }
}

/// Returns the entries of `extent` from one read, if its scan will need all of them and they can be cached.
fn read_short_range(engine: &dyn Engine, space: SpaceId, extent: &ScanExtent) -> Option<CollectedRange> {
    find_shared_position(&extent.range).filter(|_| extent.max_entry_count > MAX_KEY_COUNT)?;
    let mut collector = RangeCollector::with_shared_chunks(&extent.range, Direction::Forward);
    let size = ReadAhead { max_bytes: extent.max_size_bytes.saturating_mul(2).min(MAX_VALUE_BYTES), may_pause: false };
    let step =
        engine.read_range(space, &extent.range, size, &mut |key, value| collector.add_entry(key, value, true))?;
    collector.into_passed_range(step.pause_key.as_ref())
}

/// Brings the blocks of `extent` into the engine's cache. Returns its entries if they can be cached.
fn scan_extent(
    engine: &dyn Engine,
    space: SpaceId,
    extent: &ScanExtent,
    max_step_work: usize,
) -> Option<CollectedRange> {
    let mut collector = RangeCollector::with_shared_chunks(&extent.range, extent.direction);
    let mut entry_count = 0;
    let mut size_bytes = 0;
    let mut visit = |key: &[u8], value: &[u8]| {
        entry_count += 1;
        // A step that has reached its size also needs the next entry, at which the following step starts.
        let is_complete = entry_count >= extent.max_entry_count || size_bytes >= extent.max_size_bytes;
        size_bytes += (extent.measure_value)(value);
        collector.add_entry(key, value, !is_complete)
    };
    // The caller's step reads no file, so it gets further with the same work.
    let step = engine.scan_extent(space, extent, max_step_work.saturating_mul(2), &mut visit);
    collector.into_passed_range(step.ok()?.pause_key.as_ref())
}

/// A part of a long scan.
struct Window {
    space: SpaceId,
    start: Key,
    /// The last key at which a step can start. `None` while the job runs.
    last_key: Option<Key>,
    /// A step has run in it.
    is_used: bool,
}

/// The unfinished jobs of one kind.
#[derive(Default)]
struct QueueProgress {
    pending_job_count: usize,
    /// The ticks at which a job was pending, since the last one finished.
    stalled_tick_count: u32,
}

#[derive(Default)]
pub(super) struct Prefetches {
    new_jobs: Vec<PrefetchJob>,
    waiting_bulk_jobs: VecDeque<PrefetchJob>,
    started_bulk_job_count: usize,
    /// Each kind has its own threads, so one can hang while the other proceeds.
    point_reads: QueueProgress,
    scans: QueueProgress,
    /// The pending jobs at the last tick.
    pub sampled_job_count: usize,
    /// The jobs so far for which a request waited.
    pub tagged_job_count: u64,
    finished_tags: VecDeque<PrefetchTag>,
    expired_tags: VecDeque<PrefetchTag>,
    windows: VecDeque<Window>,
    /// Keys that the engine lacks, until the next checkpoint.
    absent_keys: FxHashSet<(SpaceId, Key)>,
    shared_counts: Arc<SharedCounts>,
}

impl Prefetches {
    fn get_queue(&mut self, job: &PrefetchJob) -> &mut QueueProgress {
        if job.is_point_read() { &mut self.point_reads } else { &mut self.scans }
    }

    fn count_pending_jobs(&self) -> usize {
        self.point_reads.pending_job_count + self.scans.pending_job_count
    }

    pub fn sample_queues(&mut self) {
        self.shared_counts.tick_count.fetch_add(1, Ordering::Relaxed);
        self.sampled_job_count = self.count_pending_jobs();
        for queue in [&mut self.point_reads, &mut self.scans] {
            queue.stalled_tick_count = queue.stalled_tick_count.saturating_add((queue.pending_job_count > 0).into());
        }
    }

    /// Notes that `checkpoint_count` checkpoints have finished.
    pub fn record_checkpoint(&mut self, checkpoint_count: u64) {
        self.absent_keys.clear();
        self.shared_counts.checkpoint_count.store(checkpoint_count, Ordering::Release);
    }

    fn add_absent_key(&mut self, space: SpaceId, key: Key) {
        if self.absent_keys.len() >= MAX_ABSENT_KEY_COUNT {
            self.absent_keys.clear();
        }
        self.absent_keys.insert((space, key));
    }

    pub fn is_absent(&self, space: SpaceId, key: &[u8]) -> bool {
        !self.absent_keys.is_empty() && self.absent_keys.contains(&(space, Key::copy_from_slice(key)))
    }
}

impl Storage {
    /// Starts to fetch those of `keys` that are not in memory. Returns whether [`Self::pop_finished_prefetch`] will
    /// return `tag`; otherwise the caller reads at once.
    pub fn prefetch_values(&mut self, space: SpaceId, keys: &mut dyn Iterator<Item = &Key>, tag: PrefetchTag) -> bool {
        if !self.should_prefetch() {
            return false;
        }
        let (present_keys, missing_keys): (SmallVec<[&Key; 8]>, _) =
            keys.partition(|key| self.is_in_memory(space, key) || self.detect_absent_key(space, key));
        if missing_keys.is_empty() {
            return false;
        }
        present_keys.iter().for_each(|key| self.cache.protect_value(space, key));
        let entries = missing_keys.into_iter().map(|key| (key.clone(), None)).collect();
        self.add_prefetch_job(space, Target::Values(entries, None), Some(tag));
        true
    }

    /// Like [`Self::prefetch_values`], for the entries of a scan.
    pub fn prefetch_range(&mut self, space: SpaceId, extent: impl FnOnce() -> ScanExtent, tag: PrefetchTag) -> bool {
        if !self.should_prefetch() {
            return false;
        }
        let target = self.plan_range_prefetch(space, extent(), MAX_MISSING_VALUE_COUNT);
        self.counters.completed_range_count += u64::from(matches!(target, Some(Target::Values(..))));
        target.map(|target| self.add_prefetch_job(space, target, Some(tag))).is_some()
    }

    /// Returns whether the next step of a long forward scan, about `step_bytes` from the start of `range`, should run
    /// now. If not, that step is being prefetched or the disk is busy, and the caller asks again later.
    pub fn prepare_scan_step(
        &mut self,
        space: SpaceId,
        range: &KeyRange,
        step_bytes: usize,
        priority: ScanPriority,
    ) -> bool {
        if !self.should_prefetch() || range.is_empty() {
            return true;
        }
        let should_yield = self.should_yield(priority);
        let windows = &mut self.prefetches.windows;
        // A window without its copy still permits one step, so that frequent checkpoints cannot stop a scan.
        windows.retain(|window| !window.is_used || self.layers.copies.find_copy(window.space, &window.start).is_some());
        let is_covering = |window: &&mut Window| {
            window.space == space
                && (&window.start..=window.last_key.as_ref().unwrap_or(&window.start)).contains(&&range.start)
        };
        if let Some(window) = windows.iter_mut().find(is_covering) {
            // The part behind the scan can have left memory by the time that another scan reads it.
            window.start = range.start.clone();
            window.is_used = window.last_key.is_some();
            return window.is_used;
        }
        if should_yield {
            return false;
        }
        // With more scans than windows, each would evict another's unused window, and none would run.
        if windows.len() >= MAX_WINDOW_COUNT
            && !windows.pop_front_if(|window| window.last_key.is_some()).is_some_and(|window| window.is_used)
        {
            return true;
        }
        windows.push_back(Window { space, start: range.start.clone(), last_key: None, is_used: false });
        self.add_prefetch_job(space, Target::Window(range.clone(), step_bytes, None), None);
        false
    }

    /// Returns the jobs that should start now.
    pub fn take_prefetch_jobs(&mut self) -> impl Iterator<Item = PrefetchJob> {
        let Prefetches { new_jobs, waiting_bulk_jobs, started_bulk_job_count, .. } = &mut self.prefetches;
        let job_count = waiting_bulk_jobs.len().min(MAX_STARTED_BULK_JOB_COUNT - *started_bulk_job_count);
        *started_bulk_job_count += job_count;
        new_jobs.extend(waiting_bulk_jobs.drain(..job_count));
        new_jobs.drain(..)
    }

    /// Returns the tag of a prefetch that has finished, once.
    pub fn pop_finished_prefetch(&mut self) -> Option<PrefetchTag> {
        self.prefetches.finished_tags.pop_front()
    }

    /// If the latest job is that of `tag`, makes it expire unless a thread starts it within `count_ticks()` ticks.
    pub fn limit_prefetch_wait(&mut self, tag: PrefetchTag, count_ticks: impl Fn() -> u32) {
        let Prefetches { new_jobs, waiting_bulk_jobs, shared_counts, .. } = &mut self.prefetches;
        let latest_jobs = new_jobs.last_mut().into_iter().chain(waiting_bulk_jobs.back_mut());
        for job in latest_jobs.filter(|job| job.tag == Some(tag)) {
            job.expiry_tick.get_or_insert(shared_counts.tick_count.load(Ordering::Relaxed) + u64::from(count_ticks()));
        }
    }

    /// Returns the tag of a prefetch that has expired, once. [`Self::pop_finished_prefetch`] does not return it.
    pub fn pop_expired_prefetch(&mut self) -> Option<PrefetchTag> {
        self.prefetches.expired_tags.pop_front()
    }

    /// Returns for how many ticks point reads or scans have been pending without one of that kind finishing.
    pub fn count_stalled_read_ticks(&self) -> u32 {
        self.prefetches.point_reads.stalled_tick_count.max(self.prefetches.scans.stalled_tick_count)
    }

    pub(super) fn finish_prefetch(&mut self, job: PrefetchJob) {
        self.prefetches.get_queue(&job).stalled_tick_count = 0;
        let checkpoint_count = self.counters.checkpoint_count;
        let is_outdated = job.checkpoint_count != checkpoint_count;
        if is_outdated && !job.is_repeated && !job.is_skipped {
            self.counters.repeated_prefetch_count += 1;
            let repeated_job = PrefetchJob { checkpoint_count, is_repeated: true, expiry_tick: None, ..job };
            return self.prefetches.new_jobs.push(repeated_job);
        }
        self.prefetches.get_queue(&job).pending_job_count -= 1;
        self.prefetches.started_bulk_job_count -= usize::from(job.is_bulk());
        match job.target {
            _ if job.is_skipped => return self.prefetches.expired_tags.extend(job.tag),
            Target::Window(range, _, copy) => {
                let is_match = |window: &&mut Window| window.space == job.space && window.start == range.start;
                for window in self.prefetches.windows.iter_mut().filter(is_match) {
                    window.last_key = Some(range.end.clone());
                }
                if let Some(copy) = copy.filter(|_| !is_outdated) {
                    self.layers
                        .copies
                        .add_copy(copy, (self.config.write_buffer_bytes / 2).min(MAX_COPIED_BYTES) as usize);
                }
            }
            _ if is_outdated => {}
            Target::Values(entries, extent) => {
                self.keep_values(job.space, entries);
                if let Some(target) = extent.and_then(|extent| self.plan_range_prefetch(job.space, extent, 0)) {
                    return self.add_prefetch_job(job.space, target, job.tag);
                }
            }
            Target::Range(_, Some(collected_range)) => self.keep_range(job.space, &collected_range),
            Target::Range(_, None) => {}
        }
        self.prefetches.finished_tags.extend(job.tag);
    }

    /// Returns what the scan of `extent` needs from the engine. Up to `max_value_count` values of listed keys are read
    /// one by one.
    fn plan_range_prefetch(&mut self, space: SpaceId, extent: ScanExtent, max_value_count: usize) -> Option<Target> {
        let Some(part) = self.cache.find_listed_part(space, &extent.range, extent.direction) else {
            return self.create_range_target(space, extent);
        };
        let mut unlisted = ScanExtent { range: part.unlisted_range.clone(), ..extent };
        let mut missing_entries = Vec::new();
        for key in part.list_keys().into_iter().take(extent.max_entry_count) {
            let size_bytes = self.cache_buffered_value(space, key);
            missing_entries.extend(size_bytes.is_none().then(|| (Key::copy_from_slice(key), None)));
            unlisted.max_entry_count -= 1;
            unlisted.max_size_bytes = unlisted.max_size_bytes.saturating_sub(size_bytes.unwrap_or(0));
        }
        let needs_unlisted = !unlisted.range.is_empty() && unlisted.max_entry_count > 0 && unlisted.max_size_bytes > 0;
        match (missing_entries.len(), needs_unlisted) {
            (0, false) => None,
            (0, true) => self.create_range_target(space, unlisted),
            (count, false) if count <= max_value_count => Some(Target::Values(missing_entries, Some(extent))),
            _ => self.create_range_target(space, extent),
        }
    }

    /// Returns the size of the value of `key`, which is then cached, or `None` if only the engine can have one.
    fn cache_buffered_value(&mut self, space: SpaceId, key: &[u8]) -> Option<usize> {
        self.cache.find_value_size(space, key).or_else(|| {
            let value = self.layers.get_buffered(space, key)??;
            self.cache.insert(space, key, Bytes::copy_from_slice(value));
            Some(value.len())
        })
    }

    /// Returns `None` if the write buffers have deleted the whole range.
    fn create_range_target(&self, space: SpaceId, extent: ScanExtent) -> Option<Target> {
        let range = self.layers.frozen.trim_range(space, self.layers.active.trim_range(space, extent.range)?)?;
        Some(Target::Range(ScanExtent { range, ..extent }, None))
    }

    fn keep_values(&mut self, space: SpaceId, entries: Vec<(Key, Option<Bytes>)>) {
        for (key, value) in entries {
            match value {
                Some(value) if !self.is_in_memory(space, &key) => self.cache.insert(space, &key, value),
                Some(_) => {}
                None => self.prefetches.add_absent_key(space, key),
            }
        }
    }

    /// Caches `range` as the write buffers show it on top of the engine's `entries`. Each value gets its own allocation.
    fn keep_range(&mut self, space: SpaceId, CollectedRange { range, entries }: &CollectedRange) {
        let mut scan_base = |part: &KeyRange, visit: &mut Visitor<'_>| {
            let rest = &entries[entries.partition_point(|(key, _)| *key < part.start)..];
            rest.iter().take_while(|(key, _)| *key < part.end).all(|(key, value)| visit(key, value));
            None
        };
        let mut collector = RangeCollector::new(range, Direction::Forward);
        let mut visit = |key: &[u8], value: &[u8]| collector.add_entry(key, value, true);
        let pause_key = self.layers.scan_buffers(space, range, Direction::Forward, &mut scan_base, &mut visit);
        if let Some(collected_range) = collector.into_passed_range(pause_key.as_ref()) {
            self.cache.insert_range(space, collected_range);
        }
    }

    fn should_prefetch(&self) -> bool {
        self.engine_status.is_cold && self.prefetches.count_pending_jobs() < MAX_PENDING_JOB_COUNT
    }

    fn is_in_memory(&mut self, space: SpaceId, key: &[u8]) -> bool {
        self.cache.contains_key(space, key)
            || self.layers.get_buffered(space, key).is_some()
            || self.prefetches.is_absent(space, key)
    }

    /// Returns whether the engine's filters exclude `key`, as they do for nearly every key that was never written.
    fn detect_absent_key(&mut self, space: SpaceId, key: &Key) -> bool {
        let is_absent = !self.engine.may_contain(space, key);
        if is_absent {
            self.prefetches.add_absent_key(space, key.clone());
        }
        is_absent
    }

    fn add_prefetch_job(&mut self, space: SpaceId, target: Target, tag: Option<PrefetchTag>) {
        let engine = Arc::clone(&self.engine);
        let checkpoint_count = self.counters.checkpoint_count;
        let max_step_work = self.layers.max_step_work;
        let shared_counts = Arc::clone(&self.prefetches.shared_counts);
        let job = PrefetchJob {
            engine,
            space,
            target,
            tag,
            checkpoint_count,
            shared_counts,
            max_step_work,
            is_repeated: false,
            expiry_tick: None,
            is_skipped: false,
        };
        self.prefetches.get_queue(&job).pending_job_count += 1;
        if job.is_bulk() {
            self.prefetches.waiting_bulk_jobs.push_back(job);
        } else {
            self.prefetches.new_jobs.push(job);
        }
        self.prefetches.tagged_job_count += u64::from(tag.is_some());
        self.counters.prefetch_count += 1;
    }
}
