//! The global allocator: mimalloc, behind stacks of recently freed blocks on the threads that serve requests.
//!
//! mimalloc reuses a page's blocks only when that page is exhausted, and returns a block that another thread frees to
//! its owner. Most allocations therefore missed the CPU's caches. The block that this thread freed last is still in
//! them. See `journal/decisions/220-allocator-cache.md`.
//!
//! A request's blocks are often freed by another thread than the one that allocated them. A full stack therefore passes
//! its older half to a shared pool, from which an empty one is refilled. See `journal/decisions/1121-shared-block-pools.md`.
//!
//! Invariant: every thread allocates and frees a cacheable layout with the layout of its size class, so any block of a
//! class can serve any layout of that class. A block in a stack or a pool is allocated in mimalloc, and has no other owner.

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

const MAX_CACHED_SIZE_BYTES: usize = 512 << 10;
const BLOCK_ALIGNMENT_BYTES: usize = 16;
const CLASS_COUNT: usize = find_size_class(MAX_CACHED_SIZE_BYTES).index + 1;
const MAX_STACK_LENGTH: usize = 255;
/// A stack that holds this many bytes takes no further block. All stacks of a thread hold at most 8 MiB.
const MAX_STACK_BYTES: usize = 128 << 10;
/// The classes that have a [`SharedPool`]. All pools hold at most 4 MiB.
const POOLED_CLASS_COUNT: usize = find_size_class(4 << 10).index + 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    size_bytes: usize,
}

impl SizeClass {
    #[inline(always)]
    fn from_layout(layout: Layout) -> Option<Self> {
        let is_cacheable = layout.size() <= MAX_CACHED_SIZE_BYTES && layout.align() <= BLOCK_ALIGNMENT_BYTES;
        is_cacheable.then(|| find_size_class(layout.size()))
    }

    /// Returns half of the number of blocks that a stack holds.
    fn get_transfer_count(self) -> usize {
        (MAX_STACK_BYTES / self.size_bytes).min(MAX_STACK_LENGTH) / 2
    }

    #[inline(always)]
    fn get_layout(self) -> Layout {
        // SAFETY: the alignment is a power of two, and the size is at most `MAX_CACHED_SIZE_BYTES`.
        unsafe { Layout::from_size_align_unchecked(self.size_bytes, BLOCK_ALIGNMENT_BYTES) }
    }
}

/// The classes are mimalloc's own: multiples of 16 up to 128, and then four for each power of two. `size_bytes` is not
/// 0.
#[inline(always)]
const fn find_size_class(size_bytes: usize) -> SizeClass {
    let last_offset = size_bytes - 1;
    let shift = (last_offset | 64).ilog2() as usize - 2;
    SizeClass { index: (shift - 4) * 4 + (last_offset >> shift), size_bytes: ((last_offset >> shift) + 1) << shift }
}

/// The addresses of free blocks of one class, in up to [`Self::MAX_BATCH_COUNT`] batches of its transfer count. No thread
/// waits for its lock.
#[repr(align(64))]
struct SharedPool {
    /// It changes only under the lock.
    batch_count: AtomicUsize,
    batches: Mutex<[[usize; MAX_STACK_LENGTH / 2]; Self::MAX_BATCH_COUNT]>,
}

impl SharedPool {
    const MAX_BATCH_COUNT: usize = 4;

    const fn new() -> Self {
        Self { batch_count: AtomicUsize::new(0), batches: Mutex::new([[0; MAX_STACK_LENGTH / 2]; _]) }
    }

    /// Takes ownership of `blocks`, unless it returns `None`.
    fn push_batch(&self, blocks: &[Cell<*mut u8>]) -> Option<()> {
        let find_free_index =
            || Some(self.batch_count.load(Ordering::Relaxed)).filter(|&count| count < Self::MAX_BATCH_COUNT);
        let mut batches = find_free_index().and_then(|_| self.batches.try_lock().ok())?;
        let index = find_free_index()?;
        batches[index].iter_mut().zip(blocks).for_each(|(address, block)| *address = block.get().expose_provenance());
        self.batch_count.store(index + 1, Ordering::Relaxed);
        Some(())
    }

    /// Fills `blocks` with the latest batch, unless it returns `None`.
    fn pop_batch(&self, blocks: &[Cell<*mut u8>]) -> Option<()> {
        let find_last_index = || self.batch_count.load(Ordering::Relaxed).checked_sub(1);
        let batches = find_last_index().and_then(|_| self.batches.try_lock().ok())?;
        let index = find_last_index()?;
        batches[index]
            .iter()
            .zip(blocks)
            .for_each(|(&address, block)| block.set(ptr::with_exposed_provenance_mut(address)));
        self.batch_count.store(index, Ordering::Relaxed);
        Some(())
    }
}

static SHARED_POOLS: [SharedPool; POOLED_CLASS_COUNT] = [const { SharedPool::new() }; _];

/// The stacks are arrays, not linked through the blocks, so neither operation waits for a block's memory.
struct ThreadCache {
    lengths: [Cell<u8>; CLASS_COUNT],
    stacks: [[Cell<*mut u8>; MAX_STACK_LENGTH]; CLASS_COUNT],
}

impl ThreadCache {
    #[inline(always)]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let length = self.lengths[class.index].get().checked_sub(1)?;
        self.lengths[class.index].set(length);
        Some(self.stacks[class.index][usize::from(length)].get())
    }

    /// Returns false if the stack is full.
    #[inline(always)]
    fn push_block(&self, class: SizeClass, block: *mut u8) -> bool {
        let length = usize::from(self.lengths[class.index].get());
        let has_room = length < MAX_STACK_LENGTH && length * class.size_bytes < MAX_STACK_BYTES;
        if has_room {
            self.stacks[class.index][length].set(block);
            self.lengths[class.index].set(length as u8 + 1);
        }
        has_room
    }

    /// Refills the empty stack of `class` from its pool, and takes one block.
    fn pop_shared_block(&self, class: SizeClass) -> Option<*mut u8> {
        let pool = SHARED_POOLS.get(class.index)?;
        pool.pop_batch(&self.stacks[class.index][..class.get_transfer_count()])?;
        self.lengths[class.index].set(class.get_transfer_count() as u8);
        self.pop_block(class)
    }

    /// Moves the older half of the full stack of `class` to its pool.
    fn share_older_blocks(&self, class: SizeClass) -> Option<()> {
        let pool = SHARED_POOLS.get(class.index)?;
        let stack = &self.stacks[class.index][..self.lengths[class.index].get().into()];
        let (older_blocks, newer_blocks) = stack.split_at(class.get_transfer_count());
        pool.push_batch(older_blocks)?;
        stack.iter().zip(newer_blocks).for_each(|(target, source)| target.set(source.get()));
        self.lengths[class.index].set(newer_blocks.len() as u8);
        Some(())
    }
}

thread_local! {
    static THREAD_CACHE: Cell<Option<&'static ThreadCache>> = const { Cell::new(None) };
}

/// Gives the calling thread a cache. It is never freed, so this is only for a thread that runs until the process ends.
pub fn enable_thread_cache() {
    THREAD_CACHE.set(Some(Box::leak(Box::new(ThreadCache {
        lengths: [const { Cell::new(0) }; CLASS_COUNT],
        stacks: [const { [const { Cell::new(ptr::null_mut()) }; MAX_STACK_LENGTH] }; CLASS_COUNT],
    }))));
}

/// Lets all threads allocate from the calling thread's partly used pages, and frees its empty ones. A worker would
/// otherwise keep a page of up to 512 KiB for each size class while it waits. See `journal/decisions/1122-idle-heaps.md`.
pub fn release_thread_pages() {
    // SAFETY: the heap is the calling thread's own. Its blocks stay valid, and it can allocate again.
    unsafe { libmimalloc_sys::mi_theap_quiescent_abandon(libmimalloc_sys::mi_theap_get_default()) }
}

pub struct Allocator;

/// # Safety
/// The size of `layout` must not be 0. If this thread has a stack for its class, that must be empty.
#[inline(never)]
unsafe fn allocate_uncached(layout: Layout) -> *mut u8 {
    let class = SizeClass::from_layout(layout);
    let shared_block = class.and_then(|class| THREAD_CACHE.get()?.pop_shared_block(class));
    // SAFETY: the size is not 0, because that of `layout` is not.
    shared_block.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout)) })
}

/// # Safety
/// [`Allocator`] must have allocated `block` with `layout`. If this thread has a stack for its class, that must be full.
#[inline(never)]
unsafe fn free_uncached(block: *mut u8, layout: Layout) {
    let class = SizeClass::from_layout(layout);
    let push_block =
        |(class, cache): (_, &ThreadCache)| cache.share_older_blocks(class).is_some() && cache.push_block(class, block);
    if !class.zip(THREAD_CACHE.get()).is_some_and(push_block) {
        // SAFETY: mimalloc allocated `block` with this layout.
        unsafe { MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout)) }
    }
}

// SAFETY: each block comes from mimalloc with at least the size and alignment of its layout; see the module's
// invariant.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        let cached_block = class.and_then(|class| THREAD_CACHE.get()?.pop_block(class));
        // SAFETY: the size of `layout` is not 0, and its stack had no block.
        cached_block.unwrap_or_else(|| unsafe { allocate_uncached(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        unsafe { MiMalloc.alloc_zeroed(SizeClass::from_layout(layout).map_or(layout, SizeClass::get_layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = SizeClass::from_layout(layout);
        if !class.zip(THREAD_CACHE.get()).is_some_and(|(class, cache)| cache.push_block(class, block)) {
            // SAFETY: `block` has `layout`, and its stack had no room.
            unsafe { free_uncached(block, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that the new layout is valid, and that `block` has `layout`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size_bytes, layout.align());
            match (SizeClass::from_layout(layout), SizeClass::from_layout(new_layout)) {
                (None, None) => MiMalloc.realloc(block, layout, size_bytes),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(size_bytes));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn test_size_classes_are_consecutive_and_hold_their_sizes() {
        let mut class = SizeClass { index: 0, size_bytes: 16 };
        for size_bytes in 1..=MAX_CACHED_SIZE_BYTES {
            let found_class = find_size_class(size_bytes);
            if size_bytes > class.size_bytes {
                assert_eq!(found_class.index, class.index + 1, "size_bytes={size_bytes}");
                assert!((size_bytes..size_bytes + 16.max(size_bytes / 4 + 1)).contains(&found_class.size_bytes));
                class = found_class;
            }
            assert_eq!(found_class, class, "size_bytes={size_bytes}");
        }
        assert_eq!(class, SizeClass { index: CLASS_COUNT - 1, size_bytes: MAX_CACHED_SIZE_BYTES });
    }

    #[test]
    fn test_last_freed_block_is_reused_and_stacks_are_bounded() {
        enable_thread_cache();
        let block = std::hint::black_box(Vec::<u8>::with_capacity(2_100));
        let address = block.as_ptr();
        drop(block);
        let block = std::hint::black_box(Vec::<u8>::with_capacity(2_500));
        assert_eq!(block.as_ptr(), address);
        drop(block);

        let mut cached_bytes = 0;
        let mut size_bytes = 1;
        while size_bytes <= MAX_CACHED_SIZE_BYTES {
            let class = find_size_class(size_bytes);
            drop(std::hint::black_box((0..300).map(|_| Vec::<u8>::with_capacity(size_bytes)).collect::<Vec<_>>()));
            cached_bytes += usize::from(THREAD_CACHE.get().unwrap().lengths[class.index].get()) * class.size_bytes;
            size_bytes = class.size_bytes + 1;
        }
        assert!((1 << 20..=8 << 20).contains(&cached_bytes), "cached_bytes={cached_bytes}");
    }

    /// It needs a process of its own, as `cargo nextest` provides.
    #[test]
    fn test_blocks_that_one_thread_frees_serve_another_once_each() {
        const BLOCK_COUNT: usize = 150;
        let allocate_blocks = || {
            enable_thread_cache();
            (0..BLOCK_COUNT).map(|_| std::hint::black_box(Vec::<u8>::with_capacity(1_500))).collect::<Vec<_>>()
        };
        let list_addresses =
            |blocks: &[Vec<u8>]| blocks.iter().map(|block| block.as_ptr().addr()).collect::<BTreeSet<_>>();
        let blocks = allocate_blocks();
        let freed_addresses = list_addresses(&blocks);
        drop(blocks);
        let blocks = std::thread::spawn(allocate_blocks).join().unwrap();
        let addresses = list_addresses(&blocks);
        assert_eq!(addresses.len(), BLOCK_COUNT);
        assert!(addresses.intersection(&freed_addresses).count() >= find_size_class(1_500).get_transfer_count());
        assert!(list_addresses(&allocate_blocks()).is_disjoint(&addresses));
    }

    /// It needs a process of its own, as `cargo nextest` provides.
    #[test]
    fn test_partly_used_page_of_a_waiting_thread_serves_another() {
        const PAGE_BYTES: usize = 512 << 10;
        let allocate_block = || std::hint::black_box(vec![1u8; 57_000]);
        let block = allocate_block();
        release_thread_pages();
        let other_block = std::thread::spawn(allocate_block).join().unwrap();
        assert_eq!(other_block.as_ptr().addr() / PAGE_BYTES, block.as_ptr().addr() / PAGE_BYTES);
        assert_eq!(allocate_block(), block);
    }

    /// Each thread resizes and frees the blocks of the previous one. An overlap or a short block changes their content.
    #[test]
    fn test_blocks_keep_content_and_alignment_between_threads() {
        #[derive(Clone, Copy, PartialEq)]
        #[repr(align(64))]
        struct Line(u8);

        let mut blocks: Vec<(Vec<u8>, Vec<Line>)> = vec![Default::default(); 200];
        for seed in 0..6 {
            let change_blocks = || {
                (seed % 3 != 2).then(enable_thread_cache);
                let mut rng = fastrand::Rng::with_seed(seed);
                for _ in 0..5_000 {
                    let index = rng.usize(..blocks.len());
                    let size_bytes = rng.usize(..1 << 20) >> rng.usize(..20);
                    let (bytes, lines) = &mut blocks[index];
                    assert!(bytes.iter().all(|&byte| byte == index as u8), "seed={seed}");
                    assert!(lines.as_ptr().is_aligned() && lines.iter().all(|line| line.0 == index as u8));
                    if rng.bool() {
                        *bytes = vec![0; size_bytes];
                        assert!(bytes.iter().all(|&byte| byte == 0), "seed={seed}");
                        bytes.fill(index as u8);
                    }
                    bytes.resize(size_bytes, index as u8);
                    bytes.shrink_to_fit();
                    lines.resize(size_bytes % 50, Line(index as u8));
                    lines.shrink_to_fit();
                }
            };
            std::thread::scope(|scope| scope.spawn(change_blocks).join().unwrap());
        }
    }
}
