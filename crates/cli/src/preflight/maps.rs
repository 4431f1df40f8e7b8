//! Finds stored lists that a new module cannot read as maps.
//!
//! A list of pairs and a map have the same ABI, so the Rust SDK marks maps in a section of its own.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use meterchain_client::{Client, ContractInfo};
use serde::Deserialize;
use serde_json::{Deserializer, Value};
use wasmparser::{Parser, Payload};

use super::deployments::Deployment;
use super::overrides::{ChangeKind, Findings};

/// No table's name has this prefix, because a name has no space.
const ARGUMENTS_PREFIX: &str = "arguments of ";
const PAGE_SIZE: usize = 1_000;
/// A node keeps the state at a height for ten minutes.
const MAX_ROW_COUNT: usize = 1_000_000;

#[derive(Deserialize)]
struct RowPage {
    rows: Vec<Value>,
    next_cursor: Option<String>,
}

/// Finds, for each table at the height of `deployed`, a row that the module `code` cannot read.
pub(super) async fn check_stored_maps(
    client: &Client,
    deployed: &ContractInfo,
    history: &[Deployment],
    code: &[u8],
    findings: &mut Findings,
) -> Result<()> {
    let Some(active) = history.iter().find(|deployment| !deployment.is_pending) else {
        return Ok(());
    };
    let active_types = read_map_types(&active.code);
    for (name, value_type) in read_map_types(code) {
        // The API reads only the tables of the active ABI.
        let Some(table) = (active.abi.as_ref()).and_then(|abi| abi.get_table(&name).ok()) else {
            continue;
        };
        let active_type = active_types
            .get(&name)
            .cloned()
            .unwrap_or(serde_json::to_value(&table.value)?);
        if has_new_map(&active_type, &value_type) {
            let defect = find_unreadable_row(client, deployed, &name, &value_type).await?;
            findings.add(ChangeKind::Map, name, defect);
        }
    }
    Ok(())
}

/// Returns whether `next` has a map where `previous` has a list. No row has an appended member yet.
fn has_new_map(previous: &Value, next: &Value) -> bool {
    match (previous, next) {
        (Value::Object(previous), Value::Object(next)) => next.iter().any(|(key, next)| {
            (key == "map" && previous.contains_key("list"))
                || previous
                    .get(key)
                    .is_some_and(|previous| has_new_map(previous, next))
        }),
        _ => (iter_items(previous).zip(iter_items(next)))
            .any(|(previous, next)| has_new_map(previous, next)),
    }
}

async fn find_unreadable_row(
    client: &Client,
    ContractInfo { name, height, .. }: &ContractInfo,
    table: &str,
    value_type: &Value,
) -> Result<Option<String>> {
    let (mut next_cursor, mut row_count) = (Some(String::new()), 0);
    while let Some(cursor) = next_cursor {
        if row_count >= MAX_ROW_COUNT {
            return Ok(Some(format!(
                "{table} has more than {MAX_ROW_COUNT} rows, too many to check"
            )));
        }
        let path = format!(
            "/v1/contracts/{name}/tables/{table}/rows?limit={PAGE_SIZE}&cursor={cursor}&height={height}"
        );
        let page: RowPage = (client.request_with_retries(|node| node.get_json(&path))).await?;
        for row in &page.rows {
            let defect = if row["value_hex"].is_string() {
                "has no JSON form to check"
            } else if has_repeated_key(value_type, &row["value"]) {
                "repeats a key"
            } else {
                continue;
            };
            return Ok(Some(format!("the row {} of {table} {defect}", row["key"])));
        }
        (next_cursor, row_count) = (page.next_cursor, row_count + page.rows.len());
    }
    Ok(None)
}

/// Returns the type of each table that holds a map: as in the ABI, but with `map` in place of `list`.
fn read_map_types(code: &[u8]) -> BTreeMap<String, Value> {
    iter_map_types(code)
        .filter(|(name, _)| !name.starts_with(ARGUMENTS_PREFIX))
        .collect()
}

/// Like [`read_map_types`], for the arguments of each action, which form a struct.
pub(super) fn read_argument_map_types(code: &[u8]) -> BTreeMap<String, Value> {
    iter_map_types(code)
        .filter_map(|(name, args_type)| {
            Some((name.strip_prefix(ARGUMENTS_PREFIX)?.into(), args_type))
        })
        .collect()
}

fn iter_map_types(code: &[u8]) -> impl Iterator<Item = (String, Value)> {
    let sections = Parser::new(0)
        .parse_all(code)
        .filter_map(|payload| match payload {
            Ok(Payload::CustomSection(section)) if section.name() == "meterchain.maps" => {
                Some(section.data())
            }
            _ => None,
        });
    sections.flat_map(|json| {
        Deserializer::from_slice(json)
            .into_iter::<(String, Value)>()
            .map_while(Result::ok)
    })
}

/// Returns whether `value` repeats a key in a list that `value_type` reads as a map.
pub(super) fn has_repeated_key(value_type: &Value, value: &Value) -> bool {
    let Some((kind, inner)) = value_type
        .as_object()
        .and_then(|object| object.iter().next())
    else {
        return false;
    };
    let check_items = |item_type| iter_items(value).any(|item| has_repeated_key(item_type, item));
    let check_member = |member: &Value| {
        (member["name"].as_str())
            .is_some_and(|name| has_repeated_key(&member["type"], &value[name]))
    };
    match kind.as_str() {
        "map" => {
            let mut keys = HashSet::new();
            !iter_items(value).all(|pair| keys.insert(&pair[0])) || check_items(inner)
        }
        "option" => has_repeated_key(inner, value),
        "list" => check_items(inner),
        "array" => check_items(&inner["element"]),
        "struct" => iter_items(&inner["fields"]).any(check_member),
        "enum" => iter_items(&inner["variants"]).any(check_member),
        "tuple" => (iter_items(inner).zip(iter_items(value)))
            .any(|(item_type, item)| has_repeated_key(item_type, item)),
        _ => false,
    }
}

fn iter_items(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}
