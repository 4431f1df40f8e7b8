//! What a subscription needs on a gateway, whose blocks have only the entries that it asked for.

use std::sync::Arc;

use meterchain_models::ReceiptDetail;
use tokio::time::sleep;

use crate::caller::{Caller, OVERLOAD_RETRY_DELAY};
use crate::error::ApiResult;
use crate::feeds::transaction_filter::TransactionFilter;
use crate::limits::{Lease, Resource};
use crate::link::{BlockSearch, Selector};
use crate::queries::indexed_block::IndexedBlock;
use crate::upstream::Upstream;

/// Keeps the subscription's selector registered with the follower.
pub struct RemoteFeed {
    upstream: Arc<dyn Upstream>,
    pub selector: Selector,
    /// The gateway's own blocks lack the selected entries below this height.
    pub covered_height: u64,
    /// The last block that was fetched for this subscription alone.
    pub fetched_block: Option<(Arc<IndexedBlock>, Lease)>,
}

/// The first height that a search has not skipped, and its block if it was searched.
pub type SearchOutput = (u64, Option<(Arc<IndexedBlock>, Lease)>);

impl RemoteFeed {
    pub fn new(
        upstream: Arc<dyn Upstream>,
        filter: &TransactionFilter,
        detail: ReceiptDetail,
        should_skip_empty: bool,
    ) -> Self {
        let selector = match filter.iter_values().next() {
            _ if detail == ReceiptDetail::None && !should_skip_empty => Selector::Nothing,
            Some((field, value)) => Selector::Key(field, value.to_owned()),
            None => Selector::Everything,
        };
        upstream.add_selector(&selector);
        Self {
            upstream,
            selector,
            covered_height: u64::MAX,
            fetched_block: None,
        }
    }

    /// Returns the fetched block if it has `height`, and otherwise releases it.
    pub fn get_fetched_block(&mut self, height: u64) -> Option<Arc<IndexedBlock>> {
        (self.fetched_block).take_if(|(block, _)| block.block.header.height != height);
        self.fetched_block.as_ref().map(|(block, _)| block.clone())
    }

    /// Returns the search that continues at `height`, and ends where the gateway's blocks take over.
    pub fn create_search(&self, heights: (u64, u64), should_skip_empty: bool) -> BlockSearch {
        let (first_height, last_height) = heights;
        BlockSearch {
            selector: self.selector.clone(),
            first_height,
            last_height: match first_height < self.covered_height {
                true => last_height.min(self.covered_height - 1),
                false => last_height,
            },
            should_skip_empty,
        }
    }
}

impl Drop for RemoteFeed {
    fn drop(&mut self) {
        self.upstream.remove_selector(&self.selector);
    }
}

/// Repeats `request` while no follower answers. A client that must not wait is dismissed meanwhile.
pub async fn retry_request<T, F: Future<Output = ApiResult<T>>>(
    request: impl Fn() -> F,
) -> ApiResult<T> {
    loop {
        match request().await {
            Err(error) if error.is_upstream_unavailable() => sleep(OVERLOAD_RETRY_DELAY).await,
            result => return result,
        }
    }
}

pub async fn fetch_block(caller: &Caller, search: BlockSearch) -> ApiResult<SearchOutput> {
    let upstream = caller.context.source.require_upstream()?;
    let (height, proven) =
        retry_request(|| upstream.find_block(caller.client, search.clone())).await?;
    let block = proven.map(|proven| {
        let block = IndexedBlock::from_part(&proven);
        let lease = (caller.connection).acquire_lease(Resource::Bytes, block.estimate_bytes());
        (Arc::new(block), lease)
    });
    Ok((height, block))
}
