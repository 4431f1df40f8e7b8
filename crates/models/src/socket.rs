//! The text messages of `GET /v1/socket`. `docs/reference/websocket.md` describes the protocol.

use std::collections::BTreeMap;

use meterchain_types::{Hash, Name, TransactionId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Block, BlockReference, ErrorBody, ReceiptDetail, RowUpdate, SubscribeRowsRequest,
    TransactionResult, schema,
};

/// The path of the WebSocket endpoint.
pub const SOCKET_PATH: &str = "/v1/socket";

/// A text message from a client. A binary message is one signed transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum ClientMessage {
    /// Requests a `result` for each transaction, without submitting it.
    #[schema(title = "WatchMessage")]
    Watch {
        /// At most 1,000 transaction ids.
        #[schema(value_type = Vec<schema::Hash>)]
        ids: Vec<TransactionId>,
    },
    /// Starts a subscription.
    #[schema(title = "SubscribeMessage")]
    Subscribe(Box<SubscribeRequest>),
    /// Starts a subscription to rows.
    #[schema(title = "SubscribeRowsMessage")]
    SubscribeRows(Box<SubscribeRowsRequest>),
    /// Ends a subscription.
    #[schema(title = "UnsubscribeMessage")]
    Unsubscribe {
        /// The subscription's number.
        subscription: u32,
    },
    /// Requests a `status`.
    #[schema(title = "GetStatusMessage")]
    GetStatus {},
    /// Later submissions are not admitted or refused by a state below `height`. It has no reply.
    #[schema(title = "SetMinHeightMessage")]
    SetMinHeight {
        /// A final height that the client has seen elsewhere.
        height: u64,
    },
    /// Makes the connection's limits count for an account. The reply is `authenticated`.
    #[schema(title = "AuthenticateMessage")]
    Authenticate {
        /// The account.
        #[schema(value_type = schema::Name)]
        account: Name,
        /// The base64 of one authorization, as in a transaction, by any valid key of the account.
        authorization: String,
    },
    /// Requests a `response` of the HTTP API, within the limits of the connection's account.
    #[schema(title = "RequestMessage")]
    Request(SocketRequest),
}

/// Returns what a key signs to authenticate the socket that was sent `challenge`.
pub fn compute_authentication_message(chain_id: &Hash, challenge: &Hash, account: Name) -> Hash {
    Hash::of_value("meterchain/socket/v1", &(chain_id, challenge, account))
}

/// An HTTP request whose response is JSON.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SocketRequest {
    /// Any number, which the response repeats.
    pub request: u32,
    /// The path and the query, such as `/v1/accounts/ann?proof=true`.
    pub path: String,
    /// The JSON text that makes it a POST.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub body: Option<String>,
}

/// HTTP headers, by their lowercase names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ResponseHeaders(pub BTreeMap<String, String>);

/// The response to a `request`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SocketResponse {
    /// The request's number.
    pub request: u32,
    /// The HTTP status.
    pub status: u16,
    /// The headers.
    pub headers: ResponseHeaders,
    /// The JSON text.
    pub body: String,
}

/// The number, range and filter of a subscription. A receipt must match every filter that is set.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubscribeRequest {
    /// A number that no other open subscription of the connection has.
    pub subscription: u32,
    /// The first block. The default is the next final one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from_height: Option<u64>,
    /// Starts after this block, in place of `from_height`. If a recovery has abandoned it, the
    /// subscription ends with `branch_abandoned`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::BlockReference>)]
    pub after: Option<BlockReference>,
    /// The incarnation in which the client saw `after`, or the blocks before `from_height`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incarnation: Option<u32>,
    /// The subscription ends after this block.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to_height: Option<u64>,
    /// The transaction's sender.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Name>)]
    pub sender: Option<Name>,
    /// The called contract, or one that emitted an event. With `event` or `topic`, the emitting one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Name>)]
    pub contract: Option<Name>,
    /// The called action.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Name>)]
    pub action: Option<Name>,
    /// The name of an emitted event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<schema::Name>)]
    pub event: Option<Name>,
    /// The value of any topic field of that event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub topic: Option<String>,
    /// The form of the receipts. The default is `full`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipts: Option<ReceiptDetail>,
    /// Sends brief receipts with only their matching events, in place of `receipts`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub events: Option<EventSelection>,
    /// Omits the blocks that have no matching receipt. The default is false.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub skip_empty: Option<bool>,
}

/// The `events` parameter of a subscription.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventSelection {
    /// The events that match `contract`, `event` and `topic`.
    Matching,
}

/// A message from the node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum ServerMessage {
    /// The first message, the reply to `get_status`, and the heartbeat.
    #[schema(title = "StatusMessage")]
    Status(SocketStatus),
    /// A submitted or watched transaction is `final`, `expired` or `refused`.
    #[schema(title = "ResultMessage")]
    Result(TransactionResult),
    /// The reply to `subscribe` and `subscribe_rows`.
    #[schema(title = "SubscribedMessage")]
    Subscribed(SubscriptionPosition),
    /// One final block with the receipts that match a subscription.
    #[schema(title = "BlockMessage")]
    Block {
        /// The subscription's number.
        subscription: u32,
        /// The block.
        block: Box<Block>,
    },
    /// The rows of a subscription, or one final block's changes to them.
    #[schema(title = "RowsMessage")]
    Rows(RowUpdate),
    /// The rows of a subscription are unavailable until its next `rows`, which is a snapshot.
    #[schema(title = "RowsPausedMessage")]
    RowsPaused {
        /// The subscription's number.
        subscription: u32,
        /// The cause, which is `index_incomplete`.
        error: ErrorBody,
    },
    /// The last message of a subscription.
    #[schema(title = "UnsubscribedMessage")]
    Unsubscribed {
        /// The subscription's number, which is free again.
        subscription: u32,
        /// Absent after `to_height` and after `unsubscribe`.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(nullable = false)]
        error: Option<ErrorBody>,
    },
    /// The reply to `authenticate`. It is repeated with an `error` once the key is no longer valid.
    #[schema(title = "AuthenticatedMessage")]
    Authenticated {
        /// The account.
        #[schema(value_type = schema::Name)]
        account: Name,
        /// Why the connection is anonymous.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(nullable = false)]
        error: Option<ErrorBody>,
    },
    /// The reply to `request`.
    #[schema(title = "ResponseMessage")]
    Response(SocketResponse),
    /// The last message before the node closes the connection.
    #[schema(title = "ClosingMessage")]
    Closing {
        /// The cause. If it is `retryable`, connect to another node.
        error: ErrorBody,
    },
}

/// The node's chain and its progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SocketStatus {
    /// The id that signatures cover.
    #[schema(value_type = schema::Hash)]
    pub chain_id: Hash,
    /// What `authenticate` answers. Only the first message has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::Hash, required = false)]
    pub challenge: Option<Hash>,
    /// The number of the latest recovery on the node's branch, or 0.
    #[serde(default)]
    pub incarnation: u32,
    /// The version of the rules in force.
    pub protocol_version: u32,
    /// The height of the latest block that the node has applied.
    pub height: u64,
    /// The slot of the latest block whose receipts it has sent, which can be above `height`.
    pub slot: u64,
    /// The age of that block, by the node's boot clock.
    pub age_ms: u64,
    /// Whether the node is stale or lags. Without `allow_stale=true`, the socket then stays open
    /// only while its receipts and feeds are current.
    pub stale: bool,
    /// Whether a follower's parent, or a producer's peers, answer. A late block then means a
    /// missed slot rather than a partition.
    pub is_connected: bool,
    /// The position of each open subscription, except one to rows that awaits a snapshot.
    pub subscriptions: Vec<SubscriptionPosition>,
}

/// Where a subscription resumes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubscriptionPosition {
    /// The subscription's number.
    pub subscription: u32,
    /// Every earlier block of the subscription has been sent or skipped.
    pub next_height: u64,
    /// The block before `next_height`. It can be absent until a subscription that started with
    /// `from_height` has reached a block, and is always absent for rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = schema::BlockReference, required = false)]
    pub after: Option<BlockReference>,
}
