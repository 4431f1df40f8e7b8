//! Metrics of final blocks and of the bills in them.

use meterchain_chain::ChainState;
use meterchain_metering::FuelBand;
use meterchain_types::timing::{EARLY_VOTE_TIME, get_time_until_slot};
use meterchain_types::{Block, BlockEntry, Name, Outcome, get_block_time_us};
use prometheus::{Histogram, IntCounter, IntCounterVec};

use super::registry::Registry;

const LATENCY_BUCKETS: &[f64] = &[0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1.0, 2.5, 10.0];

pub(crate) struct BlockMetrics {
    finality_latency: Histogram,
    missed_slots: IntCounter,
    transactions: IntCounterVec,
    billed_us: IntCounterVec,
    billed_fuel: IntCounterVec,
    clamped_bills: IntCounterVec,
    failed_calls: IntCounter,
    settled_calls: IntCounter,
}

impl BlockMetrics {
    pub(super) fn new(registry: &Registry) -> Self {
        Self {
            finality_latency: registry.add_histogram(
                "finality_latency_seconds",
                LATENCY_BUCKETS,
                "Time from a block's time until it is final on this node",
            ),
            missed_slots: registry.add_counter("missed_slots_total", "Slots without a final block"),
            transactions: registry.add_counters(
                "final_transactions_total",
                &["producer", "outcome"],
                "Transactions in final blocks",
            ),
            billed_us: registry.add_counters(
                "billed_cpu_total",
                &["producer"],
                "Microseconds of CPU charged in final blocks",
            ),
            billed_fuel: registry.add_counters(
                "billed_fuel_total",
                &["producer"],
                "Fuel of the charged transactions in final blocks",
            ),
            clamped_bills: registry.add_counters(
                "clamped_bills_total",
                &["producer", "bound"],
                "Charged bills at the floor or the ceiling of the fuel band",
            ),
            failed_calls: registry.add_counter(
                "failed_calls_total",
                "Calls after a draw whose first attempt failed or was rejected",
            ),
            settled_calls: registry
                .add_counter("settled_calls_total", "Owed calls that a retry executed"),
        }
    }

    pub fn record_final_block(&self, block: &Block, parent: &ChainState, now_us: u64) {
        let header = &block.header;
        let block_time_us = get_block_time_us(header.slot).unwrap_or(now_us);
        // No vote precedes the block time by more, so a clock that is further behind measures nothing.
        if get_time_until_slot(header.slot, now_us) <= EARLY_VOTE_TIME {
            self.finality_latency
                .observe(now_us.saturating_sub(block_time_us) as f64 / 1e6);
        }
        if header.height > 1 {
            self.missed_slots
                .inc_by(header.slot - parent.header.slot - 1);
        }
        let band = FuelBand::new(&parent.epoch.parameters);
        let producer = header.producer.as_str();
        // Local counters avoid an atomic operation per transaction.
        let [executed, failed, rejected] = ["executed", "failed", "rejected"].map(|outcome| {
            self.transactions
                .with_label_values(&[producer, outcome])
                .local()
        });
        let [floor, ceiling] = ["floor", "ceiling"].map(|bound| {
            self.clamped_bills
                .with_label_values(&[producer, bound])
                .local()
        });
        let [billed_us, billed_fuel] = [&self.billed_us, &self.billed_fuel]
            .map(|counters| counters.with_label_values(&[producer]).local());
        for BlockEntry {
            transaction,
            receipt,
        } in block.entries.iter()
        {
            receipt
                .iter_failed_calls()
                .for_each(|_| self.failed_calls.inc());
            if transaction.contract == Name::SYSTEM
                && transaction.runs_contract()
                && receipt.error_code.is_none()
            {
                self.settled_calls.inc();
            }
            match receipt.outcome() {
                Outcome::Executed => executed.inc(),
                Outcome::Failed => failed.inc(),
                Outcome::Rejected => {
                    rejected.inc();
                    continue;
                }
            }
            billed_us.inc_by(receipt.cpu_us);
            billed_fuel.inc_by(receipt.fuel);
            floor.inc_by(u64::from(
                receipt.cpu_us == band.compute_floor_us(receipt.fuel),
            ));
            ceiling.inc_by(u64::from(
                receipt.cpu_us == band.compute_ceiling_us(receipt.fuel),
            ));
        }
        for counter in [
            executed,
            failed,
            rejected,
            floor,
            ceiling,
            billed_us,
            billed_fuel,
        ] {
            counter.flush();
        }
    }
}
