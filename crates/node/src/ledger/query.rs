//! Answers the consensus engine's questions about blocks.

use std::time::Duration;

use meterchain_consensus::ViewContext;
use meterchain_types::{SignedHeader, get_block_time_us};

use super::Ledger;
use super::tree::{BlockTree, Verdict};
use crate::mailbox::{Query, Question};

/// A producer votes once its clock is at most this far before the block time.
const EARLY_VOTE_US: u64 = 100_000;

enum Answer {
    Known(bool),
    AwaitingData,
    AwaitingClock(Duration),
}

impl Ledger {
    /// Returns the shortest time for which an open query waits on the clock alone.
    pub(super) fn answer_queries(&mut self) -> Option<Duration> {
        let stored_height = self.services.history.get_final_height().ok().flatten();
        let now_us = self.services.clocks.wall.now_us();
        let mut clock_delays = Vec::new();
        for query in std::mem::take(&mut self.queries)
            .into_iter()
            .filter(|query| !query.reply.is_closed())
        {
            match evaluate_query(&query, &self.tree, stored_height, now_us) {
                Answer::Known(answer) => {
                    let _ = query.reply.send(answer);
                    continue;
                }
                Answer::AwaitingClock(delay) => clock_delays.push(delay),
                Answer::AwaitingData => {}
            }
            self.queries.push(query);
        }
        clock_delays.into_iter().min()
    }
}

/// `stored_height` is the last final height on disk. The tree finalizes a block before it is synced.
fn evaluate_query(
    query: &Query,
    tree: &BlockTree,
    stored_height: Option<u64>,
    now_us: u64,
) -> Answer {
    let (header, is_valid, is_durable) = match (
        tree.get_node(&query.block_id),
        tree.get_final_header(&query.block_id),
    ) {
        (Some(node), _) => (
            node.block.header.as_ref(),
            matches!(node.verdict, Verdict::Valid(_)),
            node.is_durable,
        ),
        (None, Some(header)) => (header, true, stored_height >= Some(header.height)),
        (None, None) => return Answer::AwaitingData,
    };
    match &query.question {
        Question::IsEpochBoundary => Answer::Known(header.next_epoch.is_some()),
        Question::Verify(view) if !is_built_for(header, view) => Answer::Known(false),
        Question::Verify(_) if is_valid => match get_time_until_slot(header.slot, now_us)
            .checked_sub(Duration::from_micros(EARLY_VOTE_US))
        {
            Some(delay) if !delay.is_zero() => Answer::AwaitingClock(delay),
            _ => Answer::Known(true),
        },
        Question::Certify(_) if is_valid && is_durable => Answer::Known(true),
        _ if tree
            .walk_ancestry(&query.block_id)
            .any(|node| matches!(node.verdict, Verdict::Invalid(_))) =>
        {
            Answer::Known(false)
        }
        _ => Answer::AwaitingData,
    }
}

/// Returns how far the block time of `slot` is ahead of `now_us`.
pub(super) fn get_time_until_slot(slot: u64, now_us: u64) -> Duration {
    let block_time_us = get_block_time_us(slot).unwrap_or(u64::MAX);
    Duration::from_micros(block_time_us.saturating_sub(now_us))
}

fn is_built_for(header: &SignedHeader, view: &ViewContext) -> bool {
    (
        header.epoch,
        header.view,
        header.parent_view,
        header.parent_id,
    ) == (view.epoch, view.view, view.parent_view, view.parent_id)
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::TestChain;
    use tokio::sync::oneshot;

    use super::*;
    use crate::wire::Round;

    #[test]
    fn final_block_is_certified_only_once_it_is_on_disk() {
        let mut chain = TestChain::default();
        let block = chain.append_block(&[]);
        let tree = BlockTree::new(chain.head, vec![block.header.clone()]);
        let query = Query {
            block_id: block.id(),
            question: Question::Certify(Round::of_header(&block.header)),
            reply: oneshot::channel().0,
        };
        assert!(matches!(
            evaluate_query(&query, &tree, Some(0), 0),
            Answer::AwaitingData
        ));
        assert!(matches!(
            evaluate_query(&query, &tree, Some(1), 0),
            Answer::Known(true)
        ));
    }
}
