//! A WebSocket client for the tests.

use futures::{SinkExt, StreamExt};
use meterchain_models::ServerMessage;
use meterchain_types::SignedTransaction;
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::{Error, Message};
use tokio_tungstenite::{WebSocketStream, client_async};

use crate::server::TestServer;

pub struct SocketClient {
    pub stream: WebSocketStream<TcpStream>,
    /// The first message.
    pub status: Value,
}

impl TestServer {
    pub async fn open_socket(&self, query: &str) -> SocketClient {
        self.try_open_socket(query, &[]).await.unwrap()
    }

    /// The error is the HTTP status and the error code, as in `503 not_ready`.
    pub async fn try_open_socket(
        &self,
        query: &str,
        headers: &[(&'static str, &str)],
    ) -> Result<SocketClient, String> {
        let address = self.url.trim_start_matches("http://");
        let url = format!("ws://{address}/v1/socket?{query}");
        let mut request = url.into_client_request().unwrap();
        for (name, value) in headers {
            request.headers_mut().insert(*name, value.parse().unwrap());
        }
        let stream = (TcpStream::connect(address).await).map_err(|error| error.to_string())?;
        stream.set_nodelay(true).unwrap();
        let (stream, _) = (client_async(request, stream).await).map_err(|error| match error {
            Error::Http(response) => {
                let body: Value =
                    serde_json::from_slice(response.body().as_ref().unwrap()).unwrap();
                let code = body["error"]["code"].as_str().unwrap();
                format!("{} {code}", response.status().as_u16())
            }
            error => error.to_string(),
        })?;
        let status = Value::Null;
        let mut client = SocketClient { stream, status };
        client.status = client.receive_message("status").await;
        Ok(client)
    }
}

impl SocketClient {
    pub async fn send_json(&mut self, message: Value) {
        let message = Message::text(message.to_string());
        self.stream.send(message).await.unwrap();
    }

    pub async fn submit_transaction(&mut self, transaction: &SignedTransaction) {
        let message = Message::binary(transaction.as_bytes().to_vec());
        self.stream.send(message).await.unwrap();
    }

    /// Subscribes with `fields`, and returns the first height.
    pub async fn start_subscription(&mut self, number: u32, mut fields: Value) -> u64 {
        (fields["type"], fields["subscription"]) = (json!("subscribe"), json!(number));
        self.send_json(fields).await;
        let reply = self.receive_message("subscribed").await;
        assert_eq!(reply["subscription"], number);
        reply["next_height"].as_u64().unwrap()
    }

    /// Returns the next message, which must match the model.
    pub async fn receive_any_message(&mut self) -> Value {
        let message = self.stream.next().await.unwrap().unwrap();
        let text = message.to_text().unwrap();
        let value: Value = serde_json::from_str(text).unwrap();
        let model: ServerMessage = serde_json::from_str(text).unwrap();
        assert_eq!(json!(model), value);
        value
    }

    /// Returns the next message without its type, which must be `expected_type`.
    pub async fn receive_message(&mut self, expected_type: &str) -> Value {
        let mut message = self.receive_any_message().await;
        assert_eq!(message["type"], expected_type, "{message}");
        message.as_object_mut().unwrap().remove("type");
        message
    }

    /// Returns the node's status, before which no other message may arrive.
    pub async fn get_status(&mut self) -> Value {
        self.send_json(json!({ "type": "get_status" })).await;
        self.receive_message("status").await
    }

    /// Returns the close code and the error code, as in `1013 not_ready`.
    pub async fn receive_close(&mut self) -> String {
        let closing = self.receive_message("closing").await;
        let Message::Close(Some(frame)) = self.stream.next().await.unwrap().unwrap() else {
            panic!("expected a close frame after {closing}");
        };
        assert_eq!(closing["error"]["code"], frame.reason.as_str());
        format!("{} {}", u16::from(frame.code), frame.reason)
    }
}
