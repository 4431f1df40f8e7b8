//! Proofs that a key has a value, or has none, under a root.

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{Commitment, Hash, LocalFault};
use serde::{Deserialize, Serialize};

use crate::{
    Record, State,
    hashing::{EMPTY_HASH, hash_bucket, hash_inner, hash_leaf},
    key_bits::{from_hash_bit_index, is_bit_set, to_hash_bit_index},
    node::Node,
};

/// The route from the root to the leaf that the bits of a key select. If that leaf lacks the key,
/// the key is absent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Proof {
    /// The inner nodes on the route, starting at the root.
    pub steps: Vec<ProofStep>,
    /// The leaf at the end of the route.
    #[serde(flatten)]
    pub end: ProofEnd,
}

/// One inner node of a [`Proof`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ProofStep {
    /// The bit of the key, or of its hash in the hashed tree, that selects a child.
    pub bit_index: u16,
    /// The hash of the other child.
    pub sibling: Hash,
}

/// The leaf of a [`Proof`]. Its variant tells which tree the proof belongs to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProofEnd {
    /// A leaf of the hashed tree. `None` only for the empty state.
    Leaf(Option<ProofLeaf>),
    /// The entries of a leaf of the ordered tree, in key order. Empty only for the empty state.
    Entries(Vec<ProofEntry>),
}

/// A leaf of the hashed tree.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ProofLeaf {
    /// SHA-256 of the entry's key.
    pub key_hash: Hash,
    /// SHA-256 of the entry's value.
    pub value_hash: Hash,
}

/// An entry in a leaf of the ordered tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ProofEntry {
    /// The key.
    #[serde(with = "hex")]
    pub key: Vec<u8>,
    /// The value.
    #[serde(with = "hex")]
    pub value: Vec<u8>,
}

impl Proof {
    /// Tells whether this proves that `key` has `value`, or is absent (`None`), under `root`.
    #[must_use]
    pub fn verify(&self, root: &Hash, key: &[u8], value: Option<&[u8]>) -> bool {
        let computed_root = match &self.end {
            ProofEnd::Leaf(Some(leaf)) => {
                let key_hash = Hash::of_bytes(key);
                let proven_value_hash = (leaf.key_hash == key_hash).then_some(leaf.value_hash);
                let hash = hash_leaf(&leaf.key_hash, &leaf.value_hash);
                self.compute_root(Commitment::Hashed, &key_hash.0, hash)
                    .filter(|_| proven_value_hash == value.map(Hash::of_bytes))
            }
            ProofEnd::Entries(entries) if !entries.is_empty() => {
                let mut records = Vec::new();
                let is_encoded = (entries.iter())
                    .all(|entry| Record::write(&entry.key, &entry.value, &mut records).is_ok());
                let proven_entry = entries.iter().find(|entry| entry.key == key);
                self.compute_root(Commitment::Ordered, key, hash_bucket(&records))
                    .filter(|_| is_encoded && proven_entry.map(|entry| &entry.value[..]) == value)
            }
            _ => (self.steps.is_empty() && value.is_none()).then_some(EMPTY_HASH),
        };
        computed_root == Some(*root)
    }

    fn compute_root(
        &self,
        commitment: Commitment,
        sort_key: &[u8],
        leaf_hash: Hash,
    ) -> Option<Hash> {
        self.steps.iter().rev().try_fold(leaf_hash, |hash, step| {
            let bit_index = match commitment {
                Commitment::Hashed => from_hash_bit_index(step.bit_index.try_into().ok()?),
                Commitment::Ordered => step.bit_index,
            };
            Some(if is_bit_set(sort_key, bit_index) {
                hash_inner(commitment, bit_index, &step.sibling, &hash)
            } else {
                hash_inner(commitment, bit_index, &hash, &step.sibling)
            })
        })
    }
}

impl State {
    /// Proves the value or the absence of `key`.
    pub fn prove(&self, key: &[u8]) -> Result<Proof, LocalFault> {
        let (commitment, key_hash) = (self.get_commitment(), Hash::of_bytes(key));
        let (sort_key, convert_bit_index): (_, fn(u16) -> u16) = match commitment {
            Commitment::Hashed => (&key_hash.0[..], to_hash_bit_index),
            Commitment::Ordered => (key, std::convert::identity),
        };
        let mut steps = Vec::new();
        let mut node = self.trees.get_committed_root().cloned();
        let bucket = loop {
            node = Some(match node {
                None => break None,
                Some(Node::Bucket(bucket)) => break Some(bucket),
                Some(Node::Page(page)) => self.get_tree(commitment).load_page(&page)?,
                Some(Node::Inner(inner)) => {
                    let side = is_bit_set(sort_key, inner.bit_index);
                    steps.push(ProofStep {
                        bit_index: convert_bit_index(inner.bit_index),
                        sibling: inner.children[usize::from(!side)].get_summary().hash,
                    });
                    inner.children[usize::from(side)].clone()
                }
            });
        };
        let mut records = Record::iter(bucket.as_ref().map_or(&[], |bucket| bucket.get_records()));
        let end = match commitment {
            Commitment::Hashed => ProofEnd::Leaf(records.next().map(|record| ProofLeaf {
                key_hash: Hash::of_bytes(record.key),
                value_hash: Hash::of_bytes(record.value),
            })),
            Commitment::Ordered => {
                ProofEnd::Entries(Vec::from_iter(records.map(|record| ProofEntry {
                    key: record.key.to_vec(),
                    value: record.value.to_vec(),
                })))
            }
        };
        Ok(Proof { steps, end })
    }
}
