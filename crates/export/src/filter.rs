//! Selects the rows of a receipt.

use meterchain_types::Name;
use serde_json::Value;

use crate::{CompleteReceipt, Row, Subject, iter_calls};

/// Selects rows. The default selects all.
#[derive(Clone, Default, clap::Args, serde::Serialize)]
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

impl RowFilter {
    /// Returns the selected rows of a receipt, and those of the call that it may have settled.
    pub fn select_rows<'a>(&self, subject: Subject, complete: &'a CompleteReceipt) -> Vec<Row<'a>> {
        let iter_rows = |receipt| {
            let items = self.select_items(subject, receipt).into_iter();
            items.map(move |item| Row { receipt, item })
        };
        // The calls of the transaction that drew have their rows at its own height.
        let settled_rows = (complete.origin.iter().flat_map(iter_rows))
            .filter(|row| !iter_calls(row.receipt).any(|call| std::ptr::eq(row.item, call)));
        iter_rows(&complete.receipt).chain(settled_rows).collect()
    }

    /// Returns false if `receipt` shows that no row comes from a call that it may have retried.
    pub fn can_select_call(&self, subject: Subject, receipt: &Value) -> bool {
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
        let calls_action = || (iter_calls(receipt).chain(list_field("calls"))).any(has_action);
        match (subject, &self.topic) {
            (_, Some(_)) if !calls_action() => Vec::new(),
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
                .filter(|event| has_contract(event) && calls_action())
                .collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn select_cells(
        subject: Subject,
        contract: Option<&str>,
        receipt: &Value,
        columns: &[&str],
    ) -> Value {
        let filter = RowFilter {
            contract: contract.map(|name| name.parse().unwrap()),
            ..RowFilter::default()
        };
        let complete = CompleteReceipt {
            index: 0,
            receipt: receipt.clone(),
            origin: None,
        };
        let list_cells = |row: Row<'_>| {
            Value::from_iter(columns.iter().map(|name| row.get_cell(name).into_owned()))
        };
        (filter.select_rows(subject, &complete).into_iter())
            .map(list_cells)
            .collect()
    }

    #[test]
    fn a_failed_call_shows_in_its_own_row_and_in_that_of_its_transaction() {
        let receipt = json!({
            "id": "aa", "sender": "ann", "contract": "game", "outcome": "executed", "charged_us": 9,
            "failed_calls": [{ "index": 0 }],
            "calls": [{ "id": "aa00", "contract": "token", "outcome": "rejected" }],
        });
        let columns = ["id", "sender", "outcome", "charged_us", "failed_call_count"];
        let create_rows = |contract| select_cells(Subject::Receipts, contract, &receipt, &columns);
        let call_row = json!(["aa00", "ann", "rejected", 0, 0]);
        assert_eq!(
            create_rows(None),
            json!([["aa", "ann", "executed", 9, 1], call_row])
        );
        assert_eq!(create_rows(Some("token")), json!([call_row]));
    }

    #[test]
    fn equal_events_have_distinct_rows_whose_index_does_not_depend_on_the_selection() {
        let event = json!({ "contract": "game", "name": "won", "data": 1 });
        let receipt = json!({ "id": "aa", "events": [{ "contract": "token" }, event, event] });
        assert_eq!(
            select_cells(Subject::Events, Some("game"), &receipt, &["event_index"]),
            json!([[1], [2]])
        );
    }
}
