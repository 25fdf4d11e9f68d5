//! The file in which a process that stops on damage tells the next one the cause. It has one line for each stop.
//!
//! A cause that names a table file makes the next start copy that file. Any other cause can be a fault of the memory, so
//! it replaces the store only if it has stopped two processes within an hour.

use std::io::Write;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use super::parse_table_name;

const FILE_NAME: &str = "DAMAGED";
const CAUSE_LIFETIME: Duration = Duration::from_secs(3_600);

fn read_causes(store_directory: &Path) -> String {
    // Without the marker, the damage is found again.
    fs::read_to_string(store_directory.join(FILE_NAME)).unwrap_or_default()
}

pub(super) fn append_cause(store_directory: &Path, cause: &str) -> io::Result<()> {
    let mut file = fs::File::options().append(true).create(true).open(store_directory.join(FILE_NAME))?;
    if file.metadata()?.modified()?.elapsed().is_ok_and(|age| age > CAUSE_LIFETIME) {
        file.set_len(0)?;
    }
    file.write_all(format!("\n{}", cause.replace('\n', " ")).as_bytes())
}

pub(super) fn read_marked_table(store_directory: &Path) -> Option<String> {
    read_causes(store_directory).lines().last().and_then(parse_table_name).map(str::to_owned)
}

pub(super) fn remove_marker(store_directory: &Path) -> io::Result<()> {
    fs::remove_file(store_directory.join(FILE_NAME))
}

/// Returns the cause if the same damage outside of any table file has stopped the last two processes that met damage.
pub(crate) fn find_repeated_damage(store_directory: &Path) -> Option<String> {
    let causes = read_causes(store_directory);
    let mut causes = causes.lines().rev();
    let cause = causes.next().filter(|cause| parse_table_name(cause).is_none())?;
    (causes.next() == Some(cause)).then(|| cause.to_owned())
}
