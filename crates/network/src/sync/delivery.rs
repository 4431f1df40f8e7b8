//! The one task that delivers final blocks to the node, in height order.

use std::sync::Arc;
use std::time::Duration;

use super::catch_up::{CatchUp, CatchUpOutcome};
use super::snapshot::download_snapshot;
use super::state::FetchDecision;
use crate::runtime::{Runtime, run_with_timeout};
use crate::shared::NetworkState;
use crate::survey::survey_seeds;
use crate::{Host, SnapshotPolicy, SyncStatus};

/// The time for which a certified block may still be in transit from the parent or the mesh.
const TRANSIT_TIMEOUT: Duration = Duration::from_millis(500);
/// A node that prefers a snapshot replays blocks after this many downloads in one catch-up.
const MAX_PREFERRED_SNAPSHOT_ATTEMPTS: u32 = 3;
const DECLINED_SNAPSHOT_DELAY: Duration = Duration::from_secs(2);

/// Delivers relayed blocks as they arrive, and fetches those that the relay has not supplied.
pub(crate) async fn deliver_blocks<E: Runtime>(
    context: E,
    shared: Arc<NetworkState>,
    host: impl Host,
) {
    let (mut snapshot_attempt_count, mut has_asked_seeds) = (0_u32, false);
    loop {
        let next_height = shared.get_next_height();
        let blocks = shared.tree.lock().get_recent_blocks(next_height);
        if let Some(last) = blocks.last() {
            shared.update_sync(|sync| sync.record_delivered(last.block.header.height));
            host.deliver_final(blocks).await;
            continue;
        }
        if !wait_for_missing_block(&context, &shared, next_height).await {
            continue;
        }
        if !has_asked_seeds && shared.get_sync_status() == SyncStatus::FarBehind {
            survey_seeds(&context, &shared).await;
            has_asked_seeds = true;
        }
        let policy = match shared.config.snapshot_policy {
            SnapshotPolicy::Preferred { .. } | SnapshotPolicy::WhenFaster { .. }
                if snapshot_attempt_count >= MAX_PREFERRED_SNAPSHOT_ATTEMPTS =>
            {
                SnapshotPolicy::WhenPruned
            }
            SnapshotPolicy::OnlyWhenFaster
                if snapshot_attempt_count >= MAX_PREFERRED_SNAPSHOT_ATTEMPTS =>
            {
                SnapshotPolicy::Never
            }
            policy => policy,
        };
        // The task's end aborts the requests that are still in flight.
        let (task_shared, task_host) = (shared.clone(), host.clone());
        let catch_up = context.child("catch_up").spawn(move |context| {
            CatchUp::new(context, task_shared, policy).fetch_blocks(task_host)
        });
        let Ok(outcome) = catch_up.await else {
            return;
        };
        shared
            .status
            .send_if_modified(|status| status.sync.take().is_some());
        match outcome {
            CatchUpOutcome::Complete => snapshot_attempt_count = 0,
            CatchUpOutcome::SnapshotNeeded {
                peer,
                source_addresses,
            } => {
                if !host.accepts_snapshot(peer).await {
                    snapshot_attempt_count = MAX_PREFERRED_SNAPSHOT_ATTEMPTS;
                    context.sleep(DECLINED_SNAPSHOT_DELAY).await;
                    continue;
                }
                snapshot_attempt_count = snapshot_attempt_count.saturating_add(1);
                download_snapshot(&context, &shared, &host, source_addresses).await;
            }
        }
    }
}

/// Returns true once block `next_height` has to be fetched, or false if it may have arrived.
async fn wait_for_missing_block(
    context: &impl Runtime,
    shared: &NetworkState,
    next_height: u64,
) -> bool {
    let decide_fetch = || {
        let heights = (
            shared.get_applied_height(),
            shared.verifier.get_certified_height(),
        );
        shared.sync.borrow().decide_fetch(heights.0, heights.1)
    };
    let is_missing = || {
        shared.get_next_height() == next_height
            && shared.tree.lock().get_recent_blocks(next_height).is_empty()
    };
    if decide_fetch() == FetchDecision::Idle {
        shared.delivery_signal.notified().await;
        return false;
    }
    let arrival = async {
        while decide_fetch() != FetchDecision::FetchNow && is_missing() {
            shared.delivery_signal.notified().await;
        }
    };
    let _ = run_with_timeout(context, TRANSIT_TIMEOUT, arrival).await;
    is_missing()
}
