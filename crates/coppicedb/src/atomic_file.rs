//! Replacing a small file durably.

use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::{fs, path::Path};

/// Replaces `path` with a file that has `text` and the permissions `mode`. After a crash, `path` has either its previous
/// content or all of `text`.
pub fn write_file_atomically(path: &Path, text: &str, mode: u32) -> io::Result<()> {
    let mut temporary_path = path.as_os_str().to_owned();
    temporary_path.push(".tmp");
    let mut file = fs::File::options().write(true).create(true).truncate(true).mode(mode).open(&temporary_path)?;
    file.write_all(text.as_bytes())?;
    file.sync_all()?;
    fs::rename(&temporary_path, path)?;
    fs::File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
}
