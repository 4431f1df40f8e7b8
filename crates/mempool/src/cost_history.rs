//! Cost estimates, from the receipts of final blocks.

use ahash::HashMap;
use meterchain_types::{Block, Name, SignedTransaction, get_encoded_length};

use crate::cost::{Lane, MAX_LIGHT_COST_NS, compute_byte_cost_ns, compute_cost_ns};
use crate::fair_queue::Estimate;

/// The newest receipt has this fraction of the weight in a class's mean.
const MEAN_DIVISOR: u64 = 16;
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
    /// The fuel of the other transactions in each of the last two blocks.
    light_fuel: [u64; 2],
}

impl CostHistory {
    pub fn apply_final(&mut self, block: &Block) {
        let slot = block.header.slot;
        self.classes
            .retain(|_, class| slot.saturating_sub(class.last_slot) < CLASS_LIFETIME_SLOTS);
        self.heavy_usage_ns.retain(|_, used_ns| {
            *used_ns -= *used_ns / DECAY_DIVISOR;
            *used_ns >= MAX_LIGHT_COST_NS / 2
        });
        self.light_fuel = [0, self.light_fuel[0]];
        for entry in block.entries.iter() {
            let cost_ns = compute_cost_ns(
                entry.receipt.fuel,
                entry.receipt.cpu_us.saturating_mul(1_000),
                get_encoded_length(entry),
            );
            if cost_ns > MAX_LIGHT_COST_NS {
                let used_ns = self.heavy_usage_ns.entry(entry.transaction.sender);
                let used_ns = used_ns.or_default();
                *used_ns = used_ns.saturating_add(cost_ns);
            } else {
                self.light_fuel[0] += entry.receipt.fuel;
            }
            self.record_class_cost(&entry.transaction, cost_ns.min(MAX_LIGHT_COST_NS), slot);
        }
    }

    pub fn get_recent_light_fuel(&self) -> u64 {
        self.light_fuel[0].max(self.light_fuel[1])
    }

    fn record_class_cost(&mut self, transaction: &SignedTransaction, cost_ns: u64, slot: u64) {
        let key = CostClass::of_transaction(transaction);
        if let Some(class) = self.classes.get_mut(&key) {
            class.mean_ns = (class.mean_ns * (MEAN_DIVISOR - 1) + cost_ns) / MEAN_DIVISOR;
            class.last_slot = slot;
        } else if self.classes.len() < MAX_CLASS_COUNT {
            let class = ClassCost {
                mean_ns: cost_ns,
                last_slot: slot,
            };
            self.classes.insert(key, class);
        }
    }

    /// Outside the light lane all costs count as equal until they are known, so that a large
    /// transaction is not overtaken for ever. A block holds few of them, so earlier blocks count too.
    pub fn estimate_cost(&self, transaction: &SignedTransaction, lane: Lane) -> Estimate {
        if lane != Lane::Light {
            let used_ns = self.heavy_usage_ns.get(&transaction.sender);
            return Estimate {
                initial_ns: used_ns.copied().unwrap_or(0),
                cost_ns: MAX_LIGHT_COST_NS,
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
