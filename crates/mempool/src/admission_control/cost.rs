//! Estimates the share of a block that a call takes, from what final blocks have recorded.

use ahash::{HashMap, RandomState};
use meterchain_types::{
    BlockEntry, Name, Parameters, ResourceCost, SLOT_DURATION_US, SignedTransaction, Transaction,
};

use super::HORIZON_BLOCKS;

/// Clients declare limits of several times their bills.
const LIMIT_TO_BILL_RATIO: f64 = 8.0;
/// With more actions, their costs are measured anew.
const MAX_ACTION_COUNT: usize = 65_536;

/// The hash of the contracts and actions that a transaction calls.
pub(super) type ActionKey = u64;

fn get_action_key(transaction: &Transaction) -> ActionKey {
    let hasher = RandomState::with_seeds(0, 0, 0, 0);
    (transaction.iter_calls()).fold(0, |key, call| {
        hasher.hash_one((key, call.contract, call.action))
    })
}

fn compute_byte_share(byte_count: u64, parameters: &Parameters) -> f64 {
    byte_count as f64 / parameters.max_block_bytes as f64
}

/// What admission control knows of a transaction. Costs are in blocks.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub sender: Name,
    pub(super) action: ActionKey,
    /// Whether it is large, or its sender's runs have been slow. Those have a limited share of a block.
    pub(super) is_expensive: bool,
    /// The blocks that can take it, less two for its way to a leader.
    pub(super) lifetime_slots: u16,
    /// Its cost until a final block has had its action.
    pub(super) assumed_cost: f32,
    pub(super) byte_cost: f32,
    /// The first slot whose block could hold it, by this node's clock.
    pub first_slot: u64,
    /// The overloaded blocks before its arrival.
    pub(super) overload_blocks: f64,
}

impl Call {
    pub(super) fn new(
        transaction: &SignedTransaction,
        parameters: &Parameters,
        is_expensive: bool,
        (first_slot, overload_blocks): (u64, f64),
    ) -> Self {
        let lifetime_slots = (transaction.expiry_slot).saturating_sub(first_slot + 1);
        let limit_us = transaction.max_cpu_us as f64;
        let fuel_share =
            limit_us * parameters.min_fuel_per_us as f64 / parameters.fuel_per_slot as f64;
        let limit_cost = fuel_share.max(limit_us / LIMIT_TO_BILL_RATIO / SLOT_DURATION_US as f64);
        Self {
            sender: transaction.sender,
            action: get_action_key(transaction),
            is_expensive,
            lifetime_slots: lifetime_slots.try_into().unwrap_or(u16::MAX),
            // A horizon of such calls ends within their lifetime even if all use their limit.
            assumed_cost: (limit_cost * (HORIZON_BLOCKS / lifetime_slots as f64).min(1.0)) as f32,
            byte_cost: compute_byte_share(transaction.as_bytes().len() as u64, parameters) as f32,
            first_slot,
            overload_blocks,
        }
    }
}

/// The total cost and the number of some calls of one action.
#[derive(Clone, Copy, Default)]
struct CostSum {
    cost: f64,
    count: f64,
}

/// The costs of the actions in recent blocks.
#[derive(Default)]
pub(crate) struct ActionCosts(HashMap<ActionKey, CostSum>);

impl ActionCosts {
    /// Sums `entries`, each by the scarcest of a block's budgets and one core's time.
    pub fn measure(entries: &[BlockEntry], parameters: &Parameters) -> Self {
        let mut costs = Self::default();
        for entry in entries {
            let resources = ResourceCost::of_entry(entry);
            let cost = (entry.receipt.cpu_us as f64 / SLOT_DURATION_US as f64)
                .max(resources.fuel as f64 / parameters.fuel_per_slot as f64)
                .max(compute_byte_share(resources.bytes, parameters));
            costs.record_call(get_action_key(&entry.transaction), cost);
        }
        costs
    }

    pub(super) fn record_call(&mut self, action: ActionKey, cost: f64) {
        let sum = self.0.entry(action).or_default();
        (sum.cost, sum.count) = (sum.cost + cost, sum.count + 1.0);
    }

    /// Adds the sums of a block. An action's earlier calls lose half of their weight.
    pub(super) fn add_block(&mut self, block_costs: Self) {
        if self.0.len() > MAX_ACTION_COUNT {
            self.0.clear();
        }
        for (action, added) in block_costs.0 {
            let sum = self.0.entry(action).or_default();
            sum.cost = sum.cost / 2.0 + added.cost;
            sum.count = sum.count / 2.0 + added.count;
        }
    }

    pub(super) fn estimate_cost(&self, call: &Call) -> f64 {
        let mean_cost = self.0.get(&call.action).map(|sum| sum.cost / sum.count);
        (mean_cost.unwrap_or(call.assumed_cost.into())).max(call.byte_cost.into())
    }
}
