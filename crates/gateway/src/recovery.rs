//! Decides whether the gateway follows a recovery that the genesis alone proves.

use std::sync::Arc;

use futures::future::join_all;
use meterchain_api::link::create_operator_read;
use meterchain_chain::records::read_account;
use meterchain_state::PartialState;
use meterchain_storage::{OperatorKeys, SignedLineage};
use meterchain_types::{Name, SignedHeader};

use crate::error::Violation;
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

    /// Keeps them, unless the gateway has those of a later block.
    pub fn record_keys(self, shared: &Shared) {
        let mut known = shared.operator.lock();
        known.take_if(|known| known.height < self.height);
        known.get_or_insert(self);
    }
}

/// Records the operator's keys after `header`, if `session` proves them in time.
pub async fn fetch_operator_keys(shared: &Shared, header: &SignedHeader, session: &Session) {
    let reads = [create_operator_read()];
    let call = session.call(create_request(header, &reads));
    let request = async { verify_reply(header, call.await?, &reads) };
    let state = session.try_request(CALL_TIMEOUT, request).await.flatten();
    if let Some(operator) = state.and_then(|state| ProvenOperator::read_keys(header, &state)) {
        operator.record_keys(shared);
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
    let head_height = (shared.head.borrow().as_ref()).map(|head| head.header.height);
    let keys_height = (shared.operator.lock().as_ref()).map(|operator| operator.height);
    if keys_height.is_none() || keys_height < head_height {
        // The other followers have the states of the blocks that they have proven.
        let _check = shared.lineage_checks.read().await;
        follower.view.lock().error = Some("it reports a later recovery".to_owned());
        wait_for_followers(shared).await;
        let fetches = shared.followers.iter().filter_map(|follower| {
            let view = follower.view.lock();
            let (tip, session) = view.tip.clone().zip(view.session.clone())?;
            Some(async move { fetch_operator_keys(shared, &tip, &session).await })
        });
        join_all(fetches).await;
    }
    let operator = shared.operator.lock().clone();
    let is_refused = |operator: &ProvenOperator| {
        !(shared.verifier.lineage).shares_block(signed.lineage(), operator.height)
            && signed.check_signatures(&operator.keys).is_err()
    };
    (operator.filter(is_refused)).map_or(Ok(()), |operator| {
        Err(Violation::ReplacedKeys(operator.height))
    })
}
