//! What a gateway provides to the API in place of a chain, a history and a mempool.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use meterchain_models::{FollowerReport, ReceiptDetail};
use meterchain_storage::StoredTransaction;
use meterchain_types::{
    EpochConfig, Hash, Lineage, SignedHeader, SignedTransaction, TransactionId,
};

use crate::error::{ApiError, ApiResult};
use crate::link::{
    Admission, BlockSearch, ForwardedRequest, ForwardedResponse, MinHeights, ProvenBlock, RowQuery,
    Selector,
};
use crate::queries::head_state::{HeadState, RemoteState, StateView};

/// The parts of a gateway that the API uses.
#[derive(Clone)]
pub struct GatewayServices {
    /// Its followers.
    pub upstream: Arc<dyn Upstream>,
    /// The chain.
    pub chain_id: Hash,
    /// The recoveries. A gateway starts anew when it learns of another one.
    pub lineage: Lineage,
    /// See [`Services::read_boot_time`](crate::Services::read_boot_time).
    pub read_boot_time: Arc<dyn Fn() -> Duration + Send + Sync>,
    /// Returns the body of `/metrics`.
    pub render_metrics: Arc<dyn Fn() -> String + Send + Sync>,
    /// Takes the error code of each refused transaction.
    pub record_refusal: Arc<dyn Fn(&str) + Send + Sync>,
    /// Whether the genesis allows publicly derivable keys.
    pub is_devnet: bool,
}

/// A gateway's followers, as one source that survives the loss of any of them.
///
/// Every header, entry and state that it returns is verified, and the ABIs of the entries are in
/// memory. An entry is never above the published head.
pub trait Upstream: Send + Sync {
    /// Fails while new transactions would wait behind unanswered ones.
    fn check_submissions_allowed(&self) -> ApiResult<()>;

    /// Returns an answer for each of `transactions`. Later blocks have the entries of the pending ones.
    fn submit_transactions(
        &self,
        transactions: Vec<SignedTransaction>,
        min_heights: MinHeights,
    ) -> BoxFuture<'static, Vec<Admission>>;

    /// Returns the outcome of each of `ids`, not all of which are deferred. Later blocks have the entries
    /// of the undecided ones, for as long as a client watches them. Below [`ReceiptDetail::Full`], only the
    /// id and the receipt of an entry are verified.
    fn look_up_transactions(
        &self,
        client: IpAddr,
        ids: Vec<TransactionId>,
        detail: ReceiptDetail,
    ) -> BoxFuture<'_, ApiResult<Vec<Lookup>>>;

    /// Makes later blocks have the entries of `selector`, until it is removed as often as it was added.
    fn add_selector(&self, selector: &Selector);

    /// Undoes one call of [`Self::add_selector`].
    fn remove_selector(&self, selector: &Selector);

    /// Makes the active follower, and each later one, send notices of `query` under `number`.
    fn watch_rows(&self, number: u64, query: Arc<RowQuery>);

    /// Undoes [`Self::watch_rows`].
    fn unwatch_rows(&self, number: u64);

    /// Returns a height from which the published blocks have the entries of an added `selector`.
    fn get_covered_height(&self, selector: Selector) -> BoxFuture<'_, ApiResult<u64>>;

    /// Returns the first height that `search` has not skipped, and its block if it was searched.
    fn find_block(
        &self,
        client: IpAddr,
        search: BlockSearch,
    ) -> BoxFuture<'_, ApiResult<(u64, Option<ProvenBlock>)>>;

    /// Returns the header at `height`, if the follower has it. It blocks the thread.
    fn read_header(&self, height: u64) -> ApiResult<Option<Arc<SignedHeader>>>;

    /// Returns the state at `height`, if the follower can still prove it. It blocks the thread.
    fn read_state(&self, height: u64) -> ApiResult<Option<RemoteHead>>;

    /// Returns a follower's answer, which nothing verifies.
    fn forward_request(
        &self,
        request: ForwardedRequest,
    ) -> BoxFuture<'_, ApiResult<ForwardedResponse>>;

    /// Returns the oldest height that any follower stores.
    fn get_first_height(&self) -> u64;

    /// Returns the number of transactions that were submitted here and are not final yet.
    fn count_pending_transactions(&self) -> usize;

    /// Describes each configured follower.
    fn list_followers(&self) -> Vec<FollowerReport>;
}

/// The outcome of [`Upstream::look_up_transactions`] for one id.
pub enum Lookup {
    /// A later block has the transaction, if any does.
    Undecided {
        /// Whether the follower's mempool has it.
        is_pending: bool,
    },
    /// Its entry.
    Final(StoredTransaction),
    /// A block up to the published head has it, and the error says why no follower supplies its entry.
    Unstored(ApiError),
    /// The published head is past its expiry, and the follower knows no block with it.
    Expired,
    /// The outcome is unknown.
    Failed(ApiError),
    /// It needs another lookup, because this one has reached its limit of work.
    Deferred,
}

/// The chain as of one final block, on a gateway.
#[derive(Clone)]
pub struct RemoteHead {
    /// The block's header.
    pub header: Arc<SignedHeader>,
    /// The epoch that governs the next block.
    pub epoch: Arc<EpochConfig>,
    /// The state after the block.
    pub state: Arc<dyn RemoteState>,
}

impl From<RemoteHead> for HeadState {
    fn from(head: RemoteHead) -> Self {
        Self {
            header: head.header,
            epoch: head.epoch,
            state: StateView::Remote(head.state),
            replica: None,
        }
    }
}
