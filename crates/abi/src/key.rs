//! The order-preserving encoding of row keys: the table name, a zero byte, then each part.
//!
//! Integers are big-endian with the sign bit inverted, and text ends with a zero byte. So byte
//! order equals value order, and a prefix of the parts is a prefix of the bytes. In a hashed table,
//! a digest precedes each string and replaces its order.

use meterchain_types::Hash;
use serde_json::Value;

use crate::decode::{Decoder, check_consumed, convert_error, decode_to_json, take_bytes};
use crate::encode::encode_value;
use crate::{AbiError, Table, Type};

pub(crate) const DIGEST_BYTES: usize = 8;
const SIGN_BIT: u8 = 0x80;
/// In a string, the bytes 0 and 1 become this byte and their value plus 1.
const ESCAPE: u8 = 1;

impl Table {
    /// Encodes a whole key: an array of its parts, or the part itself if there is only one.
    pub fn encode_key(&self, key: &Value) -> Result<Vec<u8>, AbiError> {
        let parts = key
            .as_array()
            .map_or(std::slice::from_ref(key), Vec::as_slice);
        if parts.len() != self.key.len() {
            return Err(self.describe_part_count(parts));
        }
        self.encode_key_prefix(parts)
    }

    /// Encodes the prefix shared by all keys whose leading parts are `parts`.
    pub fn encode_key_prefix(&self, parts: &[Value]) -> Result<Vec<u8>, AbiError> {
        if parts.len() > self.key.len() {
            return Err(self.describe_part_count(parts));
        }
        let mut output = [self.name.as_bytes(), &[0]].concat();
        for (index, (part_type, part)) in self.key.iter().zip(parts).enumerate() {
            let start = output.len();
            encode_value(part_type, part, &mut output)
                .map_err(|error| error.prepend_path(&format!("key[{index}]")))?;
            if let Some(layout) = part_type.get_integer_layout() {
                output[start..].reverse();
                if layout.is_signed {
                    output[start] ^= SIGN_BIT;
                }
            } else if let (Type::Name | Type::String, Some(text)) = (part_type, part.as_str()) {
                // The terminator replaces the length prefix.
                output.truncate(start);
                for byte in text.bytes() {
                    match byte {
                        0..=ESCAPE => output.extend([ESCAPE, byte + 1]),
                        _ => output.push(byte),
                    }
                }
                output.push(0);
                if self.has_digest(part_type) {
                    let digest = Hash::of_bytes(&output).0;
                    output.splice(start..start, digest[..DIGEST_BYTES].iter().copied());
                }
            }
        }
        Ok(output)
    }

    /// Parses key parts: a JSON array, which a string with a comma needs, or comma-separated text.
    pub fn parse_key_parts(&self, text: &str) -> Vec<Value> {
        match serde_json::from_str(text) {
            Ok(crate::ExactJson(Value::Array(parts))) => parts,
            _ => self.convert_key_parts(text.split_terminator(',')),
        }
    }

    /// Converts the text of each key part to its JSON value.
    pub fn convert_key_parts<'a>(&self, parts: impl IntoIterator<Item = &'a str>) -> Vec<Value> {
        let convert_part =
            |(index, part): (usize, &str)| match (self.key.get(index), part.trim().parse()) {
                (Some(Type::String), _) => part.into(),
                (Some(Type::Bool), Ok(flag)) => Value::Bool(flag),
                _ => part.trim().into(),
            };
        parts.into_iter().enumerate().map(convert_part).collect()
    }

    /// Decodes a whole key to an array of its parts, or to the part itself if there is only one.
    pub fn decode_key(&self, row_key: &[u8]) -> Result<Value, AbiError> {
        let key = self.decode_parts(row_key, self.is_hashed)?;
        if self.is_hashed && self.encode_key(&key)? != row_key {
            return Err(convert_error("a string key has a wrong digest"));
        }
        Ok(key)
    }

    /// Returns the stored key of the row that has `ordered_key` in a table that is not hashed.
    pub fn convert_ordered_key(&self, ordered_key: Vec<u8>) -> Result<Vec<u8>, AbiError> {
        match self.is_hashed {
            true => self.encode_key(&self.decode_parts(&ordered_key, false)?),
            false => Ok(ordered_key),
        }
    }

    /// Returns whether a digest precedes each string in a stored key.
    pub fn is_hashed(&self) -> bool {
        self.is_hashed
    }

    fn has_digest(&self, part_type: &Type) -> bool {
        self.is_hashed && *part_type == Type::String
    }

    fn decode_parts(&self, mut key: &[u8], has_digests: bool) -> Result<Value, AbiError> {
        let table_name = take_terminated_text(&mut key)?;
        if table_name != self.name {
            return Err(AbiError::InvalidBytes(format!(
                "expected a key of table `{}`, got one of `{table_name}`",
                self.name
            )));
        }
        let mut parts = self
            .key
            .iter()
            .map(|part_type| {
                if has_digests && self.has_digest(part_type) {
                    take_bytes(&mut key, DIGEST_BYTES)?;
                }
                decode_part(part_type, &mut key)
            })
            .collect::<Result<Vec<_>, _>>()?;
        check_consumed(key)?;
        Ok(if parts.len() == 1 {
            parts.remove(0)
        } else {
            Value::Array(parts)
        })
    }

    /// Decodes the value of a row, with the default of each field that it lacks.
    pub fn decode_value(&self, value: &[u8]) -> Result<Value, AbiError> {
        decode_to_json(&self.value, &self.append_defaults(value)?)
    }

    /// Appends [`Self::decode_value`] to `output` as JSON text, or leaves it unchanged on failure.
    pub fn write_value(&self, value: &[u8], output: &mut Vec<u8>) -> Result<(), AbiError> {
        let decode = |decoder: &mut Decoder<'_>| decoder.decode_value(&self.value);
        Decoder::decode_exactly(&self.append_defaults(value)?, output, decode)
    }

    fn describe_part_count(&self, parts: &[Value]) -> AbiError {
        AbiError::from_mismatch(format!("{} part(s)", self.key.len()), &parts.len())
            .prepend_path("key")
    }
}

fn decode_part(part_type: &Type, key: &mut &[u8]) -> Result<Value, AbiError> {
    if let Some(layout) = part_type.get_integer_layout() {
        let mut bytes = take_bytes(key, layout.byte_count)?.to_vec();
        if layout.is_signed {
            bytes[0] ^= SIGN_BIT;
        }
        bytes.reverse();
        return decode_to_json(part_type, &bytes);
    }
    match part_type {
        Type::Name => Ok(take_terminated_text(key)?.into()),
        Type::String => Ok(unescape_text(take_terminated_text(key)?)?.into()),
        Type::Array { length, .. } => decode_to_json(part_type, take_bytes(key, *length)?),
        _ => decode_to_json(part_type, take_bytes(key, 1)?),
    }
}

fn unescape_text(text: &str) -> Result<String, AbiError> {
    let mut characters = text.chars();
    let mut output = String::new();
    while let Some(character) = characters.next() {
        output.push(match character == char::from(ESCAPE) {
            false => character,
            true => match characters.next() {
                Some('\x01') => '\0',
                Some('\x02') => '\x01',
                _ => return Err(convert_error("a string key has an invalid escape")),
            },
        });
    }
    Ok(output)
}

fn take_terminated_text<'a>(key: &mut &'a [u8]) -> Result<&'a str, AbiError> {
    let text = std::ffi::CStr::from_bytes_until_nul(key).map_err(convert_error)?;
    *key = &key[text.count_bytes() + 1..];
    text.to_str().map_err(convert_error)
}
