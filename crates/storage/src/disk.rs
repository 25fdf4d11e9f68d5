//! The interfaces to the machine. `coppicedb-disk` implements them for a real disk, [`crate::memory`] in memory.

use std::any::Any;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};

use crate::{DamageId, DamagedRange, EngineImport, Export, ScanExtent, SpaceId, StorageError, Visitor, WriteBuffer};

/// Alignment of the offset, length and memory address of every [`File`] transfer, as direct I/O requires.
pub const BLOCK_BYTES: usize = 4096;

/// Everything that a [`crate::Storage`] persists to.
pub struct Disk {
    /// The directory of log segments.
    pub file_system: Box<dyn FileSystem>,
    /// The checkpointed key-value data.
    pub engine: Arc<dyn Engine>,
    /// The directory of spill files.
    pub spill_directory: Arc<dyn SpillDirectory>,
    /// The restart marker, which must not be on the data disk.
    pub marker: Box<dyn MarkerStore>,
}

/// Capacity of the volume that holds the data directory.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUsage {
    /// Bytes that this process can still allocate.
    pub free_bytes: u64,
    /// Size of the volume.
    pub total_bytes: u64,
}

impl DiskUsage {
    /// Returns the free space below which the volume counts as full, given the configured `reserved_bytes`.
    pub fn limit_reserve(self, reserved_bytes: u64) -> u64 {
        reserved_bytes.min(self.total_bytes / 8)
    }
}

/// A directory of numbered files.
pub trait FileSystem: Send + Sync {
    /// Returns the number and length in bytes of every file.
    fn list_files(&self) -> io::Result<Vec<(u64, u64)>>;
    /// Opens a file, and creates it if it is absent.
    fn open_file(&self, file_number: u64) -> io::Result<Box<dyn File>>;
    /// Likewise for the file that records how far the log was synced. It has no number, and is not listed.
    fn open_position_file(&self) -> io::Result<Box<dyn File>>;
    /// Removes a file if it exists.
    fn remove_file(&self, file_number: u64) -> io::Result<()>;
    /// Removes the damaged store that the current one has replaced, if it was kept.
    fn remove_replaced_store(&self) -> io::Result<()>;
    /// Frees the space that is kept for a log that has no other.
    fn release_reserve(&self) -> io::Result<()>;
    /// Takes that space again if there is ample space. Returns whether there is.
    fn restore_reserve(&self) -> io::Result<bool>;
    /// Makes earlier creations and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns the capacity of the volume. Must not block.
    fn get_usage(&self) -> io::Result<DiskUsage>;
    /// Returns the time that all writes and syncs of files have taken.
    fn get_busy_microseconds(&self) -> u64 {
        0
    }
    /// Returns whether the data from before the conversion of the store still takes space. Must not block.
    fn has_kept_store(&self) -> bool {
        false
    }
    /// Returns a random number that no copy of this disk will ever be given.
    fn generate_nonce(&self) -> u64;
}

/// An open file. Transfers are aligned to [`BLOCK_BYTES`].
pub trait File: Send {
    /// Fills `buffer` from `offset`. Reading past the end is an error. `InvalidData` means that the device works,
    /// but can never read some part of the range.
    fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `data` at `offset`, which is at most the file's length.
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()>;
    /// Makes earlier writes durable.
    fn sync_data(&mut self) -> io::Result<()>;
}

/// A directory of files that are written and read whole; see [`crate::SpillFile`].
pub trait SpillDirectory: Send + Sync {
    /// Returns the id and length in bytes of every file.
    fn list_spill_files(&self) -> io::Result<Vec<(u64, u64)>>;
    /// Creates a file and syncs its `contents`. An error can leave a part of them.
    fn write_spill_file(&self, file_id: u64, contents: &[u8]) -> io::Result<()>;
    /// Returns the contents of a file.
    fn read_spill_file(&self, file_id: u64) -> io::Result<Vec<u8>>;
    /// Removes a file if it exists.
    fn remove_spill_file(&self, file_id: u64) -> io::Result<()>;
    /// Makes earlier creations durable.
    fn sync_spill_directory(&self) -> io::Result<()>;
}

/// Memory that outlives the process but not a reboot, and that is not restored with the data disk.
pub trait MarkerStore: Send {
    /// Returns the marker that was written for `disk_identity` since the machine booted.
    fn read_marker(&mut self, disk_identity: u64) -> io::Result<Option<Vec<u8>>>;
    /// Replaces the marker of `disk_identity`. Every marker has the same length.
    fn write_marker(&mut self, disk_identity: u64, marker: &[u8]) -> io::Result<()>;
    /// Removes the marker of `disk_identity` if it exists.
    fn remove_marker(&mut self, disk_identity: u64) -> io::Result<()>;
}

/// The outcome of [`EngineReader::scan_step`].
#[derive(Debug, Default)]
pub struct ScanStep {
    /// If the work limit ended the step, the bound between the passed keys and the others; see [`KeyRange::split_at`].
    pub pause_key: Option<Key>,
    /// The units of work that it did.
    pub work: usize,
    /// The number of deleted keys that it passed before its first entry.
    pub leading_deleted_count: usize,
}

/// The size of an [`Engine::read_range`].
#[derive(Clone, Copy, Debug)]
pub struct ReadAhead {
    /// About this many stored bytes are read, overwritten and deleted values included. Without `may_pause`, it can be up
    /// to twice as many. With it, the read also pauses once its decompressed values exceed this size.
    pub max_bytes: usize,
    /// Whether the first part of a larger range is read. Otherwise none of it is.
    pub may_pause: bool,
}

/// The progress of a lookup that never waits for the disk itself; see [`Engine::start_lookup`].
pub enum LookupStep {
    /// The value of the key, in an allocation of its own.
    Finished(Option<Bytes>),
    /// The caller must read a block.
    NeedsBlock(Box<dyn PausedLookup>),
    /// The caller must use [`Engine::get`], which reports any damage.
    MustBlock,
}

/// A lookup that waits for a block. It keeps the block's file from being removed.
pub trait PausedLookup: Send {
    /// Returns a file of the engine's directory, and the offsets of the block in it.
    fn get_block(&self) -> (&dyn Any, Range<u64>);
    /// Continues with the bytes at those offsets.
    fn resume_lookup(self: Box<Self>, block: &[u8]) -> LookupStep;
}

/// Synchronous scans of checkpointed data.
pub trait EngineReader: Send + Sync {
    /// Visits the entries of the non-empty `range` in order, until `visit` returns false or about `max_work` units of
    /// work are done. A step that pauses has passed some part of `range`.
    fn scan_step(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, StorageError>;
    /// Returns a space at or above `start` below which no such space holds a key, or `None` if none does. It can be
    /// one with only deleted keys.
    fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, StorageError>;
}

/// The background work of an engine since it was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BackgroundStatistics {
    /// Bytes that checkpoints have written.
    pub checkpoint_written_bytes: u64,
    /// Bytes that compactions have written.
    pub compaction_written_bytes: u64,
    /// Bytes that compactions have read.
    pub compaction_read_bytes: u64,
    /// Time for which background threads have left the disk to clients.
    pub paused_microseconds: u64,
    /// The most sorted runs that a read now has to consult.
    pub sorted_run_count: u64,
}

/// The condition of an engine's background work.
#[derive(Clone, Debug, Default)]
pub struct EngineStatus {
    /// Disk space that the engine occupies.
    pub used_bytes: u64,
    /// The further space of obsolete files that the engine keeps to overwrite them.
    pub spare_bytes: u64,
    /// Whether compaction is so far behind that writes should be shed.
    pub is_backlogged: bool,
    /// The ticks for which a running or overdue compaction has neither read nor written.
    pub stalled_compaction_tick_count: u32,
    /// Whether compaction is so far behind that bulk writes should wait.
    pub is_near_backlog: bool,
    /// Whether a compaction is running.
    pub is_compacting: bool,
    /// Whether the process can open so few further files that the disk should count as full.
    pub lacks_descriptors: bool,
    /// Whether reads often wait for the disk, so that they should be prefetched.
    pub is_cold: bool,
    /// Memory of the engine's indexes, filters and block cache. It grows with the data.
    pub memory_bytes: u64,
    /// Stored bytes whose checksums were verified in the background.
    pub scrubbed_bytes: u64,
    /// Whether background work exceeds its share of the disk, so that bulk reads should slow down.
    pub is_disk_busy: bool,
    /// The disk space that the deletion of one key is expected to free.
    pub mean_value_bytes: u64,
    /// For the metrics.
    pub background: BackgroundStatistics,
}

/// What an engine needs to pace its background work.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteLoad {
    /// Bytes written to the log since it was opened.
    pub log_bytes: u64,
    /// Prefetches for requests since the storage was opened.
    pub client_prefetch_count: u64,
    /// Whether those prefetches queue for the disk or for a CPU.
    pub are_reads_queueing: bool,
    /// Grows from 0 when a checkpoint begins to 1 when the next one is due. It is 0 while none runs or is awaited.
    pub checkpoint_backlog: f64,
}

/// A sorted store that changes only by whole checkpoints.
pub trait Engine: EngineReader {
    /// Returns the `metadata` of the last checkpoint.
    fn read_metadata(&self) -> Result<Option<Bytes>, StorageError>;
    /// Returns the value of `key`, in an allocation of its own.
    fn get(&self, space: SpaceId, key: &[u8]) -> Result<Option<Bytes>, StorageError>;
    /// Like [`Self::get`] for each of `keys`. An engine can wait for the disk once for all of them.
    fn get_values(&self, keys: &[(SpaceId, &[u8])]) -> Vec<Result<Option<Bytes>, StorageError>> {
        keys.iter().map(|(space, key)| self.get(*space, key)).collect()
    }
    /// Returns false only if [`Self::get`] would return `None`. It does not read the disk.
    fn may_contain(&self, _: SpaceId, _: &[u8]) -> bool {
        true
    }
    /// Like [`Self::get`], but leaves each read of the disk to the caller. No later checkpoint affects the result.
    fn start_lookup(&self, _: SpaceId, _: &[u8]) -> LookupStep {
        LookupStep::MustBlock
    }
    /// Like a forward [`EngineReader::scan_step`] that waits for the disk once, for a visitor that needs all entries.
    /// Returns `None` if the caller must scan instead. Only a read that may not pause can have visited entries by then.
    fn read_range(&self, _: SpaceId, _: &KeyRange, _: ReadAhead, _: &mut Visitor<'_>) -> Option<ScanStep> {
        None
    }
    /// Like [`EngineReader::scan_step`], for a visitor that will stop at about the limits of `extent`. An engine can
    /// wait for the disk once for all of those entries.
    fn scan_extent(
        &self,
        space: SpaceId,
        extent: &ScanExtent,
        max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, StorageError> {
        self.scan_step(space, &extent.range, extent.direction, max_work, visit)
    }
    /// Applies `changes` and stores `metadata`, atomically and durably. Repeating a failed call is harmless.
    fn write_checkpoint(&self, changes: &WriteBuffer, metadata: &[u8]) -> Result<(), StorageError>;
    /// Is called on every tick. Must not block.
    fn report_load(&self, _: WriteLoad) {}
    /// Estimates the disk space of the keys from `start` to `end`. Must not block.
    fn estimate_size_bytes(&self, start: (SpaceId, &[u8]), end: (SpaceId, &[u8])) -> u64;
    /// Like [`Self::estimate_size_bytes`], for rare calls, which may take time in proportion to the keys in memory.
    fn measure_size_bytes(&self, start: (SpaceId, &[u8]), end: (SpaceId, &[u8])) -> u64 {
        self.estimate_size_bytes(start, end)
    }
    /// Durably replaces the metadata of the last checkpoint. Unlike a checkpoint, it ends no report of damage.
    fn replace_metadata(&self, metadata: &[u8]) -> Result<(), StorageError> {
        self.write_checkpoint(&WriteBuffer::default(), metadata)
    }
    /// Returns a reader of `spaces` that no later checkpoint affects.
    fn create_snapshot(self: Arc<Self>, spaces: Range<SpaceId>) -> Box<dyn EngineReader>;
    /// See [`crate::Storage::export_spaces`]. Must not block.
    fn export_spaces(self: Arc<Self>, spaces: Range<SpaceId>) -> Option<Export>;
    /// See [`crate::Storage::begin_import`]. Must not block.
    fn begin_import(self: Arc<Self>, spaces: Range<SpaceId>) -> Box<dyn EngineImport>;
    /// Is called once the log has shown that the last checkpoint is not missing. Until then no stored data is deleted.
    fn confirm_recovery(&self) -> Result<(), StorageError> {
        Ok(())
    }
    /// Returns the ranges that were found damaged since the last call. A failed read soon yields one. Must not block.
    fn take_damaged_ranges(&self) -> Vec<DamagedRange>;
    /// Makes the reads of a damaged range stop failing, durably. They then return arbitrary contents, except for keys
    /// that later checkpoints have written or deleted. Must not block.
    fn discard_damaged_range(&self, id: DamageId);
    /// Returns the condition of background work, or damage that is not confined to a range. Must not block.
    fn get_status(&self) -> Result<EngineStatus, StorageError>;
}
