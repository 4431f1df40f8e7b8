//! Stores a large new state without holding its trees in memory.

use std::sync::Arc;

use meterchain_platform::WorkerPool;
use meterchain_types::{Commitment, LocalFault};

use crate::{
    PageWriter, Pager, SegmentIds, StoredState, Stream, node::Node, page::PageReference,
    page_builder::PageBuilder, pager::Page, state::Trees, tree::Tree, update::Updater,
};

/// Builds each tree of a state from records in that tree's order.
pub struct StateBuilder {
    pager: Arc<Pager>,
    trees: Trees<PageReference>,
}

impl StateBuilder {
    /// Starts an empty state with `commitment`. With [`Commitment::Hashed`], both trees need all records.
    pub fn new(pager: Arc<Pager>, commitment: Commitment) -> Self {
        let mut trees = Trees::EMPTY;
        trees.hashed.take_if(|_| commitment == Commitment::Ordered);
        Self { pager, trees }
    }

    /// Adds `records` to the tree of `commitment`. The earlier pages of `writer` must be readable.
    /// If the records follow all earlier ones, only the pages on the right edge are written again.
    pub fn append_records(
        &mut self,
        commitment: Commitment,
        records: &[u8],
        writer: &mut dyn PageWriter,
    ) -> Result<(), LocalFault> {
        let tree = Tree {
            commitment,
            pager: Some(&self.pager),
        };
        let root = match commitment {
            Commitment::Hashed => self.trees.hashed.get_or_insert(None),
            Commitment::Ordered => &mut self.trees.ordered,
        };
        let (workers, node) = (&WorkerPool::inline(), root.map(Page::new).map(Node::Page));
        let updated = tree.parse_entries(records, |entries| {
            Updater::new(tree, workers).update_root(node.as_ref(), entries)
        });
        let updated = updated
            .map_err(|error| LocalFault::Corruption(format!("imported state: {error}")))??;
        let mut builder = PageBuilder {
            tree,
            writer,
            min_segments: SegmentIds::default(),
            leaf_stream: Stream::Old,
            written_pages: &mut Vec::new(),
            leaves: Default::default(),
        };
        if let Some(updated) = updated {
            *root = Some(builder.write_root(&updated, true, workers)?.reference);
        }
        Ok(())
    }

    /// Returns the state built so far.
    pub fn get_stored_state(&self) -> StoredState {
        StoredState(self.trees.clone())
    }
}
