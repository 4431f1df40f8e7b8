//! Chooses the producers through which a chunk travels.
//!
//! The leader sends a chunk to two relays in its own region. Each relay sends it to the rest of that
//! region, and to one producer in every other region, which passes it on there. A chunk thus takes two
//! independent routes, neither of which is noticeably longer than the direct one. A leader without
//! two such relays sends to the other regions itself or, if they are many, takes distant relays.
//!
//! A large chunk is divided into fragments instead, a quarter of them redundant, and each takes one such
//! route. That survives the loss of a route with two thirds of the bytes, and all relays share them.

use std::ops::Range;

use bytes::Bytes;
use meterchain_consensus::Channel;
use meterchain_types::{EpochConfig, Hash, Name, Rules};

use super::fragments::sign_fragments;
use crate::peers::Mesh;
use crate::wire::{BlockMessage, Chunk, encode_message};

/// One of the routes may fail.
const RELAY_COUNT: usize = 2;
/// Sending a smaller chunk to every peer takes the leader less time than a relay's extra hop.
pub(super) const MIN_RELAYED_CHUNK_BYTES: usize = 4 << 10;
/// A smaller chunk goes to each of many distant peers, since a distant relay would delay it. The
/// chunks just before the seal are that small, unless the load is high.
const MIN_DISTANTLY_RELAYED_CHUNK_BYTES: usize = 16 << 10;
/// A chunk with a larger transaction or receipt is sent in fragments even through distant relays, since
/// the copies that one relay sends would outlast the view on a thin link.
pub(super) const MAX_UNFRAGMENTED_TRANSACTION_BYTES: usize = 64 << 10;
const MIN_FRAGMENT_BYTES: usize = 16 << 10;

/// A peer, and the producers that it passes a chunk to.
type Hop = (Name, Vec<Name>);

/// Returns whether every node of `epoch` reads compressed chunks and recovery fragments.
pub(super) fn has_coded_streams(epoch: &EpochConfig) -> bool {
    epoch.protocol_version >= Rules::V5.version
}

/// Sends the leader's `chunk` towards all of its `peers`, and returns the encoded message.
///
/// A chunk that `follows_burst` can meet a full queue on the uplink, which drops all datagrams of a small
/// one at once. It therefore takes the relays, which TCP reaches.
pub(super) fn broadcast_chunk(
    mesh: &Mesh,
    peers: &[Name],
    chunk: Chunk,
    follows_burst: bool,
) -> Bytes {
    let byte_count = chunk.entries.len();
    let regions = mesh.sender.get_links().get_regions();
    let is_exposed = follows_burst && !peers.iter().all(|peer| regions.is_near(peer));
    if byte_count < MIN_RELAYED_CHUNK_BYTES && !is_exposed || peers.len() <= 2 * RELAY_COUNT {
        let message = encode_message(&BlockMessage::Chunk(chunk));
        mesh.sender.send(Channel::Blocks, peers, message.clone());
        return message;
    }
    let first_rotation = chunk.index as usize * RELAY_COUNT;
    let rotations = first_rotation..first_rotation + RELAY_COUNT;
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

/// Sends each fragment of the leader's `chunk` to one relay if it `is_coded`, and otherwise to two.
/// Returns the message that repairs the chunk, or `None` if it is to be sent whole.
pub(super) fn broadcast_fragments(
    mesh: &Mesh,
    peers: &[Name],
    chain_id: &Hash,
    chunk: &Chunk,
    has_large_entry: bool,
    is_coded: bool,
) -> Option<Bytes> {
    let max_count = chunk.entries.len() / MIN_FRAGMENT_BYTES;
    if max_count < 2 || peers.len() <= 2 * RELAY_COUNT || !(is_coded || has_large_entry) {
        return None;
    }
    let regions = mesh.sender.get_links().get_regions();
    let mut relays = mesh.list_prompt_peers(peers);
    if !has_large_entry {
        relays.retain(|peer| regions.is_near(peer));
    }
    if relays.len() <= RELAY_COUNT {
        return None;
    }
    let total_count = relays.len().min(max_count + usize::from(is_coded));
    let key = mesh.keys.signing_key();
    let fragments = sign_fragments(chain_id, chunk, total_count, is_coded, key);
    let copy_count = if is_coded { 1 } else { RELAY_COUNT };
    let first_rotation = chunk.index as usize * fragments.len() % relays.len();
    let mut relays = relays.into_iter().cycle().skip(first_rotation);
    for fragment in fragments {
        let recipients = Vec::from_iter(relays.by_ref().take(copy_count));
        let message = BlockMessage::Fragment(fragment);
        mesh.send_message(Channel::Blocks, &recipients, &message);
    }
    Some(encode_message(&BlockMessage::RelayChunk(chunk.clone())))
}

/// Sends an encoded chunk or fragment towards `recipients`, on the route that `rotation` selects.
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
