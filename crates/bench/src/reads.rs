//! Reads over HTTP, on a schedule of their own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meterchain_client::{Backoff, ClientError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::Percentiles;
use crate::histogram::{Histogram, merge_fields};
use crate::targets::{Rotation, Targets};

/// Stands for an account's name in a read's path and in a row subscription.
pub const ACCOUNT_PLACEHOLDER: &str = "{account}";
/// These two are the defaults of the TypeScript client.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_TIMEOUT: Duration = Duration::from_secs(15);

/// The reads of a run.
#[derive(Clone)]
pub struct ReadConfig {
    /// Reads per second, of all shares together.
    pub rate: f64,
    /// The paths, which are read in turn.
    pub paths: Vec<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ReadSamples {
    offered_count: u64,
    resent_count: u64,
    error_counts: BTreeMap<String, u64>,
    latencies: Histogram,
}
merge_fields!(ReadSamples {
    offered_count,
    resent_count,
    error_counts,
    latencies
});

#[derive(Clone, Debug, Serialize)]
pub(crate) struct ReadReport {
    pub offered_count: u64,
    pub answered_count: u64,
    pub resent_count: u64,
    pub error_counts: BTreeMap<String, u64>,
    pub latency_ms: Percentiles,
}

impl ReadSamples {
    pub fn summarize(&self) -> ReadReport {
        ReadReport {
            offered_count: self.offered_count,
            answered_count: self.latencies.get_count(),
            resent_count: self.resent_count,
            error_counts: self.error_counts.clone(),
            latency_ms: self.latencies.compute_percentiles(self.offered_count),
        }
    }
}

pub(crate) struct Reader {
    pub targets: Arc<Targets>,
    pub rotation: Rotation,
    pub samples: Mutex<ReadSamples>,
}

impl Reader {
    /// Asks one node after another, until an answer does not depend on the node.
    pub async fn read_path(self: Arc<Self>, path: String, due_time: Instant) {
        self.samples.lock().offered_count += 1;
        let deadline = due_time + RETRY_TIMEOUT;
        let (mut backoff, mut previous_target) = (Backoff::new(deadline), None);
        let read = async {
            for attempt_count in 1.. {
                let target = (self.targets.wait_for_other(&self.rotation, previous_target)).await;
                let connection = target.acquire_connection();
                match timeout(
                    RESPONSE_TIMEOUT * attempt_count,
                    connection.get_bytes(&path),
                )
                .await
                {
                    Ok(Ok(_)) => break,
                    Ok(Err(ClientError::Api { error, .. })) if !error.retryable => {
                        return Err(error.code);
                    }
                    Ok(Err(ClientError::Api { error, .. }))
                        if attempt_count > 1 || !self.targets.has_better_target(target) =>
                    {
                        sleep(backoff.compute_delay([&error])).await;
                    }
                    Ok(Err(_)) if attempt_count > 1 => sleep(backoff.compute_delay([])).await,
                    _ => {}
                }
                previous_target = Some(target);
                self.samples.lock().resent_count += 1;
            }
            Ok(())
        };
        let outcome = tokio::time::timeout_at(deadline.into(), read).await;
        let mut samples = self.samples.lock();
        match outcome.unwrap_or_else(|_| Err("no_response".to_owned())) {
            Ok(()) => samples.latencies.record_duration(due_time.elapsed()),
            Err(code) => *samples.error_counts.entry(code).or_default() += 1,
        }
    }
}
