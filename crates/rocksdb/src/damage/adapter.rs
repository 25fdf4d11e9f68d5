//! The Rust side of `adapter.cc`. An error is RocksDB's status text.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::{fs, ptr, slice};

use librocksdb_sys::{rocksdb_options_t, rocksdb_t};
use rocksdb::{AsRawPtr, DB, Options};

use super::DamageReports;
use crate::status::take_status;

unsafe extern "C" {
    fn coppicedb_listen_for_corruption(
        options: *mut rocksdb_options_t,
        context: *const c_void,
        report_error: unsafe extern "C" fn(*const c_void, *const c_char),
        release_context: unsafe extern "C" fn(*const c_void),
    );
    fn coppicedb_compact_table(database: *mut rocksdb_t, name: *const c_char, level: c_int) -> *mut c_char;
    fn coppicedb_open_table(
        path: *const c_char,
        is_direct: bool,
        is_sequential: bool,
        output: &mut *mut c_void,
    ) -> *mut c_char;
    fn coppicedb_move_table_cursor(
        cursor: *mut c_void,
        target: *const u8,
        target_bytes: usize,
        key: &mut *const u8,
        key_bytes: &mut usize,
        value_bytes: &mut usize,
    ) -> *mut c_char;
    fn coppicedb_close_table(cursor: *mut c_void);
}

/// Makes a compaction that reads damaged data pass its error to `reports`, instead of stopping the database.
pub(crate) fn listen_for_corruption(options: &mut Options, reports: Arc<DamageReports>) {
    unsafe extern "C" fn report_error(context: *const c_void, message: *const c_char) {
        let (reports, message) = unsafe { (&*context.cast::<DamageReports>(), CStr::from_ptr(message)) };
        reports.report_error(&message.to_string_lossy());
    }
    unsafe extern "C" fn release_context(context: *const c_void) {
        drop(unsafe { Arc::from_raw(context.cast::<DamageReports>()) });
    }
    let context = Arc::into_raw(reports).cast();
    // SAFETY: the listener owns `context`, and releases it once after its last call.
    unsafe { coppicedb_listen_for_corruption(options.as_raw_ptr(), context, report_error, release_context) }
}

/// Rewrites the table file `name`, which is in `level`.
pub(super) fn compact_table(database: &DB, name: &str, level: i32) -> Result<(), String> {
    let name = CString::new(name).map_err(|error| error.to_string())?;
    // SAFETY: both pointers outlive the call.
    unsafe { take_status(coppicedb_compact_table(database.as_raw_ptr(), name.as_ptr(), level)) }
}

/// A key, and the size of its value.
pub(super) type TableEntry<'a> = (&'a [u8], usize);

/// Iterates over one table file. It reads from the device where the file system has direct I/O.
pub(super) struct TableCursor(*mut c_void);

impl TableCursor {
    /// Reads and verifies the footer, the properties, the range deletions and the index.
    pub fn open(path: &Path, is_sequential: bool) -> Result<Self, String> {
        let is_direct = fs::File::options().read(true).custom_flags(libc::O_DIRECT).open(path).is_ok();
        let path = CString::new(path.as_os_str().as_bytes()).map_err(|error| error.to_string())?;
        let mut cursor = ptr::null_mut();
        // SAFETY: `path` outlives the call, and a successful one sets `cursor`.
        unsafe { take_status(coppicedb_open_table(path.as_ptr(), is_direct, is_sequential, &mut cursor)) }?;
        Ok(Self(cursor))
    }

    /// Visits the entries at or above `start` until `visit` returns false.
    pub fn scan_entries(&mut self, start: &[u8], mut visit: impl FnMut(TableEntry<'_>) -> bool) -> Result<(), String> {
        let mut target = start.as_ptr();
        loop {
            let mut key = ptr::null();
            let mut key_bytes = 0;
            let mut value_bytes = 0;
            // SAFETY: `target` is null only after a move to an entry, whose key is valid until the next move.
            let entry = unsafe {
                take_status(coppicedb_move_table_cursor(
                    self.0,
                    target,
                    start.len(),
                    &mut key,
                    &mut key_bytes,
                    &mut value_bytes,
                ))?;
                (!key.is_null()).then(|| (slice::from_raw_parts(key, key_bytes), value_bytes))
            };
            if !entry.is_some_and(&mut visit) {
                return Ok(());
            }
            target = ptr::null();
        }
    }
}

impl Drop for TableCursor {
    fn drop(&mut self) {
        // SAFETY: `open` returned the pointer, and nothing else frees it.
        unsafe { coppicedb_close_table(self.0) }
    }
}
