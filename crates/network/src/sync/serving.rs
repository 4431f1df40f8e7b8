//! Serves history to peers within a fixed budget of bandwidth, memory and threads.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use meterchain_storage::HistoryStore;
use meterchain_types::{FinalBlock, LocalFault, decode};
use tokio::sync::{Mutex, Semaphore};

use crate::connection::FrameWriter;
use crate::error::PeerError;
use crate::message::{Message, create_blocks_frame};
use crate::runtime::Runtime;

/// A response ends at the first certificate after this many bytes or blocks.
const MAX_RESPONSE_BYTES: usize = 2 << 20;
pub(super) const MAX_RESPONSE_BLOCKS: u64 = 256;
/// Further requests are declined.
const MAX_PENDING_RESPONSES: usize = 16;

/// Produces one response at a time, in order of arrival, at a limited byte rate.
pub(crate) struct ServingQueue {
    bytes_per_second: u64,
    permits: Semaphore,
    /// Completes when the previous response's share of the rate has elapsed.
    pause: Mutex<Option<BoxFuture<'static, ()>>>,
}

impl ServingQueue {
    pub(crate) fn new(bytes_per_second: u64) -> Self {
        Self {
            bytes_per_second: bytes_per_second.max(1),
            permits: Semaphore::new(MAX_PENDING_RESPONSES),
            pause: Mutex::new(None),
        }
    }

    /// Sends the frame that `response` yields, or `Declined` if it yields none or the queue is full.
    pub(crate) async fn send_response<E: Runtime>(
        &self,
        context: &E,
        writer: &mut FrameWriter<E>,
        response: impl Future<Output = Option<Bytes>>,
    ) -> Result<(), PeerError> {
        let permit = self.permits.try_acquire();
        let mut frame = None;
        if permit.is_ok() {
            let mut pause = self.pause.lock().await;
            if let Some(pause) = pause.take() {
                pause.await;
            }
            frame = response.await;
            let seconds =
                frame.as_ref().map_or(0, Bytes::len) as f64 / self.bytes_per_second as f64;
            *pause = Some(context.sleep(Duration::from_secs_f64(seconds)).boxed());
        }
        writer
            .write_frame(
                context,
                frame.unwrap_or_else(|| Message::Declined.to_frame()),
            )
            .await
    }
}

/// Returns the `Blocks` frame that answers a range request, or `None` if the range is not stored.
pub(crate) fn read_range(
    history: &HistoryStore,
    first_height: u64,
    last_height: u64,
) -> Result<Option<Bytes>, LocalFault> {
    let stored_height = history.get_final_height()?.unwrap_or(0);
    let last_height = last_height
        .min(stored_height)
        .min(first_height.saturating_add(MAX_RESPONSE_BLOCKS - 1));
    let mut blocks = Vec::new();
    let mut byte_count = 0;
    for height in first_height..=u64::MAX {
        let Some(block) = history.read_encoded_block(height)? else {
            break;
        };
        byte_count += block.len();
        let is_last = (height >= last_height || byte_count >= MAX_RESPONSE_BYTES)
            && decode::<FinalBlock>(&block).is_ok_and(|block| block.certificate.is_some());
        blocks.push(block);
        if is_last {
            return Ok(Some(create_blocks_frame(&blocks)));
        }
    }
    Ok(None)
}
