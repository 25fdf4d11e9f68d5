//! Keeps page faults off the threads that serve requests, and resident memory within `--memory`.
//!
//! The first access to a huge page stalls a thread for milliseconds, and for tens of them in a virtual machine whose
//! host has to supply the memory too. See `journal/decisions/062-page-faults.md`.

use super::huge_pages::{read_huge_page_bytes, restore_huge_pages};
use crate::process::lower_thread_priority;
use nix::sys::resource::{UsageWho, getrusage};
use rustix::mm::{Advice, madvise};
use std::{fs, io, sync::mpsc, thread, time::Duration};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The interval of checks while the process grows near its limit.
const SHORT_CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// A process can grow by about this much in one [`CHECK_INTERVAL`].
const MAX_INTERVAL_GROWTH_BYTES: u64 = 128 << 20;
/// A purge follows the previous one within [`CHECK_INTERVAL`] only after this much growth.
const MIN_PURGED_GROWTH_BYTES: u64 = 4 << 20;
/// The thresholds of a smaller limit are as far below it as those of this one, because requests are just as large.
const MIN_MARGIN_BASE_BYTES: u64 = 512 << 20;
const MAX_HEADROOM_BYTES: u64 = 96 << 20;
/// The headroom is about this fraction of the memory budget.
const BUDGET_DIVISOR: u64 = 32;
/// The allocator never returns memory by itself. A negative delay would also disable explicit purges.
const PURGE_DELAY_MS: libc::c_long = libc::c_long::MAX / 1024;
/// The allocator returns a freed block of this size at once. Its default of 32 MiB would include the block of
/// [`prefault_free_memory`], which would then be zeroed again at every check.
const IMMEDIATE_PURGE_KIB: libc::c_long = 1 << 30;
/// The size of the allocator's smallest pages.
const MIN_PURGE_KIB: libc::c_long = 64;
const STEP_BYTES: usize = 2 << 20;
/// The allocator gives each size class whole chunks of this size, and takes any free one that it has used before.
const ALLOCATOR_CHUNK_BYTES: usize = 32 << 20;
/// zstd allocates from glibc, which would give each prefetch thread an arena that keeps megabytes of free memory.
#[cfg(target_env = "gnu")]
const MAX_LIBC_ARENA_COUNT: i32 = 2;

/// Lets any thread reuse the free blocks of a page that was full. mimalloc would keep them for the thread that filled
/// it, but the blocks of the item cache come from other threads over time, so its memory would double. mimalloc reads
/// the option in a constructor of priority 101. See `journal/decisions/271-item-cache-size-and-admission.md`.
#[used]
#[unsafe(link_section = ".init_array.00100")]
static SHARE_FREED_PAGES: extern "C" fn() = {
    extern "C" fn share_freed_pages() {
        // SAFETY: the call only stores a number, and no other thread exists yet.
        unsafe { libmimalloc_sys::mi_option_set_default(libmimalloc_sys::mi_option_page_reclaim_on_free, -1) };
    }
    share_freed_pages
};

/// Makes the allocator keep freed memory, which the next write buffer needs again, and starts a thread that faults in
/// free memory while the process grows. Near `limit_bytes` of resident memory, that thread returns free memory instead.
pub fn retain_and_prefault_memory(budget_bytes: u64, limit_bytes: u64) -> io::Result<()> {
    retain_freed_memory();
    // SAFETY: the call has no pointer argument.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, MAX_LIBC_ARENA_COUNT)
    };
    let mut headroom_bytes = (budget_bytes / BUDGET_DIVISOR).min(MAX_HEADROOM_BYTES) as usize;
    if headroom_bytes >= ALLOCATOR_CHUNK_BYTES / 2 {
        headroom_bytes = headroom_bytes.next_multiple_of(ALLOCATOR_CHUNK_BYTES);
    }
    let subtract_margin = |divisor| limit_bytes - limit_bytes.max(MIN_MARGIN_BASE_BYTES) / divisor;
    let target_bytes = subtract_margin(16);
    let mut purger = Purger::start(subtract_margin(20), subtract_margin(12))?;
    let run_thread = move || {
        lower_thread_priority();
        let mut previous_count = count_page_faults();
        let mut populated_end = 0;
        // What is faulted in afterwards would only be returned again.
        let mut has_reached_target = false;
        let mut is_growing = false;
        loop {
            wait_for_check(limit_bytes, target_bytes, is_growing, read_resident_bytes, thread::sleep);
            is_growing = count_page_faults() != previous_count;
            if !is_growing {
                continue;
            }
            let resident_bytes = read_resident_bytes();
            if resident_bytes > target_bytes {
                has_reached_target = true;
                purger.return_free_memory();
            } else if !has_reached_target && resident_bytes + headroom_bytes as u64 <= target_bytes {
                populated_end = populated_end.max(prefault_free_memory(headroom_bytes, populated_end));
            }
            previous_count = count_page_faults();
        }
    };
    thread::Builder::new().name("prefault".into()).spawn(run_thread).map(drop)
}

/// Waits for [`CHECK_INTERVAL`], or only until a process that `is_growing` near `limit_bytes` has grown above `target_bytes`.
fn wait_for_check(
    limit_bytes: u64,
    target_bytes: u64,
    is_growing: bool,
    mut read_size: impl FnMut() -> u64,
    mut sleep: impl FnMut(Duration),
) {
    let initial_bytes = is_growing.then(&mut read_size);
    let Some(initial_bytes) = initial_bytes.filter(|size_bytes| size_bytes + MAX_INTERVAL_GROWTH_BYTES > limit_bytes)
    else {
        return sleep(CHECK_INTERVAL);
    };
    for _ in 0..CHECK_INTERVAL.as_millis() / SHORT_CHECK_INTERVAL.as_millis() {
        sleep(SHORT_CHECK_INTERVAL);
        if read_size() > target_bytes.max(initial_bytes + MIN_PURGED_GROWTH_BYTES) {
            return;
        }
    }
}

fn retain_freed_memory() {
    use libmimalloc_sys::{mi_option_arena_purge_immediate_size, mi_option_purge_delay, mi_option_set_default};
    // SAFETY: the options exist in the linked version, and no other thread sets options.
    unsafe {
        mi_option_set_default(mi_option_purge_delay, PURGE_DELAY_MS);
        mi_option_set_default(mi_option_arena_purge_immediate_size, IMMEDIATE_PURGE_KIB);
    }
}

/// Returns free memory to the kernel. That of one size class serves another only in whole chunks, so the peaks of both
/// add up.
struct Purger {
    /// Above this resident size, it splits huge pages.
    max_bytes: u64,
    /// The last purge has left more than `max_bytes`.
    is_over_limit: bool,
    /// Tells the thread that restores huge pages, before the first purge, whether the process had any.
    split_sender: Option<mpsc::Sender<bool>>,
}

impl Purger {
    /// Starts the thread that restores split huge pages up to a resident size of `restored_bytes`.
    fn start(max_bytes: u64, restored_bytes: u64) -> io::Result<Self> {
        let (split_sender, split_receiver) = mpsc::channel();
        thread::Builder::new().name("huge-pages".into()).spawn(move || {
            if split_receiver.recv() == Ok(true) {
                restore_huge_pages(restored_bytes);
            }
        })?;
        Ok(Self { max_bytes, is_over_limit: false, split_sender: Some(split_sender) })
    }

    /// Returns free huge pages, and smaller ones too if that is not enough.
    fn return_free_memory(&mut self) {
        // mimalloc also splits a huge page whose parts were free at different times, so any purge can split some.
        if let Some(sender) = self.split_sender.take() {
            sender.send(read_huge_page_bytes() > 0).ok();
        }
        // A purge skips the arenas in which nothing was freed since the previous one, whatever its page size was.
        if !self.is_over_limit {
            // SAFETY: the call has no pointer argument, and any thread may make it.
            unsafe { libmimalloc_sys::mi_arenas_purge() };
        }
        if self.is_over_limit || read_resident_bytes() > self.max_bytes {
            return_free_small_pages();
            self.is_over_limit = read_resident_bytes() > self.max_bytes;
        }
    }
}

/// Splits the huge pages that have free parts, because one live block keeps a whole one resident. See
/// `journal/decisions/426-resident-memory.md`.
fn return_free_small_pages() {
    use libmimalloc_sys::{mi_arenas_purge, mi_option_arena_purge_min_size, mi_option_get, mi_option_set};
    rustix::thread::disable_transparent_huge_pages(true).ok();
    // SAFETY: no call has a pointer argument, and no other thread sets options meanwhile.
    unsafe {
        let previous_kib = mi_option_get(mi_option_arena_purge_min_size);
        mi_option_set(mi_option_arena_purge_min_size, MIN_PURGE_KIB);
        mi_arenas_purge();
        mi_option_set(mi_option_arena_purge_min_size, previous_kib);
        #[cfg(target_env = "gnu")]
        libc::malloc_trim(0);
    }
}

/// Returns 0 without `/proc`.
pub(super) fn read_resident_bytes() -> u64 {
    let sizes = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let page_count = sizes.split(' ').nth(1).and_then(|count| count.parse::<u64>().ok());
    page_count.unwrap_or(0) * rustix::param::page_size() as u64
}

fn count_page_faults() -> i64 {
    getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| usage.minor_page_faults())
}

/// Faults in the memory that the allocator would hand out next. It is freed first, so that other threads do not have to
/// allocate beyond it meanwhile. Returns the address of its end.
fn prefault_free_memory(size_bytes: usize, populated_end: usize) -> usize {
    // The block's header must not extend it into a further chunk, which would then be used without being populated.
    let block = std::hint::black_box(Vec::<u8>::with_capacity(size_bytes.saturating_sub(STEP_BYTES / 2)));
    let address = block.as_ptr().addr() / STEP_BYTES * STEP_BYTES;
    drop(block);
    // A burst of allocations passes `populated_end`, and leaves chunks behind that are only partly faulted in.
    let is_gap = (address.saturating_sub(2 * size_bytes)..address).contains(&populated_end);
    let first_address = if is_gap { populated_end } else { address };
    for start in (first_address..address + size_bytes).step_by(STEP_BYTES) {
        // SAFETY: populating changes no content, and fails for an address that is not mapped.
        unsafe { madvise(std::ptr::without_provenance_mut(start), STEP_BYTES, Advice::LinuxPopulateWrite) }.ok();
    }
    (address + size_bytes).next_multiple_of(STEP_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_check_is_early_only_for_growth_above_the_target() {
        // The initial size and the growth in each millisecond, in MiB, and the expected wait and number of sleeps.
        let cases = [(900, 1, (65, 13)), (970, 1, (5, 1)), (970, 0, (100, 20)), (800, 1, (100, 1))];
        for (initial_mib, growth_mib, expected) in cases {
            let (elapsed_ms, mut sleep_count) = (std::cell::Cell::new(0), 0);
            let read_size = || (initial_mib + growth_mib * elapsed_ms.get()) << 20;
            wait_for_check(1_024 << 20, 960 << 20, true, read_size, |duration| {
                elapsed_ms.update(|time_ms| time_ms + duration.as_millis() as u64);
                sleep_count += 1;
            });
            assert_eq!((elapsed_ms.get(), sleep_count), expected, "initial_mib={initial_mib}, growth_mib={growth_mib}");
        }
    }

    #[test]
    fn test_freed_block_of_the_headroom_size_stays_resident() {
        retain_freed_memory();
        let block = std::hint::black_box(vec![1u8; MAX_HEADROOM_BYTES as usize]);
        let page_address = (block.as_ptr().addr() + block.len() / 2).next_multiple_of(STEP_BYTES);
        drop(block);
        let mut page_state = 0;
        // SAFETY: the range is within one page, so the kernel writes one byte.
        let status = unsafe { libc::mincore(std::ptr::without_provenance_mut(page_address), 1, &raw mut page_state) };
        assert_eq!((status, page_state & 1), (0, 1));
    }

    /// It needs a process of its own, as `cargo nextest` provides.
    #[test]
    fn test_split_huge_pages_are_restored_as_far_as_they_fit() {
        const BLOCK_COUNT: usize = 1 << 17;
        let allocate_block = || std::hint::black_box(vec![1u8; 1_000]);
        retain_freed_memory();
        let mut blocks: Vec<_> = std::iter::repeat_with(allocate_block).take(BLOCK_COUNT).collect();
        let (initial_bytes, initial_huge_bytes) = (read_resident_bytes(), read_huge_page_bytes());
        let max_bytes = initial_bytes - (8 << 20);
        let mut purger = Purger::start(0, max_bytes).unwrap();
        // An eighth of each huge page becomes free before each purge.
        for eighth_index in 0..2 {
            blocks.retain(|block| (block.as_ptr().addr() >> 18) % 8 != eighth_index);
            purger.return_free_memory();
        }
        assert!(read_resident_bytes() < max_bytes - (16 << 20) && read_huge_page_bytes() <= initial_huge_bytes / 8);
        let wait_for_huge_pages = |expected_bytes| {
            let is_restored = (0..1_200).any(|_| {
                thread::sleep(CHECK_INTERVAL);
                read_huge_page_bytes() >= expected_bytes
            });
            assert!(is_restored, "huge_bytes={}, expected_bytes={expected_bytes}", read_huge_page_bytes());
        };
        wait_for_huge_pages(initial_huge_bytes / 8);
        thread::sleep(Duration::from_secs(3));
        assert!(read_resident_bytes() <= max_bytes && read_huge_page_bytes() <= initial_huge_bytes / 2);
        // Ranges that are in use again need no further memory.
        blocks.resize_with(BLOCK_COUNT, allocate_block);
        wait_for_huge_pages(initial_huge_bytes / 4 * 3);
    }
}
