//! Obsolete table files that wait to be overwritten.
//!
//! Overwriting allocates neither disk blocks nor page cache, and a deletion can stall the disk while it discards
//! blocks.
//!
//! Invariant: a spare has one name, and both synced copies of the manifest omit it. A name that power loss
//! restores is therefore deleted at the next start, whatever the file then holds.

use std::collections::VecDeque;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;
use std::{fs, io};

use coppicedb_storage::BLOCK_BYTES;
use parking_lot::Mutex;

use super::pacing::Pacing;
use crate::file_system::ignore_not_found;

const SPARE_SUFFIX: &str = ".spare";
/// Freeing this much stalls a busy disk for about a millisecond.
const SHRINK_STEP_BYTES: u64 = 1 << 20;
/// A merge retires dozens of small files at once, whose discards would delay the log.
const MIN_SPARE_BYTES: u64 = BLOCK_BYTES as u64;

pub(super) struct SpareFiles {
    /// The size and path of each spare, oldest first.
    files: Mutex<VecDeque<(u64, PathBuf)>>,
    last_number: AtomicU64,
}

impl SpareFiles {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let mut files = VecDeque::new();
        let mut last_number = 0;
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            if let Some(number) =
                path.file_name().and_then(|name| name.to_str()?.strip_suffix(SPARE_SUFFIX)?.parse().ok())
            {
                last_number = last_number.max(number);
                files.push_back((path.metadata().map_or(0, |metadata| metadata.len()), path));
            }
        }
        Ok(Self { files: Mutex::new(files), last_number: AtomicU64::new(last_number) })
    }

    /// Removes the name `path`, and keeps the file as a spare unless it is tiny.
    pub fn retire_file(&self, path: &Path) -> io::Result<()> {
        // A symbolic link is small, and so never becomes a spare.
        let metadata = path.symlink_metadata()?;
        if metadata.nlink() > 1 || metadata.len() < MIN_SPARE_BYTES {
            return fs::remove_file(path);
        }
        let number = self.last_number.fetch_add(1, Ordering::Relaxed) + 1;
        let spare_path = path.with_file_name(format!("{number}{SPARE_SUFFIX}"));
        // A new name can need a block of a full disk.
        if fs::rename(path, &spare_path).is_err() {
            return fs::remove_file(path);
        }
        self.files.lock().push_back((metadata.len(), spare_path));
        Ok(())
    }

    pub fn sum_bytes(&self) -> u64 {
        self.files.lock().iter().map(|(size_bytes, _)| size_bytes).sum()
    }

    /// Returns the file `path`, which is the spare that is nearest to `expected_bytes`, or empty.
    pub fn create_file(&self, path: &Path, expected_bytes: u64) -> io::Result<fs::File> {
        // A file that a crash has left can have a second name.
        ignore_not_found(fs::remove_file(path))?;
        let mut files = self.files.lock();
        let max_bytes = (2 * expected_bytes).next_multiple_of(BLOCK_BYTES as u64);
        let candidates = files.iter().enumerate().filter(|(_, (size_bytes, _))| *size_bytes <= max_bytes);
        let index =
            candidates.min_by_key(|(_, (size_bytes, _))| size_bytes.abs_diff(expected_bytes)).map(|(index, _)| index);
        let spare = index.and_then(|index| files.remove(index));
        drop(files);
        if let Some((_, spare_path)) = spare
            && claim_spare(&spare_path)?
        {
            fs::rename(spare_path, path)?;
        }
        fs::File::options().write(true).create(true).truncate(false).open(path)
    }

    /// Removes the largest spares without a pause, until all take at most `limit_bytes`.
    pub fn release_space(&self, limit_bytes: u64) -> io::Result<()> {
        while self.sum_bytes() > limit_bytes {
            let mut files = self.files.lock();
            let index = (0..files.len()).max_by_key(|&index| files[index].0);
            let Some((_, path)) = index.and_then(|index| files.remove(index)) else { break };
            drop(files);
            ignore_not_found(fs::remove_file(path))?;
        }
        Ok(())
    }

    /// Removes the oldest spare, whose size is the least in demand, if all of them exceed `limit_bytes`. Returns
    /// whether they did.
    pub fn remove_surplus_file(&self, limit_bytes: u64, pacing: &Pacing) -> io::Result<bool> {
        let has_surplus = self.sum_bytes() >= limit_bytes;
        let Some((_, path)) = self.files.lock().pop_front_if(|_| has_surplus) else { return Ok(false) };
        if claim_spare(&path)? {
            let file = fs::File::options().write(true).open(&path)?;
            fs::remove_file(&path)?;
            shrink_file(&file, 0, pacing)?;
        }
        Ok(true)
    }
}

/// Returns whether the spare `path` may be changed. Removes that name if it has another, as in a copy by hard links.
fn claim_spare(path: &Path) -> io::Result<bool> {
    let is_exclusive = path.metadata().is_ok_and(|metadata| metadata.nlink() == 1);
    if !is_exclusive {
        ignore_not_found(fs::remove_file(path))?;
    }
    Ok(is_exclusive)
}

/// Truncates `file` to at most `size_bytes`. Each step is synced, because a journal commit discards all freed blocks.
pub(super) fn shrink_file(file: &fs::File, size_bytes: u64, pacing: &Pacing) -> io::Result<()> {
    let mut current_bytes = file.metadata()?.len();
    while current_bytes > size_bytes {
        let step_bytes = if pacing.is_idle() { u64::MAX } else { SHRINK_STEP_BYTES };
        // The padding of a direct write frees no block, and the caller syncs the file.
        if size_bytes > 0 && current_bytes <= size_bytes.next_multiple_of(BLOCK_BYTES as u64) {
            return file.set_len(size_bytes);
        }
        current_bytes = current_bytes.saturating_sub(step_bytes).max(size_bytes);
        let started_at = Instant::now();
        file.set_len(current_bytes)?;
        file.sync_data()?;
        pacing.wait_after_deletion(SHRINK_STEP_BYTES, started_at);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_spare_is_reused_unless_it_has_another_name() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        let spares = SpareFiles::open(directory.path()).unwrap();
        let create_file = |name| spares.create_file(&get_path(name), SHRINK_STEP_BYTES).unwrap();
        create_file("1.table").set_len(SHRINK_STEP_BYTES).unwrap();
        spares.retire_file(&get_path("1.table")).unwrap();
        assert_eq!(create_file("2.table").metadata().unwrap().len(), SHRINK_STEP_BYTES);

        fs::hard_link(get_path("2.table"), get_path("3.table")).unwrap();
        spares.retire_file(&get_path("2.table")).unwrap();
        assert_eq!(create_file("4.table").metadata().unwrap().len(), 0);

        spares.retire_file(&get_path("3.table")).unwrap();
        fs::hard_link(&spares.files.lock().front().unwrap().1, get_path("backup")).unwrap();
        assert_eq!(create_file("5.table").metadata().unwrap().len(), 0);
        assert_eq!(get_path("backup").metadata().unwrap().len(), SHRINK_STEP_BYTES);
    }

    #[test]
    fn test_key_file_and_small_table_each_reuse_the_spare_of_their_size() {
        let directory = tempfile::tempdir().unwrap();
        let get_path = |name| directory.path().join(name);
        let spares = SpareFiles::open(directory.path()).unwrap();
        for (name, size_bytes) in [("1.table", 1 << 20), ("1.keys", 32 << 10)] {
            spares.create_file(&get_path(name), 0).unwrap().set_len(size_bytes).unwrap();
            spares.retire_file(&get_path(name)).unwrap();
        }
        for (name, size_bytes) in [("2.keys", 32 << 10), ("2.table", 1 << 20)] {
            assert_eq!(spares.create_file(&get_path(name), size_bytes).unwrap().metadata().unwrap().len(), size_bytes);
        }
    }

    #[test]
    fn test_spares_of_an_earlier_process_are_removed_down_to_the_limit() {
        let directory = tempfile::tempdir().unwrap();
        for name in ["1.spare", "2.spare", "3.table"] {
            fs::write(directory.path().join(name), [0; 100]).unwrap();
        }
        let spares = SpareFiles::open(directory.path()).unwrap();
        let pacing = Pacing::new(Default::default());
        for (limit_bytes, expected_count) in [(300, 3), (150, 2), (0, 1)] {
            while spares.remove_surplus_file(limit_bytes, &pacing).unwrap() {}
            assert_eq!(fs::read_dir(directory.path()).unwrap().count(), expected_count, "limit_bytes={limit_bytes}");
        }
    }
}
