//! The value that instrumented code passes to, and receives from, every function that it calls.

use meterchain_types::ErrorCode;

use crate::limits::MAX_STACK_UNITS;

/// Set in a counter whose stack units exceed [`MAX_STACK_UNITS`].
pub(crate) const STACK_OVERFLOW_BIT: i64 = MAX_STACK_UNITS + 1;
/// The value of one unit of fuel in a counter.
pub(crate) const FUEL_UNIT: i64 = 2 * STACK_OVERFLOW_BIT;

const _: () = assert!(STACK_OVERFLOW_BIT.count_ones() == 1);

/// Fuel and stack use, packed into one `i64` so that both take a single register.
#[derive(Clone, Copy, Debug)]
pub struct Counter {
    /// The fuel left before the next checkpoint. The packed value has the same sign.
    pub remaining_fuel: i64,
    /// The stack units in use.
    pub stack_units: i64,
}

impl Counter {
    /// Splits a packed value.
    pub fn from_bits(bits: i64) -> Self {
        Self {
            remaining_fuel: bits.div_euclid(FUEL_UNIT),
            stack_units: bits.rem_euclid(FUEL_UNIT),
        }
    }

    /// Returns the packed value.
    pub fn to_bits(self) -> Result<i64, ErrorCode> {
        self.remaining_fuel
            .checked_mul(FUEL_UNIT)
            .and_then(|bits| bits.checked_add(self.stack_units))
            .ok_or(ErrorCode::ArithmeticOverflow)
    }
}
