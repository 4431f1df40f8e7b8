//! Books the runs of a batch to their senders, actions and shares.

use meterchain_chain::{AbandonReason, RunStatus};
use meterchain_types::timing::STEP_TIME;

use super::batch::{ExecutedBatch, Item, Run};
use super::parking::MAX_PARK_COUNT;
use super::{MAX_RESTRICTED_NS, Queue, Selector, Share};
use crate::cost::{Charge, Costs, Lane, MAX_LIGHT_COST_NS, MIN_RECORDED_NS, get_action_key};

impl Selector {
    /// `used_share` is the block's after `executed`.
    pub(super) fn settle_batch(&mut self, mut executed: ExecutedBatch, used_share: f64) {
        let batch = &mut executed.batch;
        (self.queues).restore_items(batch.queue, batch.items.drain(executed.reached_count..));
        let total_ns = executed.runs.iter().map(|run| run.cost_ns).sum::<u64>() as f64;
        let parallelism = executed.elapsed.map_or(1.0, |elapsed| {
            (total_ns / elapsed.as_nanos().max(1) as f64).clamp(1.0, self.thread_count as f64)
        });
        // A shorter batch mostly measures how long the threads take to start.
        if batch.queue.get_lane() == Lane::Light && executed.elapsed >= Some(STEP_TIME / 4) {
            self.parallelism = parallelism;
        }
        let fraction_per_ns = (used_share - batch.start_share).max(0.0) / total_ns.max(1.0);
        let ledger = self.ledger.clone();
        let mut costs = ledger.write_costs();
        for run in &executed.runs {
            let share = executed.batch.items[run.report.index].share;
            self.used_fractions[share as usize] += fraction_per_ns * run.cost_ns as f64;
            let block_ns = (run.cost_ns as f64 / parallelism) as u64;
            self.settle_run(&mut costs, &executed, run, block_ns);
        }
    }

    /// `block_ns` is the part of the block's real time that `run` has taken.
    fn settle_run(
        &mut self,
        costs: &mut Costs,
        executed: &ExecutedBatch,
        run: &Run,
        block_ns: u64,
    ) {
        let (batch, status, cost_ns) = (&executed.batch, run.report.status, run.cost_ns);
        let item = &batch.items[run.report.index];
        let (transaction, is_light) = (
            &item.candidate.transaction,
            batch.queue.get_lane() == Lane::Light,
        );
        let (is_overrun, items) = (
            cost_ns >= MAX_LIGHT_COST_NS,
            &mut self.queues.items[batch.queue as usize],
        );
        items.correct_cost(item.flow, item.estimate_ns, cost_ns);
        if batch.queue == Queue::Proven {
            self.queues.backlogs.record_run(item.flow, cost_ns);
        }
        match (batch.queue, status) {
            (Queue::Uncharged, RunStatus::Abandoned(_)) => self.uncharged_trial_ns += cost_ns,
            _ => self.used_ns[item.share as usize] += block_ns,
        }
        let planned_draw_ns = costs.record_draw(transaction, run.report.cost);
        if is_light && item.share != Share::Excess && cost_ns >= MIN_RECORDED_NS {
            self.long_runs_ns += block_ns;
        }
        if is_light && is_overrun {
            self.overrun_ns += cost_ns;
        }
        if is_light && is_overrun && status == RunStatus::Included && item.share != Share::Excess {
            self.included_overrun_ns += cost_ns;
            *self
                .action_overrun_ns
                .entry(get_action_key(transaction))
                .or_default() += cost_ns;
        }
        if run.is_rejected && batch.queue == Queue::Heavy {
            let senders = self.rejected_senders.entry(get_action_key(transaction));
            senders.or_default().insert(transaction.sender);
        }
        if item.share == Share::Heavy && status == RunStatus::Included {
            self.heavy_fuel += run.report.cost.fuel;
        }
        // Such a transaction must keep its position until the bucket holds its fuel.
        if status == RunStatus::Abandoned(AbandonReason::TrialFuel) && executed.is_limited_by_budget
        {
            self.is_out_of_fuel = true;
            return;
        }
        let is_stopped = matches!(
            status,
            RunStatus::Abandoned(AbandonReason::RealTimeStop | AbandonReason::DepletedLimit)
        );
        // A run that was cut short early says nothing about its action.
        if status == RunStatus::Included || run.is_rejected || is_overrun {
            let is_lost = is_overrun && (is_stopped || run.is_rejected);
            let is_too_slow = status == RunStatus::Abandoned(AbandonReason::RealTimeStop);
            costs.record_run(
                transaction,
                Charge {
                    cost_ns,
                    is_lost,
                    is_too_slow,
                    is_paid: status == RunStatus::Included && !run.is_rejected,
                    is_trial: matches!(status, RunStatus::Abandoned(_)) && !is_stopped,
                    planned_draw_ns,
                },
            );
        }
        match status {
            RunStatus::Abandoned(AbandonReason::PageMiss) if item.park_count < MAX_PARK_COUNT => {
                let item = Item {
                    candidate: item.candidate.clone(),
                    estimate_ns: 0,
                    ..*item
                };
                let read_count = run.report.cost.started_read_count;
                (self.parking_lot).park_item(item, batch.queue, read_count, self.time_until_seal);
            }
            // No run in this block can end differently.
            RunStatus::Abandoned(AbandonReason::Upgrade) => {}
            RunStatus::Abandoned(_) if is_light => {
                (self.queues).push_candidate(costs, Lane::Heavy, item.candidate.clone());
            }
            RunStatus::Abandoned(_) if batch.queue == Queue::Uncharged => {
                (self.queues).push_uncharged_heavy(costs, item.candidate.clone());
            }
            RunStatus::RejectionShareExhausted => {
                if let Some(error_code) = run.report.error_code {
                    costs.record_excess_rejection(transaction, error_code, run.report.cost.fuel);
                }
                // The sender's other transactions in this block go last.
                items.correct_cost(item.flow, 0, MAX_RESTRICTED_NS);
            }
            _ => {}
        }
    }
}
