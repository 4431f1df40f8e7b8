//! The result of a scheduled call on a test chain.

use super::Receipt;
use super::protocol::ScheduledExecution;
use crate::Name;

/// One attempt of a scheduled call.
#[derive(Clone, Debug)]
pub struct ScheduledAttempt {
    /// The contract that scheduled it.
    pub contract: Name,
    /// The action.
    pub action: Name,
    /// The key under which it was scheduled.
    pub key: u64,
    /// The height of its block.
    pub height: u64,
    /// Its receipt, without the return value.
    pub receipt: Receipt<()>,
}

impl ScheduledAttempt {
    pub(super) fn from_execution(mut scheduled: ScheduledExecution) -> Self {
        scheduled.execution.return_value.clear();
        let receipt = Receipt::from_execution(
            scheduled.execution,
            scheduled.diagnostics,
            scheduled.bill,
            None,
        );
        for message in &receipt.logs {
            std::println!("{}: {message}", scheduled.id.action);
        }
        Self {
            contract: scheduled.id.contract,
            action: scheduled.id.action,
            key: scheduled.id.key,
            height: scheduled.height,
            receipt,
        }
    }

    pub(super) fn assert_executed(&self) {
        if let Some(cause) = (self.receipt.abort_name.as_ref()).or(self.receipt.error_code.as_ref())
        {
            let (action, key) = (self.action, self.key);
            panic!("the scheduled call of `{action}` under key {key} failed with {cause}");
        }
    }
}
