//! The limits of the HTTP interface.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// The largest number of transactions in one request.
pub(crate) const MAX_BATCH_SIZE: usize = 1_000;

/// The `[api]` section of a node's configuration. A client is one IP address.
#[derive(Clone, Debug, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// The node is stale when its latest final block is older than this.
    pub max_age_ms: u64,
    /// The largest request body.
    pub max_request_bytes: usize,
    /// The total size of the request bodies that are being received or admitted.
    pub max_buffered_bytes: u32,
    /// The number of open connections. At most half of the open-file limit is used.
    pub max_connections: u32,
    /// The number of open connections of one client; 0 means no limit.
    pub max_connections_per_client: u32,
    /// Requests per second of one client, where each transaction in a batch counts as a request;
    /// 0 means no limit.
    pub max_rate_per_client: u32,
    /// Transactions per second that get an individual `mempool_full` or `pending_limit`. Beyond it,
    /// the connections that got one in the last second have whole requests refused as `overloaded`.
    pub max_refusal_rate: NonZeroU32,
    /// The number of open `/v1/stream` responses.
    pub max_streams: u32,
    /// The number of threads that read state and history.
    pub read_threads: usize,
    /// The number of threads that run simulations.
    pub simulation_threads: usize,
    /// The origins whose pages may call the API, such as `https://game.example`, or `*` for all.
    pub cors_origins: Vec<String>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            max_age_ms: 5_000,
            max_request_bytes: 4 << 20,
            max_buffered_bytes: 256 << 20,
            max_connections: 16_384,
            max_connections_per_client: 8_192,
            max_rate_per_client: 10_000,
            max_refusal_rate: const { NonZeroU32::new(5_000).unwrap() },
            max_streams: 1_024,
            read_threads: 2,
            simulation_threads: 1,
            cors_origins: Vec::new(),
        }
    }
}

impl ApiConfig {
    /// Returns the defaults without the per-client limits, since all devnet clients share an address.
    pub fn for_devnet() -> Self {
        Self {
            max_connections_per_client: 0,
            max_rate_per_client: 0,
            ..Self::default()
        }
    }
}
