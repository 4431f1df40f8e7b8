//! Describes a state key as a function of the transaction that accesses it.
//!
//! Most rows are keyed by the sender, or by a name or an integer in the arguments.

use meterchain_types::state_key::{ACCOUNT_PREFIX, ROW_PREFIX};
use meterchain_types::{Name, Transaction};
use smallvec::SmallVec;

/// A field follows at most this many names, which start the arguments,
const MAX_SKIPPED_NAMES: u8 = 2;
/// ... and then at most this many bytes.
const MAX_FIELD_OFFSET: u8 = 16;
/// No longer key has a pattern.
const MAX_KEY_BYTES: usize = 128;

pub(crate) type Key = SmallVec<[u8; 64]>;

/// The start of a field in the arguments.
#[derive(Clone, Copy, PartialEq, Eq)]
struct ArgumentOffset {
    name_count: u8,
    byte_count: u8,
}

impl ArgumentOffset {
    fn find_bytes(self, transaction: &Transaction) -> Option<&[u8]> {
        let skip_name = |bytes, _| Some(split_name(bytes)?.1);
        let bytes = (0..self.name_count).try_fold(&transaction.args[..], skip_name)?;
        bytes.get(self.byte_count.into()..)
    }
}

fn split_name(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&length, rest) = bytes.split_first()?;
    (rest.split_at_checked(length.into()))
        .filter(|(name, _)| (1..=Name::MAX_LENGTH).contains(&name.len()))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Field {
    /// The key is a constant.
    None,
    Sender,
    Name(ArgumentOffset),
    /// This many bytes, which the contract SDK reverses in a key.
    Integer(ArgumentOffset, u8),
    /// The first bytes of a longer identifier.
    Bytes(ArgumentOffset),
}

impl Field {
    const IDENTIFIER_BYTES: usize = 8;

    /// Returns whether a key often contains its value by chance.
    fn is_ambiguous(self) -> bool {
        matches!(self, Self::Integer(_, ..4))
    }

    /// Appends the field of `transaction` as a row's key has it, or else as a record's key has it.
    fn append_to(self, key: &mut Key, transaction: &Transaction) -> Option<()> {
        let name = match self {
            Self::None => return Some(()),
            Self::Sender => transaction.sender.as_bytes(),
            Self::Name(offset) => split_name(offset.find_bytes(transaction)?)?.0,
            Self::Integer(offset, width) => {
                let bytes = offset.find_bytes(transaction)?.get(..width.into())?;
                key.extend(bytes.iter().rev().copied());
                return Some(());
            }
            Self::Bytes(offset) => {
                let bytes = offset.find_bytes(transaction)?;
                key.extend_from_slice(bytes.get(..Self::IDENTIFIER_BYTES)?);
                return Some(());
            }
        };
        let is_row = key.first() == Some(&ROW_PREFIX);
        key.extend(u8::try_from(name.len()).ok().filter(|_| !is_row));
        key.extend_from_slice(name);
        Some(())
    }

    /// Returns the fields of `transaction` that a key can contain. A wider integer precedes a
    /// narrower one.
    fn list_candidates(transaction: &Transaction) -> Vec<Self> {
        // A fixed offset that lies behind a name holds only for names of one length.
        let offsets = (0..=MAX_SKIPPED_NAMES).rev().flat_map(|name_count| {
            (0..=MAX_FIELD_OFFSET).map(move |byte_count| ArgumentOffset {
                name_count,
                byte_count,
            })
        });
        let offsets = Vec::from_iter(offsets.filter(|offset| {
            (offset.find_bytes(transaction)).is_some_and(|bytes| !bytes.is_empty())
        }));
        let mut fields = vec![Self::Sender];
        fields.extend(offsets.iter().copied().map(Self::Name));
        for width in [16, 8, 4, 2, 1] {
            fields.extend(offsets.iter().map(|offset| Self::Integer(*offset, width)));
        }
        fields.extend(offsets.into_iter().map(Self::Bytes));
        fields
    }
}

/// A key that consists of a prefix, a field of the transaction and a suffix.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct KeyPattern {
    prefix: Key,
    field: Field,
    /// `None` if it differs between transactions, like the serial number in a player's items.
    suffix: Option<Key>,
}

impl KeyPattern {
    /// Returns the pattern with the first field of `transaction` that `key` contains.
    pub fn from_sample(key: &[u8], transaction: &Transaction) -> Option<Self> {
        if key.len() > MAX_KEY_BYTES {
            return None;
        }
        // A row's own key follows the contract's name, and a zero byte ends a table's name.
        let row_start = match key {
            [ROW_PREFIX, length, ..] => Some(usize::from(*length).saturating_add(2)),
            _ => None,
        };
        let starts = (1..key.len()).filter(|start| match row_start {
            Some(row_start) => *start == row_start || key[..*start].ends_with(&[0]),
            None => *start == 1 || key[*start..].get(1..) == Some(transaction.sender.as_bytes()),
        });
        let fields = Field::list_candidates(transaction);
        let patterns = starts.flat_map(|start| {
            fields.iter().filter_map(move |&field| {
                let mut stem = Key::from_slice(&key[..start]);
                field.append_to(&mut stem, transaction)?;
                let suffix = key.strip_prefix(&stem[..])?;
                let is_whole = match field {
                    Field::Sender | Field::Name(_) => matches!(suffix, [] | [0, ..]),
                    // Zero bytes occur in most arguments and in most keys.
                    _ => row_start.is_some() && stem[start..].iter().any(|byte| *byte != 0),
                };
                is_whole.then(|| Self {
                    prefix: key[..start].into(),
                    field,
                    suffix: Some(suffix.into()),
                })
            })
        });
        let pattern = patterns.min_by_key(|pattern| pattern.field.is_ambiguous());
        Some(pattern.unwrap_or_else(|| Self {
            prefix: key.into(),
            field: Field::None,
            suffix: Some(Key::new()),
        }))
    }

    pub fn is_row_or_account(key: &[u8]) -> bool {
        matches!(key, [ROW_PREFIX | ACCOUNT_PREFIX, ..])
    }

    pub fn is_constant(&self) -> bool {
        self.field == Field::None
    }

    /// Returns the key without its suffix.
    pub fn create_stem(&self, transaction: &Transaction) -> Option<Key> {
        let mut key = Key::from_slice(&self.prefix);
        self.field.append_to(&mut key, transaction)?;
        Some(key)
    }

    pub fn create_key(&self, transaction: &Transaction) -> Option<Key> {
        let (suffix, mut key) = (self.suffix.as_ref()?, self.create_stem(transaction)?);
        key.extend_from_slice(suffix);
        Some(key)
    }

    /// Returns whether `key` has this pattern, and forgets the suffix if only that differs.
    pub fn match_key(&mut self, key: &[u8], transaction: &Transaction) -> bool {
        let Some(stem) = self.create_stem(transaction) else {
            return false;
        };
        let Some(suffix) = key.strip_prefix(&stem[..]) else {
            return false;
        };
        if self.suffix.as_deref() == Some(suffix) {
            return true;
        }
        let is_match = match self.field {
            Field::Sender | Field::Name(_) => suffix.starts_with(&[0]),
            field if field.is_ambiguous() => false,
            _ => stem[self.prefix.len()..].iter().any(|byte| *byte != 0),
        };
        self.suffix.take_if(|_| is_match);
        is_match
    }
}
