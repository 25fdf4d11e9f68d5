//! Conversions on a real directory. The old stores are the archives of `crates/converter`, whose own tests interrupt and
//! damage them in memory.

mod interception;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex};

use coppicedb_converter::{ConversionConfig, StoreState, detect_state, inspect_store};
use coppicedb_disk::{KEPT_DIRECTORY_NAME, TableIo, convert_stores, create_overlay, open_disk};
use coppicedb_model::{Direction, KeyRange};
use coppicedb_storage::{Engine, OpenError, SpaceId, WriteBuffer};
use tempfile::TempDir;
use xxhash_rust::xxh3::Xxh3Default;

const BUDGET_BYTES: u64 = 1 << 20;

/// The contents of each file, by its path within a directory.
type Files = BTreeMap<PathBuf, Vec<u8>>;

fn extract_store(name: &str) -> TempDir {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let archive_path = format!("{}/../converter/tests/stores/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xzf", &archive_path]).current_dir(&directory).status().unwrap().success());
    directory
}

fn read_files(directory: &Path) -> Files {
    let mut files = Files::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            files.extend(read_files(&entry.path()).into_iter().map(|(path, data)| (name.join(path), data)));
        } else {
            files.insert(name, fs::read(entry.path()).unwrap());
        }
    }
    files
}

fn open_engine(directory: &Path) -> Result<Arc<dyn Engine>, OpenError> {
    let budget = Arc::default();
    Ok(open_disk(directory, directory, BUDGET_BYTES, TableIo::Buffered, budget)?.engine)
}

/// Asserts that `engine` has what RocksDB has read from the store that was extracted to `source_directory`.
fn check_contents(engine: &dyn Engine, source_directory: &Path) {
    let (mut entry_count, mut hasher) = (0, Xxh3Default::new());
    let mut start = SpaceId(0);
    while let Some(space) = engine.find_space(start).unwrap() {
        let mut visit = |key: &[u8], value: &[u8]| {
            entry_count += 1;
            hasher.update(format!("{} {key:?} {:?}", space.0, value.len()).as_bytes());
            hasher.update(value);
            true
        };
        engine.scan_step(space, &KeyRange::ALL, Direction::Forward, usize::MAX, &mut visit).unwrap();
        start = SpaceId(space.0 + 1);
    }
    let expected_summary = fs::read_to_string(source_directory.join("expected")).unwrap();
    assert_eq!(format!("{entry_count} {:x}", hasher.digest()), expected_summary);
    assert_eq!(engine.take_damaged_ranges(), []);
}

#[test]
fn test_converted_store_equals_the_old_one_and_continues() {
    for name in ["small", "aged", "discarded", "leveled"] {
        let directory = extract_store(name);
        let mut old_files = read_files(directory.path());
        old_files.remove(Path::new("expected"));
        let engine = open_engine(directory.path()).unwrap();
        check_contents(&*engine, directory.path());
        let kept_path = directory.path().join(KEPT_DIRECTORY_NAME);
        // A volume that other programs have filled can lack the space.
        assert!(!kept_path.exists() || read_files(&kept_path) == old_files, "name={name}");

        engine.confirm_recovery().unwrap();
        let metadata = engine.read_metadata().unwrap().unwrap();
        // These checkpoints start a merge, and the last one undoes the others.
        for number in (0..16).rev() {
            let mut changes = WriteBuffer::default();
            if number > 0 {
                changes.put(SpaceId(2), b"key", &[number])
            } else {
                changes.delete(SpaceId(2), b"key")
            };
            engine.write_checkpoint(&changes, &metadata).unwrap();
        }
        drop(engine);
        check_contents(&*open_engine(directory.path()).unwrap(), directory.path());
    }
}

#[test]
fn test_conversion_that_is_killed_before_any_of_its_system_calls_loses_nothing() {
    let directory = extract_store("small");
    // A copy of the directory is what a kill leaves there.
    let (source_path, images) = (directory.path().to_owned(), Arc::new(Mutex::new(Vec::new())));
    let recorded_images = Arc::clone(&images);
    let copy_directory = move |call: &interception::Call| {
        // Only the threads of the conversion change the directory, and they have no name of their own.
        if !["scrub", "merge", "trim"].contains(&&*call.thread_name) {
            let image = TempDir::new_in("/dev/shm").unwrap();
            let status = Command::new("cp").arg("-a").arg(source_path.join(".")).arg(image.path()).status();
            assert!(status.unwrap().success());
            recorded_images.lock().unwrap().push(image);
        }
        None
    };
    let call_numbers = [libc::SYS_write, libc::SYS_pwrite64, libc::SYS_fsync, libc::SYS_fdatasync, libc::SYS_renameat2];
    interception::intercept_several_calls(&call_numbers, copy_directory, || {
        convert_stores(&[directory.path().to_owned()], BUDGET_BYTES).unwrap();
    });
    let mut states = Vec::new();
    for image in std::mem::take(&mut *images.lock().unwrap()) {
        states.push(detect_state(image.path()).unwrap());
        check_contents(&*open_engine(image.path()).unwrap(), image.path());
    }
    states.dedup();
    assert_eq!(states, [StoreState::RocksDb, StoreState::Converting, StoreState::Native]);
}

#[test]
fn test_converted_and_new_stores_have_the_files_that_stop_earlier_releases() {
    for directory in [extract_store("small"), TempDir::new().unwrap()] {
        drop(open_engine(directory.path()).unwrap());
        let read_file = |name| fs::read(directory.path().join("store").join(name)).unwrap();
        assert_eq!(read_file("CURRENT"), b"MANIFEST-000001\n");
        // RocksDB refuses exactly these bytes as an invalid argument, and not as corruption.
        let name = b"(a newer release wrote this data directory; start it with that release or a later one)";
        assert_eq!(read_file("MANIFEST-000001"), [&b"\x90\x98\xef\x0f\x58\x00\x01\x01\x56"[..], name].concat());
    }
}

#[test]
fn test_damaged_shard_is_left_for_its_replacement_and_the_others_are_converted() {
    let directories = [(); 3].map(|()| extract_store("small"));
    let paths = directories.each_ref().map(|directory| directory.path().to_owned());
    for entry in fs::read_dir(paths[1].join("store")).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("MANIFEST") {
            fs::write(entry.path(), "damage").unwrap();
        }
    }
    convert_stores(&paths, BUDGET_BYTES).unwrap();
    let states = paths.each_ref().map(|path| detect_state(path).unwrap());
    assert_eq!(states, [StoreState::Native, StoreState::RocksDb, StoreState::Native]);
    assert!(matches!(open_engine(&paths[1]), Err(OpenError::Damaged(_))));
    check_contents(&*open_engine(&paths[2]).unwrap(), &paths[2]);
}

#[test]
fn test_conversion_of_an_overlay_changes_no_file_of_its_source() {
    let (source, overlay) = (extract_store("aged"), TempDir::new_in("/dev/shm").unwrap());
    let expected_files = read_files(source.path());
    let _lock = create_overlay(source.path(), overlay.path()).unwrap();
    check_contents(&*open_engine(overlay.path()).unwrap(), source.path());
    assert!(read_files(source.path()) == expected_files && !overlay.path().join(KEPT_DIRECTORY_NAME).exists());
}

#[test]
fn test_blocks_that_a_reflink_copy_shares_are_not_expected_to_become_free() {
    const FIEMAP_EXTENT_LAST_AND_SHARED: u64 = 0x2001;
    let directory = extract_store("aged");
    let config = ConversionConfig { step_bytes: 1 << 20, ..ConversionConfig::default() };
    let inspect_directory = || inspect_store(directory.path(), &Default::default(), &config).unwrap();
    let inspection = inspect_directory();
    assert!(inspection.peak_bytes < inspection.new_bytes / 2, "inspection={inspection:?}");
    let report_shared_extent = |call: &interception::Call| {
        // SAFETY: the calling thread is blocked, and has passed a `struct fiemap` with at least one extent.
        let words = unsafe { std::slice::from_raw_parts_mut(call.arguments[2] as *mut u64, 11) };
        words[2] = 1 << 32;
        words[4..].copy_from_slice(&[
            0,
            0,
            call.path.metadata().unwrap().len(),
            0,
            0,
            FIEMAP_EXTENT_LAST_AND_SHARED,
            0,
        ]);
        Some(0)
    };
    interception::intercept_calls(libc::SYS_ioctl, report_shared_extent, || {
        let inspection = inspect_directory();
        assert_eq!(inspection.peak_bytes, inspection.new_bytes);
    });
}

#[test]
fn test_conversion_waits_for_space_that_another_one_is_about_to_free() {
    let directory = extract_store("small");
    let mut failure_indexes = 0..3;
    let refuse_write = move |call: &interception::Call| {
        let is_table = call.path.extension().is_some_and(|extension| extension == "table");
        (is_table && failure_indexes.next().is_some()).then_some(-libc::ENOSPC as i64)
    };
    interception::intercept_calls(libc::SYS_pwrite64, refuse_write, || {
        convert_stores(&[directory.path().to_owned()], BUDGET_BYTES).unwrap();
    });
    check_contents(&*open_engine(directory.path()).unwrap(), directory.path());
    assert!(!directory.path().join(KEPT_DIRECTORY_NAME).exists());
}
