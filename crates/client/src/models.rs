//! The API's response bodies, which the node defines.

pub use meterchain_models::{
    AccountInfo, AccountTotals, ActionTotal, BlockHeader as HeaderSummary,
    BriefReceipt as ReceiptSummary, ChainInfo, ContractInfo, CpuUsage, Deployment,
    ErrorBody as ApiError, HeaderPage, NodeStatus, RoleInfo, Simulation, TransactionStatus,
};

/// The status of one submitted transaction, with a receipt of type `R`.
pub type TransactionResult<R = serde_json::Value> = meterchain_models::TransactionResult<R>;
