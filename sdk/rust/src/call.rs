//! Both ends of a call: invoking an action, and receiving its arguments.

use alloc::vec::Vec;
use core::marker::PhantomData;

use crate::view_guard::{refuse_in_index_function, refuse_in_view};
use crate::{ContractError, Data, Name, SdkError, abort, host};

/// An action with its encoded arguments. `R` is the type of its return value.
///
/// ```no_run
/// # use meterchain_sdk::prelude::*;
/// let price: u64 = Call::new("get_price").with_argument(&7_u32).invoke(&Name::new("shop"));
/// ```
#[derive(Clone, Debug)]
#[must_use = "a call does nothing until it is invoked"]
pub struct Call<R> {
    pub(crate) action: &'static str,
    pub(crate) arguments: Vec<u8>,
    pub(crate) is_view: bool,
    return_type: PhantomData<fn() -> R>,
}

impl<R: Data> Call<R> {
    /// Creates a call of `action` without arguments.
    pub fn new(action: &'static str) -> Self {
        Self {
            action,
            arguments: Vec::new(),
            is_view: false,
            return_type: PhantomData,
        }
    }

    /// Appends the next argument.
    pub fn with_argument(mut self, argument: &impl Data) -> Self {
        argument.encode(&mut self.arguments);
        self
    }

    /// Marks the called function as a view, which another view may call.
    pub fn set_view(mut self, is_view: bool) -> Self {
        self.is_view = is_view;
        self
    }

    /// Runs the action on `contract` and discards its return value.
    ///
    /// Before a draw, it runs at once, and its failure fails the transaction. After a draw, it is a
    /// transaction of its own that runs when this action has returned, within the reserved fuel. If
    /// it fails there, the action stands and the call stays owed until a retry succeeds.
    pub fn send_to(&self, contract: &Name) {
        refuse_in_index_function();
        if !self.is_view {
            refuse_in_view("call an action");
        }
        let contract = contract.as_str();
        // SAFETY: the three ranges are live slices.
        unsafe {
            host::call_contract(
                contract.as_ptr(),
                contract.len(),
                self.action.as_ptr(),
                self.action.len(),
                self.arguments.as_ptr(),
                self.arguments.len(),
            );
        }
    }

    /// Runs the action on `contract`. If it fails or draws, the whole transaction fails.
    ///
    /// After a draw there is no return value, so use [`send_to`](Self::send_to) there.
    /// `meterchain contract build` and `deploy` refuse a contract in which this can follow a draw.
    pub fn invoke(&self, contract: &Name) -> R {
        self.send_to(contract);
        // SAFETY: `read_call_result` follows the `output, capacity` convention.
        let return_value = unsafe {
            host::read_result(
                |output, capacity| host::read_call_result(output, capacity),
                R::from_bytes,
            )
        };
        return_value
            .flatten()
            .unwrap_or_else(|| abort(SdkError::InvalidReturnValue))
    }
}

/// What an action can return.
#[diagnostic::on_unimplemented(
    message = "an action must return `T` or `Result<T, E>`, where `T: Data` and `E: ContractError`"
)]
pub trait ActionOutput {
    /// The type of the return value in the receipt.
    type Value: Data;

    /// Returns the value, or aborts with the error.
    fn into_value(self) -> Self::Value;
}

impl<T: Data> ActionOutput for T {
    type Value = T;

    fn into_value(self) -> T {
        self
    }
}

impl<T: Data, E: ContractError> ActionOutput for Result<T, E> {
    type Value = T;

    fn into_value(self) -> T {
        self.unwrap_or_else(|error| abort(error))
    }
}

/// Passes the running action's encoded arguments to `run_action`.
#[inline]
pub fn read_arguments(run_action: impl FnOnce(&[u8])) {
    #[cfg(all(target_arch = "wasm32", not(meterchain_sdk_only)))]
    crate::panic::install_hook();
    // SAFETY: `read_args` follows the `output, capacity` convention.
    unsafe {
        host::read_result(
            |output, capacity| host::read_args(output, capacity),
            run_action,
        )
    };
}

/// Decodes the next argument from `input`, or aborts.
#[inline]
pub fn decode_argument<T: Data>(input: &mut &[u8]) -> T {
    T::decode(input).unwrap_or_else(|| abort(SdkError::InvalidArguments))
}

/// Aborts if `input` has bytes after the last argument.
#[inline]
pub fn finish_arguments(input: &[u8]) {
    if !input.is_empty() {
        abort(SdkError::InvalidArguments);
    }
}

/// Sets the running action's return value, or aborts with its error.
#[inline]
pub fn return_output<T: ActionOutput>(output: T) {
    let bytes = output.into_value().to_bytes();
    if !bytes.is_empty() {
        // SAFETY: the range is a live slice.
        unsafe { host::set_return_value(bytes.as_ptr(), bytes.len()) }
    }
}
