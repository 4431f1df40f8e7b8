//! A producer that speaks the mesh protocol without running the engine, so it can sign anything.
//! It reads the final state from the checker, as if it had a perfect connection to every node.

mod extreme_messages;
mod proposal;
mod voting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Certificate, Vote};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::{Receiver, Recipients, Sender};
use commonware_runtime::{Clock, Spawner, Supervisor};
use meterchain_consensus::control::{Availability, Body, ControlMessage, ControlSender, PollReply};
use meterchain_consensus::mesh::{self, EpochSender, StartedMesh};
use meterchain_consensus::{Channel, ConsensusConfig, MeshSender};
use meterchain_node::wire::{BlockMessage, decode_message};
use meterchain_testkit::{create_producer, derive_producer_keys};
use meterchain_transport::NetworkKeys;
use meterchain_types::timing::STATUS_INTERVAL;
use meterchain_types::{Block, EpochConfig, Hash, Name, decode};
use parking_lot::Mutex;
use rand::RngExt;

pub use self::extreme_messages::ExtremeMessages;
pub use self::proposal::Attack;
use self::proposal::Turn;
use self::voting::EchoVoter;
pub use self::voting::VotingStyle;
use crate::Scenario;
use crate::addresses::{MESH_PORT, get_machine_address, get_machine_name};
use crate::checker::SharedChecker;
use crate::machine::Machine;
use crate::runtime::ProcessContext;

pub(crate) struct ByzantineProducer {
    machine: Arc<Machine>,
    checker: SharedChecker,
    config: ConsensusConfig,
    style: VotingStyle,
    accomplice_keys: Vec<meterchain_types::PublicKey>,
    attacks: Vec<Attack>,
    extreme_messages: Vec<ExtremeMessages>,
    /// The number of attacks that all Byzantine producers have run.
    attack_count: Arc<AtomicUsize>,
    /// What this producer sends when a peer requests a block id.
    served_blocks: Mutex<BTreeMap<Hash, Block>>,
}

impl ByzantineProducer {
    pub fn new(
        machine: Arc<Machine>,
        scenario: &Scenario,
        checker: SharedChecker,
        attack_count: Arc<AtomicUsize>,
    ) -> Self {
        let config = ConsensusConfig {
            datagram_socket: None,
            chain_id: checker.lock().chain.id(),
            lineage: Default::default(),
            keys: derive_producer_keys(&machine.name),
            network_keys: NetworkKeys::new(&[[7; 32]]),
            listen_address: get_machine_address(machine.index, MESH_PORT),
            peer_addresses: scenario.list_mesh_addresses(0),
            peer_filter: machine.clone(),
            clocks: machine.get_clocks(),
        };
        let style = scenario.byzantine_styles[machine.index];
        let accomplice_keys = (0..scenario.byzantine_styles.len())
            .map(|index| create_producer(&get_machine_name(index)).public_key)
            .collect();
        Self {
            machine,
            checker,
            config,
            style,
            accomplice_keys,
            attacks: scenario.attacks.clone(),
            extreme_messages: scenario.extreme_messages.clone(),
            attack_count,
            served_blocks: Mutex::default(),
        }
    }

    pub async fn run(self, context: ProcessContext) {
        let mut mesh = mesh::start(context.child("mesh"), &self.config);
        let producer = Arc::new(self);
        loop {
            producer
                .run_epoch(&context, &mut mesh, producer.get_current_epoch())
                .await;
        }
    }

    fn get_current_epoch(&self) -> Arc<EpochConfig> {
        self.checker.lock().get_head().epoch.clone()
    }

    async fn run_epoch(
        self: &Arc<Self>,
        context: &ProcessContext,
        started: &mut StartedMesh,
        epoch: Arc<EpochConfig>,
    ) {
        let mesh = &started.mesh;
        let scheme = mesh
            .join_producer_set(&self.config, &epoch)
            .unwrap()
            .expect("Byzantine producers vote in every epoch")
            .latest;
        let (vote_sender, mut votes) = mesh.votes.open_epoch(epoch.epoch, None).await;
        let (_, mut certificates) = mesh.certificates.open_epoch(epoch.epoch, None).await;
        let control_sender = ControlSender {
            epoch: epoch.epoch,
            sender: mesh.control.sender.clone(),
        };
        let mut control_messages = mesh.control.receiver.lock().await;
        let mut statuses = Box::pin(self.send_statuses(context, &control_sender));
        let mut extreme_messages =
            Box::pin(self.send_extreme_messages(context, &control_sender, &started.sender));
        let mut current_view = 0;
        let mut voter = EchoVoter::new(scheme.clone(), self.style);
        while self.get_current_epoch().epoch == epoch.epoch {
            tokio::select! {
                biased;
                never = &mut statuses => never,
                never = &mut extreme_messages => never,
                Ok((key, bytes)) = votes.recv() => {
                    // Echoing an accomplice would never end.
                    if !self.accomplice_keys.iter().any(|accomplice| accomplice.0 == *key) && self.should_respond() {
                        let answers = voter.answer_vote(key.clone(), Vote::decode(Bytes::from(bytes)).unwrap());
                        self.send_votes(context, vote_sender.clone(), key, answers);
                    }
                }
                Ok((_, bytes)) = certificates.recv() => {
                    let certificate = Certificate::<Scheme, Digest>::decode_cfg(Bytes::from(bytes), &epoch.producers.len()).unwrap();
                    let view = certificate.view().get() + 1;
                    // It also proposes in the views that it has lost to a substitute.
                    let schedule = self.checker.lock().get_head().schedule.clone();
                    let leaders = [epoch.get_regular_leader(view), schedule.get_leader(view)];
                    let is_leader = view > current_view && leaders.iter().any(|leader| leader.unwrap().name.as_str() == self.machine.name);
                    if is_leader && self.style == VotingStyle::NoFinalize {
                        let vote = voter.sign_nullify(Round::new(Epoch::new(epoch.epoch), View::new(view)));
                        vote_sender.clone().send(Recipients::All, vote, true);
                    } else if is_leader {
                        let turn = Turn { producer: self.clone(), epoch: epoch.clone(), view, scheme: scheme.clone(), votes: vote_sender.clone(), blocks: started.sender.clone() };
                        let awaits_parent = !matches!(certificate, Certificate::Nullification(_));
                        context.child("turn").spawn(move |context| turn.run_attack(context, awaits_parent));
                    }
                    current_view = current_view.max(view);
                }
                Some((key, _, bytes)) = control_messages.recv_with_key() => self.answer_poll(&control_sender, key, decode(bytes.as_ref()).unwrap()),
                Some((peer, bytes)) = started.blocks.recv() => {
                    self.serve_block(&started.sender, peer, &bytes);
                    self.reflect_share(&started.sender, peer, &bytes);
                }
                _ = started.transactions.recv() => {}
                () = context.sleep(Duration::from_millis(100)) => {}
            }
        }
    }

    /// A stalled leader keeps its view for two slots, in which its attack arrives.
    async fn send_statuses(&self, context: &ProcessContext, sender: &ControlSender) -> ! {
        loop {
            let availability = match self.style {
                VotingStyle::Silent => Availability::NotVoting,
                _ => Availability::Stalled,
            };
            sender.broadcast_status(availability, None);
            context.sleep(STATUS_INTERVAL).await;
        }
    }

    fn send_votes(
        &self,
        context: &ProcessContext,
        mut sender: EpochSender,
        peer: PublicKey,
        votes: Vec<Bytes>,
    ) {
        // The interval lets the peer certify the notarized block before the view is nullified.
        let interval = Duration::from_millis(if self.style.is_late() { 100 } else { 0 });
        let is_delayed = self.style == VotingStyle::DelayedLateEcho;
        context.child("votes").spawn(move |context| async move {
            if is_delayed {
                context.sleep(interval).await;
            }
            for vote in votes {
                sender.send(Recipients::One(peer.clone()), vote, true);
                context.sleep(interval).await;
            }
        });
    }

    /// Returns an honest peer's share as its own, which is a point of the group and invalid.
    fn reflect_share(&self, sender: &MeshSender, peer: Name, message: &Bytes) {
        let is_accomplice =
            (0..self.accomplice_keys.len()).any(|index| get_machine_name(index) == peer.as_str());
        if !is_accomplice && let Ok(BlockMessage::SeedShare(_)) = decode_message(message) {
            self.checker.lock().add_count("tickets.invalid_shares", 1);
            sender.send(Channel::Blocks, &[peer], message.clone());
        }
    }

    fn should_respond(&self) -> bool {
        match self.style {
            VotingStyle::Echo
            | VotingStyle::LateEcho
            | VotingStyle::DelayedLateEcho
            | VotingStyle::NoFinalize
            | VotingStyle::Hostile => true,
            VotingStyle::SelectiveEcho => self.machine.rng.lock().random(),
            VotingStyle::Silent => false,
        }
    }

    /// Claims to know nothing, to hide old votes, or to be far ahead, to delay a release.
    fn answer_poll(&self, sender: &ControlSender, key: PublicKey, message: ControlMessage) {
        if let Body::PollRequest { nonce } = message.body
            && self.should_respond()
        {
            let view = if self.machine.rng.lock().random() {
                0
            } else {
                u64::MAX
            };
            let reply = PollReply {
                nonce,
                certificates: Vec::new(),
                notarize_view: view,
                current_view: view,
            };
            sender.send(&Recipients::One(key), Body::PollReply(reply));
        }
    }
}
