//! The task that sends this node's pending transactions on, and receives those of other producers.

use std::sync::Arc;

use commonware_runtime::Clock;
use meterchain_consensus::MeshReceiver;
use meterchain_leader::turn::compute_forwarding_pause;
use meterchain_mempool::Mempool;
use meterchain_network::{Network, NetworkStatus};
use meterchain_platform::WallClock;
use meterchain_types::Name;
use tokio::sync::watch;
use tracing::debug;

use super::Inbox;
use super::follower::ParentSender;
use super::inbox::EncodedBatch;
use super::producer::LeaderSender;
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::stream::StreamFeedback;
use crate::timer::{Timer, TimerSource};
use crate::wire::{ForwardMessage, decode_message};

pub(crate) struct Forwarder {
    mempool: Mempool,
    mesh: Option<Mesh>,
    network: Network,
    inbox: Inbox,
    feedback: StreamFeedback,
    /// Present while the node is a producer.
    leader_sender: Option<LeaderSender>,
    /// Present while it is not.
    parent_sender: Option<ParentSender>,
}

impl Forwarder {
    pub fn new(
        mempool: Mempool,
        mesh: Option<Mesh>,
        network: Network,
        inbox: Inbox,
        feedback: StreamFeedback,
    ) -> Self {
        Self {
            mempool,
            mesh,
            network,
            inbox,
            feedback,
            leader_sender: None,
            parent_sender: None,
        }
    }

    pub async fn run(
        mut self,
        clock: impl Clock,
        wall_clock: Arc<dyn WallClock>,
        mut progress: watch::Receiver<Progress>,
        mut mesh_messages: Option<MeshReceiver>,
    ) {
        let timers = TimerSource::new(clock);
        let mut admissions = self.mempool.subscribe();
        let mut network_status = self.network.subscribe();
        let mut pause = Timer::default();
        let mut is_due = true;
        loop {
            if is_due {
                let admitted_count = *admissions.borrow_and_update();
                let progress = progress.borrow_and_update().clone();
                let status = network_status.borrow_and_update().clone();
                let wall_us = wall_clock.now_us();
                pause = match self.send_pending(&progress, &status, admitted_count, wall_us) {
                    true => timers.start(compute_forwarding_pause(wall_us)),
                    false => Timer::default(),
                };
            }
            is_due = tokio::select! {
                biased;
                () = pause.wait(), if pause.is_running() => true,
                Ok(()) = progress.changed() => true,
                Ok(()) = admissions.changed(), if !pause.is_running() => true,
                Some((peer, bytes)) = async { mesh_messages.as_mut()?.recv().await } => {
                    self.handle_message(peer, &bytes);
                    false
                }
                Ok(()) = network_status.changed() => true,
                else => return,
            };
        }
    }

    /// Returns whether there was anything to send.
    fn send_pending(
        &mut self,
        progress: &Progress,
        status: &NetworkStatus,
        admitted_count: u64,
        wall_us: u64,
    ) -> bool {
        if let Some(mesh) = &self.mesh
            && let Some(own_name) = mesh.get_own_name(&progress.epoch)
        {
            self.parent_sender = None;
            self.inbox
                .record_progress(progress.final_round, admitted_count);
            let sender = self.leader_sender.get_or_insert_with(|| {
                LeaderSender::new(self.mempool.clone(), mesh.clone(), self.feedback.clone())
            });
            sender.send_pending(progress, own_name, wall_us)
        } else {
            self.leader_sender = None;
            let sender = (self.parent_sender).get_or_insert_with(|| {
                ParentSender::new(self.mempool.clone(), self.network.clone())
            });
            sender.send_pending(progress, status, admitted_count)
        }
    }

    fn handle_message(&self, peer: Name, bytes: &[u8]) {
        let (round, bytes, overdue_slot) = match decode_message(bytes) {
            Ok(ForwardMessage::Transactions {
                round,
                transactions,
            }) => (round, transactions, None),
            Ok(ForwardMessage::Overdue {
                round,
                transactions,
            }) => (round, transactions, Some(0)),
            Ok(ForwardMessage::OverdueSince {
                round,
                first_slot,
                transactions,
            }) => (round, transactions, Some(first_slot)),
            Ok(ForwardMessage::Credit { .. }) => return,
            Err(error) => return debug!(%peer, %error, "dropped a malformed forwarding message"),
        };
        (self.inbox).push_batch(
            peer,
            round,
            EncodedBatch {
                bytes,
                overdue_slot,
            },
        );
    }
}
