//! What a gateway and a follower send each other.

#![expect(
    missing_docs,
    reason = "a message's comment covers its fields, unless they have their own"
)]

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_state::{MultiProof, StateRead};
use meterchain_storage::SignedLineage;
use meterchain_types::{
    Block, Certificate, Hash, MAX_BLOCK_BYTES, ReceiptProof, SignedHeader, SignedTransaction,
    TransactionId, state_key,
};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::error::ApiError;
pub use crate::feeds::submission::MinHeights;
use crate::health::SyncPhase;
pub use crate::queries::postings::FilterField;
pub use crate::rows::{RowQuery, RowsRefusal};

/// The number is the version of the messages.
pub const LINK_PATH: &str = "/link/1";

/// How long a gateway waits for a follower. It covers a failover and the repeated request.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// A follower abandons a [`Request::LookUp`] after this long, before its gateway does.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the limits of both ends. A message can hold a whole block with its proof.
pub fn create_socket_config() -> WebSocketConfig {
    let max_bytes = Some(2 * MAX_BLOCK_BYTES as usize);
    // The library clears the whole read buffer before each read.
    (WebSocketConfig::default()
        .read_buffer_size(16 << 10)
        .max_message_size(max_bytes))
    .max_frame_size(max_bytes)
}

/// Returns the read of every contract's record, which names its ABIs.
pub fn create_contracts_read() -> StateRead {
    StateRead::Range {
        is_descending: false,
        prefix: vec![state_key::CONTRACT_PREFIX],
        cursor: None,
        limit: u32::MAX,
    }
}

/// The entries of a block that a feed needs. It may get more.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Selector {
    Nothing,
    /// Those that have this value in this field.
    Key(FilterField, String),
    Everything,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum GatewayMessage {
    /// Starts the blocks, each with the entries of the watched `ids` and the `selectors`. A follower
    /// that is far beyond `next_height` starts at its head instead.
    Follow {
        next_height: u64,
        ids: Vec<TransactionId>,
        selectors: Vec<Selector>,
    },
    AddSelector(Selector),
    RemoveSelector(Selector),
    /// An id is watched until this message or its entry.
    Unwatch(Vec<TransactionId>),
    /// Gets a reply with the same number. Replies can overtake each other.
    Call(u64, Request),
    /// Starts the notices of a query, under this number. Those of a gateway's open queries precede
    /// [`Self::Follow`], so that the first block covers them all.
    WatchRows(u64, RowQuery),
    UnwatchRows(u64),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Watches and admits transactions.
    Submit(Vec<SignedTransaction>, MinHeights),
    /// Watches ids, and searches the earlier blocks for them.
    LookUp(Vec<TransactionId>),
    /// Returns the height from which blocks cover the selectors that were sent before.
    GetNextHeight,
    /// Returns what leads from the genesis to the follower's blocks.
    GetAncestry { first_epoch: u64 },
    /// Searches delivered blocks in order, and returns after a bounded amount of work.
    FindBlock(BlockSearch),
    /// Proves a stored header.
    ReadHeader { height: u64 },
    /// Proves reads of a recent state.
    ReadState { height: u64, reads: Vec<StateRead> },
    /// Answers a client's request as its own.
    Forward(ForwardedRequest),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockSearch {
    pub selector: Selector,
    pub first_height: u64,
    pub last_height: u64,
    /// Whether a block without a selected entry is skipped.
    pub should_skip_empty: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ForwardedRequest {
    pub client: IpAddr,
    /// Whether the gateway has allowed a route that the follower may keep private.
    pub is_admin: bool,
    pub method: String,
    pub uri: String,
    pub content_type: Option<String>,
    pub body: Vec<u8>,
    pub min_height: u64,
    pub allows_stale: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum FollowerMessage {
    /// The first message, and the heartbeat.
    Status(FollowerStatus),
    /// The next block. If `is_applied`, its receipts wait for [`Self::Applied`], which has their ABIs.
    Block {
        block: ProvenBlock,
        is_applied: bool,
    },
    /// The follower has the state after a block that it has sent.
    Applied {
        height: u64,
        age_ms: u64,
        /// The proof of [`create_contracts_read`].
        contracts: MultiProof,
    },
    Reply(u64, Result<Reply, RemoteError>),
    /// It follows the [`Self::Applied`] of its height.
    Rows(ProvenRows),
}

/// The watched queries that the blocks after `parent_height` can have changed, up to `height`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProvenRows {
    pub height: u64,
    /// It is 0 if the queries are new to the follower.
    pub parent_height: u64,
    pub notices: Vec<(u64, RowNotice)>,
    /// Of the state after `height`. The gateway requests what it lacks.
    pub proof: MultiProof,
    /// Whether every query has now had its notice up to `height`.
    pub is_last: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum RowNotice {
    /// Only these state keys were written.
    Keys(Vec<Vec<u8>>),
    /// The rows and the table's definition must be read again.
    Reread,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FollowerStatus {
    pub name: String,
    pub chain_id: Hash,
    pub incarnation: u32,
    /// It exceeds `incarnation` if a recovery has abandoned the follower's blocks.
    pub highest_incarnation: u32,
    pub phase: SyncPhase,
    pub is_draining: bool,
    pub is_connected: bool,
    pub max_delay_ms: Option<u64>,
    /// The oldest stored block.
    pub first_height: u64,
    /// The latest delivered block, if it has changed.
    pub tip: Option<(Arc<SignedHeader>, Finality)>,
}

/// Proves that a header is final.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Finality {
    /// The headers from its child to the block of `certificate`.
    pub descendants: Vec<Arc<SignedHeader>>,
    pub certificate: Certificate,
}

/// Some entries of a final block.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProvenBlock {
    /// It has only the entries of `proof`.
    pub block: Block,
    pub finality: Finality,
    pub proof: ReceiptProof,
    /// Of the whole block, and not proven.
    pub charged_us: u64,
    /// Of the whole block, and not proven.
    pub has_system_call: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Admissions(Vec<Admission>),
    /// A finding for each id, and the entries of those that are [`Finding::Final`].
    Findings(Vec<Finding>, Vec<ProvenBlock>),
    NextHeight(u64),
    Ancestry {
        lineage: Option<Arc<SignedLineage>>,
        /// The last header of each finished epoch.
        boundaries: Vec<(SignedHeader, Certificate)>,
    },
    /// The first height that was not skipped, and its block if it was searched.
    Block(u64, Option<Box<ProvenBlock>>),
    Header(Option<(Arc<SignedHeader>, Finality)>),
    /// `None` if the follower no longer has the state.
    State(Option<MultiProof>),
    Response(ForwardedResponse),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Admission {
    Pending,
    /// The transaction may be final or expired.
    Unknown,
    Refused(RemoteError),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    /// A later block has the transaction, if any does.
    Undecided {
        is_pending: bool,
    },
    Final,
    /// No block up to `height` has it, and no later one can.
    Expired {
        height: u64,
    },
    Failed(RemoteError),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ForwardedResponse {
    pub status: u16,
    pub is_json: bool,
    pub retry_after_seconds: Option<u64>,
    pub body: Vec<u8>,
    /// The height and the slot of the head that was read.
    pub head: Option<(u64, u64)>,
}

/// An error of the API, with its body in JSON.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RemoteError {
    status: u16,
    body: Vec<u8>,
}

impl From<ApiError> for RemoteError {
    fn from(error: ApiError) -> Self {
        let mut body = Vec::new();
        crate::payload::append_json(&mut body, &error.body);
        let status = error.status.as_u16();
        Self { status, body }
    }
}

impl From<RemoteError> for ApiError {
    fn from(error: RemoteError) -> Self {
        let status = StatusCode::from_u16(error.status).ok();
        let status = status.filter(|status| status.is_client_error() || status.is_server_error());
        match status.zip(serde_json::from_slice(&error.body).ok()) {
            Some((status, body)) => Self { status, body },
            None => Self::upstream_unavailable("a follower sent a malformed error"),
        }
    }
}
