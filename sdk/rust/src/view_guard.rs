//! Keeps a `#[view]` function free of effects.

use core::sync::atomic::{AtomicBool, Ordering};

/// Each call starts with fresh memory. In a contract without views, the compiler removes the checks.
static IS_VIEW: AtomicBool = AtomicBool::new(false);

/// Marks the running function as a view.
#[inline]
pub fn enter_view() {
    IS_VIEW.store(true, Ordering::Relaxed);
}

/// Panics if the running function is a view.
#[inline]
pub(crate) fn refuse_in_view(operation: &'static str) {
    assert!(
        !IS_VIEW.load(Ordering::Relaxed),
        "a view cannot {operation}"
    );
}
