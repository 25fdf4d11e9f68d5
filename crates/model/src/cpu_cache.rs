//! Hints that let the processor load memory while it executes other instructions.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load the memory of `values` into the processor's cache. It has no other effect, so any address is safe.
#[inline]
pub fn preload_memory<T>(values: *const [T]) {
    let start = values.cast::<i8>();
    let skipped_bytes = start.addr() % CACHE_LINE_BYTES;
    for offset in (0..skipped_bytes + values.len() * size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        let _address = start.wrapping_sub(skipped_bytes).wrapping_add(offset);
        // SAFETY: every x86-64 processor has SSE, and a prefetch neither faults nor changes memory.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
        }
    }
}
