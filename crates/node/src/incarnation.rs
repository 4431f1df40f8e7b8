//! Ends the node when a peer proves a higher incarnation. A node has one for as long as it runs.

use meterchain_chain::ChainState;
use meterchain_network::Network;
use meterchain_storage::{HistoryStore, SignedLineage, TrustAnchor};
use tokio::sync::watch;
use tracing::warn;

/// The error with which [`Node::run`](crate::Node::run) ends for a verified lineage that the node
/// accepts. Before the next start, the caller passes it to [`HistoryStore::record_lineage`], and first
/// deletes the producer's votes unless its blocks are abandoned.
#[derive(Debug, thiserror::Error)]
#[error(
    "the chain was resumed after block {} as incarnation {}",
    .0.header().height,
    .0.lineage().get_current().number
)]
pub struct NewIncarnation(pub SignedLineage);

/// Checks the lineages that peers offer, and fails with [`NewIncarnation`] once it accepts one.
pub(crate) async fn check_lineage_offers(
    network: Network,
    anchor: TrustAnchor,
    history: HistoryStore,
    final_state: watch::Receiver<ChainState>,
) -> anyhow::Result<()> {
    let mut refused_incarnation = None;
    loop {
        let offer = network.receive_lineage_offer().await;
        let (address, signed) = (&offer.address, &offer.signed_lineage);
        let incarnation = signed.lineage().get_current();
        let state = final_state.borrow().state.clone();
        let reason = match signed.verify(&anchor) {
            Err(error) => error.to_string(),
            Ok(()) if history.accepts_lineage(signed, &state)? => {
                return Err(NewIncarnation(offer.accept()).into());
            }
            Ok(()) => "it abandons this node's blocks, but its signers are not the operator's keys at the last of them; if that recovery is genuine, empty this node's data directory".to_owned(),
        };
        if refused_incarnation.replace(incarnation) != Some(incarnation) {
            warn!(address, %incarnation, "refused a peer's incarnation: {reason}");
        }
    }
}
