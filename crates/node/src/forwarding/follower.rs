//! Sends a follower's pending transactions to a producer, and again while they stay pending.

use meterchain_mempool::{Lane, Mempool};
use meterchain_network::{Network, NetworkStatus};
use meterchain_types::SignedTransaction;

use super::censorship::CensorshipDetector;
use super::offers::{HeavyQuota, Offers};
use crate::progress::Progress;

/// A follower sends again what has been pending for a whole period of this many blocks, in case its
/// parent dropped it.
const RESEND_BLOCK_COUNT: u64 = 4;

pub(super) struct ParentSender {
    mempool: Mempool,
    network: Network,
    /// Whenever it changes, every pending transaction is offered again.
    uplink_generation: Option<u64>,
    offers: Offers,
    heavy_quota: HeavyQuota,
    head_height: u64,
    /// How many transactions the pool had admitted when the uplink or the resend period changed.
    earlier_admitted_count: u64,
    resends: Option<Offers>,
    /// A batch that the uplink's window had no room for.
    unsent: Vec<SignedTransaction>,
    censorship: [CensorshipDetector; 2],
}

impl ParentSender {
    pub fn new(mempool: Mempool, network: Network) -> Self {
        Self {
            mempool,
            network,
            uplink_generation: None,
            offers: Offers::new(u64::MAX),
            heavy_quota: HeavyQuota::new(),
            head_height: 0,
            earlier_admitted_count: 0,
            resends: None,
            unsent: Vec::new(),
            censorship: [Lane::Light, Lane::Heavy].map(CensorshipDetector::new),
        }
    }

    /// Sends all new transactions, and then one batch of old ones, which therefore delay nothing.
    /// Returns whether there was anything to send.
    pub fn send_pending(
        &mut self,
        progress: &Progress,
        status: &NetworkStatus,
        admitted_count: u64,
    ) -> bool {
        self.follow_progress(progress, status, admitted_count);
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
                let batch = offers.select_batch(
                    &self.mempool,
                    usize::MAX,
                    &mut self.heavy_quota,
                    |id| progress.excludes_transaction(id),
                )?;
                Some(Vec::from_iter(
                    batch.into_iter().map(|selected| selected.transaction),
                ))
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

    fn follow_progress(
        &mut self,
        progress: &Progress,
        status: &NetworkStatus,
        admitted_count: u64,
    ) {
        let previous_height = std::mem::replace(&mut self.head_height, progress.head_height);
        let is_new_uplink = self.uplink_generation.replace(status.uplink_generation)
            != Some(status.uplink_generation);
        if is_new_uplink || previous_height != self.head_height {
            let producer_count = progress.epoch.producers.len();
            (self.heavy_quota).refill(producer_count, u64::MAX);
            self.mempool.set_path_delay(status.path_delay);
        }
        if is_new_uplink {
            self.offers = Offers::new(u64::MAX);
            self.earlier_admitted_count = admitted_count;
            self.resends = None;
            self.unsent.clear();
        // On a node that is behind, most pending transactions are in blocks that it has not replayed.
        } else if !progress.is_far_behind
            && previous_height / RESEND_BLOCK_COUNT != self.head_height / RESEND_BLOCK_COUNT
        {
            self.end_resend_period(progress, admitted_count);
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
}
