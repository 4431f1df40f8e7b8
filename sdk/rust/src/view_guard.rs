//! Keeps a `#[view]` function free of effects, and an index's function free of inputs too.

use core::sync::atomic::{AtomicBool, Ordering};

use crate::{SdkError, abort};

/// Each call starts with fresh memory. In a contract without views, the compiler removes the checks.
static IS_VIEW: AtomicBool = AtomicBool::new(false);
static IS_INDEX_FUNCTION: AtomicBool = AtomicBool::new(false);

/// Marks the running function as a view.
#[inline]
pub fn enter_view() {
    IS_VIEW.store(true, Ordering::Relaxed);
}

/// Runs an index's function. Its result must stay the same for as long as its row does.
#[inline]
pub(crate) fn run_index_function<R>(function: impl FnOnce() -> R) -> R {
    IS_INDEX_FUNCTION.store(true, Ordering::Relaxed);
    let result = function();
    IS_INDEX_FUNCTION.store(false, Ordering::Relaxed);
    result
}

/// Aborts within an index's function.
#[inline]
pub(crate) fn refuse_in_index_function() {
    if IS_INDEX_FUNCTION.load(Ordering::Relaxed) {
        abort(SdkError::ImpureIndexFunction);
    }
}

/// Panics if the running function is a view, and aborts within an index's function.
#[inline]
pub(crate) fn refuse_in_view(operation: &'static str) {
    refuse_in_index_function();
    assert!(
        !IS_VIEW.load(Ordering::Relaxed),
        "a view cannot {operation}"
    );
}
