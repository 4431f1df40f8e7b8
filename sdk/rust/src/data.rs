//! The Borsh encoding of arguments, return values, events and rows.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use crate::abi::{FieldDefault, Type};

/// Covers a typical key or value without reallocation.
pub(crate) const INITIAL_BUFFER_BYTES: usize = 128;

/// A type with a Borsh encoding and an ABI description. Implement it with `#[derive(Data)]`.
pub trait Data: Sized {
    /// The description in the ABI.
    const TYPE: Type;

    /// The `#[data(default)]` attribute of each field of a struct.
    #[doc(hidden)]
    const FIELD_DEFAULTS: &'static [FieldDefault] = &[];

    /// Whether decoding a value or selecting its fields can run the contract's own code: an
    /// implementation of this trait that is not derived, or one of `Deref`.
    #[doc(hidden)]
    const HAS_CONTRACT_CODE: bool = true;

    /// Appends the encoding to `output`.
    fn encode(&self, output: &mut Vec<u8>);

    /// Decodes a value from the start of `input` and advances `input` past it.
    fn decode(input: &mut &[u8]) -> Option<Self>;

    /// Returns the encoding.
    #[inline]
    fn to_bytes(&self) -> Vec<u8> {
        let mut output = Vec::with_capacity(INITIAL_BUFFER_BYTES);
        self.encode(&mut output);
        output
    }

    /// Decodes a value that occupies all of `bytes`.
    #[inline]
    fn from_bytes(mut bytes: &[u8]) -> Option<Self> {
        Self::decode(&mut bytes).filter(|_| bytes.is_empty())
    }

    /// Like [`from_bytes`](Self::from_bytes), for a stored row, which may end before any field
    /// that has a default.
    #[inline]
    fn from_row_bytes(bytes: &[u8]) -> Option<Self> {
        Self::from_bytes(bytes)
    }
}

macro_rules! implement_integers {
    ($($integer:ident)*) => {$(
        impl Data for $integer {
            const TYPE: Type = Type::Primitive(stringify!($integer));
            const HAS_CONTRACT_CODE: bool = false;

            #[inline]
            fn encode(&self, output: &mut Vec<u8>) {
                output.extend_from_slice(&self.to_le_bytes());
            }

            #[inline]
            fn decode(input: &mut &[u8]) -> Option<Self> {
                let (bytes, rest) = input.split_first_chunk()?;
                *input = rest;
                Some(Self::from_le_bytes(*bytes))
            }
        }
    )*};
}

implement_integers!(u8 u16 u32 u64 u128 i8 i16 i32 i64 i128);

impl Data for () {
    const TYPE: Type = Type::Primitive("unit");
    const HAS_CONTRACT_CODE: bool = false;

    fn encode(&self, _output: &mut Vec<u8>) {}

    fn decode(_input: &mut &[u8]) -> Option<Self> {
        Some(())
    }
}

impl Data for bool {
    const TYPE: Type = Type::Primitive("bool");
    const HAS_CONTRACT_CODE: bool = false;

    fn encode(&self, output: &mut Vec<u8>) {
        output.push(u8::from(*self));
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        u8::decode(input)
            .filter(|tag| *tag <= 1)
            .map(|tag| tag == 1)
    }
}

fn encode_length(length: usize, output: &mut Vec<u8>) {
    // A contract's memory has 32-bit addresses, so the cast is exact.
    (length as u32).encode(output);
}

impl Data for String {
    const TYPE: Type = Type::Primitive("string");
    const HAS_CONTRACT_CODE: bool = false;

    fn encode(&self, output: &mut Vec<u8>) {
        encode_length(self.len(), output);
        output.extend_from_slice(self.as_bytes());
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let length = u32::decode(input)? as usize;
        str::from_utf8(input.split_off(..length)?)
            .ok()
            .map(String::from)
    }
}

impl<T: Data> Data for Option<T> {
    const TYPE: Type = Type::Option(&T::TYPE);
    const HAS_CONTRACT_CODE: bool = T::HAS_CONTRACT_CODE;

    fn encode(&self, output: &mut Vec<u8>) {
        self.is_some().encode(output);
        if let Some(value) = self {
            value.encode(output);
        }
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        Some(if bool::decode(input)? {
            Some(T::decode(input)?)
        } else {
            None
        })
    }
}

impl<T: Data> Data for Vec<T> {
    const TYPE: Type = Type::List(&T::TYPE);
    const HAS_CONTRACT_CODE: bool = T::HAS_CONTRACT_CODE;

    fn encode(&self, output: &mut Vec<u8>) {
        encode_length(self.len(), output);
        self.iter().for_each(|element| element.encode(output));
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        (0..u32::decode(input)?).map(|_| T::decode(input)).collect()
    }
}

impl<T: Data, const LENGTH: usize> Data for [T; LENGTH] {
    const TYPE: Type = Type::Array(&T::TYPE, LENGTH);
    const HAS_CONTRACT_CODE: bool = T::HAS_CONTRACT_CODE;

    fn encode(&self, output: &mut Vec<u8>) {
        self.iter().for_each(|element| element.encode(output));
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let elements: Option<Vec<T>> = (0..LENGTH).map(|_| T::decode(input)).collect();
        elements?.try_into().ok()
    }
}

macro_rules! implement_tuple {
    ($($element:ident $index:tt),*) => {
        impl<$($element: Data),*> Data for ($($element,)*) {
            const TYPE: Type = Type::Tuple(&[$($element::TYPE),*]);
            const HAS_CONTRACT_CODE: bool = $($element::HAS_CONTRACT_CODE)||*;

            fn encode(&self, output: &mut Vec<u8>) {
                $(self.$index.encode(output);)*
            }

            fn decode(input: &mut &[u8]) -> Option<Self> {
                Some(($($element::decode(input)?,)*))
            }
        }
    };
}

implement_tuple!(A 0, B 1);
implement_tuple!(A 0, B 1, C 2);
implement_tuple!(A 0, B 1, C 2, D 3);
implement_tuple!(A 0, B 1, C 2, D 3, E 4);
implement_tuple!(A 0, B 1, C 2, D 3, E 4, F 5);
implement_tuple!(A 0, B 1, C 2, D 3, E 4, F 5, G 6);
implement_tuple!(A 0, B 1, C 2, D 3, E 4, F 5, G 6, H 7);

/// A list of pairs. Decoding accepts any order and refuses a repeated key.
impl<K: Data + Ord, V: Data> Data for BTreeMap<K, V> {
    const TYPE: Type = Type::Map(&<(K, V)>::TYPE);
    const HAS_CONTRACT_CODE: bool = <(K, V)>::HAS_CONTRACT_CODE;

    fn encode(&self, output: &mut Vec<u8>) {
        encode_length(self.len(), output);
        for (key, value) in self {
            key.encode(output);
            value.encode(output);
        }
    }

    fn decode(input: &mut &[u8]) -> Option<Self> {
        let mut map = Self::new();
        for _ in 0..u32::decode(input)? {
            if map.insert(K::decode(input)?, V::decode(input)?).is_some() {
                return None;
            }
        }
        Some(map)
    }
}
