//! Notices another node that votes with this producer's key.
//!
//! Peers accept one connection for each key, so the second node gets none and follows the chain by
//! relay. There it sees certificates with its own signature in views in which it has not voted.

use std::time::Duration;

use commonware_runtime::Clock;
use tokio::sync::watch;

use crate::ChainStatus;
use crate::gate::state::SharedGate;

/// A few such certificates can stem from an earlier process on this disk or on a lost one.
const FIRST_WARNING_COUNT: u64 = 8;
const WARNING_INTERVAL_COUNT: u64 = 100;
/// After this many, a node that does not vote yet leaves the mesh. An error only delays its start.
const LEAVING_COUNT: u64 = 4;
/// The time without such a certificate after which the other node counts as stopped.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct DuplicateKeyDetector {
    pub chain_status: watch::Receiver<ChainStatus>,
    pub gate: SharedGate,
    pub epoch: u64,
    pub own_index: usize,
    /// Certificates up to this view are ignored.
    pub last_view: u64,
}

impl DuplicateKeyDetector {
    pub async fn log_warnings(mut self) {
        for foreign_count in 1_u64.. {
            self.wait_for_foreign_vote().await;
            if foreign_count % WARNING_INTERVAL_COUNT == FIRST_WARNING_COUNT {
                tracing::warn!(
                    epoch = self.epoch,
                    view = self.last_view,
                    "another node votes with this node's producer key; stop one of the two"
                );
            }
        }
    }

    /// Returns once another node appears to be voting with this key.
    pub async fn wait_for_duplicate(&mut self) {
        for _ in 0..LEAVING_COUNT {
            self.wait_for_foreign_vote().await;
        }
    }

    /// Returns once the other node appears to have stopped.
    pub async fn wait_for_silence(&mut self, clock: &impl Clock) {
        loop {
            tokio::select! {
                biased;
                () = self.wait_for_foreign_vote() => {}
                () = clock.sleep(SILENCE_TIMEOUT) => return,
            }
        }
    }

    async fn wait_for_foreign_vote(&mut self) {
        while self.chain_status.changed().await.is_ok() {
            let status = self.chain_status.borrow_and_update();
            if let Some(certificate) = &status.certificate
                && certificate.epoch == self.epoch
                && certificate.view > self.last_view.max(self.gate.lock().finalize_view)
                && (certificate.signatures.iter())
                    .any(|(signer, _)| usize::from(*signer) == self.own_index)
            {
                self.last_view = certificate.view;
                return;
            }
        }
        std::future::pending().await
    }
}
