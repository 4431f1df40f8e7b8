//! What one run costs, and the lanes that separate cheap runs from expensive ones.

use meterchain_chain::RunCost;
use meterchain_types::SignedTransaction;

/// The speed of game code on an ordinary core.
pub(crate) const FUEL_PER_NS: u64 = 10;
/// At this rate, 5 MB take a slot.
const NS_PER_BYTE: u64 = 100;
/// The size of an ordinary entry, which is sent while the next one runs.
const FREE_BYTE_COUNT: u64 = 512;
const MAX_LIGHT_BYTE_COUNT: usize = 8_000;
/// A run that costs this much is an *overrun*.
pub(crate) const MAX_LIGHT_COST_NS: u64 = 2_000_000;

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
        match transaction.as_bytes().len() {
            ..=MAX_LIGHT_BYTE_COUNT => Self::Light,
            _ => Self::Heavy,
        }
    }
}

/// Returns the time to send and to store an entry of `byte_count` bytes.
pub(crate) fn compute_byte_cost_ns(byte_count: u64) -> u64 {
    (byte_count.saturating_sub(FREE_BYTE_COUNT)).saturating_mul(NS_PER_BYTE)
}

/// Returns the measured time of a run, but no less than its fuel takes on an ordinary core, plus
/// the time for the `byte_count` bytes of its entry.
pub(crate) fn compute_cost_ns(cost: RunCost, byte_count: u64) -> u64 {
    (cost.elapsed_ns.max(cost.fuel / FUEL_PER_NS)).saturating_add(compute_byte_cost_ns(byte_count))
}
