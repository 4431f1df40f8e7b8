//! Stores states, and lets later states replace their nodes with the stored pages.

use std::sync::{Arc, OnceLock, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_platform::WorkerPool;
use meterchain_types::{Commitment, Hash, LocalFault};

use crate::{
    Lease, PageWriter, Pager, SegmentIds, State, StoredBytes, Stream, Summary,
    node::Node,
    page::PageReference,
    page_builder::{PageBuilder, fits_leaf_page},
    pager::Page,
    state::{Backing, Trees},
    tree::join_on_workers,
};

/// Fewer changed nodes are not worth a task of their own.
const MIN_TASK_MEMORY_BYTES: usize = 256 << 10;

/// The top pages of a stored state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredState(pub(crate) Trees<PageReference>);

impl StoredState {
    /// The state without entries.
    pub const EMPTY: Self = Self(Trees::EMPTY);

    /// Returns the root and the size of the contents.
    pub fn get_summary(&self) -> Summary {
        (self.0.get_committed_root()).map_or(Summary::EMPTY, |root| root.summary)
    }

    /// Returns the length of the pages that the state uses.
    pub fn get_stored_bytes(&self) -> StoredBytes {
        (self.0.iter_roots()).fold(StoredBytes::default(), |total, root| {
            total.combine(root.stored_bytes)
        })
    }

    /// Returns the oldest segments that hold one of its pages.
    pub fn get_oldest_segments(&self) -> SegmentIds {
        (self.0.iter_roots()).fold(SegmentIds::NONE, |oldest, root| {
            oldest.select_older(root.oldest_segments)
        })
    }

    /// Returns the state for reading, with none of its pages in memory. `lease` must keep its segments.
    pub fn open_reader(&self, pager: &Arc<Pager>, lease: Lease) -> State {
        let trees = self.0.map_roots(|_, root| Node::Page(Page::new(*root)));
        State::from_trees(trees, Some(Backing::new(pager.clone(), lease, None)))
    }
}

#[expect(clippy::disallowed_types, reason = "it is never iterated")]
type PagesByHash = std::collections::HashMap<Hash, (PageReference, Weak<Page>), ahash::RandomState>;

/// The pages that one checkpoint wrote, linked to those of the next checkpoint.
pub(crate) struct Generation {
    pages: PagesByHash,
    lease: Lease,
    next: OnceLock<Arc<Generation>>,
}

impl Drop for Generation {
    /// Unlinks iteratively, because a state that was held for long releases a long list.
    fn drop(&mut self) {
        let mut next = self.next.take();
        while let Some(mut generation) = next.and_then(Arc::into_inner) {
            next = generation.next.take();
        }
    }
}

/// A store's handle on its newest stored state.
pub struct Checkpoint {
    pager: Arc<Pager>,
    generation: Arc<Generation>,
    /// Keeps the written pages in the cache until later states have adopted them.
    trees: Trees<Node>,
}

/// A state whose pages have been appended, but may not be readable or durable yet.
pub struct PendingCheckpoint {
    /// What the store has to record.
    pub stored: StoredState,
    trees: Trees<Node>,
    pages: PagesByHash,
}

impl Checkpoint {
    /// Opens `stored`, whose segments `lease` keeps. Only its top pages are read.
    pub fn open(
        pager: &Arc<Pager>,
        stored: &StoredState,
        lease: Lease,
    ) -> Result<(Self, State), LocalFault> {
        let reader = stored.open_reader(pager, lease.clone());
        reader.trees.try_map_roots(|commitment, root| match root {
            Node::Page(page) => reader.get_tree(commitment).load_page(page),
            _ => Ok(root.clone()),
        })?;
        let generation = Arc::new(Generation {
            pages: PagesByHash::default(),
            lease: lease.clone(),
            next: OnceLock::new(),
        });
        let backing = Backing::new(pager.clone(), lease, Some(generation.clone()));
        let checkpoint = Self {
            pager: pager.clone(),
            generation,
            trees: Trees::EMPTY,
        };
        Ok((
            checkpoint,
            State::from_trees(reader.trees.clone(), Some(backing)),
        ))
    }

    /// Returns the lease on the segments of the stored state.
    pub fn get_lease(&self) -> &Lease {
        &self.generation.lease
    }

    /// Appends the pages of `state` that are not stored, or are in segments below `min_segments`.
    /// Those must not be below the segments of [`Self::get_lease`].
    pub fn write_state(
        &self,
        state: &State,
        min_segments: SegmentIds,
        writer: &mut dyn PageWriter,
    ) -> Result<PendingCheckpoint, LocalFault> {
        let state = state.adopt_stored_pages();
        let generation = (state.backing.as_ref()).and_then(|backing| backing.generation.as_ref());
        if !generation.is_some_and(|generation| Arc::ptr_eq(generation, &self.generation)) {
            return Err(LocalFault::Storage(format!(
                "state {} does not descend from a state of this store",
                state.root()
            )));
        }
        let mut written_pages = Vec::new();
        let roots = state.trees.try_map_roots(|commitment, root| {
            let mut builder = PageBuilder {
                tree: state.get_tree(commitment),
                writer,
                min_segments,
                leaf_stream: Stream::Young,
                written_pages: &mut written_pages,
                leaves: Default::default(),
            };
            builder.write_root(root, false, &state.workers)
        })?;
        let pages = written_pages.iter().map(|page| {
            let reference = page.reference;
            (reference.summary.hash, (reference, Arc::downgrade(page)))
        });
        Ok(PendingCheckpoint {
            stored: StoredState(roots.map_roots(|_, page| page.reference)),
            trees: roots.map_roots(|_, page| Node::Page(page.clone())),
            pages: pages.collect(),
        })
    }

    /// Records that the pages of `pending` are readable, and that `lease` keeps them.
    pub fn advance(&mut self, pending: PendingCheckpoint, lease: Lease) {
        let generation = Generation {
            pages: pending.pages,
            lease,
            next: OnceLock::new(),
        };
        let next = self.generation.next.get_or_init(|| Arc::new(generation));
        self.generation = next.clone();
        self.trees = pending.trees;
        self.pager.purge_queue();
    }
}

impl State {
    /// Returns an equal state in which the pages of all later checkpoints replace the nodes with
    /// the same hashes. That lets those nodes be evicted, and older segments be deleted.
    pub(crate) fn adopt_stored_pages(&self) -> Self {
        let mut state = self.clone();
        let Some(backing) = &mut state.backing else {
            return state;
        };
        let next = (backing.generation.as_ref()).and_then(|generation| generation.next.get());
        let generations = Vec::from_iter(std::iter::successors(next, |next| next.next.get()));
        let Some(newest) = generations.last().copied().cloned() else {
            return state;
        };
        state.trees = self.trees.map_roots(|commitment, root| {
            replace_stored_nodes(commitment, root, &generations, &self.workers)
                .unwrap_or_else(|| root.clone())
        });
        // A page that the checkpoint merged with another has no replacement. The next one moves it.
        let min_segments = newest.lease.get_oldest_segments();
        if !(state.trees.iter_roots()).any(|root| root.get_oldest_segments().precedes(min_segments))
        {
            backing.lease = newest.lease.clone();
        }
        backing.generation = Some(newest);
        state
    }
}

/// Returns `None` if nothing in the subtree is replaced.
fn replace_stored_nodes(
    commitment: Commitment,
    node: &Node,
    generations: &[&Arc<Generation>],
    workers: &WorkerPool,
) -> Option<Node> {
    if let Some(page) = find_page(&node.get_summary().hash, generations) {
        return Some(Node::Page(page));
    }
    let inner = match node {
        Node::Inner(inner) if !fits_leaf_page(commitment, &inner.summary) => inner,
        _ => return None,
    };
    let [left, right] = &inner.children;
    let replace = |child| move || replace_stored_nodes(commitment, child, generations, workers);
    let replaced = match left.get_memory_bytes().min(right.get_memory_bytes()) {
        MIN_TASK_MEMORY_BYTES.. => join_on_workers(workers, replace(left), replace(right)),
        _ => (replace(left)(), replace(right)()),
    };
    let children = match replaced {
        (None, None) => return None,
        (new_left, new_right) => [
            new_left.unwrap_or_else(|| left.clone()),
            new_right.unwrap_or_else(|| right.clone()),
        ],
    };
    Some(Node::new_inner(inner.bit_index, children, inner.summary))
}

#[inline(never)]
fn find_page(hash: &Hash, generations: &[&Arc<Generation>]) -> Option<Arc<Page>> {
    let mut newest_first = generations.iter().rev();
    let (reference, page) = newest_first.find_map(|generation| generation.pages.get(hash))?;
    Some(page.upgrade().unwrap_or_else(|| Page::new(*reference)))
}
