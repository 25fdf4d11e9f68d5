//! Tells when the process nears its limit on open files, since each table file keeps two descriptors.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Resource, getrlimit};

/// Checkpoints and compactions need descriptors for their outputs before they close their inputs. They get this many,
/// or a sixteenth of the limit if that is more.
const MIN_RESERVED_COUNT: u64 = 16;

static IS_NEAR_LIMIT: AtomicBool = AtomicBool::new(false);

/// Returns whether only the reserved descriptors are free. `file` is any open file.
pub(crate) fn is_near_descriptor_limit(file: &File) -> bool {
    let Some(limit) = getrlimit(Resource::Nofile).current else { return false };
    let reserved_count = (limit / 16).max(MIN_RESERVED_COUNT);
    // A duplicate gets the lowest free number, so all below it are in use.
    let used_count = rustix::io::fcntl_dupfd_cloexec(file, 0).map_or(limit, |duplicate| duplicate.as_raw_fd() as u64);
    let is_near_limit = used_count + reserved_count >= limit;
    if !IS_NEAR_LIMIT.swap(is_near_limit, Ordering::Relaxed) && is_near_limit {
        tracing::warn!(used_count, limit, "too many open files; the disk counts as full until LimitNOFILE is raised");
    }
    is_near_limit
}
