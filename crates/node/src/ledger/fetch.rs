//! Fetches from other producers the blocks whose streams did not arrive whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meterchain_consensus::Channel;
use meterchain_crypto::verify_signature;
use meterchain_types::{Block, Hash, LocalFault, MAX_BLOCK_BYTES, Name, decode, encode};
use tracing::debug;

use super::Ledger;
use super::tree::Verdict;
use crate::wire::{BlockMessage, BlockPart, Round};

pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// Ticks before the first request, in which the stream can still complete.
const INITIAL_DELAY_TICKS: u32 = 3;
/// Ticks without a part before the next peer is asked.
const RETRY_TICKS: u32 = 6;
/// Ticks after which arriving chunks or parts no longer postpone the next request.
const MAX_POSTPONEMENT_TICKS: u32 = 12;
const PART_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Fetcher {
    fetches: BTreeMap<Hash, Fetch>,
    /// The peers that were sent a block during this tick.
    served_peers: BTreeSet<Name>,
}

struct Fetch {
    round: Round,
    /// Ticks since the last request, or since the block went missing.
    elapsed_ticks: u32,
    due_ticks: u32,
    request_count: usize,
    /// The bytes received from each peer that was asked.
    downloads: BTreeMap<Name, Vec<u8>>,
}

impl Fetch {
    fn postpone_request(&mut self, tick_count: u32) {
        self.due_ticks =
            (self.elapsed_ticks + tick_count).clamp(self.due_ticks, MAX_POSTPONEMENT_TICKS);
    }
}

impl Fetcher {
    pub fn is_idle(&self) -> bool {
        self.fetches.is_empty() && self.served_peers.is_empty()
    }

    /// Notes that the stream of `round` is still arriving.
    pub fn postpone_round(&mut self, round: Round) {
        self.fetches
            .values_mut()
            .filter(|fetch| fetch.round == round)
            .for_each(|fetch| fetch.postpone_request(INITIAL_DELAY_TICKS));
    }

    /// Returns the encoded block if `part` completes a download from `peer`.
    fn add_part(&mut self, peer: Name, part: BlockPart) -> Option<Vec<u8>> {
        let fetch = self.fetches.get_mut(&part.block_id)?;
        let download = fetch.downloads.get_mut(&peer)?;
        if part.offset != download.len() as u64 || part.offset > MAX_BLOCK_BYTES {
            return None;
        }
        download.extend(part.bytes);
        fetch.postpone_request(RETRY_TICKS);
        part.is_last.then(|| fetch.downloads.remove(&peer))?
    }
}

impl Ledger {
    /// Returns the blocks that a query, a certificate or this node's turn waits for.
    pub(super) fn list_awaited_blocks(&self) -> impl Iterator<Item = (Hash, Round)> {
        let queried = self
            .queries
            .iter()
            .map(|query| (query.block_id, query.round().unwrap_or(self.entered_round)));
        let certified = self
            .certificates
            .iter()
            .map(|(round, certificate)| (certificate.block_id, *round));
        let parent = self.proposal.iter().map(|proposal| {
            (
                proposal.view.parent_id,
                Round {
                    epoch: proposal.view.epoch,
                    view: proposal.view.parent_view,
                },
            )
        });
        queried.chain(certified).chain(parent)
    }

    /// Returns each awaited block that is not in the tree, or its missing ancestor.
    fn list_missing_blocks(&self) -> impl Iterator<Item = (Hash, Round)> {
        self.list_awaited_blocks()
            .filter_map(|(block_id, round)| self.tree.find_missing(block_id, round))
    }

    /// Loads one missing block from this node's disk. Returns false if none is stored.
    pub(super) fn load_awaited_candidate(&mut self) -> Result<bool, LocalFault> {
        let stored_id = self.list_awaited_blocks().find_map(|(block_id, _)| {
            let oldest = self.tree.walk_ancestry(&block_id).last();
            let missing_id = oldest.map_or(block_id, |node| node.block.header.parent_id);
            self.stored_candidate_ids.get(&missing_id).copied()
        });
        let Some(block_id) = stored_id else {
            return Ok(false);
        };
        if let Some(block) = self.services.history.read_candidate(&block_id)? {
            self.tree.insert(block, true);
        }
        if self.tree.get_node(&block_id).is_none() {
            // The block is final or can no longer become final.
            self.stored_candidate_ids.remove(&block_id);
        }
        Ok(true)
    }

    /// Keeps one fetch for each missing block.
    pub(super) fn update_fetches(&mut self) {
        let missing: BTreeMap<Hash, Round> = self.list_missing_blocks().collect();
        self.fetcher
            .fetches
            .retain(|block_id, _| missing.contains_key(block_id));
        for (block_id, round) in missing {
            self.fetcher.fetches.entry(block_id).or_insert(Fetch {
                round,
                elapsed_ticks: 0,
                due_ticks: INITIAL_DELAY_TICKS,
                request_count: 0,
                downloads: BTreeMap::new(),
            });
        }
    }

    /// Advances the fetches by one tick and sends the requests that are due.
    pub(super) fn send_due_requests(&mut self) {
        self.fetcher.served_peers.clear();
        let epoch = &self.tree.final_state().epoch;
        let mesh = self
            .services
            .mesh
            .as_ref()
            .filter(|_| !self.is_far_behind());
        for (block_id, fetch) in &mut self.fetcher.fetches {
            fetch.elapsed_ticks += 1;
            if fetch.elapsed_ticks < fetch.due_ticks {
                continue;
            }
            (fetch.elapsed_ticks, fetch.due_ticks) = (0, RETRY_TICKS);
            // Peers serve a block over the mesh only until it is final on their side.
            if !self.certificates.is_empty() || fetch.request_count > 0 {
                self.services.network.request_catch_up();
            }
            let Some(mesh) = mesh else { continue };
            let leader = epoch
                .get_leader(fetch.round.view)
                .map(|producer| producer.name);
            let mut peers = mesh.list_peers(epoch);
            peers.sort_by_key(|peer| (!mesh.status.is_peer_active(peer), Some(*peer) != leader));
            let Some(peer) = fetch
                .request_count
                .checked_rem(peers.len())
                .map(|index| peers[index])
            else {
                continue;
            };
            debug!(%block_id, %peer, view = fetch.round.view, "requested a missing block");
            self.services.metrics.block_requests.inc();
            fetch.request_count += 1;
            fetch.downloads.insert(peer, Vec::new());
            mesh.send_message(
                Channel::Blocks,
                &[peer],
                &BlockMessage::Request {
                    block_id: *block_id,
                },
            );
        }
    }

    /// Returns the block `block_id` if this node has checked its body.
    fn find_checked_block(&self, block_id: &Hash) -> Result<Option<Block>, LocalFault> {
        match self.tree.get_node(block_id) {
            Some(node) if node.is_durable || !matches!(node.verdict, Verdict::Pending) => {
                Ok(Some(node.block.clone()))
            }
            _ if self.stored_candidate_ids.contains(block_id) => {
                self.services.history.read_candidate(block_id)
            }
            _ => Ok(None),
        }
    }

    pub(super) fn serve_block(&mut self, peer: Name, block_id: Hash) -> Result<(), LocalFault> {
        if self.fetcher.served_peers.contains(&peer) {
            return Ok(());
        }
        let (Some(mesh), Some(block)) = (&self.services.mesh, self.find_checked_block(&block_id)?)
        else {
            return Ok(());
        };
        self.fetcher.served_peers.insert(peer);
        let encoded = encode(&block);
        for (index, bytes) in encoded.chunks(PART_BYTES).enumerate() {
            let offset = index * PART_BYTES;
            let part = BlockPart {
                block_id,
                offset: offset as u64,
                is_last: offset + bytes.len() == encoded.len(),
                bytes: bytes.to_vec(),
            };
            mesh.send_message(Channel::Blocks, &[peer], &BlockMessage::Part(part));
        }
        Ok(())
    }

    pub(super) fn receive_part(&mut self, peer: Name, part: BlockPart) {
        let block_id = part.block_id;
        if let Some(encoded) = self.fetcher.add_part(peer, part)
            && let Ok(block) = decode::<Block>(&encoded)
            && block.id() == block_id
            && self.is_authentic(&block)
        {
            self.tree.insert(block, false);
        }
    }

    /// The id covers neither the body nor the signature, so a peer could replace them to get an
    /// honest block rejected.
    fn is_authentic(&self, block: &Block) -> bool {
        let message = block
            .header
            .compute_signing_message(&self.services.chain_id);
        // A name can have another key in another epoch.
        let epoch = &self.tree.final_state().epoch;
        let producer = epoch.producers.iter().find(|producer| {
            (epoch.epoch, producer.name) == (block.header.epoch, block.header.producer)
        });
        producer.is_some_and(|producer| {
            verify_signature(&producer.public_key, &message, block.header.signature())
        }) && block.has_matching_body()
    }
}
