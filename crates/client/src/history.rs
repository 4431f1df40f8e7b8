//! Histories and totals of one node.

use serde::de::DeserializeOwned;

use crate::{ATTEMPTS_PER_URL, ApiError, ChainInfo, ClientError, NodeClient};

/// Nodes without this protocol version omit sponsored transactions and know no topics.
const MIN_PROTOCOL_VERSION: u32 = 3;

impl NodeClient {
    /// Returns the page of a history or of totals at `path`, unless the node's release would omit
    /// transactions from it.
    pub async fn get_history_json<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<T, ClientError> {
        // With a second request for each page, a round-robin proxy gives every page to the same node.
        (self
            .history_check
            .get_or_try_init(|| self.check_history_support()))
        .await?;
        self.get_json(path).await
    }

    /// Returns the error for a page that lacks blocks, after which a client tries other nodes.
    pub fn create_history_error(&self, message: &str) -> ClientError {
        ClientError::Api {
            status: 410,
            error: ApiError {
                code: "history_unavailable".into(),
                message: format!("{}: {message}", self.url()),
                retryable: false,
                details: Default::default(),
            },
        }
    }

    async fn check_history_support(&self) -> Result<(), ClientError> {
        // While older nodes can follow the chain, a proxy can select one for any page.
        let chain: ChainInfo = self.get_json("/v1/chain").await?;
        let status_count = match chain.protocol_version < MIN_PROTOCOL_VERSION {
            true => ATTEMPTS_PER_URL,
            false => 1,
        };
        for _ in 0..status_count {
            let version = self.get_status().await?.max_protocol_version;
            if version < MIN_PROTOCOL_VERSION {
                return Err(self.create_response_error(format!(
                    "a complete history needs release 0.3.0 or later, but a node at this URL supports only protocol version {version}"
                )));
            }
        }
        Ok(())
    }
}
