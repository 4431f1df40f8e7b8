//! The byte stream under a WebSocket, whose memory counts against its connection.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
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
    withheld_input: Option<Box<WithheldInput>>,
}

/// Input that announces a large message while the memory limit is overdrawn. The library allocates
/// that message as soon as it sees the input.
struct WithheldInput {
    bytes: Vec<u8>,
    room: MaybeDone<BoxFuture<'static, ()>>,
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
            withheld_input: None,
            input_meter: FrameMeter::default(),
            input_pacer: InputPacer::default(),
            node: caller.context.clone(),
        }
    }

    pub fn get_input_meter(&self) -> &FrameMeter {
        &self.input_meter
    }

    fn get_leased_input_bytes(&self) -> usize {
        (self.input_meter.get_peak_bytes()).saturating_sub(UNLEASED_INPUT_BYTES)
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
        let this = &mut *self;
        if this.withheld_input.is_none() {
            let (previous_length, previous_bytes) =
                (buffer.filled().len(), this.get_leased_input_bytes());
            let create_turn = || {
                let node = this.node.clone();
                async move { node.wait_for_bulk_turn().await }
            };
            ready!(
                this.input_pacer
                    .poll_read(&mut this.stream, context, buffer, create_turn)
            )?;
            let input = &buffer.filled()[previous_length..];
            this.input_meter.record_input(input);
            if this.get_leased_input_bytes() > previous_bytes
                && this.node.connections.is_overdrawn(Resource::Bytes)
            {
                let connections = this.node.connections.clone();
                let room = async move { connections.wait_for_room(Resource::Bytes).await };
                this.withheld_input = Some(Box::new(WithheldInput {
                    bytes: input.to_vec(),
                    room: maybe_done(room.boxed()),
                }));
                buffer.set_filled(previous_length);
            }
        }
        if let Some(input) = &mut this.withheld_input {
            ready!(input.room.poll_unpin(context));
            let byte_count = input.bytes.len().min(buffer.remaining());
            buffer.put_slice(input.bytes.drain(..byte_count).as_slice());
            this.withheld_input.take_if(|input| input.bytes.is_empty());
        }
        this.input_lease.raise_amount(this.get_leased_input_bytes());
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
