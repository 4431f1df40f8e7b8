//! What a transaction pays for besides CPU time, and how much unpaid work a block may hold.
//! `docs/reference/billing.md` is the specification, and `journal/decisions/protocol/resource-prices.md` has the
//! alternatives.

use serde::Serialize;

use crate::{Parameters, ResourceCost};

/// A price in microseconds of allowance, with a higher rate for what exceeds ordinary use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct TieredPrice {
    /// The number of units in one transaction that cost `ordinary_ns` each.
    pub ordinary_count: u64,
    /// The price of an ordinary unit, in nanoseconds.
    pub ordinary_ns: u64,
    /// The price of each further unit, in nanoseconds.
    pub excess_ns: u64,
}

impl TieredPrice {
    const FREE: Self = Self::free_up_to(u64::MAX, 0);

    const fn free_up_to(ordinary_count: u64, excess_ns: u64) -> Self {
        Self {
            ordinary_count,
            ordinary_ns: 0,
            excess_ns,
        }
    }

    /// Returns the price of `unit_count` units. Saturation would take petabytes.
    #[inline]
    pub fn compute_ns(&self, unit_count: u64) -> u64 {
        let ordinary_ns = (unit_count.min(self.ordinary_count)).saturating_mul(self.ordinary_ns);
        (unit_count.saturating_sub(self.ordinary_count))
            .saturating_mul(self.excess_ns)
            .saturating_add(ordinary_ns)
    }
}

/// What each signature of a passkey costs. Every node verifies it outside the metered run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PasskeyPrice {
    /// The time of a verification, which is added to the resource charge.
    pub charge_us: u64,
    /// The fuel of the slowest code in that time, so that a block's limits bound both alike.
    pub fuel: u64,
}

/// The sizes of owed calls above which a first draw fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwedCallLimits {
    /// The limit for one sender, while the debtor owes at most half of its own limit. Above, it is 0.
    pub sender_bytes: u64,
    /// The limit for all senders is the debtor's storage quota, but at least this.
    pub min_debtor_bytes: u64,
    /// If present, the debtor's limit stops no draw. Calls that pass it are stored as one digest,
    /// unless their sender's stay within this size.
    pub guaranteed_sender_bytes: Option<u64>,
}

/// The prices and limits of the resources that the CPU meter does not see.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct ResourceRules {
    /// The price of an entry's bytes: the signed transaction and its receipt.
    pub bytes: TieredPrice,
    /// The price of cold keys.
    pub cold_keys: TieredPrice,
    /// The price of the values that contracts write.
    pub written_bytes: TieredPrice,
    /// The price of the inner nodes on the path of one key, in the tree of the block's parent. The
    /// ordinary ones are free, and so are those on the path of the key before it.
    pub path_nodes: TieredPrice,
    /// The price of the keys that are not cold, but lie in another leaf than the key before them.
    pub leaf_changes: TieredPrice,
    /// The price of the bytes of the distinct modules that a transaction enters.
    pub module_bytes: TieredPrice,
    /// The price of what their instances set up, such as functions and table elements.
    pub instance_items: TieredPrice,
    /// What a `deploy` action pays for each byte of its arguments, whatever its outcome.
    pub compile_us_per_byte: u64,
    /// The estimated compile time, which fits the worst modules, is divided by this for the charge.
    pub compile_estimate_divisor: u64,
    /// How far a system action's `max_cpu_us` may exceed `max_transaction_cpu_us`. It covers the
    /// largest deployment, and no system action can loop.
    pub system_extra_us: u64,
    /// This much of a reservation is checked at the middle of the fuel band instead of its ceiling.
    pub discounted_reservation_fuel: u64,
    /// A block may access one cold key for this much of `fuel_per_slot`.
    pub refill_fuel_per_cold_key: u64,
    /// What all rejections of a block may cost together.
    pub rejection_share: ResourceCost,
    /// At each multiple of this height, one rejection of the block may exceed that share, so that
    /// every rejection can get a receipt.
    pub large_rejection_period: u64,
}

impl ResourceRules {
    pub(super) const V2: Self = Self {
        bytes: TieredPrice {
            ordinary_count: 1_024,
            ordinary_ns: 32,
            excess_ns: 250,
        },
        cold_keys: TieredPrice {
            ordinary_count: 8,
            ordinary_ns: 500,
            excess_ns: 20_000,
        },
        written_bytes: TieredPrice::FREE,
        path_nodes: TieredPrice::FREE,
        leaf_changes: TieredPrice::FREE,
        module_bytes: TieredPrice::FREE,
        instance_items: TieredPrice::FREE,
        compile_us_per_byte: 1,
        compile_estimate_divisor: 4,
        system_extra_us: 4_000_000,
        discounted_reservation_fuel: 400_000,
        refill_fuel_per_cold_key: 40_000,
        rejection_share: ResourceCost {
            fuel: 40_000_000,
            bytes: 64 << 10,
            cold_keys: 1_024,
        },
        large_rejection_period: 32,
    };

    pub(super) const V3: Self = Self {
        written_bytes: TieredPrice::free_up_to(256, 32),
        path_nodes: TieredPrice::free_up_to(64, 1_000),
        leaf_changes: TieredPrice::free_up_to(8, 10_000),
        // The largest module and small callees, whose calls nearly always find them in the cache.
        module_bytes: TieredPrice::free_up_to(640 << 10, 250),
        instance_items: TieredPrice::free_up_to(1_024, 50),
        ..Self::V2
    };

    /// Returns the number of cold keys after which a block takes no further entry.
    pub fn compute_key_limit(&self, parameters: &Parameters) -> u64 {
        (parameters.fuel_per_slot).div_ceil(self.refill_fuel_per_cold_key)
    }
}
