//! Checks that the stored entries of secondary indexes are those that a new module expects.
//!
//! The ABI declares an index as a table, without the function that computes its keys. The Rust SDK
//! therefore exports that function, which runs here on stored and on generated rows.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result, ensure};
use meterchain_abi::{Abi, Table, Type};
use meterchain_client::{Client, ContractInfo};
use meterchain_sdk::Data;
use meterchain_sdk::testing::protocol;
use meterchain_types::Name;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::Deserialize;
use serde_json::Value;
use wasmparser::{Parser, Payload};

use super::maps::{has_repeated_key, read_map_types};
use super::sample_values::generate_value;
use super::upgrade::Deployment;
use crate::contract::Sandbox;

/// The start of the name that the SDK exports for each `IndexedTable`.
const EXPORT_PREFIX: &str = "index entries of ";
const PAGE_SIZE: usize = 1_000;
/// The entries of a table's indexes are held in memory, and a node keeps a height for ten minutes.
const MAX_ROW_COUNT: usize = 1_000_000;
/// The number of generated rows on which the active and the new functions are compared.
const SAMPLE_ROW_COUNT: usize = 256;

/// A stored key and value.
type RawRow = (Vec<u8>, Vec<u8>);
/// A table's name, and the name of each of its indexes with the key of one row's entry.
type Entries = (String, Vec<(String, Option<Vec<u8>>)>);

#[derive(Deserialize)]
struct RowPage {
    rows: Vec<Value>,
    next_cursor: Option<String>,
}

/// Describes each index of the module `code`, whose ABI is `next`, that would lack rows.
pub(super) async fn list_index_defects(
    client: &Client,
    deployed: &ContractInfo,
    history: &[Deployment],
    next: &Abi,
    code: &[u8],
) -> Result<Vec<String>> {
    let exports = list_index_exports(code);
    let mut module = (!exports.is_empty())
        .then(|| LocalModule::new(deployed.name, code))
        .transpose()?;
    let (mut index_names, mut defects) = (Vec::new(), Vec::new());
    let mut tables = StoredTables::new(client, deployed, history);
    if let Some(module) = &mut module {
        for export in exports {
            let (table_name, entries) = module.compute_entries(export, None)?;
            let names = Vec::from_iter(entries.into_iter().map(|(name, _)| name));
            if has_gap(history, &table_name) {
                defects.extend(
                    names
                        .iter()
                        .map(|name| describe_undeclared_table(name, &table_name)),
                );
            } else {
                defects.extend(
                    tables
                        .find_defect(module, export, &table_name, &names)
                        .await?,
                );
            }
            index_names.extend(names);
        }
    } else if !exports_all_indexes(code) {
        for (index, table) in iter_apparent_indexes(next) {
            let (name, table_name) = (&index.name, &table.name);
            if has_gap(history, table_name) {
                defects.push(describe_undeclared_table(name, table_name));
            } else if tables.find_abi(table_name).is_some() && tables.find_abi(name).is_none() {
                defects.extend(match tables.load_page(table_name, "").await?.rows.first() {
                    Some(row) => Some(describe_missing_entry(name, table_name, row)),
                    None => tables.describe_concurrent_writes(name, table_name),
                });
            }
            index_names.push(name.clone());
        }
        for defect in &mut defects {
            *defect += " (if it is no index, rebuild with the SDK of a new project)";
        }
    }
    let updated_names = if module.is_some() {
        &index_names[..]
    } else {
        &[]
    };
    defects.extend(tables.list_detached_indexes(next, updated_names).await?);
    for name in &index_names {
        if tables.has_unindexed_deployment(history, name).await? {
            defects.push(format!(
                "index {name}: a version without it may have changed rows"
            ));
        }
    }
    Ok(defects)
}

/// Describes, for each table, a row with a list that the module `code` cannot read as a map.
pub(super) async fn list_map_defects(
    client: &Client,
    deployed: &ContractInfo,
    history: &[Deployment],
    code: &[u8],
) -> Result<Vec<String>> {
    let (map_types, mut defects) = (read_map_types(code), Vec::new());
    let mut tables = StoredTables::new(client, deployed, history);
    let Some(active) = tables.active.filter(|_| !map_types.is_empty()) else {
        return Ok(defects);
    };
    let active_types = read_map_types(&active.download_code(client, deployed.name).await?);
    for (name, value_type) in &map_types {
        if active_types.get(name) != Some(value_type) && tables.find_abi(name).is_some() {
            let check_row = |row: &Value| {
                let is_hex = row["value_hex"].is_string();
                let remark = if is_hex {
                    " has no JSON form, so only --force skips it"
                } else {
                    ""
                };
                Ok((is_hex || has_repeated_key(value_type, &row["value"]))
                    .then(|| format!("the row {} of {name}{remark}", row["key"])))
            };
            defects.extend(tables.scan_rows(name, check_row).await?);
        }
    }
    Ok(defects)
}

fn exports_all_indexes(code: &[u8]) -> bool {
    Parser::new(0).parse_all(code).any(|payload| {
        matches!(payload, Ok(Payload::CustomSection(section)) if section.name() == "meterchain.indexes")
    })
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

/// Recognizes each index, with its table, in a module that does not export its functions.
fn iter_apparent_indexes(abi: &Abi) -> impl Iterator<Item = (&Table, &Table)> {
    let indexes = abi
        .tables()
        .iter()
        .filter(|index| index.value == Type::Unit);
    indexes
        .flat_map(|index| abi.tables().iter().map(move |table| (index, table)))
        .filter(|(index, table)| {
            !table.key.is_empty()
                && index.key.len() > table.key.len()
                && index.key.ends_with(&table.key)
        })
}

fn describe_missing_entry(index_name: &str, table_name: &str, row: &Value) -> String {
    format!(
        "index {index_name}: it is new or its function has changed, so it has no entry for the row {} of {table_name}",
        row["key"]
    )
}

fn describe_detached_index(index_name: &str, table_name: &str) -> String {
    format!(
        "index {index_name}: it keeps #[table], but writes to {table_name} would not update it; pass it to `IndexedTable::new`, or remove it"
    )
}

fn describe_undeclared_table(index_name: &str, table_name: &str) -> String {
    format!(
        "index {index_name}: {table_name} may have rows of an earlier version, which the latest one does not declare"
    )
}

/// Returns whether a deployment declared the table `name`, and the latest one does not.
fn has_gap(history: &[Deployment], name: &str) -> bool {
    !get_undeclaring_deployments(history, name).is_empty()
}

/// Returns the deployments after the latest one that declared the table or index `name`, if any did.
fn get_undeclaring_deployments<'a>(history: &'a [Deployment], name: &str) -> &'a [Deployment] {
    let declares_index = |deployment: &Deployment| {
        (deployment.abi.as_ref()).is_some_and(|abi| abi.get_table(name).is_ok())
    };
    &history[..history.iter().position(declares_index).unwrap_or(0)]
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

/// The tables that the active deployment declares, all at the height of `deployed`.
struct StoredTables<'a> {
    client: &'a Client,
    deployed: &'a ContractInfo,
    active: Option<&'a Deployment>,
}

impl<'a> StoredTables<'a> {
    fn new(client: &'a Client, deployed: &'a ContractInfo, history: &'a [Deployment]) -> Self {
        Self {
            client,
            deployed,
            active: history.iter().find(|deployment| !deployment.is_pending),
        }
    }

    /// Returns the active ABI if it declares `table_name`. The API reads no other table.
    fn find_abi(&self, table_name: &str) -> Option<&'a Abi> {
        (self.active?.abi.as_ref()).filter(|abi| abi.get_table(table_name).is_ok())
    }

    async fn load_page(&mut self, table_name: &str, cursor: &str) -> Result<RowPage> {
        let ContractInfo { name, height, .. } = self.deployed;
        let path = format!(
            "/v1/contracts/{name}/tables/{table_name}/rows?limit={PAGE_SIZE}&cursor={cursor}&height={height}"
        );
        Ok((self
            .client
            .request_with_retries(|node| node.get_json(&path)))
        .await?)
    }

    /// Passes each row to `visit`, until that returns a defect.
    async fn scan_rows(
        &mut self,
        table_name: &str,
        mut visit: impl FnMut(&Value) -> Result<Option<String>>,
    ) -> Result<Option<String>> {
        let (mut next_cursor, mut row_count) = (Some(String::new()), 0);
        while let Some(cursor) = next_cursor {
            let page = self.load_page(table_name, &cursor).await?;
            row_count += page.rows.len();
            ensure!(
                row_count <= MAX_ROW_COUNT,
                "{table_name} has more than {MAX_ROW_COUNT} rows, too many to check; use --force if no index or map is new and no index function has changed"
            );
            for row in &page.rows {
                if let Some(defect) = visit(row)? {
                    return Ok(Some(defect));
                }
            }
            next_cursor = page.next_cursor;
        }
        Ok(None)
    }

    /// The active code writes rows without a new index until the deployment activates.
    fn describe_concurrent_writes(&self, index_name: &str, table_name: &str) -> Option<String> {
        (!self.deployed.is_paused).then(|| format!(
            "index {index_name}: it is new or its function has changed, and it would lack the rows that {table_name} gets before the activation; pause the contract until then"
        ))
    }

    /// Describes each index of the active module that `next` declares with its table, although it is
    /// not among the `index_names` that the new module updates.
    async fn list_detached_indexes(
        &self,
        next: &Abi,
        index_names: &[String],
    ) -> Result<Vec<String>> {
        let Some(active) = self.active else {
            return Ok(Vec::new());
        };
        let indexes = self.list_updated_indexes(active).await?.into_iter();
        let is_declared = |name: &str| next.get_table(name).is_ok();
        Ok(indexes
            .filter(|(name, table_name)| {
                is_declared(name) && is_declared(table_name) && !index_names.contains(name)
            })
            .map(|(name, table_name)| describe_detached_index(&name, &table_name))
            .collect())
    }

    /// Returns whether a deployment after the last declaration of the index `name` did not update it.
    async fn has_unindexed_deployment(&self, history: &[Deployment], name: &str) -> Result<bool> {
        for deployment in get_undeclaring_deployments(history, name) {
            if !(self.list_updated_indexes(deployment).await?).contains_key(name) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the name of each index that the module of `deployment` updates, with that of its table.
    async fn list_updated_indexes(
        &self,
        deployment: &Deployment,
    ) -> Result<BTreeMap<String, String>> {
        let code = (deployment.download_code(self.client, self.deployed.name)).await?;
        let mut indexes = BTreeMap::new();
        for export in list_index_exports(&code) {
            let (table_name, entries) =
                LocalModule::new(self.deployed.name, &code)?.compute_entries(export, None)?;
            indexes.extend(
                entries
                    .into_iter()
                    .map(|(name, _)| (name, table_name.clone())),
            );
        }
        Ok(indexes)
    }

    /// Describes the first row for which `export` computes an entry that is not stored, or else an
    /// index with entries that belong to no row.
    async fn find_defect(
        &mut self,
        module: &mut LocalModule,
        export: &str,
        table_name: &str,
        index_names: &[String],
    ) -> Result<Option<String>> {
        let (Some(active), Some(abi)) = (self.active, self.find_abi(table_name)) else {
            return Ok(None);
        };
        // The active module tells the entries of an index that lacks the `#[table]` attribute.
        let active_code = active
            .download_code(self.client, self.deployed.name)
            .await?;
        let mut active_module = (list_index_exports(&active_code).contains(&export))
            .then(|| LocalModule::new(self.deployed.name, &active_code))
            .transpose()?;
        let mut compute_active_entries = |row| match &mut active_module {
            Some(module) => module
                .compute_entries(export, row)
                .map(|(_, entries)| entries),
            None => Ok(Vec::new()),
        };
        let mut stored_entries = BTreeMap::new();
        for name in index_names
            .iter()
            .filter(|name| abi.get_table(name).is_ok())
        {
            let entries: &mut HashSet<_> = stored_entries.entry(name).or_default();
            let insert_entry = |row: &Value| {
                entries.extend(encode_row(abi, name, row).map(|(key, _)| key));
                Ok(None)
            };
            self.scan_rows(name, insert_entry).await?;
        }
        let mut row_count = 0;
        let check_row = |row: &Value| {
            row_count += 1;
            let raw_row = encode_row(abi, table_name, row);
            for entry in module.compute_entries(export, raw_row.clone())?.1 {
                let (name, Some(key)) = &entry else { continue };
                let is_stored = match stored_entries.get(name) {
                    Some(keys) => keys.contains(key),
                    None => compute_active_entries(raw_row.clone())?.contains(&entry),
                };
                if !is_stored {
                    return Ok(Some(describe_missing_entry(name, table_name, row)));
                }
            }
            Ok(None)
        };
        let defect = self.scan_rows(table_name, check_row).await?.or_else(|| {
            let (name, _) = (stored_entries.iter()).find(|(_, keys)| keys.len() > row_count)?;
            Some(format!(
                "index {name}: it has more entries than {table_name} has rows"
            ))
        });
        let active_entries = compute_active_entries(None)?;
        let new_index = index_names.iter().find(|name| {
            !stored_entries.contains_key(name)
                && active_entries.iter().all(|(other, _)| other != *name)
        });
        let mut changed_index = new_index.cloned();
        if let (None, Some(active_module)) = (new_index, &mut active_module) {
            let table = abi.get_table(table_name)?;
            changed_index = find_changed_index(active_module, module, export, abi, table);
        }
        Ok(defect.or_else(|| self.describe_concurrent_writes(&changed_index?, table_name)))
    }
}

/// Returns an index for which `next` computes another entry than `active` for a generated row of `table`.
fn find_changed_index(
    active: &mut LocalModule,
    next: &mut LocalModule,
    export: &str,
    abi: &Abi,
    table: &Table,
) -> Option<String> {
    // A fixed seed gives every command the same verdict.
    let mut rng = StdRng::seed_from_u64(0);
    let key_type = match &table.key[..] {
        [part] => part.clone(),
        parts => Type::Tuple(parts.to_vec()),
    };
    (0..SAMPLE_ROW_COUNT).find_map(|_| {
        let [key, value] = [&key_type, &table.value].map(|part| generate_value(part, &mut rng));
        let row = abi.encode_row(&table.name, &key, &value).ok()?;
        // A function can overflow on a row that its contract never writes.
        let (_, active_entries) = active.compute_entries(export, Some(row.clone())).ok()?;
        let (_, entries) = next.compute_entries(export, Some(row)).ok()?;
        let (name, _) = entries.into_iter().find(|(name, key)| {
            (active_entries.iter()).any(|(active_name, active_key)| {
                active_name == name && key.is_some() && active_key.is_some() && active_key != key
            })
        })?;
        Some(name)
    })
}

/// Returns `None` for a row whose key does not match the ABI.
fn encode_row(abi: &Abi, table_name: &str, row: &Value) -> Option<RawRow> {
    let Some(value_hex) = row["value_hex"].as_str() else {
        return abi.encode_row(table_name, &row["key"], &row["value"]).ok();
    };
    let key = abi
        .get_table(table_name)
        .ok()?
        .encode_key(&row["key"])
        .ok()?;
    Some((key, hex::decode(value_hex).ok()?))
}
