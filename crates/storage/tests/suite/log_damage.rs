//! Damage to synced frames is corrected or reported, also in the last frame.

use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::{BLOCK_BYTES, FileSystem, OpenError, Opened, Storage};

use crate::{create_config, open_storage, sync_record};

const RECORDS: [&[u8]; 3] = [b"first record", b"second record", b"third record"];

fn write_records(seed: u64) -> (MemoryDisk, Opened) {
    let disk = MemoryDisk::new(seed);
    let mut opened = open_storage(&disk);
    opened.storage.enable_marker();
    RECORDS.iter().for_each(|record| sync_record(&mut opened, record));
    (disk, opened)
}

/// Passes `block_count` blocks to `damage`, from the one of each segment that satisfies `is_first`.
fn damage_blocks_from(
    disk: &MemoryDisk,
    is_first: impl Fn(&[u8]) -> bool,
    block_count: usize,
    damage: impl Fn(&mut [u8]),
) {
    for (file_number, size_bytes) in disk.list_files().unwrap() {
        let mut file = disk.open_file(file_number).unwrap();
        let mut contents = vec![0; size_bytes as usize];
        file.read_at(0, &mut contents).unwrap();
        contents.chunks_mut(BLOCK_BYTES).skip_while(|block| !is_first(block)).take(block_count).for_each(&damage);
        file.write_at(0, &contents).and_then(|()| file.sync_data()).unwrap();
    }
}

/// Passes both blocks of the frame that holds `record` to `damage`, so that its parity is of no use.
fn damage_frame(disk: &MemoryDisk, record: &[u8], damage: impl Fn(&mut [u8])) {
    damage_blocks_from(disk, |block| has_bytes(block, record), 2, damage);
}

fn has_bytes(block: &[u8], pattern: &[u8]) -> bool {
    block.windows(pattern.len()).any(|bytes| bytes == pattern)
}

fn is_reported_as_damaged(disk: &MemoryDisk) -> bool {
    matches!(Storage::open(disk.create_disk(), create_config()), Err(OpenError::Damaged(_)))
}

fn run_ticks(opened: &mut Opened, tick_count: usize) {
    for _ in 0..tick_count {
        opened.storage.handle_tick();
        opened.run_jobs();
    }
}

#[test]
fn test_flipped_bit_of_any_frame_is_corrected_at_every_start() {
    for (record, offset) in RECORDS.into_iter().flat_map(|record| (0..80).map(move |offset| (record, offset))) {
        let (disk, _) = write_records(1);
        damage_frame(&disk, record, |frame| frame[offset] ^= 1 << (offset % 8));
        for _ in 0..2 {
            let Opened { storage, recovery, .. } = open_storage(&disk);
            assert!(recovery.records == RECORDS && recovery.is_current, "offset={offset}");
            assert_eq!(storage.get_statistics().damaged_range_count, 1);
        }
    }
}

#[test]
fn test_any_destroyed_block_of_the_log_loses_no_record_also_after_a_reboot() {
    // The frames have one to three blocks of data, and one batch crosses segments.
    let records = [10, 5_000, 20_000, 9_000, 10]
        .map(|size_bytes| Vec::from_iter((0..size_bytes).map(|index| (index % 251) as u8)));
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    records.iter().for_each(|record| sync_record(&mut opened, record));
    let mut corrected_count = 0;
    for (file_number, size_bytes) in disk.list_files().unwrap() {
        for (offset, byte) in (0..size_bytes).step_by(BLOCK_BYTES).flat_map(|offset| [(offset, 0), (offset, 0xab)]) {
            let disk = disk.copy_machine();
            disk.reboot();
            let mut file = disk.open_file(file_number).unwrap();
            file.write_at(offset, &[byte; BLOCK_BYTES]).and_then(|()| file.sync_data()).unwrap();
            let mut opened = open_storage(&disk);
            assert!(opened.recovery.records == records, "file_number={file_number}, offset={offset}");
            corrected_count += opened.storage.get_statistics().damaged_range_count;
            sync_record(&mut opened, b"later record");
            assert_eq!(open_storage(&disk).recovery.records.len(), records.len() + 1);
        }
    }
    assert!(corrected_count >= 20, "corrected_count={corrected_count}");
}

#[test]
fn test_marker_shows_that_a_destroyed_last_frame_is_no_torn_write() {
    for offsets in [0..8, 8..40, 40..70, 60..70] {
        let (disk, _) = write_records(1);
        damage_frame(&disk, RECORDS[2], |frame| frame[offsets.clone()].fill(0xab));
        assert!(is_reported_as_damaged(&disk), "offsets={offsets:?}");
        let opened = Storage::open_with_truncation(disk.create_disk(), create_config(), |_| Vec::new()).unwrap();
        assert!(opened.recovery.records == RECORDS[..2] && !opened.recovery.is_current);
        assert_eq!(opened.storage.get_statistics().damaged_range_count, 1);
        assert!(open_storage(&disk).recovery.records == RECORDS[..2]);
    }
}

#[test]
fn test_one_empty_frame_shows_after_a_reboot_that_a_destroyed_frame_was_synced() {
    let (disk, mut opened) = write_records(1);
    let sync_count = opened.storage.get_statistics().sync_count;
    run_ticks(&mut opened, 10);
    assert_eq!(opened.storage.get_statistics().sync_count, sync_count + 1);
    disk.reboot();
    damage_frame(&disk, RECORDS[2], |frame| frame.fill(0));
    assert!(is_reported_as_damaged(&disk));
}

fn append_unreplicated_record(opened: &mut Opened, record: &[u8]) {
    opened.storage.append_record(|output| output.extend_from_slice(record));
    opened.storage.mark_record_unreplicated();
    opened.run_jobs();
}

/// Returns a disk that lost power right after the sync of the last of [`RECORDS`].
fn write_unreplicated_records() -> MemoryDisk {
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    RECORDS.iter().for_each(|record| append_unreplicated_record(&mut opened, record));
    disk.lose_power();
    disk
}

#[test]
fn test_unreplicated_frame_that_is_destroyed_right_after_its_sync_and_a_reboot_is_reported() {
    let faults: [fn(&MemoryDisk); 3] = [
        MemoryDisk::erase_last_log_frame,
        |disk| RECORDS[1..].iter().for_each(|record| damage_frame(disk, record, |frame| frame.fill(0xab))),
        |disk| disk.list_files().unwrap().into_iter().for_each(|(number, _)| disk.remove_file(number).unwrap()),
    ];
    for (inject_fault, intact_count) in faults.into_iter().zip([2, 1, 0]) {
        let disk = write_unreplicated_records();
        inject_fault(&disk);
        assert!(is_reported_as_damaged(&disk), "intact_count={intact_count}");
        let summarize = |_: &[_]| vec!["summary".into()];
        Storage::open_with_truncation(disk.create_disk(), create_config(), summarize).unwrap();
        assert_eq!(open_storage(&disk).recovery.records, [&RECORDS[..intact_count], &[b"summary"]].concat());
    }
}

#[test]
fn test_power_loss_at_any_step_of_an_unreplicated_write_is_no_damage() {
    for (seed, operation_count) in (0..50).flat_map(|seed| (0..7).map(move |count| (seed, count))) {
        let disk = MemoryDisk::new(seed);
        let mut opened = open_storage(&disk);
        append_unreplicated_record(&mut opened, RECORDS[0]);
        disk.fail_after(operation_count);
        append_unreplicated_record(&mut opened, RECORDS[1]);
        disk.lose_power();
        let record_count = open_storage(&disk).recovery.records.len() as u64;
        assert!(
            record_count >= opened.storage.get_synced_sequence().0,
            "seed={seed}, operation_count={operation_count}"
        );
    }
}

#[test]
fn test_destroyed_position_file_loses_no_record_and_is_rewritten() {
    let disk = write_unreplicated_records();
    disk.open_position_file().unwrap().write_at(0, &[0xab; BLOCK_BYTES]).unwrap();
    let mut opened = open_storage(&disk);
    assert_eq!(opened.recovery.records, RECORDS);
    append_unreplicated_record(&mut opened, b"later record");
    disk.erase_last_log_frame();
    assert!(is_reported_as_damaged(&disk));
}

#[test]
fn test_only_a_batch_with_an_unreplicated_record_takes_a_second_sync() {
    let (_, mut opened) = write_records(1);
    let sync_count = opened.storage.get_statistics().sync_count;
    append_unreplicated_record(&mut opened, b"unreplicated record");
    assert_eq!(opened.storage.get_statistics().sync_count, sync_count + 2);
    sync_record(&mut opened, b"replicated record");
    assert_eq!(opened.storage.get_statistics().sync_count, sync_count + 3);
}

#[test]
fn test_destroyed_empty_last_frame_is_no_damage() {
    let (disk, mut opened) = write_records(1);
    run_ticks(&mut opened, 10);
    // A frame starts with its number.
    let frame_number = (opened.storage.get_statistics().sync_count - 1).to_le_bytes();
    damage_blocks_from(&disk, |block| block.starts_with(&frame_number), 2, |block| block[16..48].fill(0xab));
    let recovery = open_storage(&disk).recovery;
    assert!(recovery.records == RECORDS && !recovery.is_current);
}

/// The later records can depend on the destroyed ones, so they must not be replayed.
#[test]
fn test_intact_records_after_a_destroyed_frame_are_replaced_with_their_summary() {
    let (disk, _) = write_records(1);
    damage_frame(&disk, RECORDS[1], |frame| frame.fill(0));
    let opened = Storage::open_with_truncation(disk.create_disk(), create_config(), |later_records| {
        assert_eq!(later_records, &RECORDS[2..]);
        vec!["summary".into()]
    });
    assert_eq!(opened.unwrap().recovery.records, [RECORDS[0], b"summary"]);
}
