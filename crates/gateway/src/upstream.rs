//! Answers the API's requests through the active follower.

use std::sync::Arc;

use ahash::HashMap;
use futures::FutureExt;
use futures::future::BoxFuture;
use meterchain_api::link::{
    Admission, BlockSearch, Finding, ForwardedRequest, ForwardedResponse, MinHeights, ProvenBlock,
    Reply, Request, RowQuery, Selector,
};
use meterchain_api::{ApiError, ApiResult, Lookup, RemoteHead, Upstream};
use meterchain_models::FollowerReport;
use meterchain_storage::StoredTransaction;
use meterchain_types::{Block, SignedHeader, SignedTransaction, TransactionId};
use tokio::time::timeout;

use crate::error::{LinkError, Violation};
use crate::follower::describe_follower;
use crate::shared::{CALL_TIMEOUT, LONG_CALL_TIMEOUT, Shared};
use crate::state::ProvenState;
use crate::state_reads::create_request;

pub struct Followers(pub Arc<Shared>);

impl Shared {
    /// Waits until the API can decode `block`, which is verified.
    async fn prepare_block(&self, block: &Block) -> ApiResult<()> {
        let head = self.wait_for_head(block.header.height).await?;
        let reads = head.list_missing_code(self, block);
        if reads.is_empty() {
            return Ok(());
        }
        let store_code = |reply| head.store_code(self, reply, &reads);
        (self.call_follower(
            create_request(&head.header, &reads),
            CALL_TIMEOUT,
            store_code,
        ))
        .await
    }

    async fn look_up_transactions(&self, ids: &[TransactionId]) -> ApiResult<Vec<Lookup>> {
        let slot = self
            .head
            .borrow()
            .as_ref()
            .map_or(0, |head| head.header.slot);
        let permits = match ids.iter().any(|id| id.expiry_slot() < slot) {
            true => &self.permits.old_lookups,
            false => &self.permits.lookups,
        };
        let _permit = (timeout(CALL_TIMEOUT, permits.acquire()).await)
            .map_err(|_| ApiError::overloaded("too many lookups wait for the follower"))?;
        {
            let mut interests = self.interests.lock();
            ids.iter().for_each(|id| interests.watch_id(*id));
        }
        let check_reply = |reply| {
            let Reply::Findings(findings, blocks) = reply else {
                return Err(LinkError::unexpected_reply());
            };
            let mut entries = HashMap::default();
            for proven in &blocks {
                self.verifier.verify_block(proven)?;
                let (height, slot) = (proven.block.header.height, proven.block.header.slot);
                for entry in proven.block.entries.iter().cloned() {
                    entries.insert(
                        entry.transaction.id(),
                        StoredTransaction {
                            height,
                            slot,
                            entry,
                        },
                    );
                }
            }
            let is_proven =
                |(id, finding)| matches!(finding, &Finding::Final) == entries.contains_key(id);
            if findings.len() != ids.len() || !ids.iter().zip(&findings).all(is_proven) {
                return Err(Violation::Protocol("the findings do not match their entries").into());
            }
            Ok((findings, entries, blocks))
        };
        let request = Request::LookUp(ids.to_vec());
        let (findings, entries, blocks) = self
            .call_follower(request, CALL_TIMEOUT, check_reply)
            .await?;
        for proven in &blocks {
            self.prepare_block(&proven.block).await?;
        }
        let mut lookups = Vec::with_capacity(ids.len());
        for (id, finding) in ids.iter().zip(findings) {
            lookups.push(match finding {
                Finding::Undecided { is_pending } => {
                    // After a failover, the gateway has transactions that its follower lacks.
                    let is_pending = is_pending || self.interests.lock().is_pending(id);
                    let head = self.head.borrow();
                    match (head.as_ref()).is_some_and(|head| head.header.slot > id.expiry_slot()) {
                        // The follower applies blocks later than its predecessor.
                        true => Lookup::Failed(create_lag_error()),
                        false => Lookup::Undecided { is_pending },
                    }
                }
                Finding::Final => Lookup::Final(entries[id].clone()),
                Finding::Expired { height } => {
                    match self.wait_for_head(height).await?.header.slot > id.expiry_slot() {
                        true => Lookup::Expired,
                        false => Lookup::Failed(create_lag_error()),
                    }
                }
                Finding::Failed(error) => Lookup::Failed(error.into()),
            });
        }
        Ok(lookups)
    }

    async fn find_block(&self, search: BlockSearch) -> ApiResult<(u64, Option<ProvenBlock>)> {
        let _permit = self.permits.searches.acquire().await;
        let check_reply = |reply| {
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
        let request = Request::FindBlock(search.clone());
        self.call_follower(request, LONG_CALL_TIMEOUT, check_reply)
            .await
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
        (self.call_follower(
            Request::ReadHeader { height },
            LONG_CALL_TIMEOUT,
            check_reply,
        ))
        .await
    }
}

fn create_lag_error() -> ApiError {
    ApiError::upstream_unavailable("the follower has not reached the transaction's expiry_slot")
}

impl Upstream for Followers {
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

    fn look_up_transactions(&self, ids: Vec<TransactionId>) -> BoxFuture<'_, Vec<Lookup>> {
        Box::pin(async move {
            (self.0.look_up_transactions(&ids).await)
                .unwrap_or_else(|error| ids.iter().map(|_| Lookup::Failed(error.clone())).collect())
        })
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
            let check_reply = |reply| match reply {
                Reply::NextHeight(height) => Ok(height),
                _ => Err(LinkError::unexpected_reply()),
            };
            let request =
                || (self.0).call_follower(Request::GetNextHeight, CALL_TIMEOUT, check_reply);
            height.get_or_try_init(request).await.copied()
        })
    }

    fn find_block(
        &self,
        search: BlockSearch,
    ) -> BoxFuture<'_, ApiResult<(u64, Option<ProvenBlock>)>> {
        Box::pin(async move {
            let (height, block) = self.0.find_block(search).await?;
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
        let check_reply = |reply| match reply {
            Reply::Response(response) => Ok(response),
            _ => Err(LinkError::unexpected_reply()),
        };
        Box::pin(async move {
            let _permit = (self.0.permits.forwarded_requests.try_acquire())
                .map_err(|_| ApiError::overloaded("too many requests wait for the follower"))?;
            (self.0)
                .call_follower(Request::Forward(request), LONG_CALL_TIMEOUT, check_reply)
                .await
        })
    }

    fn get_first_height(&self) -> u64 {
        self.0.blocks.lock().first_height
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
