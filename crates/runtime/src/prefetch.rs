//! Overlaps the cache misses of a request that has waited (`journal/request-path.md`).

use std::pin::Pin;
use std::task::{Context, Poll};

const CACHE_LINE_LENGTH: usize = 64;

/// Starts loading all of `value` into the CPU's cache. Nested futures would otherwise miss one
/// line after another. Does nothing except on x86-64.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE_LENGTH) {
        let _address = start.wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 CPU has SSE, and a prefetch accesses no memory.
        unsafe {
            std::arch::x86_64::_mm_prefetch(_address, std::arch::x86_64::_MM_HINT_T1)
        };
    }
}

/// Prefetches the whole state of a future before each poll.
pub struct Prefetched<F>(F);

impl<F: Future> Prefetched<F> {
    pub fn new(future: F) -> Self {
        Self(future)
    }
}

impl<F: Future> Future for Prefetched<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        prefetch_value(&*self);
        // SAFETY: the field is private and never moved, and `Self` is `Unpin` only if `F` is.
        unsafe { self.map_unchecked_mut(|prefetched| &mut prefetched.0) }.poll(context)
    }
}
