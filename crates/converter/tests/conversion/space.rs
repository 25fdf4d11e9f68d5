//! The disk space that a conversion announces and takes.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use coppicedb_converter::{Retention, choose_retention};
use coppicedb_storage::DiskUsage;

use crate::harness::{Shard, list_paths, load_fixture, read_files};

fn sum_allocated_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten();
    entries.map(|entry| entry.unwrap().metadata().unwrap()).map(|file| file.len().min(512 * file.blocks())).sum()
}

#[test]
fn test_conversion_takes_no_more_space_than_it_announces() {
    let (files, contents) = load_fixture("aged");
    let mut shard = Shard::new(&files, 0);
    shard.config.step_bytes = 1 << 20;
    let inspection = shard.inspect_store().unwrap();
    assert!(read_files(shard.get_path()) == files, "the inspection has changed a file");
    assert_eq!(inspection.entry_count, contents.len() as u64);
    let old_bytes = sum_allocated_bytes(&shard.get_path().join("store"));
    let mut conversion = shard.open_conversion(Retention::Release).unwrap().unwrap();
    loop {
        let freed_bytes = old_bytes - sum_allocated_bytes(&shard.get_kept_path().join("store"));
        shard.directory.set_capacity(inspection.peak_bytes + freed_bytes);
        if conversion.run_step().unwrap() {
            break;
        }
    }
    let new_bytes = shard.directory.sum_used_bytes();
    assert!((new_bytes..new_bytes * 5 / 4).contains(&inspection.new_bytes), "new_bytes={new_bytes}, {inspection:?}");
    assert!(inspection.peak_bytes < new_bytes / 2, "new_bytes={new_bytes}, peak_bytes={}", inspection.peak_bytes);
    assert_eq!(shard.check_new_store(&contents), []);
}

#[test]
fn test_tables_with_a_second_name_are_not_changed_and_free_no_space() {
    let (files, contents) = load_fixture("small");
    let shard = Shard::new(&files, 0);
    let snapshot_path = shard.get_path().join("snapshot");
    fs::create_dir_all(snapshot_path.join("store")).unwrap();
    for path in [list_paths(&files, "sst"), list_paths(&files, "metadata")].concat() {
        fs::hard_link(shard.get_path().join(&path), snapshot_path.join(&path)).unwrap();
    }
    let snapshot_files = read_files(&snapshot_path);
    let inspection = shard.inspect_store().unwrap();
    assert_eq!(inspection.peak_bytes, inspection.new_bytes);
    shard.convert_store(Retention::Release).unwrap();
    assert!(read_files(&snapshot_path) == snapshot_files);
    assert_eq!(shard.check_new_store(&contents), []);
}

#[test]
fn test_old_stores_are_kept_if_all_fit_and_too_little_space_is_refused() {
    let mut inspection = Shard::new(&load_fixture("small").0, 0).inspect_store().unwrap();
    (inspection.new_bytes, inspection.peak_bytes, inspection.log_bytes, inspection.spare_bytes) = (900, 100, 50, 10);
    let choose_for =
        |free_bytes| choose_retention(&[&inspection; 2], DiskUsage { free_bytes, total_bytes: 1 << 20 }, 20);
    assert_eq!(choose_for(2_500).unwrap(), Retention::Keep);
    assert_eq!(choose_for(2_499).unwrap(), Retention::Release);
    assert_eq!(choose_for(180).unwrap(), Retention::Release);
    let error = choose_for(179).unwrap_err();
    assert!(error.to_string().contains("needs free_bytes=200, but the volume has free_bytes=199"), "error={error}");
}

#[test]
fn test_conversion_frees_the_kept_store_once_another_program_has_filled_the_volume() {
    let (files, contents) = load_fixture("aged");
    for should_restart in [false, true] {
        let mut shard = Shard::new(&files, 0);
        shard.config.step_bytes = 1 << 20;
        let inspection = shard.inspect_store().unwrap();
        let old_bytes = sum_allocated_bytes(&shard.get_path().join("store"));
        let mut conversion = shard.open_conversion(Retention::Keep).unwrap().unwrap();
        loop {
            let freed_bytes = old_bytes - sum_allocated_bytes(&shard.get_kept_path().join("store"));
            shard.directory.set_capacity(inspection.new_bytes / 2 + freed_bytes);
            if conversion.run_step().unwrap() {
                break;
            } else if should_restart {
                shard.directory.lose_power();
                conversion = shard.open_conversion(Retention::Keep).unwrap().unwrap();
            }
        }
        assert!(!shard.get_kept_path().exists());
        shard.directory.set_capacity(1 << 40);
        assert_eq!(shard.check_new_store(&contents), []);
    }
}
