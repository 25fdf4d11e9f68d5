//! Restores the heap's huge pages, as far as they fit, after a process has split them to stay within `--memory`.
//!
//! The kernel would restore them without regard to that limit, so its own use of huge pages stays disabled. See
//! `journal/decisions/1040-restoring-huge-pages.md`.
//!
//! Invariant: a collapse never takes the resident size above `max_resident_bytes`.

use super::memory::read_resident_bytes;
use rustix::thread::disable_transparent_huge_pages;
use std::time::{Duration, Instant};
use std::{fs, ptr, thread};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Smaller mappings are stacks and buffers, and no arenas of the allocator.
const MIN_ARENA_BYTES: usize = 32 << 20;
/// One collapse may use this fraction of the remaining memory, so the last of it goes to the densest ranges.
const HEADROOM_DIVISOR: u64 = 32;
/// A collapse copies 2 MiB, and blocks page faults meanwhile. The thread therefore pauses after this much work.
const STEP_DURATION: Duration = Duration::from_micros(500);
const STEP_INTERVAL: Duration = Duration::from_millis(50);
const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// The value on every Linux architecture. The crate `libc` has it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// Returns the anonymous memory in huge pages, or 0 without `/proc`.
pub(super) fn read_huge_page_bytes() -> u64 {
    let sizes = fs::read_to_string("/proc/self/smaps_rollup").unwrap_or_default();
    let size_text = sizes.lines().find_map(|line| line.strip_prefix("AnonHugePages:")?.strip_suffix("kB"));
    size_text.and_then(|text| text.trim().parse::<u64>().ok()).unwrap_or(0) << 10
}

/// Runs for ever. The thread needs the normal priority, because requests can wait for a lock that it holds.
pub(super) fn restore_huge_pages(max_resident_bytes: u64) {
    loop {
        thread::sleep(PASS_INTERVAL);
        let mut step_started_at = Instant::now();
        for address in list_heap_addresses() {
            collapse_range(address, || max_resident_bytes.saturating_sub(read_resident_bytes()));
            if step_started_at.elapsed() >= STEP_DURATION {
                thread::sleep(STEP_INTERVAL);
                step_started_at = Instant::now();
            }
        }
    }
}

/// Returns the start of each aligned range of [`HUGE_PAGE_BYTES`] in the large anonymous mappings.
fn list_heap_addresses() -> Vec<usize> {
    let parse_arena = |line: &str| {
        let [range, "rw-p", _, _, "0", ..] = line.split_whitespace().collect::<Vec<_>>()[..] else { return None };
        let (start, end) = range.split_once('-')?;
        let (start, end) = (usize::from_str_radix(start, 16).ok()?, usize::from_str_radix(end, 16).ok()?);
        (end - start >= MIN_ARENA_BYTES).then(|| start.div_ceil(HUGE_PAGE_BYTES)..end / HUGE_PAGE_BYTES)
    };
    let mappings = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    mappings.lines().filter_map(parse_arena).flatten().map(|index| index * HUGE_PAGE_BYTES).collect()
}

/// Returns the bytes of the range at `address` that are not resident, or `None` if it is not mapped.
fn measure_absent_bytes(address: usize) -> Option<usize> {
    let page_bytes = rustix::param::page_size();
    let mut page_states = vec![0; HUGE_PAGE_BYTES.div_ceil(page_bytes)];
    // SAFETY: the kernel writes one byte for each page of the range, and does not access the range itself.
    let status =
        unsafe { libc::mincore(ptr::without_provenance_mut(address), HUGE_PAGE_BYTES, page_states.as_mut_ptr()) };
    (status == 0).then(|| page_states.iter().filter(|&state| state & 1 == 0).count() * page_bytes)
}

/// Makes the range at `address` one huge page, if at least half of it is resident and the rest fits. It has no effect
/// before Linux 6.1, or if the range is one already.
fn collapse_range(address: usize, measure_headroom_bytes: impl FnOnce() -> u64) {
    let is_dense = measure_absent_bytes(address).is_some_and(|absent_bytes| {
        absent_bytes == 0
            || (absent_bytes <= HUGE_PAGE_BYTES / 2
                && absent_bytes as u64 <= measure_headroom_bytes() / HEADROOM_DIVISOR)
    });
    if is_dense {
        disable_transparent_huge_pages(false).ok();
        // SAFETY: a collapse changes no content, and fails for an address that is not mapped.
        unsafe { libc::madvise(ptr::without_provenance_mut(address), HUGE_PAGE_BYTES, MADV_COLLAPSE) };
        disable_transparent_huge_pages(true).ok();
    }
}
