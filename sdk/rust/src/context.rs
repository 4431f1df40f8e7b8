//! What a contract can learn about its transaction, and the events that it adds to the receipt.

use crate::view_guard::{refuse_in_index_function, refuse_in_view};
use crate::{Data, Name, SdkError, abort, host};

/// Returns the account that signed the transaction, also inside a nested call.
///
/// An action that spends the sender's assets uses [`get_direct_sender`] instead.
#[inline]
pub fn get_sender() -> Name {
    refuse_in_view("ask for the sender");
    // SAFETY: `output` has room for `capacity` bytes.
    Name::read_from_host(|output, capacity| unsafe { host::get_sender(output, capacity) })
        .unwrap_or_else(|| unreachable!())
}

/// Returns the sender, or aborts with [`SdkError::NestedCallRefused`] inside a nested call.
///
/// Without this check, any contract that a player calls can run the action in the player's name.
pub fn get_direct_sender() -> Name {
    if get_caller().is_some() {
        abort(SdkError::NestedCallRefused);
    }
    get_sender()
}

/// Returns the contract that made this call, or `None` if the transaction did.
#[inline]
pub fn get_caller() -> Option<Name> {
    refuse_in_index_function();
    // SAFETY: `output` has room for `capacity` bytes.
    Name::read_from_host(|output, capacity| unsafe { host::get_caller(output, capacity) })
}

/// Returns the name of the running contract.
#[inline]
pub fn get_contract() -> Name {
    // SAFETY: `output` has room for `capacity` bytes.
    Name::read_from_host(|output, capacity| unsafe { host::get_contract(output, capacity) })
        .unwrap_or_else(|| unreachable!())
}

/// Returns whether the account `name` exists. Accounts are never removed.
#[inline]
pub fn has_account(name: &Name) -> bool {
    refuse_in_index_function();
    let name = name.as_str();
    // SAFETY: the range is a live slice.
    unsafe { host::has_account(name.as_ptr(), name.len()) != 0 }
}

/// Returns the height of the block that holds the transaction.
#[inline]
pub fn get_height() -> u64 {
    refuse_in_index_function();
    host::get_height()
}

/// Returns the slot of the block: Unix time in units of 500 ms.
#[inline]
pub fn get_slot() -> u64 {
    refuse_in_index_function();
    host::get_slot()
}

/// Returns Unix time in microseconds. It is never below an earlier transaction's, and can equal it.
#[inline]
pub fn get_time_us() -> u64 {
    refuse_in_index_function();
    host::get_time_us()
}

/// Returns the CPU time that the transaction has used so far. Each reading is in the receipt.
#[inline]
pub fn get_cpu_us() -> u64 {
    refuse_in_index_function();
    host::get_cpu_us()
}

/// A record in the receipt that clients can subscribe to. Implement it with `#[derive(Event)]`.
pub trait Event: Data {
    /// The name in the receipt: the struct's name in snake case.
    const NAME: Name;
    #[doc(hidden)]
    const PROJECT: Option<&'static str> = None;

    /// Adds the event to the receipt.
    fn emit(&self) {
        refuse_in_view("emit an event");
        let (name, data) = (Self::NAME.as_str(), self.to_bytes());
        // SAFETY: both ranges are live slices.
        unsafe { host::emit_event(name.as_ptr(), name.len(), data.as_ptr(), data.len()) }
    }
}
