//! What one generator has measured, or several together.

use std::time::Duration;

use anyhow::ensure;
use meterchain_types::Hash;
use serde::{Deserialize, Serialize};

use crate::Report;
use crate::chain_check::ChainSummary;
use crate::feeds::DeliverySamples;
use crate::flood::FloodReport;
use crate::histogram::Merge;
use crate::reads::ReadSamples;
use crate::recorder::Recorder;

/// A longer delay behind the schedule changes the measured latency noticeably.
pub(crate) const MAX_SEND_DELAY: Duration = Duration::from_millis(100);

/// The counts and histograms of a run, from which its report follows.
#[derive(Serialize, Deserialize)]
pub struct Measurements {
    pub(crate) chain_id: Hash,
    /// One for each generator, so that none counts twice.
    pub(crate) run_ids: Vec<u64>,
    pub(crate) transactions: Recorder,
    pub(crate) offered_duration: Duration,
    pub(crate) max_send_delay: Duration,
    pub(crate) chain: ChainSummary,
    pub(crate) headers: Vec<meterchain_client::HeaderSummary>,
    pub(crate) flood: Option<FloodReport>,
    pub(crate) feed: Option<DeliverySamples>,
    pub(crate) rows: Option<DeliverySamples>,
    pub(crate) reads: Option<ReadSamples>,
    pub(crate) reconnection_count: Option<u64>,
}

impl Measurements {
    /// Adds the measurements of a generator that ran at the same time.
    pub fn merge_from(&mut self, other: Self) -> anyhow::Result<()> {
        ensure!(
            self.chain_id == other.chain_id,
            "expected a run on chain {}, got one on {}",
            self.chain_id,
            other.chain_id
        );
        ensure!(
            !(other.run_ids.iter()).any(|id| self.run_ids.contains(id)),
            "an earlier file has the same run"
        );
        self.run_ids.extend(other.run_ids);
        self.transactions.merge_from(other.transactions);
        self.offered_duration = self.offered_duration.max(other.offered_duration);
        self.max_send_delay = self.max_send_delay.max(other.max_send_delay);
        self.chain.merge_summary(other.chain);
        self.headers.extend(other.headers);
        self.flood.merge_from(other.flood);
        self.feed.merge_from(other.feed);
        self.rows.merge_from(other.rows);
        self.reads.merge_from(other.reads);
        self.reconnection_count.merge_from(other.reconnection_count);
        Ok(())
    }

    /// Computes the rates and percentiles.
    pub fn create_report(&self) -> Report {
        let (recorder, mut chain) = (&self.transactions, self.chain.clone());
        chain.compare_headers(self.headers.iter().cloned());
        Report {
            generator_count: self.run_ids.len(),
            counts: recorder.counts.clone(),
            final_per_second: recorder.compute_final_rate(self.offered_duration),
            latency_ms: recorder.compute_latency(),
            final_latency_ms: recorder.compute_final_latency(),
            groups: recorder.summarize_groups(),
            max_send_delay_ms: self.max_send_delay.as_micros() as f64 / 1_000.0,
            is_generator_limited: self.max_send_delay > MAX_SEND_DELAY,
            bills: recorder.compute_bills(),
            flood: self.flood.clone(),
            feed: self.feed.as_ref().map(DeliverySamples::summarize),
            rows: self.rows.as_ref().map(DeliverySamples::summarize),
            reads: self.reads.as_ref().map(ReadSamples::summarize),
            reconnection_count: self.reconnection_count,
            series: recorder.compute_series(),
            chain,
        }
    }
}
