//! The limits of scheduled calls. `journal/decisions/protocol/scheduled-calls.md` derives them.

use super::{ProtectedFuel, TimeRules};
use crate::{Parameters, ResourceCost};

/// What scheduled calls may use, and how much of them a block must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduleRules {
    /// The `max_cpu_us` of every call, unless the chain's maximum is lower.
    max_cpu_us: u64,
    /// Where a producer may end a call as `time_exceeded`.
    pub time: TimeRules,
    /// A block must hold the next due call while its earlier ones weigh less than this. The slowest
    /// calls of that weight leave most of a slot to players on minimum hardware.
    pub mandatory_weight: u64,
    /// What a cold key adds to the fuel in a call's *weight*, because it can need the disk.
    pub cold_key_weight: u64,
    /// What a contract's first call in a block adds, because its module may have to be loaded.
    pub contract_weight: u64,
    /// What a pending call counts against the storage quota in addition to its arguments.
    pub overhead_bytes: u64,
    /// The longest delay before another attempt of a failed call.
    max_retry_delay_slots: u64,
    /// Whether the calls take at most [`Self::compute_block_limit`] of the block's fuel and cold keys,
    /// although the last one can use more.
    pub has_capped_share: bool,
}

impl ScheduleRules {
    pub(super) const V5: Self = Self {
        max_cpu_us: 20_000,
        time: {
            let fuel = ProtectedFuel {
                ordinary: 1_000_000,
                reserved: 0,
                deferred: u64::MAX,
            };
            TimeRules {
                small_memory_pages: u64::MAX,
                small_memory: fuel,
                large_memory: fuel,
                ordinary_cold_key_count: 32,
            }
        },
        mandatory_weight: 4_000_000,
        cold_key_weight: 64_000,
        contract_weight: 500_000,
        overhead_bytes: 256,
        max_retry_delay_slots: 7_200,
        has_capped_share: false,
    };

    pub(super) const V6: Self = Self {
        has_capped_share: true,
        ..Self::V5
    };

    /// Returns the `max_cpu_us` of a scheduled call.
    pub fn get_max_cpu_us(&self, parameters: &Parameters) -> u64 {
        self.max_cpu_us.min(parameters.max_transaction_cpu_us)
    }

    /// Returns the slots between the failure of attempt number `attempt_count` and the next attempt.
    pub fn compute_retry_delay_slots(&self, attempt_count: u32) -> u64 {
        (2_u64.saturating_pow(attempt_count)).min(self.max_retry_delay_slots)
    }

    /// Returns the amounts of which a block's scheduled calls must have left some for another to
    /// start. `key_limit` is the block's.
    pub fn compute_block_limit(&self, parameters: &Parameters, key_limit: u64) -> ResourceCost {
        ResourceCost {
            fuel: parameters.fuel_per_slot.div_ceil(4),
            bytes: parameters.max_block_bytes.div_ceil(4),
            cold_keys: key_limit.div_ceil(4),
        }
    }
}
