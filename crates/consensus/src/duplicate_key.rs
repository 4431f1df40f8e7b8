//! Notices another node that votes with this producer's key.
//!
//! Peers accept one connection for each key, so the second node gets none and follows the chain by
//! relay. There it sees certificates with its own signature in views in which it has not voted.

use tokio::sync::watch;

use crate::ChainStatus;
use crate::gate::state::SharedGate;

/// A few such certificates can stem from an earlier process on this disk or on a lost one.
const FIRST_WARNING_COUNT: u64 = 8;
const WARNING_INTERVAL_COUNT: u64 = 100;

pub(crate) async fn warn_about_duplicate_key(
    mut chain_status: watch::Receiver<ChainStatus>,
    gate: SharedGate,
    epoch: u64,
    own_index: usize,
) {
    let (mut last_view, mut foreign_count) = (0, 0);
    while chain_status.changed().await.is_ok() {
        let status = chain_status.borrow_and_update();
        if let Some(certificate) = &status.certificate
            && certificate.epoch == epoch
            && certificate.view > last_view.max(gate.lock().finalize_view)
            && certificate
                .signatures
                .iter()
                .any(|(signer, _)| usize::from(*signer) == own_index)
        {
            last_view = certificate.view;
            foreign_count += 1;
            if foreign_count % WARNING_INTERVAL_COUNT == FIRST_WARNING_COUNT {
                tracing::warn!(
                    epoch,
                    view = last_view,
                    "another node votes with this node's producer key; stop one of the two"
                );
            }
        }
    }
}
