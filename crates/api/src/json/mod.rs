//! Renders receipts and blocks straight to JSON text.

mod block;
mod receipt;
mod writer;

pub use block::{TransactionFilter, write_block, write_header};
pub use receipt::{ReceiptDetail, ReceiptWriter};
pub use writer::{JsonObject, JsonText};
