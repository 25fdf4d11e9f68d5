//! The Rust side of `adapter.cc`. An error is RocksDB's status text.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::sync::Arc;

use librocksdb_sys::{rocksdb_options_t, rocksdb_t};
use rocksdb::{AsRawPtr, DB, Options};

use super::DamageReports;
use crate::status::take_status;

unsafe extern "C" {
    fn coppicedb_listen_for_corruption(
        options: *mut rocksdb_options_t,
        context: *const c_void,
        handle_error: unsafe extern "C" fn(*const c_void, bool, *const c_char) -> bool,
        release_context: unsafe extern "C" fn(*const c_void),
    );
    fn coppicedb_compact_table(database: *mut rocksdb_t, name: *const c_char, level: c_int) -> *mut c_char;
}

/// Passes each error of background work to `reports`, and adds a checksum of its keys to each new table file.
pub(crate) fn listen_for_corruption(options: &mut Options, reports: Arc<DamageReports>) {
    unsafe extern "C" fn handle_error(context: *const c_void, is_compaction: bool, message: *const c_char) -> bool {
        let (reports, message) = unsafe { (&*context.cast::<DamageReports>(), CStr::from_ptr(message)) };
        reports.handle_background_error(is_compaction, &message.to_string_lossy())
    }
    unsafe extern "C" fn release_context(context: *const c_void) {
        drop(unsafe { Arc::from_raw(context.cast::<DamageReports>()) });
    }
    let context = Arc::into_raw(reports).cast();
    // SAFETY: the listener owns `context`, and releases it once after its last call.
    unsafe { coppicedb_listen_for_corruption(options.as_raw_ptr(), context, handle_error, release_context) }
}

/// Rewrites the table file `name`, which is in `level`.
pub(super) fn compact_table(database: &DB, name: &str, level: i32) -> Result<(), String> {
    let name = CString::new(name).map_err(|error| error.to_string())?;
    // SAFETY: both pointers outlive the call.
    unsafe { take_status(coppicedb_compact_table(database.as_raw_ptr(), name.as_ptr(), level)) }
}
