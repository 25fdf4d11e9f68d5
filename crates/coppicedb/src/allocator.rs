//! The global allocator: mimalloc, behind stacks of recently freed blocks on the threads that serve requests.
//!
//! mimalloc reuses a page's blocks only when that page is exhausted, and returns a block that another thread frees to
//! its owner. Most allocations therefore missed the CPU's caches. The block that this thread freed last is still in
//! them. See `journal/decisions/220-allocator-cache.md`.
//!
//! Invariant: every thread allocates and frees a cacheable layout with the layout of its size class, so any block of a
//! class can serve any layout of that class. A block in a stack is allocated in mimalloc, and has no other owner.

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

const MAX_CACHED_SIZE_BYTES: usize = 512 << 10;
const BLOCK_ALIGNMENT_BYTES: usize = 16;
const CLASS_COUNT: usize = find_size_class(MAX_CACHED_SIZE_BYTES).index + 1;
const MAX_STACK_LENGTH: usize = 255;
/// A stack that holds this many bytes takes no further block. All stacks of a thread hold at most 8 MiB.
const MAX_STACK_BYTES: usize = 128 << 10;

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

pub struct Allocator;

// SAFETY: each block comes from mimalloc with at least the size and alignment of its layout; see the module's
// invariant.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = SizeClass::from_layout(layout);
        let cached_block = class.and_then(|class| THREAD_CACHE.get()?.pop_block(class));
        // SAFETY: the size is not 0, because that of `layout` is not.
        cached_block.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, SizeClass::get_layout)) })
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
            // SAFETY: mimalloc allocated `block` with this layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, SizeClass::get_layout)) }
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
