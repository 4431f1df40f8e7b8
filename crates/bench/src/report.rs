//! The result of a run, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use meterchain_types::Name;
use serde::{Deserialize, Serialize};

use crate::chain_check::ChainSummary;
use crate::feeds::DeliveryReport;
use crate::flood::FloodReport;
use crate::histogram::{Histogram, Merge, merge_fields};
use crate::reads::ReadReport;

/// The result of a run. `docs/reference/bench.md` describes the fields.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub(crate) generator_count: usize,
    #[serde(flatten)]
    pub(crate) counts: Counts,
    pub(crate) final_per_second: f64,
    pub(crate) latency_ms: Percentiles,
    pub(crate) final_latency_ms: Percentiles,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) groups: BTreeMap<Name, SampleReport>,
    #[serde(flatten)]
    pub(crate) chain: ChainSummary,
    pub(crate) max_send_delay_ms: f64,
    pub(crate) is_generator_limited: bool,
    pub(crate) bills: BTreeMap<String, ActionBills>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) flood: Option<FloodReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) feed: Option<DeliveryReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) rows: Option<DeliveryReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) reads: Option<ReadReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) reconnection_count: Option<u64>,
    pub(crate) series: Vec<SecondReport>,
}

impl Report {
    /// Fails unless at least one node answered and all that did have the same blocks.
    pub fn check_state_roots(&self) -> anyhow::Result<()> {
        if let Some(height) = self.chain.divergent_height {
            anyhow::bail!("the nodes report different blocks or state roots at height {height}");
        }
        anyhow::ensure!(
            self.chain.state_roots_match,
            "cannot compare state roots: no node answers"
        );
        Ok(())
    }

    /// Returns the number of transactions that were refused or lost.
    pub fn get_unfinalized_count(&self) -> u64 {
        self.counts.refused_count + self.counts.lost_count
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    pub offered_count: u64,
    pub executed_count: u64,
    pub failed_count: u64,
    pub rejected_count: u64,
    pub refused_count: u64,
    pub lost_count: u64,
    pub resent_count: u64,
    /// Failures, rejections and refusals by error code.
    pub error_counts: BTreeMap<String, u64>,
}
merge_fields!(Counts {
    offered_count,
    executed_count,
    failed_count,
    rejected_count,
    refused_count,
    lost_count,
    resent_count,
    error_counts
});

impl Counts {
    pub fn get_final_count(&self) -> u64 {
        self.executed_count + self.failed_count + self.rejected_count
    }
}

/// Nearest-rank percentiles in milliseconds; `None` where the rank falls on a refused or lost transaction.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    /// The median.
    pub p50: Option<f64>,
    /// The 99th percentile.
    pub p99: Option<f64>,
    /// The 99.9th percentile.
    pub p999: Option<f64>,
    /// The maximum.
    pub max: Option<f64>,
}

impl Percentiles {
    /// Ranks the transactions without a latency after all others.
    pub fn compute(latencies_us: Vec<u32>, offered_count: u64) -> Self {
        let mut histogram = Histogram::default();
        (latencies_us.into_iter()).for_each(|latency_us| histogram.record_value(latency_us.into()));
        histogram.compute_percentiles(offered_count)
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max]
            .map(|value| value.map_or("not final".to_owned(), |value| format!("{value:.0} ms")));
        write!(formatter, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct SecondReport {
    pub second: usize,
    #[serde(flatten)]
    pub samples: SampleReport,
}

/// The transactions of one second or one group.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct SampleReport {
    pub offered_count: u64,
    pub final_count: u64,
    pub latency_ms: Percentiles,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct ActionBills {
    median_us: u64,
    /// The highest producer's median over the lowest producer's.
    producer_ratio: f64,
    median_us_by_producer: BTreeMap<Name, u64>,
}

impl ActionBills {
    pub fn compute(bills: &BTreeMap<Name, Histogram>) -> Self {
        let mut all_bills = Histogram::default();
        (bills.values()).for_each(|bills| all_bills.merge_from(bills.clone()));
        let median_us = compute_median(&all_bills);
        let medians: BTreeMap<_, _> = (bills.iter())
            .map(|(producer, bills)| (*producer, compute_median(bills)))
            .collect();
        let [lowest, highest] = [medians.values().min(), medians.values().max()]
            .map(|median| *median.unwrap_or(&median_us) as f64);
        Self {
            median_us,
            producer_ratio: (highest / lowest * 1_000.0).round() / 1_000.0,
            median_us_by_producer: medians,
        }
    }
}

fn compute_median(bills: &Histogram) -> u64 {
    bills.find_quantile(500, bills.get_count()).unwrap_or(0)
}

fn format_counts(counts: &BTreeMap<String, u64>) -> String {
    counts
        .iter()
        .map(|(code, count)| format!("{count} {code}"))
        .collect::<Vec<_>>()
        .join(", ")
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts {
            offered_count,
            executed_count,
            failed_count,
            rejected_count,
            refused_count,
            lost_count,
            resent_count,
            error_counts,
        } = &self.counts;
        writeln!(
            formatter,
            "offered      {offered_count} ({resent_count} resent, at most {:.1} ms behind schedule)",
            self.max_send_delay_ms
        )?;
        writeln!(
            formatter,
            "final        {executed_count} executed, {failed_count} failed, {rejected_count} rejected; {} per second",
            self.final_per_second
        )?;
        writeln!(
            formatter,
            "not final    {refused_count} refused, {lost_count} lost"
        )?;
        if !error_counts.is_empty() {
            writeln!(formatter, "errors       {}", format_counts(error_counts))?;
        }
        writeln!(formatter, "latency      {}", self.latency_ms)?;
        if self.get_unfinalized_count() > 0 {
            writeln!(formatter, "final ones   {}", self.final_latency_ms)?;
        }
        for (name, group) in &self.groups {
            writeln!(
                formatter,
                "group        {name}: {} of {} final; {}",
                group.final_count, group.offered_count, group.latency_ms
            )?;
        }
        for (label, report) in [("feeds", &self.feed), ("rows", &self.rows)] {
            if let Some(report) = report {
                writeln!(
                    formatter,
                    "{label:13}{} deliveries, {} repeated, {} gaps; after finality {}",
                    report.delivery_count,
                    report.repeated_count,
                    report.gap_count,
                    report.delivery_ms
                )?;
            }
        }
        if let Some(count) = self.reconnection_count {
            writeln!(formatter, "sockets      {count} reconnections")?;
        }
        if let Some(reads) = &self.reads {
            writeln!(
                formatter,
                "reads        {} of {} answered, {} resent; {}",
                reads.answered_count, reads.offered_count, reads.resent_count, reads.latency_ms
            )?;
            if !reads.error_counts.is_empty() {
                writeln!(
                    formatter,
                    "read errors  {}",
                    format_counts(&reads.error_counts)
                )?;
            }
        }
        for (action, bills) in &self.bills {
            writeln!(
                formatter,
                "median bill  {action} {} us (highest over lowest producer {:.2})",
                bills.median_us, bills.producer_ratio
            )?;
        }
        for (kind, counts) in self.flood.iter().flat_map(|flood| &flood.responses) {
            writeln!(formatter, "flood        {kind}: {}", format_counts(counts))?;
        }
        let ChainSummary {
            block_count,
            missed_slot_count,
            compared_node_count,
            unreachable_nodes,
            state_roots_match,
            ..
        } = &self.chain;
        writeln!(
            formatter,
            "blocks       {block_count}, with {missed_slot_count} missed slots"
        )?;
        let verdict = if *state_roots_match {
            "match"
        } else {
            "DO NOT MATCH"
        };
        write!(
            formatter,
            "state roots  {verdict} on {compared_node_count} nodes"
        )?;
        if !unreachable_nodes.is_empty() {
            write!(formatter, "; {} did not answer", unreachable_nodes.len())?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_on_an_unfinalized_transaction_is_absent() {
        let compute = |final_count: u32| {
            Percentiles::compute(
                (1..=final_count).rev().map(|rank| rank * 1_000).collect(),
                1_000,
            )
        };
        assert_eq!(
            compute(1_000),
            Percentiles {
                p50: Some(500.0),
                p99: Some(990.0),
                p999: Some(999.0),
                max: Some(1_000.0)
            }
        );
        assert_eq!(
            compute(990),
            Percentiles {
                p50: Some(500.0),
                p99: Some(990.0),
                p999: None,
                max: None
            }
        );
        assert_eq!(compute(989).p99, None);
        assert_eq!(Percentiles::compute(Vec::new(), 0).p50, None);
    }

    #[test]
    fn the_bill_ratio_compares_producer_medians() {
        let mut bills: BTreeMap<Name, Histogram> = BTreeMap::new();
        for (producer, bills_us) in [("p0", [20, 900, 19]), ("p1", [25, 1, 26])] {
            let histogram = bills.entry(producer.parse().unwrap()).or_default();
            bills_us
                .into_iter()
                .for_each(|bill_us| histogram.record_value(bill_us));
        }
        let bills = ActionBills::compute(&bills);
        assert_eq!((bills.median_us, bills.producer_ratio), (20, 1.25));
    }
}
