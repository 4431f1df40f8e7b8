//! Finds the outcomes of transactions at the followers.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ahash::{HashMap, HashSet};
use meterchain_api::link::{Finality, Finding, GatewayMessage, Reply, Request};
use meterchain_api::{ApiError, ApiResult, Lookup};
use meterchain_models::ReceiptDetail;
use meterchain_storage::StoredTransaction;
use meterchain_types::{Block, BodyCommitments, TransactionId};
use tokio::time::timeout;

use crate::error::{LinkError, Violation};
use crate::shared::{CALL_TIMEOUT, Session, Shared, lacks_history};

/// After verifying whole blocks for this long, a lookup defers the ids of its remaining blocks.
const MAX_VERIFICATION_DURATION: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Findings {
    /// One for each id.
    findings: Vec<Finding>,
    /// The verified entries of those that are final.
    blocks: Vec<Block>,
    /// The followers that have reported a [`Finding::Unstored`].
    provers: Vec<Arc<Session>>,
}

/// Returns whether another follower can have the block that `finding` lacks.
fn is_missing(finding: &Finding) -> bool {
    match finding {
        Finding::Failed(error) => lacks_history(&error.to_failure()),
        Finding::Unstored(_) => true,
        _ => false,
    }
}

/// Returns the ids whose findings lack a block, and those findings.
fn select_missing<'a>(
    ids: &[TransactionId],
    findings: &'a mut [Finding],
) -> (Vec<TransactionId>, Vec<&'a mut Finding>) {
    (ids.iter().copied().zip(findings))
        .filter(|(_, finding)| is_missing(finding))
        .unzip()
}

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
        let proven_heights = self.prove_unstored_ids(ids, &mut findings).await;
        let Findings {
            findings, blocks, ..
        } = findings;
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
                Finding::Failed(error) | Finding::Unstored(error) => match proven_heights.get(id) {
                    Some(height) => {
                        self.wait_for_head(*height).await?;
                        Lookup::Unstored(error.to_failure())
                    }
                    None => Lookup::Failed(error.to_failure()),
                },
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
        output: &mut Findings,
    ) {
        if !output.findings.iter().any(is_missing) {
            return;
        }
        for session in self.list_standbys() {
            let (missing_ids, missing) = select_missing(ids, &mut output.findings);
            if missing_ids.is_empty() {
                return;
            }
            let request = self.request_findings(session.clone(), &missing_ids, detail);
            let answer = session.try_request(CALL_TIMEOUT, request).await;
            // A lookup makes a follower watch its ids, and no later block has one of these.
            (session.feed).send_message(&GatewayMessage::Unwatch(missing_ids));
            let answer = answer.unwrap_or_default();
            for (finding, other) in missing.into_iter().zip(answer.findings) {
                if matches!(
                    other,
                    Finding::Final | Finding::Expired { .. } | Finding::Deferred
                ) {
                    *finding = other;
                }
            }
            output.blocks.extend(answer.blocks);
            output.provers.extend(answer.provers);
        }
    }

    /// Returns the heights of those of `ids` that a follower proves final although none has their entries.
    /// If there are any, it defers the other ids that lack a block.
    async fn prove_unstored_ids(
        &self,
        ids: &[TransactionId],
        output: &mut Findings,
    ) -> HashMap<TransactionId, u64> {
        let (missing_ids, missing) = select_missing(ids, &mut output.findings);
        for session in output.provers.iter().filter(|_| !missing_ids.is_empty()) {
            let request = self.request_id_proofs(session, &missing_ids);
            let heights = session.try_request(CALL_TIMEOUT, request).await;
            if let Some(heights) = heights.filter(|heights| !heights.is_empty()) {
                for (id, finding) in missing_ids.iter().zip(missing) {
                    if !heights.contains_key(id) {
                        *finding = Finding::Deferred;
                    }
                }
                return heights;
            }
        }
        HashMap::default()
    }

    /// Returns the verified height of each of `ids` that the reply proves.
    async fn request_id_proofs(
        &self,
        session: &Session,
        ids: &[TransactionId],
    ) -> Result<HashMap<TransactionId, u64>, LinkError> {
        let Reply::Ids(proofs) = session.call(Request::ProveIds(ids.to_vec())).await? else {
            return Err(LinkError::unexpected_reply());
        };
        let (mut remaining_ids, mut heights) = (HashSet::from_iter(ids), HashMap::default());
        for proof in proofs {
            let (header, previous_count) = (&proof.header, heights.len());
            let proven_ids = proof.ids.iter().filter(|id| remaining_ids.remove(*id));
            heights.extend(proven_ids.map(|id| (*id, header.height)));
            if heights.len() == previous_count
                || BodyCommitments::hash_transaction_ids(&proof.ids)
                    != header.commitments.transaction_ids_hash
            {
                return Err(Violation::WrongIds(header.height).into());
            }
            let finality = Finality {
                descendants: proof.descendants,
                certificate: proof.certificate,
            };
            self.verifier.verify_header(header, &finality)?;
        }
        Ok(heights)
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
        let is_prover = (findings.iter()).any(|finding| matches!(finding, Finding::Unstored(_)));
        Ok(Findings {
            findings,
            blocks,
            provers: Vec::from_iter(is_prover.then_some(session)),
        })
    }
}

fn create_lag_error() -> ApiError {
    ApiError::upstream_unavailable("the follower has not reached the transaction's expiry_slot")
}
