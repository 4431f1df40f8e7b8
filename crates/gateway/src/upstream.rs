//! Answers the API's requests through the active follower.

use std::net::IpAddr;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use meterchain_api::link::{
    Admission, BlockSearch, ForwardedRequest, ForwardedResponse, MinHeights, ProvenBlock, Reply,
    Request, RowQuery, Selector,
};
use meterchain_api::{ApiError, ApiResult, Lookup, RemoteHead, Upstream};
use meterchain_models::{FollowerReport, ReceiptDetail};
use meterchain_types::{Block, SignedHeader, SignedTransaction, TransactionId};
use tokio::time::timeout;

use crate::error::{LinkError, Violation};
use crate::follower::{describe_follower, find_obstacle};
use crate::shared::{CALL_TIMEOUT, Session, Shared};
use crate::state::ProvenState;
use crate::state_reads::{MAX_BATCH_SIZE, create_request};

/// The HTTP status of `history_unavailable` and `state_unavailable`.
const GONE_STATUS: u16 = 410;

pub struct Followers(pub Arc<Shared>);

impl Shared {
    /// Waits until the API can decode `block`, which is verified.
    pub async fn prepare_block(&self, block: &Block) -> ApiResult<()> {
        let head = self.wait_for_head(block.header.height).await?;
        for reads in head.list_missing_code(self, block).chunks(MAX_BATCH_SIZE) {
            let store_code = |reply| head.store_code(self, reply, reads);
            (self.call_follower(
                create_request(&head.header, reads),
                CALL_TIMEOUT,
                store_code,
            ))
            .await?;
        }
        Ok(())
    }

    /// Returns the height from which blocks cover the selectors, once the gateway has those before it.
    async fn fetch_covered_height(&self) -> ApiResult<u64> {
        let check_reply = |reply| match reply {
            Reply::NextHeight(height) => Ok(height),
            _ => Err(LinkError::unexpected_reply()),
        };
        let height =
            (self.call_follower(Request::GetNextHeight, CALL_TIMEOUT, check_reply)).await?;
        let mut block_height = self.block_height.subscribe();
        let wait = block_height.wait_for(|last_height| last_height + 1 >= height);
        match timeout(CALL_TIMEOUT, wait).await.is_ok() {
            true => Ok(height),
            false => Err(ApiError::upstream_unavailable(format!(
                "no follower has sent the blocks below height {height}"
            ))),
        }
    }

    async fn find_block(&self, search: &BlockSearch) -> ApiResult<(u64, Option<ProvenBlock>)> {
        let check_reply = |reply| -> Result<_, LinkError> {
            let Reply::Block(height, block) = reply else {
                return Err(LinkError::unexpected_reply());
            };
            let is_in_range = match &block {
                Some(proven) => {
                    proven.block.header.height == height && height <= search.last_height
                }
                None => height > search.first_height && height - 1 <= search.last_height,
            };
            let has_skipped = height > search.first_height;
            if !is_in_range
                || height < search.first_height
                || (has_skipped && !search.should_skip_empty)
            {
                return Err(Violation::Protocol("a search has left its range").into());
            }
            (block.iter()).try_for_each(|proven| self.verifier.verify_block(proven))?;
            Ok((height, block.map(|proven| *proven)))
        };
        let attempt = |session: Arc<Session>| async move {
            let (height, block) =
                check_reply(session.call(Request::FindBlock(search.clone())).await?)?;
            if let Some(proven) = &block {
                self.bodies.verify_body(&session, proven, false).await?;
            }
            Ok((height, block))
        };
        self.search_followers(attempt, |_| false).await
    }

    async fn fetch_header(&self, height: u64) -> ApiResult<Option<Arc<SignedHeader>>> {
        if let Some(header) = self.verifier.get_header(height) {
            return Ok(Some(header));
        }
        let check_reply = |reply| match reply {
            Reply::Header(None) => Ok(None),
            Reply::Header(Some((header, finality))) if header.height == height => {
                self.verifier.verify_header(&header, &finality)?;
                Ok(Some(header))
            }
            _ => Err(LinkError::unexpected_reply()),
        };
        let attempt = |session: Arc<Session>| async move {
            check_reply(session.call(Request::ReadHeader { height }).await?)
        };
        self.search_followers(attempt, Option::is_none).await
    }
}

impl Upstream for Followers {
    fn check_submissions_allowed(&self) -> ApiResult<()> {
        self.0.submissions.check_not_overdue()
    }

    fn submit_transactions(
        &self,
        transactions: Vec<SignedTransaction>,
        min_heights: MinHeights,
    ) -> BoxFuture<'static, Vec<Admission>> {
        let count = transactions.len();
        (self
            .0
            .submissions
            .push_submission(transactions, min_heights))
        .map(move |admissions| admissions.unwrap_or_else(|_| vec![Admission::Unknown; count]))
        .boxed()
    }

    fn look_up_transactions(
        &self,
        client: IpAddr,
        ids: Vec<TransactionId>,
        detail: ReceiptDetail,
    ) -> BoxFuture<'_, ApiResult<Vec<Lookup>>> {
        Box::pin(async move { self.0.look_up_transactions(client, &ids, detail).await })
    }

    fn add_selector(&self, selector: &Selector) {
        self.0.interests.lock().add_selector(selector);
    }

    fn remove_selector(&self, selector: &Selector) {
        self.0.interests.lock().remove_selector(selector);
    }

    fn watch_rows(&self, number: u64, query: Arc<RowQuery>) {
        self.0.interests.lock().watch_rows(number, query);
    }

    fn unwatch_rows(&self, number: u64) {
        self.0.interests.lock().unwatch_rows(number);
    }

    fn get_covered_height(&self, selector: Selector) -> BoxFuture<'_, ApiResult<u64>> {
        let height = self.0.interests.lock().get_covered_height(&selector);
        Box::pin(async move {
            if selector == Selector::Nothing {
                return Ok(0);
            }
            let request = || self.0.fetch_covered_height();
            height.get_or_try_init(request).await.copied()
        })
    }

    fn find_block(
        &self,
        client: IpAddr,
        search: BlockSearch,
    ) -> BoxFuture<'_, ApiResult<(u64, Option<ProvenBlock>)>> {
        Box::pin(async move {
            let permit = self.0.permits.searches.acquire_permit(client).await;
            let (height, block) = self.0.find_block(&search).await?;
            drop(permit);
            if let Some(proven) = &block {
                self.0.prepare_block(&proven.block).await?;
            }
            Ok((height, block))
        })
    }

    fn read_header(&self, height: u64) -> ApiResult<Option<Arc<SignedHeader>>> {
        self.0.runtime.block_on(self.0.fetch_header(height))
    }

    fn read_state(&self, height: u64) -> ApiResult<Option<RemoteHead>> {
        let Some(header) = self.0.verifier.get_header(height) else {
            return Ok(None);
        };
        let epoch = (self.0.verifier.get_next_epoch(&header)).map_err(ApiError::internal)?;
        let state = Arc::new(ProvenState::new(
            Arc::downgrade(&self.0),
            header.clone(),
            None,
        ));
        let is_retained = self.0.reads.block_on_read(&header, None)?.is_some();
        Ok(is_retained.then_some(RemoteHead {
            header,
            epoch,
            state,
        }))
    }

    fn forward_request(
        &self,
        request: ForwardedRequest,
    ) -> BoxFuture<'_, ApiResult<ForwardedResponse>> {
        self.0.metrics.forwarded_requests.inc();
        Box::pin(async move {
            let permit = (self.0.permits.forwarded_requests).acquire_permit(request.client);
            let _permit = (timeout(CALL_TIMEOUT, permit).await)
                .map_err(|_| ApiError::overloaded("too many requests wait for the follower"))?;
            let attempt = |session: Arc<Session>| {
                (session.call(Request::Forward(request.clone()))).map(|reply| match reply? {
                    Reply::Response(response) => Ok(response),
                    _ => Err(LinkError::unexpected_reply()),
                })
            };
            let is_missing = |response: &ForwardedResponse| response.status == GONE_STATUS;
            self.0.search_followers(attempt, is_missing).await
        })
    }

    fn get_first_height(&self) -> u64 {
        let heights = self.0.followers.iter().filter_map(|follower| {
            let view = follower.view.lock();
            let is_usable = find_obstacle(&self.0, &view).is_none();
            (view.status.as_ref().filter(|_| is_usable)).map(|status| status.first_height)
        });
        heights.min().unwrap_or(0)
    }

    fn count_pending_transactions(&self) -> usize {
        self.0.metrics.pending_transactions.get() as usize
    }

    fn list_followers(&self) -> Vec<FollowerReport> {
        (self
            .0
            .followers
            .iter()
            .map(|follower| describe_follower(&self.0, follower)))
        .collect()
    }
}
