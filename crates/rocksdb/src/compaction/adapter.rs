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

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::thread;

    use super::*;
    use crate::TableIo;
    use crate::compaction::build_layout;
    use crate::damage::{DamageReports, listen_for_corruption};
    use crate::options::create_options;
    use crate::system_call_faults::inject_error;
    use crate::tables::{TableFiles, create_env};

    /// A failing `statfs` stands for free space that never again exceeds RocksDB's reservations for moved files.
    #[test]
    fn test_compaction_runs_after_an_earlier_one_has_found_the_disk_full() {
        let directory = tempfile::tempdir().unwrap();
        let files = TableFiles::open(directory.path(), 1 << 20, 0, TableIo::Buffered, Arc::default()).unwrap();
        let mut options = create_options(1 << 20, TableIo::Buffered);
        options.set_env(&create_env(files, crate::damage::ManifestSource::Original));
        listen_for_corruption(&mut options, Arc::new(DamageReports::new(directory.path().into())));
        let database = DB::open(&options, directory.path()).unwrap();
        database.put("key", "value").unwrap();
        database.flush().unwrap();
        let file_numbers = vec![build_layout(database.live_files().unwrap(), &mut Vec::new()).get_files()[0].number];
        let job = Job { kind: JobKind::Merge, file_numbers, output_level: 2, max_output_bytes: 0 };
        let run_failing_job = |call_numbers: &[libc::c_long]| {
            let run_thread = || {
                call_numbers.iter().for_each(|&call_number| inject_error(call_number, libc::ENOSPC));
                run_job(&database, &job, Boundaries::default(), 1 << 20)
            };
            thread::scope(|scope| scope.spawn(run_thread).join().unwrap())
        };
        let status = run_failing_job(&[libc::SYS_statfs, libc::SYS_pwrite64]).unwrap_err();
        assert!(status.contains("No space left on device"), "status={status}");
        assert_eq!(run_failing_job(&[libc::SYS_statfs]), Ok(()));
        assert_eq!(database.live_files().unwrap()[0].level, 2);
    }
}
