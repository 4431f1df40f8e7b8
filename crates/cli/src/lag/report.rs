//! Turns the times at which nodes report blocks into lag percentiles.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Instant;

use meterchain_bench::Percentiles;
use meterchain_client::HeaderSummary;
use serde::Serialize;

use crate::output::format_table;

const MAX_LISTED_NODES: usize = 20;

#[derive(Serialize)]
struct NodeReport {
    name: String,
    is_excluded: bool,
    missing_count: usize,
    divergent_height: Option<u64>,
    lag_ms: Percentiles,
}

#[derive(Serialize)]
pub struct Report {
    from_height: u64,
    to_height: u64,
    compared_count: usize,
    missing_count: usize,
    pub state_roots_match: bool,
    lag_ms: Percentiles,
    nodes: Vec<NodeReport>,
}

pub struct NodeSamples {
    name: String,
    is_excluded: bool,
    lags_us: Vec<u32>,
    divergent_height: Option<u64>,
}

impl NodeSamples {
    pub fn new(name: String, is_excluded: bool) -> Self {
        Self {
            name,
            is_excluded,
            lags_us: Vec::new(),
            divergent_height: None,
        }
    }
}

/// The first report of each block, and each node's delays behind those reports. All times are
/// this process's, so the nodes' clocks do not matter.
pub struct Observations {
    first_reports: BTreeMap<u64, (Instant, HeaderSummary)>,
    nodes: Vec<NodeSamples>,
}

impl Observations {
    pub fn new(nodes: Vec<NodeSamples>) -> Self {
        Self {
            first_reports: BTreeMap::new(),
            nodes,
        }
    }

    pub fn has_block(&self, height: u64) -> bool {
        self.first_reports.contains_key(&height)
    }

    pub fn count_blocks(&self) -> usize {
        self.first_reports.len()
    }

    pub fn record_header(&mut self, node_index: usize, time: Instant, header: HeaderSummary) {
        let (first_time, first_header) = self
            .first_reports
            .entry(header.height)
            .or_insert((time, header.clone()));
        let node = &mut self.nodes[node_index];
        let lag = time.saturating_duration_since(*first_time);
        node.lags_us
            .push(u32::try_from(lag.as_micros()).unwrap_or(u32::MAX));
        if header != *first_header {
            node.divergent_height.get_or_insert(header.height);
        }
    }

    pub fn create_report(self, from_height: u64, to_height: u64) -> Report {
        let block_count = self.count_blocks();
        let included = self.nodes.iter().filter(|node| !node.is_excluded);
        let lags_us = included
            .clone()
            .flat_map(|node| node.lags_us.iter().copied())
            .collect();
        let lag_ms = Percentiles::compute(lags_us, (included.count() * block_count) as u64);
        let compared_count = self.nodes.iter().map(|node| node.lags_us.len()).sum();
        let create_node_report = |node: NodeSamples| NodeReport {
            name: node.name,
            is_excluded: node.is_excluded,
            missing_count: block_count - node.lags_us.len(),
            divergent_height: node.divergent_height,
            lag_ms: Percentiles::compute(node.lags_us, block_count as u64),
        };
        let nodes: Vec<_> = self.nodes.into_iter().map(create_node_report).collect();
        Report {
            from_height,
            to_height,
            compared_count,
            missing_count: nodes.len() * block_count - compared_count,
            state_roots_match: nodes.iter().all(|node| node.divergent_height.is_none()),
            lag_ms,
            nodes,
        }
    }
}

fn format_lag(lag_ms: Option<f64>) -> String {
    lag_ms.map_or("missing".to_owned(), |lag_ms| format!("{lag_ms:.0} ms"))
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut slowest: Vec<_> = self.nodes.iter().collect();
        slowest.sort_by_key(|node| {
            let lag_ms = node.lag_ms.p99.map_or(u64::MAX, |lag_ms| lag_ms as u64);
            std::cmp::Reverse((node.divergent_height.is_some(), lag_ms))
        });
        let rows = slowest.iter().take(MAX_LISTED_NODES).map(|node| {
            [
                node.name.clone(),
                format_lag(node.lag_ms.p50),
                format_lag(node.lag_ms.p99),
                node.missing_count.to_string(),
                node.divergent_height
                    .map_or("match".to_owned(), |height| format!("differ at {height}")),
            ]
        });
        writeln!(
            formatter,
            "{}\n",
            format_table(["NODE", "P50", "P99", "MISSING", "ROOTS"], rows)
        )?;
        let Self {
            from_height,
            to_height,
            compared_count,
            missing_count,
            lag_ms,
            ..
        } = self;
        writeln!(
            formatter,
            "blocks {from_height} to {to_height} on {} nodes: {compared_count} roots compared, {missing_count} missing",
            self.nodes.len()
        )?;
        let [p50, p99, max] = [lag_ms.p50, lag_ms.p99, lag_ms.max].map(format_lag);
        write!(
            formatter,
            "first finality to applied: p50 {p50}, p99 {p99}, max {max}"
        )
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use meterchain_types::Hash;

    use super::*;

    /// Each report is a node index, a height, a time in milliseconds and the byte of a state root.
    fn create_report(reports: &[(usize, u64, u64, u8)], excluded_index: usize) -> Report {
        let nodes = (0..3).map(|index| NodeSamples::new(String::new(), index == excluded_index));
        let mut observations = Observations::new(nodes.collect());
        let start = Instant::now();
        for &(index, height, time_ms, root) in reports {
            let header = HeaderSummary {
                time_us: 0,
                parent_id: Hash::ZERO,
                epoch: 0,
                view: 0,
                seed: Hash::ZERO,
                height,
                slot: height,
                id: Hash([0; 32]),
                producer: "p0".parse().unwrap(),
                state_root: Hash([root; 32]),
            };
            observations.record_header(index, start + Duration::from_millis(time_ms), header);
        }
        observations.create_report(1, 2)
    }

    #[test]
    fn missing_block_ranks_above_every_lag() {
        let reports = [
            (0, 1, 5, 1),
            (1, 1, 15, 1),
            (2, 1, 35, 1),
            (0, 2, 500, 2),
            (1, 2, 520, 2),
        ];
        let report = create_report(&reports, 0);
        assert_eq!(
            report.lag_ms,
            Percentiles {
                p50: Some(20.0),
                p99: None,
                p999: None,
                max: None
            }
        );
        assert_eq!((report.compared_count, report.missing_count), (5, 1));
        assert!(report.state_roots_match);
        assert_eq!(create_report(&reports, 2).lag_ms.max, Some(20.0));
    }

    #[test]
    fn excluded_node_with_another_root_is_reported() {
        let report = create_report(&[(0, 1, 0, 1), (1, 1, 1, 1), (2, 1, 2, 9)], 2);
        assert!(!report.state_roots_match);
        assert_eq!(report.nodes[2].divergent_height, Some(1));
    }
}
