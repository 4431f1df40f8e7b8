//! Converts the API's receipts to rows of receipts and events, for files and for SQL tables.

mod columns;
mod completion;
mod conversion;
mod filter;

pub use columns::{ColumnType, Row, Subject, iter_calls, replace_null_escapes};
pub use conversion::{CompleteReceipt, OriginPolicy, ReceiptConverter, convert_receipts};
pub use filter::RowFilter;
