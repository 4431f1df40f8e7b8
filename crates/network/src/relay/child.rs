//! The connection to one child.

use std::time::Duration;

use futures::StreamExt;
use tokio::sync::Semaphore;

use super::MAX_TRANSACTION_BATCH_BYTES;
use crate::Host;
use crate::connection::{FrameReader, FrameWriter};
use crate::error::PeerError;
use crate::message::{Hello, Message};
use crate::runtime::{Runtime, run_computation};
use crate::shared::Shared;

const CHILD_TIMEOUT: Duration = Duration::from_secs(6);
/// A batch of transactions with its message tag and count.
const MAX_CHILD_FRAME_BYTES: usize = MAX_TRANSACTION_BATCH_BYTES + 16;
/// The size of one child's batches that may wait for admission. It is the child's share of the queue.
const MAX_ADMITTING_BYTES: usize = 512 << 10;
/// What a smaller batch counts as.
const MIN_ADMITTING_FRAME_BYTES: usize = 1 << 10;

/// Relays to the sender of `hello` until either side leaves. If there is no vacancy, returns the
/// connection's `writer` unused.
pub(crate) async fn serve_child<E: Runtime>(
    context: &E,
    shared: &Shared,
    host: &impl Host,
    hello: &Hello,
    height: u64,
    reader: &mut FrameReader<E>,
    writer: FrameWriter<E>,
) -> Option<FrameWriter<E>> {
    let child = shared
        .tree
        .lock()
        .add_child(hello.node_id, hello.address.clone(), height);
    let Some((key, frames)) = child else {
        return Some(writer);
    };
    let window = &Semaphore::new(MAX_ADMITTING_BYTES);
    let (batch_sender, batches) = futures::channel::mpsc::unbounded();
    // A child sends a batch every few milliseconds, which is less than one admission can take.
    let admitting = batches.for_each_concurrent(None, |(transactions, permit)| async move {
        host.deliver_transactions(transactions).await;
        drop(permit);
    });
    let receiving = async {
        loop {
            let frame = reader
                .read_frame(context, MAX_CHILD_FRAME_BYTES, CHILD_TIMEOUT)
                .await?;
            shared.check_reachable(&hello.node_name)?;
            let byte_count = frame
                .len()
                .clamp(MIN_ADMITTING_FRAME_BYTES, MAX_ADMITTING_BYTES);
            let decoding = run_computation(context, frame.len(), move || {
                Ok(Message::from_frame(&frame)?)
            });
            match decoding.await? {
                Message::Transactions(transactions) => {
                    let permit = window.acquire_many(byte_count as u32).await;
                    let _ = batch_sender.unbounded_send((transactions, permit));
                }
                Message::ChildHeartbeat { vacancy_distance } => {
                    shared.tree.lock().set_child_vacancy(key, vacancy_distance);
                }
                _ => return Err(PeerError::Unexpected("Transactions or ChildHeartbeat")),
            }
        }
    };
    let result = tokio::select! {
        biased;
        result = frames.send_frames(context, shared, &hello.node_name, writer) => result,
        () = admitting => Ok(()),
        result = receiving => result,
    };
    tracing::debug!(child = hello.node_name, ?result, "child disconnected");
    shared.tree.lock().remove_child(key);
    None
}
