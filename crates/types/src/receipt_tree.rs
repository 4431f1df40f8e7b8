//! The Merkle tree over a block's receipts, which proves any of them without the others.
//!
//! The tree is that of RFC 6962: each level pairs adjacent nodes, and moves an odd last one up.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use crate::{BlockEntry, Hash, Name, Rules};

const LEAF_TAG: u8 = 0;
const INNER_TAG: u8 = 1;
const ROOT_TAG: u8 = 2;

/// FIPS 180-4, section 5.3.3.
const SHA256_INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

/// What all entries of a block add up to, which a part of them does not show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryTotals {
    /// The saturating sum of [`Receipt::charged_us`](crate::Receipt::charged_us).
    pub charged_us: u64,
    /// Whether the last call of any transaction is one of `system`.
    pub has_system_call: bool,
}

impl EntryTotals {
    /// Returns the totals of a block with `entries`.
    pub fn of_entries(entries: &[BlockEntry]) -> Self {
        entries.iter().fold(Self::default(), Self::add_entry)
    }

    fn add_entry(self, entry: &BlockEntry) -> Self {
        Self {
            charged_us: self.charged_us.saturating_add(entry.receipt.charged_us()),
            has_system_call: self.has_system_call || entry.transaction.contract == Name::SYSTEM,
        }
    }
}

/// Unless the tree `is_complete`, a leaf has only the id, which omits some fields of a transaction of
/// format 3 and the whole call of one of format 4.
fn hash_leaf(is_complete: bool, entry: &BlockEntry) -> Hash {
    let transaction_bytes = match is_complete {
        true => entry.transaction.get_digest().0,
        false => entry.transaction.id().0,
    };
    let hasher = Sha256::new()
        .chain_update([LEAF_TAG])
        .chain_update(transaction_bytes)
        .chain_update(entry.receipt.as_bytes());
    Hash(hasher.finalize().into())
}

/// Returns SHA-256 of `INNER_TAG ‖ left ‖ right`. The constant length makes the padding constant.
fn hash_inner(left: &Hash, right: &Hash) -> Hash {
    let mut blocks = [[0; 64]; 2];
    let message = blocks.as_flattened_mut();
    message[0] = INNER_TAG;
    message[1..33].copy_from_slice(&left.0);
    message[33..65].copy_from_slice(&right.0);
    message[65] = 0x80;
    message[120..].copy_from_slice(&const { (65_u64 * 8).to_be_bytes() });
    let mut state = SHA256_INITIAL_STATE;
    compress256(&mut state, &blocks);
    bytemuck::cast(state.map(u32::to_be_bytes))
}

/// The count fixes the tree's shape, and so the index of each leaf.
fn hash_root(entry_count: u32, top: Option<Hash>, totals: Option<EntryTotals>) -> Hash {
    let totals = totals.as_ref().map(crate::encode).unwrap_or_default();
    top.map_or_else(
        || Hash::of_bytes(&[]),
        |top| Hash::of_parts(&[&[ROOT_TAG], &entry_count.to_le_bytes(), &top.0, &totals]),
    )
}

/// Computes the root entry by entry, in logarithmic memory.
#[derive(Clone, Debug)]
pub(crate) struct ReceiptTreeHasher {
    entry_count: u32,
    /// The complete subtrees, largest first: one for each set bit of `entry_count`.
    subtrees: Vec<Hash>,
    /// Present with [`Rules::has_complete_receipt_tree`].
    totals: Option<EntryTotals>,
}

impl ReceiptTreeHasher {
    pub fn new(rules: &Rules) -> Self {
        Self {
            entry_count: 0,
            subtrees: Vec::new(),
            totals: (rules.has_complete_receipt_tree).then(EntryTotals::default),
        }
    }

    pub fn add_entry(&mut self, entry: &BlockEntry) {
        let mut hash = hash_leaf(self.totals.is_some(), entry);
        for _ in 0..self.entry_count.trailing_ones() {
            hash = (self.subtrees.pop()).map_or(hash, |left| hash_inner(&left, &hash));
        }
        self.subtrees.push(hash);
        self.entry_count = self.entry_count.saturating_add(1);
        self.totals = self.totals.map(|totals| totals.add_entry(entry));
    }

    pub fn finish(self) -> Hash {
        let top = (self.subtrees.into_iter().rev()).reduce(|right, left| hash_inner(&left, &right));
        hash_root(self.entry_count, top, self.totals)
    }
}

/// Every node of one block's tree, from which proofs are copied without hashing.
pub struct ReceiptTree {
    /// The leaves come first.
    levels: Vec<Vec<Hash>>,
}

impl ReceiptTree {
    /// Builds the tree of a block with `entries`.
    pub fn build(rules: &Rules, entries: &[BlockEntry]) -> Self {
        let is_complete = rules.has_complete_receipt_tree;
        let leaves = Vec::from_iter(entries.iter().map(|entry| hash_leaf(is_complete, entry)));
        let compute_parents = |level: &Vec<Hash>| {
            let parents = level.chunks(2).map(|pair| match pair {
                [left, right] => hash_inner(left, right),
                _ => pair[0],
            });
            (level.len() > 1).then(|| parents.collect())
        };
        Self {
            levels: std::iter::successors(Some(leaves), compute_parents).collect(),
        }
    }

    /// Proves the entries at `indexes`, which must ascend and exist.
    pub fn prove_entries(&self, indexes: Vec<u32>) -> ReceiptProof {
        let (mut nodes, mut siblings) = (indexes.clone(), Vec::new());
        for level in &self.levels {
            for pair in nodes.chunk_by(|left, right| left / 2 == right / 2) {
                if let [index] = pair {
                    let sibling_index = usize::try_from(index ^ 1).unwrap_or(usize::MAX);
                    siblings.extend(level.get(sibling_index));
                }
            }
            nodes.iter_mut().for_each(|index| *index /= 2);
            nodes.dedup();
        }
        ReceiptProof {
            entry_count: self.levels[0].len().try_into().unwrap_or(u32::MAX),
            top: self.levels.last().and_then(|level| level.first().copied()),
            indexes,
            siblings,
        }
    }
}

/// Proves some of a block's entries against its `receipts_hash`. Their paths share the nodes that
/// they have in common.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptProof {
    /// The number of entries in the block.
    pub entry_count: u32,
    /// The ascending indexes of the proven entries.
    pub indexes: Vec<u32>,
    /// The tree's top node, which proves `entry_count` even if `indexes` is empty.
    top: Option<Hash>,
    /// The nodes that the proven entries do not determine, by level and then from left to right.
    siblings: Vec<Hash>,
}

impl ReceiptProof {
    /// Returns whether the block with `receipts_hash` has `entries` at [`Self::indexes`], and `totals`.
    /// It does not cover signatures. Without [`Rules::has_complete_receipt_tree`] it covers only ids
    /// and receipts.
    #[must_use]
    pub fn verify_entries(
        &self,
        rules: &Rules,
        receipts_hash: &Hash,
        entries: &[BlockEntry],
        totals: EntryTotals,
    ) -> bool {
        let is_complete = rules.has_complete_receipt_tree;
        hash_root(self.entry_count, self.top, is_complete.then_some(totals)) == *receipts_hash
            && self.top.is_some() == (self.entry_count > 0)
            && (self.entry_count > 0 || totals == EntryTotals::default())
            && entries.len() == self.indexes.len()
            && self.indexes.is_sorted_by(|left, right| left < right)
            && self.indexes.last().is_none_or(|last_index| {
                *last_index < self.entry_count && self.compute_top(is_complete, entries) == self.top
            })
    }

    fn compute_top(&self, is_complete: bool, entries: &[BlockEntry]) -> Option<Hash> {
        let hashes = entries.iter().map(|entry| hash_leaf(is_complete, entry));
        let leaves = self.indexes.iter().copied().zip(hashes);
        let (mut nodes, mut siblings) = (Vec::from_iter(leaves), self.siblings.iter());
        let mut node_count = self.entry_count;
        while node_count > 1 {
            let compute_parent = |pair: &[(u32, Hash)]| {
                let (index, hash) = pair[0];
                let parent = match pair.get(1) {
                    Some((_, right)) => hash_inner(&hash, right),
                    None if index % 2 == 1 => hash_inner(siblings.next()?, &hash),
                    None if index ^ 1 < node_count => hash_inner(&hash, siblings.next()?),
                    None => hash,
                };
                Some((index / 2, parent))
            };
            nodes = (nodes.chunk_by(|left, right| left.0 / 2 == right.0 / 2))
                .map(compute_parent)
                .collect::<Option<_>>()?;
            node_count = node_count.div_ceil(2);
        }
        Some(nodes.first()?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BodyCommitments, Receipt, SignedTransaction, Transaction};

    fn create_entry(number: u32) -> BlockEntry {
        let transaction = Transaction {
            expiry_slot: 9,
            salt: number.into(),
            sender: Name::SYSTEM,
            contract: Name::SYSTEM,
            action: Name::SYSTEM,
            args: Default::default(),
            max_cpu_us: 1,
            options: Default::default(),
        };
        BlockEntry {
            transaction: SignedTransaction::new(transaction, Default::default()),
            receipt: Receipt::default().into(),
        }
    }

    /// Returns a block's tree, and the check of a proof against that block.
    fn create_block(
        rules: &'static Rules,
        entry_count: u32,
    ) -> (ReceiptTree, impl Fn(&ReceiptProof, &[BlockEntry]) -> bool) {
        let entries = Vec::from_iter((0..entry_count).map(create_entry));
        let root = BodyCommitments::of_entries(rules, &entries).receipts_hash;
        let totals = EntryTotals::of_entries(&entries);
        let verify = move |proof: &ReceiptProof, subset: &[BlockEntry]| {
            proof.verify_entries(rules, &root, subset, totals)
        };
        (ReceiptTree::build(rules, &entries), verify)
    }

    #[test]
    fn every_subset_of_a_block_is_provable() {
        let (left, right) = (Hash([3; 32]), Hash([4; 32]));
        let expected = Hash::of_parts(&[&[INNER_TAG], &left.0, &right.0]);
        assert_eq!(hash_inner(&left, &right), expected);
        for (rules, entry_count) in
            (0..=9).flat_map(|count| [(Rules::V5, count), (Rules::V6, count)])
        {
            let (tree, verify) = create_block(rules, entry_count);
            for mask in 0..1_u32 << entry_count {
                let indexes = Vec::from_iter((0..entry_count).filter(|bit| mask >> bit & 1 == 1));
                let subset = Vec::from_iter(indexes.iter().copied().map(create_entry));
                assert!(verify(&tree.prove_entries(indexes), &subset));
            }
        }
    }

    #[test]
    fn proof_binds_the_receipt_the_transaction_the_index_and_the_count() {
        for rules in [Rules::V5, Rules::V6] {
            let (tree, verify) = create_block(rules, 7);
            let proof = tree.prove_entries(vec![2, 6]);
            let subset = [create_entry(2), create_entry(6)];
            assert!(verify(&proof, &subset));
            let mut forged = subset.clone();
            forged[1].receipt.cpu_us = 1;
            assert!(!verify(&proof, &forged));
            assert!(!verify(&proof, &[create_entry(2), create_entry(7)]));
            assert!(!verify(&proof, &subset[..1]));
            let changes: [fn(&mut ReceiptProof); 5] = [
                |proof| proof.indexes[0] = 3,
                |proof| proof.indexes[1] = 7,
                |proof| proof.indexes[1] = 2,
                |proof| proof.entry_count = 8,
                |proof| proof.siblings.clear(),
            ];
            for change in changes {
                let mut forged = proof.clone();
                change(&mut forged);
                assert!(!verify(&forged, &subset));
            }
        }
    }
}
