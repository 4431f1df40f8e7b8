//! Tells a node's scheduler what the transactions of other producers' blocks cost here.

use std::sync::Arc;

use meterchain_metering::RunCost;
use meterchain_platform::CpuClock;
use meterchain_types::BlockEntry;

/// Receives the measurements of replay. Nothing that it does can reach a verdict.
pub trait ReplayObserver: Send + Sync {
    /// Takes the cost of each of `entries`, whose receipts have been checked unless the replay was cancelled.
    fn record_runs(&self, entries: &[BlockEntry], costs: &[RunCost]);
}

/// An observer with the clock that measures for it.
#[derive(Clone)]
pub(crate) struct ReplayMeter {
    pub clock: Arc<dyn CpuClock>,
    pub observer: Arc<dyn ReplayObserver>,
}
