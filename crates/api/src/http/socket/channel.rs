//! Sends and receives the messages of one WebSocket.

use std::time::Duration;

use axum::http::StatusCode;
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use hyper::upgrade::Upgraded;
use meterchain_models::ServerMessage;
use meterchain_types::MAX_TRANSACTION_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};

use super::buffered_io::BufferedIo;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::http::request_body::BODY_TIMEOUT;
use crate::payload::append_json;

/// Every idle socket holds this much, so it fits only a few ordinary transactions.
const READ_BUFFER_BYTES: usize = 1 << 10;
/// The library keeps a buffer of the largest frame that it has written.
const MAX_FRAME_BYTES: usize = 4 << 10;
/// Output beyond this size is written before more is produced.
const MAX_OUTPUT_BYTES: usize = 32 << 10;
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

impl From<Error> for SessionEnd {
    fn from(error: Error) -> Self {
        match error {
            Error::Capacity(error) => ApiError::too_large(error).into(),
            Error::Utf8(_) => ApiError::malformed(error).into(),
            _ => Self::Disconnected,
        }
    }
}

pub type SessionResult<T = ()> = Result<T, SessionEnd>;

/// Messages are queued without a wait, and leave together at the next flush.
pub struct Channel {
    socket: WebSocketStream<BufferedIo>,
    is_within_message: bool,
}

impl Channel {
    pub async fn open(stream: Upgraded, caller: &Caller) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .write_buffer_size(0)
            .max_message_size(Some(MAX_TRANSACTION_BYTES))
            .max_frame_size(Some(MAX_TRANSACTION_BYTES));
        let stream = BufferedIo::new(stream, caller);
        Self {
            socket: WebSocketStream::from_raw_socket(stream, Role::Server, Some(config)).await,
            is_within_message: false,
        }
    }

    /// It is cancel safe.
    pub async fn receive_message(&mut self) -> SessionResult<Message> {
        Ok(self.socket.next().await.ok_or(SessionEnd::Disconnected)??)
    }

    pub fn queue_message(&mut self, message: &ServerMessage) -> SessionResult {
        let mut text = Vec::with_capacity(1 << 10);
        append_json(&mut text, message);
        self.queue_text(text, true)
    }

    /// Queues a part of a text message. No other message may be queued before its last part.
    pub fn queue_text(&mut self, text: Vec<u8>, is_last: bool) -> SessionResult {
        let mut text = Bytes::from(text);
        while !text.is_empty() {
            let payload = text.split_to(text.len().min(MAX_FRAME_BYTES));
            let opcode = match self.is_within_message {
                true => Data::Continue,
                false => Data::Text,
            };
            self.is_within_message = !(is_last && text.is_empty());
            let frame = Frame::message(payload, OpCode::Data(opcode), !self.is_within_message);
            self.socket.start_send_unpin(Message::Frame(frame))?;
        }
        Ok(())
    }

    pub fn has_output(&self) -> bool {
        self.socket.get_ref().get_output_bytes() > 0
    }

    pub async fn flush_output(&mut self) -> SessionResult {
        Ok(self.socket.flush().await?)
    }

    pub async fn flush_full_output(&mut self) -> SessionResult {
        match self.socket.get_ref().get_output_bytes() >= MAX_OUTPUT_BYTES {
            true => self.flush_output().await,
            false => Ok(()),
        }
    }

    pub async fn close_connection(mut self, end: SessionEnd) {
        if let SessionEnd::Dismissed(error) = end
            && let Ok(Ok(())) = timeout(CLOSE_TIMEOUT, self.send_close(error)).await
        {
            let _ = timeout(BODY_TIMEOUT, self.discard_input()).await;
        }
        // The library does not flush its reply to the client's close.
        let _ = timeout(CLOSE_TIMEOUT, self.socket.get_mut().shutdown()).await;
    }

    /// Reads up to the client's close. Closing the socket with unread input would reset the
    /// connection, and could discard the error. It bypasses the library, which reads nothing after
    /// an invalid or oversized frame.
    async fn discard_input(&mut self) {
        let (stream, mut buffer) = (self.socket.get_mut(), vec![0; MAX_FRAME_BYTES]);
        while !stream.get_input_meter().is_closed() {
            let read_timeout = match stream.get_input_meter().is_within_message() {
                true => BODY_TIMEOUT,
                false => CLOSE_TIMEOUT,
            };
            let Ok(Ok(1..)) = timeout(read_timeout, stream.read(&mut buffer)).await else {
                return;
            };
        }
    }

    async fn send_close(&mut self, error: ApiError) -> Result<(), Error> {
        let code = match error.status {
            _ if error.is_draining() => CloseCode::Restart,
            _ if error.body.retryable => CloseCode::Again,
            StatusCode::PAYLOAD_TOO_LARGE => CloseCode::Size,
            _ => CloseCode::Policy,
        };
        let reason = error.body.code.as_str().into();
        if !self.is_within_message {
            let _ = self.queue_message(&ServerMessage::Closing { error: *error.body });
        }
        self.socket.close(Some(CloseFrame { code, reason })).await
    }
}
