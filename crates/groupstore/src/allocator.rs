//! A cache of freed blocks for each runtime worker, in front of mimalloc.
//!
//! Tasks move between workers, so most blocks are freed by a thread that did not allocate them.
//! mimalloc returns those to their owner through linked lists, at two cache misses per block. Here
//! the freeing thread reuses them. See `journal/gateway-cpu.md`.
//!
//! Invariant: mimalloc sees only layouts from [`round_layout`], so all blocks of one size class are
//! interchangeable, whichever thread allocated them.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::{Cell, RefCell};

use mimalloc::MiMalloc;

const BLOCK_ALIGNMENT: usize = 16;
const MAX_CACHED_SIZE: usize = 32 << 10;
const SIZE_CLASS_COUNT: usize = compute_size_class(MAX_CACHED_SIZE).index + 1;
const MAX_BLOCKS_PER_CLASS: usize = 512;
const MAX_BYTES_PER_CLASS: usize = 256 << 10;

/// Each stack has its final capacity, so that using it never calls the allocator.
type BlockStacks = [RefCell<Vec<*mut u8>>; SIZE_CLASS_COUNT];

thread_local! {
    static FREE_BLOCKS: Cell<Option<&'static BlockStacks>> = const { Cell::new(None) };
}

/// Idempotent. The cache is never freed, so the calling thread should live as long as the process.
pub fn enable_thread_cache() {
    if FREE_BLOCKS.get().is_none() {
        let stacks = std::array::from_fn(|_| Vec::with_capacity(MAX_BLOCKS_PER_CLASS).into());
        FREE_BLOCKS.set(Some(Box::leak(Box::new(stacks))));
    }
}

struct SizeClass {
    index: usize,
    block_size: usize,
}

/// Multiples of 16 up to 128, then four classes per doubling. `size` must not be 0.
#[inline]
const fn compute_size_class(size: usize) -> SizeClass {
    let step_log2 = ((size - 1) | 64).ilog2() as usize - 2;
    let step_index = (size - 1) >> step_log2;
    SizeClass { index: (step_log2 - 4) * 4 + step_index, block_size: (step_index + 1) << step_log2 }
}

/// Returns the layout to pass to mimalloc, and its class index if it can be cached.
#[inline]
fn round_layout(layout: Layout) -> (Layout, Option<usize>) {
    if layout.size() > MAX_CACHED_SIZE || layout.align() > BLOCK_ALIGNMENT {
        return (layout, None);
    }
    let SizeClass { index, block_size } = compute_size_class(layout.size());
    // SAFETY: `BLOCK_ALIGNMENT` is a power of two, and `block_size` is at most `MAX_CACHED_SIZE`.
    (unsafe { Layout::from_size_align_unchecked(block_size, BLOCK_ALIGNMENT) }, Some(index))
}

#[inline]
fn get_free_blocks(class_index: Option<usize>) -> Option<std::cell::RefMut<'static, Vec<*mut u8>>> {
    FREE_BLOCKS.get()?.get(class_index?)?.try_borrow_mut().ok()
}

pub struct CachingAllocator;

// SAFETY: a rounded layout is at least as large and as aligned as the original, and every block
// returns to mimalloc with the layout that allocated it. A cached block is in exactly one stack.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (layout, class_index) = round_layout(layout);
        let block = get_free_blocks(class_index).and_then(|mut blocks| blocks.pop());
        block.unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(round_layout(layout).0) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let (layout, class_index) = round_layout(layout);
        if let Some(mut blocks) = get_free_blocks(class_index)
            && blocks.len() < MAX_BLOCKS_PER_CLASS
            && blocks.len() * layout.size() < MAX_BYTES_PER_CLASS
        {
            blocks.push(block);
        } else {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that this layout is valid and that it owns `block`.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (round_layout(layout).1, round_layout(new_layout).1) {
                (None, None) => MiMalloc.realloc(block, layout, new_size),
                (class_index, new_class_index) if class_index == new_class_index => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        block.copy_to_nonoverlapping(new_block, layout.size().min(new_size));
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
    fn each_class_has_one_block_size_that_holds_all_its_sizes() {
        let mut block_sizes = [None; SIZE_CLASS_COUNT];
        for size in 1..=MAX_CACHED_SIZE {
            let SizeClass { index, block_size } = compute_size_class(size);
            assert!((size..size + size / 4 + 16).contains(&block_size), "size={size}");
            assert_eq!(*block_sizes[index].get_or_insert(block_size), block_size);
        }
    }

    #[test]
    fn freed_blocks_are_reused_and_bounded() {
        enable_thread_cache();
        for (size, expected_count) in [(200, MAX_BLOCKS_PER_CLASS), (MAX_CACHED_SIZE, 8)] {
            let count_blocks =
                || get_free_blocks(Some(compute_size_class(size).index)).unwrap().len();
            drop(std::hint::black_box(vec![vec![1u8; size]; 600]));
            assert_eq!(count_blocks(), expected_count);
            let _buffer = std::hint::black_box(vec![1u8; size - 1]);
            assert_eq!(count_blocks(), expected_count - 1);
        }
    }

    #[test]
    fn reallocation_preserves_content_and_alignment() {
        enable_thread_cache();
        let sizes = [1, 16, 17, 129, 160, 4096, MAX_CACHED_SIZE, MAX_CACHED_SIZE + 1, 200_000];
        let content: Vec<_> = (0..200_000).map(|index| (index % 251) as u8).collect();
        for alignment in [1, 16, 32, 4096] {
            for (size, new_size) in sizes.iter().flat_map(|&size| sizes.map(|new| (size, new))) {
                let create_layout = |size| Layout::from_size_align(size, alignment).unwrap();
                let kept_size = size.min(new_size);
                // SAFETY: every access is within the block's current layout.
                unsafe {
                    let block = CachingAllocator.alloc(create_layout(size));
                    block.copy_from(content.as_ptr(), size);
                    let block = CachingAllocator.realloc(block, create_layout(size), new_size);
                    assert_eq!(block.addr() % alignment, 0);
                    assert!(std::slice::from_raw_parts(block, kept_size) == &content[..kept_size]);
                    CachingAllocator.dealloc(block, create_layout(new_size));
                }
            }
        }
    }
}
