//! Lets all subscriptions that need the same stored block share one read of it.
//!
//! After an outage, thousands of feeds resume within a few hundred heights, which no cache holds.

use std::sync::{Arc, Weak};

use ahash::HashMap;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::error::ApiResult;
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::postings::FilterField;

/// If the subscription that runs a load ends, the next one that waits for it runs it.
type Load = OnceCell<ApiResult<Arc<IndexedBlock>>>;
type LoadKey = (u64, Option<FilterField>);

#[derive(Default)]
pub struct BlockLoader(Mutex<HashMap<LoadKey, Weak<Load>>>);

impl BlockLoader {
    /// Returns the block at `height`, indexed by `field`, from `load` or from a concurrent call's.
    pub async fn share_load<F: Future<Output = ApiResult<Arc<IndexedBlock>>>>(
        &self,
        height: u64,
        field: Option<FilterField>,
        load: impl FnOnce() -> F,
    ) -> ApiResult<Arc<IndexedBlock>> {
        self.join_load((height, field))
            .get_or_init(load)
            .await
            .clone()
    }

    fn join_load(&self, key: LoadKey) -> Arc<Load> {
        let mut loads = self.0.lock();
        if let Some(load) = loads.get(&key).and_then(Weak::upgrade) {
            return load;
        }
        if loads.len() == loads.capacity() {
            loads.retain(|_, load| load.strong_count() > 0);
        }
        let load = Arc::default();
        loads.insert(key, Arc::downgrade(&load));
        load
    }
}
