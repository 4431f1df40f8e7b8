//! The 24-hour usage window. Time is always a block's slot, never a clock.

use meterchain_types::{ErrorCode, PRECISION, UsageWindow, WINDOW_SLOTS};

/// A window computation left the range of its type, or `slot` precedes `last_charged_slot`.
///
/// No window that a valid chain stores can cause it: usage is at most `u64::MAX × PRECISION`,
/// and its product with `WINDOW_SLOTS` has 92 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("arithmetic overflow in the usage window")]
pub struct WindowOverflow;

impl From<WindowOverflow> for ErrorCode {
    fn from(_: WindowOverflow) -> Self {
        Self::ArithmeticOverflow
    }
}

/// An account's usage as of one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    /// The decayed usage, rounded up.
    pub used_us: u64,
    /// The allowance minus `used_us`, or 0 if that is negative.
    pub available_us: u64,
}

fn compute_decayed_usage(window: &UsageWindow, slot: u64) -> Option<u128> {
    let elapsed_slots = slot.checked_sub(window.last_charged_slot)?;
    let remaining_slots = WINDOW_SLOTS.saturating_sub(elapsed_slots);
    let product = window.scaled_usage.checked_mul(remaining_slots.into())?;
    product.checked_div(WINDOW_SLOTS.into())
}

/// Returns the usage of `window` at `slot`.
pub fn compute_usage(window: &UsageWindow, slot: u64) -> Result<Usage, WindowOverflow> {
    let decayed = compute_decayed_usage(window, slot).ok_or(WindowOverflow)?;
    let used_us = u64::try_from(decayed.div_ceil(PRECISION.into())).map_err(|_| WindowOverflow)?;
    Ok(Usage {
        used_us,
        available_us: window.allowance_us.saturating_sub(used_us),
    })
}

/// Returns `window` after a charge of `bill_us` at `slot`. Only a charge stores decay.
pub fn add_charge(
    window: &UsageWindow,
    slot: u64,
    bill_us: u64,
) -> Result<UsageWindow, WindowOverflow> {
    let scaled_usage = u128::from(bill_us)
        .checked_mul(PRECISION.into())
        .and_then(|scaled_bill| compute_decayed_usage(window, slot)?.checked_add(scaled_bill))
        .ok_or(WindowOverflow)?;
    Ok(UsageWindow {
        scaled_usage,
        last_charged_slot: slot,
        ..*window
    })
}

/// Returns the first slot, from `slot` on, at which an idle account has `required_us` available.
/// Returns `None` if `required_us` exceeds the allowance.
pub fn find_retry_slot(
    window: &UsageWindow,
    slot: u64,
    required_us: u64,
) -> Result<Option<u64>, WindowOverflow> {
    if required_us > window.allowance_us {
        return Ok(None);
    }
    let (mut low, mut high) = (slot, slot.checked_add(WINDOW_SLOTS).ok_or(WindowOverflow)?);
    while low < high {
        let middle = low.midpoint(high);
        if compute_usage(window, middle)?.available_us >= required_us {
            high = middle;
        } else {
            low = middle.checked_add(1).ok_or(WindowOverflow)?;
        }
    }
    Ok(Some(low))
}
