//! `contract query`: prints a contract's ABI or its rows.

use anyhow::Result;
use meterchain_types::Name;
use serde_json::{Value, json};

use crate::options::NetworkOptions;
use crate::output::{Output, format_table, print_json};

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
    #[command(flatten)]
    network: NetworkOptions,
}

impl QueryOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let network = self.network.connect().await?;
        let abi = network.get_abi(self.contract).await?;
        let Some(table_name) = &self.table else {
            return print_json(&abi);
        };
        let (table, key) = (abi.get_table(table_name)?, self.key_parts.join(","));
        let key_parts = table.parse_key_parts(&key);
        // Valid parts need no escaping in a URL.
        table.encode_key_prefix(&key_parts)?;
        let path = format!("/v1/contracts/{}/tables/{table_name}/rows", self.contract);
        if !key_parts.is_empty() && key_parts.len() == table.key.len() {
            let row: Value = network.client.get_json(&format!("{path}/{key}")).await?;
            return output.print_result(&row, format!("{:#}", get_field(&row, "value")));
        }

        let (mut rows, mut next_cursor) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = &next_cursor
            && rows.len() < self.limit
        {
            let limit = MAX_PAGE_SIZE.min(self.limit - rows.len());
            let page: RowPage = network
                .client
                .get_json(&format!(
                    "{path}?prefix={key}&limit={limit}&cursor={cursor}"
                ))
                .await?;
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
            &json!({ "rows": rows, "has_more": next_cursor.is_some() }),
            text,
        )
    }
}

#[derive(serde::Deserialize)]
struct RowPage {
    rows: Vec<Value>,
    next_cursor: Option<String>,
}

/// Returns the decoded `field`, or its hex form if it does not match the ABI.
fn get_field<'a>(row: &'a Value, field: &str) -> &'a Value {
    row.get(format!("{field}_hex")).unwrap_or(&row[field])
}
