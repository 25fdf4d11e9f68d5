//! Reads that tell damage from a transient failure.
//!
//! Invariant: data counts as damaged only after repeated reads past the page cache have failed, and as unreadable only
//! if the device has then answered another read.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

use coppicedb_storage::is_unreadable;
use rustix::fs::{Advice, fadvise};

/// The delays before the further reads of unreadable data.
const UNREADABLE_DATA_DELAYS: [Duration; 3] =
    [Duration::from_millis(50), Duration::from_millis(200), Duration::from_secs(1)];
/// Data that fails its checksum is read this many times.
const READ_ATTEMPT_COUNT: usize = 3;

/// Returns the names of the entries of `directory`, and none if it is absent.
pub(crate) fn list_names(directory: &Path) -> io::Result<Vec<String>> {
    match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect(),
    }
}

/// A file of an old store. A missing one reads like an empty one.
pub(super) struct OldFile {
    path: PathBuf,
    file: Option<fs::File>,
    pub size_bytes: u64,
}

impl OldFile {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = match fs::File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result?),
        };
        let size_bytes = file.as_ref().map_or(Ok(0), |file| file.metadata().map(|metadata| metadata.len()))?;
        Ok(Self { path, file, size_bytes })
    }

    /// Reads `offsets` once. Returns `None` if they are unreadable or exceed the file.
    pub fn read_bytes(&self, offsets: &Range<u64>) -> io::Result<Option<Vec<u8>>> {
        let Some(file) = self.file.as_ref().filter(|_| offsets.end <= self.size_bytes) else { return Ok(None) };
        let mut data = vec![0; offsets.end.saturating_sub(offsets.start) as usize];
        match file.read_exact_at(&mut data, offsets.start) {
            Err(error) if is_unreadable(&error) => Ok(None),
            result => result.map(|()| Some(data)),
        }
    }

    /// Returns the result of `parse` for the bytes at `offsets`, or `None` if they are damaged.
    pub fn read_valid<T>(&self, offsets: &Range<u64>, parse: impl Fn(Vec<u8>) -> Option<T>) -> io::Result<Option<T>> {
        let Some(file) = self.file.as_ref().filter(|_| offsets.end <= self.size_bytes) else { return Ok(None) };
        let mut delays = UNREADABLE_DATA_DELAYS.into_iter();
        let mut invalid_count = 0;
        while invalid_count < READ_ATTEMPT_COUNT {
            match self.read_bytes(offsets)?.map(&parse) {
                Some(Some(result)) => return Ok(Some(result)),
                Some(None) => invalid_count += 1,
                None => match delays.next() {
                    Some(delay) => thread::sleep(delay),
                    None => {
                        self.probe_device()?;
                        return Ok(self.read_bytes(offsets)?.and_then(parse));
                    }
                },
            }
            fadvise(file, 0, None, Advice::DontNeed)?;
        }
        Ok(None)
    }

    /// Fails unless the device returns the first byte of some file beside this one.
    fn probe_device(&self) -> io::Result<()> {
        let read_first_byte = |name: &String| {
            let file = fs::File::open(self.path.with_file_name(name))?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
            file.read_exact_at(&mut [0], 0)
        };
        let directory = self.path.parent().expect("the file is in a store directory");
        if list_names(directory)?.iter().any(|name| read_first_byte(name).is_ok()) {
            return Ok(());
        }
        Err(io::Error::other(format!("the device fails every read in directory={}", directory.display())))
    }
}
