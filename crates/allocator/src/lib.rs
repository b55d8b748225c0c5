//! The global allocator: mimalloc, behind a cache of each thread's most recently freed blocks.
//!
//! mimalloc hands out a page's free blocks in turn, so a new block has usually left the CPU's cache,
//! and so has the link to the next one. A stack reuses the block that was freed last, and reads
//! nothing from it. See `journal/gateway-cycle.md`.
//!
//! Invariant: on every thread, a block of a size class is allocated with the class's full size, so
//! any thread can reuse it for any size of that class.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// Also the step between the smallest size classes.
const ALIGNMENT: usize = 16;
/// Above this, each doubling has four size classes, as in mimalloc.
const MAX_LINEAR_SIZE: usize = 128;
const LINEAR_CLASS_COUNT: usize = MAX_LINEAR_SIZE / ALIGNMENT;
const MAX_CACHED_SIZE: usize = 256 << 10;
const CLASS_COUNT: usize =
    LINEAR_CLASS_COUNT + 4 * (MAX_CACHED_SIZE / MAX_LINEAR_SIZE).ilog2() as usize;
const MAX_BLOCKS_PER_CLASS: usize = 256;
/// A class may exceed this by less than one block.
const MAX_BYTES_PER_CLASS: usize = 128 << 10;

#[derive(Debug, Clone, Copy, PartialEq)]
struct SizeClass {
    index: usize,
    size: usize,
}

impl SizeClass {
    #[inline(always)]
    fn find(layout: Layout) -> Option<Self> {
        if layout.align() > ALIGNMENT || layout.size() > MAX_CACHED_SIZE {
            return None;
        }
        let last_offset = layout.size().saturating_sub(1);
        if last_offset < MAX_LINEAR_SIZE {
            let index = last_offset / ALIGNMENT;
            return Some(Self { index, size: (index + 1) * ALIGNMENT });
        }
        let doubling_count = (last_offset / MAX_LINEAR_SIZE).ilog2() as usize;
        let step_shift = last_offset.ilog2() - 2;
        // From 4 to 7.
        let step_count = last_offset >> step_shift;
        let index = LINEAR_CLASS_COUNT + 4 * doubling_count + step_count - 4;
        Some(Self { index, size: (step_count + 1) << step_shift })
    }

    fn get_layout(self) -> Layout {
        Layout::from_size_align(self.size, ALIGNMENT).expect("a class's size is small")
    }
}

/// The layout with which mimalloc allocates a block for `layout`.
fn round_layout(layout: Layout) -> Layout {
    SizeClass::find(layout).map_or(layout, SizeClass::get_layout)
}

struct ThreadCache {
    /// How many of a class's `blocks` are in use.
    counts: [Cell<u16>; CLASS_COUNT],
    blocks: [[Cell<*mut u8>; MAX_BLOCKS_PER_CLASS]; CLASS_COUNT],
}

impl ThreadCache {
    #[inline(always)]
    fn pop_block(&self, class: SizeClass) -> Option<*mut u8> {
        let count = self.counts[class.index].get().checked_sub(1)?;
        self.counts[class.index].set(count);
        Some(self.blocks[class.index][usize::from(count)].get())
    }

    /// Returns false if the class is full.
    #[inline(always)]
    fn push_block(&self, class: SizeClass, block: *mut u8) -> bool {
        let count = usize::from(self.counts[class.index].get());
        let has_room = count < MAX_BLOCKS_PER_CLASS && count * class.size < MAX_BYTES_PER_CLASS;
        if has_room {
            self.blocks[class.index][count].set(block);
            self.counts[class.index].set(count as u16 + 1);
        }
        has_room
    }
}

thread_local! {
    static CACHE: Cell<Option<&'static ThreadCache>> = const { Cell::new(None) };
}

/// Gives the calling thread a cache of at most 7 MiB, which is never freed. So only a thread that
/// runs until the process exits should call this.
pub fn enable_thread_cache() {
    CACHE.set(Some(Box::leak(Box::new(ThreadCache {
        counts: [const { Cell::new(0) }; _],
        blocks: [const { [const { Cell::new(ptr::null_mut()) }; _] }; _],
    }))));
}

pub struct CachingAllocator;

// SAFETY: every block comes from `MiMalloc` with `round_layout` of its layout, which is at least as
// large and as aligned, and returns to it with the same one. A cached block has no other owner, and
// is reused only for a layout with the same rounding.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = SizeClass::find(layout).and_then(|class| CACHE.get()?.pop_block(class));
        // SAFETY: rounding keeps the size above 0.
        block.unwrap_or_else(|| unsafe { MiMalloc.alloc(round_layout(layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: rounding keeps the size above 0.
        unsafe { MiMalloc.alloc_zeroed(round_layout(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class_and_cache = SizeClass::find(layout).zip(CACHE.get());
        if !class_and_cache.is_some_and(|(class, cache)| cache.push_block(class, block)) {
            // SAFETY: `MiMalloc` allocated `block` with this layout.
            unsafe { MiMalloc.dealloc(block, round_layout(layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `new_size` is valid with this alignment.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match [layout, new_layout].map(SizeClass::find) {
            // SAFETY: `MiMalloc` allocated `block` with `layout`.
            [None, None] => unsafe { MiMalloc.realloc(block, layout, new_size) },
            [class, new_class] if class == new_class => block,
            // SAFETY: both blocks hold the copied length, and they are distinct.
            _ => unsafe {
                let new_block = self.alloc(new_layout);
                if !new_block.is_null() {
                    ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
                    self.dealloc(block, layout);
                }
                new_block
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[global_allocator]
    static ALLOCATOR: CachingAllocator = CachingAllocator;

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        let find_class = |size| SizeClass::find(Layout::from_size_align(size, 1).unwrap());
        let mut expected = SizeClass { index: 0, size: ALIGNMENT };
        for size in 1..=MAX_CACHED_SIZE {
            let class = find_class(size).unwrap();
            if size > expected.size {
                assert!(class.size >= size && class.size <= size + ALIGNMENT.max(size / 4));
                expected = SizeClass { index: expected.index + 1, size: class.size };
            }
            assert_eq!(class, expected, "size={size}");
        }
        assert_eq!(expected, SizeClass { index: CLASS_COUNT - 1, size: MAX_CACHED_SIZE });
        assert_eq!(find_class(MAX_CACHED_SIZE + 1), None);
        assert_eq!(SizeClass::find(Layout::from_size_align(32, 2 * ALIGNMENT).unwrap()), None);
    }

    #[test]
    fn last_freed_block_is_reused_and_a_full_cache_stays_within_its_bound() {
        enable_thread_cache();
        let blocks = black_box([vec![1_u8; 1000], vec![2; 1000]]);
        let last_address = blocks[1].as_ptr();
        drop(blocks);
        let block = black_box(Vec::<u8>::with_capacity(1024));
        assert_eq!(block.as_ptr(), last_address);

        let mut size = 1;
        let mut cached_bytes = size_of::<ThreadCache>();
        while let Some(class) = SizeClass::find(Layout::from_size_align(size, 1).unwrap()) {
            drop(
                [(); 2 * MAX_BLOCKS_PER_CLASS].map(|()| black_box(Vec::<u8>::with_capacity(size))),
            );
            let count = CACHE.get().unwrap().counts[class.index].get();
            cached_bytes += usize::from(count) * class.size;
            size = class.size + 1;
        }
        assert!((4 << 20..7 << 20).contains(&cached_bytes), "cached_bytes={cached_bytes}");
    }

    #[test]
    fn blocks_keep_their_bytes_across_reallocations_and_threads() {
        let mut buffers = vec![Vec::new(); 64];
        for seed in 0..4 {
            let change_buffers = || {
                if seed % 2 == 1 {
                    enable_thread_cache();
                }
                let mut random = StdRng::seed_from_u64(seed);
                for _ in 0..2000 {
                    let index = random.random_range(0..buffers.len());
                    let buffer = &mut buffers[index];
                    assert!(buffer.iter().all(|byte| *byte == index as u8));
                    let max_length = 1 << random.random_range(0..20);
                    let length = random.random_range(0..max_length);
                    buffer.resize(length, index as u8);
                    buffer.shrink_to_fit();
                    assert!(vec![0_u8; length].iter().all(|byte| *byte == 0));
                }
            };
            std::thread::scope(|scope| scope.spawn(change_buffers).join().unwrap());
        }
    }
}
