//! Answers the consensus engine's questions about blocks.

use std::time::Duration;

use meterchain_consensus::ViewContext;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::SignedHeader;
use meterchain_types::timing::{EARLY_VOTE_TIME, MAX_CLOCK_WAIT, get_time_until_slot};

use super::tree::{BlockTree, Verdict};
use crate::mailbox::{Query, QueryKind};

pub(super) enum Answer {
    Known(bool),
    /// The block gets a vote to notarize, although its replay has not ended.
    EarlyVote,
    AwaitingData,
    AwaitingClock(Duration),
}

/// `stored_height` is the last final height on disk. The tree finalizes a block before it is synced.
/// `streamed_header` is that of the query's round, if its whole stream has arrived.
pub(super) fn evaluate_query(
    query: &Query,
    tree: &BlockTree,
    streamed_header: Option<&SignedHeader>,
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
        (None, None) => match streamed_header.filter(|header| header.id() == query.block_id) {
            Some(header) if matches!(query.question, QueryKind::Verify(_)) => {
                (header, false, false)
            }
            _ => return Answer::AwaitingData,
        },
    };
    match &query.question {
        QueryKind::IsEpochBoundary => Answer::Known(header.next_epoch.is_some()),
        QueryKind::Verify(view) if !is_built_for(header, view) => Answer::Known(false),
        QueryKind::Verify(_) if is_valid || can_vote_early(header, tree) => {
            match get_time_until_slot(header.slot, now_us).checked_sub(EARLY_VOTE_TIME) {
                Some(delay) if delay > MAX_CLOCK_WAIT => Answer::Known(false),
                Some(delay) if !delay.is_zero() => Answer::AwaitingClock(delay),
                _ if is_valid => Answer::Known(true),
                _ => Answer::EarlyVote,
            }
        }
        QueryKind::Certify(_) if is_valid && is_durable => {
            emit_event(NodeEvent::BlockCertified {
                block_id: query.block_id.0,
                height: header.height,
            });
            Answer::Known(true)
        }
        QueryKind::Certify(_) if tree.get_node(&query.block_id).is_none() => {
            emit_event(NodeEvent::CertificationAwaitsFinalBlock);
            Answer::AwaitingData
        }
        _ if tree
            .walk_ancestry(&query.block_id)
            .any(|node| matches!(node.verdict, Verdict::Invalid(_))) =>
        {
            Answer::Known(false)
        }
        _ => Answer::AwaitingData,
    }
}

/// Returns whether only the replay of its own block keeps `header` from a verdict, and the rules leave
/// that verdict to the vote to finalize.
fn can_vote_early(header: &SignedHeader, tree: &BlockTree) -> bool {
    (tree.get_node(&header.id())).is_none_or(|node| matches!(node.verdict, Verdict::Pending))
        && (tree.get_state(&header.parent_id))
            .and_then(|parent| parent.epoch.get_rules().ok())
            .is_some_and(|rules| rules.has_early_votes)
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
            question: QueryKind::Certify(Round::of_header(&block.header)),
            reply: oneshot::channel().0,
        };
        assert!(matches!(
            evaluate_query(&query, &tree, None, Some(0), 0),
            Answer::AwaitingData
        ));
        assert!(matches!(
            evaluate_query(&query, &tree, None, Some(1), 0),
            Answer::Known(true)
        ));
    }
}
