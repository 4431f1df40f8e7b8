//! The transactions that this node has accepted and that are not final yet.
//!
//! [`Admission`] is the only way in and a final block is the only way out, so a fork switch cannot
//! create or release a pending bill. Nothing here affects the validity of a block.

mod admission;
mod cost;
mod cost_history;
mod cpu_budget;
mod entries;
mod fair_queue;
mod mempool;
mod misfits;
mod pending_bills;
mod scheduler;
mod selection;
mod throttle;

pub use admission::{Admission, AdmissionConfig};
pub use cost::Lane;
pub use entries::{MempoolConfig, MempoolStatus};
pub use mempool::{AdmissionResult, Mempool, Origin};
pub use scheduler::{Batch, BlockRoom, Candidate, Scheduler};
pub use selection::{Cursor, SelectionLimit};
