//! Tells when the process nears its limit on open files, since each table keeps one descriptor.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::{Resource, getrlimit};

/// For the log, a checkpoint and the scrubber of one store.
const MIN_RESERVED_COUNT: u64 = 24;
/// A checkpoint opens a table for each replica, and a merge opens its outputs before it closes its inputs. Neither adds
/// more tables than the shard has, or than about this many.
const MAX_MERGE_FILE_COUNT: u64 = 128;

static IS_NEAR_LIMIT: AtomicBool = AtomicBool::new(false);

/// Returns `None` if no descriptor is free. `file` is any open file.
fn count_descriptors(file: &File) -> Option<u64> {
    // From Linux 6.2 on, the size of this directory is the number of its entries.
    let listed_count = fs::metadata("/proc/self/fd").ok().map(|metadata| metadata.len()).filter(|&count| count > 0);
    // A duplicate gets the lowest free number. That is only a lower bound.
    listed_count.or_else(|| Some(rustix::io::fcntl_dupfd_cloexec(file, 0).ok()?.as_raw_fd() as u64))
}

/// Returns whether only the descriptors are free that `store_count` stores with `table_count` files each need for their
/// background work, or a sixteenth of the limit. `file` is any open file.
pub(crate) fn is_near_descriptor_limit(file: &File, table_count: u64, store_count: u64) -> bool {
    let Some(limit) = getrlimit(Resource::Nofile).current else { return false };
    let reserved_count =
        (limit / 16).max(store_count * (MIN_RESERVED_COUNT + 2 * table_count.min(MAX_MERGE_FILE_COUNT)));
    let used_count = count_descriptors(file).unwrap_or(limit);
    let is_near_limit = used_count + reserved_count >= limit;
    if !IS_NEAR_LIMIT.swap(is_near_limit, Ordering::Relaxed) && is_near_limit {
        tracing::warn!(used_count, limit, "too many open files; the disk counts as full until LimitNOFILE is raised");
    }
    is_near_limit
}
