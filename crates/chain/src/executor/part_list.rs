//! A list that one thread extends while others read it.

use std::ops::Index;
use std::sync::OnceLock;

/// The committing thread plans this many transactions at a time.
pub(super) const PART_LENGTH: usize = 128;

/// Each part but the last has [`PART_LENGTH`] items.
pub(super) struct PartList<T>(Box<[OnceLock<Box<[T]>>]>);

impl<T> PartList<T> {
    pub fn new(capacity: usize) -> Self {
        let parts = (0..capacity.div_ceil(PART_LENGTH)).map(|_| OnceLock::new());
        Self(parts.collect())
    }

    /// Adds the part that starts at `first_index`.
    pub fn set_part(&self, first_index: usize, items: Box<[T]>) {
        let is_new = self.0[first_index / PART_LENGTH].set(items).is_ok();
        assert!(is_new, "the part at {first_index} is set twice");
    }

    pub fn get(&self, index: usize) -> Option<&T> {
        (self.0.get(index / PART_LENGTH)?.get()?).get(index % PART_LENGTH)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map_while(OnceLock::get).flatten()
    }
}

impl<T> Index<usize> for PartList<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        (self.get(index)).expect("a part is set before any of its indexes is shared")
    }
}
