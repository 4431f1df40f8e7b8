//! Establishes the account that a socket's limits count for, and checks that its key stays valid.

use std::sync::Arc;

use axum::http::StatusCode;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use meterchain_chain::records::read_account;
use meterchain_crypto::verify_authorization;
use meterchain_models::{ServerMessage, compute_authentication_message};
use meterchain_types::{Authorization, Hash, KeyScope, Name, Refusal, decode};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::caller::Caller;
use crate::delivery::Inbox;
use crate::error::{ApiError, ApiResult};
use crate::http::consistency::wait_for_head;

/// The blocks after which a key is checked again, and those while its address is over its rate.
const RECHECK_BLOCK_COUNT: u64 = 600;
const CONTENDED_RECHECK_BLOCK_COUNT: u64 = 10;

pub struct Authenticator {
    pub challenge: Hash,
    pub was_used: bool,
    /// It is absent after a failed check.
    credential: Option<Arc<Credential>>,
    /// The height at the latest check of `credential`.
    checked_height: Option<u64>,
    check: Option<(oneshot::Receiver<ApiResult<()>>, AbortOnDropHandle<()>)>,
}

struct Credential {
    account: Name,
    authorization: Authorization,
    /// The signed message.
    message: Hash,
}

impl Authenticator {
    pub fn new() -> Self {
        Self {
            challenge: Hash(rand::random()),
            was_used: false,
            credential: None,
            checked_height: None,
            check: None,
        }
    }

    /// Replaces the socket's account. The key is read from a state of at least `min_height`.
    pub fn start_authentication(
        &mut self,
        caller: &Caller,
        inbox: &Arc<Inbox>,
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
        if self.checked_height.take().is_some() {
            caller.connection.set_account(None);
        }
        self.credential = Some(Arc::new(Credential {
            account,
            authorization,
            message: compute_authentication_message(
                &caller.context.chain_id,
                &self.challenge,
                account,
            ),
        }));
        self.was_used = true;
        self.start_check(caller, inbox, min_height);
        Ok(())
    }

    /// Applies the outcome of a check, or starts one that is due. Returns what the client must be told.
    pub fn advance_checks(&mut self, caller: &Caller, inbox: &Arc<Inbox>) -> Option<ServerMessage> {
        let height = caller.context.delivery.get_height();
        let Some((outcome, _)) = &mut self.check else {
            let block_count = height.saturating_sub(self.checked_height?);
            if block_count >= RECHECK_BLOCK_COUNT
                || block_count >= CONTENDED_RECHECK_BLOCK_COUNT
                    && caller.context.rates.is_contended(caller.client)
            {
                self.start_check(caller, inbox, 0);
            }
            return None;
        };
        let (error, account) = (
            outcome.try_recv().ok()?.err(),
            self.credential.as_ref()?.account,
        );
        let is_first = self.checked_height.replace(height).is_none();
        self.check = None;
        // A node's own failure revokes nothing.
        if !is_first && error.as_ref().is_none_or(|error| error.body.retryable) {
            return None;
        }
        if error.is_some() {
            (self.credential, self.checked_height) = (None, None);
        }
        (caller.connection).set_account(error.is_none().then_some(account));
        let error = error.map(|error| *error.body);
        Some(ServerMessage::Authenticated { account, error })
    }

    /// The inbox is signalled when [`Self::advance_checks`] can end the check.
    pub fn is_checking(&self) -> bool {
        self.check.is_some()
    }

    fn start_check(&mut self, caller: &Caller, inbox: &Arc<Inbox>, min_height: u64) {
        let Some(credential) = self.credential.clone() else {
            return;
        };
        let (caller, inbox, is_first) =
            (caller.clone(), inbox.clone(), self.checked_height.is_none());
        let (sender, receiver) = oneshot::channel();
        let task = tokio::spawn(async move {
            drop(sender.send(credential.read_key(&caller, min_height, is_first).await));
            inbox.signal.notify_one();
        });
        self.check = Some((receiver, AbortOnDropHandle::new(task)));
    }
}

impl Credential {
    async fn read_key(
        self: Arc<Self>,
        caller: &Caller,
        min_height: u64,
        checks_signature: bool,
    ) -> ApiResult<()> {
        Box::pin(wait_for_head(&caller.context, min_height)).await?;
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
        Box::pin(caller.run_subscription_read(None, check)).await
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
