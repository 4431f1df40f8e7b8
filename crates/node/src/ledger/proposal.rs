//! The leader's turn: executes transactions as they arrive, streams them and seals on the slot grid.

use std::collections::BTreeSet;
use std::time::Duration;

use meterchain_chain::{BlockBuilder, ChainState};
use meterchain_consensus::{Channel, ViewContext};
use meterchain_mempool::Cursor;
use meterchain_types::{
    BlockContext, BlockEntry, Hash, LocalFault, Name, SignedTransaction, get_slot,
};
use tokio::sync::oneshot;
use tracing::{debug, warn};

use super::{Ledger, LedgerServices};
use crate::peers::Mesh;
use crate::timer::Timer;
use crate::wire::{
    BlockMessage, Chunk, ChunkSigner, ForwardMessage, Round, StreamPosition, encode_message,
    split_by_size,
};

/// A leader that has not replayed the parent after this long declines its turn.
const PARENT_TIMEOUT: Duration = Duration::from_millis(250);
/// A leader whose clock is behind seals after this long, before the voters time out.
const MAX_BUILD_TIME: Duration = Duration::from_millis(600);
/// The pause between two build steps while there is no backlog. It sets the chunk rate.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// The number of transactions that one step takes from each of the mempool and the inbox.
const STEP_TRANSACTION_COUNT: usize = 512;
/// A chunk ends before the entry that would take it past this size.
const CHUNK_BYTES: usize = 256 * 1024;
/// Sending a larger chunk to every peer costs the leader more time than a relay's extra hop.
const MIN_RELAYED_CHUNK_BYTES: usize = 40 * 1024;
/// Each relay sends the chunk to everyone, so one may fail.
const RELAY_COUNT: usize = 2;

/// A turn that the consensus engine has given to this node.
pub(super) struct Proposal {
    pub view: ViewContext,
    reply: oneshot::Sender<Hash>,
    /// Fires at the seal, or at the parent timeout while `build` is `None`.
    deadline: Timer,
    next_step: Timer,
    build: Option<Build>,
}

pub(super) enum ProposalEvent {
    Step,
    Deadline,
}

impl Proposal {
    pub async fn wait_for_event(&mut self) -> ProposalEvent {
        tokio::select! {
            biased;
            () = self.deadline.wait() => ProposalEvent::Deadline,
            () = self.next_step.wait() => ProposalEvent::Step,
        }
    }
}

struct Build {
    round: Round,
    builder: BlockBuilder,
    signer: ChunkSigner,
    cursor: Cursor,
    mesh: Mesh,
    peers: Vec<Name>,
}

impl Ledger {
    /// Dropping `reply` declines the turn.
    pub(super) fn begin_proposal(&mut self, view: ViewContext, reply: oneshot::Sender<Hash>) {
        self.proposal = (!self.is_far_behind()).then(|| Proposal {
            view,
            reply,
            deadline: self.timers.start(PARENT_TIMEOUT),
            next_step: Timer::default(),
            build: None,
        });
    }

    /// Starts building once the parent is valid, and drops a turn that the engine has left.
    pub(super) fn update_proposal(&mut self) -> Result<(), LocalFault> {
        let Some(mut proposal) = self
            .proposal
            .take()
            .filter(|proposal| !proposal.reply.is_closed())
        else {
            return Ok(());
        };
        if proposal.build.is_none()
            && let Some(parent) = self.tree.get_state(&proposal.view.parent_id)
            && let Some(mesh) = &self.services.mesh
        {
            let slot = parent
                .header
                .slot
                .max(get_slot(self.services.clocks.wall.now_us()))
                + 1;
            proposal.deadline = self
                .timers
                .start(self.get_time_until_slot(slot).min(MAX_BUILD_TIME));
            proposal.next_step = self.timers.start(Duration::ZERO);
            proposal.build = Some(Build::start(
                &self.services,
                mesh,
                parent,
                &proposal.view,
                slot,
            )?);
        }
        self.proposal = Some(proposal);
        Ok(())
    }

    pub(super) fn handle_proposal_event(&mut self, event: ProposalEvent) -> Result<(), LocalFault> {
        let Some(mut proposal) = self.proposal.take() else {
            return Ok(());
        };
        let Some(mut build) = proposal.build.take() else {
            warn!(
                view = proposal.view.view,
                "declined to lead because the parent block is not replayed yet"
            );
            return Ok(());
        };
        let has_backlog = build.execute_step(&self.services)?;
        match event {
            ProposalEvent::Step => {
                proposal.next_step = self.timers.start(if has_backlog {
                    Duration::ZERO
                } else {
                    STEP_INTERVAL
                });
                proposal.build = Some(build);
                self.proposal = Some(proposal);
            }
            ProposalEvent::Deadline => {
                let (block, state) = build.builder.seal()?;
                let seal = BlockMessage::Seal {
                    header: block.header.clone(),
                    chunk_count: build.signer.chunk_count(),
                };
                broadcast_message(&self.services, &build.mesh, &build.peers, &seal);
                let _ = proposal.reply.send(block.id());
                debug!(
                    height = block.header.height,
                    view = block.header.view,
                    entry_count = block.entries.len(),
                    "sealed a block"
                );
                self.services.inbox.close_round(build.round);
                self.accept_block(block, state);
            }
        }
        Ok(())
    }
}

impl Build {
    fn start(
        services: &LedgerServices,
        mesh: &Mesh,
        parent: &ChainState,
        view: &ViewContext,
        slot: u64,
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
            )?,
            signer: ChunkSigner::new(services.chain_id, position),
            cursor: Cursor::default(),
            mesh: mesh.clone(),
            peers: mesh.list_peers(&parent.epoch),
        })
    }

    /// Executes and streams one batch. Returns whether more transactions are likely to be waiting.
    fn execute_step(&mut self, services: &LedgerServices) -> Result<bool, LocalFault> {
        if self.builder.is_full() {
            return Ok(false);
        }
        let mut transactions =
            services
                .mempool
                .select(&mut self.cursor, STEP_TRANSACTION_COUNT, |id| {
                    self.builder.contains(id)
                });
        let (forwarded, credits) = services.inbox.take(self.round, STEP_TRANSACTION_COUNT);
        for (peer, limit) in credits {
            self.mesh.send_message(
                Channel::Transactions,
                &[peer],
                &ForwardMessage::Credit {
                    round: self.round,
                    limit,
                },
            );
        }
        let has_backlog = transactions.len().max(forwarded.len()) >= STEP_TRANSACTION_COUNT;
        transactions.extend(self.verify_forwarded(services, &forwarded));
        let entries = self.builder.execute(&transactions)?;
        self.stream_entries(services, &entries);
        Ok(has_backlog)
    }

    /// Returns the correctly signed transactions that are new to the branch.
    fn verify_forwarded(
        &self,
        services: &LedgerServices,
        forwarded: &[SignedTransaction],
    ) -> Vec<SignedTransaction> {
        let mut seen = BTreeSet::new();
        let candidates: Vec<&SignedTransaction> = forwarded
            .iter()
            .filter(|transaction| {
                !self.builder.contains(&transaction.id())
                    && seen.insert((transaction.id(), transaction.as_bytes()))
            })
            .collect();
        let verdicts = services.chain.verifier().verify(&candidates);
        candidates
            .into_iter()
            .zip(verdicts)
            .filter(|(_, is_valid)| *is_valid)
            .map(|(transaction, _)| transaction.clone())
            .collect()
    }

    fn stream_entries(&mut self, services: &LedgerServices, entries: &[BlockEntry]) {
        for chunk_entries in split_by_size(entries, CHUNK_BYTES) {
            let chunk = self
                .signer
                .sign_chunk(chunk_entries, self.mesh.keys.signing_key());
            let relays = self.select_relays(&chunk);
            if relays.is_empty() {
                broadcast_message(
                    services,
                    &self.mesh,
                    &self.peers,
                    &BlockMessage::Chunk(chunk),
                );
            } else {
                broadcast_message(
                    services,
                    &self.mesh,
                    &relays,
                    &BlockMessage::RelayChunk(chunk),
                );
            }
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

fn broadcast_message(
    services: &LedgerServices,
    mesh: &Mesh,
    peers: &[Name],
    message: &BlockMessage,
) {
    let bytes = encode_message(message);
    mesh.sender.send(Channel::Blocks, peers, bytes.clone());
    services.network.publish_stream(bytes);
}
