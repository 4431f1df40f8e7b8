//! Decides whether the gateway follows a recovery that the genesis alone proves.

use std::sync::Arc;

use futures::future::join_all;
use meterchain_api::link::create_operator_read;
use meterchain_chain::records::read_account;
use meterchain_state::PartialState;
use meterchain_storage::{OperatorKeys, SignedLineage};
use meterchain_types::{Name, SignedHeader};
use tokio::time::timeout;

use crate::error::{LinkError, Violation};
use crate::shared::{CALL_TIMEOUT, Follower, Session, Shared};
use crate::state_reads::{create_request, verify_reply};
use crate::supervisor::wait_for_followers;

/// The operator's keys after one final block.
#[derive(Clone)]
pub struct ProvenOperator {
    height: u64,
    keys: OperatorKeys,
}

impl ProvenOperator {
    /// Returns `None` unless `state`, a part of the one after `header`, has the operator's account.
    pub fn read_keys(header: &SignedHeader, state: &PartialState) -> Option<Self> {
        let account = read_account(state, &Name::OPERATOR).ok()??;
        Some(Self {
            height: header.height,
            keys: OperatorKeys::new(&account.keys, account.threshold),
        })
    }

    pub async fn fetch_keys(header: &SignedHeader, session: &Session) -> Result<Self, LinkError> {
        let reads = [create_operator_read()];
        let call = timeout(CALL_TIMEOUT, session.call(create_request(header, &reads)));
        let state = verify_reply(header, call.await.map_err(LinkError::closed)??, &reads)?;
        (state.and_then(|state| Self::read_keys(header, &state)))
            .ok_or_else(|| LinkError::closed("it has not proven the operator's keys"))
    }
}

/// Checks `signed`, which `follower` has sent, as a node does: it gives up blocks only for keys that
/// are still the operator's. Otherwise a replaced key could resume the chain from before its replacement.
pub async fn check_lineage(
    shared: &Shared,
    follower: &Follower,
    signed: &Arc<SignedLineage>,
) -> Result<(), Violation> {
    signed.verify(&shared.resources.anchor)?;
    let mut operator = shared.blocks.lock().operator.clone();
    if operator.is_none() {
        // A gateway without a state knows the blocks that its other followers have proven.
        let _check = shared.lineage_checks.read().await;
        follower.view.lock().error = Some("it reports a later recovery".to_owned());
        wait_for_followers(shared).await;
        let fetches = shared.followers.iter().filter_map(|follower| {
            let view = follower.view.lock();
            let (tip, session) = view.tip.clone().zip(view.session.clone())?;
            Some(async move { ProvenOperator::fetch_keys(&tip, &session).await })
        });
        let operators = join_all(fetches).await.into_iter().flatten();
        operator = operators.max_by_key(|operator| operator.height);
    }
    let is_refused = |operator: &ProvenOperator| {
        !(shared.verifier.lineage).shares_block(signed.lineage(), operator.height)
            && signed.check_signatures(&operator.keys).is_err()
    };
    (operator.filter(is_refused)).map_or(Ok(()), |operator| {
        Err(Violation::ReplacedKeys(operator.height))
    })
}
