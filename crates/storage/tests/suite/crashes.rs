//! Seeded schedules of writes, jobs, full disks and crashes, checked against a model. `SEED=n` replays one.

use std::ops::Range;

use bytes::Bytes;
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::model_check::{StoreModel, generate_spaces};
use coppicedb_storage::{CheckpointJob, LogJob, Opened, SpaceId, Storage, StorageConfig, StorageEvent, StoreSnapshot};

#[derive(Clone, Default)]
struct Checkpoint {
    state: Option<Bytes>,
    store: StoreModel,
    record_count: usize,
}

/// The state that outlives a process.
struct Machine {
    rng: fastrand::Rng,
    disk: MemoryDisk,
    records: Vec<Vec<u8>>,
    synced_count: usize,
    /// Indexed by checkpoint id.
    checkpoints: Vec<Checkpoint>,
    durable_checkpoint_index: usize,
    /// `None` if the crash can have come before the first marker.
    expected_is_current: Option<bool>,
}

struct Process {
    opened: Opened,
    store: StoreModel,
    log_job: Option<LogJob>,
    checkpoint_jobs: Vec<CheckpointJob>,
    events: Vec<StorageEvent>,
    snapshot: Option<(StoreSnapshot, Range<SpaceId>, StoreModel)>,
    /// The record count when the marker was enabled.
    marker_record_count: Option<usize>,
}

impl Machine {
    fn start_process(&mut self) -> Process {
        let config = StorageConfig {
            segment_bytes: [4096, 16 << 10, 16 << 10, 64 << 10][self.rng.usize(..4)],
            checkpoint_log_bytes: self.rng.u64(..200_000),
            write_buffer_bytes: self.rng.u64(..20_000),
            cache_bytes: self.rng.u64(..30_000),
            ..crate::create_config()
        };
        self.disk.set_capacity(u64::MAX);
        while self.rng.u8(..4) == 0 {
            let disk = self.disk.create_disk();
            self.disk.fail_after(self.rng.u64(..20));
            let result = Storage::open(disk, config.clone());
            assert!(result.err().is_none_or(|error| error.to_string().contains("injected")));
            self.stop_process();
        }
        let opened = Storage::open(self.disk.create_disk(), config).unwrap();
        let checkpoint_index = opened.storage.get_durable_checkpoint().0 as usize;
        let record_count = opened.storage.get_synced_sequence().0 as usize;
        assert!(checkpoint_index >= self.durable_checkpoint_index && record_count >= self.synced_count);
        let checkpoint = self.checkpoints[checkpoint_index].clone();
        assert_eq!(opened.recovery.checkpoint_state, checkpoint.state);
        assert!(opened.recovery.records == self.records[checkpoint.record_count..record_count]);
        checkpoint.store.check_contents(&opened.storage);
        assert!(self.expected_is_current.is_none_or(|expected| expected == opened.recovery.is_current));
        self.expected_is_current = Some(opened.recovery.is_current);
        self.records.truncate(record_count);
        self.checkpoints.truncate(checkpoint_index + 1);
        Process {
            opened,
            store: checkpoint.store,
            log_job: None,
            checkpoint_jobs: Vec::new(),
            events: Vec::new(),
            snapshot: None,
            marker_record_count: None,
        }
    }

    fn stop_process(&mut self) {
        if self.rng.bool() {
            self.disk.lose_power();
            self.expected_is_current = Some(false);
        }
    }

    fn run_step(&mut self, process: &mut Process) {
        let rng = &mut self.rng;
        let storage = &mut process.opened.storage;
        match rng.u8(..100) {
            0..25 => process.store.apply_random_write(storage, rng),
            25..45 => process.store.check_random_reads(storage, rng),
            45..55 => {
                let max_bytes = if rng.u8(..8) == 0 { 50_000 } else { 500 };
                let mut record = vec![0; rng.usize(..max_bytes)];
                rng.fill(&mut record);
                let sequence = storage.append_record(|output| output.extend_from_slice(&record));
                self.records.push(record);
                assert_eq!(sequence.0 as usize, self.records.len());
            }
            55..65 => {
                process.log_job = process.log_job.take().or(storage.take_log_job());
                process.checkpoint_jobs.extend(storage.take_checkpoint_job());
            }
            65..72 => process.events.extend(process.log_job.take().map(|job| process.opened.log_worker.run(job))),
            72..79 => {
                let job = process.checkpoint_jobs.pop();
                process.events.extend(job.map(|job| process.opened.checkpoint_worker.run(job)));
            }
            79..90 if !process.events.is_empty() => {
                storage.handle_event(process.events.swap_remove(rng.usize(..process.events.len())));
            }
            90..93 if storage.needs_checkpoint() || rng.u8(..4) == 0 => {
                let state = Bytes::from(rng.u64(..).to_string());
                if let Some(id) = storage.begin_checkpoint(state.clone()) {
                    assert_eq!(id.0 as usize, self.checkpoints.len());
                    let store = process.store.clone();
                    let record_count = self.records.len();
                    self.checkpoints.push(Checkpoint { state: Some(state), store, record_count });
                }
            }
            93 => {
                let spaces = generate_spaces(rng);
                let snapshot = (storage.create_snapshot(spaces.clone()), spaces, process.store.clone());
                if let Some((snapshot, spaces, store)) = process.snapshot.replace(snapshot) {
                    store.check_snapshot(&snapshot, &spaces, rng.usize(..100));
                }
            }
            94 if self.expected_is_current == Some(false) => {
                storage.enable_marker();
                self.expected_is_current = None;
                process.marker_record_count = Some(self.records.len());
            }
            95 => {
                let free_bytes = if rng.u8(..4) == 0 { rng.u64(..20_000) } else { 1 << 30 };
                self.disk.set_capacity(self.disk.get_used_bytes() + free_bytes);
            }
            _ => storage.handle_tick(),
        }
        self.synced_count = storage.get_synced_sequence().0 as usize;
        self.durable_checkpoint_index = storage.get_durable_checkpoint().0 as usize;
        if process.marker_record_count.is_some_and(|record_count| self.synced_count > record_count) {
            self.expected_is_current = Some(true);
        }
    }
}

fn run_schedule(seed: u64) {
    let mut machine = Machine {
        rng: fastrand::Rng::with_seed(seed),
        disk: MemoryDisk::new(seed),
        records: Vec::new(),
        synced_count: 0,
        checkpoints: vec![Checkpoint::default()],
        durable_checkpoint_index: 0,
        expected_is_current: Some(false),
    };
    for _ in 0..8 {
        let mut process = machine.start_process();
        machine.disk.fail_after(machine.rng.u64(..300));
        for _ in 0..machine.rng.usize(..3000) {
            machine.run_step(&mut process);
            if let Some(error) = process.opened.storage.get_failure() {
                assert!(error.to_string().contains("injected"), "error={error}");
                break;
            }
        }
        machine.stop_process();
    }
}

#[test]
fn test_random_crashes_keep_every_acknowledged_write() {
    let seeds = std::env::var("SEED").map_or(0..=499, |seed| seed.parse().map(|seed| seed..=seed).unwrap());
    for seed in seeds {
        assert!(std::panic::catch_unwind(|| run_schedule(seed)).is_ok(), "seed={seed}");
    }
}
