//! Reports a failed overflow check as `arithmetic_overflow` and any other panic as `unreachable`,
//! and adds its location and message to the debug log.
//!
//! A program has one panic handler. Any dependency can link `std`, which has its own, so a
//! contract with dependencies uses a panic hook instead.

use core::fmt::Display;
use core::panic::Location;

/// The message of an allocation that is too large, which is no arithmetic of the contract's.
const CAPACITY_OVERFLOW: &str = "capacity overflow";
/// The start of the message of `Duration::mul_f64` and the like, for a result that is out of range.
const DURATION_OVERFLOW: &str = "cannot convert float seconds to Duration";

#[cfg(meterchain_sdk_only)]
#[panic_handler]
fn handle_panic(info: &core::panic::PanicInfo) -> ! {
    // The compiler's checks have a constant message of the form "attempt to add with overflow".
    let is_overflow = (info.message().as_str()).is_some_and(|text| text.ends_with(" with overflow"))
        // `arcade` uses no library code with a formatted overflow check, and omits 1.6 KB of code.
        || cfg!(not(meterchain_unformatted_panics)) && is_formatted_overflow(info);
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

    // `Duration::from_nanos_u128` reports the location of its caller.
    if (info.message().as_str()).is_some_and(|text| text.starts_with("overflow in `Duration::")) {
        return true;
    }
    let mut classifier = Classifier(info.location().map_or("", Location::file), false);
    core::fmt::write(&mut classifier, format_args!("{}", info.message())).is_err() && classifier.1
}

/// Returns whether a panic in `file` is an overflow check of the standard library. Only the first
/// two words of `message` count, because later ones can quote a player's text.
#[cfg(meterchain_sdk_only)]
fn is_library_overflow(file: &str, message: &str) -> bool {
    let mut words = message.as_bytes().split(|byte| *byte == b' ').take(2);
    (file.starts_with("/rustc/") || file.starts_with("library/"))
        && message != CAPACITY_OVERFLOW
        && (words.any(|word| word.starts_with(b"overflow"))
            || message.starts_with(DURATION_OVERFLOW))
}

/// Each call starts with fresh memory, so each action installs the hook.
#[cfg(not(meterchain_sdk_only))]
pub fn install_hook() {
    std::panic::set_hook(alloc::boxed::Box::new(|info| {
        let message = info.payload_as_str().unwrap_or_default();
        // Dependencies word their own checks differently from the compiler.
        let is_overflow = reports_overflow(message)
            && message != CAPACITY_OVERFLOW
            && (info.payload().downcast_ref())
                .and_then(find_unformatted_message)
                .is_none_or(has_constant_overflow);
        report_panic(info.location(), &message, is_overflow)
    }));
}

#[cfg(not(meterchain_sdk_only))]
fn reports_overflow(text: &str) -> bool {
    text.contains("overflow") || text.starts_with(DURATION_OVERFLOW)
}

/// Returns the message from which `std` has formatted `payload`, which must be the hook's.
///
/// No public interface has it, and neither the text nor the location of a panic tells
/// `expect("overflow")` from a quoted argument. `build.rs` refuses an unchecked release of `std`.
#[cfg(not(meterchain_sdk_only))]
fn find_unformatted_message(
    payload: &alloc::string::String,
) -> Option<&core::panic::PanicMessage<'_>> {
    /// The fields of `FormatStringPayload` in `std::panicking`, which owns `payload`.
    struct FormatStringPayload<'a> {
        inner: &'a core::panic::PanicMessage<'a>,
        string: Option<alloc::string::String>,
    }
    /// The message is in the same stack frame, which makes a change of `std` detectable.
    const MAX_FRAME_BYTES: usize = 256;

    let payload_address = core::ptr::from_ref(payload).expose_provenance();
    let field_address = payload_address + core::mem::offset_of!(FormatStringPayload<'_>, inner)
        - core::mem::offset_of!(FormatStringPayload<'_>, string);
    // SAFETY: the address is aligned and in the module's linear memory, all of which is readable.
    let address =
        unsafe { core::ptr::with_exposed_provenance::<usize>(field_address).read_volatile() };
    // SAFETY: the panic handler's frame outlives the hook. The hook never returns, so even a wrong
    // address could change only the error code of a call that has already failed.
    (address.abs_diff(payload_address) < MAX_FRAME_BYTES)
        .then(|| unsafe { &*core::ptr::with_exposed_provenance(address) })
}

/// Returns whether a part of `message` from the module's data section reports an overflow. A
/// player's text is on the stack or the heap.
#[cfg(not(meterchain_sdk_only))]
fn has_constant_overflow(message: &core::panic::PanicMessage<'_>) -> bool {
    unsafe extern "C" {
        /// The bounds of the static data, defined by the linker.
        static __global_base: u8;
        static __data_end: u8;
    }

    struct Classifier(bool);

    impl core::fmt::Write for Classifier {
        fn write_str(&mut self, text: &str) -> core::fmt::Result {
            let static_data = &raw const __global_base..&raw const __data_end;
            self.0 |= static_data.contains(&text.as_ptr()) && reports_overflow(text);
            Ok(())
        }
    }

    let mut classifier = Classifier(false);
    core::fmt::write(&mut classifier, format_args!("{message}")).is_ok() && classifier.0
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
