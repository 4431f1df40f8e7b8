//! Histories and totals of one node.

use meterchain_types::EpochConfig;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{ATTEMPTS_PER_URL, ApiError, ChainInfo, ClientError, HeaderSummary, NodeClient};

/// Nodes without this protocol version omit sponsored transactions and know no topics.
const MIN_PROTOCOL_VERSION: u32 = 3;
/// At a block of this version, a page of release 0.2.0 can lack sponsored transactions, and looks
/// like one of 0.3.0. Version 1 has no sponsors, and that release applies no block of version 3.
const AMBIGUOUS_PROTOCOL_VERSION: u32 = 2;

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
        let (page, has_slot) = self.get_json_with_slot_flag::<Value>(path).await?;
        // Only releases after 0.3.0 send a slot. Release 0.2.0 lacks `sponsored_us`, and refuses a topic.
        let is_later_release = has_slot
            || page["totals"][0]["sponsored_us"].is_u64()
            || path
                .split(['?', '&'])
                .any(|pair| pair.starts_with("topic="));
        if !is_later_release
            && (page["totals"][0].is_object()
                || self.get_protocol_version(&page["height"]).await? == AMBIGUOUS_PROTOCOL_VERSION)
        {
            return Err(self.create_response_error(
                "it may run release 0.2.0, which omits sponsored transactions; expected release 0.4.0, or 0.3.0 with protocol version 3",
            ));
        }
        serde_json::from_value(page).map_err(|error| self.create_response_error(error))
    }

    /// Returns the protocol version of the block at `height`, which does not depend on the node that
    /// a proxy selects.
    async fn get_protocol_version(&self, height: &Value) -> Result<u32, ClientError> {
        let header: HeaderSummary =
            (self.get_json(&format!("/v1/blocks/{height}?receipts=none"))).await?;
        let epoch: EpochConfig = (self.get_json(&format!("/v1/epochs/{}", header.epoch))).await?;
        Ok(epoch.protocol_version)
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
