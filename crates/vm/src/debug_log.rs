//! Messages for a contract's developer. They reach neither a receipt nor the state.

use meterchain_types::Name;

/// Only the start of a longer message is kept.
pub const MAX_MESSAGE_BYTES: usize = 1_024;
/// A call's later messages are dropped, except for that of a panic.
pub const MAX_LOG_ENTRIES: usize = 1_024;

/// One message of a contract.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// The contract that wrote it.
    pub contract: Name,
    /// The text, with invalid UTF-8 replaced. It can hold control characters.
    pub message: String,
    /// Whether it comes from `abort_panic`.
    pub is_panic: bool,
}

pub(crate) fn append_entry(
    log: &mut Vec<LogEntry>,
    contract: Name,
    message: &[u8],
    is_panic: bool,
) {
    if is_panic || log.len() < MAX_LOG_ENTRIES {
        let message = &message[..message.len().min(MAX_MESSAGE_BYTES)];
        log.push(LogEntry {
            contract,
            message: String::from_utf8_lossy(message).into_owned(),
            is_panic,
        });
    }
}
