//! The format version of a directory: its log has one layout, and releases that lack it refuse the directory.

use coppicedb_storage::{BLOCK_BYTES, Engine, FileSystem, LATEST_FORMAT_VERSION, OLDEST_FORMAT_VERSION, OpenError};
use xxhash_rust::xxh3::Xxh3;

use super::*;

/// A version that has the present layout of the log, and a digest of the test's log. Change them only together.
const LOG_LAYOUT: (u32, u64) = (7, 3_716_047_183_536_065_874);

#[repr(align(4096))]
struct AlignedBlock([u8; BLOCK_BYTES]);

fn hash_log_files(file_system: &dyn FileSystem) -> u64 {
    let (mut hasher, mut block) = (Xxh3::new(), AlignedBlock([0; BLOCK_BYTES]));
    for (file_number, size_bytes) in file_system.list_files().unwrap() {
        let mut file = file_system.open_file(file_number).unwrap();
        for offset in (0..size_bytes).step_by(BLOCK_BYTES) {
            file.read_at(offset, &mut block.0).unwrap();
            hasher.update(&block.0);
        }
    }
    hasher.digest()
}

/// A build of the same version would take another layout for damage, and truncate the log.
#[test]
fn test_log_has_the_layout_of_its_format_version() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    [1, 3 * BLOCK_BYTES].into_iter().for_each(|size_bytes| sync_record(&mut opened, &vec![7; size_bytes]));
    let version = u32::from_le_bytes(*disk.read_metadata().unwrap().unwrap().first_chunk().unwrap());
    let (min_version, expected_digest) = LOG_LAYOUT;
    assert!(version >= min_version, "version={version} is below min_version={min_version}");
    let digest = hash_log_files(&*disk.create_disk().file_system);
    assert_eq!(
        digest, expected_digest,
        "the log's layout has changed: raise LATEST_FORMAT_VERSION, and update LOG_LAYOUT"
    );
}

fn open_as_next_release(disk: &MemoryDisk) -> Opened {
    let config = StorageConfig { latest_format_version: LATEST_FORMAT_VERSION + 1, ..create_config() };
    Storage::open(disk.create_disk(), config).unwrap()
}

#[test]
fn test_raised_version_is_refused_as_soon_as_its_record_is_synced() {
    let (disk, next_version) = (MemoryDisk::new(1), LATEST_FORMAT_VERSION + 1);
    let is_refused = || {
        let result = Storage::open(disk.create_disk(), create_config());
        matches!(result, Err(OpenError::NewerFormat { format_version, .. }) if format_version == next_version)
    };
    sync_record(&mut open_as_next_release(&disk), b"earlier");
    assert!(!is_refused());

    let mut opened = open_as_next_release(&disk);
    assert!(opened.storage.raise_format_version(next_version) && !opened.storage.raise_format_version(next_version));
    assert_eq!(opened.storage.get_format_versions().durable, OLDEST_FORMAT_VERSION);
    sync_record(&mut opened, b"later");
    assert_eq!(opened.storage.get_format_versions().durable, next_version);
    drop(opened);
    assert!(is_refused());

    let mut opened = open_as_next_release(&disk);
    assert_eq!(opened.recovery.records, [&b"earlier"[..], b"later"]);
    opened.storage.begin_checkpoint(Bytes::new()).unwrap();
    opened.run_jobs();
    drop(opened);
    assert!(is_refused());
}
