//! The 500 ms slot grid and the protocol constants that are measured on it.

/// The length of one slot.
pub const SLOT_DURATION_US: u64 = 500_000;
/// The maximum distance from a block's slot to the `expiry_slot` of a transaction in it.
pub const MAX_LIFETIME_SLOTS: u64 = 600;
/// The length of the usage window: 24 hours.
pub const WINDOW_SLOTS: u64 = 172_800;
/// The factor between microseconds and scaled usage.
pub const PRECISION: u64 = 1_000;
/// How many previous heights' seeds a contract can read.
pub const SEED_HISTORY_LENGTH: u64 = 172_800;

/// Returns the latest slot whose block time is at or before `time_us`.
pub fn get_slot(time_us: u64) -> u64 {
    time_us / SLOT_DURATION_US
}

/// Returns the block time of `slot`, or `None` if it does not fit in 64 bits.
pub fn get_block_time_us(slot: u64) -> Option<u64> {
    slot.checked_mul(SLOT_DURATION_US)
}
