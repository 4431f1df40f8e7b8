//! The control channel: heartbeats, and the requests and replies of the gate's polls.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Encode;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup::Oracle;
use commonware_p2p::{Blocker, Recipients};
use commonware_runtime::Clock;
use meterchain_platform::Clocks;
use meterchain_types::{Version, decode, encode};
use tokio::sync::{OwnedMutexGuard, mpsc};

use crate::gate::state::SharedGate;
use crate::mesh::{ChannelSender, MeshReceiver};
use crate::status::HEARTBEAT_MS;
use crate::{Application, ConsensusStatus, Event};

#[derive(BorshSerialize, BorshDeserialize)]
struct ControlMessage {
    version: Version<1>,
    epoch: u64,
    body: Body,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Body {
    Heartbeat { wall_time_us: u64 },
    PollRequest { nonce: u128 },
    PollReply(PollReply),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PollReply {
    pub nonce: u128,
    /// The highest finalization and the highest certificate, in the engine's encoding.
    pub certificates: Vec<Vec<u8>>,
    pub notarize_view: u64,
    pub current_view: u64,
}

#[derive(Clone)]
pub(crate) struct ControlSender {
    pub epoch: u64,
    pub sender: ChannelSender,
}

impl ControlSender {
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
    pub poll_replies: mpsc::Sender<(PublicKey, PollReply)>,
    pub gate: SharedGate,
    pub oracle: Oracle<PublicKey>,
    pub status: ConsensusStatus,
    pub clocks: Clocks,
    pub application: A,
}

impl<A: Application> ControlActor<A> {
    pub async fn run(mut self, context: impl Clock) {
        let interval = Duration::from_millis(HEARTBEAT_MS);
        let mut timer = Box::pin(context.sleep(interval));
        loop {
            tokio::select! {
                biased;
                () = &mut timer => {
                    let wall_time_us = self.clocks.wall.now_us();
                    self.sender.send(&Recipients::All, Body::Heartbeat { wall_time_us });
                    for key in self.status.advance_tick() {
                        self.oracle.block(key);
                    }
                    timer = Box::pin(context.sleep(interval));
                }
                received = self.receiver.recv_with_key() => {
                    let Some((key, name, bytes)) = received else { return };
                    match decode(bytes.as_ref()) {
                        Ok(message) => self.handle_message(key, message),
                        Err(error) => tracing::debug!(peer = %name, %error, "malformed control message"),
                    }
                }
            }
        }
    }

    fn handle_message(&self, key: PublicKey, ControlMessage { epoch, body, .. }: ControlMessage) {
        match body {
            Body::Heartbeat { wall_time_us } => {
                let skew_us = self
                    .clocks
                    .wall
                    .now_us()
                    .wrapping_sub(wall_time_us)
                    .cast_signed();
                self.status.set_clock_skew(&key, skew_us);
                if epoch > self.sender.epoch {
                    self.application.report(Event::PeerAhead { epoch });
                }
            }
            _ if epoch != self.sender.epoch => {}
            Body::PollRequest { nonce } => {
                let gate = self.gate.lock();
                let reply = PollReply {
                    nonce,
                    certificates: gate
                        .get_certificates()
                        .iter()
                        .map(|value| value.encode().to_vec())
                        .collect(),
                    notarize_view: gate.notarize_view,
                    current_view: gate.current_view,
                };
                drop(gate);
                self.sender
                    .send(&Recipients::One(key), Body::PollReply(reply));
            }
            // A dropped reply is requested again.
            Body::PollReply(reply) => drop(self.poll_replies.try_send((key, reply))),
        }
    }
}
