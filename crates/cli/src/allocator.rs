//! The global allocator, and when it returns free memory to the operating system.

use std::alloc::{GlobalAlloc, Layout};
use std::time::Duration;

use libmimalloc_sys::{
    mi_collect, mi_option_arena_purge_immediate_size, mi_option_arena_reserve,
    mi_option_purge_delay, mi_option_set,
};
use meterchain_platform::ProcessUsage;
use mimalloc::MiMalloc;
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: PrefetchingAllocator = PrefetchingAllocator;

/// mimalloc, with a prefetch of the block that the next allocation of the same size gets.
///
/// State nodes and transactions are freed long after their allocation and by another thread, so each
/// step along a free list is otherwise a cache miss.
struct PrefetchingAllocator;

#[expect(unsafe_code, reason = "the trait is unsafe")]
// SAFETY: Each method passes its arguments to `MiMalloc` and returns that result.
unsafe impl GlobalAlloc for PrefetchingAllocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's obligations are the same.
        let block = unsafe { MiMalloc.alloc(layout) };
        if layout.size() <= MAX_PREFETCHED_BYTES
            && layout.align() <= NATURAL_ALIGNMENT
            && !block.is_null()
        {
            // SAFETY: Such a block comes from a free list, so mimalloc has written an aligned
            // link to its start. Any other value there only wastes the hints.
            let next_block = unsafe { block.cast::<*const u8>().read_volatile() };
            for offset in (0..layout.size()).step_by(CACHE_LINE_BYTES) {
                meterchain_platform::prefetch_address(next_block.wrapping_add(offset));
            }
        }
        block
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: As in `alloc`.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: As in `alloc`.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: As in `alloc`.
        unsafe { MiMalloc.realloc(block, layout, new_size) }
    }
}

/// Above the largest leaf of the state tree.
const MAX_PREFETCHED_BYTES: usize = 1_280;
/// For a larger alignment, mimalloc can return an address inside a block.
const NATURAL_ALIGNMENT: usize = 16;
const CACHE_LINE_BYTES: usize = 64;

const PURGE_DELAY_MS: std::ffi::c_long = 24 * 60 * 60 * 1000;
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// A process that used less CPU time in one interval is idle.
const IDLE_CPU_TIME: Duration = Duration::from_millis(150);
/// mimalloc divides its heap into chunks of 32 MiB, and takes the first empty one for a block of this size.
const CHUNK_BLOCK_BYTES: usize = (32 << 20) - (128 << 10);
/// mimalloc releases a free block of this size at once, whatever the purge delay. Its default is one
/// chunk, which would include those of the reserve.
const IMMEDIATE_PURGE_KIB: std::ffi::c_long = 64 << 10;
const PAGE_BYTES: usize = 4_096;
/// One empty chunk is kept resident for this much resident memory, up to [`MAX_RESERVE_CHUNKS`].
const BYTES_PER_RESERVE_CHUNK: u64 = 256 << 20;
const MAX_RESERVE_CHUNKS: u64 = 3;
/// At peak load the heap grows by about half a chunk in this time.
const RESERVE_INTERVAL: Duration = Duration::from_millis(100);
const SMALL_ARENA_KIB: std::ffi::c_long = 32 << 10;

/// The Rust runtime allocates before `main`, so this runs as a constructor of the executable.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "only the linker can register a constructor")]
#[unsafe(link_section = ".init_array")]
#[used]
static LIMIT_ARENA_SIZE: extern "C" fn() = limit_arena_size;

/// Makes the heap grow in small steps under `ulimit -d` or `ulimit -v`. For the first allocation,
/// mimalloc otherwise reserves 1 GiB, which can leave no room for thread stacks.
#[cfg_attr(
    not(target_os = "linux"),
    expect(dead_code, reason = "only Linux registers it")
)]
#[expect(unsafe_code, reason = "the mimalloc crate does not wrap the call")]
extern "C" fn limit_arena_size() {
    if [Resource::Data, Resource::As]
        .into_iter()
        .any(|resource| getrlimit(resource).current.is_some())
    {
        // SAFETY: The option exists, and no other thread is running yet.
        unsafe { mi_option_set(mi_option_arena_reserve, SMALL_ARENA_KIB) };
    }
}

/// Keeps freed memory for reuse while the process is busy, and releases it when it is idle. While it
/// uses more than two cores, some unused memory is kept resident too.
///
/// By default mimalloc releases it every few seconds, and faulting it in again stalls a loaded
/// node for hundreds of milliseconds (`journal/measurements/latency-and-capacity.md`).
#[expect(unsafe_code, reason = "the mimalloc crate does not wrap the call")]
pub fn release_memory_only_when_idle() {
    delay_purges();
    std::thread::spawn(|| {
        loop {
            let start = get_process_cpu_time();
            for _ in 0..IDLE_CHECK_INTERVAL.div_duration_f64(RESERVE_INTERVAL) as u32 {
                let step_start = get_process_cpu_time();
                std::thread::sleep(RESERVE_INTERVAL);
                if get_process_cpu_time().saturating_sub(step_start) > 2 * RESERVE_INTERVAL {
                    let resident_bytes = ProcessUsage::measure().resident_bytes;
                    let chunk_count = resident_bytes / BYTES_PER_RESERVE_CHUNK;
                    fault_in_reserve(chunk_count.min(MAX_RESERVE_CHUNKS));
                }
            }
            if get_process_cpu_time().saturating_sub(start) < IDLE_CPU_TIME {
                // SAFETY: Any thread may call it at any time; it touches no live allocation.
                unsafe { mi_collect(true) };
            }
        }
    });
}

#[expect(unsafe_code, reason = "the mimalloc crate does not wrap the call")]
fn delay_purges() {
    // SAFETY: The options exist, and mimalloc stores them atomically.
    unsafe {
        mi_option_set(mi_option_purge_delay, PURGE_DELAY_MS);
        mi_option_set(mi_option_arena_purge_immediate_size, IMMEDIATE_PURGE_KIB);
    }
}

/// Writes to the chunks that the heap will grow into, so that their page faults fall on this thread. On
/// a virtual machine one fault of a huge page takes milliseconds, for which dependent transactions wait.
fn fault_in_reserve(chunk_count: u64) {
    let blocks = Vec::from_iter((0..chunk_count).map_while(|_| {
        let mut block = Vec::<u8>::new();
        block
            .try_reserve_exact(CHUNK_BLOCK_BYTES)
            .ok()
            .map(|()| block)
    }));
    // The first blocks are already resident, so other threads can use them again at once.
    for mut block in blocks {
        for byte in block.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES) {
            std::hint::black_box(byte.write(0));
        }
    }
}

fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime)
        .try_into()
        .unwrap_or_default()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Returns the minor page faults of the calling thread.
    fn count_page_faults() -> u64 {
        let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
        let mut fields = stat.rsplit_once(')').unwrap().1.split_whitespace();
        fields.nth(7).unwrap().parse().unwrap()
    }

    #[test]
    fn reserve_stays_resident_after_it_is_freed() {
        delay_purges();
        // Other tests of this process can take a chunk in between.
        let fault_counts = [(); 8].map(|()| {
            let start_count = count_page_faults();
            fault_in_reserve(MAX_RESERVE_CHUNKS);
            count_page_faults() - start_count
        });
        // Faulting in one chunk takes at least 16 faults, of huge pages.
        assert!(
            fault_counts.iter().any(|count| *count < 16),
            "{fault_counts:?}"
        );
    }
}
