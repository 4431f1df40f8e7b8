//! The contract's rows as bytes. Every write passes the open updates and scans of its row.

use alloc::vec::Vec;
use core::cell::Cell;
use core::ptr;

use crate::scan::notify_open_scans;
use crate::view_guard::{refuse_in_index_function, refuse_in_view};
use crate::{Data, SdkError, abort, host};

/// A variable of the running call, each of which starts with fresh memory.
pub(crate) struct CallLocal<T>(T);

// SAFETY: a contract has only one thread, and `get` gives no other program access.
unsafe impl<T> Sync for CallLocal<T> {}

impl<T> CallLocal<T> {
    pub const fn new(value: T) -> Self {
        Self(value)
    }

    #[inline]
    pub fn get(&self) -> &T {
        if cfg!(not(target_arch = "wasm32")) {
            panic!("tables work only inside a contract; call the action through `TestChain`");
        }
        &self.0
    }
}

/// A row whose `update` closure is running. The updates form a list on the stack.
struct OpenUpdate<'a> {
    row_key: &'a [u8],
    outer: *const OpenUpdate<'static>,
}

static INNERMOST_UPDATE: CallLocal<Cell<*const OpenUpdate<'static>>> =
    CallLocal::new(Cell::new(ptr::null()));

/// Runs `modify`, within which a write of `row_key` aborts.
#[inline]
pub(crate) fn lock_row<R>(row_key: &[u8], modify: impl FnOnce() -> R) -> R {
    let innermost = INNERMOST_UPDATE.get();
    let update = OpenUpdate {
        row_key,
        outer: innermost.get(),
    };
    innermost.set(ptr::from_ref(&update).cast());
    let result = modify();
    innermost.set(update.outer);
    result
}

/// Aborts within [`lock_row`] for `row_key`.
#[inline]
pub(crate) fn refuse_locked_row(row_key: &[u8]) {
    let mut next = INNERMOST_UPDATE.get().get();
    // SAFETY: `lock_row` unlinks each update before its frame ends, and a contract never unwinds.
    while let Some(update) = unsafe { next.as_ref() } {
        if update.row_key == row_key {
            abort(SdkError::RowInUse);
        }
        next = update.outer;
    }
}

#[inline]
fn prepare_write(row_key: &[u8], operation: &'static str) {
    refuse_in_view(operation);
    refuse_locked_row(row_key);
    notify_open_scans(row_key);
}

/// Passes the row's value to `consume`, if the row exists.
#[inline]
pub(crate) fn read_bytes<T>(row_key: &[u8], consume: impl FnOnce(&[u8]) -> T) -> Option<T> {
    refuse_in_index_function();
    // SAFETY: the key is a live slice, and `get_row` follows the `output, capacity` convention.
    unsafe {
        host::read_result(
            |output, capacity| host::get_row(row_key.as_ptr(), row_key.len(), output, capacity),
            consume,
        )
    }
}

pub(crate) fn has_row(row_key: &[u8]) -> bool {
    read_bytes(row_key, |_| ()).is_some()
}

pub(crate) fn read_value<V: Data>(row_key: &[u8]) -> Option<V> {
    let value = read_bytes(row_key, V::from_row_bytes)?;
    Some(value.unwrap_or_else(|| abort(SdkError::InvalidRow)))
}

#[inline]
pub(crate) fn write_bytes(row_key: &[u8], bytes: &[u8]) {
    prepare_write(row_key, "write a row");
    // SAFETY: both ranges are live slices.
    unsafe { host::set_row(row_key.as_ptr(), row_key.len(), bytes.as_ptr(), bytes.len()) }
}

pub(crate) fn write_value(row_key: &[u8], value: &impl Data) {
    write_bytes(row_key, &value.to_bytes());
}

#[inline]
pub(crate) fn remove_row(row_key: &[u8]) {
    prepare_write(row_key, "remove a row");
    // SAFETY: the range is a live slice.
    unsafe { host::remove_row(row_key.as_ptr(), row_key.len()) }
}

/// Returns the first key with `prefix` after `bound`, or with `IS_REVERSE` the last before it.
pub(crate) fn find_key<const IS_REVERSE: bool>(
    prefix: &[u8],
    bound: Option<&[u8]>,
) -> Option<Vec<u8>> {
    refuse_in_index_function();
    let (cursor, cursor_len) = match bound {
        Some(key) => (key.as_ptr(), key.len().cast_signed()),
        None => (ptr::null(), -1),
    };
    let (prefix, prefix_len) = (prefix.as_ptr(), prefix.len());
    // SAFETY: the ranges are live slices, and both functions follow the `output, capacity`
    // convention.
    unsafe {
        host::read_result(
            |output, capacity| {
                if IS_REVERSE {
                    host::get_previous_key(prefix, prefix_len, cursor, cursor_len, output, capacity)
                } else {
                    host::get_next_key(prefix, prefix_len, cursor, cursor_len, output, capacity)
                }
            },
            <[u8]>::to_vec,
        )
    }
}
