//! Recovery and repair through an overlay, and a file system without hard links.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use coppicedb_rocksdb::create_overlay;
use tempfile::TempDir;

use super::table_repair::find_metadata_block;
use crate::fixture::*;
use crate::interception::intercept_calls;

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = ["", "log", "store"].into_iter().flat_map(|name| fs::read_dir(directory.join(name)).unwrap());
    entries.map(|entry| entry.unwrap().path()).filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

#[test]
fn test_recovery_and_repair_of_an_overlay_change_no_file_of_its_source() {
    let source = Fixture::with_rocksdb();
    let mut opened = source.open_storage().unwrap();
    opened.storage.append_record(|output| output.push(7));
    opened.run_jobs();
    let overlay = Fixture { directory: TempDir::new().unwrap(), expected: source.expected.clone() };
    let error = create_overlay(source.directory.path(), overlay.directory.path()).err().unwrap();
    assert!(error.to_string().contains("another process"), "error={error}");
    drop(opened);
    let table_path = source.get_newest_table();
    erase_bytes(&table_path, find_metadata_block(&table_path, "rocksdb.index"));
    erase_bytes(&source.list_files("MANIFEST")[0], 0..100);
    fs::write(source.directory.path().join("log/checkpoint.pending"), b"torn").unwrap();
    // RocksDB deletes a table that its manifest lacks, and one of this size would become a spare.
    fs::write(table_path.with_file_name("000002.sst"), vec![1; 5 << 20]).unwrap();
    let expected_files = read_files(source.directory.path());

    let _lock = create_overlay(source.directory.path(), overlay.directory.path()).unwrap();
    assert!(source.open_storage().is_err());
    let mut opened = overlay.open_storage().unwrap();
    assert!(opened.recovery.records == [&[7][..]] && overlay.verify_contents(&mut opened.storage));
    complete_checkpoint(&mut opened);
    drop(opened);
    assert!(overlay.list_files(".spare").is_empty() && read_files(source.directory.path()) == expected_files);
}

#[test]
fn test_start_without_hard_links_names_that_requirement() {
    let fixture = Fixture { directory: TempDir::new().unwrap(), expected: BTreeMap::new() };
    intercept_calls(
        libc::SYS_linkat,
        |_| Some(-libc::EPERM as i64),
        || assert!(fixture.open_storage().err().unwrap().to_string().contains("a file system with hard links")),
    );
}
