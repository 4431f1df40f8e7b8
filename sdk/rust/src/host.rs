//! The imported host functions, and the buffer that receives their results.

use alloc::vec::Vec;
use core::mem::MaybeUninit;

/// Declares the imports. Outside WebAssembly each one panics, which lets a contract compile for
/// native unit tests and for editors.
macro_rules! declare_imports {
    ($($safety:ident fn $name:ident($($parameter:ident: $parameter_type:ty),*) $(-> $result:ty)?;)*) => {
        #[cfg(target_arch = "wasm32")]
        #[link(wasm_import_module = "meterchain")]
        unsafe extern "C" {
            $(pub $safety fn $name($($parameter: $parameter_type),*) $(-> $result)?;)*
        }
        $(
            #[cfg(not(target_arch = "wasm32"))]
            declare_imports!(@native $safety fn $name($(_: $parameter_type),*) $(-> $result)? {
                panic!("`{}` runs only inside a contract; call the action through `TestChain`", stringify!($name))
            });
        )*
    };
    (@native safe $($function:tt)*) => { pub $($function)* };
    (@native unsafe $($function:tt)*) => { #[allow(dead_code)] pub unsafe $($function)* };
}

declare_imports! {
    unsafe fn read_args(output: *mut u8, capacity: usize) -> isize;
    unsafe fn set_return_value(value: *const u8, value_len: usize);
    unsafe fn get_sender(output: *mut u8, capacity: usize) -> isize;
    unsafe fn get_caller(output: *mut u8, capacity: usize) -> isize;
    unsafe fn get_contract(output: *mut u8, capacity: usize) -> isize;
    unsafe fn has_account(name: *const u8, name_len: usize) -> u32;
    safe fn get_height() -> u64;
    safe fn get_slot() -> u64;
    safe fn get_time_us() -> u64;
    safe fn get_cpu_us() -> u64;
    safe fn reserve_fuel(fuel: u64);
    unsafe fn draw_random(output: *mut u8, length: usize);
    unsafe fn get_block_seed(height: u64, output: *mut u8);
    unsafe fn get_row(key: *const u8, key_len: usize, output: *mut u8, capacity: usize) -> isize;
    unsafe fn set_row(key: *const u8, key_len: usize, value: *const u8, value_len: usize);
    unsafe fn remove_row(key: *const u8, key_len: usize);
    unsafe fn get_next_key(
        prefix: *const u8, prefix_len: usize, after: *const u8, after_len: isize,
        output: *mut u8, capacity: usize
    ) -> isize;
    unsafe fn emit_event(name: *const u8, name_len: usize, data: *const u8, data_len: usize);
    safe fn abort(code: u32);
    safe fn abort_overflow();
    unsafe fn call_contract(
        contract: *const u8, contract_len: usize, action: *const u8, action_len: usize,
        args: *const u8, args_len: usize
    ) -> isize;
    unsafe fn read_call_result(output: *mut u8, capacity: usize) -> isize;
    // Protocol version 2. A module imports only the functions that it calls.
    unsafe fn compute_sha256(input: *const u8, input_len: usize, output: *mut u8);
    unsafe fn verify_ed25519(
        public_key: *const u8, signature: *const u8, message: *const u8, message_len: usize
    ) -> u32;
    unsafe fn debug_log(message: *const u8, message_len: usize);
    unsafe fn abort_panic(message: *const u8, message_len: usize);
    unsafe fn get_previous_key(
        prefix: *const u8, prefix_len: usize, before: *const u8, before_len: isize,
        output: *mut u8, capacity: usize
    ) -> isize;
    // Protocol version 5.
    unsafe fn schedule_call(
        action: *const u8, action_len: usize, key: u64, slot: u64, args: *const u8, args_len: usize
    );
    unsafe fn cancel_scheduled_call(action: *const u8, action_len: usize, key: u64) -> u32;
    unsafe fn defer_draw(
        action: *const u8, action_len: usize, args: *const u8, args_len: usize, max_fuel: u64
    );
    safe fn is_settlement() -> u32;
}

/// Results up to this length are read on the stack, with one host call.
const STACK_BUFFER_BYTES: usize = 256;

/// Passes the result of a host function that takes `output, capacity` to `consume`. Returns `None`
/// if the host function returns -1.
///
/// # Safety
/// `read` must return the same length each time and initialize `min(length, capacity)` bytes.
#[inline]
pub unsafe fn read_result<T>(
    read: impl Fn(*mut u8, usize) -> isize,
    consume: impl FnOnce(&[u8]) -> T,
) -> Option<T> {
    let mut stack_buffer = MaybeUninit::<[u8; STACK_BUFFER_BYTES]>::uninit();
    let mut heap_buffer: Vec<u8>;
    let mut output: *mut u8 = stack_buffer.as_mut_ptr().cast();
    let length = usize::try_from(read(output, STACK_BUFFER_BYTES)).ok()?;
    if length > STACK_BUFFER_BYTES {
        heap_buffer = Vec::with_capacity(length);
        output = heap_buffer.as_mut_ptr();
        read(output, length);
    }
    // SAFETY: `output` has room for `length` bytes, which `read` initialized.
    Some(consume(unsafe {
        core::slice::from_raw_parts(output, length)
    }))
}
