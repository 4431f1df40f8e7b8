//! Frames over an encrypted socket, with size limits and inactivity timeouts.

use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use commonware_runtime::{Sink, SinkOf, StreamOf};
use meterchain_transport::{MAX_RECORD_BYTES, SecureSink, SecureStream};

use crate::error::PeerError;
use crate::message::{LENGTH_BYTES, Message};
use crate::runtime::{Runtime, run_with_timeout};

/// Frames move in fragments of this size, so timeouts do not depend on a frame's size.
pub(crate) const FRAGMENT_BYTES: usize = MAX_RECORD_BYTES;
/// The most that a length prefix can make the reader allocate before the bytes arrive.
const MAX_PREALLOCATED_BYTES: usize = 4 << 20;
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) type Connection<E> = (FrameReader<E>, FrameWriter<E>);

/// The receiving half of a connection. It is unusable after an error or a cancelled read.
pub(crate) struct FrameReader<E: Runtime>(pub SecureStream<StreamOf<E>>);

impl<E: Runtime> FrameReader<E> {
    /// Returns the next frame with its length prefix. `timeout` applies to each fragment.
    pub(crate) async fn read_frame(
        &mut self,
        context: &E,
        max_bytes: usize,
        timeout: Duration,
    ) -> Result<Bytes, PeerError> {
        let length = self.read_length(context, max_bytes, timeout).await?;
        self.read_body(context, length, timeout).await
    }

    /// Reads a length prefix, which [`Self::read_body`] must follow.
    pub(crate) async fn read_length(
        &mut self,
        context: &E,
        max_bytes: usize,
        timeout: Duration,
    ) -> Result<u32, PeerError> {
        let mut prefix = Vec::new();
        self.append_bytes(context, &mut prefix, LENGTH_BYTES, timeout)
            .await?;
        let length = prefix.as_slice().get_u32_le();
        if length as usize > max_bytes {
            return Err(PeerError::FrameTooLarge {
                actual: length as usize,
                limit: max_bytes,
            });
        }
        Ok(length)
    }

    /// Returns the frame whose prefix was `length`.
    pub(crate) async fn read_body(
        &mut self,
        context: &E,
        length: u32,
        timeout: Duration,
    ) -> Result<Bytes, PeerError> {
        let frame_bytes = LENGTH_BYTES.saturating_add(length as usize);
        let mut frame = Vec::with_capacity(frame_bytes.min(MAX_PREALLOCATED_BYTES));
        frame.put_u32_le(length);
        self.append_bytes(context, &mut frame, frame_bytes, timeout)
            .await?;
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

    /// Reads until `buffer` has `total_bytes`.
    async fn append_bytes(
        &mut self,
        context: &E,
        buffer: &mut Vec<u8>,
        total_bytes: usize,
        timeout: Duration,
    ) -> Result<(), PeerError> {
        while let missing_bytes @ 1.. = total_bytes.saturating_sub(buffer.len()) {
            let fragment = self.0.recv_bytes(missing_bytes);
            buffer.put(run_with_timeout(context, timeout, fragment).await??);
        }
        Ok(())
    }
}

/// The sending half of a connection. It is unusable after an error or a cancelled write.
pub(crate) struct FrameWriter<E: Runtime>(pub SecureSink<SinkOf<E>>);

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
