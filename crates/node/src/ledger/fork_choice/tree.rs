//! The blocks above the last final block, with their verdicts and speculative states.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_types::{Block, Hash, SignedHeader};

use crate::recovery::FINAL_HEADER_COUNT;
use crate::wire::Round;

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
    /// Whether the committer got the block before its verdict.
    pub is_stored_early: bool,
    /// Whether the block came from the disk or its replay was cancelled. It then gets a verdict only
    /// if something waits for one.
    pub is_deferred: bool,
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

    pub fn get_final_header_at(&self, height: u64) -> Option<&Arc<SignedHeader>> {
        let mut headers = self.final_headers.iter().rev();
        headers.find(|header| header.height == height)
    }

    /// Returns false if `header` is certain not to descend from the last final block.
    pub fn can_extend(&self, header: &SignedHeader) -> bool {
        can_extend(&self.final_state.header, header)
    }

    /// Returns the latest of `block_id` and its ancestors that is not in the tree.
    pub fn find_root_id(&self, block_id: Hash) -> Hash {
        let oldest = self.walk_ancestry(&block_id).last();
        oldest.map_or(block_id, |node| node.block.header.parent_id)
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
        if self.can_extend(&block.header) {
            self.nodes.entry(block.id()).or_insert(TreeNode {
                block,
                verdict: Verdict::Pending,
                is_durable,
                is_stored_early: false,
                is_deferred: is_durable,
            });
        }
    }

    pub fn remove(&mut self, block_id: &Hash) {
        self.nodes.remove(block_id);
    }

    /// Removes the blocks without a child whose round `is_abandoned`.
    pub fn remove_leaves(&mut self, is_abandoned: impl Fn(Round) -> bool) {
        let parent_ids: BTreeSet<Hash> = self
            .nodes
            .values()
            .map(|node| node.block.header.parent_id)
            .collect();
        self.nodes.retain(|block_id, node| {
            parent_ids.contains(block_id) || !is_abandoned(Round::of_header(&node.block.header))
        });
    }

    /// Returns the pending blocks whose parents are valid, with the parents' states.
    pub fn list_replayable(&self) -> impl Iterator<Item = (&TreeNode, &ChainState)> {
        (self.nodes.values())
            .filter(|node| matches!(node.verdict, Verdict::Pending))
            .filter_map(|node| Some((node, self.get_state(&node.block.header.parent_id)?)))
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
        for block_id in &removed_ids {
            self.nodes.remove(block_id);
        }
        self.advance_final_block(state);
        abandoned_depth
    }

    /// Like [`Self::finalize`], but it leaves the abandoned branches for the next call of that.
    pub fn advance_final_block(&mut self, state: ChainState) {
        self.nodes.remove(&state.header.id());
        if self.final_headers.len() >= FINAL_HEADER_COUNT {
            self.final_headers.pop_front();
        }
        self.final_headers.push_back(state.header.clone());
        self.final_state = state;
    }
}

/// Returns false if `header` is certain not to descend from `final_header`.
fn can_extend(final_header: &SignedHeader, header: &SignedHeader) -> bool {
    Round::of_header(header) > Round::of_header(final_header)
        && (header.parent_id == final_header.id() || header.height > final_header.height + 1)
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::TestChain;

    use super::*;

    /// Returns three blocks on genesis, in views 1 to 3. Each `missed_slot_count` gives another fork.
    fn build_branch(missed_slot_count: u64) -> [(Block, ChainState); 3] {
        let mut chain = TestChain::default();
        chain.next_slot += missed_slot_count;
        std::array::from_fn(|_| (chain.append_block(&[]), chain.head.clone()))
    }

    fn create_tree<'a>(
        valid_blocks: impl IntoIterator<Item = &'a (Block, ChainState)>,
    ) -> BlockTree {
        let genesis = TestChain::default().head;
        let mut tree = BlockTree::new(genesis.clone(), vec![genesis.header]);
        for (block, state) in valid_blocks {
            tree.insert(block.clone(), false);
            tree.get_node_mut(&block.id()).unwrap().verdict = Verdict::Valid(state.clone());
        }
        tree
    }

    #[test]
    fn blocks_in_reverse_order_become_replayable_with_the_first() {
        let (mut tree, [(first, _), (second, _), (third, _)]) = (create_tree([]), build_branch(0));
        let (tip_id, tip_round) = (third.id(), Round::of_header(&third.header));
        for block in [&third, &second, &first] {
            assert!(tree.list_replayable().next().is_none());
            assert_eq!(
                tree.find_missing(tip_id, tip_round),
                Some((block.id(), Round::of_header(&block.header)))
            );
            tree.insert(block.clone(), false);
        }
        assert_eq!(tree.find_missing(tip_id, tip_round), None);
        assert_eq!(tree.list_replayable().next().unwrap().0.block, first);
    }

    #[test]
    fn finalization_keeps_only_descendants() {
        let (kept, abandoned) = (build_branch(0), build_branch(1));
        let mut tree = create_tree(kept.iter().chain(&abandoned));
        assert_eq!(tree.finalize(kept[0].1.clone()), 3);
        for (block, _) in [&kept[0], &abandoned[0], &abandoned[1]] {
            tree.insert(block.clone(), false);
        }
        assert_eq!(
            BTreeSet::from_iter(tree.nodes.keys().copied()),
            [kept[1].0.id(), kept[2].0.id()].into()
        );
        assert!(tree.get_final_header(&kept[0].0.id()).is_some());
        assert_eq!(tree.finalize(kept[1].1.clone()), 0);
    }

    #[test]
    fn head_is_the_latest_eligible_valid_block() {
        let branch = build_branch(0);
        let mut tree = create_tree(&branch[..2]);
        for (block, _) in &branch {
            tree.insert(block.clone(), false);
        }
        let heights = [0, 1, 3].map(|view| tree.get_head(|round| round.view <= view).header.height);
        assert_eq!(heights, [0, 1, 2]);
    }

    #[test]
    fn removing_leaves_keeps_every_ancestry_complete() {
        let (kept, abandoned) = (build_branch(0), build_branch(1));
        let mut tree = create_tree(kept.iter().chain(&abandoned[..1]));
        tree.remove_leaves(|round| round.view < 3);
        assert_eq!(
            (
                tree.nodes.len(),
                tree.walk_ancestry(&kept[2].0.id()).count()
            ),
            (3, 3)
        );
    }
}
