//! What bounds this producer's blocks, and whose turns it skips.

use std::sync::Arc;
use std::time::Duration;

use meterchain_api::SkippedProducer;
use meterchain_consensus::{ProducerReport, SkipReason};
use meterchain_leader::turn::BlockLimit;
use meterchain_types::Name;
use parking_lot::Mutex;
use prometheus::{Gauge, GaugeVec, Histogram, IntCounterVec};

use super::registry::Registry;

#[derive(Clone)]
pub(crate) struct TurnMetrics {
    led_blocks: IntCounterVec,
    execution_seconds: Histogram,
    quorum_slowdown: Gauge,
    skipped_turns: IntCounterVec,
    skipped_producers: GaugeVec,
    late_votes: GaugeVec,
    reports: Arc<Mutex<Vec<(Name, ProducerReport)>>>,
}

impl TurnMetrics {
    pub(super) fn new(registry: &Registry) -> Self {
        Self {
            led_blocks: registry.add_counters(
                "led_blocks_total",
                &["limit"],
                "Blocks that this producer built, by what kept them from being larger",
            ),
            execution_seconds: registry.add_histogram(
                "turn_execution_seconds",
                &[0.05, 0.1, 0.2, 0.3, 0.35, 0.4, 0.45],
                "Time for which this producer executed transactions in one of its turns",
            ),
            quorum_slowdown: registry.add_gauge(
                "quorum_slowdown",
                "A quorum's replay time over this producer's execution time, in its last turn",
            ),
            skipped_turns: registry.add_counters(
                "skipped_turns_total",
                &["producer", "reason"],
                "Views that made no block, by leader and by the cause that this producer saw",
            ),
            skipped_producers: registry.add_gauges(
                "skipped_producer",
                &["producer", "reason"],
                "1 while this producer skips that producer's turns",
            ),
            late_votes: registry.add_gauges(
                "late_votes",
                &["producer"],
                "Blocks of the last rotation for which that producer's vote was late or missing",
            ),
            reports: Arc::default(),
        }
    }

    pub fn record_led_block(&self, limit: BlockLimit, execution_time: Duration, slowdown: f64) {
        self.led_blocks
            .with_label_values(&[<&str>::from(limit)])
            .inc();
        self.execution_seconds.observe(execution_time.as_secs_f64());
        self.quorum_slowdown.set(slowdown);
    }

    pub fn record_skipped_turn(&self, producer: Name, reason: SkipReason) {
        self.skipped_turns
            .with_label_values(&[producer.as_str(), reason.into()])
            .inc();
    }

    /// Replaces the reports. They are empty unless this node is a producer of the current epoch.
    pub fn record_reports(&self, reports: Vec<(Name, ProducerReport)>) {
        let mut previous_reports = self.reports.lock();
        if *previous_reports == reports {
            return;
        }
        self.skipped_producers.reset();
        self.late_votes.reset();
        for (name, report) in &reports {
            self.late_votes
                .with_label_values(&[name.as_str()])
                .set(report.late_vote_count as f64);
            if let Some(reason) = report.skip_reason {
                self.skipped_producers
                    .with_label_values(&[name.as_str(), reason.into()])
                    .set(1.0);
            }
        }
        *previous_reports = reports;
    }

    pub fn list_skipped_producers(&self) -> Option<Vec<SkippedProducer>> {
        let reports = self.reports.lock();
        let skipped_producers = reports.iter().filter_map(|(name, report)| {
            Some(SkippedProducer {
                name: name.to_string(),
                reason: report.skip_reason?.to_string(),
            })
        });
        (!reports.is_empty()).then(|| skipped_producers.collect())
    }
}
