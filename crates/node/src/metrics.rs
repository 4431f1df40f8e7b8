//! The node's Prometheus metrics.

use meterchain_types::{Block, Name, get_block_time_us};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::relay_metrics::RelayMetrics;

type LabelledCounter = Family<[(&'static str, String); 1], Counter>;

/// Counters of one node, since its start.
pub struct NodeMetrics {
    final_height: Gauge,
    final_transactions: Counter,
    finality_latency: Histogram,
    missed_slots: Counter,
    fork_switches: LabelledCounter,
    invalid_blocks: LabelledCounter,
    equivocations: LabelledCounter,
    pub(crate) block_requests: Counter,
    pub(crate) relay: RelayMetrics,
}

impl Default for NodeMetrics {
    fn default() -> Self {
        Self {
            final_height: Gauge::default(),
            final_transactions: Counter::default(),
            finality_latency: Histogram::new(exponential_buckets(0.005, 2.0, 12)),
            missed_slots: Counter::default(),
            fork_switches: Family::default(),
            invalid_blocks: Family::default(),
            equivocations: Family::default(),
            block_requests: Counter::default(),
            relay: RelayMetrics::default(),
        }
    }
}

impl NodeMetrics {
    /// Adds the metrics to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        self.relay.register(registry);
        registry.register(
            "final_height",
            "Height of the last final block on this node's disk",
            self.final_height.clone(),
        );
        registry.register(
            "final_transactions",
            "Transactions in final blocks",
            self.final_transactions.clone(),
        );
        registry.register(
            "finality_latency_seconds",
            "Time from a block's time until it is final on this node",
            self.finality_latency.clone(),
        );
        registry.register(
            "missed_slots",
            "Slots without a final block",
            self.missed_slots.clone(),
        );
        registry.register(
            "fork_switches",
            "Replayed branches that finality abandoned, by length",
            self.fork_switches.clone(),
        );
        registry.register(
            "invalid_blocks",
            "Rejected blocks, by the rule that they break",
            self.invalid_blocks.clone(),
        );
        registry.register(
            "equivocations",
            "Conflicting votes, by producer",
            self.equivocations.clone(),
        );
        registry.register(
            "block_requests",
            "Requests for blocks whose streams were incomplete",
            self.block_requests.clone(),
        );
    }

    /// Returns how many replayed branches of `depth` blocks were abandoned.
    pub fn get_fork_switch_count(&self, depth: usize) -> u64 {
        self.fork_switches
            .get(&[("depth", depth.to_string())])
            .map_or(0, |counter| counter.get())
    }

    /// Returns how many blocks were rejected under `rule`, such as `R4`.
    pub fn get_invalid_block_count(&self, rule: &str) -> u64 {
        self.invalid_blocks
            .get(&[("rule", rule.to_owned())])
            .map_or(0, |counter| counter.get())
    }

    pub(crate) fn record_final_block(&self, block: &Block, parent_slot: u64, now_us: u64) {
        let header = &block.header;
        self.final_height.set(header.height as i64);
        self.final_transactions.inc_by(block.entries.len() as u64);
        self.finality_latency.observe(
            now_us.saturating_sub(get_block_time_us(header.slot).unwrap_or(now_us)) as f64 / 1e6,
        );
        if header.height > 1 {
            self.missed_slots.inc_by(header.slot - parent_slot - 1);
        }
    }

    pub(crate) fn record_fork_switch(&self, depth: usize) {
        self.fork_switches
            .get_or_create(&[("depth", depth.to_string())])
            .inc();
    }

    pub(crate) fn record_invalid_block(&self, rule: &str) {
        self.invalid_blocks
            .get_or_create(&[("rule", rule.to_owned())])
            .inc();
    }

    pub(crate) fn record_equivocation(&self, producer: Name) {
        self.equivocations
            .get_or_create(&[("producer", producer.to_string())])
            .inc();
    }
}
