//! Keeps the packs that were read last open.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

use super::error::Result;
use super::pack::Pack;

/// More than the packs of one transaction lifetime, which status requests search.
const CACHED_PACK_COUNT: usize = 8;

/// The most recently used packs.
#[derive(Default)]
pub(super) struct PackCache(Mutex<VecDeque<Arc<Pack>>>);

impl PackCache {
    /// Runs `read` on the pack of `height`. A pack that fails is opened again by the next call.
    pub fn read_pack<T>(
        &self,
        height: u64,
        open_pack: impl FnOnce() -> Result<Pack>,
        read: impl FnOnce(&Pack) -> Result<T>,
    ) -> Result<T> {
        let has_height = |pack: &Arc<Pack>| pack.header.heights.contains(&height);
        let cached = self.0.lock().iter().find(|pack| has_height(pack)).cloned();
        let pack = cached.map_or_else(|| open_pack().map(Arc::new), Ok)?;
        let result = match has_height(&pack) {
            true => read(&pack),
            false => Err((pack.file).report_corruption(0, format!("it lacks block {height}"))),
        };
        let mut packs = self.0.lock();
        packs.retain(|pack| !has_height(pack));
        if result.is_ok() {
            packs.truncate(CACHED_PACK_COUNT - 1);
            packs.iter().for_each(|other| other.release_large_block());
            packs.push_front(pack);
        }
        result
    }

    /// Closes the files, which releases the disk space of removed ones.
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}
