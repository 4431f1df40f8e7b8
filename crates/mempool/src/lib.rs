//! The transactions that this node has accepted and that are not final yet.
//!
//! [`Admission`] is the only way in and a final block is the only way out, so a fork switch cannot
//! create or release a pending bill. Nothing here affects the validity of a block.

mod action_fuels;
mod admission;
mod admission_control;
mod checks;
mod cpu_budget;
mod deployments;
mod entries;
mod mempool;
mod pending_bills;
mod pool;
mod revalidation;
mod selection;

pub use admission::{Admission, AdmissionConfig};
pub use checks::{AdmissionResult, Origin};
pub use entries::{MempoolConfig, MempoolStatus};
pub use mempool::Mempool;
pub use meterchain_leader::cost::Lane;
pub use selection::{Cursor, Selected, SelectionLimit};
