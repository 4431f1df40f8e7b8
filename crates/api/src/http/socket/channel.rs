//! Sends and receives the messages of one WebSocket. An idle one holds no buffer.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::http::StatusCode;
use futures::FutureExt;
use futures::future::BoxFuture;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use meterchain_models::ServerMessage;
use tokio::io::{AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use super::frame_decoder::{Decoded, FrameDecoder};
use super::input_pacer::InputPacer;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::http::request_body::BODY_TIMEOUT;
use crate::limits::{Lease, Resource};
use crate::payload::append_json;

const READ_BYTES: usize = 4 << 10;
/// The memory of input or output of up to this size is part of the connection's own.
const UNLEASED_BYTES: usize = 4 << 10;
/// Fits an ordinary result.
const MIN_OUTPUT_BYTES: usize = 1 << 10;
/// Output beyond this size is written before more is produced.
const MAX_OUTPUT_BYTES: usize = 32 << 10;
const MAX_HEADER_BYTES: usize = 10;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

/// Why a session ends.
pub enum SessionEnd {
    /// The client has closed the connection, or it has failed.
    Disconnected,
    /// The node closes it, and tells the client why.
    Dismissed(ApiError),
}

impl From<ApiError> for SessionEnd {
    fn from(error: ApiError) -> Self {
        Self::Dismissed(error)
    }
}

impl From<io::Error> for SessionEnd {
    fn from(_: io::Error) -> Self {
        Self::Disconnected
    }
}

pub type SessionResult<T = ()> = Result<T, SessionEnd>;

/// Messages are queued without a wait, and leave in one system call at the next flush.
pub struct Channel {
    stream: TokioIo<Upgraded>,
    caller: Caller,
    decoder: FrameDecoder,
    input_pacer: InputPacer,
    input_lease: Option<Box<Lease>>,
    /// The wait of a large message while the memory limit is overdrawn.
    room: Option<BoxFuture<'static, ()>>,
    output: Vec<u8>,
    written_count: usize,
    output_lease: Option<Box<Lease>>,
    is_within_message: bool,
}

impl Channel {
    pub fn new(stream: Upgraded, caller: Caller) -> Self {
        Self {
            stream: TokioIo::new(stream),
            caller,
            decoder: FrameDecoder::default(),
            input_pacer: InputPacer::default(),
            input_lease: None,
            room: None,
            output: Vec::new(),
            written_count: 0,
            output_lease: None,
            is_within_message: false,
        }
    }

    /// It is cancel safe. The reply to a ping leaves at the next flush.
    pub async fn receive_message(&mut self) -> SessionResult<Message> {
        poll_fn(|context| self.poll_message(context)).await
    }

    fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<SessionResult<Message>> {
        loop {
            let message = match self.decoder.decode_message()? {
                Decoded::Message(message) => message,
                Decoded::Incomplete(byte_count) => {
                    ready!(self.poll_input_lease(context, byte_count));
                    ready!(self.poll_input(context))?;
                    continue;
                }
            };
            match &message {
                Message::Ping(payload) => self.queue_control(Control::Pong, payload),
                Message::Close(frame) => {
                    match frame {
                        None => self.queue_control(Control::Close, &[]),
                        Some(frame) if frame.code.is_allowed() => self.queue_close(frame.code, ""),
                        Some(_) => self.queue_close(CloseCode::Protocol, ""),
                    }
                    return Poll::Ready(Err(SessionEnd::Disconnected));
                }
                _ => {}
            }
            return Poll::Ready(Ok(message));
        }
    }

    /// Leases the announced size of the message in progress, before its memory is allocated.
    fn poll_input_lease(&mut self, context: &mut Context<'_>, byte_count: usize) -> Poll<()> {
        let byte_count = byte_count.saturating_sub(UNLEASED_BYTES);
        if byte_count == 0 {
            self.input_lease = None;
            return Poll::Ready(());
        }
        let connections = &self.caller.context.connections;
        let is_leased =
            (self.input_lease.as_ref()).is_some_and(|lease| lease.get_amount() >= byte_count);
        if !is_leased && (self.room.is_some() || connections.is_overdrawn(Resource::Bytes)) {
            let connections = connections.clone();
            let create_wait =
                || async move { connections.wait_for_room(Resource::Bytes).await }.boxed();
            ready!(
                self.room
                    .get_or_insert_with(create_wait)
                    .poll_unpin(context)
            );
            self.room = None;
        }
        raise_lease(&mut self.input_lease, &self.caller, byte_count);
        Poll::Ready(())
    }

    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<SessionResult> {
        let mut bytes = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut bytes);
        let create_turn = || {
            let node = self.caller.context.clone();
            async move { node.wait_for_bulk_turn().await }
        };
        ready!((self.input_pacer).poll_read(&mut self.stream, context, &mut buffer, create_turn))?;
        if buffer.filled().is_empty() {
            return Poll::Ready(Err(SessionEnd::Disconnected));
        }
        self.decoder.push_input(buffer.filled());
        Poll::Ready(Ok(()))
    }

    pub fn queue_message(&mut self, message: &ServerMessage) {
        self.queue_frame(OpCode::Data(Data::Text), true, |output| {
            append_json(output, message)
        });
    }

    /// Queues a part of a text message. No other message may be queued before its last part.
    pub fn queue_text(&mut self, text: &[u8], is_last: bool) {
        let kind = match std::mem::replace(&mut self.is_within_message, !is_last) {
            true => Data::Continue,
            false => Data::Text,
        };
        self.output.reserve(text.len() + MAX_HEADER_BYTES);
        self.queue_frame(OpCode::Data(kind), is_last, |output| {
            output.extend_from_slice(text)
        });
    }

    fn queue_control(&mut self, kind: Control, payload: &[u8]) {
        self.queue_frame(OpCode::Control(kind), true, |output| {
            output.extend_from_slice(payload)
        });
    }

    fn queue_close(&mut self, code: CloseCode, reason: &str) {
        self.queue_control(
            Control::Close,
            &[&u16::from(code).to_be_bytes(), reason.as_bytes()].concat(),
        );
    }

    fn queue_frame(
        &mut self,
        opcode: OpCode,
        is_final: bool,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.output.len();
        self.output.reserve(MIN_OUTPUT_BYTES.saturating_sub(start));
        write_payload(&mut self.output);
        let length = (self.output.len() - start) as u64;
        let (header, mut bytes) = (
            FrameHeader {
                is_final,
                opcode,
                ..FrameHeader::default()
            },
            [0; MAX_HEADER_BYTES],
        );
        (header.format(length, &mut bytes.as_mut_slice()))
            .expect("an unmasked header fits MAX_HEADER_BYTES");
        self.output
            .splice(start..start, bytes[..header.len(length)].iter().copied());
        if self.output.capacity() > UNLEASED_BYTES {
            raise_lease(&mut self.output_lease, &self.caller, self.output.capacity());
        }
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    /// It is cancel safe.
    pub async fn flush_output(&mut self) -> SessionResult {
        poll_fn(|context| self.poll_flush(context)).await
    }

    fn poll_flush(&mut self, context: &mut Context<'_>) -> Poll<SessionResult> {
        while self.written_count < self.output.len() {
            let bytes = &self.output[self.written_count..];
            match ready!(Pin::new(&mut self.stream).poll_write(context, bytes))? {
                0 => return Poll::Ready(Err(SessionEnd::Disconnected)),
                count => self.written_count += count,
            }
        }
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        (self.output, self.written_count, self.output_lease) = (Vec::new(), 0, None);
        Poll::Ready(Ok(()))
    }

    /// Like [`Self::flush_full_output`], but if it `accepts_input`, it returns a message that arrives first.
    /// It reads none while the answers to earlier ones have doubled the output.
    pub async fn flush_or_receive(
        &mut self,
        accepts_input: bool,
    ) -> SessionResult<Option<Message>> {
        if self.output.len() < MAX_OUTPUT_BYTES {
            return Ok(None);
        }
        poll_fn(|context| match self.poll_flush(context) {
            Poll::Pending if accepts_input && self.output.len() < 2 * MAX_OUTPUT_BYTES => {
                self.poll_message(context).map_ok(Some)
            }
            outcome => outcome.map_ok(|()| None),
        })
        .await
    }

    pub async fn flush_full_output(&mut self) -> SessionResult {
        match self.output.len() >= MAX_OUTPUT_BYTES {
            true => self.flush_output().await,
            false => Ok(()),
        }
    }

    pub async fn close_connection(mut self, end: SessionEnd) {
        let is_dismissed = matches!(end, SessionEnd::Dismissed(_));
        if let SessionEnd::Dismissed(error) = end {
            self.queue_dismissal(error);
        }
        if let Ok(Ok(())) = timeout(CLOSE_TIMEOUT, self.flush_output()).await {
            if is_dismissed {
                let _ = timeout(BODY_TIMEOUT, self.discard_input()).await;
            }
            let _ = timeout(CLOSE_TIMEOUT, self.stream.shutdown()).await;
        }
    }

    /// Reads up to the client's close. Closing the socket with unread input would reset the
    /// connection, and could discard the error.
    async fn discard_input(&mut self) {
        while !self.decoder.discard_input() {
            let read_timeout = match self.decoder.is_within_message() {
                true => BODY_TIMEOUT,
                false => CLOSE_TIMEOUT,
            };
            let Ok(Ok(())) =
                timeout(read_timeout, poll_fn(|context| self.poll_input(context))).await
            else {
                return;
            };
        }
    }

    fn queue_dismissal(&mut self, error: ApiError) {
        let code = match error.status {
            _ if error.is_draining() => CloseCode::Restart,
            _ if error.body.retryable => CloseCode::Again,
            StatusCode::PAYLOAD_TOO_LARGE => CloseCode::Size,
            _ => CloseCode::Policy,
        };
        let reason = error.body.code.clone();
        if !self.is_within_message {
            self.queue_message(&ServerMessage::Closing { error: *error.body });
        }
        self.queue_close(code, &reason);
    }
}

fn raise_lease(lease: &mut Option<Box<Lease>>, caller: &Caller, byte_count: usize) {
    let create_lease = || Box::new(caller.connection.acquire_lease(Resource::Bytes, 0));
    lease
        .get_or_insert_with(create_lease)
        .raise_amount(byte_count);
}
