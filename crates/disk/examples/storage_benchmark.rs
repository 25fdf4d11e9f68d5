//! Measures the CPU that one node's storage spends on each write, with its log and checkpoint threads and compaction.
//!
//! It loads the keys in random order, then offers writes and reads at a fixed rate and checks every value read.
//! Afterwards it reads random keys and players from the engine alone.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use std::{fs, thread};

use bytes::Bytes;
use clap::Parser;
use coppicedb_disk::TableIo;
use coppicedb_model::{Direction, Key, KeyRange, TableId, build_key};
use coppicedb_storage::{
    CheckpointJob, Engine, LogJob, Opened, ReadAhead, SpaceId, Storage, StorageConfig, StorageEvent,
};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ITEMS_PER_PLAYER: usize = 75;
const GROUP_COUNT: usize = 12;
const WRITES_PER_TURN: u64 = 64;
/// Writes after which a small sequential record expires.
const RECORD_LIFETIME: u64 = 1_000_000;
/// The keys of one read of the engine.
const COLD_BATCH_KEY_COUNT: usize = 4;

#[derive(Parser)]
struct Arguments {
    /// A new directory, which is removed afterwards.
    data_directory: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    key_count: usize,
    #[arg(long, default_value_t = 2_000_000)]
    write_count: u64,
    #[arg(long, default_value_t = 80_000)]
    writes_per_second: u64,
    /// Point reads for each write. One scan of a player follows every 67 of them.
    #[arg(long, default_value_t = 0)]
    reads_per_write: u64,
    /// Zipf exponent of the players, below 1. Zero is uniform.
    #[arg(long, default_value_t = 0.0)]
    skew: f64,
    #[arg(long, default_value_t = 1024)]
    memory_mib: u64,
    /// Overrides the size of the item cache.
    #[arg(long)]
    cache_mib: Option<u64>,
    /// Reads and writes tables past the page cache.
    #[arg(long)]
    direct_io: bool,
    /// Point reads of the engine at the end. One read of a player follows for every 20 of them.
    #[arg(long, default_value_t = 40_000)]
    cold_read_count: usize,
}

struct Node {
    storage: Storage,
    engine: Arc<dyn Engine>,
    log_jobs: Sender<LogJob>,
    checkpoint_jobs: Sender<CheckpointJob>,
    events: Receiver<StorageEvent>,
    last_tick: Instant,
    /// The current version of each key, which is also the offset of its value in `random_bytes`.
    versions: Vec<u32>,
    random_bytes: Bytes,
    rng: fastrand::Rng,
    write_count: u64,
    get_time: Duration,
    scan_time: Duration,
}

fn spawn_worker<Job: Send + 'static>(
    name: &str,
    events: Sender<StorageEvent>,
    mut run: impl FnMut(Job) -> StorageEvent + Send + 'static,
) -> Sender<Job> {
    let (sender, jobs) = channel();
    let run_jobs = move || {
        jobs.into_iter().for_each(|job| events.send(run(job)).unwrap());
        drop(run);
    };
    thread::Builder::new().name(name.into()).spawn(run_jobs).unwrap();
    sender
}

fn get_cpu_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn read_thread_cpu_seconds(name: &str) -> f64 {
    let mut paths = fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| fs::read_to_string(path.join("comm")).is_ok_and(|other| other.trim() == name));
    let statistics = fs::read_to_string(path.unwrap().join("schedstat")).unwrap();
    statistics.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

fn read_process_counter(file_name: &str, counter: &str) -> f64 {
    let text = fs::read_to_string(format!("/proc/self/{file_name}")).unwrap();
    text.lines().find_map(|line| line.strip_prefix(counter)?.split_whitespace().next()?.parse().ok()).unwrap()
}

/// Returns the item space of a key's group, and the key.
fn locate_key(key_index: usize) -> (SpaceId, Key) {
    let player = key_index / ITEMS_PER_PLAYER;
    let key = build_key(TableId(1), &(player as u128).to_be_bytes(), &(key_index as u64).to_be_bytes());
    (SpaceId((player % GROUP_COUNT * 256) as u64), key)
}

impl Node {
    fn get_expected_value(&self, key_index: usize) -> Bytes {
        let offset = self.versions[key_index] as usize;
        self.random_bytes.slice(offset..offset + 1536 + offset % 1024)
    }

    fn choose_key(&mut self, skew: f64) -> usize {
        let player_count = (self.versions.len() / ITEMS_PER_PLAYER) as f64;
        let rank = (1.0 + self.rng.f64() * ((player_count + 1.0).powf(1.0 - skew) - 1.0)).powf(1.0 / (1.0 - skew));
        ((rank as usize - 1) * ITEMS_PER_PLAYER + self.rng.usize(..ITEMS_PER_PLAYER)).min(self.versions.len() - 1)
    }

    /// Logs and stores one item. Every fourth write also stores a small record that expires by range deletion.
    fn write_item(&mut self, key_index: usize) {
        self.versions[key_index] = self.rng.u32(..self.random_bytes.len() as u32 - 4096);
        let (space, key) = locate_key(key_index);
        let value = self.get_expected_value(key_index);
        self.storage.append_record(|output| [&key[..], &value].iter().for_each(|part| output.extend_from_slice(part)));
        self.write_count += 1;
        let encode_count = |count: u64| Key::copy_from_slice(&count.to_be_bytes());
        if self.write_count.is_multiple_of(4) {
            self.storage.insert_new(SpaceId(space.0 + 1), &encode_count(self.write_count), &value[..64]);
        }
        if self.write_count.is_multiple_of(4096) {
            let end = encode_count(self.write_count.saturating_sub(RECORD_LIFETIME));
            self.storage.delete_range(SpaceId(space.0 + 1), &KeyRange { start: Key::EMPTY, end });
        }
        self.storage.put(space, &key, &value);
    }

    fn read_items(&mut self, skew: f64, read_count: u64) {
        let start = Instant::now();
        for _ in 0..read_count {
            let key_index = self.choose_key(skew);
            let (space, key) = locate_key(key_index);
            assert_eq!(self.storage.get(space, &key), Some(self.get_expected_value(key_index)));
        }
        self.get_time += start.elapsed();
        let start = Instant::now();
        for _ in 0..(read_count + self.rng.u64(..67)) / 67 {
            let first_index = self.choose_key(skew) / ITEMS_PER_PLAYER * ITEMS_PER_PLAYER;
            let (space, key) = locate_key(first_index);
            let indexes = first_index..self.versions.len().min(first_index + ITEMS_PER_PLAYER);
            let expected_values: Vec<Bytes> = indexes.map(|index| self.get_expected_value(index)).collect();
            let mut expected_values = expected_values.iter();
            let range = KeyRange::from_prefix(&key[..key.len() - 8]);
            self.storage.scan(space, &range, Direction::Forward, &mut |_, value| {
                assert_eq!(Some(value), expected_values.next().map(|value| &value[..]));
                true
            });
            assert_eq!(expected_values.next(), None);
        }
        self.scan_time += start.elapsed();
    }

    /// Returns the CPU microseconds for each key of batched point reads of the engine, and for each player's range.
    fn measure_cold_reads(&mut self, read_count: usize) -> (f64, f64) {
        let checkpoint_count = self.storage.get_statistics().checkpoint_count;
        self.storage.request_checkpoint();
        while self.storage.get_statistics().checkpoint_count == checkpoint_count {
            self.wait_for_compaction();
        }
        let start_seconds = get_cpu_seconds(ClockId::ThreadCPUTime);
        for _ in 0..read_count / COLD_BATCH_KEY_COUNT {
            let key_indexes = [(); COLD_BATCH_KEY_COUNT].map(|()| self.rng.usize(..self.versions.len()));
            let keys = key_indexes.map(locate_key);
            let values = self.engine.get_values(&keys.each_ref().map(|(space, key)| (*space, &key[..])));
            assert!(values.into_iter().eq(key_indexes.map(|index| Ok(Some(self.get_expected_value(index))))));
        }
        let middle_seconds = get_cpu_seconds(ClockId::ThreadCPUTime);
        let range_count = read_count / 20;
        for _ in 0..range_count {
            let first_index = self.rng.usize(..self.versions.len() / ITEMS_PER_PLAYER) * ITEMS_PER_PLAYER;
            let (space, key) = locate_key(first_index);
            let range = KeyRange::from_prefix(&key[..key.len() - 8]);
            let mut key_indexes = first_index..first_index + ITEMS_PER_PLAYER;
            let mut visit = |_: &[u8], value: &[u8]| {
                assert_eq!(value.len(), self.get_expected_value(key_indexes.next().unwrap()).len());
                true
            };
            let size = ReadAhead { max_bytes: 1 << 20, may_pause: false };
            if self.engine.read_range(space, &range, size, &mut visit).is_none() {
                self.engine.scan_step(space, &range, Direction::Forward, 1 << 20, &mut visit).unwrap();
            }
            assert!(key_indexes.is_empty());
        }
        let range_seconds = get_cpu_seconds(ClockId::ThreadCPUTime) - middle_seconds;
        ((middle_seconds - start_seconds) * 1e6 / read_count as f64, range_seconds * 1e6 / range_count as f64)
    }

    fn finish_turn(&mut self) {
        self.events.try_iter().for_each(|event| self.storage.handle_event(event));
        if self.last_tick.elapsed() > Duration::from_millis(100) {
            self.last_tick = Instant::now();
            self.storage.handle_tick();
        }
        if self.storage.needs_checkpoint() {
            self.storage.begin_checkpoint(Bytes::new());
        }
        self.storage.take_log_job().into_iter().for_each(|job| self.log_jobs.send(job).unwrap());
        self.storage.take_checkpoint_job().into_iter().for_each(|job| self.checkpoint_jobs.send(job).unwrap());
        assert_eq!(self.storage.get_failure(), None);
    }

    fn wait_for_backlog(&mut self) {
        while self.storage.get_health().is_backlogged {
            thread::sleep(Duration::from_millis(1));
            self.finish_turn();
        }
    }

    /// Returns once the process has been almost idle for half a second.
    fn wait_for_compaction(&mut self) {
        loop {
            let cpu_seconds = get_cpu_seconds(ClockId::ProcessCPUTime);
            self.finish_turn();
            thread::sleep(Duration::from_millis(500));
            if get_cpu_seconds(ClockId::ProcessCPUTime) - cpu_seconds < 0.005 {
                return;
            }
        }
    }
}

fn open_node(arguments: &Arguments) -> Node {
    fs::create_dir(&arguments.data_directory).expect("data_directory must not exist");
    let budget_bytes = arguments.memory_mib << 20;
    let runtime_directory = coppicedb_disk::get_default_runtime_directory();
    let disk = coppicedb_disk::open_disk(
        &arguments.data_directory,
        &runtime_directory,
        budget_bytes,
        if arguments.direct_io { TableIo::Direct } else { TableIo::Buffered },
        Default::default(),
    )
    .unwrap();
    let engine = Arc::clone(&disk.engine);
    let mut config = StorageConfig::from_memory_budget(budget_bytes);
    config.cache_bytes = arguments.cache_mib.map_or(config.cache_bytes, |mib| mib << 20);
    let Opened { mut storage, mut log_worker, mut checkpoint_worker, .. } = Storage::open(disk, config).unwrap();
    storage.enable_marker();
    let (event_sender, events) = channel();
    let mut rng = fastrand::Rng::new();
    Node {
        storage,
        engine,
        log_jobs: spawn_worker("log", event_sender.clone(), move |job| log_worker.run(job)),
        checkpoint_jobs: spawn_worker("checkpoint", event_sender, move |job| checkpoint_worker.run(job)),
        events,
        last_tick: Instant::now(),
        versions: vec![0; arguments.key_count],
        random_bytes: (0..4 << 20).map(|_| rng.u8(..)).collect(),
        rng,
        write_count: 0,
        get_time: Duration::ZERO,
        scan_time: Duration::ZERO,
    }
}

fn main() {
    let arguments = Arguments::parse();
    let mut node = open_node(&arguments);
    let mut key_indexes: Vec<usize> = (0..arguments.key_count).collect();
    node.rng.shuffle(&mut key_indexes);
    for chunk in key_indexes.chunks(1024) {
        chunk.iter().for_each(|key_index| node.write_item(*key_index));
        node.finish_turn();
        node.wait_for_backlog();
    }
    node.wait_for_compaction();

    let read_totals = || {
        let [total, core] = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime].map(|clock| get_cpu_seconds(clock) * 1e6);
        let [log, checkpoint] = ["log", "checkpoint"].map(|name| read_thread_cpu_seconds(name) * 1e6);
        let [written_bytes, read_bytes] = ["write_bytes:", "read_bytes:"].map(|name| read_process_counter("io", name));
        [total, core, log, checkpoint, written_bytes, read_bytes]
    };
    let background_before = node.storage.get_statistics().background;
    let start = Instant::now();
    let totals_before = read_totals();
    let mut turn_times = Vec::new();
    let mut max_turn_cpu_seconds = 0f64;
    for write_index in (0..arguments.write_count).step_by(WRITES_PER_TURN as usize) {
        let due_time = Duration::from_secs_f64(write_index as f64 / arguments.writes_per_second as f64);
        thread::sleep(due_time.saturating_sub(start.elapsed()));
        let turn_start = Instant::now();
        let turn_start_cpu_seconds = get_cpu_seconds(ClockId::ThreadCPUTime);
        node.read_items(arguments.skew, arguments.reads_per_write * WRITES_PER_TURN);
        for _ in 0..WRITES_PER_TURN {
            let key_index = node.choose_key(arguments.skew);
            node.write_item(key_index);
        }
        node.finish_turn();
        turn_times.push(turn_start.elapsed());
        max_turn_cpu_seconds =
            max_turn_cpu_seconds.max(get_cpu_seconds(ClockId::ThreadCPUTime) - turn_start_cpu_seconds);
        node.wait_for_backlog();
    }
    let rate = arguments.write_count as f64 / start.elapsed().as_secs_f64();
    node.wait_for_compaction();

    let totals = read_totals();
    let [cpu_us, core_us, log_us, checkpoint_us, written_bytes, read_bytes] =
        std::array::from_fn(|index| (totals[index] - totals_before[index]) / arguments.write_count as f64);
    let statistics = node.storage.get_statistics();
    let divide_us = |time: Duration, count: u64| time.checked_div(count as u32).unwrap_or_default().as_secs_f64() * 1e6;
    turn_times.sort();
    println!(
        "writes_per_s={rate:.0} cpu_us={cpu_us:.1} core_us={core_us:.1} written_bytes={written_bytes:.0} \
         read_bytes={read_bytes:.0} turn_p999={:.1?} turn_max={:.1?} turn_max_cpu={:.1?} get_us={:.1} \
         scan_us={:.0} engine_reads={:.0}% disk_mib={} peak_rss_mib={:.0}",
        turn_times[turn_times.len() * 999 / 1000],
        turn_times[turn_times.len() - 1],
        Duration::from_secs_f64(max_turn_cpu_seconds),
        divide_us(node.get_time, statistics.get_count),
        divide_us(node.scan_time, statistics.scan_count),
        statistics.engine_read_count as f64 * 100.0 / statistics.get_count.max(1) as f64,
        statistics.used_disk_bytes >> 20,
        read_process_counter("status", "VmHWM:") / 1024.0,
    );
    // All threads other than these three merge, apart from the scrubber.
    let merge_us = cpu_us - core_us - log_us - checkpoint_us;
    let [checkpoint_kb, merge_kb] = [
        statistics.background.checkpoint_written_bytes - background_before.checkpoint_written_bytes,
        statistics.background.compaction_written_bytes - background_before.compaction_written_bytes,
    ]
    .map(|size_bytes| size_bytes as f64 / 1e3 / arguments.write_count as f64);
    let (cold_get_us, cold_range_us) = node.measure_cold_reads(arguments.cold_read_count);
    println!(
        "checkpoint_us={checkpoint_us:.2} checkpoint_us_per_kb={:.2} merge_us={merge_us:.2} merge_us_per_kb={:.2} \
         merge_kb={merge_kb:.2} sorted_runs={} cold_get_us={cold_get_us:.1} cold_range_us={cold_range_us:.0}",
        checkpoint_us / checkpoint_kb,
        merge_us / merge_kb,
        statistics.background.sorted_run_count,
    );
    // The workers close the engine once their job channels close, and then close the event channel.
    drop((node.storage, node.engine, node.log_jobs, node.checkpoint_jobs));
    node.events.into_iter().for_each(drop);
    fs::remove_dir_all(&arguments.data_directory).unwrap();
}
