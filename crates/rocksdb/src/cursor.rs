//! An iterator whose moves do a limited amount of work, and which tells how far an interrupted move came.
//!
//! One move of a plain iterator passes any number of deleted keys. The `rocksdb` crate can limit that number, but hides
//! the key at which the iterator stopped, so this module uses the C interface.

use std::ffi::c_void;
use std::sync::Arc;
use std::{ptr, slice};

use coppicedb_model::Direction;
use librocksdb_sys as ffi;
use rocksdb::perf::{PerfContext, PerfMetric};
use rocksdb::{AsRawPtr, DB};

use crate::options::find_shared_prefix;
use crate::status::take_status;
use crate::tables::limit_reads;

/// Reading this many bytes of a table file counts as much work as passing one key.
const READ_BYTES_PER_WORK_UNIT: usize = 2 << 10;

unsafe extern "C" {
    fn coppicedb_read_stop_key(
        iterator: *mut ffi::rocksdb_iterator_t,
        output: *mut c_void,
        receive_key: unsafe extern "C" fn(*mut c_void, *const u8, usize),
    );
}

/// A state of the database that no later checkpoint affects.
pub(crate) struct Snapshot {
    database: Arc<DB>,
    snapshot: *const ffi::rocksdb_snapshot_t,
}

// SAFETY: RocksDB's snapshots are immutable, and any thread can release one.
unsafe impl Send for Snapshot {}
unsafe impl Sync for Snapshot {}

impl Snapshot {
    pub fn create(database: Arc<DB>) -> Self {
        // SAFETY: the result keeps `database` open.
        Self { snapshot: unsafe { ffi::rocksdb_create_snapshot(database.as_raw_ptr()) }, database }
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        // SAFETY: a cursor borrows its snapshot, so none uses this one any more.
        unsafe { ffi::rocksdb_release_snapshot(self.database.as_raw_ptr(), self.snapshot) };
    }
}

/// What a [`Cursor`] reads.
#[derive(Clone, Copy)]
pub(crate) struct CursorScope<'a> {
    pub database: &'a DB,
    pub snapshot: Option<&'a Snapshot>,
    /// Inclusive.
    pub start: &'a [u8],
    /// Exclusive.
    pub end: &'a [u8],
    pub direction: Direction,
}

/// Why a cursor has no entry.
pub(crate) enum Stop {
    /// The range has no further entry.
    End,
    /// The work limit was reached. No entry lies between the last one and this key, which can itself be an entry.
    Interrupted(Vec<u8>),
    /// RocksDB's status.
    Failed(String),
}

pub(crate) struct Cursor<'a> {
    scope: CursorScope<'a>,
    /// Holds the slices of the bounds, to which `iterator` points.
    options: *mut ffi::rocksdb_readoptions_t,
    iterator: *mut ffi::rocksdb_iterator_t,
    perf_context: PerfContext,
    max_work: usize,
    work: usize,
    deleted_key_count: usize,
    has_refused_read: bool,
}

impl<'a> Cursor<'a> {
    /// Returns a cursor at the first entry of `scope`. A move is interrupted after about `max_work` units of work.
    pub fn seek_first_entry(scope: CursorScope<'a>, max_work: usize) -> Self {
        let CursorScope { database, snapshot, start, end, direction } = scope;
        // A forward scan of one hash key skips the files whose filters lack it.
        let uses_filters = find_shared_prefix(start, end).is_some() && direction == Direction::Forward;
        // SAFETY: the cursor borrows everything that `options` points to.
        let (options, iterator) = unsafe {
            let options = ffi::rocksdb_readoptions_create();
            ffi::rocksdb_readoptions_set_prefix_same_as_start(options, uses_filters.into());
            ffi::rocksdb_readoptions_set_iterate_lower_bound(options, start.as_ptr().cast(), start.len());
            ffi::rocksdb_readoptions_set_iterate_upper_bound(options, end.as_ptr().cast(), end.len());
            ffi::rocksdb_readoptions_set_background_purge_on_iterator_cleanup(options, 1);
            ffi::rocksdb_readoptions_set_max_skippable_internal_keys(options, max_work as u64);
            ffi::rocksdb_readoptions_set_snapshot(options, snapshot.map_or(ptr::null(), |snapshot| snapshot.snapshot));
            (options, ffi::rocksdb_create_iterator(database.as_raw_ptr(), options))
        };
        let perf_context = PerfContext::default();
        let mut cursor = Self {
            scope,
            options,
            iterator,
            perf_context,
            max_work,
            work: 0,
            deleted_key_count: 0,
            has_refused_read: false,
        };
        // SAFETY: a seek is valid in every state of an iterator.
        cursor.measure_move(|| match direction {
            Direction::Forward => unsafe { ffi::rocksdb_iter_seek(iterator, start.as_ptr().cast(), start.len()) },
            Direction::Backward => unsafe { ffi::rocksdb_iter_seek_to_last(iterator) },
        });
        cursor
    }

    /// Returns the encoded key and the value.
    pub fn get_entry(&self) -> Option<(&[u8], &[u8])> {
        // SAFETY: the slices of a valid iterator last until it moves, and their pointers are never null.
        self.is_valid().then(|| unsafe {
            let key = ffi::rocksdb_iter_key_slice(self.iterator);
            let value = ffi::rocksdb_iter_value_slice(self.iterator);
            (slice::from_raw_parts(key.data.cast(), key.size), slice::from_raw_parts(value.data.cast(), value.size))
        })
    }

    /// The cursor must have an entry.
    pub fn advance_entry(&mut self) {
        assert!(self.is_valid(), "a stopped cursor cannot advance");
        let iterator = self.iterator;
        let direction = self.scope.direction;
        // SAFETY: the iterator is valid.
        self.measure_move(|| match direction {
            Direction::Forward => unsafe { ffi::rocksdb_iter_next(iterator) },
            Direction::Backward => unsafe { ffi::rocksdb_iter_prev(iterator) },
        });
    }

    /// The cursor must have no entry.
    pub fn get_stop(&self) -> Stop {
        unsafe extern "C" fn receive_key(output: *mut c_void, key: *const u8, size_bytes: usize) {
            unsafe { *output.cast::<Option<Vec<u8>>>() = Some(slice::from_raw_parts(key, size_bytes).to_vec()) };
        }
        let Some(status) = self.read_status() else { return Stop::End };
        if !(status.starts_with("Result incomplete") || (self.has_refused_read && status.starts_with("IO error"))) {
            return Stop::Failed(status);
        }
        let mut key: Option<Vec<u8>> = None;
        // SAFETY: `receive_key` runs during the call, with the address of `key` and a valid slice.
        unsafe { coppicedb_read_stop_key(self.iterator, (&raw mut key).cast(), receive_key) };
        key.map_or(Stop::Failed(status), Stop::Interrupted)
    }

    /// Returns the units of work of all moves so far.
    pub fn get_work(&self) -> usize {
        self.work
    }

    /// Returns the number of deleted keys that all moves so far have passed.
    pub fn get_deleted_key_count(&self) -> usize {
        self.deleted_key_count
    }

    fn is_valid(&self) -> bool {
        // SAFETY: the iterator lives as long as the cursor.
        unsafe { ffi::rocksdb_iter_valid(self.iterator) != 0 }
    }

    fn read_status(&self) -> Option<String> {
        let mut message = ptr::null_mut();
        // SAFETY: RocksDB sets `message` to a string that the caller frees, or leaves it null.
        unsafe {
            ffi::rocksdb_iter_get_error(self.iterator, &raw mut message);
            take_status(message).err()
        }
    }

    fn measure_move(&mut self, move_iterator: impl FnOnce()) {
        let metrics = [PerfMetric::InternalDeleteSkippedCount, PerfMetric::InternalKeySkippedCount];
        let read_counts = || metrics.map(|metric| self.perf_context.metric(metric) as usize);
        let max_read_bytes = self.max_work.saturating_sub(self.work).saturating_mul(READ_BYTES_PER_WORK_UNIT);
        let [old_deleted_count, old_passed_count] = read_counts();
        let reads = limit_reads(max_read_bytes, move_iterator);
        let [deleted_count, passed_count] = read_counts();
        self.has_refused_read = reads.has_refused_read;
        self.deleted_key_count += deleted_count - old_deleted_count;
        self.work += deleted_count - old_deleted_count + passed_count - old_passed_count;
        self.work += reads.read_bytes / READ_BYTES_PER_WORK_UNIT;
    }
}

impl Drop for Cursor<'_> {
    fn drop(&mut self) {
        // SAFETY: the cursor owns both, and the iterator points into the options.
        unsafe {
            ffi::rocksdb_iter_destroy(self.iterator);
            ffi::rocksdb_readoptions_destroy(self.options);
        }
    }
}
