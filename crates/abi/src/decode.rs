//! Conversion from Borsh to JSON text, without an intermediate tree.

use serde_json::Value;

use crate::schema::IntegerLayout;
use crate::{AbiError, Field, Type, Variant};

/// Field names repeat for each list element, so the output is bounded relative to the input.
const MAX_OUTPUT_BYTES_PER_INPUT_BYTE: usize = 128;
const OUTPUT_ALLOWANCE_BYTES: usize = 4096;

/// Reads Borsh from `input` and appends JSON to `output`.
pub(crate) struct Decoder<'a> {
    input: &'a [u8],
    output: &'a mut Vec<u8>,
    max_output_length: usize,
}

impl<'a> Decoder<'a> {
    /// Runs `decode`, which must consume all of `input`. On failure, `output` is unchanged.
    pub fn decode_exactly(
        input: &'a [u8],
        output: &'a mut Vec<u8>,
        decode: impl FnOnce(&mut Self) -> Result<(), AbiError>,
    ) -> Result<(), AbiError> {
        let start = output.len();
        let max_output_length =
            start + OUTPUT_ALLOWANCE_BYTES + input.len() * MAX_OUTPUT_BYTES_PER_INPUT_BYTE;
        let mut decoder = Self {
            input,
            output,
            max_output_length,
        };
        decode(&mut decoder)
            .and_then(|()| check_consumed(decoder.input))
            .inspect_err(|_| decoder.output.truncate(start))
    }

    /// Returns whether all input has been read.
    pub fn is_at_end(&self) -> bool {
        self.input.is_empty()
    }

    pub fn decode_value(&mut self, value_type: &Type) -> Result<(), AbiError> {
        if self.output.len() > self.max_output_length {
            return Err(AbiError::InvalidBytes(format!(
                "the JSON form exceeds {MAX_OUTPUT_BYTES_PER_INPUT_BYTE} bytes per input byte"
            )));
        }
        if let Some(layout) = value_type.get_integer_layout() {
            return self.decode_integer(layout);
        }
        match value_type {
            Type::Bool => {
                let text = if self.read_tag(2)? == 1 {
                    "true"
                } else {
                    "false"
                };
                self.output.extend_from_slice(text.as_bytes());
            }
            Type::String | Type::Name => {
                let text = self.read_text(value_type)?;
                serde_json::to_writer(&mut *self.output, text).map_err(convert_error)?;
            }
            Type::Option(inner) if self.read_tag(2)? == 1 => self.decode_value(inner)?,
            Type::List(element) => {
                let length = self.read_length()?;
                self.decode_sequence(element, length)?;
            }
            Type::Array { element, length } => self.decode_sequence(element, *length)?,
            Type::Struct { fields, .. } => self.decode_fields(fields)?,
            Type::Enum { variants, .. } => {
                let Variant { name, data_type } = &variants[self.read_tag(variants.len())?];
                if let Some(data_type) = data_type {
                    self.decode_object([(name, data_type)])?;
                } else {
                    self.write_unescaped(name);
                }
            }
            Type::Tuple(elements) => self.decode_array(elements)?,
            // A unit, or an option without a value.
            _ => self.output.extend_from_slice(b"null"),
        }
        Ok(())
    }

    /// Checks a value like [`Self::decode_value`], without output.
    pub fn skip_value(&mut self, value_type: &Type) -> Result<(), AbiError> {
        if let Some(layout) = value_type.get_integer_layout() {
            return take_bytes(&mut self.input, layout.byte_count).map(drop);
        }
        match value_type {
            Type::Bool => self.read_tag(2).map(drop),
            Type::String | Type::Name => self.read_text(value_type).map(drop),
            Type::Option(inner) if self.read_tag(2)? == 1 => self.skip_value(inner),
            Type::List(element) => {
                let length = self.read_length()?;
                (0..length).try_for_each(|_| self.skip_value(element))
            }
            Type::Array { element, length } => {
                (0..*length).try_for_each(|_| self.skip_value(element))
            }
            Type::Struct { fields, .. } => {
                (fields.iter()).try_for_each(|field| self.skip_value(&field.value_type))
            }
            Type::Enum { variants, .. } => {
                let variant = &variants[self.read_tag(variants.len())?];
                (variant.data_type.iter()).try_for_each(|data_type| self.skip_value(data_type))
            }
            Type::Tuple(elements) => {
                (elements.iter()).try_for_each(|element| self.skip_value(element))
            }
            _ => Ok(()),
        }
    }

    /// Passes each value within options, lists and arrays to `visit`, as JSON without quotes or escapes.
    pub fn visit_scalars(
        &mut self,
        value_type: &Type,
        visit: &mut impl FnMut(&str),
    ) -> Result<(), AbiError> {
        let (element, count) = match value_type {
            Type::Option(inner) => (inner, self.read_tag(2)?),
            Type::List(element) if **element != Type::U8 => (element, self.read_length()?),
            Type::Array { element, length } if **element != Type::U8 => (element, *length),
            Type::String | Type::Name => return self.read_text(value_type).map(visit),
            _ => {
                self.output.clear();
                self.decode_value(value_type)?;
                let text = str::from_utf8(self.output).map_err(convert_error)?;
                visit(text.trim_matches('"'));
                return Ok(());
            }
        };
        (0..count).try_for_each(|_| self.visit_scalars(element, visit))
    }

    pub fn decode_fields(&mut self, fields: &[Field]) -> Result<(), AbiError> {
        self.decode_object(fields.iter().map(|field| (&field.name, &field.value_type)))
    }

    fn decode_object<'t>(
        &mut self,
        fields: impl IntoIterator<Item = (&'t String, &'t Type)>,
    ) -> Result<(), AbiError> {
        self.output.push(b'{');
        for (index, (name, value_type)) in fields.into_iter().enumerate() {
            if index > 0 {
                self.output.push(b',');
            }
            self.write_unescaped(name);
            self.output.push(b':');
            self.decode_value(value_type)?;
        }
        self.output.push(b'}');
        Ok(())
    }

    fn decode_sequence(&mut self, element: &Type, length: usize) -> Result<(), AbiError> {
        if *element == Type::U8 {
            let text = hex::encode(take_bytes(&mut self.input, length)?);
            self.write_unescaped(&text);
            return Ok(());
        }
        self.decode_array(std::iter::repeat_n(element, length))
    }

    pub fn decode_array<'t>(
        &mut self,
        elements: impl IntoIterator<Item = &'t Type>,
    ) -> Result<(), AbiError> {
        self.output.push(b'[');
        for (index, element) in elements.into_iter().enumerate() {
            if index > 0 {
                self.output.push(b',');
            }
            self.decode_value(element)?;
        }
        self.output.push(b']');
        Ok(())
    }

    fn decode_integer(&mut self, layout: IntegerLayout) -> Result<(), AbiError> {
        let bytes = take_bytes(&mut self.input, layout.byte_count)?;
        let is_negative = layout.is_signed && bytes[layout.byte_count - 1] >= 0x80;
        let mut extended = [if is_negative { 0xff } else { 0 }; 16];
        extended[..layout.byte_count].copy_from_slice(bytes);
        let mut buffer = itoa::Buffer::new();
        let digits = if is_negative {
            buffer.format(i128::from_le_bytes(extended))
        } else {
            buffer.format(u128::from_le_bytes(extended))
        };
        if layout.byte_count >= 8 {
            self.write_unescaped(digits);
        } else {
            self.output.extend_from_slice(digits.as_bytes());
        }
        Ok(())
    }

    /// Writes a JSON string whose `text` needs no escaping.
    fn write_unescaped(&mut self, text: &str) {
        self.output.push(b'"');
        self.output.extend_from_slice(text.as_bytes());
        self.output.push(b'"');
    }

    fn read_text(&mut self, value_type: &Type) -> Result<&'a str, AbiError> {
        let length = match value_type {
            Type::Name => usize::from(take_bytes(&mut self.input, 1)?[0]),
            _ => self.read_length()?,
        };
        str::from_utf8(take_bytes(&mut self.input, length)?).map_err(convert_error)
    }

    fn read_tag(&mut self, tag_count: usize) -> Result<usize, AbiError> {
        let tag = usize::from(take_bytes(&mut self.input, 1)?[0]);
        if tag >= tag_count {
            return Err(AbiError::InvalidBytes(format!(
                "expected a tag below {tag_count}, got {tag}"
            )));
        }
        Ok(tag)
    }

    fn read_length(&mut self) -> Result<usize, AbiError> {
        let bytes = take_bytes(&mut self.input, 4)?
            .try_into()
            .map_err(convert_error)?;
        usize::try_from(u32::from_le_bytes(bytes)).map_err(convert_error)
    }
}

pub(crate) fn take_bytes<'a>(
    input: &mut &'a [u8],
    byte_count: usize,
) -> Result<&'a [u8], AbiError> {
    input.split_off(..byte_count).ok_or_else(|| {
        AbiError::InvalidBytes(format!(
            "expected {byte_count} more bytes, got {}",
            input.len()
        ))
    })
}

pub(crate) fn check_consumed(input: &[u8]) -> Result<(), AbiError> {
    match input.len() {
        0 => Ok(()),
        length => Err(AbiError::InvalidBytes(format!("{length} trailing bytes"))),
    }
}

/// Parses the JSON text that `write` produces.
pub(crate) fn collect_json(
    write: impl FnOnce(&mut Vec<u8>) -> Result<(), AbiError>,
) -> Result<Value, AbiError> {
    let mut text = Vec::new();
    write(&mut text)?;
    serde_json::from_slice(&text).map_err(convert_error)
}

pub(crate) fn decode_to_json(value_type: &Type, bytes: &[u8]) -> Result<Value, AbiError> {
    collect_json(|output| {
        Decoder::decode_exactly(bytes, output, |decoder| decoder.decode_value(value_type))
    })
}

pub(crate) fn convert_error(error: impl ToString) -> AbiError {
    AbiError::InvalidBytes(error.to_string())
}
