//! The machine-dependent services that the node injects, so that a simulation can replace them.

mod clock;
mod cpu_meter;
mod peer_filter;
mod worker_pool;

pub use clock::{Clocks, CpuClock, SystemClock, WallClock};
pub use peer_filter::{AllowAllPeers, PeerFilter};
pub use worker_pool::WorkerPool;
