//! Chooses the producers through which a chunk travels.
//!
//! The leader sends a chunk to two relays in its own region. Each relay sends it to the rest of that
//! region, and to one producer in every other region, which passes it on there. A chunk thus takes two
//! independent routes, neither of which is noticeably longer than the direct one. A leader without
//! two such relays sends to the other regions itself or, if they are many, takes distant relays.
//!
//! A chunk with a large transaction or receipt is divided among all producers instead, since the copies that
//! one relay sends would outlast the view on a thin link.

use std::ops::Range;

use bytes::Bytes;
use meterchain_consensus::Channel;
use meterchain_types::Name;

use crate::peers::Mesh;
use crate::wire::{BlockMessage, Chunk, ChunkSigner, encode_message};

/// One of the routes may fail.
const RELAY_COUNT: usize = 2;
/// Sending a smaller chunk to every peer takes the leader less time than a relay's extra hop.
const MIN_RELAYED_CHUNK_BYTES: usize = 4 << 10;
/// A smaller chunk goes to each of many distant peers, since a distant relay would delay it. The
/// chunks just before the seal are that small, unless the load is high.
const MIN_DISTANTLY_RELAYED_CHUNK_BYTES: usize = 16 << 10;
/// A chunk with a larger transaction or receipt is sent in fragments.
pub(super) const MAX_UNFRAGMENTED_TRANSACTION_BYTES: usize = 64 << 10;
const MIN_FRAGMENT_BYTES: usize = 16 << 10;

/// A peer, and the producers that it passes a chunk to.
type Hop = (Name, Vec<Name>);

/// Sends the leader's `chunk` towards all of its `peers`, and returns the encoded message.
pub(super) fn broadcast_chunk(mesh: &Mesh, peers: &[Name], chunk: Chunk) -> Bytes {
    let byte_count = chunk.entries.len();
    if byte_count < MIN_RELAYED_CHUNK_BYTES || peers.len() <= 2 * RELAY_COUNT {
        let message = encode_message(&BlockMessage::Chunk(chunk));
        mesh.sender.send(Channel::Blocks, peers, message.clone());
        return message;
    }
    let first_rotation = chunk.index as usize * RELAY_COUNT;
    let rotations = first_rotation..first_rotation + RELAY_COUNT;
    let regions = mesh.sender.get_links().get_regions();
    let mut relays = mesh.list_prompt_peers(peers);
    let near_relays = Vec::from_iter(relays.iter().copied().filter(|peer| regions.is_near(peer)));
    if near_relays.len() >= RELAY_COUNT {
        relays = near_relays;
    } else {
        let hops = plan_hops(mesh, peers, rotations.clone());
        let distant_hop_count = hops
            .iter()
            .filter(|(peer, _)| !regions.is_near(peer))
            .count();
        if byte_count < MIN_DISTANTLY_RELAYED_CHUNK_BYTES
            || distant_hop_count <= 2 * RELAY_COUNT
            || relays.len() < RELAY_COUNT
        {
            // A peer passes a bare `RelayChunk` from the leader to everyone.
            let last_message = encode_message(&BlockMessage::Chunk(chunk.clone()));
            let message = encode_message(&BlockMessage::RelayChunk(chunk));
            send_hops(mesh, hops, &message, last_message);
            return message;
        }
    }
    let message = encode_message(&BlockMessage::RelayChunk(chunk));
    let relays = Vec::from_iter(rotations.map(|rotation| relays[rotation % relays.len()]));
    mesh.sender.send(Channel::Blocks, &relays, message.clone());
    message
}

/// Sends each fragment of the leader's `chunk` to two relays. Returns the message that repairs the
/// chunk, or `None` if there are too few relays, and nothing was sent.
pub(super) fn broadcast_fragments(
    mesh: &Mesh,
    peers: &[Name],
    signer: &ChunkSigner,
    chunk: &Chunk,
) -> Option<Bytes> {
    let relays = mesh.list_prompt_peers(peers);
    if peers.len() <= 2 * RELAY_COUNT || relays.len() <= RELAY_COUNT {
        return None;
    }
    let max_count = relays.len().min(chunk.entries.len() / MIN_FRAGMENT_BYTES);
    let max_count = max_count.try_into().unwrap_or(u8::MAX);
    let mut relays = relays
        .into_iter()
        .cycle()
        .skip(chunk.index as usize * RELAY_COUNT);
    for fragment in signer.sign_fragments(chunk, max_count, mesh.keys.signing_key()) {
        let recipients = Vec::from_iter(relays.by_ref().take(RELAY_COUNT));
        mesh.send_message(
            Channel::Blocks,
            &recipients,
            &BlockMessage::Fragment(fragment),
        );
    }
    Some(encode_message(&BlockMessage::RelayChunk(chunk.clone())))
}

/// Sends an encoded chunk towards `recipients`, on the route that `rotation` selects.
pub(super) fn forward_chunk(mesh: &Mesh, recipients: &[Name], rotation: usize, message: &Bytes) {
    let hops = plan_hops(mesh, recipients, rotation..rotation + 1);
    send_hops(mesh, hops, message, message.clone());
}

/// Returns the first hops of one route to `recipients` for each of `rotations`.
fn plan_hops(mesh: &Mesh, recipients: &[Name], rotations: Range<usize>) -> Vec<Hop> {
    let regions = mesh.sender.get_links().get_regions();
    let candidates = mesh.list_prompt_peers(recipients);
    let plan_hop = |rotation| regions.plan_hop(recipients, &candidates, rotation);
    let mut hops = Vec::from_iter(rotations.flat_map(plan_hop));
    hops.sort();
    hops.dedup();
    hops
}

/// Sends `message` to the peers that pass it on, and `last_message` to the others.
fn send_hops(mesh: &Mesh, hops: Vec<Hop>, message: &Bytes, last_message: Bytes) {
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
    (mesh.sender).send(Channel::Blocks, &last_peers, last_message);
}
