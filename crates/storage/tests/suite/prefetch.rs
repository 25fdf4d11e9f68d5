//! Reads that other threads make ahead of the caller.

use bytes::Bytes;
use coppicedb_model::KeyRange;
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::model_check::StoreModel;
use coppicedb_storage::{Opened, SpaceId, Storage, StorageConfig};

use crate::{complete_checkpoint, create_config};

fn open_cold_storage() -> Opened {
    let disk = MemoryDisk::new(1);
    disk.set_cold(true);
    Storage::open(disk.create_disk(), StorageConfig { cache_bytes: 2_000, ..create_config() }).unwrap()
}

#[test]
fn test_late_prefetch_never_returns_a_replaced_value() {
    let (mut rng, mut model, mut opened) = (fastrand::Rng::with_seed(1), StoreModel::default(), open_cold_storage());
    let mut events = Vec::new();
    for _ in 0..50_000 {
        match rng.u8(..32) {
            0 => complete_checkpoint(&mut opened, "state"),
            1..8 => model.apply_random_write(&mut opened.storage, &mut rng),
            8..16 => {
                let key = Bytes::from(vec![0; rng.usize(..4)]);
                opened.storage.prefetch_values(SpaceId(rng.u64(..4)), &mut [&key].into_iter(), (0, 0));
                events.extend(opened.storage.take_prefetch_jobs().map(|job| job.run()));
            }
            16..20 if !events.is_empty() => opened.storage.handle_event(events.swap_remove(rng.usize(..events.len()))),
            _ => model.check_random_reads(&mut opened.storage, &mut rng),
        }
    }
    assert!(opened.storage.get_statistics().prefetch_count > 1_000);
}

#[test]
fn test_long_scan_waits_once_for_each_window() {
    let mut opened = open_cold_storage();
    (0..32u8).for_each(|index| opened.storage.put(SpaceId(1), &[index], &[0; 100]));
    complete_checkpoint(&mut opened, "state");
    for index in 0..32u8 {
        let range = KeyRange { start: vec![index].into(), ..KeyRange::ALL };
        let is_window_start = index % 8 == 0;
        for _ in 0..2 {
            assert_eq!(opened.storage.prepare_scan_step(SpaceId(1), &range, 100), !is_window_start, "index={index}");
        }
        let jobs: Vec<_> = opened.storage.take_prefetch_jobs().collect();
        assert_eq!(jobs.len(), usize::from(is_window_start));
        jobs.into_iter().for_each(|job| opened.storage.handle_event(job.run()));
        assert!(opened.storage.prepare_scan_step(SpaceId(1), &range, 100));
    }
}
