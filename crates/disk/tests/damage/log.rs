//! Failed reads and syncs of the log's segments.

use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::{fs, slice};

use coppicedb_storage::{OpenError, StorageError};

use crate::fixture::{Fixture, complete_checkpoint, wait_until};
use crate::interception::{Call, IO_ERROR, intercept_calls, intercept_several_calls};

const LOG_RECORDS: [&[u8]; 3] = [b"first record", b"second record", b"third record"];

/// Returns a fixture whose log has three batches after its checkpoint.
fn create_log_fixture() -> Fixture {
    let fixture = Fixture::new();
    let mut opened = fixture.open_storage().unwrap();
    opened.storage.enable_marker();
    for record in LOG_RECORDS {
        opened.storage.append_record(|output| output.extend_from_slice(record));
        opened.run_jobs();
    }
    fixture
}

/// Returns the segment that has `record`, and its offset.
fn find_record(fixture: &Fixture, record: &[u8]) -> (PathBuf, u64) {
    let search_file = |path: PathBuf| {
        let offset = fs::read(&path).unwrap().windows(record.len()).position(|bytes| bytes == record)?;
        Some((path, offset as u64))
    };
    let entries = fs::read_dir(fixture.directory.path().join("log")).unwrap();
    entries.map(|entry| entry.unwrap().path()).find_map(search_file).unwrap()
}

fn is_segment_read(call: &Call) -> bool {
    call.path.extension().is_some_and(|extension| extension == "segment")
}

#[test]
fn test_one_read_of_the_log_that_returns_zeros_loses_no_record() {
    for failing_index in 0..12 {
        let fixture = create_log_fixture();
        fs::remove_dir_all(fixture.directory.path().join("markers")).unwrap();
        let mut indexes = 0..;
        let handle_call = move |call: &Call| {
            let [_, address, size_bytes, ..] = call.arguments;
            (is_segment_read(call) && indexes.next() == Some(failing_index)).then(|| {
                // SAFETY: the calling thread is blocked, and has passed this buffer to be written.
                unsafe { (address as *mut u8).write_bytes(0, size_bytes as usize) };
                size_bytes as i64
            })
        };
        intercept_calls(libc::SYS_pread64, handle_call, || {
            assert_eq!(fixture.open_storage().unwrap().recovery.records, LOG_RECORDS, "index={failing_index}");
        });
    }
}

#[test]
fn test_unreadable_sectors_of_the_log_are_damage_only_in_two_blocks_of_a_needed_frame() {
    for (is_needed, block_count) in [(false, 1), (true, 1), (true, 2)] {
        let fixture = create_log_fixture();
        let (path, record_offset) = find_record(&fixture, LOG_RECORDS[1]);
        let sector_offset = if is_needed { record_offset } else { path.metadata().unwrap().len() - 1 };
        let unreadable_path = path.clone();
        let handle_call = move |call: &Call| {
            let [_, _, size_bytes, offset, ..] = call.arguments;
            let is_hit =
                (0..block_count).any(|index| (offset..offset + size_bytes).contains(&(sector_offset + index * 4_096)));
            (call.path == unreadable_path && is_hit).then_some(IO_ERROR)
        };
        intercept_calls(libc::SYS_pread64, handle_call, || match fixture.open_storage() {
            Err(error) => assert!(block_count == 2 && matches!(error, OpenError::Damaged(_)), "error={error}"),
            Ok(mut opened) => {
                assert!(block_count == 1 && opened.recovery.records == LOG_RECORDS);
                complete_checkpoint(&mut opened);
                wait_until(&mut opened, |_| !path.exists());
            }
        });
    }
}

#[test]
fn test_unused_segment_that_is_wholly_unreadable_is_removed() {
    let fixture = create_log_fixture();
    let path = fixture.directory.path().join("log/00000999.segment");
    fs::write(&path, vec![0; 4 << 20]).unwrap();
    let unreadable_path = path.clone();
    intercept_calls(
        libc::SYS_pread64,
        move |call| (call.path == unreadable_path).then_some(IO_ERROR),
        || {
            let mut opened = fixture.open_storage().unwrap();
            assert_eq!(opened.recovery.records, LOG_RECORDS);
            wait_until(&mut opened, |_| !path.exists());
        },
    );
}

#[test]
fn test_unreadable_end_of_the_log_is_damage_after_a_reboot() {
    for first_record in [LOG_RECORDS[0], LOG_RECORDS[2]] {
        let fixture = create_log_fixture();
        fs::remove_dir_all(fixture.directory.path().join("markers")).unwrap();
        let (path, record_offset) = find_record(&fixture, first_record);
        // The first record follows the frame of the start, so the whole segment is unreadable then.
        let first_offset = if first_record == LOG_RECORDS[0] { 0 } else { record_offset };
        let unreadable_path = path.clone();
        let handle_call = move |call: &Call| {
            (call.path == unreadable_path && call.arguments[2] + call.arguments[3] > first_offset).then_some(IO_ERROR)
        };
        intercept_calls(libc::SYS_pread64, handle_call, || {
            assert!(matches!(fixture.open_storage(), Err(OpenError::Damaged(_))));
        });
        assert!(path.with_extension("unreadable").exists());
    }
}

#[test]
fn test_unreadable_start_of_an_unused_segment_is_harmless_after_a_reboot() {
    let fixture = create_log_fixture();
    fs::remove_dir_all(fixture.directory.path().join("markers")).unwrap();
    let path = fixture.directory.path().join("log/00000999.segment");
    fs::write(&path, vec![0; 64 << 10]).unwrap();
    let handle_call = move |call: &Call| (call.path == path && call.arguments[3] == 0).then_some(IO_ERROR);
    intercept_calls(libc::SYS_pread64, handle_call, || {
        assert_eq!(fixture.open_storage().unwrap().recovery.records, LOG_RECORDS);
    });
}

#[test]
fn test_start_after_a_failed_sync_ignores_the_cached_pages_that_the_disk_lacks() {
    const RECORD: &[u8] = b"record whose sync fails";
    let fixture = Fixture::new();
    // A segment, and the clean pages that the kernel keeps of it after its sync has failed.
    let mut cached_file: Option<(PathBuf, Vec<u8>)> = None;
    let mut has_failed = false;
    let emulate_kernel = move |call: &Call| {
        call.path.extension().filter(|extension| *extension == "segment")?;
        let [_, address, size_bytes, offset, ..] = call.arguments.map(|argument| argument as usize);
        match call.number {
            // The file system has no direct I/O.
            libc::SYS_fcntl => (call.arguments[1] == libc::F_SETFL as u64).then_some(-libc::EINVAL as i64),
            libc::SYS_fdatasync if !has_failed => {
                let contents = fs::read(&call.path).unwrap();
                let record_offset = contents.windows(RECORD.len()).position(|bytes| bytes == RECORD)?;
                let file = fs::File::options().write(true).open(&call.path).unwrap();
                file.write_all_at(&[0; 8_192], record_offset as u64 / 4_096 * 4_096).unwrap();
                (cached_file, has_failed) = (Some((call.path.clone(), contents)), true);
                Some(-libc::EIO as i64)
            }
            libc::SYS_fadvise64 if call.arguments[3] == libc::POSIX_FADV_DONTNEED as u64 => {
                cached_file.take_if(|(path, _)| *path == call.path);
                None
            }
            libc::SYS_pread64 => {
                let (_, contents) = cached_file.as_ref().filter(|(path, _)| *path == call.path)?;
                // SAFETY: the calling thread is blocked, and has passed this buffer to be written.
                let buffer = unsafe { slice::from_raw_parts_mut(address as *mut u8, size_bytes) };
                buffer.copy_from_slice(&contents[offset..][..size_bytes]);
                Some(size_bytes as i64)
            }
            _ => None,
        }
    };
    let call_numbers = [libc::SYS_fcntl, libc::SYS_fdatasync, libc::SYS_fadvise64, libc::SYS_pread64];
    intercept_several_calls(&call_numbers, emulate_kernel, || {
        let mut opened = fixture.open_storage().unwrap();
        let sequence = opened.storage.append_record(|output| output.extend_from_slice(RECORD));
        opened.run_jobs();
        assert!(matches!(opened.storage.get_failure(), Some(StorageError::Io(_))));
        assert!(opened.storage.get_synced_sequence() < sequence);
        drop(opened);
        // A start reports what it returns as durable.
        assert!(fixture.open_storage().unwrap().recovery.records.is_empty());
    });
}
