//! The backlog from which the owner derives the rates of the merges.

use std::sync::Arc;

use coppicedb_storage::{Engine, EngineStatus, SpaceId, WriteBuffer, WriteLoad};
use coppicedb_store::directory::IoPurpose;
use coppicedb_store::memory::MemoryDirectory;
use coppicedb_store::{MemoryLimits, MergeStep, Scheduler, StoreConfig, StoreEngine, StoreSet};

/// The test runs the merges itself.
pub struct ManualScheduler;

impl Scheduler for ManualScheduler {
    fn wake_workers(&self) {}

    fn report_load(&self, _: WriteLoad) {}

    fn complete_status(&self, status: EngineStatus) -> EngineStatus {
        status
    }
}

#[test]
fn test_merge_of_a_slice_is_as_far_behind_as_the_checkpoint_tables_that_wait_for_it() {
    let directory = MemoryDirectory::new(1);
    let config = StoreConfig {
        block_bytes: 256,
        max_base_bytes: 16 << 10,
        min_delta_bytes: 64,
        checkpoint_table_count: 2,
        ..StoreConfig::default()
    };
    let limits = MemoryLimits { block_cache_bytes: 0, table_bytes: u64::MAX, lost_key_bytes: 0 };
    let stores = StoreSet::open(Arc::new(directory.clone()), Box::new(directory), config, limits).unwrap();
    let engine = StoreEngine::new(Arc::clone(&stores), Box::new(ManualScheduler));
    engine.confirm_recovery().unwrap();
    let mut rng = fastrand::Rng::with_seed(1);
    let mut write_checkpoint = || {
        let mut changes = WriteBuffer::default();
        (0..20).for_each(|_| changes.put(SpaceId(0), &rng.u16(..1_000).to_be_bytes(), &[7; 100]));
        engine.write_checkpoint(&changes, b"").unwrap();
    };
    let slice_merge = (0..1_000).find_map(|_| {
        while let Some(mut merge) = stores.begin_merge(false) {
            if merge.get_purpose() == IoPurpose::SliceMerge {
                return Some(merge);
            }
            while merge.run_step() == MergeStep::Continue {}
        }
        write_checkpoint();
        None
    });
    (0..10).for_each(|_| write_checkpoint());
    assert!(stores.measure_backlog(false).unwrap().slice_backlog >= 3.0);
    drop(slice_merge);
    assert!(stores.measure_backlog(false).unwrap().slice_backlog < 2.0);
}
