//! Sending to the other producers.

use borsh::BorshSerialize;
use meterchain_consensus::{Channel, ConsensusStatus, MeshSender};
use meterchain_crypto::ProducerKeys;
use meterchain_types::{EpochConfig, Name};

use crate::wire::encode_message;

/// A producer's keys and its connections to the other producers.
#[derive(Clone)]
pub(crate) struct Mesh {
    pub keys: ProducerKeys,
    pub sender: MeshSender,
    pub status: ConsensusStatus,
}

impl Mesh {
    /// Returns this node's producer name, or `None` if it does not vote in `epoch`.
    pub fn get_own_name(&self, epoch: &EpochConfig) -> Option<Name> {
        epoch
            .find_producer(&self.keys.signing_key().public_key())
            .map(|producer| producer.name)
    }

    /// Returns the other producers of `epoch`, in the order in which they lead after this node.
    pub fn list_peers(&self, epoch: &EpochConfig) -> Vec<Name> {
        let own_name = self.get_own_name(epoch);
        let mut names: Vec<Name> = epoch
            .producers
            .iter()
            .map(|producer| producer.name)
            .collect();
        if let Some(index) = names.iter().position(|name| Some(*name) == own_name) {
            names.rotate_left(index);
            names.remove(0);
        }
        names
    }

    /// Returns those of `peers` that vote in time, or all active ones if those are a minority.
    pub fn list_prompt_peers(&self, peers: &[Name]) -> Vec<Name> {
        let slow_producers = self.status.list_slow_producers();
        let active_peers = peers
            .iter()
            .copied()
            .filter(|peer| self.status.is_peer_active(peer));
        let prompt_peers: Vec<_> = active_peers
            .clone()
            .filter(|peer| !slow_producers.contains(peer))
            .collect();
        if 2 * prompt_peers.len() < peers.len() {
            return active_peers.collect();
        }
        prompt_peers
    }

    pub fn send_message(
        &self,
        channel: Channel,
        recipients: &[Name],
        message: &impl BorshSerialize,
    ) {
        self.sender
            .send(channel, recipients, encode_message(message));
    }
}
