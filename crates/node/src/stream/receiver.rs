//! Authenticates block messages and passes them on. It never waits for replay, so a slow node
//! does not delay the nodes that it relays to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meterchain_consensus::{Channel, MAX_MESSAGE_BYTES, MeshReceiver};
use meterchain_crypto::{verify_certificate, verify_signature};
use meterchain_network::Network;
use meterchain_types::timing::SLOT;
use meterchain_types::{
    Block, Certificate, EpochConfig, FinalBlock, Hash, HashedEntries, Name, Signature, SignedHeader,
};
use tokio::sync::{mpsc, watch};
use tracing::debug;

use super::StreamFeedback;
use super::assembly::Assembly;
use super::dissemination::{forward_chunk, has_coded_streams};
use super::feedback::send_repairs;
use super::repair::{MAX_REQUEST_COUNT, select_sources};
use crate::mailbox::{LedgerMailbox, LedgerMessage};
use crate::peers::Mesh;
use crate::progress::{Progress, VIEW_WINDOW};
use crate::timer::Timer;
use crate::wire::{
    BlockMessage, Chunk, FlowMessage, Fragment, Round, StreamPosition, decode_message,
    encode_message,
};

/// How long a chunk may be overtaken before it is requested, besides the round trip to its leader.
/// A route through a distant relay takes that long, and a needless repair adds to a congestion.
const REPAIR_DELAY: Duration = Duration::from_millis(50);
const MAX_REPAIR_CHUNK_COUNT: usize = 16;
/// A chunk or fragment must leave room for the route with which this node passes it on.
const MAX_RELAYED_MESSAGE_BYTES: usize = MAX_MESSAGE_BYTES - (64 << 10);

/// Progress of one block's stream. `Entries` differs before and after signature verification.
pub(crate) enum StreamEvent<Entries> {
    /// The entries that follow the first `offset` entries of the block.
    Entries {
        position: StreamPosition,
        offset: usize,
        entries: Entries,
    },
    /// The header with all streamed entries.
    Sealed {
        block: Block,
        /// Whether they are known to be those that it commits to.
        has_matching_body: bool,
    },
}

pub(crate) struct StreamReceiver {
    chain_id: Hash,
    progress: watch::Receiver<Progress>,
    mesh: Option<Mesh>,
    network: Network,
    ledger: LedgerMailbox,
    events: mpsc::Sender<StreamEvent<HashedEntries>>,
    assemblies: BTreeMap<Round, Assembly>,
    /// The round of the last certificate from the relay parent. The streams after it are assembled
    /// however far replay lags, so that their blocks are relayed and their receipts reported.
    certified_round: Option<Round>,
    feedback: StreamFeedback,
    /// The accepted chunks that no sender has asked this node to pass on.
    unrelayed_chunks: BTreeSet<(Round, u32)>,
    /// The chunks that were missing when `repair_timer` was started.
    gaps: Vec<(Round, u32)>,
    repair_timer: Timer,
    /// How often `gaps` have been requested.
    request_count: usize,
}

impl StreamReceiver {
    pub fn new(
        chain_id: Hash,
        progress: watch::Receiver<Progress>,
        mesh: Option<Mesh>,
        network: Network,
        ledger: LedgerMailbox,
        events: mpsc::Sender<StreamEvent<HashedEntries>>,
        feedback: StreamFeedback,
    ) -> Self {
        Self {
            chain_id,
            progress,
            mesh,
            network,
            ledger,
            events,
            assemblies: BTreeMap::new(),
            feedback,
            certified_round: None,
            unrelayed_chunks: BTreeSet::new(),
            gaps: Vec::new(),
            repair_timer: Timer::default(),
            request_count: 0,
        }
    }

    pub async fn run(
        mut self,
        mut mesh_messages: Option<MeshReceiver>,
        mut parent_messages: mpsc::Receiver<Bytes>,
    ) {
        loop {
            let (peer, bytes) = tokio::select! {
                biased;
                Some((peer, bytes)) = async { mesh_messages.as_mut()?.recv().await } => (Some(peer), bytes),
                Some(bytes) = parent_messages.recv() => (None, bytes),
                () = self.repair_timer.wait(), if self.repair_timer.is_running() => {
                    self.request_repairs();
                    continue;
                }
                else => return,
            };
            self.handle_message(peer, bytes);
        }
    }

    /// `peer` is the sending producer, or `None` for the relay parent.
    fn handle_message(&mut self, peer: Option<Name>, bytes: Bytes) {
        let (message, bytes, route) = match decode_message(&bytes) {
            Ok(BlockMessage::RoutedChunk {
                recipients,
                message,
            }) if peer.is_some() => (decode_message(&message), message, Some(recipients)),
            message => (message, bytes, None),
        };
        if bytes.len() > MAX_RELAYED_MESSAGE_BYTES {
            return debug!(
                ?peer,
                byte_count = bytes.len(),
                "dropped an oversized block message"
            );
        }
        let is_seal = matches!(message, Ok(BlockMessage::Seal { .. }));
        let accepted_round = match (message, peer) {
            (Ok(BlockMessage::Fragment(fragment)), Some(peer)) => {
                if let Some(chunk) = self.accept_fragment(peer, fragment, route, bytes) {
                    self.handle_message(Some(peer), encode_message(&BlockMessage::Chunk(chunk)));
                }
                return;
            }
            (Ok(BlockMessage::Chunk(chunk)), _) => self.accept_chunk(chunk, &bytes),
            (Ok(BlockMessage::RelayChunk(chunk)), _) => {
                let key = (chunk.position.round(), chunk.index);
                let accepted_round = self.accept_chunk(chunk, &bytes);
                // One relay's copy can overtake the leader's on the way to the other relay.
                if (accepted_round.is_some()
                    || route.is_none() && self.unrelayed_chunks.remove(&key))
                    && !self.relay_chunk(peer, key, route, &bytes)
                {
                    self.unrelayed_chunks.insert(key);
                }
                accepted_round
            }
            (
                Ok(BlockMessage::Seal {
                    header,
                    chunk_count,
                }),
                _,
            ) if peer.is_none_or(|peer| peer == header.producer) => {
                self.accept_seal(header, chunk_count)
            }
            (Ok(BlockMessage::Certificate(certificate)), None) => {
                return self.accept_certificate(certificate);
            }
            (Ok(BlockMessage::SeedShare(share)), Some(peer)) => {
                return self.ledger.shares.add_share(peer, share);
            }
            (Ok(BlockMessage::Request { block_id }), Some(peer)) => {
                return self
                    .ledger
                    .try_send(LedgerMessage::BlockRequested { peer, block_id });
            }
            (Ok(BlockMessage::Part(part)), Some(peer)) => {
                return self
                    .ledger
                    .try_send(LedgerMessage::PartReceived { peer, part });
            }
            (Ok(BlockMessage::Compile(round, code_hashes)), Some(peer)) => {
                return self.ledger.try_send(LedgerMessage::CompilationRequested {
                    peer,
                    round,
                    code_hashes,
                });
            }
            (Ok(BlockMessage::Flow(round, message)), Some(peer)) => {
                if let Some(mesh) = &self.mesh {
                    if let FlowMessage::Repair { indexes } = &message
                        && let Some(assembly) = self.assemblies.get_mut(&round)
                    {
                        send_repairs(mesh, peer, round, indexes, &mut assembly.retained_chunks);
                    }
                    self.feedback.handle_message(mesh, peer, round, message);
                }
                return;
            }
            (Err(_), None) => return self.network.reject_parent("its block stream is malformed"),
            (result, _) => {
                return debug!(?peer, error = ?result.err(), "dropped an unexpected block message");
            }
        };
        let Some(assembly) = accepted_round.and_then(|round| self.assemblies.get_mut(&round))
        else {
            return;
        };
        if peer.is_some() {
            (self.network).publish_stream(bytes, Some(assembly.get_position().height));
        }
        let is_replayable = (self.progress.borrow()).is_position_relevant(assembly.get_position());
        let round = assembly.get_position().round();
        let leader =
            (self.progress.borrow().schedule.get_leader(round.view)).map(|leader| leader.name);
        while let Some(event) = assembly.poll_event() {
            if let Some((mesh, leader)) = self.mesh.as_ref().zip(leader) {
                match &event {
                    StreamEvent::Entries {
                        offset, entries, ..
                    } => (self.feedback).record_arrival(mesh, leader, round, *offset, entries),
                    StreamEvent::Sealed { block, .. } => {
                        mesh.status.record_block(round.epoch, round.view);
                        (self.ledger).send(LedgerMessage::StreamCompleted(block.header.clone()));
                    }
                }
            }
            if let StreamEvent::Sealed { block, .. } = &event {
                self.network.record_streamed_block(block.header.height);
            }
            // Without the events, the ledger replays the sealed block whole, or fetches it.
            if is_replayable {
                let _ = self.events.try_send(event);
            }
        }
        if peer.is_some()
            && (is_seal && self.is_repair_urgent(round) || !self.repair_timer.is_running())
        {
            self.watch_gaps();
        }
    }

    /// Returns whether the block of `round` is sealed, and is the parent of this node's own. A repair
    /// then has about one round trip until this node would decline its turn.
    fn is_repair_urgent(&self, round: Round) -> bool {
        let progress = self.progress.borrow();
        let next_leader = progress
            .schedule
            .get_leader(round.view.saturating_add(1))
            .map(|leader| leader.name);
        (self.assemblies.get(&round)).is_some_and(|assembly| !assembly.needs_seal())
            && (self.mesh.as_ref())
                .is_some_and(|mesh| mesh.get_own_name(&progress.epoch) == next_leader)
    }

    /// Starts the repair timer if a chunk is missing.
    fn watch_gaps(&mut self) {
        let gaps = (self.assemblies.iter().rev()).flat_map(|(round, assembly)| {
            assembly.list_missing_indexes().map(|index| (*round, index))
        });
        self.gaps = gaps.take(MAX_REPAIR_CHUNK_COUNT).collect();
        if let Some((round, _)) = self.gaps.first() {
            let schedule = self.progress.borrow().schedule.clone();
            let round_trip = (self.mesh.as_ref().zip(schedule.get_leader(round.view)))
                .and_then(|(mesh, leader)| mesh.status.get_round_trip(&leader.name))
                .filter(|_| !self.is_repair_urgent(*round));
            // A leader can lengthen its round trip, and all streams share this timer.
            let delay = REPAIR_DELAY + round_trip.unwrap_or_default().min(SLOT);
            self.repair_timer = self.feedback.timers.start(delay);
        }
    }

    /// Asks for the chunks that are still missing, of the streams that have not advanced.
    /// The rest of one that has is in a queue, which the seal has overtaken and a repair would lengthen.
    fn request_repairs(&mut self) {
        let schedule = self.progress.borrow().schedule.clone();
        let now = self.feedback.timers.get_uptime();
        let gaps = self.gaps.clone();
        self.gaps.retain(|(round, index)| {
            let first_gap = gaps.iter().find(|gap| gap.0 == *round);
            (self.assemblies.get(round)).is_none_or(|assembly| {
                let first_index = assembly.list_missing_indexes().next();
                first_index == first_gap.map(|gap| gap.1)
                    && ![first_index.unwrap_or(*index), *index]
                        .iter()
                        .any(|index| assembly.fragments.is_arriving(*index, now))
            })
        });
        for (round, assembly) in &self.assemblies {
            let indexes: Vec<u32> = (assembly.list_missing_indexes())
                .filter(|index| self.gaps.contains(&(*round, *index)))
                .collect();
            if let Some((mesh, leader)) = self.mesh.as_ref().zip(schedule.get_leader(round.view))
                && !indexes.is_empty()
            {
                debug!(view = round.view, ?indexes, "requested missing chunks");
                let request = BlockMessage::Flow(*round, FlowMessage::Repair { indexes });
                let epoch = self.progress.borrow().epoch.clone();
                let regions = mesh.sender.get_links().get_regions();
                let peers = mesh.list_prompt_peers(&mesh.list_peers(&epoch));
                let peers = peers.into_iter().partition(|peer| regions.is_near(peer));
                let rotation = find_own_index(mesh, &epoch);
                let sources = select_sources(leader.name, peers, self.request_count, rotation);
                mesh.send_message(Channel::Blocks, &sources, &request);
            }
        }
        // A gap that opened meanwhile may be in a stream that has ended.
        let requested = std::mem::take(&mut self.gaps);
        self.watch_gaps();
        self.request_count = if self.gaps == requested {
            self.request_count + 1
        } else {
            0
        };
        if self.gaps.is_empty() || self.request_count == MAX_REQUEST_COUNT {
            (self.repair_timer, self.request_count) = (Timer::default(), 0);
        }
    }

    /// Passes a chunk on to the producers of its `route`, or to all if `peer` is its leader. Returns
    /// false if neither applies.
    fn relay_chunk(
        &self,
        peer: Option<Name>,
        (round, index): (Round, u32),
        route: Option<Vec<Name>>,
        bytes: &Bytes,
    ) -> bool {
        let epoch = self.progress.borrow().epoch.clone();
        let leader =
            (self.progress.borrow().schedule.get_leader(round.view)).map(|producer| producer.name);
        if let Some(mesh) = &self.mesh
            && (route.is_some() || peer == leader)
        {
            let recipients = list_recipients(mesh, &epoch, leader, route);
            // The two relays of a chunk choose different producers in each region.
            let rotation = index as usize + find_own_index(mesh, &epoch);
            forward_chunk(mesh, &recipients, rotation, bytes);
            return true;
        }
        false
    }

    /// Passes `message`, which encodes `fragment`, on to the producers of its `route`, or to all if `peer`
    /// is its leader. Returns the chunk that it completes.
    fn accept_fragment(
        &mut self,
        peer: Name,
        fragment: Fragment,
        route: Option<Vec<Name>>,
        message: Bytes,
    ) -> Option<Chunk> {
        let (mesh, epoch) = (self.mesh.clone()?, self.progress.borrow().epoch.clone());
        let (round, now) = (fragment.position.round(), self.feedback.timers.get_uptime());
        let leader = self.progress.borrow().schedule.get_leader(round.view)?.name;
        let is_routed = peer == leader || route.is_some();
        if (self.assemblies.get(&round))
            .is_some_and(|assembly| !assembly.fragments.needs_fragment(&fragment, is_routed))
        {
            return None;
        }
        let digest = fragment.compute_digest(&self.chain_id);
        let assembly =
            self.get_authenticated_assembly(fragment.position, &digest, &fragment.signature)?;
        if is_routed {
            let recipients = list_recipients(&mesh, &epoch, Some(leader), route);
            // The fragments of a chunk enter each region at different producers.
            let rotation = fragment.chunk_index as usize + usize::from(fragment.index);
            match has_coded_streams(&epoch) {
                true => forward_chunk(&mesh, &recipients, rotation, &message),
                false => mesh.sender.send(Channel::Blocks, &recipients, message),
            }
        }
        assembly.fragments.add_fragment(fragment, is_routed, now)
    }

    /// `message` is the encoding in which `chunk` has arrived.
    fn accept_chunk(&mut self, chunk: Chunk, message: &Bytes) -> Option<Round> {
        let round = chunk.position.round();
        if self
            .assemblies
            .get(&round)
            .is_some_and(|assembly| !assembly.needs_chunk(&chunk))
        {
            return None;
        }
        debug!(
            view = round.view,
            index = chunk.index,
            byte_count = chunk.entries.len(),
            "received a chunk"
        );
        let digest = chunk.compute_digest(&self.chain_id);
        let is_producer = self.mesh.is_some();
        let assembly =
            self.get_authenticated_assembly(chunk.position, &digest, &chunk.signature)?;
        if is_producer && assembly.needs_chunk(&chunk) {
            (assembly.retained_chunks).add_message(chunk.index, message.clone(), false);
        }
        assembly.add_chunk(digest, chunk);
        Some(round)
    }

    fn accept_seal(&mut self, header: Arc<SignedHeader>, chunk_count: u32) -> Option<Round> {
        let round = Round::of_header(&header);
        if self
            .assemblies
            .get(&round)
            .is_some_and(|assembly| !assembly.needs_seal())
        {
            return None;
        }
        debug!(view = round.view, chunk_count, "received a seal");
        let message = header.compute_signing_message(&self.chain_id);
        self.get_authenticated_assembly(
            StreamPosition::of_header(&header),
            &message,
            header.signature(),
        )?
        .add_seal(header, chunk_count);
        Some(round)
    }

    /// Returns the assembly at `position` if the ledger can use it and its leader signed `message`.
    fn get_authenticated_assembly(
        &mut self,
        position: StreamPosition,
        message: &Hash,
        signature: &Signature,
    ) -> Option<&mut Assembly> {
        let progress = self.progress.borrow().clone();
        let follows_certificate = |round: Round| {
            (self.certified_round).is_some_and(|certified| {
                certified >= progress.final_round
                    && certified < round
                    && round <= certified.add_views(VIEW_WINDOW)
            })
        };
        self.assemblies
            .retain(|round, _| progress.is_round_relevant(*round) || follows_certificate(*round));
        (self.unrelayed_chunks).retain(|(round, _)| self.assemblies.contains_key(round));
        let leader = progress.schedule.get_leader(position.context.view)?;
        ((progress.is_position_relevant(&position) || follows_certificate(position.round()))
            && verify_signature(&leader.public_key, message, signature))
        .then(|| {
            self.assemblies.entry(position.round()).or_insert_with(|| {
                let assembly = Assembly::new(position, progress.epoch.parameters.max_block_bytes);
                match progress.epoch.get_rules() {
                    Ok(rules) => assembly.with_verification(rules),
                    Err(_) => assembly,
                }
            })
        })
    }

    fn accept_certificate(&mut self, certificate: Certificate) {
        let config: Arc<EpochConfig> = self.progress.borrow().epoch.clone();
        let incarnation =
            (self.network.get_lineage()).get_vote_incarnation(&config, certificate.view);
        if let Err(error) = verify_certificate(&self.chain_id, incarnation, &config, &certificate) {
            return debug!(%error, "dropped a certificate from the relay parent");
        }
        self.ledger
            .try_send(LedgerMessage::CertificateRelayed(certificate.clone()));
        let (epoch, view) = (certificate.epoch, certificate.view);
        let previous_round = self.certified_round;
        self.certified_round = self.certified_round.max(Some(Round { epoch, view }));
        // Only a follower passes a block on before it has replayed it.
        if (self.mesh.as_ref()).is_some_and(|mesh| mesh.get_own_name(&config).is_some()) {
            return;
        }
        // The certificate also covers the ancestors that had none of their own.
        let (mut blocks, mut block_id) = (Vec::new(), certificate.block_id);
        let mut certificate = Some(certificate);
        for (round, assembly) in self.assemblies.iter().rev() {
            if let Some(block) = assembly.get_verified_block()
                && block.id() == block_id
                && (blocks.is_empty() || Some(*round) > previous_round)
            {
                block_id = block.header.parent_id;
                let (block, certificate) = (block.clone(), certificate.take());
                blocks.insert(0, FinalBlock { block, certificate });
            }
        }
        self.network.publish_final(&blocks);
    }
}

/// Returns the peers of `route`, or else all, without `leader`.
fn list_recipients(
    mesh: &Mesh,
    epoch: &EpochConfig,
    leader: Option<Name>,
    route: Option<Vec<Name>>,
) -> Vec<Name> {
    let mut recipients = mesh.list_peers(epoch);
    recipients.retain(|name| {
        Some(*name) != leader && route.as_ref().is_none_or(|route| route.contains(name))
    });
    recipients
}

fn find_own_index(mesh: &Mesh, epoch: &EpochConfig) -> usize {
    let own_name = mesh.get_own_name(epoch);
    let mut producers = epoch.producers.iter();
    (producers.position(|producer| Some(producer.name) == own_name)).unwrap_or(0)
}
