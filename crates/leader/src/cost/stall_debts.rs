//! Rations *stalls*: draws that take longer than their leader had planned, and so can make a block late.
//!
//! Nothing ends such a run. Its debts only hold back later calls before they draw, which no outcome
//! of theirs can influence.

use std::collections::BTreeSet;
use std::hash::Hash;
use std::time::Duration;

use ahash::HashMap;
use meterchain_chain::RunCost;
use meterchain_metering::compute_draw_allowance_ns;
use meterchain_types::timing::SLOT;
use meterchain_types::{Name, Transaction};

/// The contract and the action that draw. No leading call can shed their debt.
type DrawKey = (Name, Name);

const SLOT_NS: u64 = SLOT.as_nanos() as u64;
/// After a longer run and its replay, even a block that starts with it is a quarter of a slot late.
const MAX_PLANNED_NS: u64 = SLOT_NS / 8 * 5;
/// A shorter run and its replay fit in a block that starts with it.
const MAX_TIMELY_NS: u64 = SLOT_NS / 5 * 2;
/// Any debt is repaid within ten minutes.
const MAX_DEBT_BLOCK_COUNT: u64 = 1_200;

/// The delay that each debtor has caused. Each final block repays one part in `DIVISOR` of its slot,
/// and a debt of up to `FREE_SLOTS` has no effect.
struct Debts<K, const DIVISOR: u64, const FREE_SLOTS: u64>(HashMap<K, u64>);

impl<K, const DIVISOR: u64, const FREE_SLOTS: u64> Default for Debts<K, DIVISOR, FREE_SLOTS> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Eq + Hash, const DIVISOR: u64, const FREE_SLOTS: u64> Debts<K, DIVISOR, FREE_SLOTS> {
    const REPAID_NS: u64 = SLOT_NS / DIVISOR;

    fn add_delay(&mut self, debtor: K, delay_ns: u64) {
        let debt_ns = self.0.entry(debtor).or_default();
        *debt_ns = (debt_ns.saturating_add(delay_ns)).min(MAX_DEBT_BLOCK_COUNT * Self::REPAID_NS);
    }

    fn is_exceeded(&self, debtor: &K) -> bool {
        (self.0.get(debtor)).is_some_and(|debt_ns| *debt_ns > FREE_SLOTS * SLOT_NS)
    }

    fn apply_block(&mut self) {
        self.0.retain(|_, debt_ns| {
            *debt_ns = debt_ns.saturating_sub(Self::REPAID_NS);
            *debt_ns > 0
        });
    }
}

/// Contracts that have a common debt.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Group {
    /// Its debt holds back only the contracts that are not `Unlimited`, so that no ordinary deployer
    /// can stop the long draws that the operator has permitted.
    All,
    /// Those whose draw limit is absent or above the default. Its debt holds back every contract.
    Unlimited,
}

/// Each entry took over 32 ms of real time, which bounds their number.
#[derive(Default)]
pub(crate) struct StallDebts {
    /// These four make a leader plan for the slowest code, which prevents stalls on minimum hardware.
    /// One contract so stays out of the other players' p99.
    contracts: Debts<Name, 400, 0>,
    /// The part that applies at the start of a slot too, for stalls above [`MAX_TIMELY_NS`].
    late_contracts: Debts<Name, 400, 0>,
    groups: Debts<Group, 25, 2>,
    /// The same debt, from the higher level at which it applies to proven actions too.
    proven_groups: Debts<Group, 25, 8>,
    /// The contracts whose settlements have stalled with so much more than their `max_fuel` that no plan for
    /// that holds.
    overrunning_contracts: Debts<Name, 400, 0>,
    /// These two postpone calls, which bounds the stalls on slower hardware.
    actions: Debts<DrawKey, 2, 4>,
    senders: Debts<(Name, DrawKey), 16, 1>,
}

impl StallDebts {
    /// Books a run or a replay of `transaction`, and returns whether it was a stall.
    pub fn record_run(&mut self, transaction: &Transaction, cost: RunCost) -> bool {
        let is_planned = |assumes_slowest_code| {
            let allowance_ns = compute_draw_allowance_ns(cost.draw_fuel, assumes_slowest_code);
            cost.draw_ns <= allowance_ns.min(MAX_PLANNED_NS)
        };
        if is_planned(false) {
            return false;
        }
        // The voters repeat the run after its leader, and a late block delays a slot's transactions.
        let delay_ns = (cost.draw_ns.saturating_mul(2)).max(SLOT_NS);
        if cost.draw_ns > MAX_TIMELY_NS {
            (self.late_contracts).add_delay(transaction.contract, delay_ns);
        }
        let compute_plan_ns = |fuel| compute_draw_allowance_ns(fuel, true);
        if transaction.is_settlement()
            && compute_plan_ns(cost.fuel) / 2 > compute_plan_ns(cost.draw_fuel)
        {
            (self.overrunning_contracts).add_delay(transaction.contract, delay_ns);
        }
        if is_planned(self.is_contract_slow(&transaction.contract)) {
            return false;
        }
        self.contracts.add_delay(transaction.contract, delay_ns);
        let unlimited = (!cost.has_default_draw_limit).then_some(Group::Unlimited);
        for group in unlimited.into_iter().chain([Group::All]) {
            self.groups.add_delay(group, delay_ns);
            self.proven_groups.add_delay(group, delay_ns);
        }
        let key = (transaction.contract, transaction.action);
        self.actions.add_delay(key, cost.draw_ns);
        if !transaction.is_settlement() {
            (self.senders).add_delay((transaction.sender, key), cost.draw_ns);
        }
        true
    }

    /// Returns whether the draws of `contract` are planned as the slowest code.
    pub fn is_contract_slow(&self, contract: &Name) -> bool {
        self.contracts.is_exceeded(contract) || self.late_contracts.is_exceeded(contract)
    }

    /// Returns the contracts for which [`Self::is_contract_slow`] is true. For a heavy run at the start
    /// of a slot, it omits those whose stalls would have fitted there.
    pub fn list_slow_contracts(&self, is_slot_start: bool) -> BTreeSet<Name> {
        let others = self.contracts.0.keys().filter(|_| !is_slot_start);
        self.late_contracts
            .0
            .keys()
            .chain(others)
            .copied()
            .collect()
    }

    /// Returns whether the debt of `group` is in effect. The light runs of proven actions are most of the
    /// traffic, so they are exempt for a while, but cheap calls can prove any action.
    pub fn is_group_slow(&self, group: Group, is_proven: bool) -> bool {
        match is_proven {
            true => self.proven_groups.is_exceeded(&group),
            false => self.groups.is_exceeded(&group),
        }
    }

    /// Returns whether `transaction` must wait for a later block.
    pub fn is_postponed(&self, transaction: &Transaction) -> bool {
        let key = (transaction.contract, transaction.action);
        self.actions.is_exceeded(&key) || self.senders.is_exceeded(&(transaction.sender, key))
    }

    /// Returns whether a `settlement` with `max_fuel` may start. Its outcome is fixed, so waiting only
    /// delays it, and the debts expire. A sender's debt does not count, since later tickets would wait too.
    pub fn admits_settlement(
        &self,
        settlement: &Transaction,
        max_fuel: u64,
        time_until_seal: Duration,
    ) -> bool {
        let is_slow =
            self.is_contract_slow(&settlement.contract) || self.is_group_slow(Group::All, true);
        let planned_time = Duration::from_nanos(compute_draw_allowance_ns(max_fuel, true));
        !self
            .actions
            .is_exceeded(&(settlement.contract, settlement.action))
            && !self.overrunning_contracts.is_exceeded(&settlement.contract)
            && (!is_slow || planned_time <= time_until_seal / 2)
    }

    /// Counts one final block.
    pub fn apply_block(&mut self) {
        self.contracts.apply_block();
        self.late_contracts.apply_block();
        self.overrunning_contracts.apply_block();
        self.groups.apply_block();
        self.proven_groups.apply_block();
        self.actions.apply_block();
        self.senders.apply_block();
    }
}

#[cfg(test)]
mod tests {
    use meterchain_types::{Hash, Rules, Ticket, TransactionId};

    use super::*;

    #[test]
    fn stalled_settlement_holds_back_only_its_contracts_long_ones_until_the_debt_is_repaid() {
        let create_settlement = |contract: &str| {
            let ticket = Ticket {
                id: TransactionId::ZERO,
                sender: Name::OPERATOR,
                contract: contract.parse().unwrap(),
                action: "settle".parse().unwrap(),
                args: Vec::new(),
                max_fuel: 16_000_000,
                caller: None,
            };
            ticket.create_settlement(Rules::LATEST, 0, Hash::ZERO, 0)
        };
        let (slow, other) = (create_settlement("slow"), create_settlement("other"));
        let mut debts = StallDebts::default();
        let cost = RunCost {
            draw_fuel: 16_000_000,
            draw_ns: SLOT_NS,
            has_default_draw_limit: true,
            ..RunCost::default()
        };
        assert!(debts.admits_settlement(&slow, 16_000_000, Duration::ZERO));
        assert!(debts.record_run(&slow, cost));
        assert!(!debts.admits_settlement(&slow, 16_000_000, SLOT));
        assert!(debts.admits_settlement(&slow, 1_000_000, SLOT));
        assert!(debts.admits_settlement(&other, 16_000_000, Duration::ZERO));
        (0..MAX_DEBT_BLOCK_COUNT).for_each(|_| debts.apply_block());
        assert!(debts.admits_settlement(&slow, 16_000_000, Duration::ZERO));
    }
}
