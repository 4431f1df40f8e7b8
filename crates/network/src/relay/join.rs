//! The search for a parent: the nearest of a few producers, or the shallowest vacancy below them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::MAX_CONTROL_FRAME_BYTES;
use super::route::is_clearly_longer;
use crate::SyncStatus;
use crate::address_book::Role;
use crate::error::PeerError;
use crate::message::{Message, NodeId, PeerStatus};
use crate::peer::{HANDSHAKE_TIMEOUT, MAX_ROUND_TRIP, Peer};
use crate::runtime::{Runtime, run_with_timeout};
use crate::shared::NetworkState;

/// The greatest depth of a follower.
const MAX_DEPTH: usize = 16;
/// The producers that are asked, all at once, before any referral is followed.
const PRODUCER_SAMPLE_SIZE: usize = 3;
/// The rounds of connections in one search. Each round after the first has at most two.
pub(super) const MAX_ROUNDS_PER_SEARCH: usize = 5;
/// A round waits this long after its first handshake for the others, so a frozen peer costs no more.
const EXTRA_HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(20);
/// Limits how much of a search one peer can direct.
const MAX_REFERRALS_PER_PEER: usize = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(200);
/// With its jitter it stays below the time for which a restarted producer waits for followers.
const MAX_BACKOFF: Duration = Duration::from_millis(600);
/// The pause before each search that waits for [`MAX_ROUND_TRIP`].
const DISTANT_SEARCH_DELAY: Duration = Duration::from_secs(3);

/// Returns whether a child of the node with `path` is free of cycles and within the depth limit.
pub(super) fn is_acyclic_path(shared: &NetworkState, path: &[NodeId]) -> bool {
    path.len() <= MAX_DEPTH && !path.contains(&shared.node_id)
}

/// Returns whether the peer with `status` can be this node's parent.
fn is_eligible_parent(shared: &NetworkState, status: &PeerStatus) -> bool {
    status.has_vacancy && is_usable_subtree(shared, status)
}

/// Returns whether the peer with `status`, or a node below it, could be this node's parent.
pub(crate) fn is_usable_subtree(shared: &NetworkState, status: &PeerStatus) -> bool {
    let certified_height = shared.verifier.get_certified_height();
    !status.path.is_empty()
        && is_acyclic_path(shared, &status.path)
        && SyncStatus::from_heights(status.stored_height, certified_height) < SyncStatus::Behind
}

/// Searches, with randomized exponential backoff, until a peer accepts this node as its child.
/// The peer does not have `excluded_id` on its path.
pub(super) async fn find_parent<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    excluded_id: Option<NodeId>,
) -> Peer<E> {
    let search = |includes_suspended, timeout| {
        search_parent(context, shared, excluded_id, includes_suspended, timeout)
    };
    let near_search = async {
        let mut backoff = MIN_BACKOFF;
        loop {
            // Suspended peers become candidates once the others have failed repeatedly.
            if let Some(peer) = search(backoff >= MAX_BACKOFF, HANDSHAKE_TIMEOUT).await {
                return peer;
            }
            context.sleep(shared.add_jitter(backoff)).await;
            backoff = MAX_BACKOFF.min(backoff.saturating_mul(2));
        }
    };
    // A distant peer looks like a frozen one, so the wait for it must not hold up `near_search`.
    let distant_search = async {
        loop {
            context.sleep(DISTANT_SEARCH_DELAY).await;
            if let Some(peer) = Box::pin(search(true, MAX_ROUND_TRIP)).await {
                return peer;
            }
        }
    };
    tokio::select! {
        biased;
        peer = near_search => peer,
        peer = distant_search => peer,
    }
}

async fn search_parent<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    excluded_id: Option<NodeId>,
    includes_suspended: bool,
    timeout: Duration,
) -> Option<Peer<E>> {
    let mut visited = BTreeSet::from_iter(shared.tree.lock().get_parent_address());
    // The depth of the vacancy that each referral leads to, with its address.
    let mut referrals: Vec<(usize, String)> = Vec::new();
    for round in 0..MAX_ROUNDS_PER_SEARCH {
        let mut addresses = choose_addresses(shared, round, &mut referrals, &mut visited);
        addresses
            .retain(|address| includes_suspended || !shared.addresses.lock().is_suspended(address));
        let mut peers = connect_to_nearest(context, shared, &addresses, timeout).await;
        peers.retain(|peer| {
            is_usable_subtree(shared, &peer.status)
                && excluded_id.is_none_or(|id| !peer.status.path.contains(&id))
        });
        let min_delay = peers.iter().map(|peer| peer.get_route().delay).min();
        peers.sort_by_key(|peer| {
            let route = peer.get_route();
            let is_far = min_delay.is_some_and(|delay| is_clearly_longer(route.delay, delay, 1));
            (is_far, route.depth, route.sibling_count)
        });
        for mut peer in peers {
            if subscribe_to_peer(context, shared, &mut peer).await {
                return Some(peer);
            }
            referrals.extend(select_referrals(shared, *peer.status));
        }
    }
    None
}

/// Returns the addresses for one round of a search, and marks them as `visited`.
fn choose_addresses(
    shared: &NetworkState,
    round: usize,
    referrals: &mut Vec<(usize, String)>,
    visited: &mut BTreeSet<String>,
) -> Vec<String> {
    let mut book = shared.addresses.lock();
    let mut addresses = Vec::new();
    for index in 0..if round == 0 { PRODUCER_SAMPLE_SIZE } else { 2 } {
        let is_visited = |address: &str| visited.contains(address);
        referrals.retain(|(_, address)| !is_visited(address));
        // Among equal depths the latest referral is the fewest hops from its vacancy.
        let best_referral = referrals.iter().rev().min_by_key(|(depth, _)| *depth);
        let address = match (round, index, best_referral) {
            // A new node learns of most producers only in its first round.
            (0 | 1, 0, _) => book.choose_address(Role::Producer, is_visited),
            (0, _, _) => book.choose_near_producer(is_visited),
            (_, _, Some((_, address))) => Some(address.clone()),
            // The producers may be unreachable from here, or their addresses may be false.
            (1, _, None) => book.choose_address(Role::Follower, is_visited),
            (2, 0, None) => book.choose_seed(is_visited),
            _ => None,
        };
        visited.extend(address.clone());
        addresses.extend(address);
    }
    addresses
}

/// Connects to all `addresses` at once, and returns the first peer and those that closely follow it.
async fn connect_to_nearest<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    addresses: &[String],
    timeout: Duration,
) -> Vec<Peer<E>> {
    let mut attempts: FuturesUnordered<_> = (addresses.iter())
        .map(|address| Peer::connect_with_timeout(context, shared, address, timeout))
        .collect();
    let mut peers: Vec<Peer<E>> = Vec::new();
    while !peers
        .last()
        .is_some_and(|peer| is_usable_subtree(shared, &peer.status))
        && let Some(result) = attempts.next().await
    {
        peers.extend(result);
    }
    let remaining = async {
        while let Some(result) = attempts.next().await {
            peers.extend(result);
        }
    };
    let _ = run_with_timeout(context, EXTRA_HANDSHAKE_TIMEOUT, remaining).await;
    peers
}

pub(super) fn select_referrals(
    shared: &NetworkState,
    status: PeerStatus,
) -> impl Iterator<Item = (usize, String)> {
    let mut referrals = status.referrals;
    // Nodes that join at the same time take different branches.
    let rotation = shared
        .node_id
        .checked_rem(referrals.len() as u64)
        .unwrap_or(0);
    referrals.rotate_left(rotation as usize);
    let addresses = shared.addresses.lock();
    referrals.sort_by_key(|referral| {
        (
            addresses.is_suspended(&referral.address),
            referral.vacancy_distance,
        )
    });
    let child_depth = status.path.len();
    let selected = referrals.into_iter().take(MAX_REFERRALS_PER_PEER);
    selected.map(move |referral| {
        (
            child_depth.saturating_add(referral.vacancy_distance.into()),
            referral.address,
        )
    })
}

/// Returns whether `peer` is eligible and has accepted this node as its child.
pub(super) async fn subscribe_to_peer<E: Runtime>(
    context: &E,
    shared: &NetworkState,
    peer: &mut Peer<E>,
) -> bool {
    if !is_eligible_parent(shared, &peer.status) {
        return false;
    }
    // A producer repeats the certificates apart from the blocks, and a follower does not.
    let streamed_height = match peer.status.path.len() {
        1 => shared.tree.lock().streamed_height,
        _ => 0,
    };
    let request = Message::Subscribe {
        height: shared.get_queued_height().max(streamed_height),
    };
    let response = peer
        .send_request(
            context,
            shared,
            &request,
            MAX_CONTROL_FRAME_BYTES,
            HANDSHAKE_TIMEOUT.saturating_add(peer.round_trip),
        )
        .await;
    let error = match response.and_then(|frame| Ok(Message::from_frame(&frame)?)) {
        Ok(Message::ParentHeartbeat { path }) if is_acyclic_path(shared, &path) => {
            peer.status.path = path;
            return true;
        }
        Ok(_) => PeerError::Unexpected("ParentHeartbeat with an acyclic path"),
        Err(error) => error,
    };
    shared.record_failure(&peer.address, &error);
    false
}
