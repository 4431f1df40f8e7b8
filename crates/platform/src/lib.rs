//! The machine-dependent services that the node injects, so that a simulation can replace them.

mod activity;
mod boot_clock;
mod cache_hint;
mod clock;
mod cpu_meter;
mod file;
pub mod injected_faults;
mod observer;
mod peer_filter;
mod process;
mod speed_probe;
mod thread_priority;
mod work_clock;
mod worker_pool;

pub use activity::{Activity, DiskOperations, report_progress};
pub use boot_clock::read_boot_time;
pub use cache_hint::{prefetch_address, prefetch_value};
pub use clock::{Clocks, CpuClock, SystemClock, WallClock};
pub use file::File;
pub use observer::{NodeEvent, ObserverGuard, SignedVote, emit_event, observe_events};
pub use peer_filter::{AllowAllPeers, PeerFilter};
pub use process::{ProcessUsage, has_large_address_space, make_process_expendable};
pub use speed_probe::OperationTimes;
pub use thread_priority::lower_thread_priority;
pub use work_clock::{DiskPolicy, measure_wait, replace_disk_policy, wait_for_disk};
pub use worker_pool::{Job, WorkerPool};
