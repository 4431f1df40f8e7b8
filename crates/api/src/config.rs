//! The limits of the HTTP interface.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use crate::trusted_proxies::TrustedProxy;

/// The largest number of transactions in one request.
pub(crate) const MAX_BATCH_SIZE: usize = 1_000;

/// The `[api]` section of a node's configuration. A client is one IPv4 address or IPv6 /64.
#[derive(Clone, Debug, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(default, deny_unknown_fields)]
pub struct ApiConfig {
    /// Serves the API together with metrics and snapshots, without TLS. The default is 127.0.0.1 at
    /// the port of `api_address` plus 1,000.
    pub admin_address: Option<SocketAddr>,
    /// Serves metrics and snapshots on `api_address`, to anyone. By default only a devnet does.
    pub public_admin_routes: Option<bool>,
    /// Serves `/v1/blocks/{height}/raw`, from which anyone can replay the chain, on `api_address`.
    /// The default is the value of `public_admin_routes`.
    pub public_raw_blocks: Option<bool>,
    /// A PEM certificate chain. With it, `api_address` accepts only TLS.
    pub tls_certificate_file: Option<PathBuf>,
    /// The PEM private key of that certificate.
    pub tls_key_file: Option<PathBuf>,
    /// The addresses or networks of reverse proxies, whose `X-Forwarded-For` names the client.
    pub trusted_proxies: Vec<TrustedProxy>,
    /// The node is stale when its latest final block is older than this.
    pub max_age_ms: u64,
    /// The largest request body.
    pub max_request_bytes: usize,
    /// The memory of all requests in progress and of all responses that have not been sent.
    pub max_buffered_bytes: u32,
    /// The number of open connections, of which WebSockets take at most 15 in 16. Up to 4,096 of the open-file limit stay free.
    pub max_connections: u32,
    /// The number of open connections of one client; 0 means no limit.
    pub max_connections_per_client: u32,
    /// Requests per second of one client, where each transaction in a batch counts as a request;
    /// 0 means no limit. The authenticated accounts of a client share as many in addition.
    pub max_rate_per_client: u32,
    /// Transactions per second that get an individual `mempool_full` or `pending_limit`. Beyond it,
    /// the connections that got one in the last second have whole requests refused as `overloaded`.
    pub max_refusal_rate: NonZeroU32,
    /// The number of open subscriptions and `/v1/stream` responses.
    pub max_streams: u32,
    /// The number of threads that serve connections. The default is half the cores.
    pub io_threads: Option<NonZeroUsize>,
    /// The number of threads that read state and history. The default is half the cores, at least 2.
    pub read_threads: Option<usize>,
    /// The number of threads that run short simulations, and of those that run long ones. The
    /// default is a quarter of the cores.
    pub simulation_threads: Option<usize>,
    /// The origins whose pages may call the API, such as `https://game.example`, or `*` for all.
    pub cors_origins: Vec<String>,
}

impl Default for ApiConfig {
    fn default() -> Self {
        Self {
            admin_address: None,
            public_admin_routes: None,
            public_raw_blocks: None,
            tls_certificate_file: None,
            tls_key_file: None,
            trusted_proxies: Vec::new(),
            max_age_ms: 5_000,
            max_request_bytes: 4 << 20,
            max_buffered_bytes: 256 << 20,
            max_connections: 65_536,
            max_connections_per_client: 0,
            max_rate_per_client: 50_000,
            max_refusal_rate: const { NonZeroU32::new(5_000).unwrap() },
            max_streams: 131_072,
            io_threads: None,
            read_threads: None,
            simulation_threads: None,
            cors_origins: Vec::new(),
        }
    }
}

impl ApiConfig {
    /// Returns the defaults without the rate limit, since all devnet clients share an address.
    pub fn for_devnet() -> Self {
        Self {
            max_rate_per_client: 0,
            ..Self::default()
        }
    }

    pub(crate) fn get_io_thread_count(&self) -> usize {
        // On two cores a second thread mostly wakes the first, and takes the core of the replay.
        (self.io_threads).map_or_else(|| divide_cores(2), NonZeroUsize::get)
    }

    pub(crate) fn get_read_thread_count(&self) -> usize {
        self.read_threads.unwrap_or_else(|| divide_cores(2).max(2))
    }

    pub(crate) fn get_simulation_thread_count(&self) -> usize {
        self.simulation_threads.unwrap_or_else(|| divide_cores(4))
    }
}

fn divide_cores(divisor: usize) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    (core_count / divisor).max(1)
}
