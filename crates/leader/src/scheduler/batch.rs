//! Candidates on their way to the builder, and the measurements that come back.

use std::collections::BTreeSet;
use std::time::Duration;

use meterchain_chain::{BlockBuilder, BlockUsage, RunCost, RunReport, RunStatus, TrialLimit};
use meterchain_types::{LocalFault, Name, Outcome, ResourceCost, SignedTransaction};

use super::limits::{LIGHT_LIMIT, Reputation, compute_heavy_limit};
use super::{Queue, Share};
use crate::cost::{MAX_LIGHT_COST_NS, compute_cost_ns};
use crate::fair_queue::FlowId;

/// A transaction that is offered to the block.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// The transaction, whose signatures are valid.
    pub transaction: SignedTransaction,
    /// The producer whose mempool holds it.
    pub holder: Name,
    /// Whether its holder has had it for several blocks.
    pub is_overdue: bool,
    /// If so, the first slot whose block could have held it, or 0 if no holder tells that.
    pub first_slot: u64,
}

pub(super) struct Item {
    pub candidate: Candidate,
    /// Its sender's flow in its queue.
    pub flow: FlowId,
    /// The number of candidates that were queued before it.
    pub arrival_index: u64,
    /// The overdue candidates of its holder up to this one. A holder offers the oldest first.
    pub overdue_rank: u64,
    /// The part of the block that its run is counted in. It is set when the item leaves its queue.
    pub share: Share,
    /// What its sender's usage in its queue counts for it, until a run replaces that.
    pub estimate_ns: u64,
    /// The number of its runs that ended at a page miss.
    pub park_count: u8,
}

/// Candidates of one queue, to be run in one call of the builder.
pub struct Batch {
    pub(super) queue: Queue,
    pub(super) reputation: Reputation,
    /// See [`TrialLimit::assumes_slowest_code`]. It is set for `slow_contracts` in any case.
    pub(super) assumes_slowest_code: bool,
    pub(super) slow_contracts: BTreeSet<Name>,
    /// Whether it is also set for every contract whose draw limit is at most the default.
    pub(super) are_limited_contracts_slow: bool,
    /// See [`TrialLimit::max_draw_fuel`].
    pub(super) max_draw_fuel: u64,
    /// The batch ends once it has started this many disk reads.
    pub(super) max_read_count: u64,
    pub(super) start_share: f64,
    pub(super) items: Vec<Item>,
    /// Those of `items`.
    transactions: Vec<SignedTransaction>,
}

/// One run, with the facts of its entry that the accounts need.
pub(super) struct Run {
    pub report: RunReport,
    pub cost_ns: u64,
    pub is_rejected: bool,
}

/// The measurements of [`Batch::execute`].
pub struct ExecutedBatch {
    pub(super) batch: Batch,
    pub(super) reached_count: usize,
    pub(super) runs: Vec<Run>,
    /// Whether the runs could use all the fuel that the block had left.
    pub(super) is_limited_by_budget: bool,
    /// The real time of the whole batch, if the caller has measured it.
    pub(super) elapsed: Option<Duration>,
}

impl Batch {
    pub(super) fn new(queue: Queue, max_read_count: u64, items: Vec<Item>) -> Self {
        let transactions = items.iter().map(|item| item.candidate.transaction.clone());
        Self {
            queue,
            transactions: transactions.collect(),
            reputation: Reputation::default(),
            assumes_slowest_code: false,
            slow_contracts: BTreeSet::new(),
            are_limited_contracts_slow: false,
            max_draw_fuel: u64::MAX,
            max_read_count,
            start_share: 0.0,
            items,
        }
    }

    /// Returns the candidates.
    pub fn iter_candidates(&self) -> impl Iterator<Item = &Candidate> {
        self.items.iter().map(|item| &item.candidate)
    }

    /// Runs the candidates until a run overruns, the runs cost twice their estimate, or a condition
    /// holds. [`BlockBuilder::execute_within`] explains the two conditions.
    pub fn execute(
        mut self,
        builder: &mut BlockBuilder,
        time_until_seal: Duration,
        mut is_limit_reached: impl FnMut(BlockUsage) -> bool,
        is_late: impl FnMut() -> bool,
    ) -> Result<ExecutedBatch, LocalFault> {
        let remaining_fuel = builder.get_usage().remaining_fuel;
        let limit = match self.queue {
            Queue::Proven | Queue::Unproven | Queue::Uncharged => Some(LIGHT_LIMIT),
            Queue::Heavy | Queue::UnchargedHeavy => {
                compute_heavy_limit(time_until_seal, remaining_fuel, self.reputation)
            }
        };
        let (mut runs, mut reached_count) = (Vec::with_capacity(self.items.len()), 0);
        if let Some(limit) = limit {
            let limit = TrialLimit {
                assumes_slowest_code: self.assumes_slowest_code,
                max_draw_fuel: self.max_draw_fuel,
                ..limit
            };
            builder.set_slow_contracts(
                std::mem::take(&mut self.slow_contracts),
                self.are_limited_contracts_slow,
            );
            let estimate_ns: u64 = self.items.iter().map(|item| item.estimate_ns).sum();
            let (mut read_count, mut total_ns) = (0, 0);
            let is_limit_reached = |usage, cost: RunCost| {
                let cost_ns = compute_cost_ns(cost, 0);
                read_count += cost.started_read_count;
                total_ns += cost_ns;
                is_limit_reached(usage)
                    || cost_ns >= MAX_LIGHT_COST_NS
                    || total_ns >= 2 * estimate_ns + MAX_LIGHT_COST_NS
                    || read_count >= self.max_read_count
            };
            let report =
                builder.execute_within(&self.transactions, limit, is_limit_reached, is_late)?;
            reached_count = self.transactions.len() - report.remaining.len();
            let mut entries = report.entries.iter();
            runs.extend(report.runs.into_iter().map(|report| {
                let entry = (report.status == RunStatus::Included).then(|| entries.next());
                let entry = entry.flatten();
                let byte_count = entry.map_or(0, |entry| ResourceCost::of_entry(entry).bytes);
                Run {
                    report,
                    cost_ns: compute_cost_ns(report.cost, byte_count),
                    is_rejected: report.status == RunStatus::RejectionShareExhausted
                        || entry.is_some_and(|entry| entry.receipt.outcome() == Outcome::Rejected),
                }
            }));
        }
        Ok(ExecutedBatch {
            batch: self,
            reached_count,
            runs,
            is_limited_by_budget: limit.is_some_and(|limit| limit.fuel == remaining_fuel),
            elapsed: None,
        })
    }
}

impl ExecutedBatch {
    /// Adds the real time of the batch, which shows how many of its runs overlapped.
    #[must_use]
    pub fn with_elapsed(self, elapsed: Duration) -> Self {
        let elapsed = Some(elapsed);
        Self { elapsed, ..self }
    }

    /// Returns whether all candidates have run without the disk and without an overrun.
    pub(super) fn is_as_planned(&self) -> bool {
        self.reached_count == self.batch.items.len()
            && (self.runs.iter()).all(|run| {
                run.cost_ns < MAX_LIGHT_COST_NS && run.report.cost.started_read_count == 0
            })
    }

    /// Returns every run, in order.
    pub fn iter_runs(&self) -> impl Iterator<Item = &RunReport> {
        self.runs.iter().map(|run| &run.report)
    }

    /// Returns the candidates that the builder reached for the first time. Those that it did not
    /// reach go back into the queue.
    pub fn iter_reached(&self) -> impl Iterator<Item = &Candidate> {
        let items = self.batch.items[..self.reached_count].iter();
        (items.filter(|item| item.park_count == 0)).map(|item| &item.candidate)
    }
}
