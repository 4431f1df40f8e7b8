//! The block that a leader is building, and its outgoing stream.

use std::time::Duration;

use meterchain_chain::{BlockBuilder, ChainState};
use meterchain_consensus::{Channel, ViewContext};
use meterchain_mempool::Cursor;
use meterchain_types::{Block, BlockContext, LocalFault, Name, SignedTransaction};

use tracing::debug;

use super::LedgerServices;
use super::pacing::{StepPacer, execute_slice};
use super::root_budget::RootBudget;
use crate::peers::Mesh;
use crate::wire::{
    BlockMessage, Chunk, ChunkSigner, Round, StreamPosition, encode_message, split_by_size,
};

/// The number of transactions that one step takes from each of the mempool and the inbox.
const STEP_TRANSACTION_COUNT: usize = 768;
/// A chunk ends before the entry that would take it past this size.
const CHUNK_BYTES: usize = 256 * 1024;
/// Sending a larger chunk to every peer costs the leader more time than a relay's extra hop.
const MIN_RELAYED_CHUNK_BYTES: usize = 40 * 1024;
/// Each relay sends the chunk to everyone, so one may fail.
const RELAY_COUNT: usize = 2;

pub(super) struct Build {
    round: Round,
    builder: BlockBuilder,
    signer: ChunkSigner,
    cursor: Cursor,
    pacer: StepPacer,
    root_budget: RootBudget,
    /// When the seal is due by the wall clock. It only paces and bounds the steps.
    seal_time_us: u64,
    mesh: Mesh,
    peers: Vec<Name>,
}

impl Build {
    pub fn start(
        services: &LedgerServices,
        mesh: &Mesh,
        parent: &ChainState,
        view: &ViewContext,
        slot: u64,
        build_time: Duration,
    ) -> Result<Self, LocalFault> {
        let context = BlockContext {
            epoch: view.epoch,
            view: view.view,
            parent_view: view.parent_view,
            slot,
        };
        let position = StreamPosition {
            context,
            height: parent.header.height + 1,
            parent_id: view.parent_id,
        };
        Ok(Self {
            round: position.round(),
            builder: BlockBuilder::new(
                &services.chain,
                parent,
                context,
                &mesh.keys,
                services.clocks.clone(),
            )?
            .defer_uncompiled_contracts()?,
            signer: ChunkSigner::new(services.chain_id, position),
            cursor: Cursor::default(),
            pacer: StepPacer::new(),
            root_budget: RootBudget::new(),
            seal_time_us: services
                .clocks
                .wall
                .now_us()
                .saturating_add(build_time.as_micros() as u64),
            mesh: mesh.clone(),
            peers: mesh.list_peers(&parent.epoch),
        })
    }

    /// Executes and streams one batch. Returns the pause before the next step.
    pub fn execute_step(&mut self, services: &LedgerServices) -> Result<Duration, LocalFault> {
        let start_us = services.clocks.wall.now_us();
        let mut transactions = Vec::new();
        if !self.builder.is_full() {
            let is_on_branch = |id: &_| self.builder.contains(id);
            transactions =
                services
                    .mempool
                    .select(&mut self.cursor, STEP_TRANSACTION_COUNT, is_on_branch);
            let (forwarded, has_more) =
                services
                    .inbox
                    .take(self.round, STEP_TRANSACTION_COUNT, is_on_branch);
            let has_backlog = has_more || transactions.len() >= STEP_TRANSACTION_COUNT;
            transactions.extend(forwarded);
            self.execute_batch(services, &transactions)?;
            if has_backlog {
                return Ok(Duration::ZERO);
            }
        }
        let time_until_seal = Duration::from_micros(self.seal_time_us.saturating_sub(start_us));
        let step_time =
            Duration::from_micros(services.clocks.wall.now_us().saturating_sub(start_us));
        Ok(self
            .pacer
            .compute_pause(transactions.len(), time_until_seal)
            .saturating_sub(step_time))
    }

    fn execute_batch(
        &mut self,
        services: &LedgerServices,
        mut transactions: &[SignedTransaction],
    ) -> Result<(), LocalFault> {
        while !transactions.is_empty() {
            let entries = execute_slice(
                &mut self.builder,
                &mut transactions,
                &*services.clocks.wall,
                self.seal_time_us,
            )?;
            let key = self.mesh.keys.signing_key();
            let chunks: Vec<_> = split_by_size(entries, CHUNK_BYTES)
                .map(|entries| self.signer.sign_chunk(entries, key))
                .collect();
            for chunk in chunks {
                self.send_chunk(services, chunk);
            }
            self.limit_unhashed_writes(services)?;
        }
        Ok(())
    }

    fn limit_unhashed_writes(&mut self, services: &LedgerServices) -> Result<(), LocalFault> {
        let write_count = self.builder.get_unhashed_write_count() as u64;
        if self.root_budget.is_exceeded(write_count) {
            self.announce_root(services);
            let start_us = services.clocks.wall.now_us();
            self.builder.compute_root()?;
            let elapsed_us = services.clocks.wall.now_us().saturating_sub(start_us);
            self.root_budget.record_hashing(write_count, elapsed_us);
        }
        Ok(())
    }

    /// Sends an empty chunk, which tells the voters to compute the state root while the leader does.
    fn announce_root(&mut self, services: &LedgerServices) {
        let chunk = self.signer.sign_chunk(&[], self.mesh.keys.signing_key());
        self.send_chunk(services, chunk);
    }

    /// Ends the stream and returns the block.
    pub fn seal(mut self, services: &LedgerServices) -> Result<(Block, ChainState), LocalFault> {
        if self.signer.chunk_count() > 0 {
            self.announce_root(services);
        }
        let (block, state) = self.builder.seal()?;
        let seal = BlockMessage::Seal {
            header: block.header.clone(),
            chunk_count: self.signer.chunk_count(),
        };
        publish_message(services, &self.mesh, &self.peers, &seal);
        services.inbox.close_round(self.round);
        Ok((block, state))
    }

    fn send_chunk(&self, services: &LedgerServices, chunk: Chunk) {
        let relays = self.select_relays(&chunk);
        debug!(
            view = self.round.view,
            index = chunk.index,
            byte_count = chunk.entries.len(),
            "sent a chunk"
        );
        if relays.is_empty() {
            publish_message(
                services,
                &self.mesh,
                &self.peers,
                &BlockMessage::Chunk(chunk),
            );
        } else {
            publish_message(
                services,
                &self.mesh,
                &relays,
                &BlockMessage::RelayChunk(chunk),
            );
        }
    }

    /// Returns the peers that relay `chunk`, in rotation, or none if the leader sends it to all.
    fn select_relays(&self, chunk: &Chunk) -> Vec<Name> {
        if chunk.entries.len() < MIN_RELAYED_CHUNK_BYTES || self.peers.len() <= 2 * RELAY_COUNT {
            return Vec::new();
        }
        let active_peers: Vec<Name> = self
            .peers
            .iter()
            .copied()
            .filter(|peer| self.mesh.status.is_peer_active(peer))
            .collect();
        active_peers
            .into_iter()
            .cycle()
            .skip(chunk.index as usize * RELAY_COUNT)
            .take(RELAY_COUNT)
            .collect()
    }
}

/// Sends `message` to `recipients` and to this node's direct followers.
fn publish_message(
    services: &LedgerServices,
    mesh: &Mesh,
    recipients: &[Name],
    message: &BlockMessage,
) {
    let bytes = encode_message(message);
    mesh.sender.send(Channel::Blocks, recipients, bytes.clone());
    services.network.publish_stream(bytes);
}
