//! Runs one [`Job`] in RocksDB, on the calling thread.

use std::cell::RefCell;
use std::ffi::CString;
use std::{ptr, slice};

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, DB, Options};

use super::boundaries::Boundaries;
use super::policy::{Job, JobKind};
use crate::status::take_status;

type IsSeparated = unsafe extern "C" fn(*const u8, usize, *const u8, usize) -> bool;

unsafe extern "C" {
    fn coppicedb_set_partitioner(options: *mut ffi::rocksdb_options_t, is_separated: IsSeparated);
}

thread_local! {
    /// Those of the job that this thread runs.
    static BOUNDARIES: RefCell<Boundaries> = RefCell::default();
}

/// Makes the files that [`run_job`] writes end at its boundaries.
pub(crate) fn set_partitioner(options: &mut Options) {
    unsafe extern "C" fn is_separated(
        previous: *const u8,
        previous_bytes: usize,
        key: *const u8,
        key_bytes: usize,
    ) -> bool {
        let (previous, key) =
            unsafe { (slice::from_raw_parts(previous, previous_bytes), slice::from_raw_parts(key, key_bytes)) };
        BOUNDARIES.with_borrow(|boundaries| boundaries.is_separated(previous, key))
    }
    // SAFETY: `options` is borrowed exclusively, and the adapter passes valid slices to `is_separated`.
    unsafe { coppicedb_set_partitioner(options.as_raw_ptr(), is_separated) };
}

/// The error is RocksDB's status as text.
pub(super) fn run_job(database: &DB, job: &Job, boundaries: Boundaries, max_file_bytes: u64) -> Result<(), String> {
    BOUNDARIES.set(boundaries);
    let build_name = |number| CString::new(format!("/{number:06}.sst")).expect("a number has no null byte");
    let names: Vec<_> = job.file_numbers.iter().map(build_name).collect();
    let name_pointers: Vec<_> = names.iter().map(|name| name.as_ptr()).collect();
    let mut status = ptr::null_mut();
    // SAFETY: `names` outlives the call, which accepts null for the names of its output.
    unsafe {
        let options = ffi::rocksdb_compaction_options_create();
        ffi::rocksdb_compaction_options_set_output_file_size_limit(options, max_file_bytes);
        ffi::rocksdb_compaction_options_set_allow_trivial_move(options, (job.kind == JobKind::Move).into());
        ffi::rocksdb_compact_files(
            database.as_raw_ptr(),
            options,
            name_pointers.as_ptr(),
            name_pointers.len(),
            job.output_level,
            0,
            ptr::null_mut(),
            ptr::null_mut(),
            ptr::null_mut(),
            &raw mut status,
        );
        ffi::rocksdb_compaction_options_destroy(options);
        take_status(status)
    }
}
