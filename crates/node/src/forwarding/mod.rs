//! Moves pending transactions to the leader.
//!
//! The node that admitted a transaction offers it to each leader in turn until it is on the
//! branch. A leader holds forwarded transactions for its own round only, outside its mempool.

mod censorship;
mod inbox;
mod lookahead;
mod offers;
mod sender;
mod source;

pub(crate) use inbox::Inbox;
pub(crate) use sender::Forwarder;
pub(crate) use source::TransactionSource;

/// How many transactions of its backlog a producer may forward in a round before the leader grants more.
const INITIAL_CREDIT: u64 = 512;
/// The maximum number of transactions in one message.
const BATCH_TRANSACTION_COUNT: usize = 256;
