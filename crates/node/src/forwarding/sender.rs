//! Sends this node's pending transactions to the leader, or from a follower to its relay parent.

use std::time::Duration;

use commonware_runtime::Clock;
use meterchain_consensus::{Channel, MAX_MESSAGE_BYTES, MeshReceiver};
use meterchain_mempool::{Cursor, Mempool};
use meterchain_network::Network;
use meterchain_types::{Name, SignedTransaction, encode};
use tokio::sync::watch;
use tracing::debug;

use super::censorship::CensorshipDetector;
use super::{BATCH_TRANSACTION_COUNT, INITIAL_CREDIT, Inbox};
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::timer::{Timer, TimerSource};
use crate::wire::{ForwardMessage, Round, decode_message, split_by_size};

/// The minimum time between two sends, which lets transactions share a message.
const SEND_INTERVAL: Duration = Duration::from_millis(3);
/// A follower resends what is still pending after this many blocks, in case its parent dropped it.
const RESEND_BLOCK_COUNT: u64 = 8;

/// Where transactions go. Whenever it changes, every pending transaction is offered again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    Leader {
        name: Name,
        round: Round,
        branch_generation: u64,
    },
    Parent {
        parent_generation: u64,
        period: u64,
    },
    /// This node is the leader and reads its mempool directly.
    Local,
}

pub(crate) struct Forwarder {
    mempool: Mempool,
    mesh: Option<Mesh>,
    network: Network,
    inbox: Inbox,
    target: Target,
    cursor: Cursor,
    sent_count: u64,
    credit_limit: u64,
    /// A batch that the relay parent's queue had no room for.
    unsent: Vec<SignedTransaction>,
    censorship: CensorshipDetector,
}

impl Forwarder {
    pub fn new(mempool: Mempool, mesh: Option<Mesh>, network: Network, inbox: Inbox) -> Self {
        Self {
            mempool,
            mesh,
            network,
            inbox,
            target: Target::Local,
            cursor: Cursor::default(),
            sent_count: 0,
            credit_limit: 0,
            unsent: Vec::new(),
            censorship: CensorshipDetector::default(),
        }
    }

    pub async fn run(
        mut self,
        clock: impl Clock,
        mut progress: watch::Receiver<Progress>,
        mut mesh_messages: Option<MeshReceiver>,
    ) {
        let timers = TimerSource::new(clock);
        let mut admissions = self.mempool.subscribe();
        let mut network_status = self.network.subscribe();
        let mut pause = Timer::default();
        loop {
            if !pause.is_running() {
                admissions.mark_unchanged();
                let progress = progress.borrow_and_update().clone();
                let parent_generation = network_status.borrow_and_update().parent_generation;
                if self.send_pending(&progress, parent_generation) {
                    pause = timers.start(SEND_INTERVAL);
                }
            }
            tokio::select! {
                biased;
                () = pause.wait(), if pause.is_running() => {}
                Some((peer, bytes)) = async { mesh_messages.as_mut()?.recv().await } => self.handle_message(peer, &bytes),
                Ok(()) = admissions.changed(), if !pause.is_running() => {}
                Ok(()) = progress.changed() => {}
                Ok(()) = network_status.changed() => {}
                else => return,
            }
        }
    }

    fn handle_message(&mut self, peer: Name, bytes: &[u8]) {
        match decode_message(bytes) {
            Ok(ForwardMessage::Transactions {
                round,
                transactions,
            }) => self.inbox.push(peer, round, transactions),
            Ok(ForwardMessage::Credit { round, limit }) => {
                if matches!(self.target, Target::Leader { name, round: target_round, .. } if (name, target_round) == (peer, round))
                {
                    self.credit_limit = self.credit_limit.max(limit);
                }
            }
            Err(error) => debug!(%peer, %error, "dropped a malformed forwarding message"),
        }
    }

    fn select_target(&self, progress: &Progress, parent_generation: u64) -> Target {
        let own_name = self
            .mesh
            .as_ref()
            .and_then(|mesh| mesh.get_own_name(&progress.epoch));
        match own_name.zip(progress.epoch.get_leader(progress.open_round.view)) {
            Some((own_name, leader)) if own_name == leader.name => Target::Local,
            Some((_, leader)) => Target::Leader {
                name: leader.name,
                round: progress.open_round,
                branch_generation: progress.branch_generation,
            },
            None => Target::Parent {
                parent_generation,
                period: progress.head_height / RESEND_BLOCK_COUNT,
            },
        }
    }

    /// At the end of a resend period, replaces a parent through which transactions do not arrive.
    fn check_parent(&mut self, target: Target, progress: &Progress) {
        if let (
            Target::Parent {
                period: previous, ..
            },
            Target::Parent { period, .. },
        ) = (self.target, target)
            && period != previous
        {
            let is_included = |id: &_| progress.head_history.contains(id);
            let oldest = self.mempool.select(&mut Cursor::default(), 1, is_included);
            if self.censorship.record_period(
                oldest.first().map(SignedTransaction::id),
                progress.has_spare_fuel,
            ) {
                self.network
                    .reject_parent("forwarded transactions do not reach a block");
            }
        }
    }

    /// Sends what the target has not been offered yet. Returns whether there was anything to send.
    fn send_pending(&mut self, progress: &Progress, parent_generation: u64) -> bool {
        let target = self.select_target(progress, parent_generation);
        if target != self.target {
            self.check_parent(target, progress);
            self.target = target;
            self.cursor = Cursor::default();
            self.sent_count = 0;
            self.credit_limit = if matches!(target, Target::Leader { .. }) {
                INITIAL_CREDIT
            } else {
                u64::MAX
            };
            self.unsent.clear();
        }
        let initial_count = self.sent_count;
        while target != Target::Local && self.sent_count < self.credit_limit {
            let mut batch = std::mem::take(&mut self.unsent);
            if batch.is_empty() {
                let limit = (self.credit_limit - self.sent_count)
                    .min(BATCH_TRANSACTION_COUNT as u64) as usize;
                batch = self.mempool.select(&mut self.cursor, limit, |id| {
                    progress.head_history.contains(id)
                });
            }
            if batch.is_empty() {
                break;
            }
            if let (Target::Leader { name, round, .. }, Some(mesh)) = (target, &self.mesh) {
                for transactions in split_by_size(&batch, MAX_MESSAGE_BYTES / 2) {
                    mesh.send_message(
                        Channel::Transactions,
                        &[name],
                        &ForwardMessage::Transactions {
                            round,
                            transactions: encode(transactions),
                        },
                    );
                }
            } else if !self.network.forward_transactions(&batch) {
                self.unsent = batch;
                return true;
            }
            self.sent_count += batch.len() as u64;
        }
        self.sent_count > initial_count
    }
}
