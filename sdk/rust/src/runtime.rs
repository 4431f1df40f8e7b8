//! The allocator of a contract.

use core::alloc::{GlobalAlloc, Layout};
use core::arch::wasm32;
use core::cell::Cell;
use core::ptr;

const PAGE_BYTES: usize = 65_536;
const MIN_BLOCK_BYTES: usize = 16;

unsafe extern "C" {
    /// The end of the stack and the static data, defined by the linker.
    static __heap_base: u8;
}

/// A bump allocator with a free list for each power-of-two block size.
///
/// Unlike the standard allocator, it uses the rest of the initial page before it grows the memory,
/// which would cost more than a typical action.
struct Allocator {
    /// The address of the first unused byte, or 0 before the first allocation.
    next_address: Cell<usize>,
    /// The first free block of each size. A free block starts with a pointer to the next one.
    free_lists: [Cell<*mut u8>; usize::BITS as usize],
}

// SAFETY: a contract has only one thread.
unsafe impl Sync for Allocator {}

#[global_allocator]
static ALLOCATOR: Allocator = Allocator {
    next_address: Cell::new(0),
    free_lists: [const { Cell::new(ptr::null_mut()) }; usize::BITS as usize],
};

/// Returns the base-2 logarithm of the block size for `layout`.
fn get_size_class(layout: Layout) -> usize {
    let largest_offset = layout.size().wrapping_sub(1) | (MIN_BLOCK_BYTES - 1);
    largest_offset.ilog2() as usize + 1
}

impl Allocator {
    #[inline(never)]
    fn allocate_new_block(&self, block_bytes: usize, alignment: usize) -> Option<usize> {
        let first_unused = self.next_address.get().max((&raw const __heap_base).addr());
        let start = first_unused.checked_next_multiple_of(alignment.max(MIN_BLOCK_BYTES))?;
        let end = start.checked_add(block_bytes)?;
        let missing_page_count = end
            .div_ceil(PAGE_BYTES)
            .saturating_sub(wasm32::memory_size(0));
        if missing_page_count > 0 && wasm32::memory_grow(0, missing_page_count) == usize::MAX {
            return None;
        }
        self.next_address.set(end);
        Some(start)
    }
}

// SAFETY: blocks never overlap and are at least as large as their layout. Every block is aligned
// to `MIN_BLOCK_BYTES`, and a stricter alignment bypasses the free lists.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let size_class = get_size_class(layout);
        let block = self.free_lists[size_class].get();
        if block.is_null() || layout.align() > MIN_BLOCK_BYTES {
            let address = self.allocate_new_block(1 << size_class, layout.align());
            return ptr::with_exposed_provenance_mut(address.unwrap_or(0));
        }
        // SAFETY: `dealloc` stored the next pointer at the start of this free block.
        self.free_lists[size_class].set(unsafe { block.cast::<*mut u8>().read() });
        block
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let next_block = self.free_lists[get_size_class(layout)].replace(block);
        // SAFETY: the block is unused, and its size and alignment are at least `MIN_BLOCK_BYTES`.
        unsafe { block.cast::<*mut u8>().write(next_block) };
    }
}
