//! A process restart is current. A reboot or a restored copy that lacks acknowledged data is not.

use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::{CheckpointId, Opened};

use crate::{complete_checkpoint, open_storage, sync_record};

fn open_and_rejoin(disk: &MemoryDisk) -> Opened {
    let mut opened = open_storage(disk);
    opened.storage.append_record(|output| output.extend_from_slice(b"rejoin"));
    opened.storage.enable_marker();
    opened.run_jobs();
    opened
}

#[test]
fn test_restart_is_current_until_reboot() {
    let disk = MemoryDisk::new(1);
    assert!(!open_and_rejoin(&disk).recovery.is_current);
    assert!(open_storage(&disk).recovery.is_current);
    assert!(open_storage(&disk).recovery.is_current);
    disk.reboot();
    assert!(!open_storage(&disk).recovery.is_current);
}

#[test]
fn test_marker_is_not_written_before_it_is_enabled() {
    let disk = MemoryDisk::new(1);
    sync_record(&mut open_storage(&disk), b"first");
    let mut opened = open_storage(&disk);
    assert!(!opened.recovery.is_current);

    opened.storage.append_record(|output| output.push(1));
    let job = opened.storage.take_log_job().unwrap();
    opened.storage.append_record(|output| output.extend_from_slice(b"rejoin"));
    opened.storage.enable_marker();
    opened.log_worker.run(job);
    assert!(!open_storage(&disk).recovery.is_current);
}

#[test]
fn test_copy_without_last_checkpoint_is_not_current() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_and_rejoin(&disk);
    let image = disk.create_image();
    complete_checkpoint(&mut opened, "installed snapshot");
    disk.restore_image(&image);
    let opened = open_storage(&disk);
    assert_eq!((opened.recovery.is_current, opened.storage.get_durable_checkpoint()), (false, CheckpointId(0)));
}

#[test]
fn test_copy_is_current_only_if_nothing_was_acknowledged_since() {
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let disk = MemoryDisk::new(seed);
        let mut opened = open_and_rejoin(&disk);
        // Every branch of the history writes the same bytes, so only the nonces tell them apart.
        let mut acknowledged_count = 0;
        let mut images = vec![(disk.create_image(), acknowledged_count)];
        for _ in 0..30 {
            match rng.u8(..4) {
                0 => sync_record(&mut opened, b"record"),
                1 => complete_checkpoint(&mut opened, "state"),
                _ => {
                    let (image, image_count) = &images[rng.usize(..images.len())];
                    disk.restore_image(image);
                    let is_current = open_storage(&disk).recovery.is_current;
                    assert_eq!(is_current, *image_count == acknowledged_count, "seed={seed}");
                    opened = open_and_rejoin(&disk);
                    assert_eq!(opened.recovery.is_current, is_current, "seed={seed}");
                }
            }
            acknowledged_count += 1;
            images.push((disk.create_image(), acknowledged_count));
        }
    }
}

#[test]
fn test_restart_right_after_the_checkpoint_of_an_idle_log_is_current() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_and_rejoin(&disk);
    for _ in 0..5 {
        opened.storage.handle_tick();
        opened.run_jobs();
    }
    opened.storage.begin_checkpoint("state".into()).unwrap();
    let job = opened.storage.take_checkpoint_job().unwrap();
    opened.checkpoint_worker.run(job);
    let recovery = open_storage(&disk).recovery;
    assert!(recovery.checkpoint_state.is_some() && recovery.is_current);
}
