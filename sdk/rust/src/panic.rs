//! Reports a failed overflow check as `arithmetic_overflow` and any other panic as `unreachable`,
//! and adds its location and message to the debug log.
//!
//! A program has one panic handler. Any dependency can link `std`, which has its own, so a
//! contract with dependencies uses a panic hook instead.

use core::fmt::Display;
use core::panic::Location;

#[cfg(meterchain_sdk_only)]
#[panic_handler]
fn handle_panic(info: &core::panic::PanicInfo) -> ! {
    // Every check panics with a constant message of the form "attempt to add with overflow".
    let is_overflow =
        (info.message().as_str()).is_some_and(|text| text.ends_with(" with overflow"));
    report_panic(info.location(), &info.message(), is_overflow)
}

/// Each call starts with fresh memory, so each action installs the hook.
#[cfg(not(meterchain_sdk_only))]
pub fn install_hook() {
    std::panic::set_hook(alloc::boxed::Box::new(|info| {
        // Dependencies word their own checks differently from the compiler.
        let message = info.payload_as_str().unwrap_or_default();
        let is_overflow = message.contains("overflow") && message != "capacity overflow";
        report_panic(info.location(), &message, is_overflow)
    }));
}

#[inline(always)]
fn report_panic(location: Option<&Location<'_>>, message: &dyn Display, is_overflow: bool) -> ! {
    if cfg!(not(meterchain_protocol_1))
        && let Some(location) = location
    {
        let text = format_args!("panicked at {location}: {message}");
        if is_overflow {
            crate::write_log(text);
        } else {
            crate::debug_log::send_message(text, |text| {
                // SAFETY: the range is a live slice.
                unsafe { crate::host::abort_panic(text.as_ptr(), text.len()) }
            });
        }
    }
    if is_overflow {
        crate::abort_overflow();
    }
    core::arch::wasm32::unreachable()
}
