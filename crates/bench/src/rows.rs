//! The players' row subscriptions, and the checks that they miss no change.

use std::collections::{BTreeSet, HashMap};
use std::ops::Bound::Excluded;
use std::str::FromStr;
use std::time::Instant;

use anyhow::Context;
use meterchain_client::Client;
use meterchain_models::SubscribeRowsRequest;
use meterchain_types::Name;
use serde_json::Value;
use serde_json::value::RawValue;

use crate::feeds::DeliverySamples;
use crate::node_message::NodeMessage;
use crate::reads::ACCOUNT_PLACEHOLDER;

/// A row that each socket follows, written `CONTRACT/TABLE/KEY`. The key `top=N` selects the last N rows.
#[derive(Clone, Debug)]
pub struct RowTemplate {
    contract: Name,
    table: String,
    key: String,
    top_count: Option<u32>,
}

impl FromStr for RowTemplate {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (contract, (table, key)) = (text.split_once('/'))
            .and_then(|(contract, rest)| Some((contract, rest.split_once('/')?)))
            .context("expected CONTRACT/TABLE/KEY, such as arcade/balances/{account}")?;
        Ok(Self {
            contract: contract.parse()?,
            table: table.to_owned(),
            key: key.to_owned(),
            top_count: key.strip_prefix("top=").map(str::parse).transpose()?,
        })
    }
}

impl RowTemplate {
    pub(crate) fn create_request(&self, subscription: u32, account: Name) -> SubscribeRowsRequest {
        let key = self.key.replace(ACCOUNT_PLACEHOLDER, account.as_str());
        SubscribeRowsRequest {
            key: (self.top_count.is_none())
                .then(|| serde_json::from_str(&key).unwrap_or(Value::String(key))),
            limit: self.top_count,
            reverse: self.top_count.map(|_| true),
            ..SubscribeRowsRequest::for_table(subscription, self.contract, &self.table)
        }
    }

    pub(crate) fn format_path(&self, account: Name) -> String {
        let key = self.key.replace(ACCOUNT_PLACEHOLDER, account.as_str());
        format!(
            "/v1/contracts/{}/tables/{}/rows/{key}",
            self.contract, self.table
        )
    }

    pub(crate) fn is_single_row(&self) -> bool {
        self.top_count.is_none()
    }

    fn is_shared(&self) -> bool {
        !self.key.contains(ACCOUNT_PLACEHOLDER)
    }
}

/// The position of one subscription.
#[derive(Clone, Copy)]
pub(crate) struct RowPosition {
    pub height: u64,
    pub incarnation: u32,
}

#[derive(Default)]
pub(crate) struct RowRecorder {
    pub samples: DeliverySamples,
    /// The heights at which any socket got a change of each shared row, by the template's index.
    change_heights: HashMap<usize, BTreeSet<u64>>,
    /// The latest value of the checked subscriptions, by their row's path.
    pub latest_values: HashMap<String, Option<Box<RawValue>>>,
}

impl RowRecorder {
    /// Counts a gap for a change that another socket got and this one skipped.
    pub fn record_update(
        &mut self,
        (index, template): (usize, &RowTemplate),
        previous: RowPosition,
        message: &NodeMessage,
        finality_time: Instant,
    ) {
        if previous.incarnation != message.incarnation {
            return;
        }
        let is_new = message.height > previous.height;
        let mut has_gap = false;
        self.samples.snapshot_count += u64::from(message.is_snapshot);
        if !message.is_snapshot {
            self.samples.record_delivery(finality_time, is_new);
            if template.is_shared() && is_new {
                let heights = self.change_heights.entry(index).or_default();
                has_gap = (heights.range((Excluded(previous.height), Excluded(message.height))))
                    .next()
                    .is_some();
                heights.insert(message.height);
            }
        }
        self.samples.gap_count += u64::from(has_gap);
    }
}

/// Reads the row at `path`. The inner `None` means that it does not exist.
pub(crate) async fn read_row_value(client: &Client, path: &str) -> Option<Option<Value>> {
    match client.get_json::<Value>(path).await {
        Ok(mut row) => Some(Some(row["value"].take()).filter(|value| !value.is_null())),
        Err(error) => (error.code() == Some("not_found")).then_some(None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gap_is_a_skipped_change_of_a_shared_row_that_no_snapshot_covers() {
        let (mut recorder, template) = (RowRecorder::default(), "arcade/bosses/0".parse().unwrap());
        let gap_counts = [(1, 3, false), (3, 5, false), (1, 5, false), (5, 9, true)].map(
            |(previous_height, height, is_snapshot)| {
                let previous = RowPosition {
                    height: previous_height,
                    incarnation: 0,
                };
                let message = NodeMessage {
                    height,
                    is_snapshot,
                    ..NodeMessage::default()
                };
                recorder.record_update((0, &template), previous, &message, Instant::now());
                recorder.samples.gap_count
            },
        );
        assert_eq!(gap_counts, [0, 0, 1, 1]);
        assert_eq!(recorder.samples.snapshot_count, 1);
    }
}
