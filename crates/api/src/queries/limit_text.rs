//! Names the limit behind an error code, which a receipt does not store.

use meterchain_chain::InvalidKeys;
use meterchain_types::{ErrorCode, Name};
use meterchain_vm::limits::{
    MAX_CALL_DEPTH, MAX_DATA_BYTES, MAX_DRAW_BYTES, MAX_INPUTS, MAX_ROW_KEY_BYTES,
    MAX_ROW_VALUE_BYTES, MAX_TICKET_ARGUMENT_BYTES,
};

/// Returns the limits that cause `error_code`, with their values or where to find them.
pub fn describe_limit(error_code: ErrorCode) -> Option<String> {
    Some(match error_code {
        ErrorCode::RowLimitExceeded => format!(
            "a row has at most {MAX_ROW_KEY_BYTES} bytes of key and {MAX_ROW_VALUE_BYTES} bytes of value"
        ),
        ErrorCode::DataLimitExceeded => format!(
            "a return value and the arguments of a nested or scheduled call have at most {MAX_DATA_BYTES} bytes, those of a deferred draw {MAX_TICKET_ARGUMENT_BYTES}, and a name {}",
            Name::MAX_LENGTH
        ),
        ErrorCode::CallDepthExceeded => format!("at most {MAX_CALL_DEPTH} contracts are on the call stack"),
        ErrorCode::InputLimitExceeded => format!(
            "a transaction records at most {MAX_INPUTS} inputs, and a draw has at most {MAX_DRAW_BYTES} bytes"
        ),
        ErrorCode::TooManyKeys => InvalidKeys::describe_limits(),
        ErrorCode::DrawLimitExceeded => {
            "a draw reserves at most the contract's draw limit, which `meterchain contract set-draw-limit` raises".into()
        }
        ErrorCode::QuotaExceeded => {
            "a contract's code, rows and pending calls fit its account's storage_quota_bytes, and so do the calls that it owes".into()
        }
        ErrorCode::RoleLimitExceeded => "a role acts at most actions_per_day times".into(),
        _ => return None,
    })
}
