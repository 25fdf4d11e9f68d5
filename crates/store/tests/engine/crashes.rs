//! Stops a sequence of checkpoints and merges at each of its writes and syncs.

use std::io::ErrorKind;

use coppicedb_storage::{Engine, StorageError, WriteBuffer};
use coppicedb_store::StoreConfig;
use coppicedb_store::memory::StoreDisk;
use fastrand::Rng;

use crate::harness::{Model, check_file_sizes, generate_changes, open_engine, read_contents};

const CHECKPOINT_COUNT: usize = 6;

/// Returns the metadata of the checkpoint after `index` others. Its size makes the manifest's files grow several times.
fn build_metadata(index: usize) -> Vec<u8> {
    vec![index as u8 + 1; 1 + 5_000 * index]
}

/// The changes of each checkpoint, and the contents before the first one and after each one.
struct Script {
    seed: u64,
    changes: Vec<WriteBuffer>,
    models: Vec<Model>,
}

impl Script {
    fn generate(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut script = Self { seed, changes: Vec::new(), models: vec![Model::new()] };
        let mut model = Model::new();
        for _ in 0..CHECKPOINT_COUNT {
            script.changes.push(generate_changes(&mut rng, &mut model));
            script.models.push(model.clone());
        }
        script
    }

    fn create_disk(&self, disk_seed: u64) -> StoreDisk {
        StoreDisk::new(disk_seed, StoreConfig { checkpoint_table_count: 2, ..StoreConfig::for_tests(self.seed) })
    }

    /// Starts on `disk`, and continues until an operation fails. Returns the last checkpoint that was reported.
    fn run_until_failure(&self, disk: &StoreDisk) -> usize {
        let Ok(engine) = disk.open_engine() else { return 0 };
        if engine.confirm_recovery().is_err() {
            return 0;
        }
        for (index, changes) in self.changes.iter().enumerate() {
            if engine.write_checkpoint(changes, &build_metadata(index)).is_err() {
                return index;
            }
            disk.run_background_steps(20);
        }
        CHECKPOINT_COUNT
    }

    fn count_operations(&self) -> u64 {
        let disk = self.create_disk(0);
        assert_eq!(self.run_until_failure(&disk), CHECKPOINT_COUNT);
        disk.get_directory().get_operation_count()
    }

    /// Returns the checkpoint that `disk` holds.
    fn check_recovery(&self, disk: &StoreDisk) -> usize {
        disk.get_directory().stop_failing();
        let engine = open_engine(disk);
        let checkpoint = engine.read_metadata().unwrap().map_or(0, |metadata| usize::from(metadata[0]));
        assert_eq!(read_contents(&*engine).as_ref(), Ok(&self.models[checkpoint]), "checkpoint={checkpoint}");
        check_file_sizes(disk, &engine);
        assert_eq!(engine.take_damaged_ranges(), []);
        checkpoint
    }
}

#[test]
fn test_power_loss_at_each_operation_and_again_in_recovery_keeps_one_checkpoint() {
    for seed in 0..4 {
        let script = Script::generate(seed);
        for operation_count in 0..script.count_operations() {
            let disk = script.create_disk(operation_count);
            disk.get_directory().fail_after(operation_count, ErrorKind::Other);
            let reported_checkpoint = script.run_until_failure(&disk);
            // Without a loss of power here, the first recovery reads writes that are not synced.
            if operation_count % 3 > 0 {
                disk.lose_power();
            }
            for recovery_operation_count in 0.. {
                println!("seed={seed}, operation_count={operation_count}, in recovery={recovery_operation_count}");
                let disk = disk.copy_machine();
                disk.get_directory().fail_after(recovery_operation_count, ErrorKind::Other);
                let engine = disk.open_engine().ok();
                let seen_metadata = engine.as_ref().and_then(|engine| engine.read_metadata().unwrap());
                let is_recovered = engine.is_some_and(|engine| engine.confirm_recovery().is_ok());
                disk.lose_power();
                let checkpoint = script.check_recovery(&disk);
                let min_checkpoint = seen_metadata.map_or(0, |metadata| metadata[0].into()).max(reported_checkpoint);
                assert!((min_checkpoint..=reported_checkpoint + 1).contains(&checkpoint), "checkpoint={checkpoint}");
                if is_recovered {
                    break;
                }
            }
        }
    }
}

#[test]
fn test_full_volume_at_each_operation_delays_the_work_and_leaves_no_file_behind() {
    for seed in 0..4 {
        let script = Script::generate(seed);
        for operation_count in 0..script.count_operations() {
            println!("seed={seed}, operation_count={operation_count}");
            let disk = script.create_disk(operation_count);
            let engine = open_engine(&disk);
            disk.get_directory().fail_after(operation_count, ErrorKind::StorageFull);
            for (index, changes) in script.changes.iter().enumerate() {
                if let Err(error) = engine.write_checkpoint(changes, &build_metadata(index)) {
                    assert!(matches!(error, StorageError::NoSpace(_)), "error={error}");
                    assert_eq!(read_contents(&*engine).as_ref(), Ok(&script.models[index]));
                    let crashed_disk = disk.copy_machine();
                    crashed_disk.lose_power();
                    assert!((index..=index + 1).contains(&script.check_recovery(&crashed_disk)));
                    disk.get_directory().stop_failing();
                    engine.write_checkpoint(changes, &build_metadata(index)).unwrap();
                }
                disk.run_background_steps(20);
            }
            disk.get_directory().stop_failing();
            while disk.run_background_steps(usize::MAX) {}
            check_file_sizes(&disk, &engine);
            drop(engine);
            assert_eq!(script.check_recovery(&disk), CHECKPOINT_COUNT);
        }
    }
}

#[test]
fn test_failed_sync_of_a_merge_stops_the_engine() {
    let script = Script::generate(0);
    let disk = script.create_disk(0);
    let engine = open_engine(&disk);
    script.changes.iter().for_each(|changes| engine.write_checkpoint(changes, &[1]).unwrap());
    disk.get_directory().fail_after(3, ErrorKind::Other);
    disk.run_background_steps(usize::MAX);
    disk.get_directory().stop_failing();
    assert!(matches!(engine.get_status(), Err(StorageError::Io(_))));
    assert!(matches!(engine.write_checkpoint(&WriteBuffer::default(), &[2]), Err(StorageError::Io(_))));
}
