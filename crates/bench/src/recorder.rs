//! Collects the result of every transaction.

use std::collections::BTreeMap;
use std::time::Duration;

use meterchain_client::{HeaderSummary, ReceiptSummary};
use meterchain_types::{Name, Outcome};
use serde::{Deserialize, Serialize};

use crate::generator::ScheduledTransaction;
use crate::histogram::{Histogram, Merge, merge_fields};
use crate::report::{ActionBills, Counts, Percentiles, SampleReport, SecondReport};

#[derive(Clone, Default, Serialize, Deserialize)]
struct Samples {
    offered_count: u64,
    latencies: Histogram,
}
merge_fields!(Samples {
    offered_count,
    latencies
});

impl Samples {
    fn summarize(&self) -> SampleReport {
        SampleReport {
            offered_count: self.offered_count,
            final_count: self.latencies.get_count(),
            latency_ms: self.latencies.compute_percentiles(self.offered_count),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Recorder {
    pub counts: Counts,
    /// By the second in which a transaction was due.
    seconds: BTreeMap<usize, Samples>,
    groups: BTreeMap<Name, Samples>,
    /// The bills of executed transactions by height, then by contract and action, until their producers are known.
    #[serde(skip)]
    block_bills: BTreeMap<u64, BTreeMap<(Name, Name), Histogram>>,
    /// The bills by `contract.action`, then by producer.
    bills: BTreeMap<String, BTreeMap<Name, Histogram>>,
    first_receipt_time: Option<Duration>,
    last_receipt_time: Duration,
}

impl Merge for Recorder {
    fn merge_from(&mut self, other: Self) {
        self.counts.merge_from(other.counts);
        self.seconds.merge_from(other.seconds);
        self.groups.merge_from(other.groups);
        self.bills.merge_from(other.bills);
        self.first_receipt_time = (self
            .first_receipt_time
            .into_iter()
            .chain(other.first_receipt_time))
        .min();
        self.last_receipt_time = self.last_receipt_time.max(other.last_receipt_time);
    }
}

impl Recorder {
    pub fn record_offered(&mut self, batch: &[ScheduledTransaction]) {
        self.counts.offered_count += batch.len() as u64;
        for scheduled in batch {
            self.update_samples(scheduled, |samples| samples.offered_count += 1);
        }
    }

    pub fn record_final(
        &mut self,
        scheduled: &ScheduledTransaction,
        receipt: &ReceiptSummary,
        received_time: Duration,
    ) {
        let latency = received_time.saturating_sub(scheduled.due_time);
        self.update_samples(scheduled, |samples| {
            samples.latencies.record_duration(latency)
        });
        self.first_receipt_time.get_or_insert(received_time);
        self.last_receipt_time = self.last_receipt_time.max(received_time);
        match receipt.outcome {
            Outcome::Executed => {
                self.counts.executed_count += 1;
                let action = (scheduled.transaction.contract, scheduled.transaction.action);
                self.block_bills
                    .entry(receipt.height)
                    .or_default()
                    .entry(action)
                    .or_default()
                    .record_value(receipt.cpu_us);
            }
            Outcome::Failed => self.counts.failed_count += 1,
            Outcome::Rejected => self.counts.rejected_count += 1,
        }
        if let Some(code) = &receipt.error_code {
            *self.counts.error_counts.entry(code.clone()).or_default() += 1;
        }
    }

    /// Records a transaction that has expired, or for which the run has stopped waiting.
    pub fn record_undecided(&mut self, scheduled: &ScheduledTransaction) {
        match &scheduled.refusal_code {
            Some(code) if scheduled.open_copy_count == 0 => self.record_refused(code, 1),
            _ => self.counts.lost_count += 1,
        }
    }

    pub fn record_refused(&mut self, code: &str, count: u64) {
        self.counts.refused_count += count;
        *self.counts.error_counts.entry(code.to_owned()).or_default() += count;
    }

    fn update_samples(&mut self, scheduled: &ScheduledTransaction, update: impl Fn(&mut Samples)) {
        let second = scheduled.due_time.as_secs() as usize;
        update(self.seconds.entry(second).or_default());
        if let Some(group) = scheduled.group {
            update(self.groups.entry(group).or_default());
        }
    }

    /// Divides by the time from the first receipt to the last if a backlog made that exceed `duration`.
    pub fn compute_final_rate(&self, duration: Duration) -> f64 {
        let receipt_span = self.last_receipt_time - self.first_receipt_time.unwrap_or_default();
        (self.counts.get_final_count() as f64 / duration.max(receipt_span).as_secs_f64().max(1e-3)
            * 10.0)
            .round()
            / 10.0
    }

    pub fn compute_latency(&self) -> Percentiles {
        (self.collect_latencies()).compute_percentiles(self.counts.offered_count)
    }

    /// Leaves out the refused and lost transactions.
    pub fn compute_final_latency(&self) -> Percentiles {
        (self.collect_latencies()).compute_percentiles(self.counts.get_final_count())
    }

    fn collect_latencies(&self) -> Histogram {
        let mut latencies = Histogram::default();
        (self.seconds.values()).for_each(|samples| latencies.merge_from(samples.latencies.clone()));
        latencies
    }

    pub fn compute_series(&self) -> Vec<SecondReport> {
        let second_count = self.seconds.keys().next_back().map_or(0, |last| last + 1);
        let create_report = |second| SecondReport {
            second,
            samples: (self.seconds.get(&second).unwrap_or(&Samples::default())).summarize(),
        };
        (0..second_count).map(create_report).collect()
    }

    pub fn summarize_groups(&self) -> BTreeMap<Name, SampleReport> {
        let groups = self.groups.iter();
        groups
            .map(|(name, samples)| (*name, samples.summarize()))
            .collect()
    }

    /// Assigns the bills to the producers that `headers` name.
    pub fn attribute_bills(&mut self, headers: &BTreeMap<u64, HeaderSummary>) {
        for header in headers.values() {
            for ((contract, action), bills) in self
                .block_bills
                .remove(&header.height)
                .into_iter()
                .flatten()
            {
                let producers = self
                    .bills
                    .entry(format!("{contract}.{action}"))
                    .or_default();
                producers
                    .entry(header.producer)
                    .or_default()
                    .merge_from(bills);
            }
        }
    }

    pub fn compute_bills(&self) -> BTreeMap<String, ActionBills> {
        (self.bills.iter())
            .map(|(action, bills)| (action.clone(), ActionBills::compute(bills)))
            .collect()
    }
}
