//! The Rust side of `adapter.cc`.
//!
//! Invariant: the C++ side passes only pointers that it received from here, uses a writer on one thread at a time, and
//! releases each pointer once. That is the safety condition of every callback.

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;
use std::{io, slice};

use librocksdb_sys::rocksdb_env_t;
use rocksdb::Env;

use super::reader::TableReader;
use super::writer::TableWriter;
use super::{FileKind, TableFiles};
use crate::damage::ManifestSource;

#[repr(C)]
struct Callbacks {
    is_table: unsafe extern "C" fn(*const c_char) -> bool,
    create_file: unsafe extern "C" fn(*const c_void, *const c_char, *mut *mut c_void) -> c_int,
    delete_file: unsafe extern "C" fn(*const c_void, *const c_char) -> c_int,
    release_files: unsafe extern "C" fn(*const c_void),
    append_data: unsafe extern "C" fn(*mut c_void, *const u8, usize) -> c_int,
    finish_file: unsafe extern "C" fn(*mut c_void) -> c_int,
    release_writer: unsafe extern "C" fn(*mut c_void),
    open_reader: unsafe extern "C" fn(*const c_char, bool, *mut *const c_void) -> c_int,
    read_data: unsafe extern "C" fn(*const c_void, u64, *mut u8, *mut usize) -> c_int,
    start_readahead: unsafe extern "C" fn(*const c_void, u64, usize),
    release_reader: unsafe extern "C" fn(*const c_void),
}

unsafe extern "C" {
    fn coppicedb_create_env(callbacks: &Callbacks, files: *const c_void, should_read_copy: bool) -> *mut rocksdb_env_t;
}

/// Returns an environment that reads table files itself, and writes and deletes them through `files`.
pub(crate) fn create_env(files: Arc<TableFiles>, manifest_source: ManifestSource) -> Env {
    let callbacks = Callbacks {
        is_table,
        create_file,
        delete_file,
        release_files,
        append_data,
        finish_file,
        release_writer,
        open_reader,
        read_data,
        start_readahead,
        release_reader,
    };
    let should_read_copy = manifest_source == ManifestSource::Copy;
    // SAFETY: the adapter copies `callbacks` and returns a new environment, which nothing else frees.
    unsafe { Env::from_raw(coppicedb_create_env(&callbacks, Box::into_raw(Box::new(files)).cast(), should_read_copy)) }
}

fn convert_result(result: io::Result<()>) -> c_int {
    result.map_or_else(|error| error.raw_os_error().unwrap_or(libc::EIO), |()| 0)
}

unsafe fn borrow_path<'a>(path: *const c_char) -> &'a Path {
    Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()))
}

unsafe extern "C" fn is_table(path: *const c_char) -> bool {
    FileKind::from_path(unsafe { borrow_path(path) }).is_some()
}

unsafe extern "C" fn create_file(files: *const c_void, path: *const c_char, output: *mut *mut c_void) -> c_int {
    let (files, path, output) = unsafe { (&*files.cast::<Arc<TableFiles>>(), borrow_path(path), &mut *output) };
    let result = TableWriter::create(Arc::clone(files), path);
    convert_result(result.map(|writer| *output = Box::into_raw(Box::new(writer)).cast()))
}

unsafe extern "C" fn delete_file(files: *const c_void, path: *const c_char) -> c_int {
    let (files, path) = unsafe { (&*files.cast::<Arc<TableFiles>>(), borrow_path(path)) };
    convert_result(files.spares.retire_file(path))
}

unsafe extern "C" fn release_files(files: *const c_void) {
    drop(unsafe { Box::from_raw(files.cast::<Arc<TableFiles>>().cast_mut()) });
}

unsafe extern "C" fn append_data(writer: *mut c_void, data: *const u8, size_bytes: usize) -> c_int {
    let (writer, data) = unsafe { (&mut *writer.cast::<TableWriter>(), slice::from_raw_parts(data, size_bytes)) };
    convert_result(writer.append_data(data))
}

unsafe extern "C" fn finish_file(writer: *mut c_void) -> c_int {
    convert_result(unsafe { &mut *writer.cast::<TableWriter>() }.finish_file())
}

unsafe extern "C" fn release_writer(writer: *mut c_void) {
    drop(unsafe { Box::from_raw(writer.cast::<TableWriter>()) });
}

unsafe extern "C" fn open_reader(path: *const c_char, is_direct: bool, output: *mut *const c_void) -> c_int {
    let (path, output) = unsafe { (borrow_path(path), &mut *output) };
    convert_result(TableReader::open(path, is_direct).map(|reader| *output = Box::into_raw(Box::new(reader)).cast()))
}

/// `size_bytes` is the size of `data` before the call, and the number of bytes read after a successful one.
unsafe extern "C" fn read_data(reader: *const c_void, offset: u64, data: *mut u8, size_bytes: *mut usize) -> c_int {
    let (reader, size_bytes) = unsafe { (&*reader.cast::<Arc<TableReader>>(), &mut *size_bytes) };
    // RocksDB's buffer is uninitialized, which a slice must not be.
    let output = unsafe {
        data.write_bytes(0, *size_bytes);
        slice::from_raw_parts_mut(data, *size_bytes)
    };
    convert_result(reader.read_data(offset, output).map(|read_bytes| *size_bytes = read_bytes))
}

unsafe extern "C" fn start_readahead(reader: *const c_void, offset: u64, size_bytes: usize) {
    unsafe { &*reader.cast::<Arc<TableReader>>() }.start_readahead(offset, size_bytes);
}

unsafe extern "C" fn release_reader(reader: *const c_void) {
    drop(unsafe { Box::from_raw(reader.cast::<Arc<TableReader>>().cast_mut()) });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_read_initializes_the_whole_buffer() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), [1, 2]).unwrap();
        let reader = TableReader::open(file.path(), false).unwrap();
        let mut buffer = [9; 4];
        let mut size_bytes = buffer.len();
        // SAFETY: all three pointers outlive the call, and the size is that of `buffer`.
        let error_number =
            unsafe { read_data((&raw const reader).cast(), 0, buffer.as_mut_ptr(), &raw mut size_bytes) };
        assert_eq!((error_number, size_bytes, buffer), (0, 2, [1, 2, 0, 0]));
    }
}
