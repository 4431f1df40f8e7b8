//! The connection to the parent.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;

use super::join::{
    MAX_ROUNDS_PER_SEARCH, find_parent, is_acyclic_path, select_referrals, subscribe_to_peer,
};
use super::route::is_clearly_longer;
use super::uplink::PingClock;
use super::{ParentCommand, Segment};
use crate::Host;
use crate::connection::FrameReader;
use crate::error::PeerError;
use crate::message::{Message, NodeId};
use crate::peer::Peer;
use crate::runtime::{Runtime, run_computation};
use crate::shared::{NetworkState, VIOLATION_SUSPENSION_TICKS};

/// Three missed heartbeats.
const PARENT_TIMEOUT: Duration = Duration::from_millis(1750);
/// A parent that has lost its own parent gets this many heartbeats to find another, so a failure
/// makes only the failed node's children search, not its whole subtree.
const MAX_PATHLESS_HEARTBEATS: u32 = 8;
/// The mean delay before a search. It also spreads the children of a failed node in time.
const SEARCH_DELAY: Duration = Duration::from_millis(20);

/// Keeps the node attached to a parent whenever it is not a producer.
pub(crate) async fn follow_parents<E: Runtime>(
    context: E,
    shared: Arc<NetworkState>,
    host: impl Host,
) {
    let mut local = shared.local.clone();
    while local.wait_for(|local| !local.is_producer).await.is_ok() {
        let following = async {
            loop {
                context.sleep(shared.add_jitter(SEARCH_DELAY)).await;
                let mut parent = find_parent(&context, &shared, None).await;
                while let Some(next) = follow_parent(&context, &shared, &host, parent).await {
                    parent = next;
                }
                shared.tree.lock().detach_parent();
            }
        };
        let promotion = async { local.wait_for(|local| local.is_producer).await.is_ok() };
        let is_promoted = tokio::select! {
            biased;
            is_promoted = promotion => is_promoted,
            never = following => never,
        };
        shared.tree.lock().detach_parent();
        if !is_promoted {
            return;
        }
    }
}

/// Follows `parent` until another peer has accepted this node, or the connection fails.
async fn follow_parent<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    host: &impl Host,
    parent: Peer<E>,
) -> Option<Peer<E>> {
    tracing::info!(
        parent = parent.name,
        address = parent.address,
        depth = parent.status.path.len(),
        round_trip = ?parent.round_trip,
        "attached to a parent"
    );
    let certified_height = shared.verifier.get_certified_height();
    shared.update_sync(|sync| sync.record_relayed(certified_height));
    let (frames, commands) = shared.tree.lock().attach_parent(&parent);
    let (name, address, clock) = (&parent.name, &parent.address, PingClock::new(context));
    let send_ping = |ping: &Message| {
        (shared.tree.lock()).update_parent(|uplink, _| uplink.send_message(ping));
    };
    let result = tokio::select! {
        biased;
        result = frames.send_frames(context, shared, name, parent.writer) => result.map(|()| None),
        next = execute_commands(context, shared, address, commands) => Ok(next),
        next = receive_messages(context, shared, host, name, &clock, parent.reader) => next.map(Some),
        never = clock.send_pings(send_ping) => never,
    };
    result.unwrap_or_else(|error| {
        tracing::info!(parent = name, %error, "lost the parent");
        shared.record_failure(address, &error);
        None
    })
}

/// Returns the first peer that accepts this node as a result of `commands`.
async fn execute_commands<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    parent_address: &str,
    mut commands: mpsc::Receiver<ParentCommand>,
) -> Option<Peer<E>> {
    loop {
        match commands.recv().await? {
            ParentCommand::Replace(reason) => {
                return Some(replace_parent(context, shared, None, reason).await);
            }
            ParentCommand::MoveTo(address) => {
                if let Some(peer) = move_to_subtree(context, shared, parent_address, address).await
                {
                    return Some(peer);
                }
            }
        }
    }
}

/// Returns the peer at `address` if it still offers a better route and accepts this node. If it is
/// full and clearly nearer than the parent, a vacancy below it serves as well.
async fn move_to_subtree<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    parent_address: &str,
    mut address: String,
) -> Option<Peer<E>> {
    for _ in 0..MAX_ROUNDS_PER_SEARCH {
        let mut peer = Peer::connect(context, shared, &address).await.ok()?;
        // The second measurement keeps one fast handshake from causing a move.
        let current = shared.tree.lock().get_route()?;
        let scale = shared.tree.lock().get_threshold_scale();
        let is_nearer = is_clearly_longer(current.delay, peer.get_route().delay, scale);
        if peer.get_route().is_better_than(&current, scale)
            && subscribe_to_peer(context, shared, &mut peer).await
        {
            if is_nearer {
                shared.tree.lock().record_slow_parent();
                (shared.addresses.lock()).record_delay(parent_address, current.delay);
            }
            return Some(peer);
        }
        (_, address) = select_referrals(shared, *peer.status)
            .next()
            .filter(|_| is_nearer)?;
    }
    None
}

/// Returns a new parent whose path avoids `excluded_id`, and suspends the current one.
async fn replace_parent<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    excluded_id: Option<NodeId>,
    reason: &str,
) -> Peer<E> {
    let peer = find_parent(context, shared, excluded_id).await;
    let address = shared.tree.lock().get_parent_address().unwrap_or_default();
    tracing::info!(address, reason, "replacing the parent");
    shared.tree.lock().record_slow_parent();
    (shared.addresses.lock()).suspend_address(&address, VIOLATION_SUSPENSION_TICKS);
    peer
}

/// Handles the parent's messages. While the parent is silent it also searches for another, which it
/// returns if that accepts the node first.
async fn receive_messages<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    host: &impl Host,
    parent_name: &str,
    clock: &PingClock<'_, E>,
    mut reader: FrameReader<E>,
) -> Result<Peer<E>, PeerError> {
    let max_frame_bytes = shared.config.limits.max_frame_bytes;
    let mut pathless_heartbeat_count: u32 = 0;
    let mut first_pong_time = None;
    let set_answering = |is_answering| {
        shared.status.send_if_modified(|status| {
            std::mem::replace(&mut status.is_parent_answering, is_answering) != is_answering
        });
    };
    loop {
        let silence_timeout = shared.tree.lock().get_parent_timeout();
        let failover = async {
            match silence_timeout {
                Some(timeout) => context.sleep(timeout).await,
                None => std::future::pending().await,
            }
            set_answering(false);
            // The other descendants of a silent parent get nothing either.
            let parent_id = shared.tree.lock().get_parent_id();
            Box::pin(replace_parent(context, shared, parent_id, "it is silent")).await
        };
        let frame = tokio::select! {
            biased;
            frame = reader.read_frame(context, max_frame_bytes, PARENT_TIMEOUT) => frame?,
            peer = failover => return Ok(peer),
        };
        shared.check_reachable(parent_name)?;
        let relaying = shared.clone();
        match run_computation(context, frame.len(), move || relay_frame(&relaying, frame)).await? {
            None => {}
            Some(Message::Stream(message)) => host.deliver_stream(message).await,
            Some(Message::ParentHeartbeat { path }) => {
                pathless_heartbeat_count = if path.is_empty() {
                    pathless_heartbeat_count.saturating_add(1)
                } else {
                    0
                };
                if pathless_heartbeat_count > MAX_PATHLESS_HEARTBEATS
                    || !is_acyclic_path(shared, &path)
                {
                    return Err(PeerError::NoPath);
                }
                shared.tree.lock().set_parent_path(path);
            }
            Some(Message::Pong { time_us, position }) => {
                set_answering(!position.is_isolated());
                let first_pong_time =
                    *first_pong_time.get_or_insert_with(|| clock.get_time_since(0));
                shared.tree.lock().update_parent(|uplink, old_position| {
                    // Earlier pings have waited for the blocks that a parent sends first.
                    if Duration::from_micros(time_us) >= first_pong_time {
                        uplink.record_round_trip(clock.get_time_since(time_us));
                    }
                    *old_position = position;
                });
            }
            Some(Message::Admitted { byte_count }) => {
                (shared.tree.lock()).update_parent(|uplink, _| uplink.record_admission(byte_count));
            }
            Some(_) => return Err(PeerError::Unexpected("a message from a parent")),
        }
    }
}

/// Verifies and relays `frame` if it holds blocks. Returns any other message.
fn relay_frame(shared: &NetworkState, frame: Bytes) -> Result<Option<Message>, PeerError> {
    let blocks = match Message::from_frame(&frame)? {
        Message::Blocks(blocks) => blocks,
        message => return Ok(Some(message)),
    };
    shared.verifier.verify_blocks(&blocks)?;
    let segment = Segment::new(blocks, Some(frame));
    let last_height = segment.get_last_height();
    shared.tree.lock().relay_segment(segment);
    shared.update_sync(|sync| sync.record_relayed(last_height));
    shared.record_ready_peer();
    Ok(None)
}
