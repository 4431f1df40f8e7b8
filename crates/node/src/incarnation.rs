//! Ends the node when a peer proves a higher incarnation. A node has one for as long as it runs.

use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_network::{Network, Runtime};
use meterchain_storage::{HistoryStore, SignedLineage, TrustAnchor};
use tokio::sync::watch;
use tracing::warn;

use crate::NodeListener;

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
    context: impl Runtime,
    network: Network,
    listener: Arc<dyn NodeListener>,
    anchor: TrustAnchor,
    history: HistoryStore,
    final_state: watch::Receiver<ChainState>,
) -> anyhow::Result<()> {
    let mut refused_incarnation = None;
    loop {
        let offer = network.receive_lineage_offer().await;
        let (address, signed) = (&offer.address, &offer.signed_lineage);
        let incarnation = signed.lineage().get_current();
        let ChainState { header, state, .. } = final_state.borrow().clone();
        let reason = match signed.verify(&anchor) {
            Err(error) => error.to_string(),
            Ok(()) if !history.accepts_lineage(signed, &state)? => {
                listener.report_disputed_branch();
                "it abandons this node's blocks, but its signers are not the operator's keys at the last of them; if that recovery is genuine, empty this node's data directory".to_owned()
            }
            Ok(()) => {
                // This node's state can be too old to show that the signers have been replaced.
                let seeds = network.query_seeds(&context, &anchor).await;
                let is_vouched = seeds
                    .iter()
                    .any(|seed| seed.get_incarnation() == incarnation);
                let is_behind = seeds.iter().any(|seed| {
                    seed.get_incarnation().number < incarnation.number
                        && seed.final_height > header.height
                });
                if is_vouched || !is_behind {
                    return Err(NewIncarnation(offer.accept()).into());
                }
                "no seed follows it, and one has later blocks, in which the operator's keys can have changed".to_owned()
            }
        };
        if refused_incarnation.replace(incarnation) != Some(incarnation) {
            warn!(address, %incarnation, "refused a peer's incarnation: {reason}");
        }
    }
}
