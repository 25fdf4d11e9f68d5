//! A node's durable state: one write-ahead log and one ordered key-value store.
//!
//! [`Storage`] belongs to the node's core thread. It performs no blocking write: it returns [`LogJob`]s and
//! [`CheckpointJob`]s, the runtime executes them on a [`LogWorker`] and a [`CheckpointWorker`], and hands the resulting
//! [`StorageEvent`]s back.
//!
//! Invariant: the store has no log of its own. After a crash it holds exactly the state of one checkpoint, and the log
//! holds every synced record that was appended after that checkpoint began. The caller replays those records.

mod arena;
mod cache;
mod checkpoint;
mod config;
mod copy;
mod disk;
mod engine_copy;
mod error;
mod key_filter;
mod key_list;
mod log;
mod marker;
pub mod memory;
mod merge;
pub mod model_check;
mod popularity;
mod probation;
mod slot_pool;
mod snapshot;
mod spill;
mod storage;
mod store;
mod write_buffer;

pub use checkpoint::{CheckpointId, CheckpointJob, CheckpointWorker, decode_format_version, is_earlier_checkpoint};
pub use config::StorageConfig;
pub use copy::{EngineExport, EngineImport, Export, ImportError};
pub use disk::{
    BLOCK_BYTES, BackgroundStatistics, Disk, DiskUsage, Engine, EngineReader, EngineStatus, File, FileSystem,
    LookupStep, MarkerStore, PausedLookup, ReadAhead, ScanStep, SpillDirectory, WriteLoad,
};
pub use error::{OpenError, StorageError, is_unreadable};
pub use log::{AlignedBuffer, LogJob, LogSequence, LogWorker, MAX_RECORD_BYTES, correct_bit};
pub use snapshot::{SnapshotCursor, SnapshotEntry, StoreSnapshot};
pub use spill::{SpillFile, SpillRead};
pub use storage::{
    DamageId, DamagedRange, ExportRead, FormatVersions, Import, LATEST_FORMAT_VERSION, OLDEST_FORMAT_VERSION, Opened,
    PrefetchJob, PrefetchTag, Recovery, ScanExtent, ScanPriority, Storage, StorageEvent, StorageHealth,
    StorageStatistics,
};
pub use write_buffer::{SpaceBuffer, SpaceId, Visitor, WriteBuffer};
