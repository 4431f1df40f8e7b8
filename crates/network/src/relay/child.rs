//! The connection to one child.

use std::time::Duration;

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
    let receiving = async {
        loop {
            let frame = reader
                .read_frame(context, MAX_CHILD_FRAME_BYTES, CHILD_TIMEOUT)
                .await?;
            shared.check_reachable(&hello.node_name)?;
            let decoding = run_computation(context, frame.len(), move || {
                Ok(Message::from_frame(&frame)?)
            });
            match decoding.await? {
                Message::Transactions(transactions) => {
                    host.deliver_transactions(transactions).await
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
        result = receiving => result,
    };
    tracing::debug!(child = hello.node_name, ?result, "child disconnected");
    shared.tree.lock().remove_child(key);
    None
}
