//! Looks up many keys at once. One lookup is a chain of cache misses; those of a batch overlap.

use meterchain_platform::{prefetch_address, prefetch_value};

use crate::{State, key_bits::is_bit_set, node::Node};

impl State {
    /// Calls `visit` with the index and the value of each of `keys` whose pages are in memory, in
    /// any order. It never reads the disk.
    pub fn visit_resident_values(
        &self,
        keys: &[&[u8]],
        mut visit: impl FnMut(usize, Option<&[u8]>),
    ) {
        let Some(root) = &self.trees.ordered else {
            return;
        };
        let mut pages = walk_to_pages(keys, (0..keys.len()).map(|index| (index, root)), &mut visit);
        while !pages.is_empty() {
            let cursors = pages.iter().map(|(index, node)| (*index, node));
            pages = walk_to_pages(keys, cursors, &mut visit);
        }
    }
}

/// Descends one level at a time for all `cursors`. Returns the top nodes of the pages that it reaches.
fn walk_to_pages<'a>(
    keys: &[&[u8]],
    cursors: impl Iterator<Item = (usize, &'a Node)>,
    visit: &mut impl FnMut(usize, Option<&[u8]>),
) -> Vec<(usize, Node)> {
    let mut cursors = Vec::from_iter(cursors);
    let (mut buckets, mut pages) = (Vec::with_capacity(cursors.len()), Vec::new());
    while !cursors.is_empty() {
        cursors.retain_mut(|(index, node)| {
            match *node {
                Node::Inner(inner) => {
                    *node = &inner.children[usize::from(is_bit_set(keys[*index], inner.bit_index))];
                    prefetch_node(node);
                    return true;
                }
                Node::Bucket(bucket) => {
                    prefetch_value(bucket.get_records());
                    buckets.push((*index, bucket));
                }
                Node::Page(page) => pages.push((*index, page)),
            }
            false
        });
    }
    for (index, bucket) in buckets {
        visit(index, bucket.find_value(keys[index]));
    }
    Vec::from_iter(pages.into_iter().filter_map(|(index, page)| {
        page.mark_used();
        Some((index, page.get_resident_node()?))
    }))
}

#[inline]
fn prefetch_node(node: &Node) {
    match node {
        Node::Inner(inner) => {
            prefetch_value(&inner.children);
            prefetch_address(std::ptr::from_ref(&inner.bit_index).cast());
        }
        Node::Bucket(bucket) => prefetch_address(bucket.get_address()),
        Node::Page(page) => prefetch_value(&**page),
    }
}
