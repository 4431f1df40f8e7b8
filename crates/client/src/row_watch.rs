//! A subscription to rows that continues at another node after a failure.

use std::time::Duration;

use meterchain_models::{ClientMessage, RowUpdate, ServerMessage, SubscribeRowsRequest};
use tokio::time::{sleep, timeout};

use crate::client::RETRY_DELAY;
use crate::{Client, ClientError, Socket};

/// A silent node is asked for its status after this long, and left after as long again.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);

/// The result of [`Client::watch_rows`].
pub struct RowWatch<'a> {
    client: &'a Client,
    /// It has the position of the last update.
    request: SubscribeRowsRequest,
    socket: Option<Socket>,
}

impl Client {
    /// Returns a subscription to the rows that `request` selects. It connects at its first use.
    pub fn watch_rows(&self, request: SubscribeRowsRequest) -> RowWatch<'_> {
        RowWatch {
            client: self,
            request,
            socket: None,
        }
    }
}

impl RowWatch<'_> {
    /// Returns a snapshot, or the next final block's changes. It waits while an index is rebuilt, and
    /// fails if the query is invalid or no node has accepted a socket for 30 s.
    pub async fn receive_update(&mut self) -> Result<RowUpdate, ClientError> {
        loop {
            let mut socket = match self.socket.take() {
                Some(socket) => socket,
                None => self.open_subscription().await?,
            };
            match self.read_update(&mut socket).await {
                Ok(update) => {
                    self.socket = Some(socket);
                    return Ok(update);
                }
                Err(error) if !error.is_node_specific() => return Err(error),
                Err(error) => tracing::info!("resuming the subscription after a failure: {error}"),
            }
            let client = self.client;
            client.select_index((client.get_selected_index() + 1) % client.nodes().len());
            sleep(RETRY_DELAY).await;
        }
    }

    async fn open_subscription(&self) -> Result<Socket, ClientError> {
        let mut socket = (self
            .client
            .request_with_retries(|node| node.open_socket("")))
        .await?;
        let message = ClientMessage::SubscribeRows(self.request.clone().into());
        // The next read reports a failure.
        let _ = socket.send_message(&message).await;
        Ok(socket)
    }

    async fn read_update(&mut self, socket: &mut Socket) -> Result<RowUpdate, ClientError> {
        let mut is_probing = false;
        loop {
            let message = match timeout(SILENCE_TIMEOUT, socket.receive_message()).await {
                Ok(message) => message?,
                Err(_) if is_probing => {
                    let url = self.client.get_selected_node().url().to_owned();
                    return Err(ClientError::Timeout {
                        url,
                        timeout: 2 * SILENCE_TIMEOUT,
                    });
                }
                Err(_) => {
                    is_probing = true;
                    socket.send_message(&ClientMessage::GetStatus {}).await?;
                    continue;
                }
            };
            is_probing = false;
            match message {
                ServerMessage::Rows(update) => {
                    self.request.after_height = Some(update.height);
                    self.request.incarnation = Some(update.incarnation);
                    return Ok(update);
                }
                ServerMessage::Status(status) => {
                    if let Some(position) = status.subscriptions.first() {
                        self.request.after_height = position.next_height.checked_sub(1);
                    }
                }
                ServerMessage::RowsPaused { error, .. } => {
                    tracing::info!("waiting for the rows: {error}")
                }
                ServerMessage::Unsubscribed {
                    error: Some(error), ..
                }
                | ServerMessage::Closing { error } => {
                    let status = if error.retryable { 503 } else { 400 };
                    return Err(ClientError::Api { status, error });
                }
                _ => {}
            }
        }
    }
}
