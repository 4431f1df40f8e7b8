//! What one transaction needs from, and adds to, the records that many senders change: a contract's
//! storage usage and a sponsor's window.
//!
//! A recorded read of either would make each transaction depend on the previous one. A run therefore
//! records only the verdicts that it derived from them, and its additions. The committing thread
//! repeats both on the exact values.

use meterchain_metering::window::compute_usage;
use meterchain_types::{ErrorCode, UsageWindow};
use smallvec::SmallVec;

use crate::versioned_map::KeyId;

/// Compares a contract's storage usage, after `delta`, with its quota.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct QuotaCheck {
    pub usage_id: KeyId,
    pub delta: i64,
    /// `None` if the contract has no account.
    pub quota_bytes: Option<u64>,
}

impl QuotaCheck {
    pub fn evaluate(&self, usage_bytes: u64) -> Result<(), ErrorCode> {
        match usage_bytes.checked_add_signed(self.delta) {
            None => Err(ErrorCode::ArithmeticOverflow),
            total_bytes if total_bytes > self.quota_bytes => Err(ErrorCode::QuotaExceeded),
            Some(_) => Ok(()),
        }
    }
}

/// Compares a transaction's `max_cpu_us` with what its sponsor has left.
#[derive(Clone, Copy)]
pub(crate) struct AllowanceCheck {
    pub account_id: KeyId,
    pub max_cpu_us: u64,
}

impl AllowanceCheck {
    /// Returns whether `window` covers the transaction, or `None` if it overflows.
    pub fn evaluate(&self, window: &UsageWindow, slot: u64) -> Option<bool> {
        Some(compute_usage(window, slot).ok()?.available_us >= self.max_cpu_us)
    }
}

/// A sponsor's part in a receipt, whose `scaled_usage` is that of its window after the charge.
#[derive(Clone, Copy)]
pub(crate) struct SponsorCharge {
    pub account_id: KeyId,
    /// `None` for a rejection.
    pub charged_us: Option<u64>,
}

#[derive(Default)]
pub(crate) struct SharedSums {
    pub quota_checks: SmallVec<[(QuotaCheck, Result<(), ErrorCode>); 1]>,
    pub allowance_check: Option<(AllowanceCheck, Option<bool>)>,
    /// The key of a storage usage, and the change that one of `quota_checks` has accepted.
    pub storage_deltas: SmallVec<[(KeyId, i64); 1]>,
    pub sponsor_charge: Option<SponsorCharge>,
}
