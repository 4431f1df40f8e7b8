//! Establishes the account that a socket's limits count for, and checks that its key stays valid.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use axum::http::StatusCode;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use meterchain_chain::records::read_account;
use meterchain_crypto::verify_authorization;
use meterchain_models::{ServerMessage, compute_authentication_message};
use meterchain_types::{Authorization, Hash, KeyScope, Name, Refusal, decode};
use tokio_util::task::AbortOnDropHandle;

use super::replies::Replies;
use crate::caller::Caller;
use crate::error::{ApiError, ApiResult};
use crate::http::consistency::wait_for_head;

/// The blocks after which a key is checked again, and those while its address is over its rate.
const RECHECK_BLOCK_COUNT: u64 = 600;
const CONTENDED_RECHECK_BLOCK_COUNT: u64 = 10;

pub struct Authenticator {
    pub challenge: Hash,
    credential: Option<(Arc<Credential>, AbortOnDropHandle<()>)>,
}

struct Credential {
    account: Name,
    authorization: Authorization,
    /// The signed message.
    message: Hash,
    checked_height: AtomicU64,
    is_being_checked: AtomicBool,
}

impl Authenticator {
    pub fn new() -> Self {
        Self {
            challenge: Hash(rand::random()),
            credential: None,
        }
    }

    pub fn has_credential(&self) -> bool {
        self.credential.is_some()
    }

    /// Replaces the socket's account. `replies` gets the reply, from a state of at least `min_height`.
    pub fn start_authentication(
        &mut self,
        caller: &Caller,
        replies: &Arc<Replies>,
        account: Name,
        authorization: &str,
        min_height: u64,
    ) -> ApiResult<()> {
        let authorization = (STANDARD.decode(authorization).ok())
            .and_then(|bytes| decode(&bytes).ok())
            .ok_or_else(|| {
                ApiError::malformed(
                    "authorization: expected the base64 of one authorization, as in a transaction",
                )
            })?;
        if self.credential.take().is_some() {
            caller.connection.set_account(None);
        }
        let credential = Credential {
            account,
            authorization,
            message: compute_authentication_message(
                &caller.context.chain_id,
                &self.challenge,
                account,
            ),
            checked_height: 0.into(),
            is_being_checked: false.into(),
        };
        self.start_check(caller, replies, Arc::new(credential), min_height);
        Ok(())
    }

    pub fn recheck_if_due(&mut self, caller: &Caller, replies: &Arc<Replies>) {
        let Some((credential, _)) = &self.credential else {
            return;
        };
        let checked_height = credential.checked_height.load(Ordering::Relaxed);
        let block_count = (caller.context.delivery.get_height()).saturating_sub(checked_height);
        let is_due = block_count >= RECHECK_BLOCK_COUNT
            || block_count >= CONTENDED_RECHECK_BLOCK_COUNT
                && caller.context.rates.is_contended(caller.client);
        if is_due && !self.is_checking() && caller.connection.get_account().is_some() {
            self.start_check(caller, replies, credential.clone(), 0);
        }
    }

    /// The session is woken when the check ends.
    pub fn is_checking(&self) -> bool {
        (self.credential.as_ref())
            .is_some_and(|(credential, _)| credential.is_being_checked.load(Ordering::Acquire))
    }

    fn start_check(
        &mut self,
        caller: &Caller,
        replies: &Arc<Replies>,
        credential: Arc<Credential>,
        min_height: u64,
    ) {
        credential.is_being_checked.store(true, Ordering::Relaxed);
        let task = tokio::spawn(credential.clone().run_check(
            caller.clone(),
            replies.clone(),
            min_height,
        ));
        self.credential = Some((credential, AbortOnDropHandle::new(task)));
    }
}

impl Credential {
    async fn run_check(self: Arc<Self>, caller: Caller, replies: Arc<Replies>, min_height: u64) {
        let (account, is_first) = (self.account, caller.connection.get_account().is_none());
        let outcome = Box::pin(self.clone().read_key(&caller, min_height, is_first)).await;
        // A node's own failure revokes nothing.
        if is_first || outcome.as_ref().is_err_and(|error| !error.body.retryable) {
            (caller.connection).set_account(outcome.is_ok().then_some(account));
            let error = outcome.err().map(|error| *error.body);
            replies.push_message(
                &caller.connection,
                &ServerMessage::Authenticated { account, error },
            );
        }
        (self.checked_height).store(caller.context.delivery.get_height(), Ordering::Relaxed);
        self.is_being_checked.store(false, Ordering::Release);
        replies.wake_session();
    }

    async fn read_key(
        self: Arc<Self>,
        caller: &Caller,
        min_height: u64,
        checks_signature: bool,
    ) -> ApiResult<()> {
        wait_for_head(&caller.context, min_height).await?;
        // When all players of a failed node arrive at once, nothing depends on their checks yet.
        let _permit = match caller.context.rates.is_contended(caller.client)
            || !caller.connection.is_admitted_socket()
        {
            true => None,
            false => Some(
                caller
                    .context
                    .connections
                    .authentication_permits
                    .acquire()
                    .await,
            ),
        };
        let check = move |caller: &Caller| self.check_key(caller, checks_signature);
        caller.run_subscription_read(None, check).await
    }

    fn check_key(&self, caller: &Caller, checks_signature: bool) -> ApiResult<()> {
        let (account, public_key) = (self.account, self.authorization.public_key);
        let create_error = |message| ApiError::new(StatusCode::FORBIDDEN, "unauthorized", message);
        if checks_signature && !verify_authorization(&self.authorization, &self.message) {
            return Err(create_error(format!(
                "the signature of key {public_key} does not cover this chain, challenge and account"
            )));
        }
        let head = caller.context.source.get_head();
        let record = read_account(&head.chain_state.state, &account)?;
        let record = record.ok_or(Refusal::UnknownAccount { account })?;
        if record.is_banned {
            return Err(Refusal::AccountBanned { account }.into());
        }
        let key = record.keys.iter().find(|key| key.public_key == public_key);
        match key.map(|key| &key.scope) {
            Some(KeyScope::Full) => Ok(()),
            Some(KeyScope::Session { expiry_slot, .. })
                if *expiry_slot >= head.chain_state.header.slot =>
            {
                Ok(())
            }
            _ => Err(create_error(format!(
                "account {account} has no valid key {public_key}"
            ))),
        }
    }
}
