//! Debug messages. No block stores them: tests, simulations and `tx replay` show them.

use core::fmt::{self, Write};

use crate::host;

/// The node keeps this much of a message.
const MAX_MESSAGE_BYTES: usize = 1_024;

/// Adds a message to the debug log, with the syntax of `format!`.
///
/// Formatting uses fuel on the chain too. In a build for protocol version 1 the arguments are
/// evaluated and nothing is logged.
#[macro_export]
macro_rules! log {
    ($($argument:tt)+) => {
        $crate::write_log(::core::format_args!($($argument)+))
    };
}

/// Implements [`log!`].
#[inline]
pub fn write_log(arguments: fmt::Arguments<'_>) {
    if cfg!(not(meterchain_protocol_1)) {
        send_message(arguments, |message| {
            // SAFETY: the range is a live slice.
            unsafe { host::debug_log(message.as_ptr(), message.len()) }
        });
    }
}

/// Formats without the allocator, whose failure can be the cause of a panic.
#[inline(never)]
pub(crate) fn send_message(arguments: fmt::Arguments<'_>, send: fn(&[u8])) {
    let mut buffer = MessageBuffer {
        bytes: [0; MAX_MESSAGE_BYTES],
        length: 0,
    };
    // An error means that the message is truncated.
    buffer.write_fmt(arguments).ok();
    send(&buffer.bytes[..buffer.length]);
}

struct MessageBuffer {
    bytes: [u8; MAX_MESSAGE_BYTES],
    length: usize,
}

impl Write for MessageBuffer {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        let byte_count = text.floor_char_boundary(MAX_MESSAGE_BYTES - self.length);
        self.bytes[self.length..][..byte_count].copy_from_slice(&text.as_bytes()[..byte_count]);
        self.length += byte_count;
        (byte_count == text.len()).then_some(()).ok_or(fmt::Error)
    }
}
