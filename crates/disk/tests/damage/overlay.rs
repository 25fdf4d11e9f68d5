//! Recovery and repair through an overlay.

use std::fs;

use coppicedb_disk::create_overlay;
use tempfile::TempDir;

use crate::fixture::*;

#[test]
fn test_recovery_and_repair_of_an_overlay_change_no_file_of_its_source() {
    let source = Fixture::new();
    let mut opened = source.open_storage().unwrap();
    opened.storage.append_record(|output| output.push(7));
    opened.run_jobs();
    let overlay = Fixture { directory: TempDir::new().unwrap(), expected: source.expected.clone() };
    let error = create_overlay(source.directory.path(), overlay.directory.path()).err().unwrap();
    assert!(error.to_string().contains("another process"), "error={error}");
    drop(opened);
    let table_path = source.get_newest_table();
    erase_bytes(&table_path, source.find_table_record(&table_path).data_bytes..measure_file(&table_path));
    erase_bytes(&source.list_manifests()[0], 0..100);
    fs::write(source.directory.path().join("log/checkpoint.pending"), b"torn").unwrap();
    // A start deletes a table that its manifest lacks, and one of this size would become a spare.
    fs::write(table_path.with_file_name("999.table"), vec![1; 5 << 20]).unwrap();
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
fn test_overlay_reads_all_but_the_lost_keys_and_changes_no_file_of_its_source() {
    let mut source = Fixture::new();
    let mut opened = source.open_storage().unwrap();
    [3, 90].into_iter().for_each(|number| source.put_value(&mut opened, SPACES[0], number, vec![9]));
    complete_checkpoint(&mut opened);
    drop(opened);
    let table_path = source.get_newest_table();
    fs::remove_file(&table_path).unwrap();
    truncate_file(&source.list_files(".manifest")[0], 10);
    fs::write(table_path.with_file_name("999.table"), vec![1; 5 << 20]).unwrap();
    let expected_files = read_files(source.directory.path());

    let overlay = Fixture { directory: TempDir::new().unwrap(), expected: source.expected.clone() };
    let _lock = create_overlay(source.directory.path(), overlay.directory.path()).unwrap();
    let mut opened = overlay.open_storage().unwrap();
    let lost_keys = [3, 90].map(|number| (SPACES[0], create_key(number)));
    for (key, expected) in &source.expected {
        let value = opened.storage.get_uncached(key.0, &key.1);
        assert!(lost_keys.contains(key) || value.as_deref() == Some(&expected[..]), "key={key:?}");
    }
    assert_eq!(opened.storage.get_damaged_read_count(), 0);
    assert_eq!(overlay.repair_ranges(&mut opened.storage), Some(2));
    complete_checkpoint(&mut opened);
    assert!(overlay.verify_contents(&mut opened.storage));
    drop(opened);
    assert!(read_files(source.directory.path()) == expected_files);
}
