//! `contract query`: prints a contract's ABI or its rows, or follows those.

mod bindings;

use anyhow::Result;
use meterchain_abi::Type;
use meterchain_client::SubscribeRowsRequest;
use meterchain_types::Name;
use serde_json::{Value, json};

use self::bindings::BindingOptions;
use crate::options::NetworkOptions;
use crate::output::{Output, format_table, print_json, print_text};

const MAX_PAGE_SIZE: usize = 1_000;

#[derive(clap::Args)]
pub struct QueryOptions {
    /// The contract
    contract: Name,
    /// The table; without it, the command prints the ABI
    table: Option<String>,
    /// The leading parts of the key, or all parts for one row
    #[arg(value_name = "KEY_PART", allow_negative_numbers = true)]
    key_parts: Vec<String>,
    /// The maximum number of rows
    #[arg(long, default_value_t = 100)]
    limit: usize,
    /// Lists the rows from the greatest key down
    #[arg(long, requires = "table")]
    reverse: bool,
    /// Keeps running, and prints one JSON line for the rows and for each final block's changes to them
    #[arg(long, requires = "table")]
    watch: bool,
    #[command(flatten)]
    bindings: BindingOptions,
    #[command(flatten)]
    network: NetworkOptions,
}

impl QueryOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let network = self.network.open()?;
        network.select_node().await?;
        let abi = network.get_abi(self.contract).await?;
        if let Some((language, source)) = self.bindings.generate_source(self.contract, &abi)? {
            let document = network.mark_staleness(json!({ language: source }));
            return output.print_result(&document, &source);
        }
        let Some(table_name) = &self.table else {
            return print_json(&network.mark_staleness(serde_json::to_value(&abi)?));
        };
        let table = abi.get_table(table_name)?;
        let (key_parts, key) = if table.key.contains(&Type::String) {
            let parts = table.convert_key_parts(self.key_parts.iter().map(String::as_str));
            let text = String::from_iter(form_urlencoded::byte_serialize(
                json!(parts).to_string().as_bytes(),
            ));
            // In a path, a plus sign is not a space.
            (parts, text.replace('+', "%20"))
        } else {
            // Valid parts of the other types need no escaping in a URL.
            let text = self.key_parts.join(",");
            (table.parse_key_parts(&text), text)
        };
        table.encode_key_prefix(&key_parts)?;
        if self.watch {
            let mut watch = network.client.watch_rows(SubscribeRowsRequest {
                prefix: Some(key_parts.into()),
                limit: Some(self.limit.try_into().unwrap_or(u32::MAX)),
                reverse: Some(self.reverse),
                ..SubscribeRowsRequest::for_table(0, self.contract, table_name)
            });
            loop {
                print_text(json!(watch.receive_update().await?))?;
            }
        }
        let path = format!("/v1/contracts/{}/tables/{table_name}/rows", self.contract);
        if !key_parts.is_empty() && key_parts.len() == table.key.len() {
            let row: Value = network.client.get_json(&format!("{path}/{key}")).await?;
            let text = format!("{:#}", get_field(&row, "value"));
            return output.print_result(&network.mark_staleness(row), text);
        }

        let (mut rows, mut next_cursor) = (Vec::new(), Some(String::new()));
        let mut height_query = String::new();
        let order_query = if self.reverse { "&reverse=true" } else { "" };
        while let Some(cursor) = &next_cursor
            && rows.len() < self.limit
        {
            let limit = MAX_PAGE_SIZE.min(self.limit - rows.len());
            let page: RowPage = network
                .client
                .get_json(&format!(
                    "{path}?prefix={key}&limit={limit}&cursor={cursor}{height_query}{order_query}"
                ))
                .await?;
            height_query = format!("&height={}", page.height);
            rows.extend(page.rows);
            next_cursor = page.next_cursor;
        }
        if next_cursor.is_some() {
            tracing::info!(
                "more than {} rows match; raise --limit to list them",
                self.limit
            );
        }
        let cells = rows
            .iter()
            .map(|row| ["key", "value"].map(|field| get_field(row, field).to_string()));
        let text = format_table(["KEY", "VALUE"], cells);
        output.print_result(
            &network.mark_staleness(json!({ "rows": rows, "has_more": next_cursor.is_some() })),
            text,
        )
    }
}

#[derive(serde::Deserialize)]
struct RowPage {
    height: u64,
    rows: Vec<Value>,
    next_cursor: Option<String>,
}

/// Returns the decoded `field`, or its hex form if it does not match the ABI.
fn get_field<'a>(row: &'a Value, field: &str) -> &'a Value {
    row.get(format!("{field}_hex")).unwrap_or(&row[field])
}
