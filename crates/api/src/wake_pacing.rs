//! Keeps work for many clients from delaying new requests on the I/O threads.

use std::sync::Arc;

use tokio::sync::Notify;
use tokio::task::yield_now;

const WAKE_BATCH_SIZE: usize = 64;

/// Wakes the tasks in order and in batches. A block can wake tens of thousands, and a request that
/// arrives in the meantime would otherwise wait for all of them.
pub async fn wake_in_batches(signals: Vec<Arc<Notify>>) {
    for batch in signals.chunks(WAKE_BATCH_SIZE) {
        batch.iter().for_each(|signal| signal.notify_one());
        yield_now().await;
    }
}
