//! Checks that the stored entries of secondary indexes are those that a new module expects.
//!
//! The ABI declares an index as a table, without the function that computes its keys. The Rust SDK
//! therefore exports that function, which runs here on stored rows.

use anyhow::{Context, Result};
use meterchain_abi::{Abi, Table, Type};
use meterchain_client::Client;
use meterchain_sdk::Data;
use meterchain_sdk::testing::protocol;
use meterchain_types::Name;
use serde::Deserialize;
use serde_json::{Value, json};
use wasmparser::{Parser, Payload};

use super::upgrade::Deployment;
use crate::contract::Sandbox;

/// The start of the name that the SDK exports for each `IndexedTable`.
const EXPORT_PREFIX: &str = "index entries of ";
/// The rows of each table whose entries are looked up.
const SAMPLE_ROW_COUNT: usize = 200;

/// A stored key and value.
type RawRow = (Vec<u8>, Vec<u8>);
/// A table's name, and the name of each of its indexes with the key of one row's entry.
type Entries = (String, Vec<(String, Option<Vec<u8>>)>);

#[derive(Deserialize)]
struct RowPage {
    height: u64,
    rows: Vec<Value>,
}

/// Describes each index of the module `code`, whose ABI is `next`, that would lack rows.
pub(super) async fn list_index_defects(
    client: &Client,
    contract: Name,
    history: &[Deployment],
    next: &Abi,
    code: &[u8],
) -> Result<Vec<String>> {
    let exports = list_index_exports(code);
    let (mut index_names, mut defects) = (Vec::new(), Vec::new());
    if exports.is_empty() {
        let indexes = next
            .tables()
            .iter()
            .filter(|table| resembles_index(table, next));
        index_names.extend(indexes.map(|index| index.name.clone()));
    } else {
        let mut module = LocalModule::new(contract, code)?;
        let active = history.iter().find(|deployment| !deployment.is_pending);
        for export in exports {
            let (table_name, entries) = module.compute_entries(export, None)?;
            index_names.extend(entries.into_iter().map(|(name, _)| name));
            if let Some(active) = active.and_then(|deployment| deployment.abi.as_ref())
                && active.get_table(&table_name).is_ok()
            {
                let sample = TableSample::load(client, contract, active, &table_name).await?;
                defects.extend(sample.find_missing_entry(&mut module, export, next).await?);
            }
        }
    }
    index_names.retain(|name| has_gap(history, name));
    let describe_gap = |name| format!("index {name}: a version without it may have changed rows");
    Ok(defects
        .into_iter()
        .chain(index_names.iter().map(describe_gap))
        .collect())
}

fn list_index_exports(code: &[u8]) -> Vec<&str> {
    let sections = Parser::new(0)
        .parse_all(code)
        .filter_map(|payload| match payload {
            Ok(Payload::ExportSection(section)) => Some(section),
            _ => None,
        });
    (sections.flatten().flatten().map(|export| export.name))
        .filter(|name| name.starts_with(EXPORT_PREFIX))
        .collect()
}

/// Recognizes an index in a module that does not export its functions.
fn resembles_index(table: &Table, abi: &Abi) -> bool {
    let extends_key = |other: &Table| {
        !other.key.is_empty()
            && table.key.len() > other.key.len()
            && table.key.ends_with(&other.key)
    };
    table.value == Type::Unit && abi.tables().iter().any(extends_key)
}

/// Returns whether a deployment declared the index `name`, and the latest one does not.
fn has_gap(history: &[Deployment], name: &str) -> bool {
    let declares_index = |deployment: &Deployment| {
        (deployment.abi.as_ref()).is_some_and(|abi| abi.get_table(name).is_ok())
    };
    history
        .iter()
        .position(declares_index)
        .is_some_and(|index| index > 0)
}

/// The new module, running in this process.
struct LocalModule {
    sandbox: Sandbox,
    contract: meterchain_sdk::Name,
}

impl LocalModule {
    fn new(contract: Name, code: &[u8]) -> Result<Self> {
        let (mut sandbox, contract) =
            (Sandbox::new(), meterchain_sdk::Name::new(contract.as_str()));
        let code = code.to_vec();
        sandbox.deploy_contract(protocol::Deployment { contract, code })?;
        Ok(Self { sandbox, contract })
    }

    fn compute_entries(&mut self, export: &str, row: Option<RawRow>) -> Result<Entries> {
        let execution = (self.sandbox).call_export(self.contract, export, row.to_bytes())?;
        Entries::from_bytes(&execution.return_value).with_context(|| {
            let error_code = execution.error_code.unwrap_or_default();
            format!("cannot compute the {export} for a stored row: {error_code}")
        })
    }
}

/// The first rows of a table at one height.
struct TableSample<'a> {
    client: &'a Client,
    contract: Name,
    active: &'a Abi,
    table_name: &'a str,
    page: RowPage,
}

impl<'a> TableSample<'a> {
    async fn load(
        client: &'a Client,
        contract: Name,
        active: &'a Abi,
        table_name: &'a str,
    ) -> Result<Self> {
        let path =
            format!("/v1/contracts/{contract}/tables/{table_name}/rows?limit={SAMPLE_ROW_COUNT}");
        let page = client
            .request_with_retries(|node| node.get_json(&path))
            .await?;
        Ok(Self {
            client,
            contract,
            active,
            table_name,
            page,
        })
    }

    /// Describes the first row for which `export` computes an entry that is not stored.
    async fn find_missing_entry(
        &self,
        module: &mut LocalModule,
        export: &str,
        next: &Abi,
    ) -> Result<Option<String>> {
        for row in &self.page.rows {
            // A row that does not match the ABI has no JSON form.
            let raw_row = self
                .active
                .encode_row(self.table_name, &row["key"], &row["value"]);
            for (index_name, entry) in module.compute_entries(export, raw_row.ok())?.1 {
                // The API cannot read an index that lacks the `#[table]` attribute.
                if let (Ok(index), Some(entry)) = (next.get_table(&index_name), entry)
                    && !self.has_entry(index, &entry).await?
                {
                    let (table_name, key) = (self.table_name, &row["key"]);
                    return Ok(Some(format!(
                        "index {index_name}: it is new or its function has changed, so it has no entry for the row {key} of {table_name}"
                    )));
                }
            }
        }
        Ok(None)
    }

    async fn has_entry(&self, index: &Table, entry: &[u8]) -> Result<bool> {
        if self.active.get_table(&index.name).is_err() {
            return Ok(false);
        }
        let parts = match index.decode_key(entry)? {
            parts @ Value::Array(_) => parts,
            part => json!([part]),
        };
        let prefix = String::from_iter(form_urlencoded::byte_serialize(
            parts.to_string().as_bytes(),
        ));
        let (contract, name, height) = (self.contract, &index.name, self.page.height);
        let path =
            format!("/v1/contracts/{contract}/tables/{name}/rows?prefix={prefix}&height={height}");
        let page: RowPage = (self
            .client
            .request_with_retries(|node| node.get_json(&path)))
        .await?;
        Ok(!page.rows.is_empty())
    }
}
