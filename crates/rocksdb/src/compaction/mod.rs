//! Compacts the store as *slices*: ranges of keys that each have a base run and a stack of newer runs above it.
//!
//! One thread merges the checkpoints of level 0 into one run, cut at the slices' boundaries, and moves each part onto
//! its slice. Another merges one slice at a time. A value is thus written about three times, and a merge needs free
//! space for one slice. RocksDB's own compaction is off. See `journal/decisions/422-tiered-slices.md`.
//!
//! Invariant: RocksDB extends or refuses a job that would reorder the versions of a key, so a stale [`Layout`] or a
//! poor choice costs only time.

mod adapter;
mod boundaries;
mod dead_files;
mod layout;
mod policy;
mod shrinkage;

use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, mem};

pub(crate) use adapter::set_partitioner;
use boundaries::Boundaries;
use coppicedb_storage::WriteBuffer;
use dead_files::DeadFileFinder;
pub(crate) use layout::LEVEL_COUNT;
use layout::{Layout, STAGING_LEVEL, compute_mean_value_bytes, sum_bytes};
use parking_lot::{Condvar, Mutex, MutexGuard};
use policy::{Job, JobKind, Policy};
use rocksdb::{DB, LiveFile, WriteOptions};
pub(crate) use shrinkage::ShrinkageSample;
use shrinkage::{SampleFile, assign_samples, sample_shrinkage};

use crate::damage::{DamageReports, MetadataQueue, is_count_mismatch};
use crate::engine::METADATA_KEY;
use crate::lookup::TableSet;
use crate::options::compute_file_bytes;
use crate::tables::sentinel::list_metadata_entries;
use crate::tables::{TableFiles, WorkKind};

/// A thread without work looks again after this long, because the free space or the load can have changed. So does one
/// whose job has failed.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The store as of its last change.
#[derive(Clone, Copy, Default)]
pub(crate) struct CompactionStatus {
    /// The checkpoints in level 0 over the number that starts their merge.
    pub checkpoint_backlog: f64,
    /// Likewise for the runs of the slices.
    pub slice_backlog: f64,
    pub sorted_run_count: u64,
    pub file_count: u64,
    pub mean_value_bytes: u64,
    pub used_bytes: u64,
}

struct State {
    layout: Arc<Layout>,
    status: CompactionStatus,
    boundaries: Boundaries,
    /// The disk space that the range deletions in level 0 cover.
    deleted_range_bytes: u64,
    /// Those that the [`DeadFileFinder`] has yet to see.
    deleted_ranges: Vec<Range<Vec<u8>>>,
    shrinkage_samples: Vec<ShrinkageSample>,
    /// The most that the running jobs will write.
    reserved_bytes: u64,
    is_enabled: bool,
    is_stopped: bool,
}

struct Scheduler {
    database: Arc<DB>,
    table_files: Arc<TableFiles>,
    damage_reports: Arc<DamageReports>,
    metadata_queue: Arc<MetadataQueue>,
    checkpoint_bytes: u64,
    state: Mutex<State>,
    /// `None` until the threads have started, so that it does not delay the start of the node.
    table_set: Mutex<Option<Arc<TableSet>>>,
    has_changed: Condvar,
    /// Orders the readings of the layout.
    refresh_lock: Mutex<SampleFile>,
    /// Held during a job that reads level 0 or the staging level.
    upper_levels_lock: Mutex<()>,
    /// Held during a job that reads the other levels. Only its holder may wait for the other lock.
    slices_lock: Mutex<DeadFileFinder>,
}

/// Dropping it stops all of the database's background work.
pub(crate) struct Compactor {
    scheduler: Arc<Scheduler>,
    threads: Vec<JoinHandle<()>>,
}

fn build_layout(files: Vec<LiveFile>, samples: &mut Vec<ShrinkageSample>) -> Arc<Layout> {
    let mut files: Vec<_> = files.into_iter().map(Into::into).collect();
    assign_samples(samples, &mut files);
    Arc::new(Layout::new(files))
}

impl Compactor {
    /// `checkpoint_bytes` is the usual size of a checkpoint.
    pub fn open(
        database: Arc<DB>,
        table_files: Arc<TableFiles>,
        damage_reports: Arc<DamageReports>,
        metadata_queue: Arc<MetadataQueue>,
        checkpoint_bytes: u64,
    ) -> Result<Self, String> {
        let layout = build_layout(database.live_files()?, &mut Vec::new());
        let (sample_file, shrinkage_samples) = SampleFile::open(database.path());
        let state = Mutex::new(State {
            boundaries: Boundaries::from_slices(&layout.list_slices(STAGING_LEVEL + 1)),
            layout,
            status: CompactionStatus::default(),
            deleted_range_bytes: 0,
            deleted_ranges: Vec::new(),
            shrinkage_samples,
            reserved_bytes: 0,
            is_enabled: false,
            is_stopped: false,
        });
        let (table_set, has_changed, upper_levels_lock, slices_lock) = Default::default();
        let scheduler = Scheduler {
            database,
            table_files,
            damage_reports,
            metadata_queue,
            checkpoint_bytes,
            state,
            table_set,
            has_changed,
            refresh_lock: Mutex::new(sample_file),
            upper_levels_lock,
            slices_lock,
        };
        scheduler.refresh_layout()?;
        let mut compactor = Self { scheduler: Arc::new(scheduler), threads: Vec::new() };
        compactor.spawn_thread("compact-level-0", Scheduler::run_upper_job).map_err(|error| error.to_string())?;
        compactor.spawn_thread("compact-slices", Scheduler::run_slice_job).map_err(|error| error.to_string())?;
        Ok(compactor)
    }

    /// Until this call, no compaction runs.
    pub fn enable_jobs(&self) {
        self.scheduler.state.lock().is_enabled = true;
        self.scheduler.has_changed.notify_all();
    }

    pub fn get_status(&self) -> CompactionStatus {
        self.scheduler.state.lock().status
    }

    /// Returns files that hold every checkpoint for which [`Self::record_checkpoint`] has returned.
    pub fn get_table_set(&self) -> Option<Arc<TableSet>> {
        self.scheduler.table_set.lock().clone()
    }

    /// Makes the next checkpoint enter level 0. In another level, its file would join all slices.
    pub fn prepare_checkpoint(&self) -> Result<(), rocksdb::Error> {
        let database = &self.scheduler.database;
        let layout = self.scheduler.get_layout();
        if !layout.has_metadata_on_top()
            && let Ok(Some(metadata)) = database.get(METADATA_KEY)
        {
            // This changes no content. Only a flush is certain to add a file to level 0.
            let mut options = WriteOptions::default();
            options.disable_wal(true);
            list_metadata_entries(&metadata).try_for_each(|(key, value)| database.put_opt(key, value, &options))?;
            database.flush()?;
        }
        Ok(())
    }

    /// Is called before the ingestion of `changes`.
    pub fn sample_shrinkage(&self, changes: &WriteBuffer) -> Vec<ShrinkageSample> {
        sample_shrinkage(&self.scheduler.database, changes, self.get_status().mean_value_bytes)
    }

    /// Is called after the ingestion of each checkpoint, with its deleted ranges and their disk space.
    pub fn record_checkpoint(
        &self,
        deleted_ranges: Vec<(Range<Vec<u8>>, u64)>,
        samples: Vec<ShrinkageSample>,
    ) -> Result<(), String> {
        // A refresh that has listed the files before the ingestion must not see the samples.
        let refresh_guard = self.scheduler.refresh_lock.lock();
        let mut state = self.scheduler.state.lock();
        state.shrinkage_samples.extend(samples);
        drop(refresh_guard);
        for (range, size_bytes) in deleted_ranges {
            state.deleted_range_bytes += size_bytes;
            state.deleted_ranges.push(range);
        }
        drop(state);
        self.scheduler.refresh_layout().map(drop)
    }

    fn spawn_thread(&mut self, name: &str, run_job: fn(&Scheduler) -> Result<bool, String>) -> io::Result<()> {
        let scheduler = Arc::clone(&self.scheduler);
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || scheduler.run_jobs(run_job))?);
        Ok(())
    }
}

impl Drop for Compactor {
    fn drop(&mut self) {
        self.scheduler.state.lock().is_stopped = true;
        self.scheduler.has_changed.notify_all();
        self.scheduler.database.cancel_all_background_work(false);
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
    }
}

impl Scheduler {
    /// `run_job` returns whether it had work.
    fn run_jobs(&self, run_job: fn(&Self) -> Result<bool, String>) {
        self.has_changed.wait_while(&mut self.state.lock(), |state| !state.is_enabled && !state.is_stopped);
        // This opens the table set. The first job meets an error again.
        self.refresh_layout().ok();
        let mut has_failed = false;
        loop {
            let layout = self.get_layout();
            let result = run_job(self);
            while !self.state.lock().is_stopped && self.metadata_queue.write_next_file(false) {}
            let mut state = self.state.lock();
            let is_idle =
                |state: &mut State| !state.is_stopped && (result.is_err() || Arc::ptr_eq(&state.layout, &layout));
            if result != Ok(true) {
                self.has_changed.wait_while_for(&mut state, is_idle, RETRY_INTERVAL);
            }
            if state.is_stopped {
                return;
            }
            if !mem::replace(&mut has_failed, result.is_err())
                && let Err(status) = result
            {
                tracing::warn!("a compaction has failed and will be retried: {status}");
            }
        }
    }

    fn run_upper_job(&self) -> Result<bool, String> {
        let guard = self.upper_levels_lock.lock();
        let layout = self.get_layout();
        let policy = self.create_policy(&layout)?;
        let deleted_range_bytes = self.state.lock().deleted_range_bytes;
        if let Some(job) = policy.plan_staged_move() {
            self.run_job(&job, &policy, WorkKind::CheckpointMerge)?;
        } else if policy.are_checkpoints_due(deleted_range_bytes, self.table_files.pacing.is_idle())
            && let Some(checkpoint_merge) = policy.plan_checkpoint_merge(deleted_range_bytes)
        {
            match policy.plan_store_merge().and_then(|job| Some((job, self.slices_lock.try_lock()?))) {
                Some((job, _slices_guard)) => self.run_job(&job, &policy, WorkKind::CheckpointMerge)?,
                None => self.run_job(&checkpoint_merge, &policy, WorkKind::CheckpointMerge)?,
            }
            self.state.lock().deleted_range_bytes -= deleted_range_bytes;
        } else {
            return Ok(false);
        }
        MutexGuard::unlock_fair(guard);
        Ok(true)
    }

    fn run_slice_job(&self) -> Result<bool, String> {
        let mut finder = self.slices_lock.lock();
        self.delete_dead_files(&mut finder)?;
        let layout = self.get_layout();
        let policy = self.create_policy(&layout)?;
        let Some(job) = policy.plan_slice_job(&self.fit_boundaries(&policy)) else { return Ok(false) };
        let kind = if job.kind == JobKind::Reclaim { WorkKind::Reclaim } else { WorkKind::SliceMerge };
        self.run_job(&job, &policy, kind).map(|()| true)
    }

    fn run_job(&self, job: &Job, policy: &Policy<'_>, kind: WorkKind) -> Result<(), String> {
        let boundaries = self.fit_boundaries(policy);
        let file_bytes = compute_file_bytes(self.checkpoint_bytes);
        tracing::debug!(?job, "starting a compaction");
        self.state.lock().reserved_bytes += job.max_output_bytes;
        let result = self.table_files.run_work(kind, || adapter::run_job(&self.database, job, boundaries, file_bytes));
        self.state.lock().reserved_bytes -= job.max_output_bytes;
        if result.as_ref().is_err_and(|status| is_count_mismatch(status)) {
            for number in &job.file_numbers {
                self.damage_reports.request_inspection(&format!("{number:06}.sst"));
            }
        }
        self.refresh_layout()?;
        result
    }

    fn delete_dead_files(&self, finder: &mut DeadFileFinder) -> Result<(), String> {
        let deleted_ranges = mem::take(&mut self.state.lock().deleted_ranges);
        let file_numbers = finder.find_dead_files(&self.database, &self.get_layout(), &deleted_ranges);
        if !file_numbers.is_empty() {
            let _guard = self.upper_levels_lock.lock();
            let size_bytes = dead_files::delete_dead_files(&self.database, &*self.refresh_layout()?, &file_numbers)?;
            // After a restart, only this shows that level 0 can have large range deletions.
            self.state.lock().deleted_range_bytes += size_bytes;
            self.refresh_layout()?;
        }
        Ok(())
    }

    fn fit_boundaries(&self, policy: &Policy<'_>) -> Boundaries {
        let mut state = self.state.lock();
        policy.fit_boundaries(&mut state.boundaries);
        state.boundaries.clone()
    }

    fn create_policy<'a>(&self, layout: &'a Layout) -> Result<Policy<'a>, String> {
        let free_bytes =
            self.table_files.read_free_bytes().map_err(|error| format!("cannot read the free space: {error}"))?;
        let policy = Policy::new(layout, self.checkpoint_bytes, free_bytes);
        Ok(policy.keep_disk_reserve(self.table_files.reserved_bytes).reserve_space(self.state.lock().reserved_bytes))
    }

    fn get_layout(&self) -> Arc<Layout> {
        Arc::clone(&self.state.lock().layout)
    }

    /// Reads the files after a change, and wakes both threads.
    fn refresh_layout(&self) -> Result<Arc<Layout>, String> {
        let mut sample_file = self.refresh_lock.lock();
        let files = self.database.live_files()?;
        self.metadata_queue.set_live_files(&files);
        if self.state.lock().is_enabled {
            let previous_set = self.table_set.lock().clone().unwrap_or_default();
            let table_set = previous_set.replace_files(self.database.path(), &files, self.table_files.table_io);
            *self.table_set.lock() = Some(Arc::new(table_set));
        }
        let layout = build_layout(files, &mut self.state.lock().shrinkage_samples);
        let encoded_samples = SampleFile::encode_samples(&self.state.lock().shrinkage_samples);
        sample_file.write_samples(encoded_samples);
        let policy = self.create_policy(&layout)?;
        let status = CompactionStatus {
            checkpoint_backlog: policy.measure_checkpoint_backlog(),
            slice_backlog: policy.measure_slice_backlog(),
            sorted_run_count: policy.count_sorted_runs() as u64,
            file_count: layout.get_files().len() as u64,
            used_bytes: sum_bytes(layout.get_files()),
            mean_value_bytes: compute_mean_value_bytes(layout.get_files()),
        };
        let mut state = self.state.lock();
        state.layout = Arc::clone(&layout);
        state.status = status;
        self.has_changed.notify_all();
        Ok(layout)
    }
}
