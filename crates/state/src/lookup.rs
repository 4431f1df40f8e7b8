//! Looks up one key. Contracts often access adjacent keys, so each thread remembers its last path.

use std::cell::RefCell;

use bytes::Bytes;
use meterchain_types::{Hash, LocalFault};

use crate::{
    MAX_KEY_BYTES,
    key_bits::{find_first_difference, get_end_bit_index, is_bit_set},
    node::Node,
    tree::{PathEnd, Tree},
};

thread_local! {
    static LAST_LOOKUP: RefCell<LastLookup> = const {
        RefCell::new(LastLookup { root_hash: Hash::ZERO, key: Vec::new(), end: None })
    };
}

/// Where the bits of a key lead in the ordered tree, whether or not it has that key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyPath {
    /// The number of inner nodes that the path passes.
    pub depth: u16,
    /// The start of the hash of the node at which it ends.
    pub leaf_id: [u8; 8],
    /// Whether the key ended above a leaf, at a subtree of longer keys.
    pub is_truncated: bool,
}

impl KeyPath {
    pub(crate) fn new(end: &Node, depth: u16) -> Self {
        let hash = end.get_summary().hash;
        Self {
            depth,
            leaf_id: std::array::from_fn(|index| hash.0[index]),
            is_truncated: !matches!(end, Node::Bucket(_)),
        }
    }
}

struct LastLookup {
    /// Trees with equal hashes have equal nodes, so the result holds for any of them.
    root_hash: Hash,
    key: Vec<u8>,
    end: Option<PathEnd>,
}

/// Returns the value and the path of `key` in the ordered tree `root`.
pub(crate) fn look_up_key(
    tree: Tree<'_>,
    root: &Node,
    key: &[u8],
) -> Result<(Option<Bytes>, KeyPath), LocalFault> {
    let root_hash = root.get_summary().hash;
    LAST_LOOKUP.with_borrow_mut(|last| {
        // Keys that agree in every bit that the path tests have the same path.
        let shares_path = |end: &PathEnd| {
            last.root_hash == root_hash
                && key.len() <= MAX_KEY_BYTES
                && find_first_difference(key, &last.key) > end.last_bit_index
        };
        let end = match last.end.take().filter(shares_path) {
            Some(end) => end,
            None => {
                last.root_hash = root_hash;
                key.clone_into(&mut last.key);
                tree.follow_path(root, key, get_end_bit_index(key))?
            }
        };
        let PathEnd { node, depth, .. } = last.end.insert(end);
        Ok((
            node.find_value(key).map(Bytes::copy_from_slice),
            KeyPath::new(node, *depth),
        ))
    })
}

/// Returns the number of inner nodes of `root` that are on the paths of both `keys`, up to `max_count`.
pub(crate) fn count_shared_nodes(
    tree: Tree<'_>,
    root: &Node,
    keys: [&[u8]; 2],
    max_count: u16,
) -> Result<u16, LocalFault> {
    let (mut node, mut loaded, mut node_count) = (root, None, 0_u16);
    loop {
        node = match node {
            _ if node_count == max_count => return Ok(node_count),
            Node::Bucket(_) => return Ok(node_count),
            Node::Inner(inner) => {
                node_count = node_count.saturating_add(1);
                let [side, other_side] = keys.map(|key| is_bit_set(key, inner.bit_index));
                if side != other_side {
                    return Ok(node_count);
                }
                &inner.children[usize::from(side)]
            }
            Node::Page(page) => {
                let top = tree.load_page(page)?;
                loaded.insert(top)
            }
        };
    }
}
