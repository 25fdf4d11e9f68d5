//! The thread that verifies every table file at a paced rate, and a file whose read has failed at once.
//!
//! Invariant: it reads and writes a table only through a hard link of its own. A file with a second name is never
//! reused for another table.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{fs, io};

use coppicedb_storage::DamageId;
use rocksdb::{DB, LiveFile};

use super::adapter::compact_table;
use super::block::{compute_entry_capacity, divide_missing_entries, overwrite_block, recover_keys};
use super::lost_keys::{
    DamagedBlock, build_report, compute_key_budget_bytes, group_blocks, limit_lost_keys, remove_shadowed_keys,
};
use super::metadata_file::{read_block_keys, verify_metadata_file};
use super::table::{DeviceTable, Inspection};
use super::{DamageReports, MetadataQueue, Task, change_table, get_table_name};
use crate::read_confirmation::{evict_cached_pages, is_invalid, is_unreadable};
use crate::tables::TableFiles;

/// The time in which the whole store is verified, unless the minimum rate is faster.
const SCRUB_PERIOD: Duration = Duration::from_secs(24 * 3600);
const MIN_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// The pause after the last file of the store.
const PASS_INTERVAL: Duration = Duration::from_secs(600);
/// The node stops once this many inspections of a file, each after a failed read, have found no damage.
const MAX_CLEAN_INSPECTION_COUNT: u32 = 100;
const LINK_EXTENSION: &str = "scrub";

/// Dropping it stops the thread.
pub(crate) struct Scrubber {
    reports: Arc<DamageReports>,
    thread: Option<JoinHandle<()>>,
}

impl Scrubber {
    /// Reports the lost blocks of the tables `recreated_names` before it returns. In an overlay it also discards them,
    /// since no later process opens that, and a salvage could otherwise read no key in their range.
    pub fn start(
        database: Arc<DB>,
        reports: Arc<DamageReports>,
        table_files: Arc<TableFiles>,
        metadata_queue: Arc<MetadataQueue>,
        checkpoint_bytes: u64,
        recreated_names: &[String],
    ) -> io::Result<Self> {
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
            metadata_queue,
            step_started_at: Instant::now(),
            reported_blocks: BTreeMap::new(),
            clean_inspection_counts: BTreeMap::new(),
            last_number: 0,
            checkpoint_bytes,
            key_budget_bytes: compute_key_budget_bytes(checkpoint_bytes),
            bytes_per_second: MIN_BYTES_PER_SECOND,
            is_stopped: false,
        };
        recreated_names.iter().for_each(|name| worker.inspect_table(name));
        if crate::overlay::is_overlay(&reports.store_directory) {
            worker.discard_blocks(&Vec::from_iter(worker.reported_blocks.keys().copied()));
        }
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

/// The blocks of a report that the owner has yet to discard.
struct ReportedBlocks {
    table_name: String,
    /// See [`DamagedBlock::deleted_key`].
    deleted_keys_by_offset: BTreeMap<u64, Vec<u8>>,
}

struct Worker {
    database: Arc<DB>,
    reports: Arc<DamageReports>,
    table_files: Arc<TableFiles>,
    metadata_queue: Arc<MetadataQueue>,
    /// When the thread last stopped waiting.
    step_started_at: Instant,
    reported_blocks: BTreeMap<DamageId, ReportedBlocks>,
    clean_inspection_counts: BTreeMap<String, u32>,
    /// Numbers both links and damaged ranges.
    last_number: u64,
    checkpoint_bytes: u64,
    /// What is left of it in this pass.
    key_budget_bytes: u64,
    bytes_per_second: f64,
    is_stopped: bool,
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
            self.key_budget_bytes = compute_key_budget_bytes(self.checkpoint_bytes);
        }
    }

    /// Waits until the disk budget and the rate permit another `size_bytes` of reads.
    fn pace_read(&mut self, size_bytes: u64) {
        self.reports.state.lock().scrubbed_bytes += size_bytes;
        self.table_files.pacing.wait_after_scrub_step(size_bytes, self.step_started_at);
        self.run_tasks(Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_second));
    }

    fn run_tasks(&mut self, duration: Duration) {
        let deadline = Instant::now() + duration;
        while !self.is_stopped
            && let Some(task) = self.reports.wait_for_task(deadline)
        {
            match task {
                Task::Stop => self.is_stopped = true,
                Task::DiscardBlocks(ids) => self.discard_blocks(&ids),
                Task::InspectTable(name) => self.inspect_table(&name),
            }
        }
        self.step_started_at = Instant::now();
    }

    fn inspect_table(&mut self, name: &str) {
        if let Some(file) = self.find_live_file(name) {
            self.verify_table(&file, false);
        }
    }

    fn find_live_file(&self, name: &str) -> Option<LiveFile> {
        self.database.live_files().ok()?.into_iter().find(|file| get_table_name(file) == name)
    }

    /// Stops the node. The next start replaces the table with a copy.
    fn fail_store(&mut self, table_name: &str, error: &io::Error) {
        let path = self.reports.store_directory.join(table_name);
        self.reports.report_store_failure(&format!("cannot repair path={} while it is open: {error}", path.display()));
        self.is_stopped = true;
    }

    /// Returns `None` if a compaction has deleted the table, or if the disk is too full for another name.
    fn link_table(&mut self, name: &str) -> Option<TableLink> {
        self.last_number += 1;
        let path = self.reports.store_directory.join(format!("{}.{LINK_EXTENSION}", self.last_number));
        let result = fs::hard_link(self.reports.store_directory.join(name), &path);
        if let Some(error) = result.as_ref().err().filter(|error| error.kind() != io::ErrorKind::NotFound) {
            tracing::warn!(table_name = name, "cannot link a table file to verify it: {error}");
        }
        result.ok().map(|()| TableLink(path))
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
            *self.clean_inspection_counts.entry(name.to_owned()).or_default() += 1;
        }
        match self.verify_blocks(file, &link, is_paced) {
            Ok(()) => {}
            Err(_) if self.is_stopped || self.find_live_file(name).is_none() => {}
            Err(error) if is_invalid(&error) || is_unreadable(&error) => self.fail_store(name, &error),
            Err(error) => tracing::warn!(table_name = name, "cannot verify a table file: {error}"),
        }
        if self.clean_inspection_counts.get(name) >= Some(&MAX_CLEAN_INSPECTION_COUNT) {
            let message = format!("reads of table_name={name} keep failing, although its checksums pass");
            self.reports.report_io_failure(&message);
        }
    }

    /// Replaces a table whose metadata is damaged. RocksDB has all of it but the data blocks in memory.
    fn rewrite_table(&self, name: &str, cause: io::Error) -> io::Result<()> {
        let Some(file) = self.find_live_file(name).filter(|_| is_invalid(&cause) || is_unreadable(&cause)) else {
            return Err(cause);
        };
        tracing::error!(table_name = name, %cause, "the metadata of a table file is damaged; rewriting the file");
        match compact_table(&self.database, name, file.level) {
            Err(message) if super::is_damage(&message) => Err(cause),
            // Any other error is transient, such as a running compaction of the file. The next pass retries.
            _ => Ok(()),
        }
    }

    fn verify_blocks(&mut self, file: &LiveFile, link: &TableLink, is_paced: bool) -> io::Result<()> {
        let name = get_table_name(file);
        let (index, table) = match DeviceTable::open(&link.0).and_then(|table| Ok((table.read_index()?, table))) {
            Ok(parts) => parts,
            Err(error) => return self.rewrite_table(name, error),
        };
        let inspection = table.inspect_blocks(&index, |size_bytes| {
            if is_paced {
                self.pace_read(size_bytes);
            }
            !self.is_stopped
        })?;
        let path = self.reports.store_directory.join(name);
        if inspection.damaged_blocks.is_empty() {
            if is_paced && !verify_metadata_file(&path, table.footer, index.len()) {
                self.metadata_queue.request_file(name);
            }
            self.correct_entry_count(&table, link, &inspection)?;
            // A failure is damage of another input of that compaction, which reports it. The next pass retries.
            table.verify_metadata_blocks().or_else(|error| self.rewrite_table(name, error)).ok();
            return Ok(());
        }
        self.clean_inspection_counts.remove(name);
        let reports = self.reported_blocks.values().filter(|blocks| blocks.table_name == name);
        let reported_offsets: BTreeSet<_> = reports.flat_map(|blocks| blocks.deleted_keys_by_offset.keys()).collect();
        let mut new_blocks = inspection.damaged_blocks.clone();
        new_blocks.retain(|block| !reported_offsets.contains(&block.handle.offset));
        let mut keys_by_offset = read_block_keys(&path, table.footer, &new_blocks);
        let blocks = new_blocks.into_iter().map(|block| {
            let keys = keys_by_offset.remove(&block.handle.offset).or_else(|| recover_keys(&table, &inspection));
            DamagedBlock::new(block, keys)
        });
        self.report_blocks(file, blocks.collect());
        Ok(())
    }

    /// Gives the discarded blocks the number of entries that the file lacks. Format version 4 left only one in each.
    fn correct_entry_count(&self, table: &DeviceTable, link: &TableLink, inspection: &Inspection) -> io::Result<()> {
        let mut missing_count = table.properties.entry_count.saturating_sub(inspection.entry_count);
        for (block, entry_count) in &inspection.discarded_blocks {
            let added_count =
                missing_count.min(compute_entry_capacity(block.handle, &block.index_key).saturating_sub(*entry_count));
            if added_count > 0 {
                change_table(&link.0, |output| {
                    overwrite_block((table, output), block.handle, &block.index_key, entry_count + added_count)
                })?;
                missing_count -= added_count;
            }
        }
        Ok(())
    }

    fn report_blocks(&mut self, file: &LiveFile, mut blocks: Vec<DamagedBlock>) {
        remove_shadowed_keys(&self.database, file, self.table_files.table_io, &mut blocks);
        limit_lost_keys(&mut blocks, &mut self.key_budget_bytes);
        for group in group_blocks(&blocks) {
            let table_name = get_table_name(file).to_owned();
            let (offset, block_count) = (group[0].block.handle.offset, group.len());
            tracing::error!(table_name, offset, block_count, "a block of a table file fails its checksum");
            self.last_number += 1;
            let id = DamageId(self.last_number);
            let deleted_keys_by_offset =
                group.iter().map(|damaged| (damaged.block.handle.offset, damaged.deleted_key.clone())).collect();
            self.reported_blocks.insert(id, ReportedBlocks { table_name, deleted_keys_by_offset });
            self.reports.report_range(build_report(id, file, group));
        }
    }

    fn discard_blocks(&mut self, ids: &[DamageId]) {
        let mut blocks_by_table = BTreeMap::<_, BTreeMap<_, _>>::new();
        for blocks in ids.iter().filter_map(|id| self.reported_blocks.remove(id)) {
            blocks_by_table.entry(blocks.table_name).or_default().extend(blocks.deleted_keys_by_offset);
        }
        for (table_name, blocks) in blocks_by_table {
            if let Some(link) = self.link_table(&table_name)
                && let Err(error) = self.overwrite_blocks(&link, &blocks)
            {
                self.fail_store(&table_name, &error);
            }
        }
    }

    /// Reads the file once more, and overwrites the blocks of `deleted_keys_by_offset` that still fail their checksums.
    fn overwrite_blocks(&self, link: &TableLink, deleted_keys_by_offset: &BTreeMap<u64, Vec<u8>>) -> io::Result<()> {
        // A copy of the directory by hard links would lose the block without a record of that in its log.
        if has_foreign_link(&link.0, &self.reports.store_directory)? {
            return Err(io::Error::other("it has a hard link in another directory"));
        }
        let table = DeviceTable::open(&link.0)?;
        let inspection = table.inspect_blocks(&table.read_index()?, |_| true)?;
        let mut blocks = divide_missing_entries(&table, &inspection);
        blocks.retain(|(handle, _)| deleted_keys_by_offset.contains_key(&handle.offset));
        let write_blocks = |output: &fs::File| {
            blocks.iter().try_for_each(|&(handle, entry_count)| {
                let key = &deleted_keys_by_offset[&handle.offset];
                // `correct_entry_count` adds what a small block has no space for to another.
                let entry_count = entry_count.min(compute_entry_capacity(handle, key).max(1));
                overwrite_block((&table, output), handle, key, entry_count)
            })
        };
        if !blocks.is_empty() {
            change_table(&link.0, write_blocks)?;
        }
        // A reader can have cached the wrong bytes of a block that passes now.
        evict_cached_pages(&link.0)
    }
}

/// Returns whether the file `path` has a name outside `directory`.
fn has_foreign_link(path: &Path, directory: &Path) -> io::Result<bool> {
    let inode = path.metadata()?.ino();
    let is_link = |entry: &fs::DirEntry| entry.metadata().is_ok_and(|metadata| metadata.ino() == inode);
    let local_count = fs::read_dir(directory)?.flatten().filter(is_link).count();
    Ok(path.metadata()?.nlink() > local_count as u64)
}
