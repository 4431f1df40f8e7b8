//! Sends and authenticates whole blocks on the mesh.

use std::time::Duration;

use meterchain_chain::ChainState;
use meterchain_consensus::Channel;
use meterchain_crypto::verify_signature;
use meterchain_types::{Block, EpochConfig, Hash, Name, decode, encode};

use crate::peers::Mesh;
use crate::wire::{BlockMessage, BlockPart, Round, encode_message};

const PART_BYTES: usize = 1 << 20;

/// Returns the producers to ask for the block of `round`: first the active ones that have it, and of
/// those the nearest, since a large block takes several round trips.
pub(super) fn list_sources(mesh: &Mesh, state: &ChainState, round: Round) -> Vec<Name> {
    let holders = mesh.status.list_block_holders(round.epoch, round.view);
    let mut peers = mesh.list_peers(&state.epoch);
    peers.sort_by_cached_key(|peer| {
        let round_trip = mesh.status.get_round_trip(peer).unwrap_or(Duration::MAX);
        (
            !mesh.status.is_peer_active(peer),
            !holders.contains(peer),
            round_trip,
        )
    });
    peers
}

/// Returns the size of the encoded block.
pub(super) fn send_block(mesh: &Mesh, peer: Name, block: &Block) -> usize {
    let encoded = encode(block);
    for (index, bytes) in encoded.chunks(PART_BYTES).enumerate() {
        let offset = index * PART_BYTES;
        let part = BlockPart {
            block_id: block.id(),
            offset: offset as u64,
            is_last: offset + bytes.len() == encoded.len(),
            bytes: bytes.to_vec(),
        };
        let message = encode_message(&BlockMessage::Part(part));
        (mesh.sender).send_in_order(Channel::Blocks, &[peer], message);
    }
    encoded.len()
}

/// The id covers neither the body nor the signature, so a peer could replace them to get an
/// honest block rejected.
pub(super) fn decode_authentic_block(
    encoded: &[u8],
    block_id: Hash,
    chain_id: &Hash,
    epoch: &EpochConfig,
) -> Option<Block> {
    let block = decode::<Block>(encoded).ok()?;
    let header = &block.header;
    // A name can have another key in another epoch.
    let producer = (epoch.producers.iter())
        .find(|producer| (epoch.epoch, producer.name) == (header.epoch, header.producer))?;
    let message = header.compute_signing_message(chain_id);
    (block.id() == block_id
        && verify_signature(&producer.public_key, &message, header.signature())
        && block.has_matching_body())
    .then_some(block)
}
