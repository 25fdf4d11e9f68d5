//! Conversions that stop at each step and at each operation, and are started again.

use std::path::Path;
use std::{fs, io};

use coppicedb_converter::{Retention, StoreState, detect_state};
use coppicedb_storage::OpenError;

use crate::harness::{Shard, load_fixture, read_files};

#[test]
fn test_power_loss_or_a_full_volume_at_any_operation_loses_nothing() {
    let (files, contents) = load_fixture("small");
    let shard = Shard::new(&files, 0);
    shard.convert_store(Retention::Release).unwrap();
    let operation_count = shard.directory.get_operation_count();
    assert!(operation_count > 100, "operation_count={operation_count}");
    for operation_index in 0..operation_count {
        let shard = Shard::new(&files, operation_index);
        let directory = &shard.directory;
        // The old files are freed at once, which is the worst case. The second failure comes during the recovery.
        for (remaining_count, kind) in
            [(operation_index, io::ErrorKind::Other), (operation_index % 23, io::ErrorKind::StorageFull)]
        {
            directory.fail_after(remaining_count, kind);
            let result = shard.convert_store(Retention::Release);
            assert!(matches!(result, Ok(()) | Err(OpenError::Io(_))), "result={result:?}");
            directory.lose_power();
            directory.stop_failing();
        }
        shard.convert_store(Retention::Release).unwrap();
        directory.lose_power();
        assert_eq!(shard.check_new_store(&contents), [], "operation_index={operation_index}");
        assert!(!shard.get_kept_path().exists());
    }
}

#[test]
fn test_restart_after_every_step_converts_each_stored_kind_of_table() {
    for name in ["aged", "discarded"] {
        let (files, contents) = load_fixture(name);
        let shard = Shard::new(&files, 0);
        let mut step_count = 0;
        while let Some(mut conversion) = shard.open_conversion(Retention::Release).unwrap() {
            conversion.run_step().unwrap();
            shard.directory.lose_power();
            step_count += 1;
        }
        assert!(step_count > 6, "step_count={step_count}");
        assert_eq!(shard.check_new_store(&contents), []);
    }
}

#[test]
fn test_unfinished_preparation_is_repeated_and_another_old_store_is_not_replaced() {
    let (files, contents) = load_fixture("small");
    let shard = Shard::new(&files, 0);
    let store_path = shard.get_kept_path().join("store");
    fs::create_dir_all(store_path.join("tables")).unwrap();
    fs::create_dir(shard.get_kept_path().join("log")).unwrap();
    fs::write(store_path.join("conversion"), "torn").unwrap();
    fs::write(store_path.join("000001.sst"), "another store").unwrap();
    let error = shard.convert_store(Retention::Keep).unwrap_err();
    assert!(error.to_string().contains("holds the store of another conversion"), "error={error}");
    assert_eq!(detect_state(shard.get_path()).unwrap(), StoreState::RocksDb);

    fs::remove_file(store_path.join("000001.sst")).unwrap();
    shard.convert_store(Retention::Keep).unwrap();
    assert_eq!(shard.check_new_store(&contents), []);
    let mut kept_files = read_files(&shard.get_kept_path());
    kept_files.insert(Path::new("lock").into(), Vec::new());
    assert!(kept_files == files, "the kept directory differs from the old one");
}

#[test]
fn test_base_that_reads_back_wrongly_frees_nothing() {
    let (files, contents) = load_fixture("small");
    let shard = Shard::new(&files, 0);
    let mut conversion = shard.open_conversion(Retention::Release).unwrap().unwrap();
    let old_files = read_files(&shard.get_kept_path());
    shard.directory.corrupt_reads(u64::MAX);
    assert!(matches!(conversion.run_step(), Err(OpenError::Io(_))));
    assert!(read_files(&shard.get_kept_path()) == old_files);
    shard.directory.corrupt_reads(0);
    shard.convert_store(Retention::Release).unwrap();
    assert_eq!(shard.check_new_store(&contents), []);
}
