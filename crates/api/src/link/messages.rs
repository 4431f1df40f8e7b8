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
use meterchain_models::ErrorBody;
use meterchain_state::{MultiProof, StateRead};
use meterchain_storage::{ProvenIds, SignedLineage};
use meterchain_types::{
    Block, Certificate, EntryTotals, Hash, MAX_BLOCK_BYTES, Name, ReceiptProof, SignedHeader,
    SignedTransaction, TransactionId, read_bounded_vec, state_key,
};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::error::ApiError;
pub use crate::feeds::submission::MinHeights;
use crate::health::SyncPhase;
pub use crate::queries::postings::FilterField;
pub use crate::rows::{RowQuery, RowsRefusal};

/// The number is the version of the messages.
pub const LINK_PATH: &str = "/link/1";
/// The query of a gateway that accepts [`Admission::Stored`], [`Finding::Deferred`], [`Finding::Unstored`]
/// and scans that end at [`MAX_SCAN_BYTES`]. A gateway of release 0.5.0 lacks it, and a follower of that release ignores it.
pub const LINK_QUERY: &str = "revision=2";

/// A message can hold a whole block with its proof.
pub const MAX_MESSAGE_BYTES: usize = 2 * MAX_BLOCK_BYTES as usize;
/// A follower proves a scan only until its values before the last one exceed this size.
pub const MAX_SCAN_BYTES: usize = 256 << 10;
/// Exceeds the transactions or ids of any request.
const MAX_RESULT_COUNT: usize = 1 << 16;
const MAX_ERROR_BYTES: usize = 16 << 10;
const MAX_NAME_BYTES: usize = 1 << 10;

/// How long a gateway waits for a follower. It covers a failover and the repeated request.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// A follower abandons a [`Request::LookUp`] after this long, before its gateway does.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the limits of both ends.
pub fn create_socket_config() -> WebSocketConfig {
    let max_bytes = Some(MAX_MESSAGE_BYTES);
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

/// Returns the read of the operator's account, whose keys sign recoveries.
pub fn create_operator_read() -> StateRead {
    StateRead::Key(state_key::account(&Name::OPERATOR).to_vec())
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
    /// Proves ids without their entries. Only a follower that has sent [`Finding::Unstored`] knows it.
    ProveIds(Vec<TransactionId>),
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
        /// The proof of [`create_contracts_read`] and of [`create_operator_read`], which a follower
        /// of release 0.5.0 omits.
        contracts: MultiProof,
    },
    Reply(u64, Result<Reply, RemoteError>),
    /// It follows the [`Self::Applied`] of its height.
    Rows(ProvenRows),
}

impl FollowerMessage {
    /// Decodes a follower's `bytes`, and checks each value that needs no other message or proof.
    pub fn decode_checked(bytes: &[u8]) -> Result<Self, &'static str> {
        let message = meterchain_types::decode(bytes).map_err(|_| "it does not decode")?;
        match &message {
            Self::Status(status) if status.name.len() > MAX_NAME_BYTES => {
                Err("its name is too long")
            }
            Self::Rows(rows) if rows.parent_height >= rows.height => {
                Err("its rows do not follow their parent_height")
            }
            // Any other status would be an interim response or a change of protocol.
            Self::Reply(_, Ok(Reply::Response(response)))
                if !(200..600).contains(&response.status) =>
            {
                Err("its response has an invalid status")
            }
            _ => Ok(message),
        }
    }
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
    pub totals: EntryTotals,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Admissions(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, MAX_RESULT_COUNT>")] Vec<Admission>,
    ),
    /// A finding for each id, and the entries of those that are [`Finding::Final`].
    Findings(
        #[borsh(deserialize_with = "read_bounded_vec::<_, _, MAX_RESULT_COUNT>")] Vec<Finding>,
        Vec<ProvenBlock>,
    ),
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
    /// Each has a requested id. Unless there is none, the gateway asks again for the other ids.
    Ids(Vec<ProvenIds>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Admission {
    /// The follower has a copy with this id, which need not be the submitted one.
    Pending,
    /// The transaction may be final or expired.
    Unknown,
    Refused(RemoteError),
    /// The follower keeps these copies under this id, or if there are none, exactly the submitted one.
    Stored(#[borsh(deserialize_with = "read_bounded_vec::<_, _, 2>")] Vec<SignedTransaction>),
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
    /// The reply has no room for its entry, so the gateway must ask again.
    Deferred,
    /// It is final, and the error says why the follower cannot read its entry.
    Unstored(RemoteError),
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

impl RemoteError {
    fn parse_body(&self) -> Option<ErrorBody> {
        let bytes = Some(&self.body).filter(|bytes| bytes.len() <= MAX_ERROR_BYTES)?;
        let body: ErrorBody = serde_json::from_slice(bytes).ok()?;
        body.details.is_object().then_some(body)
    }

    /// Returns the refusal of a transaction, which is the follower's word.
    pub fn to_refusal(&self) -> ApiError {
        let create_error = |body| ApiError {
            status: StatusCode::BAD_REQUEST,
            body: Box::new(body),
        };
        self.parse_body()
            .map_or_else(report_malformed_error, create_error)
    }

    /// Returns why the follower has not answered a request. Nothing proves an error, so only those
    /// pass that claim nothing about the chain.
    pub fn to_failure(&self) -> ApiError {
        let Some(body) = self.parse_body() else {
            return report_malformed_error();
        };
        match FAILURE_CODES
            .into_iter()
            .find(|(code, _)| body.code == *code)
        {
            Some((code, status)) => {
                let mut error =
                    ApiError::new(status, code, body.message).with_details(body.details);
                error.body.retryable = status != StatusCode::GONE;
                error
            }
            None => ApiError::upstream_unavailable("the follower has not answered the request"),
        }
    }
}

/// The errors with which a node says that it cannot answer.
const FAILURE_CODES: [(&str, StatusCode); 6] = [
    ("archive_unavailable", StatusCode::SERVICE_UNAVAILABLE),
    ("history_unavailable", StatusCode::GONE),
    ("internal_error", StatusCode::INTERNAL_SERVER_ERROR),
    ("not_ready", StatusCode::SERVICE_UNAVAILABLE),
    ("overloaded", StatusCode::SERVICE_UNAVAILABLE),
    ("rate_limited", StatusCode::TOO_MANY_REQUESTS),
];

fn report_malformed_error() -> ApiError {
    ApiError::upstream_unavailable("a follower sent a malformed error")
}
