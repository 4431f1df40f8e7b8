//! Finds the outcomes of transactions at the followers.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ahash::HashMap;
use meterchain_api::link::{Finding, GatewayMessage, Reply, Request};
use meterchain_api::{ApiError, ApiResult, Lookup};
use meterchain_models::ReceiptDetail;
use meterchain_storage::StoredTransaction;
use meterchain_types::{Block, TransactionId};
use tokio::time::timeout;

use crate::error::{LinkError, Violation};
use crate::shared::{CALL_TIMEOUT, Session, Shared, lacks_history};

/// After verifying whole blocks for this long, a lookup defers the ids of its remaining blocks.
const MAX_VERIFICATION_DURATION: Duration = Duration::from_millis(500);

/// A finding for each id, and the verified entries of those that are final.
type Findings = (Vec<Finding>, Vec<Block>);

impl Shared {
    pub async fn look_up_transactions(
        &self,
        client: IpAddr,
        ids: &[TransactionId],
        detail: ReceiptDetail,
    ) -> ApiResult<Vec<Lookup>> {
        let slot = (self.head.borrow().as_ref()).map_or(0, |head| head.header.slot);
        let permits = match ids.iter().any(|id| id.expiry_slot() < slot) {
            true => &self.permits.old_lookups,
            false => &self.permits.lookups,
        };
        let _permit = (timeout(CALL_TIMEOUT, permits.acquire_permit(client)).await)
            .map_err(|_| ApiError::overloaded("too many lookups wait for the follower"))?;
        {
            let mut interests = self.interests.lock();
            ids.iter().for_each(|id| interests.watch_id(*id));
        }
        let request = |session| self.request_findings(session, ids, detail);
        let (mut findings, _) = self.use_active_follower(CALL_TIMEOUT, request).await?;
        self.complete_findings(ids, detail, &mut findings).await;
        let (findings, blocks) = findings;
        let mut entries = HashMap::default();
        for block in &blocks {
            self.prepare_block(block).await?;
            let (height, slot) = (block.header.height, block.header.slot);
            for entry in block.entries.iter().cloned() {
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
                Finding::Final => {
                    (entries.get(id).cloned()).map_or(Lookup::Deferred, Lookup::Final)
                }
                Finding::Expired { height } => {
                    match self.wait_for_head(height).await?.header.slot > id.expiry_slot() {
                        true => Lookup::Expired,
                        false => Lookup::Failed(create_lag_error()),
                    }
                }
                Finding::Failed(error) => Lookup::Failed(error.to_failure()),
                Finding::Deferred => Lookup::Deferred,
            });
        }
        Ok(lookups)
    }

    /// Asks the standbys for those of `ids` that the active follower's history does not cover.
    async fn complete_findings(
        &self,
        ids: &[TransactionId],
        detail: ReceiptDetail,
        (findings, blocks): &mut Findings,
    ) {
        let is_missing = |finding: &Finding| matches!(finding, Finding::Failed(error) if lacks_history(&error.to_failure()));
        if !findings.iter().any(is_missing) {
            return;
        }
        for session in self.list_standbys() {
            let (missing_ids, missing): (Vec<_>, Vec<_>) =
                (ids.iter().copied().zip(&mut *findings))
                    .filter(|(_, finding)| is_missing(finding))
                    .unzip();
            if missing_ids.is_empty() {
                return;
            }
            let request = self.request_findings(session.clone(), &missing_ids, detail);
            let answer = session.try_request(CALL_TIMEOUT, request).await;
            // A lookup makes a follower watch its ids, and no later block has one of these.
            (session.feed).send_message(&GatewayMessage::Unwatch(missing_ids));
            let (other_findings, other_blocks) = answer.unwrap_or_default();
            for (finding, other) in missing.into_iter().zip(other_findings) {
                if !matches!(other, Finding::Undecided { .. } | Finding::Failed(_)) {
                    *finding = other;
                }
            }
            blocks.extend(other_blocks);
        }
    }

    /// It returns at least one block if any id is final, and can omit the others.
    async fn request_findings(
        &self,
        session: Arc<Session>,
        ids: &[TransactionId],
        detail: ReceiptDetail,
    ) -> Result<Findings, LinkError> {
        let reply = session.call(Request::LookUp(ids.to_vec())).await?;
        let Reply::Findings(findings, parts) = reply else {
            return Err(LinkError::unexpected_reply());
        };
        let entries = parts.iter().flat_map(|proven| proven.block.entries.iter());
        let mut proven_ids = Vec::from_iter(entries.map(|entry| entry.transaction.id()));
        let final_ids = (ids.iter().zip(&findings))
            .filter_map(|(id, finding)| matches!(finding, Finding::Final).then_some(*id));
        let mut final_ids = Vec::from_iter(final_ids);
        for ids in [&mut proven_ids, &mut final_ids] {
            ids.sort_unstable();
            ids.dedup();
        }
        if findings.len() != ids.len()
            || final_ids != proven_ids
            || parts.iter().any(|proven| proven.block.entries.is_empty())
            || findings
                .iter()
                .all(|finding| matches!(finding, Finding::Deferred))
        {
            return Err(Violation::Protocol("the findings do not match their entries").into());
        }
        let (start_time, mut blocks) = (Instant::now(), Vec::new());
        for proven in parts {
            self.verifier.verify_block(&proven)?;
            if detail == ReceiptDetail::Full {
                self.bodies.verify_body(&session, &proven, false).await?;
            }
            blocks.push(proven.block);
            if start_time.elapsed() > MAX_VERIFICATION_DURATION {
                break;
            }
        }
        Ok((findings, blocks))
    }
}

fn create_lag_error() -> ApiError {
    ApiError::upstream_unavailable("the follower has not reached the transaction's expiry_slot")
}
