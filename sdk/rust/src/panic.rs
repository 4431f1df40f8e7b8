//! Reports a failed overflow check as `arithmetic_overflow`, and any other panic as a trap.
//!
//! A program has one panic handler. Any dependency can link `std`, which has its own, so a
//! contract with dependencies uses a panic hook instead.

#[cfg(meterchain_sdk_only)]
#[panic_handler]
fn handle_panic(info: &core::panic::PanicInfo) -> ! {
    // Every check panics with a constant message of the form "attempt to add with overflow".
    match info.message().as_str() {
        Some(message) if message.ends_with(" with overflow") => crate::abort_overflow(),
        _ => core::arch::wasm32::unreachable(),
    }
}

/// Each call starts with fresh memory, so each action installs the hook.
#[cfg(not(meterchain_sdk_only))]
pub fn install_hook() {
    std::panic::set_hook(alloc::boxed::Box::new(|info| {
        // Dependencies word their own checks differently from the compiler.
        let message = info.payload_as_str().unwrap_or_default();
        if message.contains("overflow") && message != "capacity overflow" {
            crate::abort_overflow();
        }
    }));
}
