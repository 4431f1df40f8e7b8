//! Reads a genesis file in passes, so that the memory does not grow with its accounts and rows.
//!
//! JSON fields can come in any order, and the chain id hashes each list after its length. The first
//! pass therefore reads the other fields and counts the lists, and later ones read their elements.

use std::fmt;
use std::io::{self, BufReader, Read};
use std::sync::Arc;

use borsh::BorshSerialize;
use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use sha2::{Digest, Sha256};

use super::{CHAIN_ID_DOMAIN, Genesis, GenesisContract, GenesisItem};
use crate::{Hash, LocalFault, Name};

type Opener = dyn Fn() -> io::Result<Box<dyn Read>> + Send + Sync;
/// A list whose elements take no memory, so only its length is kept.
type Counted = Vec<IgnoredAny>;

/// A genesis file that can be read again.
#[derive(Clone)]
pub struct GenesisSource {
    pub(super) chain_id: Hash,
    outline: Arc<Genesis<Counted, Counted>>,
    open: Arc<Opener>,
}

impl fmt::Debug for GenesisSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "GenesisSource({})", self.chain_id)
    }
}

impl PartialEq for GenesisSource {
    fn eq(&self, other: &Self) -> bool {
        self.chain_id == other.chain_id
    }
}

impl Eq for GenesisSource {}

impl Genesis {
    /// Reads the UTF-8 JSON that each call of `open` gives, and keeps `open` as its [`Self::source`].
    pub fn from_json(
        open: impl Fn() -> io::Result<Box<dyn Read>> + Send + Sync + 'static,
    ) -> serde_json::Result<Self> {
        let outline: Arc<Genesis<Counted, Counted>> =
            Arc::new(serde_json::from_reader(open_buffered(&open)?)?);
        let mut accounts = Vec::new();
        let chain_id = read_items(&outline, &open, &mut |item| {
            if let GenesisItem::Account(account) = item
                && account.name == Name::OPERATOR
                && accounts.is_empty()
            {
                accounts.push(account.clone());
            }
            true
        })?;
        let contracts = outline.contracts.iter().map(|contract| GenesisContract {
            name: contract.name,
            code: contract.code.clone(),
            rows: Vec::new(),
        });
        Ok(Self {
            version: outline.version,
            protocol_version: outline.protocol_version,
            is_devnet: outline.is_devnet,
            slot: outline.slot,
            producers: outline.producers.clone(),
            parameters: outline.parameters.clone(),
            accounts,
            contracts: contracts.collect(),
            draw_keys: outline.draw_keys.clone(),
            source: Some(GenesisSource {
                chain_id,
                outline,
                open: Arc::new(open),
            }),
        })
    }
}

impl GenesisSource {
    /// Fails at the end if the items are no longer those of the chain id.
    pub(super) fn visit_items<E: From<LocalFault>>(
        &self,
        mut visit: impl FnMut(GenesisItem<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut result = Ok(());
        let chain_id = read_items(&self.outline, &*self.open, &mut |item| {
            result = visit(item);
            result.is_ok()
        });
        result?;
        let problem = match chain_id {
            Ok(chain_id) if chain_id == self.chain_id => return Ok(()),
            Ok(_) => "it has changed".to_owned(),
            Err(error) => error.to_string(),
        };
        Err(LocalFault::Storage(format!("cannot read the genesis file again: {problem}")).into())
    }
}

fn open_buffered(open: &Opener) -> serde_json::Result<BufReader<Box<dyn Read>>> {
    open().map(BufReader::new).map_err(serde_json::Error::io)
}

/// Calls `visit` with each item for as long as it returns true. Returns the chain id.
fn read_items(
    outline: &Genesis<Counted, Counted>,
    open: &Opener,
    visit: &mut dyn FnMut(GenesisItem<'_>) -> bool,
) -> serde_json::Result<Hash> {
    let mut pass = Pass {
        outline,
        visit,
        hasher: Sha256::new_with_prefix(CHAIN_ID_DOMAIN),
        buffer: Vec::new(),
        has_accounts: false,
        has_contracts: outline.contracts.is_empty(),
    };
    pass.hash_value(&(outline.version, outline.protocol_version, outline.is_devnet));
    pass.hash_value(&(outline.slot, &outline.producers, &outline.parameters));
    pass.hash_length::<serde_json::Error>(outline.accounts.len())?;
    // Contracts that precede the accounts in the file are read in a second pass.
    for _ in 0..2 {
        if !(pass.has_accounts && pass.has_contracts) {
            let mut deserializer = serde_json::Deserializer::from_reader(open_buffered(open)?);
            Cursor(&mut pass, Position::Root).deserialize(&mut deserializer)?;
        }
    }
    if let Some(keys) = &outline.draw_keys {
        pass.hash_value(keys);
    }
    Ok(Hash(pass.hasher.finalize().into()))
}

/// Hashes the Borsh encoding of a [`Genesis`] while its items are visited.
struct Pass<'a> {
    outline: &'a Genesis<Counted, Counted>,
    visit: &'a mut dyn FnMut(GenesisItem<'_>) -> bool,
    hasher: Sha256,
    buffer: Vec<u8>,
    has_accounts: bool,
    has_contracts: bool,
}

impl Pass<'_> {
    fn hash_value(&mut self, value: &impl BorshSerialize) {
        self.buffer.clear();
        (value.serialize(&mut self.buffer)).expect("a vector accepts all writes");
        self.hasher.update(&self.buffer);
    }

    fn hash_length<E: de::Error>(&mut self, length: usize) -> Result<(), E> {
        self.hash_value(&u32::try_from(length).map_err(E::custom)?);
        Ok(())
    }

    fn visit_item<E: de::Error>(&mut self, item: GenesisItem<'_>) -> Result<(), E> {
        match item {
            GenesisItem::Account(account) => self.hash_value(account),
            GenesisItem::Row(.., row) => self.hash_value(row),
        }
        ((self.visit)(item).then_some(())).ok_or_else(|| E::custom("the visitor has stopped"))
    }
}

/// A value of the file. A number is the index of a contract.
#[derive(Clone, Copy)]
enum Position {
    Root,
    Accounts,
    Contracts,
    Contract(usize),
    Rows(usize),
}

struct Cursor<'a, 'b>(&'a mut Pass<'b>, Position);

impl<'de> DeserializeSeed<'de> for Cursor<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        match self.1 {
            Position::Root | Position::Contract(_) => deserializer.deserialize_map(self),
            _ => deserializer.deserialize_seq(self),
        }
    }
}

impl<'de> Visitor<'de> for Cursor<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a genesis of JSON objects and lists")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        let Self(pass, position) = self;
        while let Some(name) = fields.next_key::<String>()? {
            let position = match (position, name.as_str()) {
                (Position::Root, "accounts") if !pass.has_accounts => Position::Accounts,
                (Position::Root, "contracts") if pass.has_accounts && !pass.has_contracts => {
                    Position::Contracts
                }
                (Position::Contract(index), "rows") => Position::Rows(index),
                _ => {
                    fields.next_value::<IgnoredAny>()?;
                    continue;
                }
            };
            fields.next_value_seed(Cursor(pass, position))?;
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        let Self(pass, position) = self;
        let contracts = &pass.outline.contracts;
        match position {
            Position::Accounts => {
                while let Some(account) = elements.next_element()? {
                    pass.visit_item(GenesisItem::Account(&account))?;
                }
                pass.has_accounts = true;
                pass.hash_length(contracts.len())
            }
            Position::Rows(contract_index) => {
                let mut index = 0_usize;
                while let Some(row) = elements.next_element()? {
                    pass.visit_item(GenesisItem::Row(contract_index, index, &row))?;
                    index = index.saturating_add(1);
                }
                Ok(())
            }
            _ => {
                for (index, contract) in contracts.iter().enumerate() {
                    pass.hash_value(&(contract.name, &contract.code));
                    pass.hash_length(contract.rows.len())?;
                    elements.next_element_seed(Cursor(pass, Position::Contract(index)))?;
                }
                pass.has_contracts = true;
                Ok(())
            }
        }
    }
}
