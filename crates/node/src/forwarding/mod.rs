//! Moves pending transactions to the leader.
//!
//! A follower sends its transactions to a producer. That sends each to the first leader that it can
//! reach in time, and to a later one if that leader's block lacks it. A leader holds forwarded
//! transactions for its own round only, outside its mempool.

mod assignments;
mod censorship;
mod follower;
mod forwarder;
mod inbox;
mod offers;
mod producer;
mod route;
mod source;

pub(crate) use forwarder::Forwarder;
pub(crate) use inbox::Inbox;
pub(crate) use source::TransactionSource;

/// The maximum number of transactions in one message.
const BATCH_TRANSACTION_COUNT: usize = 256;
/// A message ends with the transaction that reaches this size.
const MAX_BATCH_BYTES: usize = 64 << 10;
/// The first protocol version on which no producer runs 0.4.0, which needs `Credit` messages and
/// cannot decode `Overdue` ones.
const OVERDUE_MESSAGE_VERSION: u32 = 5;
/// The same for 0.5.0, which cannot decode `OverdueSince`. Before it, all first slots count as 0.
const FIRST_SLOT_MESSAGE_VERSION: u32 = 6;
