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
