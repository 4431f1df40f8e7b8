//! The table of host functions, from which validation and both engines' imports are generated.

use wasmparser::{FuncType, ValType};

/// The only module that a contract may import from.
pub(crate) const HOST_MODULE: &str = "meterchain";
/// The import module of the functions that instrumentation adds.
pub const METER_MODULE: &str = "meter";

/// Returns the WebAssembly type that represents the integer type `T`.
fn get_value_type<T>() -> ValType {
    if size_of::<T>() == size_of::<u64>() {
        ValType::I64
    } else {
        ValType::I32
    }
}

/// Converts `(result, counter)` to WebAssembly results, of which `()` cannot be one.
macro_rules! flatten_results {
    () => {
        |((), counter)| counter
    };
    ($result:ty) => {
        std::convert::identity
    };
}

pub(crate) use flatten_results;

/// Passes the table to the macro `$callback`. Each entry is implemented by the method of
/// [`crate::frame::Frame`] with the same name. A protocol version has a prefix of the table.
macro_rules! list_host_functions {
    ($callback:ident) => {
        $callback! {
            read_args(output: u32, capacity: u32) -> i32;
            set_return_value(value: u32, value_len: u32);
            get_sender(output: u32, capacity: u32) -> i32;
            get_caller(output: u32, capacity: u32) -> i32;
            get_contract(output: u32, capacity: u32) -> i32;
            has_account(name: u32, name_len: u32) -> i32;
            get_height() -> u64;
            get_slot() -> u64;
            get_time_us() -> u64;
            get_cpu_us() -> u64;
            reserve_fuel(fuel: u64);
            draw_random(output: u32, length: u32);
            get_block_seed(height: u64, output: u32);
            get_row(key: u32, key_len: u32, output: u32, capacity: u32) -> i32;
            set_row(key: u32, key_len: u32, value: u32, value_len: u32);
            remove_row(key: u32, key_len: u32);
            get_next_key(
                prefix: u32, prefix_len: u32, after: u32, after_len: u32, output: u32, capacity: u32
            ) -> i32;
            emit_event(name: u32, name_len: u32, data: u32, data_len: u32);
            abort(code: u32);
            abort_overflow();
            call_contract(
                contract: u32, contract_len: u32, action: u32, action_len: u32, args: u32, args_len: u32
            ) -> i32;
            read_call_result(output: u32, capacity: u32) -> i32;
            compute_sha256(input: u32, input_len: u32, output: u32);
            verify_ed25519(public_key: u32, signature: u32, message: u32, message_len: u32) -> i32;
            debug_log(message: u32, message_len: u32);
            abort_panic(message: u32, message_len: u32);
            get_previous_key(
                prefix: u32, prefix_len: u32, before: u32, before_len: u32, output: u32, capacity: u32
            ) -> i32;
            schedule_call(action: u32, action_len: u32, key: u64, slot: u64, args: u32, args_len: u32);
            cancel_scheduled_call(action: u32, action_len: u32, key: u64) -> i32;
            defer_draw(action: u32, action_len: u32, args: u32, args_len: u32, max_fuel: u64);
            is_settlement() -> i32;
        }
    };
}

pub(crate) use list_host_functions;

macro_rules! define_find_host_signature {
    ($($name:ident($($parameter:ident: $type:ty),*) $(-> $result:ty)?;)*) => {
        pub(crate) const HOST_FUNCTION_NAMES: &[&str] = &[$(stringify!($name)),*];

        pub(crate) fn find_host_signature(name: &str) -> Option<FuncType> {
            match name {
                $(stringify!($name) => Some(FuncType::new(
                    [$(get_value_type::<$type>()),*],
                    [$(get_value_type::<$result>())?],
                )),)*
                _ => None,
            }
        }
    };
}

list_host_functions!(define_find_host_signature);
