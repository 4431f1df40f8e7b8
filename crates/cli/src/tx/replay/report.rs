//! The result of `tx replay`.

use std::fmt;

use meterchain_types::Name;
use serde::Serialize;
use serde_json::Value;

use crate::receipt::{describe_error, describe_receipt};

#[derive(Serialize)]
pub struct Report {
    /// The recorded receipt, which the replay has reproduced.
    pub receipt: Value,
    #[serde(flatten)]
    pub trace: Trace,
}

#[derive(Serialize)]
pub struct Trace {
    /// The lowest and the highest bill that the fuel permits.
    pub floor_us: u64,
    pub ceiling_us: u64,
    pub host_calls: Vec<TracedCall>,
    pub logs: Vec<LogMessage>,
    pub writes: Vec<StateWrite>,
}

#[derive(Serialize)]
pub struct LogMessage {
    pub contract: Name,
    pub message: String,
    pub is_panic: bool,
}

#[derive(Serialize)]
pub struct TracedCall {
    pub function: &'static str,
    pub detail: String,
}

#[derive(Serialize)]
pub struct StateWrite {
    pub key: String,
    pub before: Value,
    pub after: Value,
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { receipt, trace } = self;
        let get_text = |field: &str| receipt[field].as_str().unwrap_or_default();
        writeln!(
            formatter,
            "{}.{} {:.400} by {}",
            get_text("contract"),
            get_text("action"),
            receipt["args"].to_string(),
            get_text("sender")
        )?;
        writeln!(
            formatter,
            "{}",
            describe_receipt(receipt).unwrap_or_else(|error| format!("invalid receipt: {error}"))
        )?;
        if let Some(error) = describe_error(receipt) {
            writeln!(formatter, "error {error}")?;
        }
        writeln!(
            formatter,
            "\nThe replay reproduces this receipt. Its {} fuel permits a bill of {} to {} us.",
            receipt["fuel"], trace.floor_us, trace.ceiling_us
        )?;
        writeln!(formatter, "\nHost calls ({})", trace.host_calls.len())?;
        for call in &trace.host_calls {
            writeln!(formatter, "  {:<14} {}", call.function, call.detail)?;
        }
        if !trace.logs.is_empty() {
            writeln!(formatter, "\nLog ({})", trace.logs.len())?;
        }
        for entry in &trace.logs {
            // The debug form escapes control characters.
            writeln!(formatter, "  {}: {:?}", entry.contract, entry.message)?;
        }
        write!(formatter, "\nWrites ({})", trace.writes.len())?;
        trace
            .writes
            .iter()
            .try_for_each(|write| write!(formatter, "\n  {write}"))
    }
}

impl fmt::Display for StateWrite {
    /// For a changed object, shows only the fields that differ.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key, before, after } = self;
        let (Some(fields), true) = (after.as_object(), before.is_object()) else {
            return write!(
                formatter,
                "{key}: {:.400} -> {:.400}",
                before.to_string(),
                after.to_string()
            );
        };
        write!(formatter, "{key}")?;
        let mut changed_fields = fields
            .iter()
            .filter(|(name, value)| before[name] != **value);
        changed_fields.try_for_each(|(name, value)| {
            write!(formatter, "\n    {name}: {} -> {value}", before[name])
        })
    }
}
