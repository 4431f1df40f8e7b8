//! `account history`: the transactions of an account or a topic, or an account's totals.

use std::collections::BTreeMap;

use anyhow::Context;
use meterchain_client::{AccountTotals, ActionTotal};
use meterchain_types::{Name, SLOT_DURATION_US};
use serde_json::Value;

use crate::history_range::{encode_query, resolve_range, wait_for_range_end};
use crate::options::{Network, NetworkOptions};
use crate::output::{Output, format_table};
use crate::receipt::list_call_names;
use crate::time::{PastTime, format_slot_time};

#[derive(clap::Args)]
pub struct HistoryOptions {
    /// The account that sent or sponsored the transactions
    #[arg(required_unless_present = "topic")]
    name: Option<Name>,
    /// The number of transactions on a page
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..=1_000))]
    limit: u16,
    /// Continues after the page that returned this cursor
    #[arg(long)]
    cursor: Option<String>,
    /// Only blocks from this time on: a time, a date in UTC, or an age such as 2h
    #[arg(long, value_name = "TIME")]
    from: Option<PastTime>,
    /// Only blocks before this time
    #[arg(long, value_name = "TIME")]
    to: Option<PastTime>,
    /// Only transactions with an event that has this value in a topic field, such as a player's name
    #[arg(long, value_name = "VALUE")]
    topic: Option<String>,
    /// Only events with this name
    #[arg(long, value_name = "NAME", requires = "topic")]
    event: Option<Name>,
    /// Only transactions that call this contract, or with --topic in which it emits the event
    #[arg(long)]
    contract: Option<Name>,
    /// Only transactions that call this action
    #[arg(long)]
    action: Option<Name>,
    /// Adds up all matching transactions by action, instead of listing a page
    #[arg(long, requires = "name", conflicts_with_all = ["limit", "cursor"])]
    totals: bool,
    #[command(flatten)]
    network: NetworkOptions,
}

impl HistoryOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let network = self.network.connect().await?;
        let [start_slot, end_slot] = resolve_range(&network, [self.from, self.to])?;
        let format_time = |slot: u64| (slot * SLOT_DURATION_US).to_string();
        let filters = [
            ("from_time_us", start_slot.map(format_time)),
            ("to_time_us", end_slot.map(format_time)),
            ("contract", self.contract.map(|name| name.to_string())),
            ("action", self.action.map(|name| name.to_string())),
            ("topic", self.topic),
            ("event", self.event.map(|name| name.to_string())),
        ];
        let create_query = |limit: Option<usize>, cursor: Option<String>| {
            let paging = [
                ("limit", limit.map(|limit| limit.to_string())),
                ("cursor", cursor),
            ];
            encode_query(paging.iter().chain(&filters))
        };
        if let Some(name) = self.name.filter(|_| self.totals) {
            wait_for_range_end(&network, end_slot).await?;
            return print_totals(&network, name, |cursor| create_query(None, cursor), output).await;
        }

        // A node ends a page early when it has searched far, and where its archive begins.
        let (mut receipts, mut cursor) = (Vec::new(), self.cursor);
        let mut page = loop {
            let query = create_query(Some(usize::from(self.limit) - receipts.len()), cursor);
            let path = match self.name {
                Some(name) => format!("/v1/accounts/{name}/history?{query}"),
                None => format!("/v1/history?{query}"),
            };
            let mut page = match network.client.get_history_page(&path).await {
                Ok(page) => page,
                Err(error) if receipts.is_empty() => return Err(error.into()),
                Err(error) => anyhow::bail!(
                    "{error}; --limit {} lists the newer transactions",
                    receipts.len()
                ),
            };
            receipts.append(
                page["transactions"]
                    .as_array_mut()
                    .unwrap_or(&mut Vec::new()),
            );
            cursor = page["next_cursor"].as_str().map(str::to_owned);
            if cursor.is_none() || receipts.len() >= self.limit.into() {
                break page;
            }
        };
        let mut text = format_table(
            [
                "TIME",
                "HEIGHT",
                "ACTION",
                "RESULT",
                "CHARGED US",
                "USED US AFTER",
                "SENDER",
                "PAYER",
                "ID",
            ],
            receipts.iter().map(format_history_row),
        );
        text += &match cursor {
            Some(cursor) => format!("\nolder transactions: --cursor {cursor}"),
            None => describe_history_start(page["first_height"].as_u64().unwrap_or(0)),
        };
        page["transactions"] = receipts.into();
        output.print_result(&network.mark_staleness(page), text)
    }
}

fn describe_history_start(first_height: u64) -> String {
    match first_height {
        0 => String::new(),
        height => format!(
            "\nthe history of these nodes starts at height {height}; older transactions need a node with earlier blocks"
        ),
    }
}

async fn print_totals(
    network: &Network,
    name: Name,
    create_query: impl Fn(Option<String>) -> String,
    output: Output,
) -> anyhow::Result<()> {
    let (mut totals, mut cursor, mut height) = (BTreeMap::<_, ActionTotal>::new(), None, None);
    let mut result = loop {
        let path = format!("/v1/accounts/{name}/totals?{}", create_query(cursor));
        let mut page: AccountTotals = (network.client.request_with_retries(|node| node.get_json(&path)).await)
            .context("the totals are incomplete; add a node with earlier blocks to --url, or pass a later --from")?;
        page.height = *height.get_or_insert(page.height);
        for total in page.totals.drain(..) {
            (totals.entry((total.contract, total.action, total.leading_calls.clone())))
                .and_modify(|sum| sum.add_total(&total))
                .or_insert(total);
        }
        cursor = page.next_cursor.take();
        if cursor.is_none() {
            break page;
        }
    };
    result.totals = totals.into_values().collect();
    let rows = result.totals.iter().map(|total| {
        [
            list_call_names(&serde_json::json!(total)).join("+"),
            total.executed_count.to_string(),
            total.failed_count.to_string(),
            total.rejected_count.to_string(),
            total.failed_call_count.to_string(),
            total.charged_us.to_string(),
            total.sponsored_us.to_string(),
        ]
    });
    let text = format_table(
        [
            "ACTION",
            "EXECUTED",
            "FAILED",
            "REJECTED",
            "FAILED CALLS",
            "CHARGED US",
            "SPONSORED US",
        ],
        rows,
    );
    output.print_result(&network.mark_staleness(serde_json::to_value(result)?), text)
}

fn format_history_row(receipt: &Value) -> [String; 9] {
    let get_field = |name: &str| match &receipt[name] {
        Value::Null => "-".to_owned(),
        Value::String(text) => text.clone(),
        value => value.to_string(),
    };
    let select_field = |name, fallback| {
        get_field(if receipt[name].is_null() {
            fallback
        } else {
            name
        })
    };
    let result = match receipt["failed_calls"].as_array().map_or(0, Vec::len) {
        0 => select_field("error_code", "outcome"),
        count => format!("{}, failed calls: {count}", get_field("outcome")),
    };
    [
        receipt["slot"]
            .as_u64()
            .map(format_slot_time)
            .unwrap_or_default(),
        get_field("height"),
        list_call_names(receipt).join("+"),
        result,
        get_field("charged_us"),
        get_field("used_us_after"),
        get_field("sender"),
        select_field("sponsor", "sender"),
        get_field("id"),
    ]
}
