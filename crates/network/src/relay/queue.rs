//! The frames that wait for one connection, bounded in bytes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use crate::connection::{FRAGMENT_BYTES, FrameWriter};
use crate::error::PeerError;
use crate::runtime::Runtime;
use crate::shared::NetworkState;

const MAX_COALESCED_BYTES: usize = FRAGMENT_BYTES / 2;

/// Counts the queue entry and the allocation too, so that tiny frames cannot exceed the limit.
fn get_memory_cost(frame: &Bytes) -> usize {
    frame.len().saturating_add(const { 2 * size_of::<Bytes>() })
}

/// Adds frames without waiting. Dropping it closes the connection at once.
pub(crate) struct FrameQueue {
    frames: mpsc::UnboundedSender<Bytes>,
    queued_bytes: Arc<AtomicUsize>,
    max_bytes: usize,
    _open: oneshot::Sender<()>,
}

/// The connection's end of a [`FrameQueue`].
pub(crate) struct FrameQueueReceiver {
    frames: mpsc::UnboundedReceiver<Bytes>,
    queued_bytes: Arc<AtomicUsize>,
    closed: oneshot::Receiver<()>,
}

impl FrameQueue {
    pub(crate) fn new(max_bytes: usize) -> (Self, FrameQueueReceiver) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (open, closed) = oneshot::channel();
        let queued_bytes = Arc::new(AtomicUsize::new(0));
        let queue = Self {
            frames: sender,
            queued_bytes: queued_bytes.clone(),
            max_bytes,
            _open: open,
        };
        (
            queue,
            FrameQueueReceiver {
                frames: receiver,
                queued_bytes,
                closed,
            },
        )
    }

    /// Adds all of `frames`, or none if the queue is closed or already at its limit.
    pub(crate) fn try_push(&self, frames: &[Bytes]) -> bool {
        self.queued_bytes.load(Ordering::Relaxed) < self.max_bytes
            && frames.iter().all(|frame| self.push(frame.clone()))
    }

    /// Adds `frame` whatever the limit is. Returns false if the queue is closed.
    pub(crate) fn push(&self, frame: Bytes) -> bool {
        self.queued_bytes
            .fetch_add(get_memory_cost(&frame), Ordering::Relaxed);
        self.frames.send(frame).is_ok()
    }
}

impl FrameQueueReceiver {
    /// Sends the queued frames to `peer_name` until the queue is dropped or the connection fails.
    pub(crate) async fn send_frames<E: Runtime>(
        mut self,
        context: &E,
        shared: &NetworkState,
        peer_name: &str,
        mut writer: FrameWriter<E>,
    ) -> Result<(), PeerError> {
        let sending = async {
            let mut frames = Vec::new();
            while let Some(frame) = self.frames.recv().await {
                // Frames that are ready together share a system call and a packet.
                let mut byte_count = frame.len();
                frames.push(frame);
                while byte_count < MAX_COALESCED_BYTES
                    && let Ok(frame) = self.frames.try_recv()
                {
                    byte_count = byte_count.saturating_add(frame.len());
                    frames.push(frame);
                }
                let cost = frames.iter().map(get_memory_cost).sum();
                self.queued_bytes.fetch_sub(cost, Ordering::Relaxed);
                shared.check_reachable(peer_name)?;
                if frames.len() > 1 && byte_count <= FRAGMENT_BYTES {
                    frames = vec![frames.concat().into()];
                }
                for frame in frames.drain(..) {
                    writer.write_frame(context, frame).await?;
                }
            }
            Ok(())
        };
        tokio::select! {
            biased;
            _ = self.closed => Ok(()),
            result = sending => result,
        }
    }
}
