//! Gets missing blocks from the disk or from peers, and answers peers' requests.

use std::time::Duration;

use meterchain_consensus::Channel;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{Hash, LocalFault, Name};
use tracing::debug;

use super::block_sync::SyncAction;
use super::fork_choice::Conflict;
use super::{Ledger, LedgerStop, transfer};
use crate::wire::{BlockMessage, BlockPart};

impl Ledger {
    /// Loads one missing block from this node's disk. Returns false if none is stored.
    pub(super) fn load_stored_block(&mut self) -> Result<bool, LedgerStop> {
        let missing = (self.fork_choice).list_missing_blocks(self.proposer.get_turn());
        let Some(block_id) = missing.keys().find(|id| self.block_sync.is_stored(id)) else {
            return Ok(false);
        };
        if let Some(block) = self.services.history.read_candidate(block_id)? {
            self.fork_choice.add_block(block, true)?;
        }
        if !self.fork_choice.contains_block(block_id) {
            self.block_sync.remove_stored_id(block_id);
        }
        Ok(true)
    }

    pub(super) fn request_missing_blocks(&mut self) {
        let (now, mesh) = (self.services.timers.get_uptime(), &self.services.mesh);
        let missing = (self.fork_choice).list_missing_blocks(self.proposer.get_turn());
        let get_repair_time = |round| {
            let leader = self.services.feedback.find_streaming_leader(round);
            (mesh.as_ref().zip(leader))
                .and_then(|(mesh, leader)| mesh.status.get_round_trip(&leader))
                .map_or(Duration::ZERO, |round_trip| 2 * round_trip)
        };

        (self.block_sync).set_missing_blocks(missing, now, get_repair_time);
        // A turn is declined before the first request is due, which would skip a second view in a row.
        if let Some(turn) = self.proposer.get_turn()
            && turn.parent_view + 1 < turn.view
        {
            self.block_sync.expedite_request(&turn.parent_id, now);
        }
        let state = self.fork_choice.get_final_state();
        let list_peers = |round| {
            (mesh.as_ref()).map_or_else(Vec::new, |mesh| transfer::list_sources(mesh, state, round))
        };
        for action in self.block_sync.poll_requests(now, list_peers) {
            match action {
                SyncAction::RequestRange => self.services.network.request_catch_up(),
                SyncAction::RequestBlock {
                    peer,
                    block_id,
                    round,
                } => {
                    debug!(%block_id, %peer, view = round.view, "requested a missing block");
                    emit_event(NodeEvent::BlockRequested);
                    self.services.metrics.block_requests.inc();
                    if let Some(mesh) = mesh {
                        let request = BlockMessage::Request { block_id };
                        mesh.send_message(Channel::Blocks, &[peer], &request);
                    }
                }
            }
        }
    }

    pub(super) fn serve_block(&mut self, peer: Name, block_id: Hash) -> Result<(), LocalFault> {
        let now = self.services.timers.get_uptime();
        let checked = self.fork_choice.get_checked_block(&block_id);
        if let Some(mesh) = &self.services.mesh
            && (checked.is_some() || self.block_sync.is_stored(&block_id))
            && self.block_sync.try_serve(peer, now)
            && let Some(block) = match checked {
                Some(block) => Some(block.clone()),
                None => self.services.history.read_candidate(&block_id)?,
            }
        {
            let byte_count = transfer::send_block(mesh, peer, &block);
            self.block_sync.record_served_bytes(peer, byte_count, now);
        }
        Ok(())
    }

    pub(super) fn receive_part(
        &mut self,
        peer: Name,
        part: BlockPart,
    ) -> Result<(), Box<Conflict>> {
        let (block_id, chain_id) = (part.block_id, self.services.chain.id());
        let epoch = &self.fork_choice.get_final_state().epoch;
        (self.block_sync)
            .add_part(peer, part, self.services.timers.get_uptime())
            .and_then(|bytes| transfer::decode_authentic_block(&bytes, block_id, &chain_id, epoch))
            .map_or(Ok(()), |block| self.fork_choice.add_block(block, false))
    }
}
