//! The calls that a session key may sign, or that a sponsor pays for.

use std::fmt;
use std::io::{self, Read, Write};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::{SmallVec, smallvec};

use crate::encoding::create_decode_error;
use crate::{InvalidName, Name, Rules, Transaction};

/// The maximum number of entries in a [`CallScope`].
pub const MAX_SCOPE_ENTRIES: usize = 32;
/// Starts a list in place of a name, whose length is never 0.
const LIST_TAG: u8 = 0;

/// All actions of a contract, or one. As text, it is `contract` or `contract:action`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScopeEntry {
    /// The contract.
    pub contract: Name,
    /// `None` stands for every action.
    pub action: Option<Name>,
}

impl FromStr for ScopeEntry {
    type Err = InvalidName;

    fn from_str(text: &str) -> Result<Self, InvalidName> {
        let (contract, action) = text.split_once(':').unzip();
        Ok(Self {
            contract: contract.unwrap_or(text).parse()?,
            action: action.map(str::parse).transpose()?,
        })
    }
}

impl fmt::Display for ScopeEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.contract)?;
        (self.action.iter()).try_for_each(|action| write!(formatter, ":{action}"))
    }
}

impl Serialize for ScopeEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for ScopeEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        (<String as Deserialize>::deserialize(deserializer)?.parse()).map_err(de::Error::custom)
    }
}

/// A list of entries that is no [`CallScope`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the scope lists {0} contracts and actions, expected 1 to {MAX_SCOPE_ENTRIES}")]
pub struct InvalidScope(usize);

/// A list of contracts and actions. Protocol versions before 5 have only one whole contract.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallScope(SmallVec<[ScopeEntry; 1]>);

impl CallScope {
    /// Checks the number of `entries`.
    pub fn new(entries: Vec<ScopeEntry>) -> Result<Self, InvalidScope> {
        match entries.len() {
            1..=MAX_SCOPE_ENTRIES => Ok(Self(entries.into())),
            entry_count => Err(InvalidScope(entry_count)),
        }
    }

    pub(crate) fn for_recovery() -> Self {
        let entry = "system:set_keys".parse().expect("both are valid names");
        Self([entry].into())
    }

    /// Returns the entries, in the order in which they were listed.
    pub fn entries(&self) -> &[ScopeEntry] {
        &self.0
    }

    /// Returns the contract, if the scope is exactly one whole contract.
    pub fn to_contract(&self) -> Option<Name> {
        match self.0[..] {
            [entry] if entry.action.is_none() => Some(entry.contract),
            _ => None,
        }
    }

    /// Returns whether `rules` have this kind of scope.
    pub fn exists_under(&self, rules: &Rules) -> bool {
        rules.has_scope_lists || self.to_contract().is_some()
    }

    /// Returns whether it has every call that `entry` stands for.
    pub fn includes(&self, entry: &ScopeEntry) -> bool {
        self.0.iter().any(|own| {
            own.contract == entry.contract && (own.action.is_none() || own.action == entry.action)
        })
    }

    /// Returns the first call of `transaction` that is outside the scope.
    pub fn find_excluded_call(&self, transaction: &Transaction) -> Option<ScopeEntry> {
        let mut calls = transaction.iter_calls().map(|call| ScopeEntry {
            contract: *call.contract,
            action: Some(*call.action),
        });
        calls.find(|call| !self.includes(call))
    }

    /// Returns whether an entry names `contract`.
    pub fn names_contract(&self, contract: &Name) -> bool {
        self.0.iter().any(|entry| entry.contract == *contract)
    }

    /// Returns the JSON fields `contract` and `calls`, of which one is present.
    pub(crate) fn into_json_fields(self) -> (Option<Name>, Option<Vec<ScopeEntry>>) {
        let contract = self.to_contract();
        (contract, contract.is_none().then(|| self.0.into_vec()))
    }

    pub(crate) fn from_json_fields(
        contract: Option<Name>,
        calls: Option<Vec<ScopeEntry>>,
    ) -> Result<Self, String> {
        match (contract, calls) {
            (Some(contract), None) => Ok(contract.into()),
            (None, Some(entries)) => Self::new(entries).map_err(|error| error.to_string()),
            _ => Err("expected either the field `contract` or `calls`".to_owned()),
        }
    }
}

impl From<Name> for CallScope {
    fn from(contract: Name) -> Self {
        let action = None;
        Self(smallvec![ScopeEntry { contract, action }])
    }
}

impl fmt::Display for CallScope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&Vec::from_iter(self.0.iter().map(ToString::to_string)).join(", "))
    }
}

impl BorshSerialize for CallScope {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self.to_contract() {
            Some(contract) => BorshSerialize::serialize(&contract, writer),
            None => BorshSerialize::serialize(&(LIST_TAG, self.entries()), writer),
        }
    }
}

impl BorshDeserialize for CallScope {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let tag = u8::deserialize_reader(reader)?;
        if tag != LIST_TAG {
            return Name::deserialize_reader(&mut [tag].chain(reader)).map(Self::from);
        }
        let scope = Self::new(Vec::deserialize_reader(reader)?).map_err(create_decode_error)?;
        match scope.to_contract() {
            Some(_) => Err(create_decode_error(
                "a scope of one whole contract must be encoded as its name",
            )),
            None => Ok(scope),
        }
    }
}
