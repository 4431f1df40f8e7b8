//! The result of a run, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use meterchain_types::Name;
use serde::Serialize;

use crate::chain_check::ChainSummary;
use crate::feeds::FeedReport;
use crate::flood::FloodReport;

/// The result of a run. `docs/reference/bench.md` describes the fields.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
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
    pub(crate) feed: Option<FeedReport>,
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

#[derive(Clone, Debug, Default, Serialize)]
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
    pub fn compute(mut latencies_us: Vec<u32>, offered_count: u64) -> Self {
        latencies_us.sort_unstable();
        let [p50, p99, p999, max] = [500, 990, 999, 1_000].map(|per_mille| {
            let index = (offered_count * per_mille).div_ceil(1_000).checked_sub(1)?;
            latencies_us
                .get(index as usize)
                .map(|latency_us| f64::from(*latency_us) / 1_000.0)
        });
        Self {
            p50,
            p99,
            p999,
            max,
        }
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
    median_us: u32,
    /// The highest producer's median over the lowest producer's.
    producer_ratio: f64,
    median_us_by_producer: BTreeMap<Name, u32>,
}

impl ActionBills {
    /// Every producer in `bills_us` has at least one bill.
    pub fn compute(bills_us: BTreeMap<Name, Vec<u32>>) -> Self {
        let median_us = compute_median(bills_us.values().flatten().copied().collect());
        let medians: BTreeMap<_, _> = bills_us
            .into_iter()
            .map(|(producer, bills_us)| (producer, compute_median(bills_us)))
            .collect();
        let [lowest, highest] = [medians.values().min(), medians.values().max()]
            .map(|median| f64::from(*median.unwrap_or(&median_us)));
        Self {
            median_us,
            producer_ratio: (highest / lowest * 1_000.0).round() / 1_000.0,
            median_us_by_producer: medians,
        }
    }
}

fn compute_median(mut values: Vec<u32>) -> u32 {
    let index = (values.len() - 1) / 2;
    *values.select_nth_unstable(index).1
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
        if let Some(feed) = &self.feed {
            writeln!(
                formatter,
                "feeds        {} deliveries, {} repeated; after finality {}",
                feed.delivery_count, feed.repeated_count, feed.delivery_ms
            )?;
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
        let bills = ActionBills::compute(
            [
                ("p0".parse().unwrap(), vec![20, 900, 19]),
                ("p1".parse().unwrap(), vec![25, 1, 26]),
            ]
            .into(),
        );
        assert_eq!((bills.median_us, bills.producer_ratio), (20, 1.25));
    }
}
