//! Chooses the producers through which a chunk travels.
//!
//! The leader sends a chunk to two relays in its own region. Each relay sends it to the rest of that
//! region, and to one producer in every other region, which passes it on there. A chunk thus takes two
//! independent routes, neither of which is noticeably longer than the direct one.

use bytes::Bytes;
use meterchain_consensus::Channel;
use meterchain_types::Name;

use crate::peers::Mesh;
use crate::wire::{BlockMessage, Chunk, encode_message};

/// One of the routes may fail.
const RELAY_COUNT: usize = 2;
/// Sending a smaller chunk to every peer takes the leader less time than a relay's extra hop.
const MIN_RELAYED_CHUNK_BYTES: usize = 4 << 10;

/// Sends the leader's `chunk` towards all of its `peers`, and returns the encoded message.
pub(super) fn broadcast_chunk(mesh: &Mesh, peers: &[Name], chunk: Chunk) -> Bytes {
    if chunk.entries.len() < MIN_RELAYED_CHUNK_BYTES || peers.len() <= 2 * RELAY_COUNT {
        let message = encode_message(&BlockMessage::Chunk(chunk));
        mesh.sender.send(Channel::Blocks, peers, message.clone());
        return message;
    }
    let first_rotation = chunk.index as usize * RELAY_COUNT;
    let rotations = first_rotation..first_rotation + RELAY_COUNT;
    let message = encode_message(&BlockMessage::RelayChunk(chunk));
    let regions = mesh.sender.get_links().get_regions();
    let mut relays = mesh.list_prompt_peers(peers);
    relays.retain(|peer| regions.is_near(peer));
    if relays.len() < RELAY_COUNT {
        forward_chunk(mesh, peers, rotations, &message);
    } else {
        let relays = Vec::from_iter(rotations.map(|rotation| relays[rotation % relays.len()]));
        mesh.sender.send(Channel::Blocks, &relays, message.clone());
    }
    message
}

/// Sends an encoded chunk towards `recipients`, on one route for each of `rotations`.
pub(super) fn forward_chunk(
    mesh: &Mesh,
    recipients: &[Name],
    rotations: impl IntoIterator<Item = usize>,
    message: &Bytes,
) {
    let regions = mesh.sender.get_links().get_regions();
    let candidates = mesh.list_prompt_peers(recipients);
    let plan_hop = |rotation| regions.plan_hop(recipients, &candidates, rotation);
    let mut hops = Vec::from_iter(rotations.into_iter().flat_map(plan_hop));
    hops.sort();
    hops.dedup();
    let mut last_peers = Vec::new();
    for (peer, recipients) in hops {
        if recipients.is_empty() {
            last_peers.push(peer);
        } else {
            let message = message.clone();
            let routed = BlockMessage::RoutedChunk {
                recipients,
                message,
            };
            mesh.send_message(Channel::Blocks, &[peer], &routed);
        }
    }
    (mesh.sender).send(Channel::Blocks, &last_peers, message.clone());
}
