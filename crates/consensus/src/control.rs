//! The control channel: heartbeats, statuses, clock readings and the gate's polls.
//!
//! A producer drops a message whose kind its version does not know, so new kinds go at the end.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Encode;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup::Oracle;
use commonware_p2p::{Blocker, Recipients};
use commonware_runtime::{Clock, IoBufs, Spawner};
use commonware_utils::ordered::Set;
use meterchain_metering::compute_max_draw_fuel;
use meterchain_platform::{Clocks, NodeEvent, emit_event};
use meterchain_types::{Version, decode, encode};
use tokio::sync::{OwnedMutexGuard, mpsc};

use crate::clock_offset::read_monotonic_us;
use crate::gate::state::SharedGate;
use crate::mesh::{ChannelSender, MeshReceiver};
use crate::status::HEARTBEAT_MS;
pub use crate::turns::Availability;
use crate::turns::{TurnMonitor, Turns, send_statuses};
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
        /// Unused. Release 0.4.0 expects these bytes.
        reserved: u64,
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
    /// Shows at each tick that the leader is alive, so that its failure is noticed sooner.
    Beacon {
        /// The view that the sender leads.
        view: u64,
        /// The time since its turn began, which only release 0.4.0 reads.
        elapsed_ms: u32,
    },
    /// Accompanies each heartbeat while the sender polls, catches up or has stopped applying blocks.
    NotVoting,
    /// Reserves the index of a message of release 0.4.0.
    Reserved(u64),
    /// Replaces [`Self::OrderedStatus`] to and from a producer of release 0.5.0.
    Status(Availability),
    /// Declines a turn before it begins.
    Decline {
        /// The view that the sender leads.
        view: u64,
    },
    /// Tells a leader that the sender will skip its turn.
    SkipNotice {
        /// The view that the recipient leads.
        view: u64,
    },
    /// Keeps the sender from falling silent, and can decline its turns without a signed vote.
    OrderedStatus {
        /// Its position among the sender's statuses, which can overtake each other.
        position: StatusPosition,
        /// Whether the sender can lead and vote.
        availability: Availability,
        /// A view whose block the sender has lacked for long, and needs for any later vote.
        missing_view: Option<u64>,
    },
    /// Accompanies each heartbeat while the sender is too slow for some valid reservation.
    DrawCapacity {
        /// The most fuel after a draw that the sender is fast enough for.
        fuel: u64,
    },
    /// Accompanies each heartbeat, so that a producer knows whether its host is far busier than the others.
    BusyTime {
        /// The part of a recent slot in which the sender replayed or did not run.
        time_us: u32,
    },
}

/// Orders the statuses of one process.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct StatusPosition {
    /// The low bits of the process's start time, which only identify it.
    pub(crate) process_id: u32,
    /// It wraps.
    pub(crate) index: u32,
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
        let keys = self.sender.filter_recipients(recipients);
        self.sender.send_to_keys(keys, self.encode_message(body));
    }

    /// Sends a status to all peers. A lost TCP segment and a queue of datagrams can each hold up
    /// their path for long, so it takes both.
    pub fn broadcast_status(&self, availability: Availability, missing_view: Option<u64>) {
        let (mut keys, status) = (
            self.sender.filter_recipients(&Recipients::All),
            &self.sender.status,
        );
        let body = Body::OrderedStatus {
            position: status.advance_status_position(),
            availability,
            missing_view,
        };
        (self.sender).send_on_all_paths(keys.clone(), self.encode_message(body));
        keys.retain(|key| !status.has_ordered_statuses(key));
        let message = self.encode_message(Body::Status(availability));
        self.sender.send_on_all_paths(keys, message);
    }

    fn encode_message(&self, body: Body) -> IoBufs {
        let message = ControlMessage {
            version: Version,
            epoch: self.epoch,
            body,
        };
        encode(&message).into()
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
    pub async fn run(mut self, context: impl Clock + Spawner) {
        let (turns, sender, application) = (
            self.turns.clone(),
            self.sender.clone(),
            self.application.clone(),
        );
        let participants = self.participants.clone();
        (context.child("statuses"))
            .spawn(|clock| send_statuses(clock, turns, sender, participants, application));
        let interval = Duration::from_millis(HEARTBEAT_MS);
        let read_clock_us = || read_monotonic_us(&context);
        let mut timer = Box::pin(context.sleep(interval));
        loop {
            tokio::select! {
                biased;
                () = &mut timer => {
                    self.sender.send(&Recipients::All, Body::Heartbeat { reserved: 0 });
                    self.sender.send(&Recipients::All, Body::ClockRequest { request_time_us: read_clock_us() });
                    let fuel = compute_max_draw_fuel(self.clocks.cpu.get_operation_times());
                    self.status.share_draw_fuel(fuel);
                    if self.status.is_draw_fuel_limited(fuel) {
                        self.sender.send(&Recipients::All, Body::DrawCapacity { fuel });
                    }
                    let busy_time = self.turns.update(|monitor, _| monitor.loads.get_own_time());
                    self.sender.send(&Recipients::All, Body::BusyTime { time_us: busy_time.as_micros() as u32 });
                    if !self.status.can_vote() {
                        self.sender.send(&Recipients::All, Body::NotVoting);
                    }
                    for key in self.status.advance_tick() {
                        self.oracle.block(key);
                    }
                    let round_trip = self.status.get_quorum_round_trip();
                    self.turns.update(|monitor, _| monitor.set_quorum_round_trip(round_trip));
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
                self.update_monitor(&key, |monitor, index| {
                    monitor.liveness.record_heartbeat(index)
                });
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
            }
            Body::NotVoting => self.status.record_abstention(&key),
            Body::Status(availability) => {
                if !self.status.has_ordered_statuses(&key) {
                    self.record_status(&key, epoch, availability, None);
                }
            }
            Body::OrderedStatus {
                position,
                availability,
                missing_view,
            } => {
                if self.status.record_status_position(&key, position) {
                    self.record_status(&key, epoch, availability, missing_view);
                }
            }
            Body::DrawCapacity { fuel } => self.status.record_draw_fuel(&key, fuel),
            Body::BusyTime { time_us } => self.update_monitor(&key, |monitor, index| {
                (monitor.loads).record_report(index, Duration::from_micros(time_us.into()))
            }),
            Body::Reserved(_) => {}
            _ if epoch != self.sender.epoch => {}
            Body::Beacon { view, .. } => {
                self.update_monitor(&key, |monitor, index| monitor.record_beacon(index, view))
            }
            Body::Decline { view } => {
                self.update_monitor(&key, |monitor, index| monitor.record_decline(index, view))
            }
            Body::SkipNotice { view } => self.update_monitor(&key, |monitor, index| {
                monitor.record_skip_notice(index, view)
            }),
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

    fn record_status(
        &self,
        key: &PublicKey,
        epoch: u64,
        availability: Availability,
        missing_view: Option<u64>,
    ) {
        let (availability, missing_view) = match epoch == self.sender.epoch {
            true => (availability, missing_view),
            false => (Availability::NotVoting, None),
        };
        self.update_monitor(key, |monitor, index| {
            monitor.liveness.record_availability(index, availability);
            monitor.liveness.record_missing_view(index, missing_view);
        });
    }

    /// Calls `update` with the index of the producer `key`.
    fn update_monitor(&self, key: &PublicKey, update: impl FnOnce(&mut TurnMonitor, usize)) {
        if let Some(index) = self.participants.position(key) {
            self.turns.update(|monitor, _| update(monitor, index));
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
