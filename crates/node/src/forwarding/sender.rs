//! Sends this node's pending transactions to the leader, or from a follower to its relay parent.

use std::sync::Arc;
use std::time::Duration;

use commonware_runtime::Clock;
use meterchain_consensus::{Channel, MeshReceiver};
use meterchain_leader::capacity::SharedLinkLimit;
use meterchain_leader::turn::compute_forwarding_pause;
use meterchain_mempool::{Lane, Mempool};
use meterchain_network::Network;
use meterchain_platform::WallClock;
use meterchain_types::{Name, SignedTransaction, encode};
use tokio::sync::watch;
use tracing::debug;

use super::censorship::CensorshipDetector;
use super::lookahead::Lookahead;
use super::offers::{HeavyQuota, Offers};
use super::{INITIAL_CREDIT, Inbox};
use crate::peers::Mesh;
use crate::progress::Progress;
use crate::stream::StreamFeedback;
use crate::timer::{Timer, TimerSource};
use crate::wire::{ForwardMessage, Round, decode_message};

/// A follower sends again what has been pending for a whole period of this many blocks, in case its
/// parent dropped it.
const RESEND_BLOCK_COUNT: u64 = 4;

/// Where transactions go. Whenever it changes, every pending transaction is offered again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    Leader {
        name: Name,
        round: Round,
        branch_generation: u64,
    },
    Parent {
        uplink_generation: u64,
    },
    /// This node is the leader, whose inbox reads the mempool.
    Local,
}

pub(crate) struct Forwarder {
    mempool: Mempool,
    mesh: Option<Mesh>,
    network: Network,
    inbox: Inbox,
    feedback: StreamFeedback,
    target: Target,
    offers: Offers,
    heavy_quota: HeavyQuota,
    head_height: u64,
    /// The leader's limit for the transactions that were admitted before it became the target.
    credit_limit: u64,
    /// While forwarding is paced, that limit before any credit, which then covers new transactions too.
    paced_limit: Option<u64>,
    /// How many of the pool's transactions were final when the target changed.
    included_count: u64,
    /// How many transactions the pool had admitted when the target or the resend period changed.
    earlier_admitted_count: u64,
    resends: Option<Offers>,
    /// A batch that the uplink's window had no room for.
    unsent: Vec<SignedTransaction>,
    censorship: [CensorshipDetector; 2],
    lookahead: Lookahead,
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
            target: Target::Local,
            offers: Offers::new(u64::MAX),
            heavy_quota: HeavyQuota::new(),
            head_height: 0,
            credit_limit: 0,
            paced_limit: None,
            included_count: 0,
            earlier_admitted_count: 0,
            resends: None,
            unsent: Vec::new(),
            censorship: [Lane::Light, Lane::Heavy].map(CensorshipDetector::new),
            lookahead: Lookahead::default(),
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
        loop {
            let uplink_generation = network_status.borrow().uplink_generation;
            if self.select_target(&progress.borrow(), uplink_generation) != self.target {
                pause = Timer::default();
            }
            if !pause.is_running() {
                let admitted_count = *admissions.borrow_and_update();
                let progress = progress.borrow_and_update().clone();
                let uplink_generation = network_status.borrow_and_update().uplink_generation;
                if self.send_pending(&progress, uplink_generation, admitted_count) {
                    pause = timers.start(self.select_pause(wall_clock.now_us(), admitted_count));
                }
            }
            tokio::select! {
                biased;
                () = pause.wait(), if pause.is_running() => {}
                Some((peer, bytes)) = async { mesh_messages.as_mut()?.recv().await } => {
                    let previous_limit = self.credit_limit;
                    self.handle_message(peer, &bytes);
                    if self.credit_limit > previous_limit {
                        pause = Timer::default();
                    }
                }
                Ok(()) = admissions.changed(), if !pause.is_running() => {}
                Ok(()) = progress.changed() => {}
                Ok(()) = network_status.changed() => {}
                else => return,
            }
        }
    }

    /// Returns the pause after a send. More credit ends it early.
    fn select_pause(&self, wall_us: u64, admitted_count: u64) -> Duration {
        let has_backlog = matches!(self.target, Target::Leader { .. })
            && self.offers.get_light_count() >= self.get_light_limit(admitted_count);
        compute_forwarding_pause(wall_us, has_backlog)
    }

    /// Admission bounds the rate of new transactions, so they need no round trip for credit.
    fn get_light_limit(&self, admitted_count: u64) -> u64 {
        let new_count = admitted_count - self.earlier_admitted_count;
        match self.paced_limit {
            Some(limit) => self.credit_limit.max(limit + new_count),
            None => self.credit_limit.saturating_add(new_count),
        }
    }

    fn handle_message(&mut self, peer: Name, bytes: &[u8]) {
        match decode_message(bytes) {
            Ok(ForwardMessage::Transactions {
                round,
                transactions,
            }) => self.inbox.push_batch(peer, round, transactions),
            Ok(ForwardMessage::Credit { round, limit }) => {
                if matches!(self.target, Target::Leader { name, round: target_round, .. } if (name, target_round) == (peer, round))
                {
                    self.credit_limit = self.credit_limit.max(limit);
                }
            }
            Err(error) => debug!(%peer, %error, "dropped a malformed forwarding message"),
        }
    }

    fn select_target(&self, progress: &Progress, uplink_generation: u64) -> Target {
        let own_name = self
            .mesh
            .as_ref()
            .and_then(|mesh| mesh.get_own_name(&progress.epoch));
        let get_leader = |round: Round| Some(progress.schedule.get_leader(round.view)?.name);
        let mut round = progress.open_round.add_views(self.lookahead.view_count);
        if get_leader(round) == own_name {
            round = round.add_views(1);
        }
        match own_name.and(get_leader(round)) {
            Some(_) if own_name == get_leader(progress.open_round) => Target::Local,
            Some(name) => Target::Leader {
                name,
                round,
                branch_generation: progress.branch_generation,
            },
            None => Target::Parent { uplink_generation },
        }
    }

    /// Schedules the resends, and replaces a parent through which transactions do not arrive.
    fn end_resend_period(&mut self, progress: &Progress, admitted_count: u64) {
        let old_count = std::mem::replace(&mut self.earlier_admitted_count, admitted_count);
        self.resends.get_or_insert_with(|| Offers::new(old_count));
        self.offers.reset_usage();
        let mut is_censored = false;
        for detector in &mut self.censorship {
            is_censored |= detector.end_period(&self.mempool, progress);
        }
        if is_censored {
            self.network
                .reject_uplink("forwarded transactions do not reach a block");
        }
    }

    fn follow_progress(
        &mut self,
        progress: &Progress,
        uplink_generation: u64,
        admitted_count: u64,
    ) {
        if let Some(mesh) = &self.mesh
            && progress.head_height > self.head_height
        {
            self.lookahead.record_block(mesh, progress);
        }
        let target = self.select_target(progress, uplink_generation);
        let previous_height = std::mem::replace(&mut self.head_height, progress.head_height);
        if target != self.target || previous_height != self.head_height {
            let capacity = self.feedback.capacity.lock();
            // A former producer keeps the limits of its last view.
            let link = match target {
                Target::Parent { .. } => &SharedLinkLimit::default(),
                _ => &capacity.shared_link,
            };
            self.heavy_quota.refill(
                progress.epoch.producers.len(),
                link,
                self.lookahead.has_skipped_turn(progress),
            );
        }
        if target != self.target {
            self.target = target;
            let producer_count = progress.epoch.producers.len();
            let is_restart = match target {
                Target::Leader { name, .. } => {
                    (self.lookahead).poll_restart(progress.open_round, name, producer_count)
                }
                Target::Parent { .. } => true,
                // The node's own block selects from the whole pool.
                Target::Local => self.lookahead.view_count == 0,
            };
            match is_restart {
                true => self.offers = Offers::new(u64::MAX),
                false => self.offers.change_target(),
            }
            // What recent blocks took from this node needs no round trip for credit.
            let included_count = self.mempool.get_included_count();
            let previous_count = std::mem::replace(&mut self.included_count, included_count);
            let limit = INITIAL_CREDIT + (included_count - previous_count);
            let now = self.feedback.timers.get_uptime();
            let is_paced = self.feedback.capacity.lock().pacing.is_active(now);
            self.paced_limit = is_paced.then_some(limit / 2);
            self.credit_limit = self.paced_limit.unwrap_or(limit);
            self.earlier_admitted_count = admitted_count;
            self.resends = None;
            self.unsent.clear();
        } else if matches!(target, Target::Parent { .. })
            // On a node that is behind, most pending transactions are in blocks that it has not replayed.
            && !progress.is_far_behind
            && previous_height / RESEND_BLOCK_COUNT != self.head_height / RESEND_BLOCK_COUNT
        {
            self.end_resend_period(progress, admitted_count);
        }
    }

    /// Sends what the target has not been offered yet. Returns whether there was anything to send.
    fn send_pending(
        &mut self,
        progress: &Progress,
        uplink_generation: u64,
        admitted_count: u64,
    ) -> bool {
        self.follow_progress(progress, uplink_generation, admitted_count);
        match self.target {
            Target::Leader { name, round, .. } => {
                self.send_to_leader(progress, name, round, self.get_light_limit(admitted_count))
            }
            Target::Parent { .. } => self.send_to_parent(progress),
            Target::Local => {
                self.inbox.record_admissions(admitted_count);
                false
            }
        }
    }

    fn send_to_leader(
        &mut self,
        progress: &Progress,
        leader: Name,
        round: Round,
        limit: u64,
    ) -> bool {
        let mut has_sent = false;
        while let Some(mesh) = &self.mesh
            && let Some(batch) =
                (self.offers).select_batch(&self.mempool, limit, &mut self.heavy_quota, |id| {
                    progress.excludes_transaction(id)
                })
        {
            self.feedback.record_transfer(batch.iter());
            let transactions = encode(&batch);
            let message = ForwardMessage::Transactions {
                round,
                transactions,
            };
            mesh.send_message(Channel::Transactions, &[leader], &message);
            has_sent = true;
        }
        has_sent
    }

    /// Sends all new transactions, and then one batch of old ones, which therefore delay nothing.
    fn send_to_parent(&mut self, progress: &Progress) -> bool {
        let (mut has_sent, mut has_resent) = (false, false);
        loop {
            if !self.unsent.is_empty() {
                if !self.network.forward_transactions(&self.unsent) {
                    return true;
                }
                self.unsent.clear();
                has_sent = true;
            }
            let mut select = |offers: &mut Offers| {
                offers.select_batch(&self.mempool, u64::MAX, &mut self.heavy_quota, |id| {
                    progress.excludes_transaction(id)
                })
            };
            if let Some(batch) = select(&mut self.offers) {
                self.unsent = batch;
            } else if has_resent {
                return has_sent;
            } else if let Some(batch) = self.resends.as_mut().and_then(select) {
                (self.unsent, has_resent) = (batch, true);
            } else {
                self.resends = None;
                return has_sent;
            }
        }
    }
}
