//! The declarations that make up an ABI.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{AbiError, Variant};

const MAX_TYPE_DEPTH: usize = 16;
const MAX_IDENTIFIER_BYTES: usize = 64;
const MAX_VARIANT_COUNT: usize = 256;

/// The type of a value. Integers of 64 bits or more are decimal strings in JSON.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(
    missing_docs,
    reason = "the integer variants and the field names need no description"
)]
pub enum Type {
    /// No value; `null` in JSON. Valid only as a whole return value or row value.
    #[default]
    Unit,
    Bool,
    U8,
    U16,
    U32,
    U64,
    U128,
    I8,
    I16,
    I32,
    I64,
    I128,
    /// UTF-8 text.
    String,
    /// An account name: one length byte, then ASCII text.
    Name,
    /// A value or `null`.
    Option(Box<Type>),
    /// A sequence with a length prefix. A list of `u8` is a hex string in JSON.
    List(Box<Type>),
    /// A sequence of fixed length. An array of `u8` is a hex string in JSON.
    Array {
        element: Box<Type>,
        length: usize,
    },
    /// Named fields; an object in JSON.
    Struct {
        name: String,
        fields: Vec<Field>,
    },
    /// One of several variants; in JSON its name, or `{name: data}` if it has data.
    Enum {
        name: String,
        variants: Vec<Variant>,
    },
    /// Unnamed elements; an array in JSON.
    Tuple(Vec<Type>),
}

/// The binary layout of an integer type.
#[derive(Clone, Copy)]
pub(crate) struct IntegerLayout {
    pub byte_count: usize,
    pub is_signed: bool,
}

impl Type {
    pub(crate) fn get_integer_layout(&self) -> Option<IntegerLayout> {
        let byte_count = match self {
            Self::U8 | Self::I8 => 1,
            Self::U16 | Self::I16 => 2,
            Self::U32 | Self::I32 => 4,
            Self::U64 | Self::I64 => 8,
            Self::U128 | Self::I128 => 16,
            _ => return None,
        };
        let is_signed = matches!(
            self,
            Self::I8 | Self::I16 | Self::I32 | Self::I64 | Self::I128
        );
        Some(IntegerLayout {
            byte_count,
            is_signed,
        })
    }

    pub(crate) fn is_key_part(&self) -> bool {
        match self {
            Self::Bool | Self::Name | Self::String => true,
            Self::Array { element, .. } => **element == Self::U8,
            _ => self.get_integer_layout().is_some(),
        }
    }

    /// Checks that every nested type occupies at least one byte, which bounds decoding time by the
    /// input length, and that the JSON form is unambiguous.
    pub(crate) fn validate(&self, depth: usize) -> Result<(), AbiError> {
        let refuse = |reason: String| Err(AbiError::InvalidAbi(reason));
        match self {
            _ if depth > MAX_TYPE_DEPTH => {
                refuse(format!("types nest more than {MAX_TYPE_DEPTH} levels deep"))
            }
            Self::Unit if depth > 0 => {
                refuse("`unit` is not valid as a field or an element".into())
            }
            Self::Option(inner) if matches!(**inner, Self::Option(_)) => {
                refuse("an option cannot directly contain an option".into())
            }
            Self::Array { length: 0, .. } => refuse("an array has length 0".into()),
            Self::Option(element) | Self::List(element) | Self::Array { element, .. } => {
                element.validate(depth + 1)
            }
            Self::Struct { name, fields } if fields.is_empty() => {
                refuse(format!("struct `{name}` has no fields"))
            }
            Self::Struct { name, fields } => {
                validate_identifiers("struct", [name])?;
                validate_fields(fields, depth)
            }
            Self::Enum { name, variants } if variants.len() > MAX_VARIANT_COUNT => refuse(format!(
                "enum `{name}` has more than {MAX_VARIANT_COUNT} variants"
            )),
            Self::Enum { name, variants } => {
                validate_identifiers("enum", [name])?;
                validate_identifiers("variant", variants.iter().map(|variant| &variant.name))?;
                (variants.iter().flat_map(|variant| &variant.data_type))
                    .try_for_each(|data_type| data_type.validate(depth + 1))
            }
            Self::Tuple(elements) if elements.is_empty() => {
                refuse("a tuple has no elements".into())
            }
            Self::Tuple(elements) => elements
                .iter()
                .try_for_each(|element| element.validate(depth + 1)),
            _ => Ok(()),
        }
    }
}

pub(crate) fn validate_fields(fields: &[Field], depth: usize) -> Result<(), AbiError> {
    validate_identifiers("field", fields.iter().map(|field| &field.name))?;
    fields
        .iter()
        .try_for_each(|field| field.value_type.validate(depth + 1))
}

/// Checks that `names` are distinct and need no escaping in JSON, a URL or generated code.
pub(crate) fn validate_identifiers<'a>(
    kind: &str,
    names: impl IntoIterator<Item = &'a String>,
) -> Result<(), AbiError> {
    let mut seen_names = BTreeSet::new();
    for name in names {
        let is_identifier = name.len() <= MAX_IDENTIFIER_BYTES
            && name.starts_with(|first: char| !first.is_ascii_digit())
            && name
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        if !is_identifier {
            return Err(AbiError::InvalidAbi(format!(
                "{kind} name {name:?} is not an ASCII identifier of at most {MAX_IDENTIFIER_BYTES} bytes"
            )));
        }
        if !seen_names.insert(name) {
            return Err(AbiError::InvalidAbi(format!(
                "{kind} `{name}` is declared twice"
            )));
        }
    }
    Ok(())
}

/// An argument, or a field of a struct or an event.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Field {
    /// The key in the JSON object.
    pub name: String,
    /// The type of the value.
    #[serde(rename = "type")]
    pub value_type: Type,
}

/// An exported function.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Action {
    /// The name of the export.
    pub name: String,
    /// The arguments, in encoding order.
    #[serde(default)]
    pub args: Vec<Field>,
    /// The type of the return value.
    #[serde(default)]
    pub returns: Type,
    /// Whether it only reads, so that clients can call it without a sender.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_view: bool,
}

/// A set of rows that share a key prefix.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Table {
    /// The name, which starts every row key.
    pub name: String,
    /// The types of the key's parts, most significant first.
    pub key: Vec<Type>,
    /// The type of a row's value.
    pub value: Type,
    /// The encoded defaults of the last fields of `value`, for the rows that end before them.
    #[serde(skip)]
    pub(crate) defaults: Vec<Vec<u8>>,
    /// Whether a digest, which is not among the parts in `key`, precedes each string.
    #[serde(skip)]
    pub(crate) is_hashed: bool,
}

/// An event that the contract can emit.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// The name passed to `emit_event`.
    pub name: String,
    /// The fields, in encoding order.
    #[serde(default)]
    pub fields: Vec<Field>,
}

/// The name of an abort code.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ErrorName {
    /// The value passed to `abort`.
    pub code: u32,
    /// The name shown in receipts.
    pub name: String,
}
