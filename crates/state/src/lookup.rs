//! Looks up one key. Contracts often access adjacent keys, so each thread remembers its last path.

use std::cell::RefCell;

use bytes::Bytes;
use meterchain_types::{Hash, LocalFault};

use crate::{
    MAX_KEY_BYTES,
    key_bits::{find_first_difference, is_bit_set},
    node::{Bucket, Node},
    tree::{Leaf, Tree},
};

thread_local! {
    static LAST_LOOKUP: RefCell<LastLookup> = const {
        RefCell::new(LastLookup { root_hash: Hash::ZERO, key: Vec::new(), leaf: None })
    };
}

/// Where the bits of a key lead in the ordered tree, whether or not it has that key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyPath {
    /// The number of inner nodes on the path.
    pub depth: u16,
    /// The start of the hash of the leaf at which it ends.
    pub leaf_id: [u8; 8],
}

impl KeyPath {
    pub(crate) fn new(bucket: &Bucket, depth: u16) -> Self {
        let leaf_id = std::array::from_fn(|index| bucket.get_hash().0[index]);
        Self { depth, leaf_id }
    }
}

struct LastLookup {
    /// Trees with equal hashes have equal nodes, so the result holds for any of them.
    root_hash: Hash,
    key: Vec<u8>,
    leaf: Option<Leaf>,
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
        let shares_path = |leaf: &Leaf| {
            last.root_hash == root_hash
                && key.len() <= MAX_KEY_BYTES
                && find_first_difference(key, &last.key) > leaf.last_bit_index
        };
        let leaf = match last.leaf.take().filter(shares_path) {
            Some(leaf) => leaf,
            None => {
                last.root_hash = root_hash;
                key.clone_into(&mut last.key);
                tree.find_leaf(root, key)?
            }
        };
        let Leaf { bucket, depth, .. } = last.leaf.insert(leaf);
        Ok((
            bucket.find_value(key).map(Bytes::copy_from_slice),
            KeyPath::new(bucket, *depth),
        ))
    })
}

/// Returns the number of inner nodes of `root` that are on the paths of both `keys`.
pub(crate) fn count_shared_nodes(
    tree: Tree<'_>,
    root: &Node,
    keys: [&[u8]; 2],
) -> Result<u16, LocalFault> {
    let (mut node, mut loaded, mut node_count) = (root, None, 0_u16);
    loop {
        node = match node {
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
