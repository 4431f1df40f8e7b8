//! Histories and totals of one node.

use serde::de::DeserializeOwned;

use crate::{ClientError, NodeClient};

/// Nodes without this protocol version omit sponsored transactions and know no topics.
const MIN_PROTOCOL_VERSION: u32 = 3;

impl NodeClient {
    /// Returns the page of a history or of totals at `path`, unless the node's release would omit
    /// transactions from it.
    pub async fn get_history_json<T: DeserializeOwned>(
        &self,
        path: &str,
    ) -> Result<T, ClientError> {
        let status = self.get_status().await?;
        if status.max_protocol_version < MIN_PROTOCOL_VERSION {
            return Err(self.create_response_error(format!(
                "a complete history needs release 0.3.0 or later, but the node runs {}",
                status.version
            )));
        }
        self.get_json(path).await
    }
}
