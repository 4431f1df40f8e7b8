//! Finds stored lists that a new module cannot read as maps.
//!
//! A list of pairs and a map have the same ABI, so the Rust SDK marks maps in a section of its own.

use std::collections::{BTreeMap, HashSet};

use serde_json::{Deserializer, Value};
use wasmparser::{Parser, Payload};

/// No table's name has this prefix, because a name has no space.
const ARGUMENTS_PREFIX: &str = "arguments of ";

/// Returns the type of each table that holds a map: as in the ABI, but with `map` in place of `list`.
pub(super) fn read_map_types(code: &[u8]) -> BTreeMap<String, Value> {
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
