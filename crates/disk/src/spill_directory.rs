//! Spill files, named `<id in hexadecimal>.spill`. Their directory exists only once one has been written.

use std::io::{Read, Write};
use std::path::PathBuf;
use std::{fs, io};

use coppicedb_storage::SpillDirectory;
use rustix::fs::{Advice, fadvise};

use crate::create_durable_directory;
use crate::file_system::ignore_not_found;

const FILE_SUFFIX: &str = ".spill";

pub(crate) struct LocalSpillDirectory(pub PathBuf);

impl LocalSpillDirectory {
    fn get_file_path(&self, file_id: u64) -> PathBuf {
        self.0.join(format!("{file_id:016x}{FILE_SUFFIX}"))
    }
}

/// A file is rarely read twice, so it should not displace the store from the page cache.
fn evict_pages(file: &fs::File) {
    fadvise(file, 0, None, Advice::DontNeed).ok();
}

impl SpillDirectory for LocalSpillDirectory {
    fn list_spill_files(&self) -> io::Result<Vec<(u64, u64)>> {
        let mut files = Vec::new();
        if !self.0.try_exists()? {
            return Ok(files);
        }
        for entry in fs::read_dir(&self.0)? {
            let entry = entry?;
            let parse_id = |name: &str| u64::from_str_radix(name.strip_suffix(FILE_SUFFIX)?, 16).ok();
            if let Some(file_id) = entry.file_name().to_str().and_then(parse_id) {
                files.push((file_id, entry.metadata()?.len()));
            }
        }
        Ok(files)
    }

    fn write_spill_file(&self, file_id: u64, contents: &[u8]) -> io::Result<()> {
        create_durable_directory(&self.0)?;
        let mut file = fs::File::create_new(self.get_file_path(file_id))?;
        file.write_all(contents)?;
        file.sync_data()?;
        evict_pages(&file);
        Ok(())
    }

    fn read_spill_file(&self, file_id: u64) -> io::Result<Vec<u8>> {
        let (mut file, mut contents) = (fs::File::open(self.get_file_path(file_id))?, Vec::new());
        file.read_to_end(&mut contents)?;
        evict_pages(&file);
        Ok(contents)
    }

    fn remove_spill_file(&self, file_id: u64) -> io::Result<()> {
        ignore_not_found(fs::remove_file(self.get_file_path(file_id)))
    }

    fn sync_spill_directory(&self) -> io::Result<()> {
        fs::File::open(&self.0)?.sync_all()
    }
}
