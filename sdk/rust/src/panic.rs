//! Reports a failed overflow check as `arithmetic_overflow` and any other panic as `unreachable`,
//! and adds its location and message to the debug log.
//!
//! A program has one panic handler. Any dependency can link `std`, which has its own, so a
//! contract with dependencies uses a panic hook instead.

use core::fmt::Display;
use core::panic::Location;

/// The message of an allocation that is too large, which is no arithmetic of the contract's.
const CAPACITY_OVERFLOW: &str = "capacity overflow";

#[cfg(meterchain_sdk_only)]
#[panic_handler]
fn handle_panic(info: &core::panic::PanicInfo) -> ! {
    // The compiler's checks have a constant message of the form "attempt to add with overflow".
    let is_overflow = (info.message().as_str()).is_some_and(|text| text.ends_with(" with overflow"))
        // A build for protocol version 1 has no code to format a message.
        || cfg!(not(meterchain_protocol_1)) && is_formatted_overflow(info);
    report_panic(info.location(), &info.message(), is_overflow)
}

#[cfg(meterchain_sdk_only)]
fn is_formatted_overflow(info: &core::panic::PanicInfo) -> bool {
    /// Classifies the first piece of a message, and ends the formatting.
    struct Classifier<'a>(&'a str, bool);

    impl core::fmt::Write for Classifier<'_> {
        fn write_str(&mut self, text: &str) -> core::fmt::Result {
            self.1 = is_library_overflow(self.0, text);
            Err(core::fmt::Error)
        }
    }

    let mut classifier = Classifier(info.location().map_or("", Location::file), false);
    core::fmt::write(&mut classifier, format_args!("{}", info.message())).is_err() && classifier.1
}

/// Returns whether a panic in `file` is an overflow check of the standard library. Only the first
/// two words of `message` count, because later ones can quote a player's text.
fn is_library_overflow(file: &str, message: &str) -> bool {
    let mut words = message.as_bytes().split(|byte| *byte == b' ').take(2);
    (file.starts_with("/rustc/") || file.starts_with("library/"))
        && message != CAPACITY_OVERFLOW
        && words.any(|word| word.starts_with(b"overflow"))
}

/// Each call starts with fresh memory, so each action installs the hook.
#[cfg(not(meterchain_sdk_only))]
pub fn install_hook() {
    std::panic::set_hook(alloc::boxed::Box::new(|info| {
        let message = info.payload_as_str().unwrap_or_default();
        let file = info.location().map_or("", Location::file);
        // Dependencies word their own checks, and `expect` formats even a constant. A formatted
        // message from the author's own crates can hold a player's text.
        let is_trusted = info.payload().is::<&'static str>()
            || ["/registry/src/", "/git/checkouts/"]
                .iter()
                .any(|directory| file.contains(directory));
        let is_overflow = is_library_overflow(file, message)
            || is_trusted && message.contains("overflow") && message != CAPACITY_OVERFLOW;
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
