//! Frames over a socket, with size limits and inactivity timeouts.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use commonware_runtime::{Sink, SinkOf, Stream, StreamOf};

use crate::error::PeerError;
use crate::message::{LENGTH_BYTES, Message};
use crate::runtime::{Runtime, run_with_timeout};

/// Frames move in fragments of this size, so timeouts do not depend on a frame's size.
const FRAGMENT_BYTES: usize = 128 << 10;
/// The most that a length prefix can make the reader allocate before the bytes arrive.
const MAX_PREALLOCATED_BYTES: usize = 4 << 20;
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// The receiving half of a connection. It is unusable after an error or a cancelled read.
pub(crate) struct FrameReader<E: Runtime>(pub StreamOf<E>);

impl<E: Runtime> FrameReader<E> {
    /// Returns the next frame with its length prefix. `timeout` applies to each fragment.
    pub(crate) async fn read_frame(
        &mut self,
        context: &E,
        max_bytes: usize,
        timeout: Duration,
    ) -> Result<Bytes, PeerError> {
        let mut prefix = run_with_timeout(context, timeout, self.0.recv(LENGTH_BYTES)).await??;
        let length = prefix.get_u32_le();
        let mut remaining_bytes = length as usize;
        if remaining_bytes > max_bytes {
            return Err(PeerError::FrameTooLarge {
                actual: remaining_bytes,
                limit: max_bytes,
            });
        }
        let mut frame =
            Vec::with_capacity(LENGTH_BYTES + remaining_bytes.min(MAX_PREALLOCATED_BYTES));
        frame.put_u32_le(length);
        while remaining_bytes > 0 {
            let fragment_bytes = remaining_bytes.min(FRAGMENT_BYTES);
            frame.put(run_with_timeout(context, timeout, self.0.recv(fragment_bytes)).await??);
            remaining_bytes -= fragment_bytes;
        }
        Ok(frame.into())
    }

    /// Reads and decodes the next frame.
    pub(crate) async fn read_message(
        &mut self,
        context: &E,
        max_bytes: usize,
        timeout: Duration,
    ) -> Result<Message, PeerError> {
        let frame = self.read_frame(context, max_bytes, timeout).await?;
        Ok(Message::from_frame(&frame)?)
    }
}

/// The sending half of a connection. It is unusable after an error or a cancelled write.
pub(crate) struct FrameWriter<E: Runtime>(pub SinkOf<E>);

impl<E: Runtime> FrameWriter<E> {
    /// Sends `frame`, which includes its length prefix.
    pub(crate) async fn write_frame(
        &mut self,
        context: &E,
        mut frame: Bytes,
    ) -> Result<(), PeerError> {
        while !frame.is_empty() {
            let fragment = frame.split_to(frame.len().min(FRAGMENT_BYTES));
            run_with_timeout(context, WRITE_TIMEOUT, self.0.send(fragment)).await??;
        }
        Ok(())
    }
}
