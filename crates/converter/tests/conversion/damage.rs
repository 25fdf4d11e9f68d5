//! Conversions of old stores with damaged blocks, tails, files and manifests.

use std::fs;
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};

use coppicedb_converter::Retention;
use coppicedb_converter::old::block::{BlockHandle, TRAILER_BYTES};
use coppicedb_converter::old::footer::{Footer, INDEX_BLOCK_NAME, PROPERTIES_BLOCK_NAME, decode_handles};
use coppicedb_storage::{DamagedRange, LATEST_FORMAT_VERSION, OpenError};

use crate::harness::{Contents, Files, Shard, list_paths, load_fixture, read_files};

/// Converts `files` with a restart after each step, and returns the reports of the new store.
fn convert_files(files: &Files, contents: &Contents) -> Vec<DamagedRange> {
    let shard = Shard::new(files, 0);
    while let Some(mut conversion) = shard.open_conversion(Retention::Release).unwrap() {
        conversion.run_step().unwrap();
    }
    shard.check_new_store(contents)
}

fn flip_bit(files: &Files, path: &Path, offset: u64) -> Files {
    let mut files = files.clone();
    files.get_mut(path).unwrap()[offset as usize] ^= 4;
    files
}

/// As in a directory of format 4.
fn remove_metadata_files(files: &Files) -> Files {
    let mut files = files.clone();
    files.retain(|path, _| path.extension().is_none_or(|extension| extension != "metadata"));
    files
}

/// Returns the footer of `table`, and its metadata blocks by name.
fn read_handles(table: &[u8]) -> (Footer, std::collections::BTreeMap<String, BlockHandle>) {
    let footer = Footer::decode_footer(table, table.len() as u64).unwrap();
    (footer, decode_handles(footer.list_handle.verify_block(table, 0, footer.checksum_context).unwrap()).unwrap())
}

fn find_data_end(table: &[u8]) -> u64 {
    read_handles(table).1.values().map(|handle| handle.offset).min().unwrap()
}

#[test]
fn test_damaged_block_loses_its_visible_keys_or_without_a_key_list_its_range() {
    let (files, contents) = load_fixture("small");
    let bare_files = remove_metadata_files(&files);
    let mut lost_key_count = 0;
    for path in list_paths(&files, "sst") {
        let data_bytes = find_data_end(&files[&path]);
        for offset in (0..data_bytes).step_by((data_bytes as usize / 4).max(8_000)).chain([data_bytes - 1]) {
            let reports = convert_files(&flip_bit(&files, &path, offset), &contents);
            let key_count: usize = reports.iter().map(|range| range.keys.as_ref().unwrap().len()).sum();
            assert!(key_count < 300, "path={path:?}, offset={offset}, key_count={key_count}");
            lost_key_count += key_count;
            let reports = convert_files(&flip_bit(&bare_files, &path, offset), &contents);
            assert!(reports.iter().all(|range| range.keys.is_none()));
        }
    }
    assert!(lost_key_count > 500, "lost_key_count={lost_key_count}");
}

#[test]
fn test_damaged_tail_loses_nothing_with_a_metadata_file_or_if_it_is_one_bit() {
    let (files, contents) = load_fixture("small");
    let paths = list_paths(&files, "sst");
    for path in [&paths[0], &paths[paths.len() - 1]] {
        let (footer, handles) = read_handles(&files[path]);
        let offsets = handles.values().chain([&footer.list_handle]).map(|handle| handle.offset + 1);
        for offset in offsets.chain([files[path].len() as u64 - 30]) {
            assert_eq!(convert_files(&flip_bit(&remove_metadata_files(&files), path, offset), &contents), []);
        }

        let mut damaged_files = remove_metadata_files(&files);
        let offset = handles[INDEX_BLOCK_NAME].offset as usize;
        damaged_files.get_mut(path).unwrap()[offset..offset + 8].fill(0xab);
        assert_eq!(convert_files(&damaged_files, &contents), []);

        let mut damaged_files = files.clone();
        damaged_files.get_mut(path).unwrap().truncate(find_data_end(&files[path]) as usize);
        assert_eq!(convert_files(&damaged_files, &contents), []);
        assert_ne!(convert_files(&remove_metadata_files(&damaged_files), &contents), []);
    }
}

#[test]
fn test_missing_table_loses_its_keys_and_without_its_metadata_file_the_store() {
    let (files, contents) = load_fixture("small");
    let mut lost_table_count = 0;
    for path in list_paths(&files, "sst") {
        let mut damaged_files = files.clone();
        damaged_files.remove(&path);
        let reports = convert_files(&damaged_files, &contents);
        assert!(reports.iter().all(|range| range.keys.is_some()));
        damaged_files.remove(&path.with_extension("metadata"));
        let result = Shard::new(&damaged_files, 0).inspect_store();
        assert!(reports.is_empty() || matches!(result, Err(OpenError::Damaged(_))), "path={path:?}");
        lost_table_count += usize::from(!reports.is_empty());
    }
    assert!(lost_table_count >= 5, "lost_table_count={lost_table_count}");
}

#[test]
fn test_lost_keys_beyond_their_limit_are_reported_as_ranges() {
    let (mut files, contents) = load_fixture("small");
    let path = list_paths(&files, "sst").into_iter().max_by_key(|path| files[path].len()).unwrap();
    files.remove(&path);
    let mut shard = Shard::new(&files, 0);
    shard.config.max_lost_key_bytes = 1_000;
    shard.convert_store(Retention::Keep).unwrap();
    let reports = shard.check_new_store(&contents);
    assert!(reports.iter().any(|range| range.keys.is_none()) && reports.len() < 400, "report_count={}", reports.len());
}

#[test]
fn test_damage_after_the_inspection_stops_the_conversion_and_loses_nothing_if_it_is_transient() {
    let (files, contents) = load_fixture("small");
    let path = list_paths(&files, "sst").into_iter().max_by_key(|path| files[path].len()).unwrap();
    let damaged_files = flip_bit(&files, &path, find_data_end(&files[&path]) - 1);
    for retention in [Retention::Release, Retention::Keep] {
        let shard = Shard::new(&files, 0);
        shard.open_conversion(retention).unwrap();
        let kept_path = shard.get_kept_path().join(&path);
        // The last block is written in place, because the conversion frees the start of the file.
        let offset = find_data_end(&files[&path]) - 1;
        let write_byte = |files: &Files| {
            let file = fs::File::options().write(true).open(&kept_path).unwrap();
            file.write_all_at(&[files[&path][offset as usize]], offset).unwrap();
        };
        write_byte(&damaged_files);
        for _ in 0..2 {
            let error = shard.convert_store(retention).unwrap_err();
            assert!(error.to_string().contains("the inspection did not find"), "error={error}");
        }
        write_byte(&files);
        shard.convert_store(retention).unwrap();
        assert_eq!(shard.check_new_store(&contents), []);
    }
}

#[test]
fn test_conversion_does_not_continue_without_the_old_store() {
    let (files, contents) = load_fixture("small");
    let shard = Shard::new(&files, 0);
    shard.open_conversion(Retention::Keep).unwrap().unwrap().run_step().unwrap();
    let moved_path = shard.get_path().join("moved");
    fs::rename(shard.get_kept_path(), &moved_path).unwrap();
    let error = shard.convert_store(Retention::Keep).unwrap_err();
    assert!(error.to_string().contains("the only copy"), "error={error}");
    fs::rename(&moved_path, shard.get_kept_path()).unwrap();
    shard.convert_store(Retention::Keep).unwrap();
    assert_eq!(shard.check_new_store(&contents), []);
}

#[test]
fn test_table_with_a_damaged_block_is_not_freed() {
    let (files, contents) = load_fixture("small");
    let path = list_paths(&files, "sst").into_iter().max_by_key(|path| files[path].len()).unwrap();
    let files = flip_bit(&files, &path, find_data_end(&files[&path]) / 2);
    let shard = Shard::new(&files, 0);
    while let Some(mut conversion) = shard.open_conversion(Retention::Release).unwrap() {
        conversion.run_step().unwrap();
    }
    shard.check_new_store(&contents);
    let mut expected_files = files;
    expected_files.retain(|other, _| other.with_extension("sst") == path);
    assert!(shard.get_kept_path().exists() && read_files(&shard.get_kept_path()) == expected_files);
}

#[test]
fn test_link_that_the_move_of_the_old_store_would_break_is_refused_and_nothing_changes() {
    let (files, _) = load_fixture("small");
    let table_path = list_paths(&files, "sst").pop().unwrap();
    for (link_path, target_path) in [(Path::new("store"), "linked"), (&table_path, "../linked")] {
        let shard = Shard::new(&files, 0);
        fs::rename(shard.get_path().join(link_path), shard.get_path().join("linked")).unwrap();
        symlink(target_path, shard.get_path().join(link_path)).unwrap();
        let expected_files = read_files(shard.get_path());
        let result = shard.convert_store(Retention::Release);
        assert!(matches!(&result, Err(OpenError::Io(cause)) if cause.contains("symbolic link")), "result={result:?}");
        assert!(read_files(shard.get_path()) == expected_files);
    }
}

#[test]
fn test_damage_after_the_first_step_is_reported_once_the_operator_accepts_it() {
    let (files, contents) = load_fixture("small");
    let shard = Shard::new(&files, 0);
    shard.open_conversion(Retention::Release).unwrap().unwrap().run_step().unwrap();
    let path = shard.get_kept_path().join(list_paths(&files, "sst").pop().unwrap());
    [path.with_extension("metadata"), path].iter().for_each(|path| fs::remove_file(path).unwrap());
    let error = shard.convert_store(Retention::Release).unwrap_err();
    let acceptance_path = shard.get_path().join("store/accept-loss");
    assert!(error.to_string().contains(acceptance_path.to_str().unwrap()), "error={error}");
    fs::write(&acceptance_path, "").unwrap();
    shard.convert_store(Retention::Release).unwrap();
    assert_ne!(shard.check_new_store(&contents), []);
    assert!(!acceptance_path.exists());
}

#[test]
fn test_table_that_contradicts_its_properties_is_refused_and_nothing_changes() {
    let (files, _) = load_fixture("small");
    let path = list_paths(&files, "sst").pop().unwrap();
    let (footer, handles) = read_handles(&files[&path]);
    let handle = handles[PROPERTIES_BLOCK_NAME];
    let offsets = handle.offset as usize..handle.get_end_offset() as usize;
    // A property's name omits the prefix that it shares with the previous one.
    for name_end in ["key.checksum", "entries"] {
        let mut block = files[&path][offsets.start..offsets.end - TRAILER_BYTES].to_vec();
        let name_offset = block.windows(name_end.len()).position(|window| window == name_end.as_bytes()).unwrap();
        block[name_offset + name_end.len()] ^= 1;
        let mut damaged_files = files.clone();
        damaged_files
            .get_mut(&path)
            .unwrap()
            .splice(offsets.clone(), handle.append_trailer(block, footer.checksum_context));
        let shard = Shard::new(&damaged_files, 0);
        let result = shard.convert_store(Retention::Release);
        assert!(
            matches!(&result, Err(OpenError::Io(cause)) if cause.contains("but its properties have")),
            "result={result:?}"
        );
        assert!(read_files(shard.get_path()) == damaged_files);
    }
}

#[test]
fn test_manifest_or_its_copy_must_lead_to_the_last_checkpoint() {
    let (files, contents) = load_fixture("small");
    let [copy_path] = <[PathBuf; 1]>::try_from(list_paths(&files, "copy")).unwrap();
    let path = copy_path.with_extension("");
    let size_bytes = files[&path].len();
    for offset in [0, size_bytes / 2, size_bytes - 1] {
        let [damaged_files, _] = [&path, &copy_path].map(|path| {
            let damaged_files = flip_bit(&files, path, offset as u64);
            assert_eq!(convert_files(&damaged_files, &contents), []);
            damaged_files
        });
        let shard = Shard::new(&flip_bit(&damaged_files, &copy_path, offset as u64), 0);
        assert!(matches!(shard.inspect_store(), Err(OpenError::Damaged(_))), "offset={offset}");
    }

    let mut changed_files = files.clone();
    changed_files.insert("store/CURRENT".into(), b"MANIF".into());
    assert_eq!(convert_files(&changed_files, &contents), []);

    // An earlier release was killed after a failed attempt to open the store had replaced the manifest.
    let mut changed_files = files.clone();
    for path in [Path::new("store/CURRENT"), &path, &copy_path] {
        let data = changed_files.remove(path).unwrap();
        changed_files.insert(path.with_file_name(format!("saved-{}", path.file_name().unwrap().display())), data);
    }
    changed_files.insert("store/CURRENT".into(), b"MANIFEST-009999\n".into());
    changed_files.extend(
        ["store/MANIFEST-009999", "store/MANIFEST-009999.copy"]
            .map(|path| (path.into(), files[&copy_path][..size_bytes / 2].into())),
    );
    assert_eq!(convert_files(&changed_files, &contents), []);
}

#[test]
fn test_later_checkpoint_than_the_copy_needs_a_pending_update() {
    let (files, contents) = load_fixture("small");
    let path = list_paths(&files, "sst").pop().unwrap();
    // The last block has the metadata, whose hash then tells which copy is right.
    for files in [flip_bit(&files, &path, find_data_end(&files[&path]) - 1), files] {
        let mut shard = Shard::new(&files, 0);
        let metadata = shard.copies.current.replace("an earlier checkpoint".into());
        assert!(matches!(shard.inspect_store(), Err(OpenError::Damaged(_))));
        (shard.copies.is_update_pending, shard.copies.pending) = (true, metadata);
        shard.convert_store(Retention::Keep).unwrap();
        shard.check_new_store(&contents);
    }
}

#[test]
fn test_store_that_has_replaced_a_lost_one_stays_lost() {
    let (mut files, contents) = load_fixture("small");
    files.retain(|path, _| path.extension().is_none_or(|extension| extension != "sst"));
    assert_eq!(convert_files(&files, &contents), [DamagedRange::ALL]);
}

#[test]
fn test_directory_of_the_latest_format_that_has_lost_its_tables_is_not_refused_as_newer() {
    let (mut files, contents) = load_fixture("small");
    files.retain(|path, _| path.extension().is_none_or(|extension| extension != "sst"));
    let mut shard = Shard::new(&files, 0);
    let mut metadata = shard.copies.current.take().unwrap().to_vec();
    for format_version in [LATEST_FORMAT_VERSION + 1, LATEST_FORMAT_VERSION] {
        metadata[..4].copy_from_slice(&format_version.to_le_bytes());
        let (data, checksum) = metadata.split_last_chunk_mut().unwrap();
        *checksum = xxhash_rust::xxh3::xxh3_64(data).to_le_bytes();
        shard.copies.current = Some(metadata.clone().into());
        let result = shard.convert_store(Retention::Release);
        assert_eq!(matches!(result, Err(OpenError::NewerFormat { .. })), format_version > LATEST_FORMAT_VERSION);
    }
    assert_eq!(shard.check_new_store(&contents), [DamagedRange::ALL]);
}
