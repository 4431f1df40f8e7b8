//! The byte stream under a WebSocket, whose memory counts against its connection.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::frame_meter::FrameMeter;
use super::input_pacer::InputPacer;
use crate::caller::Caller;
use crate::limits::{Connection, Lease, Resource};

/// The memory of a message of up to this size is part of the connection's own.
const UNLEASED_INPUT_BYTES: usize = 8 << 10;

/// Collects writes until a flush, which then makes one system call. An idle socket holds no buffer.
pub struct BufferedIo {
    stream: TokioIo<Upgraded>,
    node: Arc<crate::context::Context>,
    connection: Arc<Connection>,
    output: Option<Output>,
    input_meter: FrameMeter,
    input_pacer: InputPacer,
    input_lease: Lease,
}

struct Output {
    bytes: Vec<u8>,
    written_count: usize,
    lease: Lease,
}

impl BufferedIo {
    pub fn new(stream: Upgraded, caller: &Caller) -> Self {
        let connection = caller.connection.clone();
        Self {
            stream: TokioIo::new(stream),
            input_lease: connection.acquire_lease(Resource::Bytes, 0),
            connection,
            output: None,
            input_meter: FrameMeter::default(),
            input_pacer: InputPacer::default(),
            node: caller.context.clone(),
        }
    }

    pub fn get_input_meter(&self) -> &FrameMeter {
        &self.input_meter
    }

    pub fn get_output_bytes(&self) -> usize {
        self.output.as_ref().map_or(0, |output| output.bytes.len())
    }
}

impl AsyncRead for BufferedIo {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        let this = &mut *self;
        let create_turn = || {
            let node = this.node.clone();
            async move { node.wait_for_bulk_turn().await }
        };
        ready!(
            this.input_pacer
                .poll_read(&mut this.stream, context, buffer, create_turn)
        )?;
        (self.input_meter).record_input(&buffer.filled()[previous_length..]);
        let leased_bytes = (self.input_meter.get_peak_bytes()).saturating_sub(UNLEASED_INPUT_BYTES);
        self.input_lease.raise_amount(leased_bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for BufferedIo {
    fn poll_write(
        self: Pin<&mut Self>,
        _context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let output = this.output.get_or_insert_with(|| Output {
            bytes: Vec::new(),
            written_count: 0,
            lease: this.connection.acquire_lease(Resource::Bytes, 0),
        });
        output.bytes.extend_from_slice(bytes);
        output.lease.raise_amount(output.bytes.capacity());
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        let Some(output) = &mut this.output else {
            return Poll::Ready(Ok(()));
        };
        while output.written_count < output.bytes.len() {
            let bytes = &output.bytes[output.written_count..];
            match ready!(Pin::new(&mut this.stream).poll_write(context, bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => output.written_count += count,
            }
        }
        ready!(Pin::new(&mut this.stream).poll_flush(context))?;
        this.output = None;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
