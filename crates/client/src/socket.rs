//! A WebSocket to one node.

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use meterchain_models::ClientMessage;
use meterchain_types::SignedTransaction;
use reqwest::header::{CONNECTION, SEC_WEBSOCKET_KEY, SEC_WEBSOCKET_VERSION, UPGRADE};
use reqwest::{RequestBuilder, Upgraded};
use serde::de::DeserializeOwned;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::client::generate_key;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig};

use crate::{ClientError, NodeClient};

/// A load generator holds thousands of connections, and most messages are far smaller.
const READ_BUFFER_BYTES: usize = 4096;

/// An open connection. `docs/reference/websocket.md` describes its messages.
pub struct Socket {
    node: NodeClient,
    stream: WebSocketStream<Upgraded>,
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
        Self { node, stream }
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
        (self.stream.send(frame).await).map_err(|error| self.node.create_response_error(error))
    }

    /// Returns the node's next message. Cancelling the future loses none.
    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T, ClientError> {
        loop {
            match self.stream.next().await {
                Some(Ok(Message::Text(text))) => return self.node.parse_json(text.as_bytes()),
                Some(Ok(_)) => {}
                Some(Err(error)) => return Err(self.node.create_response_error(error)),
                None => return Err(self.node.create_response_error("the WebSocket has closed")),
            }
        }
    }
}
