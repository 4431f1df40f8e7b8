//! What encoded bytes mean, and whether they mean the same under a later ABI.
//!
//! Field names, variant names, their order and the types carry meaning. The names of struct and
//! enum types do not.

use std::fmt::{self, Display};

use meterchain_types::Hash;

use crate::decode::decode_to_json;
use crate::{Action, Event, Field, Table, Type, Variant};

const FINGERPRINT_DOMAIN: &[u8] = b"meterchain/arguments/v1";

/// A difference that gives existing bytes another meaning, or none.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{path}: {previous} became {next}")]
pub struct Incompatibility {
    /// The location, such as `table heroes.stats`.
    pub path: String,
    /// The signature that the bytes were written with.
    pub previous: String,
    /// The signature that they would be read with.
    pub next: String,
}

impl Action {
    /// Returns the canonical text of the arguments, such as `{to:name,amount:u64}`.
    pub fn format_signature(&self) -> String {
        Fields(&self.args).to_string()
    }

    /// Returns the first 8 bytes of the SHA-256 digest of `meterchain/arguments/v1` and
    /// [`Self::format_signature`].
    pub fn compute_fingerprint(&self) -> [u8; 8] {
        let digest = Hash::of_parts(&[FINGERPRINT_DOMAIN, self.format_signature().as_bytes()]);
        std::array::from_fn(|index| digest.0[index])
    }

    /// Lists the changes through which `next` could misread arguments encoded for this action.
    ///
    /// Appended arguments are not among them: earlier bytes are then too short to decode.
    pub fn list_incompatibilities(&self, next: &Self) -> Vec<Incompatibility> {
        let is_extended = next.args.len() > self.args.len()
            && have_equal_names(&self.args, &next.args[..self.args.len()]);
        let next_args = if is_extended {
            &next.args[..self.args.len()]
        } else {
            &next.args
        };
        let path = format!("action {}", self.name);
        collect_changes(|visit| compare_fields(&path, &self.args, next_args, visit))
    }

    /// Returns whether `next` reads all arguments encoded for this action as they were meant. Its
    /// time is linear in the size of the two actions.
    pub fn is_readable_by(&self, next: &Self) -> bool {
        compare_fields(&"", &self.args, &next.args, &mut |_, _, _| false)
    }

    /// Lists the changes through which a caller of this action could misread what `next` returns.
    ///
    /// A first return value or an appended variant is not among them: it fails to decode.
    pub fn list_return_incompatibilities(&self, next: &Self) -> Vec<Incompatibility> {
        let path = format!("return value of {}", self.name);
        match self.returns {
            Type::Unit => Vec::new(),
            _ => collect_changes(|visit| compare_types(&path, &self.returns, &next.returns, visit)),
        }
    }
}

impl Event {
    /// Lists the changes through which `next` could misread, or fail to read, emitted events.
    pub fn list_incompatibilities(&self, next: &Self) -> Vec<Incompatibility> {
        let path = format!("event {}", self.name);
        collect_changes(|visit| compare_fields(&path, &self.fields, &next.fields, visit))
    }
}

impl Table {
    /// Lists the changes through which `next` could misread, or fail to read, this table's rows.
    ///
    /// An appended field that has a default is not among them. Stored rows can lack any field that
    /// has one, so it must stay the same.
    pub fn list_incompatibilities(&self, next: &Self) -> Vec<Incompatibility> {
        let path = format!("table {}", self.name);
        let (fields, next_fields) = (self.get_fields(), next.get_fields());
        let is_extended = (next.count_required_fields()..next_fields.len()).contains(&fields.len())
            && !fields.is_empty()
            && have_equal_names(fields, &next_fields[..fields.len()]);
        let mut changes = collect_changes(|visit| match is_extended {
            true => compare_fields(&path, fields, &next_fields[..fields.len()], visit),
            false => compare_types(&path, &self.value, &next.value, visit),
        });
        if changes.is_empty() {
            for (position, field) in fields.iter().enumerate() {
                let [default, next_default] =
                    [self, next].map(|table| table.find_default(position));
                if default.is_some() && default != next_default {
                    let [default, next_default] = [default, next_default].map(|bytes| {
                        let value =
                            bytes.and_then(|bytes| decode_to_json(&field.value_type, bytes).ok());
                        value.map_or("no default".into(), |value| value.to_string())
                    });
                    let path = format!("default of {path}.{}", field.name);
                    changes.extend(report_change(&path, default, next_default));
                }
            }
        }
        if (&self.key, self.is_hashed) != (&next.key, next.is_hashed) {
            let [previous, next] = [self, next].map(|table| {
                let parts: Vec<_> = table.key.iter().map(Type::to_string).collect();
                let prefix = if table.is_hashed { "hashed" } else { "" };
                format!("{prefix}({})", parts.join(","))
            });
            changes.extend(report_change(&format!("key of {path}"), previous, next));
        }
        changes
    }
}

fn report_change(
    path: &str,
    previous: impl fmt::Display,
    next: impl fmt::Display,
) -> Vec<Incompatibility> {
    vec![Incompatibility {
        path: path.to_owned(),
        previous: previous.to_string(),
        next: next.to_string(),
    }]
}

fn have_equal_names(left: &[Field], right: &[Field]) -> bool {
    (left.iter().map(|field| &field.name)).eq(right.iter().map(|field| &field.name))
}

/// Receives the path and both signatures of a change, and returns whether the comparison goes on.
/// Nothing is formatted unless it does so.
type ChangeVisitor<'a> = dyn FnMut(&dyn Display, &dyn Display, &dyn Display) -> bool + 'a;

fn collect_changes(compare: impl FnOnce(&mut ChangeVisitor<'_>) -> bool) -> Vec<Incompatibility> {
    let mut changes = Vec::new();
    compare(&mut |path, previous, next| {
        changes.extend(report_change(&path.to_string(), previous, next));
        true
    });
    changes
}

/// Returns false once `visit` has ended the comparison.
fn compare_fields(
    path: &dyn Display,
    previous: &[Field],
    next: &[Field],
    visit: &mut ChangeVisitor<'_>,
) -> bool {
    if !have_equal_names(previous, next) {
        return visit(path, &Fields(previous), &Fields(next));
    }
    previous.iter().zip(next).all(|(previous, next)| {
        let path = format_args!("{path}.{}", previous.name);
        compare_types(&path, &previous.value_type, &next.value_type, visit)
    })
}

/// Returns whether `next` starts with the names of `previous`, with data in the same variants.
fn extends_variants(previous: &[Variant], next: &[Variant]) -> bool {
    previous.len() <= next.len()
        && previous.iter().zip(next).all(|(previous, next)| {
            previous.name == next.name && previous.data_type.is_some() == next.data_type.is_some()
        })
}

/// Returns false once `visit` has ended the comparison.
fn compare_types(
    path: &dyn Display,
    previous: &Type,
    next: &Type,
    visit: &mut ChangeVisitor<'_>,
) -> bool {
    use Type::{Array, Enum, List, Option, Struct, Tuple};
    match (previous, next) {
        (Option(previous), Option(next)) | (List(previous), List(next)) => {
            compare_types(path, previous, next, visit)
        }
        (
            Array { element, length },
            Array {
                element: next_element,
                length: next_length,
            },
        ) if length == next_length => compare_types(path, element, next_element, visit),
        (Struct { fields, .. }, Struct { fields: next, .. }) => {
            compare_fields(path, fields, next, visit)
        }
        (Enum { variants, .. }, Enum { variants: next, .. })
            if extends_variants(variants, next) =>
        {
            variants.iter().zip(next).all(|(previous, next)| {
                let path = format_args!("{path}.{}", previous.name);
                (previous.data_type.as_ref().zip(next.data_type.as_ref()))
                    .is_none_or(|(previous, next)| compare_types(&path, previous, next, visit))
            })
        }
        (Tuple(elements), Tuple(next)) if elements.len() == next.len() => {
            (elements.iter().zip(next).enumerate()).all(|(index, (previous, next))| {
                compare_types(&format_args!("{path}.{index}"), previous, next, visit)
            })
        }
        _ => previous == next || visit(path, previous, next),
    }
}

struct Fields<'a>(&'a [Field]);

impl fmt::Display for Fields<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("{")?;
        for (index, Field { name, value_type }) in self.0.iter().enumerate() {
            let separator = if index == 0 { "" } else { "," };
            write!(formatter, "{separator}{name}:{value_type}")?;
        }
        formatter.write_str("}")
    }
}

fn write_list(
    formatter: &mut fmt::Formatter<'_>,
    kind: &str,
    items: &[impl fmt::Display],
) -> fmt::Result {
    write!(formatter, "{kind}(")?;
    for (index, item) in items.iter().enumerate() {
        let separator = if index == 0 { "" } else { "," };
        write!(formatter, "{separator}{item}")?;
    }
    formatter.write_str(")")
}

impl fmt::Display for Variant {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.data_type {
            None => formatter.write_str(&self.name),
            Some(data_type) => write!(formatter, "{}:{data_type}", self.name),
        }
    }
}

/// The canonical signature. Fingerprints cover it, so it never changes for an existing type.
impl fmt::Display for Type {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = match self {
            Self::Option(inner) => return write!(formatter, "option({inner})"),
            Self::List(element) => return write!(formatter, "list({element})"),
            Self::Array { element, length } => {
                return write!(formatter, "array({element},{length})");
            }
            Self::Struct { fields, .. } => return Fields(fields).fmt(formatter),
            Self::Enum { variants, .. } => return write_list(formatter, "enum", variants),
            Self::Tuple(elements) => return write_list(formatter, "tuple", elements),
            Self::Unit => "unit",
            Self::Bool => "bool",
            Self::U8 => "u8",
            Self::U16 => "u16",
            Self::U32 => "u32",
            Self::U64 => "u64",
            Self::U128 => "u128",
            Self::I8 => "i8",
            Self::I16 => "i16",
            Self::I32 => "i32",
            Self::I64 => "i64",
            Self::I128 => "i128",
            Self::String => "string",
            Self::Name => "name",
        };
        formatter.write_str(name)
    }
}
