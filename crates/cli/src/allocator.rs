//! The global allocator, and when it returns free memory to the operating system.

use std::time::Duration;

use libmimalloc_sys::{mi_collect, mi_option_arena_reserve, mi_option_purge_delay, mi_option_set};
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PURGE_DELAY_MS: std::ffi::c_long = 24 * 60 * 60 * 1000;
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// A process that used less CPU time in one interval is idle.
const IDLE_CPU_TIME: Duration = Duration::from_millis(150);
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

/// Keeps freed memory for reuse while the process is busy, and releases it when it is idle.
///
/// By default mimalloc releases it every few seconds, and faulting it in again stalls a loaded
/// node for hundreds of milliseconds (`journal/measurements/latency-and-capacity.md`).
#[expect(unsafe_code, reason = "the mimalloc crate wraps neither call")]
pub fn release_memory_only_when_idle() {
    // SAFETY: The option exists, and no other thread is running yet.
    unsafe { mi_option_set(mi_option_purge_delay, PURGE_DELAY_MS) };
    std::thread::spawn(|| {
        loop {
            let start = get_process_cpu_time();
            std::thread::sleep(IDLE_CHECK_INTERVAL);
            if get_process_cpu_time().saturating_sub(start) < IDLE_CPU_TIME {
                // SAFETY: Any thread may call it at any time; it touches no live allocation.
                unsafe { mi_collect(true) };
            }
        }
    });
}

fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime)
        .try_into()
        .unwrap_or_default()
}
