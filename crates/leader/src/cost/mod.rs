//! The account of real time: what each sender and each action has cost this node, in its own
//! blocks and in those that it has replayed. `docs/internals/mempool.md` explains how it is used.

mod accounts;
mod lane;
mod stall_debts;
mod throttle;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use meterchain_chain::{ChainState, ReplayObserver, RunCost};
use meterchain_types::{
    Block, BlockEntry, EpochConfig, ErrorCode, Name, Outcome, Refusal, ResourceCost,
    SignedTransaction, Transaction,
};
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

pub use self::accounts::MIN_RECORDED_NS;
use self::accounts::{Accounts, DECAY_PERIOD};
pub(crate) use self::accounts::{
    ActionKey, Charge, CostClass, Forecast, SLOW_RUN_NS, Trust, get_action_key,
};
pub use self::lane::Lane;
pub(crate) use self::lane::{
    FUEL_PER_NS, MAX_LIGHT_COST_NS, compute_byte_cost_ns, compute_cost_ns,
};
pub(crate) use self::stall_debts::Group;
use self::stall_debts::StallDebts;
use self::throttle::Throttle;
use crate::fair_queue::Estimate;

/// The costs that outlast a block. Clones share them.
#[derive(Clone)]
pub struct CostLedger(Arc<RwLock<Costs>>);

/// The contents of a [`CostLedger`].
pub struct Costs {
    pub(crate) accounts: Accounts,
    pub(crate) stall_debts: StallDebts,
    throttle: Throttle,
    pub(crate) slot: u64,
    /// See [`CostLedger::replace_max_draw_fuel`].
    pub(crate) max_draw_fuel: u64,
    producer_count: u64,
}

impl CostLedger {
    /// Returns an empty ledger.
    pub fn new(epoch: &EpochConfig) -> Self {
        Self(Arc::new(RwLock::new(Costs {
            accounts: Accounts::default(),
            stall_debts: StallDebts::default(),
            throttle: Throttle::new(epoch),
            slot: 0,
            max_draw_fuel: u64::MAX,
            producer_count: epoch.producers.len() as u64,
        })))
    }

    /// Locks the ledger for reading.
    pub fn read_costs(&self) -> RwLockReadGuard<'_, Costs> {
        self.0.read()
    }

    pub(crate) fn write_costs(&self) -> RwLockWriteGuard<'_, Costs> {
        self.0.write()
    }

    /// Ages the accounts, and records the rejections of the final `block`, which results in `state`.
    pub fn apply_final(&self, block: &Block, state: &ChainState) {
        let (mut costs, epoch) = (self.write_costs(), &state.epoch);
        if block.header.height.is_multiple_of(DECAY_PERIOD) {
            costs.accounts.apply_decay();
        }
        costs.stall_debts.apply_block();
        costs.throttle.apply_final(block, epoch);
        (costs.slot, costs.producer_count) = (block.header.slot, epoch.producers.len() as u64);
    }

    /// Holds back, before their draws, the calls that reserve more than this node and a quorum are fast enough for.
    /// Returns the previous limit.
    pub fn replace_max_draw_fuel(&self, fuel: u64) -> u64 {
        std::mem::replace(&mut self.write_costs().max_draw_fuel, fuel)
    }

    /// Returns whether a leader may start `settlement` with `time_until_seal` left.
    pub fn admits_settlement(
        &self,
        settlement: &Transaction,
        time_until_seal: std::time::Duration,
    ) -> bool {
        let max_fuel = (settlement.options.draw.as_ref()).map_or(0, |terms| terms.max_fuel);
        (self.read_costs().stall_debts).admits_settlement(settlement, max_fuel, time_until_seal)
    }

    /// Counts the admission of `transaction` against the budget of throttled senders.
    pub fn record_admission(&self, transaction: &SignedTransaction) {
        self.write_costs().throttle.consume_budget(transaction);
    }
}

impl ReplayObserver for CostLedger {
    fn record_runs(&self, entries: &[BlockEntry], run_costs: &[RunCost]) {
        let mut costs = self.write_costs();
        for (entry, run_cost) in entries.iter().zip(run_costs) {
            let charge = Charge {
                cost_ns: compute_cost_ns(*run_cost, ResourceCost::of_entry(entry).bytes),
                planned_draw_ns: costs.record_draw(&entry.transaction, *run_cost),
                is_paid: entry.receipt.outcome() != Outcome::Rejected,
                ..Charge::default()
            };
            costs.record_run(&entry.transaction, charge);
        }
    }
}

impl Costs {
    /// Books a stall of `transaction`, or else returns its [`Charge::planned_draw_ns`].
    pub(crate) fn record_draw(&mut self, transaction: &SignedTransaction, cost: RunCost) -> u64 {
        let is_slow = self.stall_debts.is_contract_slow(&transaction.contract);
        match self.stall_debts.record_run(transaction, cost) || is_slow {
            true => 0,
            false => cost.draw_ns,
        }
    }

    pub(crate) fn record_run(&mut self, transaction: &SignedTransaction, charge: Charge) {
        (self.accounts).record_run(transaction, charge, self.producer_count);
    }

    /// Counts a rejection of `fuel` that this node ran as leader, and that its block had no room for.
    pub(crate) fn record_excess_rejection(
        &mut self,
        transaction: &SignedTransaction,
        error_code: ErrorCode,
        fuel: u64,
    ) {
        self.throttle
            .record_rejection(transaction, error_code, fuel, self.slot);
    }

    /// Returns whether `transaction` may take unlimited time in a turn that has too little.
    /// `is_late_turn` says that the turn never had enough, so that later ones may not either.
    pub(crate) fn get_trust(&self, transaction: &SignedTransaction, is_late_turn: bool) -> Trust {
        let remaining_slots = transaction.expiry_slot.saturating_sub(self.slot);
        (self.accounts).get_trust(transaction, is_late_turn, remaining_slots)
    }

    /// Returns the lane in which `transaction` starts.
    pub fn select_lane(&self, transaction: &SignedTransaction) -> Lane {
        if self.throttle.is_throttled(transaction) {
            Lane::Uncharged
        } else {
            Lane::classify_size(transaction)
        }
    }

    /// Returns the [`Estimate::initial_ns`] of `sender`.
    pub fn get_sender_used_ns(&self, sender: &Name) -> u64 {
        self.accounts.get_sender_used_ns(sender)
    }

    /// Returns the position of `transaction` in the queue of `lane`.
    pub fn estimate_cost(&self, transaction: &SignedTransaction, lane: Lane) -> Estimate {
        (self.accounts.get_forecast(transaction)).estimate_cost(transaction, lane, self.slot)
    }

    /// Returns whether any sender can be throttled.
    pub fn has_rejections(&self) -> bool {
        !self.throttle.is_empty()
    }

    /// Refuses `transaction` if its sender is throttled and their shared budget is exhausted.
    pub fn check_admission(&self, transaction: &SignedTransaction) -> Result<(), Refusal> {
        self.throttle.check_budget(transaction)
    }
}

impl Forecast {
    /// Outside the light lane, paid runs count as equal until they are measured, so that a large
    /// transaction is not overtaken for ever. Equal throttled senders get another order in each
    /// `slot`, because every leader would otherwise try the same few of them.
    pub(crate) fn estimate_cost(
        &self,
        transaction: &SignedTransaction,
        lane: Lane,
        slot: u64,
    ) -> Estimate {
        const MAX_TIEBREAK_NS: u64 = 1_000;
        let byte_count = transaction.as_bytes().len() as u64;
        Estimate {
            initial_ns: self.sender_used_ns,
            cost_ns: match lane {
                Lane::Light => self.light_cost_ns + compute_byte_cost_ns(byte_count),
                Lane::Heavy => MAX_LIGHT_COST_NS + self.action_lost_ns,
                Lane::Uncharged => {
                    let hash = BuildHasherDefault::<DefaultHasher>::new()
                        .hash_one((slot, transaction.sender));
                    MAX_LIGHT_COST_NS + self.action_lost_ns + hash % MAX_TIEBREAK_NS
                }
            },
        }
    }
}
