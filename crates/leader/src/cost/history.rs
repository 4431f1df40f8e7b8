//! Cost estimates, from the receipts of final blocks and from this node's own runs as leader.

use ahash::HashMap;
use meterchain_types::{Block, BlockEntry, Name, SignedTransaction, get_encoded_length};

use crate::cost::{Lane, MAX_LIGHT_COST_NS, compute_byte_cost_ns, compute_cost_ns};
use crate::fair_queue::Estimate;

/// A class's earlier mean weighs as much as this many receipts of the newest block.
const HISTORY_WEIGHT: u64 = 15;
/// A class is forgotten this long after its last receipt.
const CLASS_LIFETIME_SLOTS: u64 = 1_200;
/// The estimate for a class without a receipt. A higher one could keep it from ever getting one.
const UNKNOWN_COST_NS: u64 = 40_000;
const MAX_CLASS_COUNT: usize = 16_384;
/// Each block reduces a sender's heavy usage by this fraction, which halves it in 22 s.
const DECAY_DIVISOR: u64 = 64;

/// Calls of one action with a similar `max_cpu_us`. A game client takes that limit from a
/// simulation, so it separates the cheap calls of an action from the expensive ones.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CostClass {
    contract: Name,
    action: Name,
    max_cpu_log2: Option<u32>,
}

impl CostClass {
    pub fn of_transaction(transaction: &SignedTransaction) -> Self {
        Self {
            contract: transaction.contract,
            action: transaction.action,
            max_cpu_log2: transaction.max_cpu_us.checked_ilog2(),
        }
    }
}

struct ClassCost {
    mean_ns: u64,
    last_slot: u64,
}

#[derive(Default)]
pub(crate) struct CostHistory {
    classes: HashMap<CostClass, ClassCost>,
    /// The decayed cost of each sender's transactions above the light lane's limit.
    heavy_usage_ns: HashMap<Name, u64>,
    /// The decayed time that each class has taken from the heavy lane beyond its receipts.
    unbilled_ns: HashMap<CostClass, u64>,
    /// The fuel of the other transactions in each of the last two blocks.
    light_fuel: [u64; 2],
}

/// The costs of one block's receipts. Computing them needs no lock.
#[derive(Default)]
pub(crate) struct BlockCosts {
    slot: u64,
    /// The sum and the number of the costs, each at most the light lane's limit.
    classes: HashMap<CostClass, (u64, u64)>,
    heavy_costs_ns: Vec<(Name, u64)>,
    light_fuel: u64,
}

/// Returns the cost that every node learns from `entry`.
pub(crate) fn compute_entry_cost_ns(entry: &BlockEntry) -> u64 {
    let bill_ns = entry.receipt.cpu_us.saturating_mul(1_000);
    compute_cost_ns(entry.receipt.fuel, bill_ns, get_encoded_length(entry))
}

fn decay_usage<K>(usage_ns: &mut HashMap<K, u64>) {
    usage_ns.retain(|_, used_ns| {
        *used_ns -= *used_ns / DECAY_DIVISOR;
        *used_ns >= MAX_LIGHT_COST_NS / 2
    });
}

impl BlockCosts {
    pub fn of_block(block: &Block) -> Self {
        let mut costs = Self {
            slot: block.header.slot,
            ..Self::default()
        };
        for entry @ BlockEntry {
            transaction,
            receipt,
        } in block.entries.iter()
        {
            let cost_ns = compute_entry_cost_ns(entry);
            if cost_ns > MAX_LIGHT_COST_NS {
                costs.heavy_costs_ns.push((transaction.sender, cost_ns));
            } else {
                costs.light_fuel += receipt.fuel;
            }
            let class = costs.classes.entry(CostClass::of_transaction(transaction));
            let (sum_ns, count) = class.or_default();
            *sum_ns += cost_ns.min(MAX_LIGHT_COST_NS);
            *count += 1;
        }
        costs
    }
}

impl CostHistory {
    pub fn apply_final(&mut self, costs: BlockCosts) {
        let slot = costs.slot;
        self.light_fuel = [costs.light_fuel, self.light_fuel[0]];
        decay_usage(&mut self.heavy_usage_ns);
        decay_usage(&mut self.unbilled_ns);
        for (sender, cost_ns) in costs.heavy_costs_ns {
            let used_ns = self.heavy_usage_ns.entry(sender).or_default();
            *used_ns = used_ns.saturating_add(cost_ns);
        }
        self.classes
            .retain(|_, class| slot.saturating_sub(class.last_slot) < CLASS_LIFETIME_SLOTS);
        // The limit admits all of a block's classes or none, so that no iteration order matters.
        let has_room = self.classes.len() < MAX_CLASS_COUNT;
        for (key, (sum_ns, count)) in costs.classes {
            let mean_ns = match self.classes.get(&key) {
                Some(class) => (class.mean_ns * HISTORY_WEIGHT + sum_ns) / (HISTORY_WEIGHT + count),
                None if has_room => sum_ns / count,
                None => continue,
            };
            let last_slot = slot;
            self.classes.insert(key, ClassCost { mean_ns, last_slot });
        }
    }

    /// Counts time that no receipt shows against the sender of `transaction`, and against its class,
    /// because such time is free and a new account has no history.
    pub fn record_unbilled_time(&mut self, transaction: &SignedTransaction, unbilled_ns: u64) {
        let class = CostClass::of_transaction(transaction);
        for used_ns in [
            self.heavy_usage_ns.entry(transaction.sender).or_default(),
            self.unbilled_ns.entry(class).or_default(),
        ] {
            *used_ns = used_ns.saturating_add(unbilled_ns);
        }
    }

    pub fn get_recent_light_fuel(&self) -> u64 {
        self.light_fuel[0].max(self.light_fuel[1])
    }

    /// Outside the light lane all costs count as equal until they are known, so that a large
    /// transaction is not overtaken for ever. A block holds few of them, so earlier blocks count too.
    pub fn estimate_cost(&self, transaction: &SignedTransaction, lane: Lane) -> Estimate {
        if lane != Lane::Light {
            let used_ns = self.heavy_usage_ns.get(&transaction.sender);
            let unbilled_ns = (self.unbilled_ns).get(&CostClass::of_transaction(transaction));
            return Estimate {
                initial_ns: used_ns.copied().unwrap_or(0),
                cost_ns: MAX_LIGHT_COST_NS.saturating_add(unbilled_ns.copied().unwrap_or(0)),
            };
        }
        let class = self.classes.get(&CostClass::of_transaction(transaction));
        Estimate {
            initial_ns: 0,
            cost_ns: class
                .map_or(UNKNOWN_COST_NS, |class| class.mean_ns)
                .max(compute_byte_cost_ns(transaction.as_bytes().len())),
        }
    }
}
