//! Scans that visit the keys that existed when they began, whatever is written meanwhile.
//!
//! The host only finds the next key in the present state. So each open scan notes whether a key in
//! its remaining range existed, before the first write of that key.

use alloc::rc::Rc;
use alloc::vec::Vec;
use core::cell::{Cell, RefCell};

use crate::store::{CallLocal, find_key, has_row};

/// Lets the compiler remove all of this module from a contract without scans.
static HAS_SCANNED: CallLocal<Cell<bool>> = CallLocal::new(Cell::new(false));
static OPEN_SCANS: CallLocal<RefCell<Vec<Rc<RefCell<Range>>>>> =
    CallLocal::new(RefCell::new(Vec::new()));

/// What remains of a scan.
#[derive(Default)]
struct Range {
    prefix: Vec<u8>,
    /// The remaining keys lie strictly between these.
    lower_bound: Option<Vec<u8>>,
    upper_bound: Option<Vec<u8>>,
    /// The written keys that existed when the scan began, and those that did not. Both are sorted
    /// lists, whose code is a fraction of a tree's.
    original_keys: Vec<Vec<u8>>,
    new_keys: Vec<Vec<u8>>,
}

impl Range {
    fn contains(&self, key: &[u8]) -> bool {
        key.starts_with(&self.prefix)
            && self.lower_bound.as_deref().is_none_or(|bound| key > bound)
            && self.upper_bound.as_deref().is_none_or(|bound| key < bound)
    }

    /// Returns the first remaining key that is stored or original, or with `IS_REVERSE` the last.
    fn find_candidate<const IS_REVERSE: bool>(&self) -> Option<Vec<u8>> {
        let bound = match IS_REVERSE {
            true => self.upper_bound.as_deref(),
            false => self.lower_bound.as_deref(),
        };
        let stored = find_key::<IS_REVERSE>(&self.prefix, bound);
        let keys = &self.original_keys;
        let original = match (bound, IS_REVERSE) {
            (Some(bound), true) => keys[..keys.partition_point(|key| **key < *bound)].last(),
            (Some(bound), false) => keys.get(keys.partition_point(|key| **key <= *bound)),
            (None, true) => keys.last(),
            (None, false) => keys.first(),
        };
        let key = match (stored, original.cloned()) {
            (Some(stored), Some(original)) if IS_REVERSE => stored.max(original),
            (Some(stored), Some(original)) => stored.min(original),
            (stored, original) => stored.or(original)?,
        };
        self.contains(&key).then_some(key)
    }
}

/// Must precede each write of `key`.
#[inline]
pub(crate) fn notify_open_scans(key: &[u8]) {
    if HAS_SCANNED.get().get() {
        record_original_state(key);
    }
}

#[inline(never)]
fn record_original_state(key: &[u8]) {
    for range in OPEN_SCANS.get().borrow().iter() {
        let range = &mut *range.borrow_mut();
        if range.contains(key)
            && let Err(original_position) = search_keys(&range.original_keys, key)
            && let Err(new_position) = search_keys(&range.new_keys, key)
        {
            match has_row(key) {
                true => range.original_keys.insert(original_position, key.to_vec()),
                false => range.new_keys.insert(new_position, key.to_vec()),
            }
        }
    }
}

fn search_keys(keys: &[Vec<u8>], key: &[u8]) -> Result<usize, usize> {
    keys.binary_search_by(|other| other[..].cmp(key))
}

/// The stored keys that had a prefix when the scan was created.
pub(crate) struct KeyScan(Rc<RefCell<Range>>);

impl KeyScan {
    pub fn new(prefix: Vec<u8>) -> Self {
        let range = Rc::new(RefCell::new(Range {
            prefix,
            ..Range::default()
        }));
        HAS_SCANNED.get().set(true);
        OPEN_SCANS.get().borrow_mut().push(range.clone());
        Self(range)
    }

    /// Skips the keys up to and including `key`.
    pub fn start_after(&mut self, key: Vec<u8>) {
        let bound = &mut self.0.borrow_mut().lower_bound;
        *bound = bound.take().max(Some(key));
    }

    /// Skips the keys from `key` on.
    pub fn end_before(&mut self, key: Vec<u8>) {
        let bound = &mut self.0.borrow_mut().upper_bound;
        *bound = bound.take().into_iter().chain([key]).min();
    }

    fn take_key<const IS_REVERSE: bool>(&mut self) -> Option<Vec<u8>> {
        let range = &mut *self.0.borrow_mut();
        loop {
            let key = range.find_candidate::<IS_REVERSE>()?;
            match IS_REVERSE {
                true => range.upper_bound = Some(key.clone()),
                false => range.lower_bound = Some(key.clone()),
            }
            if search_keys(&range.new_keys, &key).is_err() {
                return Some(key);
            }
        }
    }
}

impl Drop for KeyScan {
    fn drop(&mut self) {
        (OPEN_SCANS.get().borrow_mut()).retain(|range| !Rc::ptr_eq(range, &self.0));
    }
}

impl Iterator for KeyScan {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        self.take_key::<false>()
    }
}

impl DoubleEndedIterator for KeyScan {
    fn next_back(&mut self) -> Option<Vec<u8>> {
        self.take_key::<true>()
    }
}
