//! Ending a transaction with an error.

use crate::host;

/// An error with a numeric code. Implement it with `#[derive(ContractError)]`.
pub trait ContractError {
    /// Returns the code that the receipt records.
    fn get_code(&self) -> u32;

    #[doc(hidden)]
    fn get_project(&self) -> Option<&'static str> {
        None
    }
}

/// The errors that the SDK itself reports. Codes from 4,000,000,000 upward are reserved for them.
#[derive(crate::ContractError, Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub enum SdkError {
    /// The arguments do not match the action's parameters.
    InvalidArguments = 4_000_000_000,
    /// A stored row does not match the table's types.
    InvalidRow = 4_000_000_001,
    /// Another contract's return value does not match the expected type.
    InvalidReturnValue = 4_000_000_002,
    /// A contract called an action that only a transaction may call.
    NestedCallRefused = 4_000_000_003,
    /// A ticket's reveal block does not exist yet.
    RevealTooEarly = 4_000_000_004,
    /// A ticket's reveal block is too old for its seed to be readable.
    RevealExpired = 4_000_000_005,
    /// A row was written within the closure of its own `update`, which would overwrite that write.
    RowInUse = 4_000_000_006,
    /// An index is new or has changed, and `contract build-indexes` has not completed it yet.
    IndexIncomplete = 4_000_000_007,
    /// An index's function used something besides its row, such as another row or the time.
    ImpureIndexFunction = 4_000_000_008,
    /// An account or a contract called an action that only runs as a scheduled call.
    NotScheduled = 4_000_000_009,
    /// An account or a contract called an action that only runs to settle a ticket.
    NotSettlement = 4_000_000_010,
}

/// Fails the transaction with `error`. Its writes are dropped, and the sender is billed.
#[cold]
pub fn abort(error: impl ContractError) -> ! {
    host::abort(error.get_code());
    unreachable!()
}

/// Rejects the transaction as `arithmetic_overflow`. It writes no state.
#[cold]
pub fn abort_overflow() -> ! {
    host::abort_overflow();
    unreachable!()
}

/// Treats the failure of a checked operation or conversion like an overflowing operator.
pub trait OrOverflow<T> {
    /// Returns the value, or calls [`abort_overflow`].
    fn or_overflow(self) -> T;
}

impl<T> OrOverflow<T> for Option<T> {
    #[cfg_attr(not(meterchain_protocol_1), track_caller)]
    fn or_overflow(self) -> T {
        #[cfg(not(meterchain_protocol_1))]
        if self.is_none() {
            crate::log!("overflow at {}", core::panic::Location::caller());
        }
        self.unwrap_or_else(|| abort_overflow())
    }
}

impl<T> OrOverflow<T> for Result<T, core::num::TryFromIntError> {
    #[cfg_attr(not(meterchain_protocol_1), track_caller)]
    fn or_overflow(self) -> T {
        self.ok().or_overflow()
    }
}
