//! Starts the disk reads of keys without waiting for them.

use std::cell::Cell;

use bytes::Bytes;
use meterchain_types::{Commitment, Hash, LocalFault};

use crate::key_bits::{get_end_bit_index, is_bit_set};
use crate::node::Node;
use crate::{ScanOrder, State, StateReader};

/// A view of a state for runs whose results are discarded. Where a read would wait for the disk, it
/// only starts that read and reports no entry, so that one run starts the reads of many keys.
pub struct PrefetchingReader<'a> {
    state: &'a State,
    miss_count: Cell<u64>,
}

impl<'a> PrefetchingReader<'a> {
    /// Returns a view of `state`.
    pub fn new(state: &'a State) -> Self {
        let miss_count = Cell::new(0);
        Self { state, miss_count }
    }

    /// Returns the number of disk reads started since the previous call.
    pub fn take_miss_count(&self) -> u64 {
        self.miss_count.take()
    }

    /// Loads the pages on the path of `sort_key`. Returns false at the first that needs the disk.
    fn load_path(
        &self,
        commitment: Commitment,
        root: Option<&Node>,
        sort_key: &[u8],
    ) -> Result<bool, LocalFault> {
        let (mut node, mut loaded) = (root, None);
        loop {
            node = Some(match node {
                None | Some(Node::Bucket(_)) => return Ok(true),
                Some(Node::Inner(inner)) if inner.bit_index > get_end_bit_index(sort_key) => {
                    return Ok(true);
                }
                Some(Node::Inner(inner)) => {
                    &inner.children[usize::from(is_bit_set(sort_key, inner.bit_index))]
                }
                Some(Node::Page(page)) => {
                    let Some(top) = self.state.get_tree(commitment).try_load_page(page)? else {
                        self.miss_count.update(|count| count.saturating_add(1));
                        return Ok(false);
                    };
                    loaded.insert(top)
                }
            });
        }
    }

    /// Returns whether `key` can be read without waiting.
    fn prefetch_key(&self, key: &[u8]) -> Result<bool, LocalFault> {
        // A write of the key will need its page of the hashed tree too.
        if let Some(root) = &self.state.trees.hashed {
            self.load_path(Commitment::Hashed, root.as_ref(), &Hash::of_bytes(key).0)?;
        }
        self.load_path(Commitment::Ordered, self.state.trees.ordered.as_ref(), key)
    }
}

impl StateReader for PrefetchingReader<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        if !self.prefetch_key(key)? {
            return Ok(None);
        }
        self.state.get(key)
    }

    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        if !self.prefetch_key(cursor.unwrap_or(prefix))? {
            return Ok(Vec::new());
        }
        self.state.scan_in_order(order, prefix, cursor, limit)
    }
}
