//! Conversion from JSON to Borsh.

use meterchain_types::Name;
use serde_json::Value;

use crate::schema::IntegerLayout;
use crate::{AbiError, Field, Type, Variant};

pub(crate) fn encode_value(
    value_type: &Type,
    value: &Value,
    output: &mut Vec<u8>,
) -> Result<(), AbiError> {
    let mismatch = |expected: &str| AbiError::from_mismatch(expected, value);
    if let Some(layout) = value_type.get_integer_layout() {
        return encode_integer(layout, value, output);
    }
    match value_type {
        Type::Bool => output.push(
            value
                .as_bool()
                .ok_or_else(|| mismatch("true or false"))?
                .into(),
        ),
        Type::Name => {
            let name: Name = value
                .as_str()
                .and_then(|text| text.parse().ok())
                .ok_or_else(|| {
                    mismatch("a name of 1 to 32 characters from a-z, 0-9, '_', '-' and '.'")
                })?;
            output.push(name.as_bytes().len() as u8);
            output.extend_from_slice(name.as_bytes());
        }
        Type::String => {
            let text = value.as_str().ok_or_else(|| mismatch("a string"))?;
            encode_length(text.len(), output)?;
            output.extend_from_slice(text.as_bytes());
        }
        Type::Option(inner) => {
            output.push((!value.is_null()).into());
            if !value.is_null() {
                encode_value(inner, value, output)?;
            }
        }
        Type::List(element) => encode_sequence(element, None, value, output)?,
        Type::Array { element, length } => encode_sequence(element, Some(*length), value, output)?,
        Type::Struct { fields, .. } => encode_fields(fields, value, output)?,
        Type::Enum { variants, .. } => encode_variant(variants, value, output)?,
        Type::Tuple(elements) => {
            let items = value
                .as_array()
                .filter(|items| items.len() == elements.len());
            let items = items
                .ok_or_else(|| mismatch(&format!("an array of {} elements", elements.len())))?;
            encode_items(elements.iter().zip(items), output)?;
        }
        _ => value.as_null().ok_or_else(|| mismatch("null"))?,
    }
    Ok(())
}

/// Encodes an object. An omitted option is `null`, and `null` stands for an object without fields.
pub(crate) fn encode_fields(
    fields: &[Field],
    value: &Value,
    output: &mut Vec<u8>,
) -> Result<(), AbiError> {
    if fields.is_empty() && value.is_null() {
        return Ok(());
    }
    let describe_object = || {
        let names: Vec<&str> = fields.iter().map(|field| field.name.as_str()).collect();
        format!("an object with the fields {{{}}}", names.join(", "))
    };
    let object = value
        .as_object()
        .ok_or_else(|| AbiError::from_mismatch(describe_object(), value))?;
    if let Some(key) = object
        .keys()
        .find(|key| fields.iter().all(|field| field.name != **key))
    {
        return Err(AbiError::from_mismatch(
            describe_object(),
            &format!("the field {key:?}"),
        ));
    }
    fields.iter().try_for_each(|field| {
        encode_value(&field.value_type, &value[&field.name], output)
            .map_err(|error| error.prepend_path(&format!(".{}", field.name)))
    })
}

fn encode_variant(
    variants: &[Variant],
    value: &Value,
    output: &mut Vec<u8>,
) -> Result<(), AbiError> {
    let object = value.as_object().filter(|object| object.len() == 1);
    for (tag, Variant { name, data_type }) in (0..=u8::MAX).zip(variants) {
        match (data_type, object.and_then(|object| object.get(name))) {
            (None, _) if value == name => {
                output.push(tag);
                return Ok(());
            }
            (Some(data_type), Some(data)) => {
                output.push(tag);
                return encode_value(data_type, data, output)
                    .map_err(|error| error.prepend_path(&format!(".{name}")));
            }
            _ => {}
        }
    }
    let forms = Vec::from_iter(variants.iter().map(
        |Variant { name, data_type }| match data_type {
            None => name.clone(),
            Some(_) => format!("{{{name}: ...}}"),
        },
    ));
    Err(AbiError::from_mismatch(
        format!("one of {}", forms.join(", ")),
        value,
    ))
}

fn encode_integer(
    layout: IntegerLayout,
    value: &Value,
    output: &mut Vec<u8>,
) -> Result<(), AbiError> {
    let unused_bit_count = 128 - 8 * layout.byte_count;
    let bytes = if layout.is_signed {
        let (minimum, maximum) = (i128::MIN >> unused_bit_count, i128::MAX >> unused_bit_count);
        let number = value.as_number().and_then(|number| number.as_i128());
        number
            .or_else(|| value.as_str()?.parse().ok())
            .filter(|number| (minimum..=maximum).contains(number))
            .ok_or_else(|| {
                AbiError::from_mismatch(format!("an integer from {minimum} to {maximum}"), value)
            })?
            .to_le_bytes()
    } else {
        let maximum = u128::MAX >> unused_bit_count;
        let number = value.as_number().and_then(|number| number.as_u128());
        number
            .or_else(|| value.as_str()?.parse().ok())
            .filter(|number| *number <= maximum)
            .ok_or_else(|| {
                AbiError::from_mismatch(format!("an integer from 0 to {maximum}"), value)
            })?
            .to_le_bytes()
    };
    output.extend_from_slice(&bytes[..layout.byte_count]);
    Ok(())
}

fn encode_sequence(
    element: &Type,
    fixed_length: Option<usize>,
    value: &Value,
    output: &mut Vec<u8>,
) -> Result<(), AbiError> {
    let start_sequence = |length: usize, output: &mut Vec<u8>| match fixed_length {
        None => encode_length(length, output),
        Some(expected) if expected == length => Ok(()),
        Some(expected) => Err(AbiError::from_mismatch(
            format!("{expected} elements"),
            &length,
        )),
    };
    if *element == Type::U8 && !value.is_array() {
        let bytes = value.as_str().and_then(|text| hex::decode(text).ok());
        let bytes = bytes.ok_or_else(|| AbiError::from_mismatch("a hex string", value))?;
        start_sequence(bytes.len(), output)?;
        output.extend_from_slice(&bytes);
        return Ok(());
    }
    let items = value
        .as_array()
        .ok_or_else(|| AbiError::from_mismatch("an array", value))?;
    start_sequence(items.len(), output)?;
    encode_items(std::iter::repeat(element).zip(items), output)
}

fn encode_items<'a>(
    items: impl Iterator<Item = (&'a Type, &'a Value)>,
    output: &mut Vec<u8>,
) -> Result<(), AbiError> {
    items.enumerate().try_for_each(|(index, (element, item))| {
        encode_value(element, item, output)
            .map_err(|error| error.prepend_path(&format!("[{index}]")))
    })
}

fn encode_length(length: usize, output: &mut Vec<u8>) -> Result<(), AbiError> {
    let prefix = u32::try_from(length)
        .map_err(|_| AbiError::from_mismatch("a length below 2^32", &length))?;
    output.extend_from_slice(&prefix.to_le_bytes());
    Ok(())
}
