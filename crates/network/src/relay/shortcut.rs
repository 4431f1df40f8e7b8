//! Sends a deep follower's transactions straight to the producer at the root of its path.
//!
//! The root is a good choice without a search: the first follower on the path has chosen it for
//! being near and timely, and leaves it when it is not. Without a shortcut, transactions go to the
//! parent.

use std::sync::Arc;
use std::time::Duration;

use super::MAX_CONTROL_FRAME_BYTES;
use super::uplink::PingClock;
use crate::error::PeerError;
use crate::message::{Message, NodeId};
use crate::peer::{HANDSHAKE_TIMEOUT, Peer};
use crate::runtime::Runtime;
use crate::shared::{NetworkState, TICK};

/// The mean pause after a root has declined or failed.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// Opens a shortcut whenever the node has forwarded transactions through a follower.
pub(crate) async fn maintain_shortcut<E: Runtime>(context: E, shared: Arc<NetworkState>) {
    loop {
        shared.forwarding_signal.notified().await;
        let root = shared.tree.lock().get_distant_root();
        let mut delay = TICK;
        if let Some((root_id, address)) = root
            && !shared.addresses.lock().is_suspended(&address)
            && let Err(error) = use_shortcut(&context, &shared, root_id, &address).await
        {
            tracing::debug!(address, %error, "lost the shortcut");
            delay = RETRY_DELAY;
        }
        shared.tree.lock().detach_shortcut();
        context.sleep(shared.add_jitter(delay)).await;
    }
}

/// Returns `Ok` once the producer at `address` is no longer the node's root.
async fn use_shortcut<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    root_id: NodeId,
    address: &str,
) -> Result<(), PeerError> {
    let mut peer = Peer::connect(context, shared, address).await?;
    if peer.status.path != [root_id] {
        return Ok(());
    }
    let (request, max_bytes) = (Message::OpenShortcut, MAX_CONTROL_FRAME_BYTES);
    peer.send_request(context, shared, &request, max_bytes, HANDSHAKE_TIMEOUT)
        .await?;
    let frames = (shared.tree.lock()).attach_shortcut(root_id, address, peer.round_trip);
    let clock = PingClock::new(context);
    let receiving = async {
        loop {
            let timeout = shared.tree.lock().get_shortcut_timeout();
            let message = peer
                .reader
                .read_message(context, max_bytes, timeout)
                .await?;
            shared.tree.lock().update_shortcut(|uplink| match message {
                Message::Pong { time_us, .. } => {
                    uplink.record_round_trip(clock.get_time_since(time_us));
                }
                Message::Admitted { byte_count } => uplink.record_admission(byte_count),
                _ => {}
            });
        }
    };
    let send_ping = |ping: &Message| {
        (shared.tree.lock()).update_shortcut(|uplink| uplink.send_message(ping));
    };
    tokio::select! {
        biased;
        result = frames.send_frames(context, shared, &peer.name, peer.writer) => result,
        result = receiving => result,
        never = clock.send_pings(send_ping) => never,
    }
}
