//! The bounds on what clients can take from the node, and how clients share what is within them.

mod account_shares;
mod connection;
mod connection_table;
mod fair_pool;
mod fair_queue;
mod load_shedder;
mod rate_limiter;
mod refusal_budget;
mod socket_index;
mod wake_moderator;

pub use connection::{Connection, Lease, Peer, Resource};
pub use connection_table::ConnectionTable;
pub use fair_pool::FairPool;
pub use fair_queue::Flow;
pub use load_shedder::{LoadShedder, MAX_QUEUE_DELAY, Work};
pub use rate_limiter::ClientRateLimiter;
pub use refusal_budget::RefusalBudget;
pub use wake_moderator::WakeModerator;
