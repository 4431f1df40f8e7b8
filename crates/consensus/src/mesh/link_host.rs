//! Connects the datagram links to the mesh's TCP connections, queues and round-trip times.

use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use commonware_cryptography::ed25519::PublicKey;
use meterchain_transport::LinkHost;

use super::key_proof::KeyCheck;
use super::{ChannelQueue, TcpSender};
use crate::ConsensusStatus;

pub(super) struct MeshLinkHost {
    pub status: ConsensusStatus,
    pub key_check: KeyCheck,
    pub send_over_tcp: TcpSender,
    /// By the index of the channel.
    pub queues: Vec<Weak<ChannelQueue>>,
}

impl LinkHost for MeshLinkHost {
    fn send_frame(&self, peer: &PublicKey, frame: Bytes) {
        let keys = self.status.select_reachable(|key, _| key == peer);
        (self.send_over_tcp)(keys, frame.into());
    }

    fn deliver_message(&self, peer: &PublicKey, channel: u8, message: Bytes) {
        if let Some(queue) = self
            .queues
            .get(usize::from(channel))
            .and_then(Weak::upgrade)
            && let Some(name) = self.status.accept_message(peer)
        {
            queue.push_message(peer.clone(), name, message.into());
        }
    }

    fn is_connected(&self, peer: &PublicKey) -> bool {
        self.key_check.is_connected(peer)
    }

    fn record_shard(&self, peer: &PublicKey) {
        self.status.record_datagram(peer);
    }

    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        self.status.get_key_round_trip(peer)
    }
}
