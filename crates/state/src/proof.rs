//! Proofs that a key has a value, or has none, under a root.

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{Hash, LocalFault};
use serde::{Deserialize, Serialize};

use crate::{
    State,
    bucket::{find_split, get_cached_hash},
    hashing::{EMPTY_HASH, hash_inner, hash_leaf, is_bit_set},
    node::Node,
};

/// The route from the root to the leaf that the bits of a key hash select. If that leaf belongs
/// to another key, the key is absent.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Proof {
    /// The inner nodes on the route, starting at the root.
    pub steps: Vec<ProofStep>,
    /// The leaf at the end of the route. `None` only for the empty state.
    pub leaf: Option<ProofLeaf>,
}

/// One inner node of a [`Proof`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ProofStep {
    /// The bit of the key hash that selects a child.
    pub bit_index: u8,
    /// The hash of the other child.
    pub sibling: Hash,
}

/// The leaf of a [`Proof`].
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct ProofLeaf {
    /// SHA-256 of the entry's key.
    pub key_hash: Hash,
    /// SHA-256 of the entry's value.
    pub value_hash: Hash,
}

impl Proof {
    /// Tells whether this proves that `key` has `value`, or is absent (`None`), under `root`.
    #[must_use]
    pub fn verify(&self, root: &Hash, key: &[u8], value: Option<&[u8]>) -> bool {
        let Some(leaf) = &self.leaf else {
            return self.steps.is_empty() && value.is_none() && *root == EMPTY_HASH;
        };
        let key_hash = Hash::of_bytes(key);
        let proven_value_hash = (leaf.key_hash == key_hash).then_some(leaf.value_hash);
        let mut hash = hash_leaf(&leaf.key_hash, &leaf.value_hash);
        for ProofStep { bit_index, sibling } in self.steps.iter().rev() {
            if *sibling == EMPTY_HASH {
                return false;
            }
            hash = if is_bit_set(&key_hash, *bit_index) {
                hash_inner(*bit_index, sibling, &hash)
            } else {
                hash_inner(*bit_index, &hash, sibling)
            };
        }
        hash == *root && proven_value_hash == value.map(Hash::of_bytes)
    }
}

impl State {
    /// Proves the value or the absence of `key`.
    pub fn prove(&self, key: &[u8]) -> Result<Proof, LocalFault> {
        let key_hash = Hash::of_bytes(key);
        let mut steps = Vec::new();
        let mut node = self.root_node.clone();
        let bucket = loop {
            node = match node {
                None => return Ok(Proof { steps, leaf: None }),
                Some(Node::Bucket(bucket)) => break bucket,
                Some(Node::Branch(branch)) => branch.load_child(
                    branch.append_proof_steps(&key_hash, &mut steps),
                    &self.overlay,
                )?,
            };
        };
        let mut leaves = bucket.get_contents().0;
        while let Some((bit_index, left_count)) = find_split(leaves, 0) {
            let (left, right) = leaves.split_at(left_count);
            let (selected, other) = if is_bit_set(&key_hash, bit_index) {
                (right, left)
            } else {
                (left, right)
            };
            steps.push(ProofStep {
                bit_index,
                sibling: get_cached_hash(other, bit_index),
            });
            leaves = selected;
        }
        let value_hash = Hash::of_bytes(bucket.get_value(&leaves[0]));
        Ok(Proof {
            steps,
            leaf: Some(ProofLeaf {
                key_hash: leaves[0].key_hash,
                value_hash,
            }),
        })
    }
}
