//! The node's Prometheus metrics. `docs/operations/monitoring.md` lists them.

mod blocks;
mod regions;
mod registry;
mod relay;
mod status;
mod turns;

use meterchain_types::Name;
use prometheus::{GaugeVec, IntCounter, IntCounterVec};

use self::blocks::BlockMetrics;
use self::registry::Registry;
use self::relay::RelayMetrics;
pub(crate) use self::status::StatusSampler;
use self::turns::TurnMetrics;
use crate::stall_monitor::Activities;

const RULE_COUNT: usize = 12;

/// Counters of one node, since its start.
pub struct NodeMetrics {
    registry: Registry,
    fork_switches: IntCounterVec,
    invalid_blocks: IntCounterVec,
    equivocations: IntCounterVec,
    refusals: IntCounterVec,
    regions: std::sync::Arc<parking_lot::Mutex<Vec<Vec<Name>>>>,
    pub(crate) block_requests: IntCounter,
    pub(crate) activities: Activities,
    pub(crate) stalled_seconds: GaugeVec,
    pub(crate) blocks: BlockMetrics,
    pub(crate) relay: RelayMetrics,
    pub(crate) turns: TurnMetrics,
}

impl Default for NodeMetrics {
    fn default() -> Self {
        let registry = Registry::new();
        let metrics = Self {
            fork_switches: registry.add_counters(
                "fork_switches_total",
                &["depth"],
                "Replayed branches that finality abandoned",
            ),
            invalid_blocks: registry.add_counters(
                "invalid_blocks_total",
                &["rule"],
                "Rejected blocks",
            ),
            equivocations: registry.add_counters(
                "equivocations_total",
                &["producer"],
                "Conflicting votes",
            ),
            refusals: registry.add_counters(
                "refusals_total",
                &["code"],
                "Submitted transactions that this node refused",
            ),
            block_requests: registry.add_counter(
                "block_requests_total",
                "Requests for blocks whose streams were incomplete",
            ),
            regions: Default::default(),
            activities: Activities::default(),
            stalled_seconds: registry.add_gauges(
                "stalled_seconds",
                &["activity"],
                "Time without progress of an activity that has passed its timeout, or 0",
            ),
            blocks: BlockMetrics::new(&registry),
            relay: RelayMetrics::new(&registry),
            turns: TurnMetrics::new(&registry),
            registry,
        };
        // Prometheus sees the first increase of a series only if the series was 0 before it.
        metrics.fork_switches.with_label_values(&["1"]);
        metrics.refusals.with_label_values(&["mempool_full"]);
        for rule in 1..=RULE_COUNT {
            metrics
                .invalid_blocks
                .with_label_values(&[format!("R{rule}")]);
        }
        metrics
    }
}

impl NodeMetrics {
    /// Returns the names of the active producers in each region, if this node is one of them.
    pub fn list_regions(&self) -> Vec<Vec<String>> {
        let list_names = |region: &Vec<Name>| region.iter().map(Name::to_string).collect();
        self.regions.lock().iter().map(list_names).collect()
    }

    /// Returns all metrics in the Prometheus text format.
    pub fn render_text(&self) -> String {
        self.registry.render_text()
    }

    /// Returns how many replayed branches of `depth` blocks were abandoned.
    pub fn get_fork_switch_count(&self, depth: usize) -> u64 {
        self.fork_switches
            .with_label_values(&[depth.to_string()])
            .get()
    }

    /// Returns how many blocks were rejected under `rule`, such as `R4`.
    pub fn get_invalid_block_count(&self, rule: &str) -> u64 {
        self.invalid_blocks.with_label_values(&[rule]).get()
    }

    pub(crate) fn record_fork_switch(&self, depth: usize) {
        self.fork_switches
            .with_label_values(&[depth.to_string()])
            .inc();
    }

    pub(crate) fn record_invalid_block(&self, rule: &str) {
        self.invalid_blocks.with_label_values(&[rule]).inc();
    }

    pub(crate) fn record_equivocation(&self, producer: Name) {
        self.equivocations
            .with_label_values(&[producer.as_str()])
            .inc();
    }

    /// Counts a transaction that the API refused with `code`.
    pub fn record_refusal(&self, code: &str) {
        self.refusals.with_label_values(&[code]).inc();
    }

    /// Returns the producers whose turns this node skips.
    pub fn list_skipped_producers(&self) -> Option<Vec<meterchain_api::SkippedProducer>> {
        self.turns.list_skipped_producers()
    }
}
