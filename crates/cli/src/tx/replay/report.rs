//! The result of `tx replay`.

use std::fmt;

use meterchain_sdk::testing::{Bill, BillPart};
use meterchain_types::Name;
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use crate::receipt::{describe_error, describe_receipt, iter_calls, list_call_names};

#[derive(Serialize)]
pub struct Report {
    /// The recorded receipt, which the replay has reproduced.
    pub receipt: Value,
    #[serde(flatten)]
    pub trace: Trace,
}

#[derive(Serialize)]
pub struct Trace {
    /// The lowest and the highest value of the meter that the fuel permits.
    pub floor_us: u64,
    pub ceiling_us: u64,
    #[serde(serialize_with = "serialize_bill")]
    pub bill: Bill,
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

fn serialize_bill<S: Serializer>(bill: &Bill, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(bill.items.iter().map(|item| {
        let (part, name) = match &item.part {
            BillPart::Transaction => ("transaction", None),
            BillPart::Code => ("code", None),
            BillPart::Table(name) => ("table", Some(name)),
            BillPart::HostFunction(name) => ("host_function", Some(name)),
        };
        let resources = item.resources.iter().map(|usage| {
            (&usage.resource, json!({ "count": usage.count, "charge_ns": usage.charge_ns }))
        });
        json!({
            "contract": item.contract.as_str(), "part": part, "name": name, "call_count": item.call_count,
            "fuel": item.fuel, "resources": Value::from_iter(resources),
        })
    }))
}

impl Report {
    fn explain_bill(&self) -> String {
        let Self { receipt, trace } = self;
        let get_number = |field: &str| receipt[field].as_u64().unwrap_or(0);
        let (bill_us, resource_us) = (get_number("cpu_us"), get_number("resource_us"));
        let cause = match bill_us {
            _ if bill_us > trace.ceiling_us.max(resource_us) => {
                " The bill also collects resources that earlier calls left unpaid."
            }
            _ if bill_us < resource_us => " That exceeds the bill, which max_cpu_us limits.",
            _ => "",
        };
        format!(
            "The bill is the larger of the meter and the resource charge:\n  \
             Its {} fuel permits a meter of {} to {} us.\n  \
             Its bytes, {} cold keys and compilation give a resource charge of {resource_us} us.{cause}",
            receipt["fuel"],
            trace.floor_us,
            trace.ceiling_us,
            get_number("cold_key_count")
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { receipt, trace } = self;
        let sender = receipt["sender"].as_str().unwrap_or_default();
        for (call, name) in iter_calls(receipt).zip(list_call_names(receipt)) {
            writeln!(
                formatter,
                "{name} {:.400} by {sender}",
                call["args"].to_string()
            )?;
        }
        writeln!(
            formatter,
            "{}",
            describe_receipt(receipt).unwrap_or_else(|error| format!("invalid receipt: {error}"))
        )?;
        if let Some(error) = describe_error(receipt) {
            writeln!(formatter, "error {error}")?;
        }
        writeln!(formatter, "\nThe replay reproduces this receipt.")?;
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
            .try_for_each(|write| write!(formatter, "\n  {write}"))?;
        let table = trace.bill.to_string();
        write!(
            formatter,
            "\n\n{}\n\n{}",
            self.explain_bill(),
            table.trim_end()
        )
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_names_each_part_of_a_bill_above_the_fuel_band() {
        let describe_bill = |cpu_us: u64| {
            let receipt = json!({ "fuel": 80_000, "cpu_us": cpu_us, "resource_us": 900, "cold_key_count": 30 });
            let trace = Trace {
                floor_us: 2,
                ceiling_us: 40,
                bill: Bill::default(),
                host_calls: Vec::new(),
                logs: Vec::new(),
                writes: Vec::new(),
            };
            Report { receipt, trace }.to_string()
        };
        let text = describe_bill(900);
        assert!(
            text.contains("30 cold keys and compilation give a resource charge of 900 us.\n"),
            "{text}"
        );
        assert!(describe_bill(950).contains("earlier calls left unpaid"));
        assert!(describe_bill(500).contains("which max_cpu_us limits"));
    }
}
