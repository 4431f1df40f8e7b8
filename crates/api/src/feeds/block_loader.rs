//! Lets all subscriptions that need the same stored block share one read of it.
//!
//! After an outage, thousands of feeds resume within a few hundred heights, which no cache holds.

use std::sync::{Arc, Weak};

use ahash::HashMap;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::caller::Caller;
use crate::context::Context;
use crate::error::ApiResult;
use crate::http::routes::load_block;
use crate::queries::indexed_block::IndexedBlock;
use crate::queries::postings::FilterField;

/// If the subscription that runs a load ends, the next one that waits for it runs it.
type Load = OnceCell<ApiResult<Arc<IndexedBlock>>>;
type LoadKey = (u64, Option<FilterField>);

#[derive(Default)]
pub struct BlockLoader(Mutex<HashMap<LoadKey, Weak<Load>>>);

impl BlockLoader {
    /// Returns the applied block at `height`, indexed by `field`.
    pub async fn load_indexed_block(
        &self,
        caller: &Caller,
        height: u64,
        field: Option<FilterField>,
    ) -> ApiResult<Arc<IndexedBlock>> {
        let read = move |Caller { context, .. }: &Caller| {
            let block = load_delivered_block(context, height)?;
            if let Some(field) = field {
                block.get_postings(context, field)?;
            }
            Ok(block)
        };
        let load = self.join_load((height, field));
        let result = load.get_or_init(|| caller.run_subscription_read(Some(height), read));
        result.await.clone()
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

/// Like [`load_block`], but also returns a cached block that is certified and not applied yet.
pub fn load_delivered_block(context: &Context, height: u64) -> ApiResult<Arc<IndexedBlock>> {
    match context.get_cached_block(height) {
        Some(block) => Ok(block),
        None => load_block(context, &context.get_head(), height),
    }
}
