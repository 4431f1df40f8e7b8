//! A client for the HTTP API. [`NodeClient`] talks to one node, and [`Client`] fails over between several.

mod backoff;
mod calls;
mod client;
mod consistency;
mod error;
mod keys;
mod models;
mod node_client;
mod node_url;
mod prefetch;
mod row_watch;
mod scheduled_calls;
mod socket;
mod submission;
mod tickets;

pub use backoff::Backoff;
pub use client::{ATTEMPTS_PER_URL, Client, DEFAULT_LIFETIME_SLOTS};
pub use consistency::select_transaction_incarnation;
pub use error::ClientError;
pub use meterchain_models::{
    CallInfo, CallReceipt, OwedCall, PendingTicket, ScheduledCall, ScheduledCallPage,
};
pub use meterchain_models::{RowUpdate, SubscribeRowsRequest};
pub use models::{
    AccountInfo, AccountTotals, ActionTotal, ApiError, ChainInfo, ContractInfo, CpuUsage,
    Deployment, HeaderPage, HeaderSummary, NodeStatus, ReceiptSummary, RoleInfo, Simulation,
    TransactionResult, TransactionStatus,
};
pub use node_client::{MAX_BATCH_SIZE, NodeClient, Protocol, encode_transaction};
pub use prefetch::{PrefetchPermit, Prefetcher};
pub use row_watch::RowWatch;
pub use socket::Socket;
pub use tickets::list_ticket_ids;
