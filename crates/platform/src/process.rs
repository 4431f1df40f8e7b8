//! The resources of this process.

use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};

/// What this process has used.
#[derive(Clone, Copy, Debug)]
pub struct ProcessUsage {
    /// The CPU time of all its threads.
    pub cpu_time: Duration,
    /// Its resident memory that no file backs, or 0 on a system other than Linux.
    pub resident_bytes: u64,
}

impl ProcessUsage {
    /// Returns the usage now.
    pub fn measure() -> Self {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let resident_kib = ["RssAnon:", "VmRSS:"].into_iter().find_map(|field| {
            let value = status.split_once(field)?.1.split_whitespace().next()?;
            value.parse::<u64>().ok()
        });
        Self {
            cpu_time: (clock_gettime(ClockId::ProcessCPUTime).try_into()).unwrap_or_default(),
            resident_bytes: resident_kib.unwrap_or(0) << 10,
        }
    }
}

/// Makes this process yield the processor to its parent, and be killed first if memory runs out.
pub fn make_process_expendable() {
    // Neither setting affects a result, so a system that refuses one is still usable.
    let _ = rustix::process::nice(5);
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
}

/// Returns whether this process can reserve many terabytes of address space. It cannot under
/// `ulimit -v`, or on a kernel with 39-bit addresses, which is common on small ARM machines.
pub fn has_large_address_space() -> bool {
    // Stacks are mapped at the top of the address space.
    let marker = 0_u8;
    let stack_address = std::ptr::from_ref(&marker).addr() as u64;
    stack_address >> 44 != 0 && getrlimit(Resource::As).current.is_none()
}
