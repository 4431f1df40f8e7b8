//! Tells the rejoin gate what the relay network and the block log know about the chain.

use std::pin::pin;

use futures::FutureExt;
use meterchain_consensus::ChainStatus;
use meterchain_network::{LocalStatus, Network, Runtime};
use tokio::sync::watch;

/// Keeps `chain_status` current until the node stops.
pub(crate) async fn publish_chain_status(
    context: impl Runtime,
    network: Network,
    mut local_status: watch::Receiver<LocalStatus>,
    chain_status: watch::Sender<ChainStatus>,
) {
    let mut survey = pin!(network.survey_peers(&context).fuse());
    let mut network_status = network.subscribe();
    let mut is_surveyed = false;
    loop {
        tokio::select! {
            biased;
            () = &mut survey => is_surveyed = true,
            Ok(()) = local_status.changed() => {}
            Ok(()) = network_status.changed() => {}
        }
        let local = local_status.borrow_and_update().clone();
        let status = ChainStatus {
            certificate: network.get_highest_certificate(),
            is_surveyed,
            live_epoch: local.is_ready.then_some(local.epoch.epoch),
        };
        chain_status.send_if_modified(|previous| std::mem::replace(previous, status) != *previous);
    }
}
