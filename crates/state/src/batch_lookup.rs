//! Looks up many keys at once. One lookup is a chain of cache misses; those of a batch overlap.

use std::sync::Arc;

use meterchain_platform::{prefetch_address, prefetch_value};

use crate::{
    KeyPath, State,
    key_bits::{get_end_bit_index, is_bit_set},
    node::{Entry, Node},
    pager::Page,
    tree::Tree,
};

impl State {
    /// Calls `visit` with the index, the value and the path of each of `keys` whose pages are in
    /// memory, in any order. It never reads the disk.
    pub fn visit_resident_values(
        &self,
        keys: &[&[u8]],
        mut visit: impl FnMut(usize, Option<&[u8]>, KeyPath),
    ) {
        let Some(root) = &self.trees.ordered else {
            return;
        };
        walk_paths::<false>(
            root,
            keys,
            |page| page.get_resident_node(),
            |cursor, end| {
                visit(
                    cursor.index,
                    end.find_value(keys[cursor.index]),
                    KeyPath::new(end, cursor.depth),
                )
            },
        );
    }
}

/// Brings the nodes on the paths of `updates`, and their siblings, into the CPU cache. Where a page
/// needs the disk, it only starts the read.
#[inline(never)]
pub(crate) fn prefetch_update_paths(tree: Tree<'_>, root: &Node, updates: &[Entry<'_>]) {
    let keys = Vec::from_iter(updates.iter().map(|update| update.sort_key));
    // The update meets a fault again.
    let load_page = |page: &Arc<Page>| tree.try_load_page(page).ok()?;
    walk_paths::<true>(root, &keys, load_page, |_, _| {});
}

/// The progress of one key.
#[derive(Clone, Copy)]
struct Cursor {
    index: usize,
    /// The number of inner nodes that it has passed.
    depth: u16,
}

fn walk_paths<const PREFETCHES_SIBLINGS: bool>(
    root: &Node,
    keys: &[&[u8]],
    load_page: impl Fn(&Arc<Page>) -> Option<Node>,
    mut visit: impl FnMut(Cursor, &Node),
) {
    let cursors = (0..keys.len()).map(|index| (Cursor { index, depth: 0 }, root));
    let mut pages = walk_to_pages::<PREFETCHES_SIBLINGS>(keys, cursors, &load_page, &mut visit);
    while !pages.is_empty() {
        let cursors = pages.iter().map(|(cursor, node)| (*cursor, node));
        pages = walk_to_pages::<PREFETCHES_SIBLINGS>(keys, cursors, &load_page, &mut visit);
    }
}

/// Descends one level at a time for all `cursors`. Returns the top nodes of the pages that it reaches.
fn walk_to_pages<'a, const PREFETCHES_SIBLINGS: bool>(
    keys: &[&[u8]],
    cursors: impl Iterator<Item = (Cursor, &'a Node)>,
    load_page: &impl Fn(&Arc<Page>) -> Option<Node>,
    visit: &mut impl FnMut(Cursor, &Node),
) -> Vec<(Cursor, Node)> {
    let mut cursors = Vec::from_iter(cursors);
    let (mut ends, mut pages) = (Vec::with_capacity(cursors.len()), Vec::new());
    while !cursors.is_empty() {
        cursors.retain_mut(|(cursor, node)| {
            match *node {
                Node::Inner(inner) if inner.bit_index > get_end_bit_index(keys[cursor.index]) => {
                    ends.push((*cursor, *node));
                }
                Node::Inner(inner) => {
                    cursor.depth = cursor.depth.saturating_add(1);
                    *node = &inner.children
                        [usize::from(is_bit_set(keys[cursor.index], inner.bit_index))];
                    if PREFETCHES_SIBLINGS {
                        inner.children.iter().for_each(prefetch_whole_node);
                    } else {
                        prefetch_node(node);
                    }
                    return true;
                }
                Node::Bucket(bucket) => {
                    prefetch_value(bucket.get_records());
                    ends.push((*cursor, *node));
                }
                Node::Page(page) => pages.push((*cursor, page)),
            }
            false
        });
    }
    for (cursor, end) in ends {
        visit(cursor, end);
    }
    Vec::from_iter(pages.into_iter().filter_map(|(cursor, page)| {
        page.mark_used();
        Some((cursor, load_page(page)?))
    }))
}

#[inline]
pub(crate) fn prefetch_whole_node(node: &Node) {
    match node {
        Node::Inner(inner) => prefetch_value(&**inner),
        _ => prefetch_node(node),
    }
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
