//! The blocks above the last final block, with their verdicts and speculative states.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_types::{Block, Hash, SignedHeader};

use crate::wire::Round;

/// How many final headers stay known, for a consensus engine that asks about them late.
pub(crate) const FINAL_HEADER_COUNT: usize = 32;

pub(super) enum Verdict {
    /// The parent has no verdict yet.
    Pending,
    Valid(ChainState),
    /// The block breaks a rule, which the text names.
    Invalid(String),
}

pub(super) struct TreeNode {
    pub block: Block,
    pub verdict: Verdict,
    /// Whether the block is synced to this node's disk.
    pub is_durable: bool,
}

pub(super) struct BlockTree {
    final_state: ChainState,
    final_headers: VecDeque<Arc<SignedHeader>>,
    nodes: BTreeMap<Hash, TreeNode>,
}

impl BlockTree {
    /// `final_headers` ends with the header of `final_state`.
    pub fn new(final_state: ChainState, final_headers: Vec<Arc<SignedHeader>>) -> Self {
        Self {
            final_state,
            final_headers: final_headers.into(),
            nodes: BTreeMap::new(),
        }
    }

    pub fn final_state(&self) -> &ChainState {
        &self.final_state
    }

    pub fn get_node(&self, block_id: &Hash) -> Option<&TreeNode> {
        self.nodes.get(block_id)
    }

    pub fn get_node_mut(&mut self, block_id: &Hash) -> Option<&mut TreeNode> {
        self.nodes.get_mut(block_id)
    }

    pub fn get_final_header(&self, block_id: &Hash) -> Option<&SignedHeader> {
        self.final_headers
            .iter()
            .rev()
            .find(|header| header.id() == *block_id)
            .map(Arc::as_ref)
    }

    /// Returns the state after the last final block or after a valid block above it.
    pub fn get_state(&self, block_id: &Hash) -> Option<&ChainState> {
        match self.nodes.get(block_id) {
            Some(TreeNode {
                verdict: Verdict::Valid(state),
                ..
            }) => Some(state),
            _ => (self.final_state.header.id() == *block_id).then_some(&self.final_state),
        }
    }

    /// Adds `block` unless it is known or can no longer become final.
    pub fn insert(&mut self, block: Block, is_durable: bool) {
        if can_extend(&self.final_state.header, &block.header) {
            self.nodes.entry(block.id()).or_insert(TreeNode {
                block,
                verdict: Verdict::Pending,
                is_durable,
            });
        }
    }

    pub fn remove(&mut self, block_id: &Hash) {
        self.nodes.remove(block_id);
    }

    /// Returns a pending block whose parent is valid, with the parent's state.
    pub fn find_replayable(&self) -> Option<(Block, ChainState)> {
        self.nodes
            .values()
            .filter(|node| matches!(node.verdict, Verdict::Pending))
            .find_map(|node| {
                Some((
                    node.block.clone(),
                    self.get_state(&node.block.header.parent_id)?.clone(),
                ))
            })
    }

    /// Iterates from `block_id` toward the last final block, while the blocks are known.
    pub fn walk_ancestry(&self, block_id: &Hash) -> impl Iterator<Item = &TreeNode> {
        std::iter::successors(self.nodes.get(block_id), |node| {
            self.nodes.get(&node.block.header.parent_id)
        })
    }

    /// Returns the block whose absence keeps `block_id` of `round` from a verdict, with its round.
    pub fn find_missing(&self, block_id: Hash, round: Round) -> Option<(Hash, Round)> {
        let (missing_id, round) =
            self.walk_ancestry(&block_id)
                .last()
                .map_or((block_id, round), |node| {
                    let header = &node.block.header;
                    (
                        header.parent_id,
                        Round {
                            epoch: header.epoch,
                            view: header.parent_view,
                        },
                    )
                });
        (round > Round::of_header(&self.final_state.header)
            && self.get_final_header(&missing_id).is_none())
        .then_some((missing_id, round))
    }

    /// Returns the state after the latest valid block whose round `is_eligible`.
    pub fn get_head(&self, is_eligible: impl Fn(Round) -> bool) -> &ChainState {
        self.nodes
            .keys()
            .filter_map(|block_id| self.get_state(block_id))
            .filter(|state| is_eligible(Round::of_header(&state.header)))
            .max_by_key(|state| Round::of_header(&state.header))
            .unwrap_or(&self.final_state)
    }

    /// Makes a child of the last final block final. Returns the length of the longest valid branch that this abandons.
    pub fn finalize(&mut self, state: ChainState) -> usize {
        let final_id = state.header.id();
        let mut abandoned_depth = 0;
        let mut removed_ids = Vec::new();
        for (block_id, node) in &self.nodes {
            let mut ancestry = self
                .walk_ancestry(block_id)
                .take_while(|ancestor| ancestor.block.id() != final_id);
            if ancestry.any(|ancestor| !can_extend(&state.header, &ancestor.block.header)) {
                removed_ids.push(*block_id);
                if matches!(node.verdict, Verdict::Valid(_)) {
                    abandoned_depth = abandoned_depth.max(self.walk_ancestry(block_id).count());
                }
            }
        }
        for block_id in removed_ids.iter().chain([&final_id]) {
            self.nodes.remove(block_id);
        }
        if self.final_headers.len() >= FINAL_HEADER_COUNT {
            self.final_headers.pop_front();
        }
        self.final_headers.push_back(state.header.clone());
        self.final_state = state;
        abandoned_depth
    }
}

/// Returns false if `header` is certain not to descend from `final_header`.
fn can_extend(final_header: &SignedHeader, header: &SignedHeader) -> bool {
    Round::of_header(header) > Round::of_header(final_header)
        && (header.parent_id == final_header.id() || header.height > final_header.height + 1)
}
