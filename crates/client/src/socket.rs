//! A WebSocket to one node.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::{Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use meterchain_models::ClientMessage;
use meterchain_types::SignedTransaction;
use reqwest::header::{CONNECTION, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE};
use reqwest::{RequestBuilder, Upgraded};
use serde::de::DeserializeOwned;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};
use tokio_tungstenite::tungstenite::{Error, Message};

use crate::{ClientError, NodeClient};

/// A load generator holds thousands of connections, and most messages are far smaller.
const READ_BUFFER_BYTES: usize = 4096;
/// How long the node may leave a message unread.
const SEND_TIMEOUT: Duration = Duration::from_secs(20);

/// An open connection. `docs/reference/websocket.md` describes its messages.
pub struct Socket {
    node: NodeClient,
    stream: WebSocketStream<Upgraded>,
    /// The messages that arrived while a send waited.
    received_messages: VecDeque<Message>,
}

impl Socket {
    pub(crate) fn add_upgrade_headers(request: RequestBuilder) -> RequestBuilder {
        request
            .header(CONNECTION, "upgrade")
            .header(UPGRADE, "websocket")
            .header(SEC_WEBSOCKET_VERSION, "13")
            .header(SEC_WEBSOCKET_KEY, generate_key())
    }

    pub(crate) async fn new(node: NodeClient, stream: Upgraded) -> Self {
        let config = WebSocketConfig::default().read_buffer_size(READ_BUFFER_BYTES);
        let stream = WebSocketStream::from_raw_socket(stream, Role::Client, Some(config)).await;
        Self {
            node,
            stream,
            received_messages: VecDeque::new(),
        }
    }

    /// Submits `transaction`, whose `result` follows once it is decided.
    pub async fn submit_transaction(
        &mut self,
        transaction: &SignedTransaction,
    ) -> Result<(), ClientError> {
        let bytes = Bytes::copy_from_slice(transaction.as_bytes());
        self.send_frame(Message::Binary(bytes)).await
    }

    /// Sends a text message.
    pub async fn send_message(&mut self, message: &ClientMessage) -> Result<(), ClientError> {
        let text = serde_json::to_string(message).expect("a message serializes as JSON");
        self.send_frame(Message::text(text)).await
    }

    async fn send_frame(&mut self, frame: Message) -> Result<(), ClientError> {
        match tokio::time::timeout(SEND_TIMEOUT, self.write_frame(frame)).await {
            Ok(result) => result.map_err(|error| self.node.create_response_error(error)),
            Err(_) => Err((self.node)
                .create_response_error(format!("it read no message for {SEND_TIMEOUT:?}"))),
        }
    }

    /// Reads while it waits, because the node stops reading from a client that does not.
    async fn write_frame(&mut self, frame: Message) -> Result<(), Error> {
        self.stream.start_send_unpin(frame)?;
        poll_fn(|context| {
            while self.stream.poll_flush_unpin(context)?.is_pending() {
                let message = ready!(self.stream.poll_next_unpin(context));
                (self.received_messages).push_back(message.ok_or(Error::ConnectionClosed)??);
            }
            Poll::Ready(Ok(()))
        })
        .await
    }

    /// Returns the node's next message. Cancelling the future loses none.
    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T, ClientError> {
        loop {
            let message = match self.received_messages.pop_front() {
                Some(message) => Some(Ok(message)),
                None => self.stream.next().await,
            };
            match message {
                Some(Ok(Message::Text(text))) => return self.node.parse_json(text.as_bytes()),
                Some(Ok(_)) => {}
                Some(Err(error)) => return Err(self.node.create_response_error(error)),
                None => return Err(self.node.create_response_error("the WebSocket has closed")),
            }
        }
    }
}
