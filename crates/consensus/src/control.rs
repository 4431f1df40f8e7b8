//! The control channel: heartbeats, clock readings, the leader's beacons and the gate's polls.
//!
//! A producer drops a message whose kind its version does not know, so new kinds go at the end.

use std::time::{Duration, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Encode;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup::Oracle;
use commonware_p2p::{Blocker, Recipients};
use commonware_runtime::Clock;
use commonware_utils::ordered::Set;
use meterchain_platform::{Clocks, NodeEvent, emit_event};
use meterchain_types::{Version, decode, encode};
use tokio::sync::{OwnedMutexGuard, mpsc};

use crate::clock_offset::read_monotonic_us;
use crate::gate::state::SharedGate;
use crate::mesh::{ChannelSender, MeshReceiver};
use crate::status::HEARTBEAT_MS;
use crate::turns::{Turns, request_extensions};
use crate::{Application, ConsensusStatus, Event};

/// A message on the control channel.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct ControlMessage {
    version: Version<1>,
    /// The sender's epoch.
    pub epoch: u64,
    /// The contents.
    pub body: Body,
}

/// The contents of a [`ControlMessage`].
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// Shows that the sender is alive.
    Heartbeat {
        /// The sender's time of day, which only release 0.2.0 reads.
        wall_time_us: u64,
    },
    /// Asks a producer in the same epoch what it knows.
    PollRequest {
        /// A random value that the reply must repeat.
        nonce: u128,
    },
    /// The answer to a request.
    PollReply(PollReply),
    /// The answer of a producer that has lost its disk and has not caught up.
    DiskLost {
        /// The nonce of the request.
        nonce: u128,
    },
    /// Asks for the recipient's time of day.
    ClockRequest {
        /// The sender's monotonic clock.
        request_time_us: u64,
    },
    /// The answer to a clock request.
    ClockReply {
        /// The value of the request.
        request_time_us: u64,
        /// The sender's uncorrected time of day.
        wall_time_us: u64,
    },
    /// Shows that the leader is building its block.
    Beacon {
        /// The view that the sender leads.
        view: u64,
        /// The time since its turn began.
        elapsed_ms: u32,
    },
    /// Accompanies each heartbeat while the sender polls, catches up or has stopped applying blocks.
    NotVoting,
    /// Asks the voters to keep waiting for a block that the leader's disk has delayed.
    Extension {
        /// The view that the sender leads.
        view: u64,
    },
}

/// What a producer knows about the epoch. Only the certificates can be verified.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PollReply {
    /// The nonce of the request.
    pub nonce: u128,
    /// The highest finalization and the highest certificate, in the engine's encoding.
    pub certificates: Vec<Vec<u8>>,
    /// The highest view of the sender's notarize votes.
    pub notarize_view: u64,
    /// The highest view that the sender has entered.
    pub current_view: u64,
}

/// What the control channel passes to the gate's poller.
pub(crate) enum PollInput {
    Reply(PollReply),
    DiskLost {
        nonce: u128,
    },
    /// The peer sent a request of its own, so it can now answer one. Asking it at once keeps the
    /// first producer that enters an epoch from being the last to vote in it.
    PeerStarted,
}

/// Sends the control messages of one epoch.
#[derive(Clone)]
pub struct ControlSender {
    /// The epoch that each message names.
    pub epoch: u64,
    /// The control channel.
    pub sender: ChannelSender,
}

impl ControlSender {
    /// Sends `body` to the `recipients` that pass the peer filter.
    pub fn send(&self, recipients: &Recipients<PublicKey>, body: Body) {
        let message = ControlMessage {
            version: Version,
            epoch: self.epoch,
            body,
        };
        self.sender.send_to_keys(
            self.sender.filter_recipients(recipients),
            encode(&message).into(),
        );
    }
}

/// Serves the control channel during one epoch.
pub(crate) struct ControlActor<A> {
    pub sender: ControlSender,
    pub receiver: OwnedMutexGuard<MeshReceiver>,
    pub poll_inputs: mpsc::Sender<(PublicKey, PollInput)>,
    pub gate: SharedGate,
    pub turns: Turns,
    pub participants: Set<PublicKey>,
    pub oracle: Oracle<PublicKey>,
    pub status: ConsensusStatus,
    pub clocks: Clocks,
    pub application: A,
}

impl<A: Application> ControlActor<A> {
    pub async fn run(mut self, context: impl Clock) {
        let interval = Duration::from_millis(HEARTBEAT_MS);
        let read_clock_us = || read_monotonic_us(&context);
        let mut timer = Box::pin(context.sleep(interval));
        let mut extensions = Box::pin(request_extensions(self.turns.clone(), self.sender.clone()));
        loop {
            tokio::select! {
                biased;
                never = &mut extensions => never,
                () = &mut timer => {
                    let wall_time_us = self.clocks.wall.now_us();
                    self.sender.send(&Recipients::All, Body::Heartbeat { wall_time_us });
                    self.sender.send(&Recipients::All, Body::ClockRequest { request_time_us: read_clock_us() });
                    if !self.status.can_vote() {
                        self.sender.send(&Recipients::All, Body::NotVoting);
                    }
                    for key in self.status.advance_tick() {
                        self.oracle.block(key);
                    }
                    self.update_reachability();
                    let are_clocks_split = self.status.are_clocks_split();
                    self.turns.update(|monitor, _| monitor.set_clocks_split(are_clocks_split));
                    timer = Box::pin(context.sleep(interval));
                }
                received = self.receiver.recv_with_key() => {
                    let Some((key, name, bytes)) = received else { return };
                    match decode(bytes.as_ref()) {
                        Ok(message) => self.handle_message(key, message, read_clock_us()),
                        Err(error) => tracing::debug!(peer = %name, %error, "malformed control message"),
                    }
                }
            }
        }
    }

    fn update_reachability(&self) {
        for (index, key) in self.participants.iter().enumerate() {
            if let Some(is_reachable) = self.status.is_key_active(key) {
                self.turns
                    .update(|monitor, _| monitor.set_reachable(index, is_reachable));
            }
        }
    }

    fn handle_message(
        &self,
        key: PublicKey,
        ControlMessage { epoch, body, .. }: ControlMessage,
        now_us: u64,
    ) {
        match body {
            Body::Heartbeat { .. } => {
                if epoch > self.sender.epoch {
                    self.application.report(Event::PeerAhead { epoch });
                }
                if epoch >= self.sender.epoch {
                    self.status.record_heartbeat(&key);
                }
            }
            Body::ClockRequest { request_time_us } => {
                let wall_time_us = self.clocks.wall.now_us();
                self.sender.send(
                    &Recipients::One(key),
                    Body::ClockReply {
                        request_time_us,
                        wall_time_us,
                    },
                );
            }
            Body::ClockReply {
                request_time_us,
                wall_time_us,
            } => {
                self.status
                    .record_clock_reply(&key, request_time_us, wall_time_us, now_us);
                if let Some(peer) = self.participants.position(&key) {
                    let request_time = UNIX_EPOCH + Duration::from_micros(request_time_us);
                    self.turns
                        .update(|monitor, now| monitor.record_reply(peer, request_time, now));
                }
            }
            Body::NotVoting => self.status.record_abstention(&key),
            _ if epoch != self.sender.epoch => {}
            Body::Beacon { view, elapsed_ms } => {
                if let Some(sender) = self.participants.position(&key) {
                    let elapsed = Duration::from_millis(elapsed_ms.into());
                    self.turns
                        .update(|monitor, now| monitor.record_beacon(sender, view, elapsed, now));
                }
            }
            Body::Extension { view } => {
                if let Some(sender) = self.participants.position(&key) {
                    self.turns
                        .update(|monitor, now| monitor.record_extension(sender, view, now));
                }
            }
            Body::PollRequest { nonce } => {
                emit_event(NodeEvent::PollRequestReceived);
                self.status.record_peer_start();
                self.sender
                    .send(&Recipients::One(key.clone()), self.answer_poll(nonce));
                let _ = self.poll_inputs.try_send((key, PollInput::PeerStarted));
            }
            // A dropped reply is requested again.
            Body::PollReply(reply) => {
                drop(self.poll_inputs.try_send((key, PollInput::Reply(reply))))
            }
            Body::DiskLost { nonce } => {
                let _ = self
                    .poll_inputs
                    .try_send((key, PollInput::DiskLost { nonce }));
            }
        }
    }

    fn answer_poll(&self, nonce: u128) -> Body {
        let gate = self.gate.lock();
        if gate.is_disk_lost {
            return Body::DiskLost { nonce };
        }
        let certificates = gate.get_certificates();
        Body::PollReply(PollReply {
            nonce,
            certificates: certificates
                .iter()
                .map(|value| value.encode().to_vec())
                .collect(),
            notarize_view: gate.notarize_view,
            current_view: gate.current_view,
        })
    }
}
