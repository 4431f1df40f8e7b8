//! Collects the result of every transaction.

use std::collections::BTreeMap;
use std::time::Duration;

use meterchain_client::{HeaderSummary, ReceiptSummary};
use meterchain_types::{Name, Outcome};

use crate::generator::ScheduledTransaction;
use crate::report::{ActionBills, Counts, Percentiles, SampleReport, SecondReport};

#[derive(Default)]
struct Samples {
    offered_count: u64,
    latencies_us: Vec<u32>,
}

impl Samples {
    fn summarize(&self) -> SampleReport {
        SampleReport {
            offered_count: self.offered_count,
            final_count: self.latencies_us.len() as u64,
            latency_ms: Percentiles::compute(self.latencies_us.clone(), self.offered_count),
        }
    }
}

#[derive(Default)]
pub(crate) struct Recorder {
    pub counts: Counts,
    /// Indexed by the second in which a transaction was due.
    seconds: Vec<Samples>,
    groups: BTreeMap<Name, Samples>,
    /// The bills of executed transactions by height, then by contract and action.
    bills_us: BTreeMap<u64, BTreeMap<(Name, Name), Vec<u32>>>,
    first_receipt_time: Option<Duration>,
    last_receipt_time: Duration,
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
        let latency_us = received_time.saturating_sub(scheduled.due_time).as_micros();
        let latency_us = latency_us.try_into().unwrap_or(u32::MAX);
        self.update_samples(scheduled, |samples| samples.latencies_us.push(latency_us));
        self.first_receipt_time.get_or_insert(received_time);
        self.last_receipt_time = self.last_receipt_time.max(received_time);
        match receipt.outcome {
            Outcome::Executed => {
                self.counts.executed_count += 1;
                let action = (scheduled.transaction.contract, scheduled.transaction.action);
                self.bills_us
                    .entry(receipt.height)
                    .or_default()
                    .entry(action)
                    .or_default()
                    .push(receipt.cpu_us.try_into().unwrap_or(u32::MAX));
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
        if self.seconds.len() <= second {
            self.seconds.resize_with(second + 1, Samples::default);
        }
        update(&mut self.seconds[second]);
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
        Percentiles::compute(self.list_latencies_us(), self.counts.offered_count)
    }

    /// Leaves out the refused and lost transactions.
    pub fn compute_final_latency(&self) -> Percentiles {
        Percentiles::compute(self.list_latencies_us(), self.counts.get_final_count())
    }

    fn list_latencies_us(&self) -> Vec<u32> {
        Vec::from_iter((self.seconds.iter()).flat_map(|second| second.latencies_us.iter().copied()))
    }

    pub fn compute_series(&self) -> Vec<SecondReport> {
        let create_report = |(second, samples): (usize, &Samples)| SecondReport {
            second,
            samples: samples.summarize(),
        };
        self.seconds.iter().enumerate().map(create_report).collect()
    }

    pub fn summarize_groups(&self) -> BTreeMap<Name, SampleReport> {
        let groups = self.groups.iter();
        groups
            .map(|(name, samples)| (*name, samples.summarize()))
            .collect()
    }

    /// Groups the bills by `contract.action` and by the producer that `headers` name.
    pub fn compute_bills(
        &self,
        headers: &BTreeMap<u64, HeaderSummary>,
    ) -> BTreeMap<String, ActionBills> {
        let mut groups: BTreeMap<_, BTreeMap<Name, Vec<u32>>> = BTreeMap::new();
        for header in headers.values() {
            for (action, bills_us) in self.bills_us.get(&header.height).into_iter().flatten() {
                groups
                    .entry(action)
                    .or_default()
                    .entry(header.producer)
                    .or_default()
                    .extend(bills_us);
            }
        }
        groups
            .into_iter()
            .map(|((contract, action), bills_us)| {
                (
                    format!("{contract}.{action}"),
                    ActionBills::compute(bills_us),
                )
            })
            .collect()
    }
}
