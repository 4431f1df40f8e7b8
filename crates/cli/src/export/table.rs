//! Downloads the rows of a table, with a column for each key part and each field.

use anyhow::{Context, bail};
use meterchain_abi::Type;
use meterchain_client::ClientError;
use meterchain_export::ColumnType;
use meterchain_types::Name;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::spool::{Column, RowBatch, Spool};
use crate::history_range::{download_block_id, is_block_abandoned};
use crate::options::Network;

const PAGE_SIZE: usize = 1_000;

#[derive(clap::Args, Serialize)]
pub struct TableSelection {
    /// The contract
    contract: Name,
    /// The table
    table: String,
    /// Reads each page at the latest height, for a table that takes longer than the ten minutes for
    /// which nodes keep a height
    #[arg(long)]
    allow_mixed_heights: bool,
}

#[derive(Serialize, Deserialize)]
struct Position {
    height: u64,
    next_cursor: Option<String>,
    /// The id of the block at `height`, which a page of the API lacks.
    #[serde(default)]
    block_id: Value,
}

#[derive(Deserialize)]
struct Page {
    #[serde(flatten)]
    position: Position,
    rows: Vec<Value>,
}

fn get_column_type(value_type: &Type) -> ColumnType {
    match value_type {
        Type::Bool => ColumnType::Boolean,
        Type::U8 | Type::U16 | Type::U32 | Type::U64 => ColumnType::Unsigned,
        Type::I8 | Type::I16 | Type::I32 | Type::I64 => ColumnType::Signed,
        Type::U128 | Type::I128 => ColumnType::WideInteger,
        Type::Option(inner) => get_column_type(inner),
        _ => ColumnType::Text,
    }
}

fn is_state_unavailable(error: &ClientError) -> bool {
    matches!(
        error.code(),
        Some("state_unavailable" | "history_unavailable")
    )
}

/// Why the rows so far and the remaining ones would not form one table.
type RestartReason = &'static str;
const ABANDONED_REASON: RestartReason = "a recovery has abandoned the export's block";

impl Position {
    async fn is_abandoned(&self, network: &Network) -> anyhow::Result<bool> {
        is_block_abandoned(network, self.height, &self.block_id).await
    }
}

impl TableSelection {
    /// Starts again at the latest height, once, if the rows so far cannot be continued.
    pub async fn download_rows(&self, network: &Network, spool: &mut Spool) -> anyhow::Result<()> {
        let reason = match self.download_pages(network, spool).await {
            Err(error) if error.downcast_ref().is_some_and(is_state_unavailable) => {
                "no node keeps the export's height any longer"
            }
            Ok(Some(reason)) => reason,
            result => return result.map(drop),
        };
        tracing::warn!("{reason}, so it starts again");
        spool.clear_rows()?;
        if let Some(reason) = self.download_pages(network, spool).await? {
            spool.clear_rows()?;
            bail!("{reason}; the same command starts again");
        }
        Ok(())
    }

    async fn download_columns(&self, network: &Network) -> anyhow::Result<Vec<Column>> {
        let abi = network
            .client
            .request_with_retries(|node| node.get_abi(self.contract))
            .await
            .with_context(|| format!("cannot get the ABI of contract {}", self.contract))?;
        let table = abi.get_table(&self.table)?;
        // Each column's name is the path of its value in a row of the API.
        let mut columns = vec![("height".to_owned(), ColumnType::Unsigned)];
        match &table.key[..] {
            [key_type] => columns.push(("key".to_owned(), get_column_type(key_type))),
            key_types => columns.extend(
                key_types
                    .iter()
                    .enumerate()
                    .map(|(index, key_type)| (format!("key.{index}"), get_column_type(key_type))),
            ),
        }
        match &table.value {
            Type::Struct { fields, .. } => columns.extend(fields.iter().map(|field| {
                (
                    format!("value.{}", field.name),
                    get_column_type(&field.value_type),
                )
            })),
            value_type => columns.push(("value".to_owned(), get_column_type(value_type))),
        }
        columns.extend(["key_hex", "value_hex"].map(|name| (name.to_owned(), ColumnType::Text)));
        let columns = (columns.into_iter()).map(|(name, column_type)| Column { name, column_type });
        Ok(columns.collect())
    }

    async fn download_pages(
        &self,
        network: &Network,
        spool: &mut Spool,
    ) -> anyhow::Result<Option<RestartReason>> {
        let mut position: Option<Position> = spool.get_position()?;
        match &position {
            Some(position) if position.is_abandoned(network).await? => {
                return Ok(Some(ABANDONED_REASON));
            }
            // Its rows can have any age, and reading them again keeps the promise of a new run.
            Some(Position {
                next_cursor: None, ..
            }) if !self.allow_mixed_heights => {
                return Ok(Some(
                    "an earlier run has read the rows, but not written the file",
                ));
            }
            Some(_) => {}
            None => spool.set_columns(self.download_columns(network).await?),
        }
        let create_pointer = |column: &Column| format!("/{}", column.name.replace('.', "/"));
        let pointers = Vec::from_iter(spool.get_columns().iter().map(create_pointer));
        loop {
            let mut path = format!(
                "/v1/contracts/{}/tables/{}/rows?limit={PAGE_SIZE}",
                self.contract, self.table
            );
            if let Some(
                position @ Position {
                    height,
                    next_cursor,
                    ..
                },
            ) = &position
            {
                let Some(cursor) = next_cursor else {
                    spool.save_progress()?;
                    return Ok((position.is_abandoned(network).await?).then_some(ABANDONED_REASON));
                };
                path += &format!("&cursor={cursor}");
                if !self.allow_mixed_heights {
                    path += &format!("&height={height}");
                }
            }
            let mut page: Page = (network.client.request_with_retries(|node| node.get_json(&path)).await)
                .context("cannot read the next rows; the same command resumes, and a table that takes more than ten minutes needs --allow-mixed-heights")?;
            page.position.block_id = match position {
                Some(previous) if !self.allow_mixed_heights => previous.block_id,
                previous => {
                    let block_id = download_block_id(network, page.position.height).await?;
                    if self.download_columns(network).await? != spool.get_columns() {
                        return Ok(Some("an upgrade has changed the columns of the export"));
                    }
                    if let Some(previous) = previous
                        && previous.is_abandoned(network).await?
                    {
                        return Ok(Some(ABANDONED_REASON));
                    }
                    block_id
                }
            };
            let rows = page.rows.into_iter().map(|mut row| {
                row["height"] = page.position.height.into();
                Vec::from_iter(
                    pointers
                        .iter()
                        .map(|pointer| row.pointer(pointer).cloned().unwrap_or_default()),
                )
            });
            let batch = RowBatch::new(&Vec::from_iter(rows))?;
            spool.append_rows(vec![batch], &page.position)?;
            position = Some(page.position);
        }
    }
}
