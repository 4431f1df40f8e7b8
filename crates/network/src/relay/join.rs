//! The search for a parent: a few random producers, then the shallowest vacancy below them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::address_book::Role;
use crate::error::PeerError;
use crate::message::{Message, NodeId, PeerStatus};
use crate::peer::{HANDSHAKE_TIMEOUT, Peer};
use crate::runtime::Runtime;
use crate::shared::Shared;

/// The greatest depth of a follower.
const MAX_DEPTH: usize = 16;
/// A candidate whose history is further behind the certified height than this is cut off or slow.
const MAX_CANDIDATE_LAG: u64 = 4;
/// The producers that are asked before any referral is followed.
const PRODUCER_SAMPLE_SIZE: usize = 2;
const MAX_CONNECTIONS_PER_SEARCH: usize = 8;
/// Limits how much of a search one peer can direct.
const MAX_REFERRALS_PER_PEER: usize = 2;
const MIN_BACKOFF: Duration = Duration::from_millis(200);
/// With its jitter it stays below the time for which a restarted producer waits for followers.
const MAX_BACKOFF: Duration = Duration::from_millis(600);
const MAX_HEARTBEAT_BYTES: usize = 1 << 10;

/// Returns whether a child of the node with `path` is free of cycles and within the depth limit.
pub(super) fn is_acyclic_path(shared: &Shared, path: &[NodeId]) -> bool {
    path.len() <= MAX_DEPTH && !path.contains(&shared.node_id)
}

/// Returns whether the peer with `status` can be this node's parent.
pub(crate) fn is_eligible_parent(shared: &Shared, status: &PeerStatus) -> bool {
    status.has_vacancy && is_usable_subtree(shared, status)
}

fn is_usable_subtree(shared: &Shared, status: &PeerStatus) -> bool {
    let lag = shared
        .verifier
        .get_certified_height()
        .saturating_sub(status.stored_height);
    !status.path.is_empty() && is_acyclic_path(shared, &status.path) && lag <= MAX_CANDIDATE_LAG
}

/// Searches, with randomized exponential backoff, until a peer accepts this node as its child.
pub(super) async fn find_parent<E: Runtime>(context: &E, shared: &Arc<Shared>) -> Peer<E> {
    let mut backoff = MIN_BACKOFF;
    loop {
        // Suspended peers become candidates once the others have failed repeatedly.
        if let Some(peer) = search_parent(context, shared, backoff >= MAX_BACKOFF).await {
            return peer;
        }
        context.sleep(shared.add_jitter(backoff)).await;
        backoff = MAX_BACKOFF.min(backoff * 2);
    }
}

async fn search_parent<E: Runtime>(
    context: &E,
    shared: &Arc<Shared>,
    includes_suspended: bool,
) -> Option<Peer<E>> {
    let mut visited: BTreeSet<String> = shared
        .tree
        .lock()
        .get_parent_address()
        .into_iter()
        .collect();
    // The depth of the vacancy that each referral leads to, with its address.
    let mut referrals: Vec<(usize, String)> = Vec::new();
    for connection_index in 0..MAX_CONNECTIONS_PER_SEARCH {
        let mut address = None;
        if connection_index < PRODUCER_SAMPLE_SIZE {
            let is_visited = |address: &str| visited.contains(address);
            address = shared
                .addresses
                .lock()
                .choose_address(Role::Producer, is_visited);
        }
        referrals.retain(|(_, address)| !visited.contains(address));
        // Among equal depths the latest referral is the fewest hops from its vacancy.
        let best_referral = referrals.iter().rev().min_by_key(|(depth, _)| *depth);
        let address = address.or_else(|| best_referral.map(|(_, address)| address.clone()));
        let address = address.or_else(|| {
            // The producers may be unreachable from here, or their addresses may be false.
            let is_visited = |address: &str| visited.contains(address);
            let mut addresses = shared.addresses.lock();
            match connection_index.saturating_sub(PRODUCER_SAMPLE_SIZE) {
                0 => addresses.choose_address(Role::Follower, is_visited),
                1 => addresses.choose_seed(is_visited),
                _ => None,
            }
        })?;
        visited.insert(address.clone());
        if !includes_suspended && shared.addresses.lock().is_suspended(&address) {
            continue;
        }
        let Ok(mut peer) = Peer::connect(context, shared, &address).await else {
            continue;
        };
        if subscribe_to_peer(context, shared, &mut peer).await {
            return Some(peer);
        }
        if is_usable_subtree(shared, &peer.status) {
            referrals.extend(select_referrals(shared, *peer.status));
        }
    }
    None
}

fn select_referrals(shared: &Shared, status: PeerStatus) -> impl Iterator<Item = (usize, String)> {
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
            child_depth + usize::from(referral.vacancy_distance),
            referral.address,
        )
    })
}

/// Returns whether `peer` is eligible and has accepted this node as its child.
pub(super) async fn subscribe_to_peer<E: Runtime>(
    context: &E,
    shared: &Shared,
    peer: &mut Peer<E>,
) -> bool {
    if !is_eligible_parent(shared, &peer.status) {
        return false;
    }
    let request = Message::Subscribe {
        height: shared.get_next_height() - 1,
    };
    let response = peer
        .send_request(
            context,
            shared,
            &request,
            MAX_HEARTBEAT_BYTES,
            HANDSHAKE_TIMEOUT,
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
