//! Converts downloaded receipts to the rows of an export, on all cores.

use meterchain_types::{Name, get_block_time_us};
use rayon::prelude::*;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::task::spawn_blocking;

use super::receipts::{decode_receipt, extract_settled_call, is_settlement, is_truncated};
use super::spool::ColumnType::{self, Text, Time, Unsigned};
use super::spool::RowBatch;
use crate::options::Network;
use crate::receipt::iter_calls;

const RECEIPTS_PER_BATCH: usize = 512;

const RECEIPT_COLUMNS: &[(&str, ColumnType)] = &[
    ("height", Unsigned),
    ("time", Time),
    ("id", Text),
    ("sender", Text),
    ("contract", Text),
    ("action", Text),
    ("outcome", Text),
    ("error_code", Text),
    ("cpu_us", Unsigned),
    ("charged_us", Unsigned),
    ("fuel", Unsigned),
    ("args", Text),
    ("return_value", Text),
    ("sponsor", Text),
    ("failed_call_count", Unsigned),
    ("incarnation", Unsigned),
    ("call_index", Unsigned),
];

const EVENT_COLUMNS: &[(&str, ColumnType)] = &[
    ("height", Unsigned),
    ("time", Time),
    ("id", Text),
    ("sender", Text),
    ("contract", Text),
    ("name", Text),
    ("data", Text),
    ("sponsor", Text),
    ("event_index", Unsigned),
];

#[derive(Clone, Copy)]
pub enum Subject {
    Receipts,
    Events,
}

impl Subject {
    pub fn get_columns(self) -> &'static [(&'static str, ColumnType)] {
        match self {
            Self::Receipts => RECEIPT_COLUMNS,
            Self::Events => EVENT_COLUMNS,
        }
    }
}

#[derive(Clone, clap::Args, serde::Serialize)]
pub struct RowFilter {
    /// Only the transactions of this account
    #[arg(long, value_name = "ACCOUNT")]
    sender: Option<Name>,
    /// Only transactions that call this contract; for events and with --topic, the contract that emits
    #[arg(long)]
    pub contract: Option<Name>,
    /// Only transactions that call this action, or their events
    #[arg(long)]
    action: Option<Name>,
    /// Only the transactions that name this sponsor
    #[arg(long, value_name = "ACCOUNT")]
    sponsor: Option<Name>,
    /// Only events that have this value in a topic field, or their transactions
    #[arg(long, value_name = "VALUE")]
    pub topic: Option<String>,
    /// Only events with this name, or their transactions
    #[arg(long, value_name = "NAME", requires = "topic")]
    pub event: Option<Name>,
}

/// Consecutive rows, or a receipt whose rows need another request.
enum Part {
    Rows(RowBatch),
    Incomplete(Value),
}

impl RowFilter {
    /// Returns the rows of `receipts`, which are all of one response.
    pub async fn convert_receipts(
        &self,
        network: &Network,
        subject: Subject,
        receipts: Vec<Box<RawValue>>,
    ) -> anyhow::Result<Vec<RowBatch>> {
        let response_bytes = receipts.iter().map(|text| text.get().len()).sum();
        let filter = self.clone();
        let convert_all = move || -> anyhow::Result<Vec<_>> {
            let groups = receipts.par_chunks(RECEIPTS_PER_BATCH);
            (groups.map(|texts| filter.convert_texts(subject, texts, response_bytes))).collect()
        };
        let mut batches = Vec::new();
        for part in spawn_blocking(convert_all).await??.into_iter().flatten() {
            batches.push(match part {
                Part::Rows(batch) => batch,
                Part::Incomplete(mut receipt) => {
                    if is_truncated(&receipt, response_bytes) {
                        decode_receipt(network, &mut receipt).await?;
                    }
                    RowBatch::new(&self.complete_rows(network, subject, receipt).await?)?
                }
            });
        }
        Ok(batches)
    }

    fn convert_texts(
        &self,
        subject: Subject,
        texts: &[Box<RawValue>],
        response_bytes: usize,
    ) -> anyhow::Result<Vec<Part>> {
        let (mut parts, mut rows) = (Vec::new(), Vec::new());
        for text in texts {
            let receipt: Value = serde_json::from_str(text.get())?;
            if is_truncated(&receipt, response_bytes) || is_settlement(&receipt) {
                parts.push(Part::Rows(RowBatch::new(&std::mem::take(&mut rows))?));
                parts.push(Part::Incomplete(receipt));
            } else {
                let items = self.select_items(subject, &receipt).into_iter();
                rows.extend(items.map(|item| create_row(subject.get_columns(), &receipt, item)));
            }
        }
        parts.push(Part::Rows(RowBatch::new(&rows)?));
        Ok(parts)
    }

    /// Returns the rows of `receipt`, and those of the call that it may have settled.
    async fn complete_rows(
        &self,
        network: &Network,
        subject: Subject,
        mut receipt: Value,
    ) -> anyhow::Result<Vec<Vec<Value>>> {
        let origin = match is_settlement(&receipt) && self.can_select_call(subject, &receipt) {
            true => Some(extract_settled_call(network, &mut receipt).await?),
            false => None,
        };
        let (columns, items) = (subject.get_columns(), self.select_items(subject, &receipt));
        let mut rows = Vec::from_iter(items.iter().map(|item| create_row(columns, &receipt, item)));
        if let Some(origin) = &origin {
            // The transaction that drew has its row at its own height.
            let mut items = self.select_items(subject, origin);
            items.retain(|item| !std::ptr::eq(*item, origin));
            rows.extend(items.iter().map(|item| create_row(columns, origin, item)));
        }
        Ok(rows)
    }

    /// Returns false if `receipt` shows that no row comes from a call that it may have retried.
    fn can_select_call(&self, subject: Subject, receipt: &Value) -> bool {
        let has_contract = |event: &Value| {
            self.contract
                .is_none_or(|name| event["contract"] == name.as_str())
        };
        match subject {
            Subject::Receipts => self.contract != Some(Name::SYSTEM),
            Subject::Events => receipt["events"]
                .as_array()
                .into_iter()
                .flatten()
                .any(has_contract),
        }
    }

    /// Returns the selected events of `receipt`, or a row for each of its calls and of those after a draw.
    fn select_items<'a>(&self, subject: Subject, receipt: &'a Value) -> Vec<&'a Value> {
        let is_equal = |expected: Option<Name>, actual: &Value| {
            expected.is_none_or(|name| *actual == name.as_str())
        };
        if !is_equal(self.sender, &receipt["sender"])
            || !is_equal(self.sponsor, &receipt["sponsor"])
        {
            return Vec::new();
        }
        let list_field = |name: &str| receipt[name].as_array().into_iter().flatten();
        let has_action = |item: &Value| is_equal(self.action, &item["action"]);
        let has_contract = |item: &Value| is_equal(self.contract, &item["contract"]);
        match (subject, &self.topic) {
            (_, Some(_)) if !iter_calls(receipt).any(has_action) => Vec::new(),
            (Subject::Receipts, Some(_)) => {
                Vec::from_iter(iter_calls(receipt).chain(list_field("calls")))
            }
            (Subject::Receipts, None) => (iter_calls(receipt).chain(list_field("calls")))
                .filter(|item| has_contract(item) && has_action(item))
                .collect(),
            (Subject::Events, Some(_)) => list_field("matching_event_indexes")
                .filter_map(|index| receipt["events"].get(index.as_u64()? as usize))
                .collect(),
            (Subject::Events, None) => list_field("events")
                .filter(|event| has_contract(event) && iter_calls(receipt).any(has_action))
                .collect(),
        }
    }
}

/// Returns the row of `item`, which is `receipt`, one of its other calls or one of its events.
fn create_row(columns: &[(&str, ColumnType)], receipt: &Value, item: &Value) -> Vec<Value> {
    let get_cell = |name: &str| match name {
        "time" => receipt["slot"].as_u64().and_then(get_block_time_us).into(),
        "height" | "sender" | "sponsor" | "incarnation" => receipt[name].clone(),
        "id" | "outcome" | "error_code" => item.get(name).unwrap_or(&receipt[name]).clone(),
        "failed_call_count" => item["failed_calls"].as_array().map_or(0, Vec::len).into(),
        "call_index" => (receipt.get("leading_calls"))
            .and_then(|_| iter_calls(receipt).position(|call| std::ptr::eq(call, item)))
            .into(),
        "event_index" => (receipt["events"].as_array())
            .and_then(|events| events.element_offset(item))
            .into(),
        // The transaction pays for its calls.
        "cpu_us" | "charged_us" => item.get(name).cloned().unwrap_or(json!(0)),
        // Bytes that do not match the ABI are in hex.
        "args" | "return_value" | "data" => {
            (item.get([name, "_hex"].concat()).unwrap_or(&item[name])).clone()
        }
        _ => item[name].clone(),
    };
    Vec::from_iter(columns.iter().map(|(name, _)| get_cell(name)))
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn a_failed_call_shows_in_its_own_row_and_in_that_of_its_transaction() {
        let receipt = json!({
            "id": "aa", "sender": "ann", "contract": "game", "outcome": "executed", "charged_us": 9,
            "failed_calls": [{ "index": 0 }],
            "calls": [{ "id": "aa00", "contract": "token", "outcome": "rejected" }],
        });
        let columns =
            ["id", "sender", "outcome", "charged_us", "failed_call_count"].map(|name| (name, Text));
        let create_rows = |arguments: &[&str]| {
            let command = RowFilter::augment_args(Command::new("").no_binary_name(true));
            let selection = RowFilter::from_arg_matches(&command.get_matches_from(arguments));
            let items = selection.unwrap().select_items(Subject::Receipts, &receipt);
            Value::from_iter(
                items
                    .iter()
                    .map(|item| create_row(&columns, &receipt, item)),
            )
        };
        let call_row = json!(["aa00", "ann", "rejected", 0, 0]);
        assert_eq!(
            create_rows(&[]),
            json!([["aa", "ann", "executed", 9, 1], call_row])
        );
        assert_eq!(create_rows(&["--contract", "token"]), json!([call_row]));
    }

    #[test]
    fn equal_events_have_distinct_rows_whose_index_does_not_depend_on_the_selection() {
        let event = json!({ "contract": "game", "name": "won", "data": 1 });
        let receipt = json!({ "id": "aa", "events": [{ "contract": "token" }, event, event] });
        let command = RowFilter::augment_args(Command::new("").no_binary_name(true));
        let matches = command.get_matches_from(["--contract", "game"]);
        let selection = RowFilter::from_arg_matches(&matches).unwrap();
        let items = selection.select_items(Subject::Events, &receipt);
        let get_index = |item| create_row(EVENT_COLUMNS, &receipt, item).pop().unwrap();
        assert_eq!(
            Value::from_iter(items.into_iter().map(get_index)),
            json!([1, 2])
        );
    }
}
