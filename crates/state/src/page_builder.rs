//! Cuts the changed nodes of a tree into pages, and moves the pages of segments that are collected.

use std::collections::VecDeque;
use std::sync::Arc;

use meterchain_platform::WorkerPool;
use meterchain_types::{Commitment, Hash, LocalFault};

use crate::node::{Inner, Node};
use crate::page::PageReference;
use crate::page_encoding::encode_index_page;
use crate::pager::Page;
use crate::tree::Tree;
use crate::{Location, SegmentIds, StoredBytes, Stream, Summary};

// These limits have no effect on the root, and pages written under other limits stay readable.
const MAX_LEAF_PAGE_BYTES: usize = 4096;
/// Loading a page of the hashed tree computes four hashes per entry.
const MAX_HASHED_LEAF_PAGE_BYTES: usize = 1024;
/// The limit for the children that are one level below their index page.
const MAX_TALL_CHILD_PAGES: u16 = 32;
/// Lower children branch off a long path. Holding many keeps that path within few pages.
const MAX_CHILD_PAGES: u16 = 256;
/// This many leaf pages for each worker are encoded at a time. A block's hashing can have to wait for them.
const ENCODED_PAGES_PER_WORKER: usize = 64;

/// Appends pages to a store.
pub trait PageWriter {
    /// Returns the function that gives a page its stored form, which a [`PageReader`](crate::PageReader)
    /// reverses. It can run on any thread.
    fn get_encoder(&self) -> fn(&[u8]) -> Vec<u8> {
        <[u8]>::to_vec
    }

    /// Appends `page`, in its stored form, to `stream`.
    fn append_page(&mut self, stream: Stream, page: &[u8]) -> Result<Location, LocalFault>;

    /// Appends a copy of the page at `location` to [`Stream::Old`].
    fn copy_page(&mut self, location: &Location) -> Result<Location, LocalFault>;
}

pub(crate) fn fits_leaf_page(commitment: Commitment, summary: &Summary) -> bool {
    let max_bytes = match commitment {
        Commitment::Hashed => MAX_HASHED_LEAF_PAGE_BYTES,
        Commitment::Ordered => MAX_LEAF_PAGE_BYTES,
    };
    summary.entry_count == 1 || summary.byte_count <= max_bytes
}

/// Inner nodes above stored pages, which will be part of an index page of at least `height`.
/// Growing these bottom-up gives the lowest tree of pages, whatever the shape of the binary tree.
struct Fragment {
    node: Node,
    stored_bytes: StoredBytes,
    height: u8,
    page_count: u16,
    /// Those of the pages whose height is `height - 1`.
    tall_page_count: u16,
    /// Whether the nodes were read only to be moved, and should not enter the cache.
    is_cold: bool,
}

impl Fragment {
    fn from_page(page: Arc<Page>, is_cold: bool) -> Self {
        Self {
            stored_bytes: page.reference.stored_bytes,
            height: page.reference.height.saturating_add(1),
            page_count: 1,
            tall_page_count: 1,
            node: Node::Page(page),
            is_cold,
        }
    }
}

/// A fragment is boxed to keep the frames of a deep recursion small.
type FragmentResult = Result<Box<Fragment>, LocalFault>;

pub(crate) struct PageBuilder<'a> {
    pub tree: Tree<'a>,
    pub writer: &'a mut dyn PageWriter,
    /// Pages in older segments are moved.
    pub min_segments: SegmentIds,
    /// The stream of new leaf pages.
    pub leaf_stream: Stream,
    pub written_pages: &'a mut Vec<Arc<Page>>,
    pub leaves: LeafQueue,
}

/// The changed subtrees that become leaf pages, in tree order. Workers encode them ahead of the builder.
#[derive(Default)]
pub(crate) struct LeafQueue {
    workers: WorkerPool,
    /// They precede `waiting`.
    encoded: VecDeque<(Hash, Result<Vec<u8>, LocalFault>)>,
    waiting: VecDeque<Node>,
}

impl LeafQueue {
    fn new(commitment: Commitment, root: &Node, workers: &WorkerPool) -> Self {
        let (mut stack, mut waiting) = (vec![root], VecDeque::new());
        while let Some(node) = stack.pop() {
            match node {
                Node::Page(_) => {}
                Node::Inner(inner) if !fits_leaf_page(commitment, &inner.summary) => {
                    stack.extend(inner.children.iter().rev());
                }
                _ => waiting.push_back(node.clone()),
            }
        }
        Self {
            workers: workers.clone(),
            encoded: VecDeque::new(),
            waiting,
        }
    }

    /// Returns the stored form of the leaf page of `node`.
    fn take_page(
        &mut self,
        node: &Node,
        tree: Tree<'_>,
        encoder: fn(&[u8]) -> Vec<u8>,
    ) -> Result<Vec<u8>, LocalFault> {
        let encode_leaf = |node: &Node| {
            let mut records = Vec::with_capacity(node.get_summary().byte_count);
            tree.append_records(node, &mut records)?;
            Ok(encoder(&records))
        };
        if self.encoded.is_empty() {
            let count = ENCODED_PAGES_PER_WORKER.saturating_mul(self.workers.thread_count());
            let nodes = self.waiting.drain(..count.min(self.waiting.len()));
            let encode = |node: Node| (node.get_summary().hash, encode_leaf(&node));
            self.encoded = self.workers.map(nodes, encode).into();
        }
        // A subtree inside a page that is being moved is not in the queue.
        (self
            .encoded
            .pop_front_if(|(hash, _)| *hash == node.get_summary().hash))
        .map_or_else(|| encode_leaf(node), |(_, page)| page)
    }
}

impl PageBuilder<'_> {
    /// Stores the tree `root`, and returns its top page. With `is_cold`, no page enters the cache.
    pub fn write_root(
        &mut self,
        root: &Node,
        is_cold: bool,
        workers: &WorkerPool,
    ) -> Result<Arc<Page>, LocalFault> {
        self.leaves = LeafQueue::new(self.tree.commitment, root, workers);
        let fragment = self.write_node(root, is_cold)?;
        match self.close_fragment(fragment)?.node {
            Node::Page(page) => Ok(page),
            _ => unreachable!("a closed fragment is one page"),
        }
    }

    fn write_node(&mut self, node: &Node, is_cold: bool) -> FragmentResult {
        match node {
            Node::Page(page) => self.visit_page(page, is_cold),
            Node::Inner(inner) if !fits_leaf_page(self.tree.commitment, &inner.summary) => {
                let left = self.write_node(&inner.children[0], is_cold)?;
                let right = self.write_node(&inner.children[1], is_cold)?;
                self.join_fragments(inner, left, right)
            }
            _ => self.write_leaf_page(node, is_cold),
        }
    }

    #[inline(never)]
    fn visit_page(&mut self, page: &Arc<Page>, is_cold: bool) -> FragmentResult {
        if !page.reference.oldest_segments.precedes(self.min_segments) {
            return Ok(Fragment::from_page(page.clone(), is_cold).into());
        }
        let resident = page.get_resident_node();
        if page.reference.is_leaf() {
            let location = self.writer.copy_page(&page.reference.location)?;
            return Ok(self.add_leaf_page(page.reference.summary, location, resident, is_cold));
        }
        let is_cold = is_cold || resident.is_none();
        self.write_node(&self.tree.peek_page(page)?, is_cold)
    }

    #[inline(never)]
    fn write_leaf_page(&mut self, node: &Node, is_cold: bool) -> FragmentResult {
        let summary = node.get_summary();
        let page = (self.leaves).take_page(node, self.tree, self.writer.get_encoder())?;
        let location = self.writer.append_page(self.leaf_stream, &page)?;
        // After removals, the subtree can still contain the pages that this one replaces.
        let is_reusable = !is_cold && node.get_oldest_segments() == SegmentIds::NONE;
        Ok(self.add_leaf_page(
            summary,
            location,
            is_reusable.then(|| node.clone()),
            is_cold,
        ))
    }

    fn add_leaf_page(
        &mut self,
        summary: Summary,
        location: Location,
        resident: Option<Node>,
        is_cold: bool,
    ) -> Box<Fragment> {
        let reference = PageReference {
            summary,
            height: 0,
            location,
            oldest_segments: SegmentIds::from_location(&location),
            stored_bytes: StoredBytes {
                leaf_bytes: location.length.into(),
                index_bytes: 0,
            },
        };
        self.add_page(reference, resident, is_cold)
    }

    fn add_page(
        &mut self,
        reference: PageReference,
        resident: Option<Node>,
        is_cold: bool,
    ) -> Box<Fragment> {
        let page = Page::new(reference);
        if let Some(node) = resident {
            self.tree.get_pager().cache_page(&page, node);
        }
        self.written_pages.push(page.clone());
        Fragment::from_page(page, is_cold).into()
    }

    #[inline(never)]
    fn join_fragments(
        &mut self,
        inner: &Inner,
        mut left: Box<Fragment>,
        mut right: Box<Fragment>,
    ) -> FragmentResult {
        let mut height = left.height.max(right.height);
        if left.height < height {
            left = self.close_fragment(left)?;
        } else if right.height < height {
            right = self.close_fragment(right)?;
        }
        let count_tall_pages = |height, sides: [&Fragment; 2]| {
            let sides = sides.into_iter().filter(|side| side.height == height);
            sides.map(|side| side.tall_page_count).sum::<u16>()
        };
        if count_tall_pages(height, [&left, &right]) > MAX_TALL_CHILD_PAGES
            || left.page_count.saturating_add(right.page_count) > MAX_CHILD_PAGES
        {
            (left, right) = (self.close_fragment(left)?, self.close_fragment(right)?);
            height = height.saturating_add(1);
        }
        Ok(Box::new(Fragment {
            stored_bytes: left.stored_bytes.combine(right.stored_bytes),
            height,
            page_count: left.page_count.saturating_add(right.page_count),
            tall_page_count: count_tall_pages(height, [&left, &right]),
            is_cold: left.is_cold && right.is_cold,
            node: Node::new_inner(inner.bit_index, [left.node, right.node], inner.summary),
        }))
    }

    /// Stores the inner nodes of `fragment`, if it has any, as an index page.
    fn close_fragment(&mut self, fragment: Box<Fragment>) -> FragmentResult {
        if fragment.page_count == 1 {
            return Ok(fragment);
        }
        let mut bytes = Vec::new();
        encode_index_page(&fragment.node, &mut bytes);
        let page = self.writer.get_encoder()(&bytes);
        let location = self.writer.append_page(Stream::Young, &page)?;
        let reference = PageReference {
            summary: fragment.node.get_summary(),
            height: fragment.height,
            location,
            oldest_segments: (fragment.node.get_oldest_segments())
                .select_older(SegmentIds::from_location(&location)),
            stored_bytes: fragment.stored_bytes.combine(StoredBytes {
                leaf_bytes: 0,
                index_bytes: location.length.into(),
            }),
        };
        let resident = (!fragment.is_cold).then_some(fragment.node);
        Ok(self.add_page(reference, resident, fragment.is_cold))
    }
}
