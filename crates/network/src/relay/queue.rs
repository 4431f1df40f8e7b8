//! The frames that wait for one connection, bounded in bytes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use tokio::sync::{mpsc, oneshot};

use crate::connection::FrameWriter;
use crate::error::PeerError;
use crate::runtime::Runtime;
use crate::shared::Shared;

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
            && frames.iter().all(|frame| {
                self.queued_bytes.fetch_add(frame.len(), Ordering::Relaxed);
                self.frames.send(frame.clone()).is_ok()
            })
    }
}

impl FrameQueueReceiver {
    /// Sends the queued frames to `peer_name` until the queue is dropped or the connection fails.
    pub(crate) async fn send_frames<E: Runtime>(
        mut self,
        context: &E,
        shared: &Shared,
        peer_name: &str,
        mut writer: FrameWriter<E>,
    ) -> Result<(), PeerError> {
        let sending = async {
            while let Some(frame) = self.frames.recv().await {
                self.queued_bytes.fetch_sub(frame.len(), Ordering::Relaxed);
                shared.check_reachable(peer_name)?;
                writer.write_frame(context, frame).await?;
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
