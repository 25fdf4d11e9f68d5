//! Experiment: `ALLOCATOR=c` puts a per-thread stack of freed blocks in front of mimalloc, and `ALLOCATOR=j` selects jemalloc.

use mimalloc::MiMalloc;
use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::{AtomicU8, Ordering};
use tikv_jemallocator::Jemalloc;

const MAX_SIZE_BYTES: usize = 512 << 10;
const CLASS_COUNT: usize = 64;
const CLASS_CAPACITY_BYTES: usize = 256 << 10;

struct Stack {
    top: Cell<*mut u8>,
    size_bytes: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; CLASS_COUNT] =
        const { [const { Stack { top: Cell::new(std::ptr::null_mut()), size_bytes: Cell::new(0) } }; CLASS_COUNT] };
}

static MODE: AtomicU8 = AtomicU8::new(0);

#[inline(always)]
fn get_mode() -> u8 {
    if MODE.load(Ordering::Relaxed) == 0 {
        // SAFETY: the first allocation precedes every other thread.
        MODE.store(unsafe { libc::getenv(c"ALLOCATOR".as_ptr()).as_ref().map_or(b'm', |&c| c as u8) }, Ordering::Relaxed);
    }
    MODE.load(Ordering::Relaxed)
}

/// Returns the index and the block layout of a size class.
#[inline(always)]
fn find_class(layout: Layout) -> Option<(usize, Layout)> {
    if layout.size() > MAX_SIZE_BYTES || layout.align() > 16 {
        return None;
    }
    let last = layout.size() - 1;
    let shift = (last | 64).ilog2() as usize - 2;
    Some(((shift - 4) * 4 + (last >> shift), Layout::from_size_align(((last >> shift) + 1) << shift, 16).ok()?))
}

pub struct Allocator;

unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe {
            match (get_mode(), find_class(layout)) {
                (b'j', _) => Jemalloc.alloc(layout),
                (b'c', Some((index, layout))) => STACKS.with(|stacks| {
                    let stack = &stacks[index];
                    let block = stack.top.get();
                    if block.is_null() {
                        return MiMalloc.alloc(layout);
                    }
                    stack.top.set(block.cast::<*mut u8>().read());
                    stack.size_bytes.set(stack.size_bytes.get() - layout.size());
                    block
                }),
                _ => MiMalloc.alloc(layout),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            match (get_mode(), find_class(layout)) {
                (b'j', _) => Jemalloc.dealloc(block, layout),
                (b'c', Some((index, layout))) => STACKS.with(|stacks| {
                    let stack = &stacks[index];
                    if stack.size_bytes.get() >= CLASS_CAPACITY_BYTES {
                        return MiMalloc.dealloc(block, layout);
                    }
                    block.cast::<*mut u8>().write(stack.top.replace(block));
                    stack.size_bytes.set(stack.size_bytes.get() + layout.size());
                }),
                _ => MiMalloc.dealloc(block, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size_bytes, layout.align());
            match (get_mode(), find_class(layout), find_class(new_layout)) {
                (b'j', ..) => Jemalloc.realloc(block, layout, size_bytes),
                (b'm', ..) | (_, None, None) => MiMalloc.realloc(block, layout, size_bytes),
                (_, old, new) if old == new => block,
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
