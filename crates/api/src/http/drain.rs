//! Moves clients to other nodes before the node stops.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::caller::WAIT_GRACE_PERIOD;
use crate::context::Context;

/// Connections are closed in steps, so that their handshakes do not reach the other nodes at once.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
const MIN_STEP_SIZE: usize = 50;
const MAX_STEP_COUNT: usize = 200;
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);

/// Stops accepting players, and returns once the open connections have ended or timed out.
pub async fn drain_connections(context: &Context) {
    context.is_draining.send_replace(true);
    let list_connections = || {
        let mut connections = context.connections.list_open_connections();
        connections.retain(|connection| !connection.is_admin);
        connections
    };
    let step_size = (list_connections().len().div_ceil(MAX_STEP_COUNT)).max(MIN_STEP_SIZE);
    let drain_step = async |count: usize| {
        (list_connections().iter())
            .filter(|connection| !connection.is_draining())
            .take(count)
            .for_each(|connection| connection.start_draining());
        sleep(STEP_INTERVAL).await;
    };
    for _ in 0..list_connections().len() / step_size {
        drain_step(step_size).await;
    }
    let finish = async {
        while !list_connections().is_empty() {
            drain_step(usize::MAX).await;
        }
    };
    let _ = timeout(WAIT_GRACE_PERIOD + RESPONSE_TIMEOUT, finish).await;
}
