//! One store on a directory in memory that counts its reads.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::{AlignedBuffer, DiskUsage, LookupStep, SpaceId, WriteBuffer};
use coppicedb_store::directory::{
    File, FileName, FileWriter, IoPurpose, ReadRequest, TableAllocator, TableId, TableOutput,
};
use coppicedb_store::memory::MemoryDirectory;
use coppicedb_store::merge::{
    MergeConditions, MergeJob, MergePlan, StoreChanges, choose_merge, compute_sample_stride, write_checkpoint_table,
};
use coppicedb_store::read::{BlockCache, get_values, may_contain, scan_step, start_lookup};
use coppicedb_store::table::{Table, TableRecord};
use coppicedb_store::{Directory, StoreConfig, StoreError, StoreLayout};

pub type Entries = Vec<(Key, Bytes)>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadCounts {
    pub batch_count: u64,
    pub read_count: u64,
    pub read_bytes: u64,
}

pub struct CountingDirectory {
    pub memory: MemoryDirectory,
    counts: [AtomicU64; 3],
}

impl CountingDirectory {
    /// Returns the counts since the last call.
    pub fn take_counts(&self) -> ReadCounts {
        let [batch_count, read_count, read_bytes] =
            self.counts.each_ref().map(|count| count.swap(0, Ordering::Relaxed));
        ReadCounts { batch_count, read_count, read_bytes }
    }
}

impl Directory for CountingDirectory {
    fn list_files(&self) -> io::Result<Vec<FileName>> {
        self.memory.list_files()
    }
    fn open_file(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        self.memory.open_file(name)
    }
    fn create_file(&self, name: FileName, expected_bytes: u64, purpose: IoPurpose) -> io::Result<Box<dyn FileWriter>> {
        self.memory.create_file(name, expected_bytes, purpose)
    }
    fn overwrite_file(&self, name: FileName, data: &[u8]) -> io::Result<()> {
        self.memory.overwrite_file(name, data)
    }
    fn shrink_file(&self, name: FileName, size_bytes: u64) -> io::Result<()> {
        self.memory.shrink_file(name, size_bytes)
    }
    fn remove_file(&self, name: FileName) -> io::Result<()> {
        self.memory.remove_file(name)
    }
    fn sync_directory(&self) -> io::Result<()> {
        self.memory.sync_directory()
    }
    fn get_read_alignment(&self) -> usize {
        self.memory.get_read_alignment()
    }
    fn read_batch(&self, requests: &mut [ReadRequest<'_>], purpose: IoPurpose) {
        let read_bytes = requests.iter().map(|request| request.buffer.len()).sum();
        for (count, increment) in self.counts.iter().zip([1, requests.len(), read_bytes]) {
            count.fetch_add(increment as u64, Ordering::Relaxed);
        }
        self.memory.read_batch(requests, purpose);
    }
    fn get_usage(&self) -> io::Result<DiskUsage> {
        self.memory.get_usage()
    }
    fn generate_nonce(&self) -> u64 {
        self.memory.generate_nonce()
    }
}

pub struct Allocator {
    directory: MemoryDirectory,
    table_count: u64,
}

impl TableAllocator for Allocator {
    fn create_table(&mut self, expected_bytes: u64) -> Result<TableOutput, StoreError> {
        self.table_count += 1;
        let id = TableId { number: self.table_count, checksum_seed: self.directory.generate_nonce() };
        let [table_writer, keys_writer] = [FileName::Table(id.number), FileName::Keys(id.number)]
            .map(|name| self.directory.create_file(name, expected_bytes, IoPurpose::Checkpoint).unwrap());
        Ok(TableOutput { id, table_writer, keys_writer })
    }
}

/// The spaces of its write buffers are its columns.
pub struct TestStore {
    pub directory: CountingDirectory,
    pub config: StoreConfig,
    pub layout: StoreLayout,
    pub cache: BlockCache,
    pub conditions: MergeConditions,
    pub allocator: Allocator,
    pub checkpoint_bytes: u64,
    pub merged_bytes: u64,
}

impl TestStore {
    pub fn new(seed: u64, config: StoreConfig) -> Self {
        let memory = MemoryDirectory::new(seed);
        Self {
            allocator: Allocator { directory: memory.clone(), table_count: 0 },
            directory: CountingDirectory { memory, counts: Default::default() },
            config,
            layout: StoreLayout::default(),
            cache: BlockCache::new(0),
            conditions: MergeConditions {
                usage: DiskUsage { free_bytes: 1 << 40, total_bytes: 1 << 40 },
                used_bytes: 1 << 40,
                is_idle: false,
                has_slice_merge: false,
            },
            checkpoint_bytes: 0,
            merged_bytes: 0,
        }
    }

    pub fn write_checkpoint(&mut self, buffer: &WriteBuffer) {
        let dropped_spaces = buffer.get_dropped_spaces().iter().flat_map(|spaces| spaces.start.0..spaces.end.0);
        let changes = StoreChanges {
            dropped_columns: dropped_spaces.map(|space| space as u8).collect(),
            columns: buffer.iterate_spaces().map(|(SpaceId(space), buffer)| (space as u8, buffer)).collect(),
        };
        let stride = compute_sample_stride(buffer);
        let result =
            write_checkpoint_table(&self.directory, &self.layout, &changes, stride, &self.config, &mut self.allocator);
        if let Some(table) = result.unwrap() {
            self.checkpoint_bytes += table.get_size_bytes();
            self.layout.add_checkpoint_table(table);
        }
    }

    pub fn choose_merge(&self) -> Option<MergePlan> {
        choose_merge([(0, &self.layout)].into_iter(), &|_| false, &|_| false, self.conditions, &self.config)
    }

    /// Returns whether the job has finished.
    pub fn run_step(&mut self, job: &mut MergeJob) -> Result<bool, StoreError> {
        let Some(result) = job.run_step(&self.directory, &mut self.allocator)? else { return Ok(false) };
        self.merged_bytes += result.iterate_outputs().map(Table::get_size_bytes).sum::<u64>();
        assert!(result.apply(&mut self.layout));
        Ok(true)
    }

    pub fn run_merge(&mut self, plan: MergePlan) -> Result<(), StoreError> {
        let mut job = MergeJob::new(plan, &self.config);
        while !self.run_step(&mut job)? {}
        Ok(())
    }

    pub fn run_due_merges(&mut self) {
        for _ in 0..10_000 {
            let Some(plan) = self.choose_merge() else { return };
            self.run_merge(plan).unwrap();
        }
        panic!("the merges do not end: next_plan={:?}", self.choose_merge());
    }

    /// No snapshot and no job may exist.
    pub fn remove_unused_files(&self) {
        for name in self.directory.list_files().unwrap() {
            if matches!(name, FileName::Table(number) | FileName::Keys(number) if self.layout.find_table(number).is_none())
            {
                self.directory.remove_file(name).unwrap();
            }
        }
    }

    /// Replaces the layout with one that was encoded as in a manifest, and opened from the files.
    pub fn reopen_tables(&mut self) {
        let records = self.layout.try_map_tables(|table| Ok::<_, ()>(table.get_record().clone())).unwrap();
        let records: StoreLayout<TableRecord> = postcard::from_bytes(&postcard::to_stdvec(&records).unwrap()).unwrap();
        let open_table = |record: &TableRecord| {
            let [table_file, key_file] = [FileName::Table(record.id.number), FileName::Keys(record.id.number)]
                .map(|name| self.directory.open_file(name).ok());
            Table::open(&self.directory, record, table_file, key_file.as_deref())
        };
        self.layout = records.try_map_tables(open_table).unwrap();
    }

    pub fn sum_table_bytes(&self) -> u64 {
        self.layout.iterate_tables().map(Table::get_size_bytes).sum()
    }

    pub fn get_value(&self, column: u8, key: &[u8]) -> Result<Option<Bytes>, StoreError> {
        let result = get_values(&self.directory, &[(&self.layout, column, key)]).remove(0);
        assert_eq!(self.look_up_in_steps(column, key), result.clone().ok(), "column={column}, key={key:?}");
        assert!(result == Ok(None) || may_contain(&self.layout, column, key), "column={column}, key={key:?}");
        result
    }

    /// Returns `None` if the lookup must block, or if a read fails.
    fn look_up_in_steps(&self, column: u8, key: &[u8]) -> Option<Option<Bytes>> {
        let layout = Arc::new(self.layout.clone());
        let mut step = start_lookup(&layout, column, key);
        loop {
            let lookup = match step {
                LookupStep::Finished(value) => return Some(value),
                LookupStep::MustBlock => return None,
                LookupStep::NeedsBlock(lookup) => lookup,
            };
            let (file, offsets) = lookup.get_block();
            let mut files = layout.iterate_tables().filter_map(Table::get_file);
            let file = files.find(|other| std::ptr::addr_eq(Arc::as_ptr(other), file)).unwrap();
            let alignment_bytes = self.directory.get_read_alignment() as u64;
            let offset = offsets.start - offsets.start % alignment_bytes;
            let mut buffer = AlignedBuffer::default();
            let data = buffer.get_blocks((offsets.end.next_multiple_of(alignment_bytes) - offset) as usize);
            let mut requests = [ReadRequest::new(&**file, offset, data)];
            self.directory.memory.read_batch(&mut requests, IoPurpose::Request);
            let [ReadRequest { result, .. }] = requests;
            let block = data[..result.ok()?].get((offsets.start - offset) as usize..(offsets.end - offset) as usize)?;
            step = lookup.resume_lookup(block);
        }
    }

    /// Appends up to `max_count` entries of `range` to `entries`, in steps of `max_work`. Returns the number of steps.
    pub fn scan_range(
        &self,
        (column, range): (u8, &KeyRange),
        direction: Direction,
        (max_work, max_count): (usize, usize),
        entries: &mut Entries,
    ) -> Result<usize, StoreError> {
        let mut unread = range.clone();
        let mut step_count = 0;
        while !unread.is_empty() {
            step_count += 1;
            let first_index = entries.len();
            let mut visit = |key: &[u8], value: &[u8]| {
                entries.push((Key::copy_from_slice(key), Bytes::copy_from_slice(value)));
                entries.len() < max_count
            };
            let step = scan_step(
                &self.directory,
                &self.cache,
                &self.layout,
                (column, &unread),
                direction,
                max_work,
                &mut visit,
            )?;
            let Some(pause_key) = step.pause_key else { break };
            let (passed, remaining) = unread.split_at(&pause_key, direction);
            assert!(
                !passed.is_empty() && passed == passed.intersect(&unread),
                "pause_key={pause_key:?}, unread={unread:?}"
            );
            assert!(entries[first_index..].iter().all(|(key, _)| passed.contains(key)));
            unread = remaining;
        }
        Ok(step_count)
    }
}
