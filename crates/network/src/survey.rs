//! Asks every known peer for its highest certificate, before a restarted producer votes, and the
//! seeds for their incarnation before a long catch-up.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;

use crate::peer::Peer;
use crate::runtime::{Runtime, run_with_timeout};
use crate::shared::NetworkState;

const ROUND_INTERVAL: Duration = Duration::from_millis(100);

/// Connects once to each seed, because the first peer that answered can have missed a recovery.
pub(crate) async fn survey_seeds<E: Runtime>(context: &E, shared: &Arc<NetworkState>) {
    let addresses = shared.config.seed_addresses.iter();
    join_all(addresses.map(|address| Peer::connect(context, shared, address))).await;
}

/// Connects to each address that is known or learned within `window`, until it has answered. The
/// verifier records what the peers prove.
pub(crate) async fn survey_peers<E: Runtime>(
    context: &E,
    shared: &Arc<NetworkState>,
    window: Duration,
) {
    let round_count = window.div_duration_f64(ROUND_INTERVAL).round() as u64;
    // Addresses that have answered or have an attempt in flight.
    let mut covered_addresses = BTreeSet::new();
    let mut failed_addresses = BTreeSet::new();
    let mut attempts = FuturesUnordered::new();
    let mut first_attempt_count: usize = 0;
    for round in 0.. {
        if round <= round_count {
            for address in shared.addresses.lock().list_addresses() {
                if covered_addresses.insert(address.clone()) {
                    let is_first_attempt = !failed_addresses.contains(&address);
                    first_attempt_count =
                        first_attempt_count.saturating_add(is_first_attempt.into());
                    attempts.push(async move {
                        let has_answered = Peer::connect(context, shared, &address).await.is_ok();
                        (address, is_first_attempt, has_answered)
                    });
                }
            }
        }
        if round >= round_count && first_attempt_count == 0 {
            return;
        }
        let collect_results = async {
            while let Some((address, is_first_attempt, has_answered)) = attempts.next().await {
                first_attempt_count = first_attempt_count.saturating_sub(is_first_attempt.into());
                if !has_answered {
                    covered_addresses.remove(&address);
                    failed_addresses.insert(address);
                }
            }
            std::future::pending::<()>().await
        };
        let _ = run_with_timeout(context, ROUND_INTERVAL, collect_results).await;
    }
}
