//! The connection to one child, or to a deeper follower that only sends transactions.

use std::time::Duration;

use futures::StreamExt;
use tokio::sync::Semaphore;

use super::MAX_TRANSACTION_BATCH_BYTES;
use super::queue::FrameQueueReceiver;
use super::uplink::{WINDOW_BYTES, get_window_cost};
use crate::Host;
use crate::connection::Connection;
use crate::error::PeerError;
use crate::message::Message;
use crate::runtime::{Runtime, run_computation};
use crate::shared::NetworkState;

const CHILD_TIMEOUT: Duration = Duration::from_secs(6);
/// A batch of transactions with its message tag and count.
const MAX_CHILD_FRAME_BYTES: usize = MAX_TRANSACTION_BATCH_BYTES + 16;
/// One peer's share of the admission queue: its window, and the batch that exceeded it. A peer that
/// keeps to its window is always read, so its pings are answered however slow admission is.
const MAX_ADMITTING_BYTES: usize = 2 * WINDOW_BYTES;
/// Smaller amounts wait for the next acknowledgement, which saves most of those packets.
const MIN_ACKNOWLEDGED_BYTES: u32 = (WINDOW_BYTES / 8) as u32;

/// Serves the peer that the tree has accepted under `key` until either side leaves.
pub(crate) async fn serve_child<E: Runtime>(
    context: &E,
    shared: &NetworkState,
    host: &impl Host,
    peer_name: &str,
    (key, frames): (u64, FrameQueueReceiver),
    (mut reader, writer): Connection<E>,
) {
    let window = &Semaphore::new(MAX_ADMITTING_BYTES);
    let (batch_sender, batches) = futures::channel::mpsc::unbounded();
    // A child sends a batch every few milliseconds, which is less than one admission can take.
    let admissions = batches.map(|(transactions, byte_count, permit)| async move {
        host.deliver_transactions(transactions).await;
        drop(permit);
        byte_count
    });
    let mut admissions = admissions.buffer_unordered(usize::MAX).boxed();
    let admitting = async {
        let mut unacknowledged_bytes: u32 = 0;
        while let Some(admitted_bytes) = admissions.next().await {
            unacknowledged_bytes = unacknowledged_bytes.saturating_add(admitted_bytes);
            if unacknowledged_bytes >= MIN_ACKNOWLEDGED_BYTES {
                let byte_count = std::mem::take(&mut unacknowledged_bytes);
                (shared.tree.lock()).send_to_child(key, &Message::Admitted { byte_count });
            }
        }
    };
    let receiving = async {
        loop {
            let frame = reader
                .read_frame(context, MAX_CHILD_FRAME_BYTES, CHILD_TIMEOUT)
                .await?;
            shared.check_reachable(peer_name)?;
            let byte_count = get_window_cost(&frame) as u32;
            let decoding = run_computation(context, frame.len(), move || {
                Ok(Message::from_frame(&frame)?)
            });
            match decoding.await? {
                Message::Transactions(transactions) => {
                    let permit = window.acquire_many(byte_count).await;
                    let _ = batch_sender.unbounded_send((transactions, byte_count, permit));
                }
                Message::ChildHeartbeat { vacancy_distance } => {
                    shared.tree.lock().set_child_vacancy(key, vacancy_distance);
                }
                Message::Ping { time_us } => {
                    let mut tree = shared.tree.lock();
                    let pong = tree.create_pong(time_us);
                    tree.send_to_child(key, &pong);
                }
                _ => {
                    return Err(PeerError::Unexpected(
                        "Transactions, ChildHeartbeat or Ping",
                    ));
                }
            }
        }
    };
    let result = tokio::select! {
        biased;
        result = frames.send_frames(context, shared, peer_name, writer) => result,
        () = admitting => Ok(()),
        result = receiving => result,
    };
    tracing::debug!(child = peer_name, ?result, "child disconnected");
    shared.tree.lock().remove_child(key);
}
