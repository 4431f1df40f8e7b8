//! Keeps a chain's rows, events and receipts in PostgreSQL or SQLite.
//!
//! Three stages run side by side: `download` encodes each block's rows, `planner` joins the waiting
//! blocks into one transaction, and `session` commits it with the cursor. After any failure, a new
//! session continues from what the database holds. `docs/operations/mirror.md` describes the tables.

mod catalog;
mod cells;
mod cursor;
mod database;
mod download;
mod encoder;
mod planner;
mod schema;
mod session;
mod source;

pub use database::DatabaseUrl;
pub use session::{MirrorOptions, run_mirror};
