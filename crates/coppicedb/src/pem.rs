//! Reading PEM files.

use std::{fs, io, path::Path};

/// Returns the content of `path` without a UTF-8 byte order mark, which would hide the first section from a parser.
pub fn read_pem_file(path: &Path) -> io::Result<Vec<u8>> {
    let content = fs::read(path)?;
    Ok(content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&content).to_vec())
}
