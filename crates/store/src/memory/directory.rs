//! A [`Directory`] and a [`MetadataCopy`] in memory, which remember what was not synced.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::{DiskUsage, FileSystem, StorageError};
use parking_lot::Mutex;

use crate::directory::{Directory, File, FileName, FileWriter, IoPurpose, MetadataCopy, ReadRequest};

/// The unit that a device writes atomically.
pub const SECTOR_BYTES: usize = 512;

/// The contents of a file, whatever names it has.
#[derive(Clone, Default)]
struct Inode {
    data: Arc<Vec<u8>>,
    /// The durable contents, if they differ from `data`.
    synced_data: Option<Arc<Vec<u8>>>,
    unreadable_offsets: Vec<u64>,
}

impl Inode {
    fn write_data(&mut self, offset: usize, data: &[u8]) {
        self.synced_data.get_or_insert_with(|| Arc::clone(&self.data));
        let contents = Arc::make_mut(&mut self.data);
        contents.resize(contents.len().max(offset + data.len()), 0);
        contents[offset..][..data.len()].copy_from_slice(data);
        self.unreadable_offsets.retain(|other| !(offset..offset + data.len()).contains(&(*other as usize)));
    }

    fn lose_power(&mut self, rng: &mut fastrand::Rng) {
        let Some(synced_data) = self.synced_data.take() else { return };
        let loss_percent = [0, 10, 50, 100][rng.usize(..4)];
        let data = Arc::make_mut(&mut self.data);
        if rng.bool() {
            data.truncate(rng.usize(synced_data.len().min(data.len())..=data.len()));
        }
        for (index, sector) in data.chunks_mut(SECTOR_BYTES).enumerate() {
            if rng.u8(..100) < loss_percent {
                let previous = synced_data.get(index * SECTOR_BYTES..).unwrap_or_default();
                let kept_bytes = previous.len().min(sector.len());
                sector[..kept_bytes].copy_from_slice(&previous[..kept_bytes]);
                sector[kept_bytes..].fill(0);
            }
        }
    }
}

type SharedInode = Arc<Mutex<Inode>>;

/// The contents of a [`MemoryDirectory`] at one moment. The default is an empty directory.
#[derive(Clone, Default)]
pub struct DirectoryImage {
    files: BTreeMap<FileName, Inode>,
    copy: CopyState,
    damaged_tables: BTreeSet<u64>,
}

/// Each step of a [`MetadataCopy`] is atomic and durable.
#[derive(Clone, Default)]
struct CopyState {
    metadata: Option<Bytes>,
    pending_metadata: Option<Bytes>,
}

struct DirectoryState {
    files: BTreeMap<FileName, SharedInode>,
    /// The durable entry of each name that has changed since the last sync of the directory.
    synced_entries: BTreeMap<FileName, Option<SharedInode>>,
    rng: fastrand::Rng,
    /// Has the capacity, and counts `used_bytes` as those of its engine.
    volume: MemoryDisk,
    used_bytes: u64,
    copy: CopyState,
    /// The tables with a file that a fault has changed.
    damaged_tables: BTreeSet<u64>,
    has_corrupted_reads: bool,
    /// The changes and syncs that succeed before all of them fail, and their error.
    fault: Option<(u64, io::ErrorKind)>,
    operation_count: u64,
    /// The next reads that return wrong bytes.
    corrupted_read_count: u64,
}

impl DirectoryState {
    fn set_used_bytes(&mut self, used_bytes: u64) {
        self.used_bytes = used_bytes;
        self.volume.set_engine_bytes(used_bytes);
    }

    fn recount_used_bytes(&mut self) {
        self.set_used_bytes(self.files.values().map(|inode| inode.lock().data.len() as u64).sum());
    }

    fn record_damage(&mut self, name: FileName) {
        if let FileName::Table(number) | FileName::Keys(number) = name {
            self.damaged_tables.insert(number);
        }
        self.recount_used_bytes();
    }

    fn change_copy(&mut self, needs_space: bool, change: impl FnOnce(&mut CopyState)) -> Result<(), StorageError> {
        self.count_operation(needs_space).map_err(|error| StorageError::from_io("cannot copy the metadata", &error))?;
        change(&mut self.copy);
        Ok(())
    }

    fn count_operation(&mut self, needs_space: bool) -> io::Result<()> {
        self.operation_count += 1;
        match &mut self.fault {
            Some((0, kind)) if needs_space || *kind != io::ErrorKind::StorageFull => {
                return Err(io::Error::new(*kind, "injected I/O error"));
            }
            Some((count, _)) => *count = count.saturating_sub(1),
            None => {}
        }
        Ok(())
    }

    fn write_data(&mut self, inode: &SharedInode, offset: usize, data: &[u8]) -> io::Result<()> {
        let added_bytes = (offset + data.len()).saturating_sub(inode.lock().data.len()) as u64;
        self.count_operation(added_bytes > 0)?;
        if added_bytes > 0 && added_bytes > self.volume.get_usage()?.free_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        inode.lock().write_data(offset, data);
        self.set_used_bytes(self.used_bytes + added_bytes);
        Ok(())
    }

    fn sync_file(&mut self, inode: &SharedInode) -> io::Result<()> {
        self.count_operation(false)?;
        inode.lock().synced_data = None;
        Ok(())
    }

    fn set_entry(&mut self, name: FileName, inode: Option<SharedInode>) -> io::Result<Option<SharedInode>> {
        self.count_operation(inode.is_some())?;
        let previous = match inode {
            Some(inode) => self.files.insert(name, inode),
            None => self.files.remove(&name),
        };
        let freed_bytes = previous.as_ref().map_or(0, |inode| inode.lock().data.len() as u64);
        self.set_used_bytes(self.used_bytes - freed_bytes);
        self.synced_entries.entry(name).or_insert_with(|| previous.clone());
        Ok(previous)
    }
}

/// A directory on a volume of its own. A clone is another handle to the same directory.
#[derive(Clone)]
pub struct MemoryDirectory(Arc<Mutex<DirectoryState>>);

impl MemoryDirectory {
    /// Returns an empty directory on a volume of 1 TiB. `seed` decides its nonces and the outcome of its faults.
    pub fn new(seed: u64) -> Self {
        Self::on_volume(seed, MemoryDisk::new(seed))
    }

    /// Returns an empty directory that shares the space of `volume`, whose own engine must stay unused.
    pub(super) fn on_volume(seed: u64, volume: MemoryDisk) -> Self {
        Self(Arc::new(Mutex::new(DirectoryState {
            files: BTreeMap::new(),
            synced_entries: BTreeMap::new(),
            rng: fastrand::Rng::with_seed(seed),
            volume,
            used_bytes: 0,
            copy: CopyState::default(),
            damaged_tables: BTreeSet::new(),
            has_corrupted_reads: false,
            fault: None,
            operation_count: 0,
            corrupted_read_count: 0,
        })))
    }

    /// Makes every change and sync fail with `kind` once `operation_count` more of them have succeeded.
    /// `StorageFull` affects only those that need space.
    pub fn fail_after(&self, operation_count: u64, kind: io::ErrorKind) {
        self.0.lock().fault = Some((operation_count, kind));
    }

    /// Cancels [`Self::fail_after`].
    pub fn stop_failing(&self) {
        self.0.lock().fault = None;
    }

    /// Returns the number of changes and syncs that were attempted.
    pub fn get_operation_count(&self) -> u64 {
        self.0.lock().operation_count
    }

    /// Keeps, drops or tears each unsynced sector, length and name, independently of the others.
    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        for (name, synced_inode) in std::mem::take(&mut state.synced_entries) {
            if state.rng.bool() {
                state.files.remove(&name);
                state.files.extend(synced_inode.map(|inode| (name, inode)));
            }
        }
        state.files.values().for_each(|inode| inode.lock().lose_power(&mut state.rng));
        state.recount_used_bytes();
    }

    /// Sets the size of the volume. Writes that would exceed it fail.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.lock().volume.set_capacity(capacity_bytes);
    }

    /// Returns the total length of the files.
    pub fn sum_used_bytes(&self) -> u64 {
        self.0.lock().used_bytes
    }

    /// Returns a backup of the files.
    pub fn create_image(&self) -> DirectoryImage {
        let state = self.0.lock();
        let files = state.files.iter().map(|(name, inode)| (*name, inode.lock().clone())).collect();
        DirectoryImage { files, copy: state.copy.clone(), damaged_tables: state.damaged_tables.clone() }
    }

    /// Replaces all files.
    pub fn restore_image(&self, image: &DirectoryImage) {
        let mut state = self.0.lock();
        state.files = image.files.iter().map(|(name, inode)| (*name, Arc::new(Mutex::new(inode.clone())))).collect();
        state.synced_entries.clear();
        state.copy = image.copy.clone();
        state.damaged_tables = image.damaged_tables.clone();
        state.recount_used_bytes();
    }

    /// Changes the bytes at `offsets` of the existing file `name`, as far as it has them.
    pub fn corrupt_bytes(&self, name: FileName, offsets: Range<u64>) {
        self.change_inode(name, |inode| {
            let bytes = Arc::make_mut(&mut inode.data).iter_mut().take(offsets.end as usize);
            // Unlike an inversion, a second change of the same byte does not restore it.
            bytes.skip(offsets.start as usize).for_each(|byte| *byte = byte.wrapping_add(1));
        });
    }

    /// Makes every read that includes `offset` of the existing file `name` fail, until that offset is overwritten.
    pub fn make_unreadable(&self, name: FileName, offset: u64) {
        self.change_inode(name, |inode| {
            inode.unreadable_offsets.extend((offset < inode.data.len() as u64).then_some(offset))
        });
    }

    /// Shortens the existing file `name` to at most `size_bytes`.
    pub fn truncate_file(&self, name: FileName, size_bytes: u64) {
        self.change_inode(name, |inode| Arc::make_mut(&mut inode.data).truncate(size_bytes as usize));
    }

    /// Durably removes the name of a file. Its readers keep its contents.
    pub fn lose_file(&self, name: FileName) {
        let mut state = self.0.lock();
        state.files.remove(&name);
        state.synced_entries.remove(&name);
        state.record_damage(name);
    }

    /// Replaces the directory with an empty one, so that a loss of power restores no file whose removal was not synced.
    pub fn lose_all_files(&self) {
        self.restore_image(&DirectoryImage { copy: self.create_image().copy, ..DirectoryImage::default() });
    }

    /// Destroys the [`MetadataCopy`].
    pub fn lose_metadata_copy(&self) {
        self.0.lock().copy = CopyState::default();
    }

    /// Makes the next `read_count` reads return wrong bytes, although the files are intact.
    pub fn corrupt_reads(&self, read_count: u64) {
        let mut state = self.0.lock();
        state.corrupted_read_count = read_count;
        state.has_corrupted_reads = true;
    }

    /// Returns whether a fault has changed a file of the table `table_number`.
    pub(super) fn is_damaged(&self, table_number: u64) -> bool {
        self.0.lock().damaged_tables.contains(&table_number)
    }

    /// Returns whether a fault can have failed a read of the table `table_number`.
    pub(super) fn may_be_damaged(&self, table_number: u64) -> bool {
        self.is_damaged(table_number) || self.0.lock().has_corrupted_reads
    }

    fn change_inode(&self, name: FileName, change: impl FnOnce(&mut Inode)) {
        let mut state = self.0.lock();
        let mut inode = state.files.get(&name).unwrap_or_else(|| panic!("name={name} does not exist")).lock();
        let previous = inode.clone();
        change(&mut inode);
        let has_changed = (&inode.data, &inode.unreadable_offsets) != (&previous.data, &previous.unreadable_offsets);
        drop(inode);
        if has_changed {
            state.record_damage(name);
        }
    }
}

struct MemoryFile {
    inode: SharedInode,
    size_bytes: u64,
}

impl MemoryFile {
    fn open_inode(inode: SharedInode) -> Arc<dyn File> {
        let size_bytes = inode.lock().data.len() as u64;
        Arc::new(Self { inode, size_bytes })
    }

    fn read_data(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let inode = self.inode.lock();
        if inode.unreadable_offsets.iter().any(|other| (offset..offset + buffer.len() as u64).contains(other)) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "injected unreadable sector"));
        }
        let data = inode.data.get(offset as usize..).unwrap_or_default();
        let read_bytes = data.len().min(buffer.len());
        buffer[..read_bytes].copy_from_slice(&data[..read_bytes]);
        Ok(read_bytes)
    }
}

impl File for MemoryFile {
    fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }
}

struct MemoryFileWriter {
    directory: MemoryDirectory,
    inode: SharedInode,
    buffer: Vec<u8>,
}

impl MemoryFileWriter {
    /// Small enough that the tables of tests take several writes.
    const BUFFER_BYTES: usize = 4 * SECTOR_BYTES;

    fn write_buffer(&mut self) -> io::Result<()> {
        let offset = self.inode.lock().data.len();
        self.directory.0.lock().write_data(&self.inode, offset, &self.buffer)?;
        self.buffer.clear();
        Ok(())
    }
}

impl FileWriter for MemoryFileWriter {
    fn append_data(&mut self, data: &[u8]) -> io::Result<()> {
        self.buffer.extend_from_slice(data);
        if self.buffer.len() >= Self::BUFFER_BYTES { self.write_buffer() } else { Ok(()) }
    }

    fn finish_file(mut self: Box<Self>) -> io::Result<Arc<dyn File>> {
        self.write_buffer()?;
        self.directory.0.lock().sync_file(&self.inode)?;
        Ok(MemoryFile::open_inode(self.inode))
    }
}

impl Directory for MemoryDirectory {
    fn list_files(&self) -> io::Result<Vec<FileName>> {
        Ok(self.0.lock().files.keys().copied().collect())
    }

    fn open_file(&self, name: FileName) -> io::Result<Arc<dyn File>> {
        Ok(MemoryFile::open_inode(self.0.lock().files.get(&name).ok_or(io::ErrorKind::NotFound)?.clone()))
    }

    fn create_file(&self, name: FileName, _: u64, _: IoPurpose) -> io::Result<Box<dyn FileWriter>> {
        let inode = SharedInode::default();
        let mut state = self.0.lock();
        state.set_entry(name, Some(Arc::clone(&inode)))?;
        // A start can give the number of a removed table to a new one.
        if let FileName::Table(number) = name {
            state.damaged_tables.remove(&number);
        }
        Ok(Box::new(MemoryFileWriter { directory: self.clone(), inode, buffer: Vec::new() }))
    }

    fn overwrite_file(&self, name: FileName, data: &[u8]) -> io::Result<()> {
        let mut state = self.0.lock();
        if !state.files.contains_key(&name) {
            state.set_entry(name, Some(SharedInode::default()))?;
        }
        let inode = Arc::clone(&state.files[&name]);
        state.write_data(&inode, 0, data)?;
        state.sync_file(&inode)
    }

    fn shrink_file(&self, name: FileName, size_bytes: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation(false)?;
        let inode = Arc::clone(state.files.get(&name).ok_or(io::ErrorKind::NotFound)?);
        Arc::make_mut(&mut inode.lock().data).truncate(size_bytes as usize);
        state.recount_used_bytes();
        Ok(())
    }

    /// Destroys the contents, as the reuse of the file's space does.
    fn remove_file(&self, name: FileName) -> io::Result<()> {
        if let Some(inode) = self.0.lock().set_entry(name, None)? {
            *inode.lock() = Inode::default();
        }
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation(false)?;
        state.synced_entries.clear();
        Ok(())
    }

    fn get_read_alignment(&self) -> usize {
        SECTOR_BYTES
    }

    fn read_batch(&self, requests: &mut [ReadRequest<'_>], _: IoPurpose) {
        for ReadRequest { file, offset, buffer, result } in requests {
            let values = [*offset as usize, buffer.as_ptr().addr(), buffer.len()];
            assert!(values.iter().all(|value| value.is_multiple_of(SECTOR_BYTES)), "unaligned read: {values:?}");
            let file: &MemoryFile = (*file as &dyn Any).downcast_ref().expect("the file is of this directory");
            *result = file.read_data(*offset, buffer);
            let mut state = self.0.lock();
            if state.corrupted_read_count > 0 {
                state.corrupted_read_count -= 1;
                buffer.iter_mut().for_each(|byte| *byte = !*byte);
            }
        }
    }

    fn get_usage(&self) -> io::Result<DiskUsage> {
        self.0.lock().volume.get_usage()
    }

    fn generate_nonce(&self) -> u64 {
        self.0.lock().rng.u64(..)
    }
}

impl MetadataCopy for MemoryDirectory {
    fn read_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        Ok(self.0.lock().copy.metadata.clone())
    }

    fn is_update_pending(&self) -> Result<bool, StorageError> {
        Ok(self.0.lock().copy.pending_metadata.is_some())
    }

    fn begin_update(&self, metadata: &[u8]) -> Result<(), StorageError> {
        self.0.lock().change_copy(true, |copy| copy.pending_metadata = Some(Bytes::copy_from_slice(metadata)))
    }

    fn commit_update(&self) -> Result<(), StorageError> {
        self.0.lock().change_copy(false, |copy| copy.metadata = copy.pending_metadata.take())
    }

    fn restore_copy(&self, metadata: &[u8]) -> Result<(), StorageError> {
        let metadata = Some(Bytes::copy_from_slice(metadata));
        self.0.lock().change_copy(false, |copy| *copy = CopyState { metadata, pending_metadata: None })
    }
}
