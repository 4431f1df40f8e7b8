//! Random values of ABI types, on which two versions of an index's function are compared.

use meterchain_abi::Type;
use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::{Value, json};

const MAX_TEXT_LENGTH: usize = 12;
/// With a mean length of 1, nested lists stay small.
const MAX_LIST_LENGTH: usize = 2;

/// Returns the JSON form of a value of `value_type`.
pub(super) fn generate_value(value_type: &Type, rng: &mut StdRng) -> Value {
    match value_type {
        Type::Unit => Value::Null,
        Type::Bool => rng.random::<bool>().into(),
        Type::U8 => generate_integer(u8::BITS, false, rng),
        Type::U16 => generate_integer(u16::BITS, false, rng),
        Type::U32 => generate_integer(u32::BITS, false, rng),
        Type::U64 => generate_integer(u64::BITS, false, rng),
        Type::U128 => generate_integer(u128::BITS, false, rng),
        Type::I8 => generate_integer(i8::BITS, true, rng),
        Type::I16 => generate_integer(i16::BITS, true, rng),
        Type::I32 => generate_integer(i32::BITS, true, rng),
        Type::I64 => generate_integer(i64::BITS, true, rng),
        Type::I128 => generate_integer(i128::BITS, true, rng),
        Type::String => generate_text(' '..='~', rng),
        Type::Name => generate_text('a'..='z', rng),
        Type::Option(inner) if rng.random() => generate_value(inner, rng),
        Type::Option(_) => Value::Null,
        Type::List(element) => generate_list(element, rng.random_range(0..=MAX_LIST_LENGTH), rng),
        Type::Array { element, length } => generate_list(element, *length, rng),
        Type::Struct { fields, .. } => (fields.iter())
            .map(|field| (field.name.clone(), generate_value(&field.value_type, rng)))
            .collect(),
        Type::Tuple(elements) => (elements.iter())
            .map(|element| generate_value(element, rng))
            .collect(),
        Type::Enum { variants, .. } => {
            let variant = &variants[rng.random_range(0..variants.len())];
            match &variant.data_type {
                Some(data_type) => json!({ &variant.name: generate_value(data_type, rng) }),
                None => json!(variant.name),
            }
        }
    }
}

/// Small and large magnitudes are about equally likely.
fn generate_integer(bit_count: u32, is_signed: bool, rng: &mut StdRng) -> Value {
    let used_bit_count = rng.random_range(1..=bit_count - u32::from(is_signed));
    let magnitude = rng.random::<u128>() >> (u128::BITS - used_bit_count);
    match is_signed && rng.random() {
        true => (-magnitude.cast_signed()).to_string().into(),
        false => magnitude.to_string().into(),
    }
}

fn generate_text(characters: std::ops::RangeInclusive<char>, rng: &mut StdRng) -> Value {
    let length = rng.random_range(1..=MAX_TEXT_LENGTH);
    String::from_iter((0..length).map(|_| rng.random_range(characters.clone()))).into()
}

fn generate_list(element: &Type, length: usize, rng: &mut StdRng) -> Value {
    match element {
        Type::U8 => hex::encode(Vec::from_iter((0..length).map(|_| rng.random::<u8>()))).into(),
        _ => (0..length).map(|_| generate_value(element, rng)).collect(),
    }
}
