//! Tells the rejoin gate and the ledger what other nodes have proven about the chain.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use meterchain_consensus::ChainStatus;
use meterchain_network::{LocalStatus, Network, Runtime};
use meterchain_types::get_block_time_us;
use tokio::sync::watch;

use crate::mailbox::{LedgerMailbox, LedgerMessage};

/// A follower without a parent connects at least every 0.9 s, and only then is its address known.
const SURVEY_WINDOW: Duration = Duration::from_secs(1);
/// A disk with an old last block may be a backup, and a longer wait adds little to its outage.
const OLD_BLOCK_SURVEY_WINDOW: Duration = Duration::from_secs(4);
const OLD_BLOCK_AGE_US: u64 = 10_000_000;

/// Returns the status of a node that starts at `start_time_us` with `local_status`.
pub(crate) fn create_chain_status(
    network: &Network,
    start_time_us: u64,
    local_status: &LocalStatus,
) -> ChainStatus {
    let block_time_us = get_block_time_us(local_status.header.slot).unwrap_or(u64::MAX);
    let has_recent_block = start_time_us.saturating_sub(block_time_us) <= OLD_BLOCK_AGE_US;
    ChainStatus {
        certificate: network.get_highest_certificate(),
        has_recent_block,
        ..ChainStatus::default()
    }
}

/// Keeps `chain_status` current until the node stops.
pub(crate) async fn publish_chain_status(
    context: impl Runtime,
    network: Network,
    mut local_status: watch::Receiver<LocalStatus>,
    chain_status: watch::Sender<ChainStatus>,
) {
    let has_recent_block = chain_status.borrow().has_recent_block;
    let mut brief_survey = pin!(network.survey_peers(&context, SURVEY_WINDOW).fuse());
    let mut long_survey = pin!(match has_recent_block {
        true => Fuse::terminated(),
        false => (network.survey_peers(&context, OLD_BLOCK_SURVEY_WINDOW)).fuse(),
    });
    let mut network_status = network.subscribe();
    loop {
        tokio::select! {
            biased;
            () = &mut brief_survey => {}
            () = &mut long_survey => {}
            Ok(()) = local_status.changed() => {}
            Ok(()) = network_status.changed() => {}
        }
        let local = local_status.borrow_and_update().clone();
        let status = ChainStatus {
            certificate: network.get_highest_certificate(),
            is_surveyed: brief_survey.is_terminated() && long_survey.is_terminated(),
            is_briefly_surveyed: brief_survey.is_terminated(),
            has_recent_block,
            applied_round: (local.header.next_epoch.is_none())
                .then_some((local.header.epoch, local.header.view)),
            live_epoch: local.is_ready.then_some(local.epoch.epoch),
        };
        chain_status.send_if_modified(|previous| std::mem::replace(previous, status) != *previous);
    }
}

/// Passes each conflicting block that the relay network finds to the ledger.
pub(crate) async fn forward_conflicts(network: Network, ledger: LedgerMailbox) {
    let mut conflicts = network.subscribe_to_conflicts();
    loop {
        if let Some(conflict) = conflicts.borrow_and_update().clone() {
            ledger.send(LedgerMessage::ConflictFound(Box::new(conflict)));
        }
        if conflicts.changed().await.is_err() {
            return;
        }
    }
}
