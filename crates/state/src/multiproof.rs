//! Proofs of several reads of the ordered tree, including that a range has no other entry.
//!
//! A proof is the part of the tree that the reads visit. Prover and verifier run the same code: the
//! prover loads each node that it reaches, and the verifier fails at a node that the proof omits.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterchain_types::{Commitment, Hash, LocalFault, read_bounded_vec};

use crate::hashing::{EMPTY_HASH, hash_bucket, hash_inner};
use crate::key_bits::{find_first_difference, get_end_bit_index, is_bit_set};
use crate::node::Node;
use crate::{Proof, ProofEnd, ProofEntry, ProofStep, Record, ScanOrder, State, StateReader};

type Entries = Vec<(Bytes, Bytes)>;

/// A node takes 40 times more memory than its encoding can, so the size of a message is no bound.
const MAX_NODE_COUNT: usize = 1 << 21;

/// A read that [`State::prove_reads`] can prove.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "the fields are the parameters of the read")]
pub enum StateRead {
    /// [`StateReader::get`].
    Key(Vec<u8>),
    /// [`StateReader::scan_in_order`].
    Range {
        is_descending: bool,
        prefix: Vec<u8>,
        cursor: Option<Vec<u8>>,
        limit: u32,
    },
}

impl StateRead {
    /// Returns the read with the parameters of [`StateReader::scan_in_order`].
    pub fn from_scan(order: ScanOrder, prefix: &[u8], cursor: Option<&[u8]>, limit: usize) -> Self {
        Self::Range {
            is_descending: order == ScanOrder::Descending,
            prefix: prefix.to_vec(),
            cursor: cursor.map(<[u8]>::to_vec),
            limit: limit.try_into().unwrap_or(u32::MAX),
        }
    }
}

/// A part of a tree, in preorder. It is empty for the empty state.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MultiProof(
    #[borsh(deserialize_with = "read_bounded_vec::<_, _, MAX_NODE_COUNT>")] Vec<ProofNode>,
);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum ProofNode {
    Omitted(Hash),
    Inner { bit_index: u16 },
    Bucket(Vec<u8>),
}

#[derive(Clone)]
enum VisitedNode {
    Inner {
        bit_index: u16,
        children: [usize; 2],
    },
    Bucket(Bytes),
}

/// A tree whose root has index 0.
trait NodeSource {
    fn visit_node(&mut self, index: usize) -> Result<VisitedNode, LocalFault>;

    /// Returns the records of the bucket that the bits of `key` select.
    fn find_bucket(&mut self, key: &[u8]) -> Result<Bytes, LocalFault> {
        let mut index = 0;
        loop {
            match self.visit_node(index)? {
                VisitedNode::Inner {
                    bit_index,
                    children,
                } => index = children[usize::from(is_bit_set(key, bit_index))],
                VisitedNode::Bucket(records) => return Ok(records),
            }
        }
    }

    fn run_read(&mut self, read: &StateRead, max_bytes: usize) -> Result<Entries, LocalFault> {
        match read {
            StateRead::Key(key) => {
                let entries = split_bucket(&self.find_bucket(key)?, |found| found == key);
                Ok(entries)
            }
            StateRead::Range {
                is_descending,
                prefix,
                cursor,
                limit,
            } => {
                let limit = usize::try_from(*limit).unwrap_or(usize::MAX);
                self.scan_range(
                    *is_descending,
                    prefix,
                    cursor.as_deref(),
                    (limit, max_bytes),
                )
            }
        }
    }

    fn scan_range(
        &mut self,
        is_descending: bool,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        (limit, max_bytes): (usize, usize),
    ) -> Result<Entries, LocalFault> {
        let is_selected = |key: &[u8]| {
            key.starts_with(prefix)
                && cursor.is_none_or(|cursor| key != cursor && (key < cursor) == is_descending)
        };
        let inner_cursor = cursor.filter(|cursor| cursor.starts_with(prefix));
        let start = inner_cursor.unwrap_or(prefix);
        let records = self.find_bucket(start)?;
        let nearest_key = Record::iter(&records)
            .next()
            .map_or(&[][..], |record| record.key);
        // Every key below a node that branches at this bit or later is on the same side of `start`.
        let prefix_bit_count = get_end_bit_index(prefix);
        let end_bit_index = match inner_cursor {
            Some(cursor) => find_first_difference(cursor, nearest_key),
            None => find_first_difference(prefix, nearest_key).min(prefix_bit_count),
        };
        let (mut index, mut subtrees) = (0, Vec::new());
        loop {
            match self.visit_node(index)? {
                VisitedNode::Inner {
                    bit_index,
                    children,
                } if bit_index < end_bit_index => {
                    let side = is_bit_set(start, bit_index);
                    if side == is_descending && bit_index >= prefix_bit_count {
                        subtrees.push(children[usize::from(!side)]);
                    }
                    index = children[usize::from(side)];
                }
                VisitedNode::Inner { .. } if !is_selected(nearest_key) => break,
                _ => break subtrees.push(index),
            }
        }
        // The count is of the values before the last one.
        let (mut entries, mut byte_count) = (Entries::new(), 0_usize);
        while entries.len() < limit
            && byte_count <= max_bytes
            && let Some(index) = subtrees.pop()
        {
            match self.visit_node(index)? {
                VisitedNode::Inner { children, .. } => subtrees.extend(
                    [!is_descending, is_descending].map(|side| children[usize::from(side)]),
                ),
                VisitedNode::Bucket(records) => {
                    let mut selected = split_bucket(&records, is_selected);
                    if is_descending {
                        selected.reverse();
                    }
                    for entry in selected {
                        let previous_bytes = entries.last().map_or(0, |(_, value)| value.len());
                        byte_count = byte_count.saturating_add(previous_bytes);
                        entries.push(entry);
                    }
                }
            }
        }
        entries.truncate(limit);
        Ok(entries)
    }
}

fn split_bucket(records: &Bytes, is_selected: impl Fn(&[u8]) -> bool) -> Entries {
    (Record::iter(records).filter(|record| is_selected(record.key)))
        .map(|record| {
            (
                records.slice_ref(record.key),
                records.slice_ref(record.value),
            )
        })
        .collect()
}

struct Prover<'a> {
    state: &'a State,
    nodes: Vec<(Node, Option<VisitedNode>)>,
}

impl NodeSource for Prover<'_> {
    fn visit_node(&mut self, index: usize) -> Result<VisitedNode, LocalFault> {
        let visited = loop {
            match self.nodes[index].clone() {
                (_, Some(visited)) => return Ok(visited),
                (Node::Page(page), _) => {
                    let tree = self.state.get_tree(Commitment::Ordered);
                    self.nodes[index].0 = tree.load_page(&page)?;
                }
                (Node::Bucket(bucket), _) => {
                    break VisitedNode::Bucket(Bytes::copy_from_slice(bucket.get_records()));
                }
                (Node::Inner(inner), _) => {
                    let children = inner.children.clone().map(|child| {
                        let child_index = self.nodes.len();
                        self.nodes.push((child, None));
                        child_index
                    });
                    break VisitedNode::Inner {
                        bit_index: inner.bit_index,
                        children,
                    };
                }
            }
        };
        Ok(self.nodes[index].1.insert(visited).clone())
    }
}

impl State {
    /// Proves the results of `reads`. The state must have the [`Commitment::Ordered`] root.
    pub fn prove_reads(&self, reads: &[StateRead]) -> Result<MultiProof, LocalFault> {
        self.prove_pages(reads, usize::MAX)
    }

    /// Like [`Self::prove_reads`], for [`PartialState::read_page`].
    pub fn prove_pages(
        &self,
        reads: &[StateRead],
        max_bytes: usize,
    ) -> Result<MultiProof, LocalFault> {
        let Some(root) = self.trees.ordered.clone() else {
            return Ok(MultiProof::default());
        };
        let mut prover = Prover {
            state: self,
            nodes: vec![(root, None)],
        };
        for read in reads {
            prover.run_read(read, max_bytes)?;
        }
        let (mut nodes, mut indexes) = (Vec::with_capacity(prover.nodes.len()), vec![0]);
        while let Some(index) = indexes.pop() {
            let (node, visited) = &mut prover.nodes[index];
            nodes.push(match visited.take() {
                None => ProofNode::Omitted(node.get_summary().hash),
                Some(VisitedNode::Bucket(records)) => ProofNode::Bucket(records.into()),
                Some(VisitedNode::Inner {
                    bit_index,
                    children: [left, right],
                }) => {
                    indexes.extend([right, left]);
                    ProofNode::Inner { bit_index }
                }
            });
        }
        Ok(MultiProof(nodes))
    }
}

impl MultiProof {
    /// Returns the proven part of the state, or `None` unless that state has `root`.
    pub fn verify(self, root: &Hash) -> Option<PartialState> {
        let mut nodes = vec![(EMPTY_HASH, None); self.0.len()];
        // In reverse preorder, the two latest subtrees are the children of an inner node.
        let mut subtrees = Vec::new();
        for (index, node) in self.0.into_iter().enumerate().rev() {
            nodes[index] = match node {
                ProofNode::Omitted(hash) => (hash, None),
                ProofNode::Bucket(records) => (
                    hash_bucket(&records),
                    Some(VisitedNode::Bucket(records.into())),
                ),
                ProofNode::Inner { bit_index } => {
                    let children: [usize; 2] = [subtrees.pop()?, subtrees.pop()?];
                    let [left, right] = children.map(|child| nodes[child].0);
                    let inner = VisitedNode::Inner {
                        bit_index,
                        children,
                    };
                    let hash = hash_inner(Commitment::Ordered, bit_index, &left, &right);
                    (hash, Some(inner))
                }
            };
            subtrees.push(index);
        }
        let actual_root = nodes.first().map_or(EMPTY_HASH, |(hash, _)| *hash);
        (subtrees.len() <= 1 && actual_root == *root).then_some(PartialState { nodes })
    }
}

/// The part of a state that a [`MultiProof`] has proven. Any other read fails.
pub struct PartialState {
    nodes: Vec<(Hash, Option<VisitedNode>)>,
}

impl NodeSource for &PartialState {
    fn visit_node(&mut self, index: usize) -> Result<VisitedNode, LocalFault> {
        let Some((_, node)) = self.nodes.get(index) else {
            return Ok(VisitedNode::Bucket(Bytes::new()));
        };
        let create_fault = || LocalFault::Upstream("the proof does not cover the read".to_owned());
        node.clone().ok_or_else(create_fault)
    }
}

impl PartialState {
    /// Returns the entries that `read` selects.
    pub fn read_entries(&self, read: &StateRead) -> Result<Entries, LocalFault> {
        self.read_page(read, usize::MAX)
    }

    /// Like [`Self::read_entries`], but a range can end once its values before the last one exceed
    /// `max_bytes`.
    pub fn read_page(&self, read: &StateRead, max_bytes: usize) -> Result<Entries, LocalFault> {
        let mut source = self;
        source.run_read(read, max_bytes)
    }

    /// Like [`State::prove`], for a key whose read is proven.
    pub fn prove_key(&self, key: &[u8]) -> Result<Proof, LocalFault> {
        let (mut source, mut index, mut steps) = (self, 0, Vec::new());
        while let VisitedNode::Inner {
            bit_index,
            children,
        } = source.visit_node(index)?
        {
            let side = is_bit_set(key, bit_index);
            let sibling = self.nodes[children[usize::from(!side)]].0;
            steps.push(ProofStep { bit_index, sibling });
            index = children[usize::from(side)];
        }
        let records = source.find_bucket(key)?;
        let entries = Record::iter(&records).map(|record| ProofEntry {
            key: record.key.to_vec(),
            value: record.value.to_vec(),
        });
        let end = ProofEnd::Entries(entries.collect());
        Ok(Proof { steps, end })
    }
}

impl StateReader for PartialState {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        let entry = self.read_entries(&StateRead::Key(key.to_vec()))?.pop();
        Ok(entry.map(|(_, value)| value))
    }

    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Entries, LocalFault> {
        self.read_entries(&StateRead::from_scan(order, prefix, cursor, limit))
    }
}
