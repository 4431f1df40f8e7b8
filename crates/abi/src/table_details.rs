//! The defaults of appended fields, the indexes of tables, and which tables are hashed.
//!
//! They have a custom section of their own, so that declaring them changes no validity rule.

use std::borrow::Cow;
use std::collections::BTreeMap;

use meterchain_types::Name;
use serde::{Deserialize, Serialize};

use crate::abi::find_item;
use crate::decode::Decoder;
use crate::key::DIGEST_BYTES;
use crate::schema::validate_identifiers;
use crate::{AbiError, Field, Table, Type};

pub(crate) const TABLES_SECTION_NAME: &str = "meterchain.tables";

/// The limit of a row's value, which the defaults of one table must fit in too.
const MAX_DEFAULT_BYTES: usize = 16_384;
const IDENTITY_BYTES: usize = 16;

/// All declarations of the section, or the fragment that one declaration contributes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct TableDetails {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    defaults: Vec<FieldDefault>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub indexes: Vec<Index>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    hashed_tables: Vec<String>,
    /// The tables that their source declares as indexes, which must be among `indexes`.
    #[serde(skip_serializing)]
    listed_indexes: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FieldDefault {
    table: String,
    field: String,
    value_hex: String,
}

/// A secondary index: rows without values, whose keys the contract computes from those of a table.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Index {
    /// The name, which starts the key of every entry.
    pub name: String,
    /// The table whose rows it orders.
    pub table: String,
    /// Differs between two modules if they can compute different keys for a row.
    pub identity: String,
    /// The export that continues the build. It takes the number of keys to visit as a `u32`, and
    /// returns whether all indexes of `table` are complete.
    pub action: Name,
    /// Whether it is among the ABI's tables.
    pub is_listed: bool,
}

impl Index {
    /// Returns the key of the row that records how far the index is built.
    pub fn encode_progress_key(&self) -> Vec<u8> {
        format!(".index\0{}\0{}\0", self.table, self.name).into()
    }

    /// Returns whether the entries are exactly those of the table's rows. `progress` is the value at
    /// [`Self::encode_progress_key`], and `has_rows` tells whether any row key has a prefix.
    pub fn is_complete<E>(
        &self,
        progress: Option<&[u8]>,
        mut has_rows: impl FnMut(&[u8]) -> Result<bool, E>,
    ) -> Result<bool, E> {
        let mut is_empty = |name: &str| Ok(!has_rows(&[name.as_bytes(), &[0]].concat())?);
        match progress.and_then(|bytes| bytes.strip_prefix(self.identity.as_bytes())) {
            Some(phase) => Ok(phase.first() == Some(&0)),
            None => Ok(is_empty(&self.table)? && is_empty(&self.name)?),
        }
    }
}

impl TableDetails {
    pub const SERIALIZED_MEMBERS: [&str; 3] = ["defaults", "indexes", "hashed_tables"];

    /// Merges and validates `fragments`, and only then applies them to `tables`. Only in a module do
    /// the keys of `tables` have their digests as parts, which this removes.
    pub fn apply_fragments(
        fragments: Vec<Self>,
        tables: &mut [Table],
        is_module: bool,
    ) -> Result<Self, AbiError> {
        let mut merged = Self::default();
        for fragment in fragments {
            merged.defaults.extend(fragment.defaults);
            merged.indexes.extend(fragment.indexes);
            merged.hashed_tables.extend(fragment.hashed_tables);
            merged.listed_indexes.extend(fragment.listed_indexes);
        }
        merged.defaults.sort();
        merged.hashed_tables.sort();
        merged.hashed_tables.dedup();
        (merged.indexes).sort_by(|left, right| left.name.cmp(&right.name));
        merged.validate_indexes(tables)?;
        merged.listed_indexes.clear();
        let mut encoded_defaults = BTreeMap::new();
        for defaults in (merged.defaults).chunk_by(|left, right| left.table == right.table) {
            let table = find_item("table", tables, &defaults[0].table, |table| &table.name)?;
            encoded_defaults.insert(table.name.clone(), decode_defaults(table, defaults)?);
        }
        let mut hashed_keys = BTreeMap::new();
        for name in &merged.hashed_tables {
            let table = find_item("table", tables, name, |table| &table.name)?;
            let key = if is_module {
                remove_digest_parts(table)?
            } else {
                table.key.clone()
            };
            hashed_keys.insert(name, key);
        }
        for table in tables {
            if let Some(key) = hashed_keys.remove(&table.name) {
                (table.key, table.is_hashed) = (key, true);
            }
            table.defaults = encoded_defaults.remove(&table.name).unwrap_or_default();
        }
        Ok(merged)
    }

    fn validate_indexes(&self, tables: &[Table]) -> Result<(), AbiError> {
        let refuse = |name: &str, reason: &str| {
            Err(AbiError::InvalidAbi(format!("index `{name}` {reason}")))
        };
        let has_table = |name| (tables.binary_search_by(|table| table.name.cmp(name))).is_ok();
        validate_identifiers("index", self.indexes.iter().map(|index| &index.name))?;
        for index in &self.indexes {
            find_item("table", tables, &index.table, |table| &table.name)?;
            match (index.is_listed, has_table(&index.name)) {
                (false, true) => {
                    return refuse(&index.name, "has the name of another table or index");
                }
                (true, false) => return refuse(&index.name, "is not among this contract's tables"),
                _ if index.identity.len() != IDENTITY_BYTES => {
                    return refuse(
                        &index.name,
                        &format!("needs an identity of {IDENTITY_BYTES} bytes"),
                    );
                }
                _ => {}
            }
        }
        for name in &self.listed_indexes {
            if (self.indexes.binary_search_by(|index| index.name.cmp(name))).is_err() {
                return refuse(
                    name,
                    "belongs to no table; pass it to `IndexedTable::new`, or remove it",
                );
            }
        }
        Ok(())
    }
}

fn remove_digest_parts(table: &Table) -> Result<Vec<Type>, AbiError> {
    let digest_type = Type::Array {
        element: Box::new(Type::U8),
        length: DIGEST_BYTES,
    };
    let mut key = Vec::new();
    for part in &table.key {
        if *part == Type::String && key.pop().as_ref() != Some(&digest_type) {
            return Err(AbiError::InvalidAbi(format!(
                "hashed table `{}`: expected an array of {DIGEST_BYTES} bytes before each string of its key",
                table.name
            )));
        }
        key.push(part.clone());
    }
    Ok(key)
}

/// Returns the bytes of `defaults`, which are sorted, in the order of the last fields of `table`.
fn decode_defaults(table: &Table, defaults: &[FieldDefault]) -> Result<Vec<Vec<u8>>, AbiError> {
    let decode_default = |field: &Field| {
        let position =
            (defaults.binary_search_by(|default| default.field.cmp(&field.name))).ok()?;
        let bytes = hex::decode(&defaults[position].value_hex).ok()?;
        let skip_value = |decoder: &mut Decoder<'_>| decoder.skip_value(&field.value_type);
        Decoder::decode_exactly(&bytes, &mut Vec::new(), skip_value).ok()?;
        Some(bytes)
    };
    let fields = table.get_fields();
    (fields.len().checked_sub(defaults.len()))
        .and_then(|start| fields[start..].iter().map(decode_default).collect())
        .filter(|values: &Vec<Vec<u8>>| values.iter().map(Vec::len).sum::<usize>() <= MAX_DEFAULT_BYTES)
        .ok_or_else(|| {
            AbiError::InvalidAbi(format!(
                "defaults of table `{}`: expected one valid value for each of its struct's last fields, and at most {MAX_DEFAULT_BYTES} bytes",
                table.name
            ))
        })
}

impl Table {
    /// Returns the most bytes that defaults add to a stored value.
    pub fn count_default_bytes(&self) -> usize {
        self.defaults.iter().map(Vec::len).sum()
    }

    /// Returns the fields of the value, or none if it is no struct.
    pub(crate) fn get_fields(&self) -> &[Field] {
        match &self.value {
            Type::Struct { fields, .. } => fields,
            _ => &[],
        }
    }

    /// Returns the number of leading fields that every row has.
    pub(crate) fn count_required_fields(&self) -> usize {
        self.get_fields().len() - self.defaults.len()
    }

    pub(crate) fn find_default(&self, field_position: usize) -> Option<&[u8]> {
        let position = field_position.checked_sub(self.count_required_fields())?;
        self.defaults.get(position).map(Vec::as_slice)
    }

    /// Returns `value` followed by the default of each field that it ends before.
    pub(crate) fn append_defaults<'a>(&self, value: &'a [u8]) -> Result<Cow<'a, [u8]>, AbiError> {
        if self.defaults.is_empty() {
            return Ok(value.into());
        }
        let mut whole_value = value.to_vec();
        Decoder::decode_exactly(value, &mut Vec::new(), |decoder| {
            for (position, field) in self.get_fields().iter().enumerate() {
                match self.find_default(position) {
                    Some(default) if decoder.is_at_end() => whole_value.extend(default),
                    _ => decoder.skip_value(&field.value_type)?,
                }
            }
            Ok(())
        })?;
        Ok(whole_value.into())
    }
}
