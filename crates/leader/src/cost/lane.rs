//! What a transaction costs a block, and the lane that follows from it.
//!
//! A cost is the largest share that the transaction takes of any scarce resource, in nanoseconds
//! of a leader's slot. It only orders transactions, so the rates need not be exact.

use meterchain_types::SignedTransaction;

/// The speed of game code on an ordinary core.
const FUEL_PER_NS: u64 = 10;
/// At this rate, 5 MB take a slot.
const NS_PER_BYTE: u64 = 100;
/// The highest cost in the light lane: 8 million fuel, or 8,000 bytes.
pub(crate) const MAX_LIGHT_COST_NS: u64 = 800_000;

/// A class of transactions with its own queue and its own share of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Small transactions, until a run proves expensive.
    Light,
    /// Large transactions, and those that passed the light lane's limits in this block.
    Heavy,
    /// Transactions that are expected to be rejected, which costs their senders nothing.
    Uncharged,
}

impl Lane {
    /// All lanes, in the order of their indexes.
    pub const ALL: [Self; 3] = [Self::Light, Self::Heavy, Self::Uncharged];

    /// Returns the lane that the size of `transaction` alone gives it.
    pub(crate) fn classify_size(transaction: &SignedTransaction) -> Self {
        if compute_byte_cost_ns(transaction.as_bytes().len()) > MAX_LIGHT_COST_NS {
            Self::Heavy
        } else {
            Self::Light
        }
    }
}

pub(crate) fn compute_byte_cost_ns(byte_count: usize) -> u64 {
    (byte_count as u64).saturating_mul(NS_PER_BYTE)
}

pub(crate) fn compute_cost_ns(fuel: u64, execution_ns: u64, byte_count: usize) -> u64 {
    (fuel / FUEL_PER_NS)
        .max(execution_ns)
        .max(compute_byte_cost_ns(byte_count))
}

pub(crate) const fn compute_fuel(cost_ns: u64) -> u64 {
    cost_ns.saturating_mul(FUEL_PER_NS)
}
