//! The connection to the parent.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;

use super::join::{find_parent, is_acyclic_path, subscribe_to_peer};
use super::{ParentCommand, Segment};
use crate::Host;
use crate::connection::FrameReader;
use crate::error::PeerError;
use crate::message::Message;
use crate::peer::Peer;
use crate::runtime::{Runtime, run_computation};
use crate::shared::{Shared, VIOLATION_SUSPENSION_TICKS};

/// Three missed heartbeats.
const PARENT_TIMEOUT: Duration = Duration::from_millis(1750);
/// A parent that has lost its own parent gets this many heartbeats to find another, so a failure
/// makes only the failed node's children search, not its whole subtree.
const MAX_PATHLESS_HEARTBEATS: u32 = 8;
/// The mean delay before a search. It also spreads the children of a failed node in time.
const SEARCH_DELAY: Duration = Duration::from_millis(20);

/// Keeps the node attached to a parent whenever it is not a producer.
pub(crate) async fn follow_parents<E: Runtime>(context: E, shared: Arc<Shared>, host: impl Host) {
    let mut local = shared.local.clone();
    while local.wait_for(|local| !local.is_producer).await.is_ok() {
        let following = async {
            loop {
                context.sleep(shared.add_jitter(SEARCH_DELAY)).await;
                let mut parent = find_parent(&context, &shared).await;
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
    shared: &Arc<Shared>,
    host: &impl Host,
    parent: Peer<E>,
) -> Option<Peer<E>> {
    let Peer {
        address,
        name,
        status,
        reader,
        writer,
    } = parent;
    tracing::info!(
        parent = name,
        address,
        depth = status.path.len(),
        "attached to a parent"
    );
    shared.record_relayed(shared.verifier.get_certified_height());
    if status.path.len() == 1 {
        // A producer does not repeat what it streamed before the subscription.
        shared.request_catch_up();
    }
    let (frames, commands) =
        shared
            .tree
            .lock()
            .attach_parent(name.clone(), address.clone(), status.path);
    let result = tokio::select! {
        biased;
        result = frames.send_frames(context, shared, &name, writer) => result,
        next = execute_commands(context, shared, &address, commands) => return next,
        result = receive_messages(context, shared, host, &name, reader) => result,
    };
    if let Err(error) = result {
        tracing::info!(parent = name, %error, "lost the parent");
        shared.record_failure(&address, &error);
    }
    None
}

/// Returns the first peer that accepts this node as a result of `commands`.
async fn execute_commands<E: Runtime>(
    context: &E,
    shared: &Arc<Shared>,
    parent_address: &str,
    mut commands: mpsc::Receiver<ParentCommand>,
) -> Option<Peer<E>> {
    loop {
        match commands.recv().await? {
            ParentCommand::Replace(reason) => {
                tracing::info!(address = parent_address, reason, "replacing the parent");
                shared
                    .addresses
                    .lock()
                    .suspend_address(parent_address, VIOLATION_SUSPENSION_TICKS);
                return Some(find_parent(context, shared).await);
            }
            ParentCommand::MoveTo(address) => {
                if let Ok(mut peer) = Peer::connect(context, shared, &address).await
                    && subscribe_to_peer(context, shared, &mut peer).await
                {
                    return Some(peer);
                }
            }
        }
    }
}

async fn receive_messages<E: Runtime>(
    context: &E,
    shared: &Arc<Shared>,
    host: &impl Host,
    parent_name: &str,
    mut reader: FrameReader<E>,
) -> Result<(), PeerError> {
    let max_frame_bytes = shared.config.limits.max_frame_bytes;
    let mut pathless_heartbeat_count = 0;
    loop {
        let frame = reader
            .read_frame(context, max_frame_bytes, PARENT_TIMEOUT)
            .await?;
        shared.check_reachable(parent_name)?;
        let relaying = shared.clone();
        match run_computation(context, frame.len(), move || relay_frame(&relaying, frame)).await? {
            None => {}
            Some(Message::Stream(message)) => host.deliver_stream(message),
            Some(Message::ParentHeartbeat { path }) => {
                pathless_heartbeat_count = if path.is_empty() {
                    pathless_heartbeat_count + 1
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
            Some(_) => return Err(PeerError::Unexpected("Blocks, Stream or ParentHeartbeat")),
        }
    }
}

/// Verifies and relays `frame` if it holds blocks. Returns any other message.
fn relay_frame(shared: &Shared, frame: Bytes) -> Result<Option<Message>, PeerError> {
    let blocks = match Message::from_frame(&frame)? {
        Message::Blocks(blocks) => blocks,
        message => return Ok(Some(message)),
    };
    shared.verifier.verify_blocks(&blocks)?;
    let segment = Segment::new(blocks, Some(frame));
    let last_height = segment.get_last_height();
    shared.tree.lock().relay_segment(segment);
    shared.delivery_signal.notify_one();
    shared.record_relayed(last_height);
    shared.record_ready_peer();
    Ok(None)
}
