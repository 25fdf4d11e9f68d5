//! The thread that verifies every table file at a paced rate, and a file whose read has failed at once.
//!
//! Invariant: it reads and writes a table only through a hard link of its own. A file with a second name is never
//! reused for another table.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use coppicedb_model::Key;
use coppicedb_storage::{DamageId, DamagedRange, SpaceId};
use rocksdb::{DB, LiveFile};

use super::adapter::{TableCursor, compact_table};
use super::block::DamagedBlock;
use super::{DamageReports, Task};
use crate::tables::TableFiles;

/// The time in which the whole store is verified, unless the minimum rate is faster.
const SCRUB_PERIOD: Duration = Duration::from_secs(24 * 3600);
const MIN_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// The pause after the last file of the store.
const PASS_INTERVAL: Duration = Duration::from_secs(600);
/// The bytes between two pauses.
const STEP_BYTES: usize = 256 << 10;
/// With more damaged blocks in one file, the store is replaced as a whole.
const MAX_DAMAGED_BLOCKS_PER_FILE: usize = 256;
const LINK_EXTENSION: &str = "scrub";

/// Dropping it stops the thread.
pub(crate) struct Scrubber {
    reports: Arc<DamageReports>,
    thread: Option<JoinHandle<()>>,
}

impl Scrubber {
    pub fn start(database: Arc<DB>, reports: Arc<DamageReports>, table_files: Arc<TableFiles>) -> io::Result<Self> {
        for entry in fs::read_dir(&reports.store_directory)? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == LINK_EXTENSION) {
                fs::remove_file(path)?;
            }
        }
        let mut worker = Worker {
            database,
            reports: Arc::clone(&reports),
            table_files,
            step_started_at: Instant::now(),
            reported_blocks: BTreeMap::new(),
            last_number: 0,
            bytes_per_second: MIN_BYTES_PER_SECOND,
            is_stopped: false,
        };
        let thread = thread::Builder::new().name("scrub".into()).spawn(move || worker.run_passes())?;
        Ok(Self { reports, thread: Some(thread) })
    }
}

impl Drop for Scrubber {
    fn drop(&mut self) {
        self.reports.add_task(|state| state.is_stopped = true);
        if let Some(thread) = self.thread.take() {
            thread.join().ok();
        }
    }
}

/// A second name of a table file, until it is dropped.
struct TableLink(PathBuf);

impl Drop for TableLink {
    fn drop(&mut self) {
        fs::remove_file(&self.0).ok();
    }
}

/// A block whose range the owner has yet to discard.
struct ReportedBlock {
    table_name: String,
    block: DamagedBlock,
    index_key: Vec<u8>,
}

struct Worker {
    database: Arc<DB>,
    reports: Arc<DamageReports>,
    table_files: Arc<TableFiles>,
    /// When the thread last stopped waiting.
    step_started_at: Instant,
    reported_blocks: BTreeMap<DamageId, ReportedBlock>,
    /// Numbers both links and damaged ranges.
    last_number: u64,
    bytes_per_second: f64,
    is_stopped: bool,
}

fn get_table_name(file: &LiveFile) -> &str {
    file.name.trim_start_matches('/')
}

/// Returns the lowest space and key that encode to at least `bound`.
fn decode_bound(bound: &[u8]) -> (SpaceId, Key) {
    let (prefix, key) = bound.split_at(bound.len().min(size_of::<SpaceId>()));
    let mut space = [0; size_of::<SpaceId>()];
    space[..prefix.len()].copy_from_slice(prefix);
    (SpaceId(u64::from_be_bytes(space)), Key::copy_from_slice(key))
}

/// Returns whether the status text `message` of a read is about the data, and not a lack of resources.
pub(crate) fn is_damage(message: &str) -> bool {
    message.starts_with("Corruption") || (message.contains("Input/output error") && message.contains("read"))
}

/// Makes the next reads of `path` see what the device holds.
fn evict_cached_pages(path: &Path) -> io::Result<()> {
    Ok(rustix::fs::fadvise(fs::File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?)
}

impl Worker {
    fn run_passes(&mut self) {
        while !self.is_stopped {
            let mut files = self.database.live_files().unwrap_or_default();
            // In a random order, a node that restarts more often than `SCRUB_PERIOD` still reaches every file.
            fastrand::shuffle(&mut files);
            let total_bytes: usize = files.iter().map(|file| file.size).sum();
            self.bytes_per_second = (total_bytes as f64 / SCRUB_PERIOD.as_secs_f64()).max(MIN_BYTES_PER_SECOND);
            for file in &files {
                self.verify_table(file, true);
            }
            self.run_tasks(PASS_INTERVAL);
        }
    }

    /// Waits until the disk budget and the rate permit another `size_bytes` of reads.
    fn pace_read(&mut self, size_bytes: usize) {
        self.reports.state.lock().scrubbed_bytes += size_bytes as u64;
        self.table_files.pacing.wait_after_deferrable_step(self.step_started_at);
        self.run_tasks(Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_second));
    }

    fn run_tasks(&mut self, duration: Duration) {
        let deadline = Instant::now() + duration;
        while !self.is_stopped
            && let Some(task) = self.reports.wait_for_task(deadline)
        {
            match task {
                Task::Stop => self.is_stopped = true,
                Task::DiscardBlock(id) => {
                    if let Err(error) = self.discard_block(id) {
                        self.fail_store(&format!("cannot overwrite a damaged block: {error}"));
                    }
                }
                Task::InspectTable(name) => {
                    if let Some(file) = self.find_live_file(&name) {
                        self.verify_table(&file, false);
                    }
                }
            }
        }
        self.step_started_at = Instant::now();
    }

    fn find_live_file(&self, name: &str) -> Option<LiveFile> {
        self.database.live_files().ok()?.into_iter().find(|file| get_table_name(file) == name)
    }

    fn fail_store(&mut self, message: &str) {
        self.reports.report_store_failure(message);
        self.is_stopped = true;
    }

    /// Returns `None` if a compaction has deleted the table, or if the disk is too full for another name.
    fn link_table(&mut self, name: &str) -> Option<TableLink> {
        self.last_number += 1;
        let path = self.reports.store_directory.join(format!("{}.{LINK_EXTENSION}", self.last_number));
        fs::hard_link(self.reports.store_directory.join(name), &path).ok().map(|()| TableLink(path))
    }

    fn verify_table(&mut self, file: &LiveFile, is_paced: bool) {
        let name = get_table_name(file);
        if self.is_stopped {
            return;
        }
        let Some(link) = self.link_table(name) else { return };
        if !is_paced {
            // The damage can be in the page cache alone.
            evict_cached_pages(&link.0).ok();
        }
        let result = match TableCursor::open(&link.0, true) {
            Ok(cursor) => self.verify_blocks(file, &link, cursor, is_paced),
            Err(message) if is_damage(&message) => self.rewrite_table(name, &message),
            Err(message) => Err(message),
        };
        match result {
            Ok(()) => {}
            Err(message) if is_damage(&message) && self.find_live_file(name).is_some() => self.fail_store(&message),
            Err(message) => tracing::warn!(table_name = name, "cannot verify a table file: {message}"),
        }
    }

    /// Replaces a table that the next start could not open. RocksDB has all of it but the data blocks in memory.
    fn rewrite_table(&self, name: &str, cause: &str) -> Result<(), String> {
        let Some(file) = self.find_live_file(name) else { return Ok(()) };
        tracing::error!(cause, "the index or the footer of a table file is damaged; rewriting the file");
        // Any other error is transient, such as a running compaction of the file. The next pass retries.
        compact_table(&self.database, name, file.level)
            .or_else(|message| if message.starts_with("Corruption") { Err(message) } else { Ok(()) })
    }

    fn verify_blocks(
        &mut self,
        file: &LiveFile,
        link: &TableLink,
        mut cursor: TableCursor,
        is_paced: bool,
    ) -> Result<(), String> {
        let mut lower_bound = file.start_key.clone().unwrap_or_default();
        let mut step_bytes = 0;
        for _ in 0..=MAX_DAMAGED_BLOCKS_PER_FILE {
            let result = cursor.scan_entries(&lower_bound.clone(), |(key, value_bytes)| {
                key.clone_into(&mut lower_bound);
                step_bytes += key.len() + value_bytes;
                if is_paced && step_bytes >= STEP_BYTES {
                    self.pace_read(std::mem::take(&mut step_bytes));
                }
                !self.is_stopped
            });
            let Err(message) = result else {
                if is_paced {
                    self.pace_read(step_bytes);
                }
                return Ok(());
            };
            let Some(block) = DamagedBlock::parse_error(&message) else { return Err(message) };
            let index_key = block.find_index_key(&mut TableCursor::open(&link.0, false)?, &lower_bound);
            let upper_bound = [&index_key[..], &[0]].concat();
            let table_name = get_table_name(file).to_owned();
            self.report_block(ReportedBlock { table_name, block, index_key }, &lower_bound, &upper_bound);
            lower_bound = upper_bound;
        }
        Err(format!("table_name={} has over {MAX_DAMAGED_BLOCKS_PER_FILE} damaged blocks", get_table_name(file)))
    }

    fn report_block(&mut self, reported: ReportedBlock, start: &[u8], end: &[u8]) {
        let ReportedBlock { table_name, block, .. } = &reported;
        if self.reported_blocks.values().any(|other| (&other.table_name, &other.block) == (table_name, block)) {
            return;
        }
        tracing::error!(table_name, offset = block.offset, "a block of a table file fails its checksum");
        self.last_number += 1;
        let id = DamageId(self.last_number);
        self.reported_blocks.insert(id, reported);
        self.reports.report_range(DamagedRange { id, start: decode_bound(start), end: decode_bound(end) });
    }

    fn discard_block(&mut self, id: DamageId) -> io::Result<()> {
        let Some(ReportedBlock { table_name, block, index_key }) = self.reported_blocks.remove(&id) else {
            return Ok(());
        };
        let Some(link) = self.link_table(&table_name) else { return Ok(()) };
        // A copy of the directory by hard links would lose the block without a record of that in its log.
        if has_foreign_link(&link.0, &self.reports.store_directory)? {
            return Err(io::Error::other(format!("table_name={table_name} has a hard link in another directory")));
        }
        evict_cached_pages(&link.0)?;
        block.overwrite_block(&link.0, &index_key)
    }
}

/// Returns whether the file `path` has a name outside `directory`.
fn has_foreign_link(path: &Path, directory: &Path) -> io::Result<bool> {
    let inode = path.metadata()?.ino();
    let is_link = |entry: &fs::DirEntry| entry.metadata().is_ok_and(|metadata| metadata.ino() == inode);
    let local_count = fs::read_dir(directory)?.flatten().filter(is_link).count();
    Ok(path.metadata()?.nlink() > local_count as u64)
}
