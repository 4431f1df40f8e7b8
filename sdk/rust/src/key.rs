//! The order-preserving encoding of row keys.

use alloc::string::String;
use alloc::vec::Vec;

use crate::abi::{KEY_DIGEST_BYTES, Type, count_zero_bytes};
use crate::data::INITIAL_BUFFER_BYTES;
use crate::{Data, Name};

/// One part of a key: an integer, a `bool`, a [`Name`], a `String` or a byte array.
///
/// The byte order of the encodings equals the order of the values. Clients encode a key by its
/// [`Data::TYPE`], so a type that wraps one of these must forward both methods to it.
pub trait KeyPart: Data {
    /// Whether the contract defines this type, and so can change its encoding.
    #[doc(hidden)]
    const IS_CONTRACT_TYPE: bool = true;

    /// Appends the order-preserving encoding to `output`.
    fn encode_part(&self, output: &mut Vec<u8>) {
        const { check_data_encoding(Self::TYPE) };
        self.encode(output);
    }

    /// Decodes a part from the start of `input` and advances `input` past it.
    fn decode_part(input: &mut &[u8]) -> Option<Self> {
        const { check_data_encoding(Self::TYPE) };
        Self::decode(input)
    }
}

/// Fails unless the [`Data`] encoding of `part_type` is also its encoding in a key.
const fn check_data_encoding(part_type: Type) {
    if let Type::Primitive(name) = part_type {
        assert!(
            matches!(name.as_bytes(), b"bool" | b"u8"),
            "a `KeyPart` that wraps an integer, a `Name` or a `String` must forward `encode_part` and `decode_part` to it"
        );
    }
}

impl KeyPart for bool {
    const IS_CONTRACT_TYPE: bool = false;
}

impl<const LENGTH: usize> KeyPart for [u8; LENGTH] {
    const IS_CONTRACT_TYPE: bool = false;
}

macro_rules! implement_integers {
    ($($integer:ty)*) => {$(
        // XOR with `MIN` inverts the sign bit of a signed integer and leaves an unsigned one as is.
        impl KeyPart for $integer {
            const IS_CONTRACT_TYPE: bool = false;

            #[inline]
            fn encode_part(&self, output: &mut Vec<u8>) {
                output.extend_from_slice(&(self ^ Self::MIN).to_be_bytes());
            }

            #[inline]
            fn decode_part(input: &mut &[u8]) -> Option<Self> {
                Some(Self::decode(input)?.swap_bytes() ^ Self::MIN)
            }
        }
    )*};
}

implement_integers!(u8 u16 u32 u64 u128 i8 i16 i32 i64 i128);

impl KeyPart for Name {
    const IS_CONTRACT_TYPE: bool = false;

    #[inline]
    fn encode_part(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(self.as_str().as_bytes());
        output.push(0);
    }

    fn decode_part(input: &mut &[u8]) -> Option<Self> {
        let length = input.iter().position(|byte| *byte == 0)?;
        Self::parse(&input.split_off(..=length)?[..length])
    }
}

/// The bytes 0 and 1 become `1, 1` and `1, 2`, so that a zero byte can end the part.
impl KeyPart for String {
    const IS_CONTRACT_TYPE: bool = false;

    fn encode_part(&self, output: &mut Vec<u8>) {
        for byte in self.bytes() {
            match byte {
                0 | 1 => output.extend_from_slice(&[1, byte + 1]),
                _ => output.push(byte),
            }
        }
        output.push(0);
    }

    fn decode_part(input: &mut &[u8]) -> Option<Self> {
        let mut bytes = Vec::new();
        loop {
            bytes.push(match u8::decode(input)? {
                0 => return Self::from_utf8(bytes).ok(),
                1 => u8::decode(input).filter(|byte| matches!(byte, 1 | 2))? - 1,
                byte => byte,
            });
        }
    }
}

/// The key of a table: a [`KeyPart`], a tuple of two to four parts, or `()` for a single row.
pub trait Key: Sized {
    /// The types of the parts.
    const PART_TYPES: &'static [Type];

    /// Whether the contract defines this type or that of a part.
    #[doc(hidden)]
    const HAS_CONTRACT_TYPE: bool = true;

    /// Appends the encodings of the parts to `output`.
    fn encode_key(&self, output: &mut Vec<u8>);

    /// Decodes the parts from the start of `input` and advances `input` past them.
    fn decode_key(input: &mut &[u8]) -> Option<Self>;
}

impl<A: KeyPart> Key for A {
    const PART_TYPES: &'static [Type] = &[A::TYPE];
    const HAS_CONTRACT_TYPE: bool = A::IS_CONTRACT_TYPE;

    #[inline]
    fn encode_key(&self, output: &mut Vec<u8>) {
        self.encode_part(output);
    }

    fn decode_key(input: &mut &[u8]) -> Option<Self> {
        Self::decode_part(input)
    }
}

macro_rules! implement_tuple {
    ($($part:ident $index:tt),*) => {
        #[allow(unused_variables, reason = "the empty tuple has no parts")]
        impl<$($part: KeyPart),*> Key for ($($part,)*) {
            const PART_TYPES: &'static [Type] = &[$($part::TYPE),*];
            const HAS_CONTRACT_TYPE: bool = false $(|| $part::IS_CONTRACT_TYPE)*;

            #[inline]
            fn encode_key(&self, output: &mut Vec<u8>) {
                $(self.$index.encode_part(output);)*
            }

            fn decode_key(input: &mut &[u8]) -> Option<Self> {
                Some(($($part::decode_part(input)?,)*))
            }
        }
    };
}

implement_tuple!();
implement_tuple!(A 0, B 1);
implement_tuple!(A 0, B 1, C 2);
implement_tuple!(A 0, B 1, C 2, D 3);

/// The leading parts of the key `K`.
pub trait KeyPrefix<K>: Key {}

impl<A: KeyPart, B> KeyPrefix<(A, B)> for A {}
impl<A: KeyPart, B, C> KeyPrefix<(A, B, C)> for A {}
impl<A: KeyPart, B, C, D> KeyPrefix<(A, B, C, D)> for A {}
impl<A: KeyPart, B: KeyPart, C> KeyPrefix<(A, B, C)> for (A, B) {}
impl<A: KeyPart, B: KeyPart, C, D> KeyPrefix<(A, B, C, D)> for (A, B) {}
impl<A: KeyPart, B: KeyPart, C: KeyPart, D> KeyPrefix<(A, B, C, D)> for (A, B, C) {}

/// Returns the stored key, or the prefix of the stored keys, for `key` in the table `table_name`.
#[inline]
pub(crate) fn encode_row_key(table_name: &str, key: &impl Key) -> Vec<u8> {
    let mut row_key = Vec::with_capacity(INITIAL_BUFFER_BYTES);
    row_key.extend_from_slice(table_name.as_bytes());
    row_key.push(0);
    key.encode_key(&mut row_key);
    row_key
}

/// Returns `row_key`, which has the `part_types`, with a digest before each string. The digest
/// covers the key up to the end of that string.
///
/// An access pays for the depth of its key in the state's tree, where each key that shares a longer
/// prefix with it can add a level. With the digest, each level takes twice as many attempts.
pub(crate) fn insert_digests(row_key: &[u8], part_types: &[Type]) -> Vec<u8> {
    let find_text_end = |bytes: &[u8]| bytes.iter().take_while(|byte| **byte != 0).count() + 1;
    let (name, mut parts) = row_key.split_at(find_text_end(row_key));
    let mut output = name.to_vec();
    for part_type in part_types {
        let part;
        (part, parts) = parts.split_at(match part_type {
            Type::Primitive("string" | "name") => find_text_end(parts),
            _ => count_zero_bytes(*part_type),
        });
        let start = output.len();
        output.extend_from_slice(part);
        if part_type.is_string() {
            let digest = crate::compute_sha256(&output);
            output.truncate(start);
            output.extend_from_slice(&digest[..KEY_DIGEST_BYTES]);
            output.extend_from_slice(part);
        }
    }
    output
}

/// Decodes a key that occupies all of `parts`.
pub(crate) fn decode_whole_key<K: Key>(mut parts: &[u8]) -> Option<K> {
    K::decode_key(&mut parts).filter(|_| parts.is_empty())
}
