//! Key lists, and the checks of rule R2 that admission and blocks share.

use meterchain_types::{
    Account, AccountKey, CallScope, Incarnation, KeyScope, MAX_AUTHORIZATIONS, MAX_LIFETIME_SLOTS,
    Name, Parameters, PlayerKey, Refusal, Rules, SignedTransaction, SystemAction, SystemRequest,
    Transaction, TransactionOptions,
};
use meterchain_vm::validate_module;

use crate::ChainState;
use crate::execution::{ResourceCounter, check_policy, is_interruptible};

/// The maximum number of full and session keys of one account.
pub const MAX_ACCOUNT_KEYS: usize = 32;
/// The maximum number of entries in the scopes of one account. Each of its transactions
/// decodes and rewrites them, for about 0.2 µs each, which no bill includes.
const MAX_ACCOUNT_SCOPE_ENTRIES: usize = 128;

/// Why an account cannot have a list of keys.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the error messages document the variants and their fields"
)]
pub enum InvalidKeys {
    #[error("{key_count} keys exceed the limit of {MAX_ACCOUNT_KEYS}")]
    TooManyKeys { key_count: usize },
    #[error(
        "the session keys list {entry_count} contracts and actions, above the limit of {MAX_ACCOUNT_SCOPE_ENTRIES}"
    )]
    TooManyScopeEntries { entry_count: usize },
    #[error(
        "key {public_key} is a passkey, which cannot sign the operator's recovery of the chain"
    )]
    OperatorPasskey { public_key: PlayerKey },
    #[error("key {public_key} is listed twice")]
    DuplicateKey { public_key: PlayerKey },
    #[error("session key {public_key} names the system contract")]
    SystemSession { public_key: PlayerKey },
    #[error(
        "threshold {threshold} must be at least 1, at most {MAX_AUTHORIZATIONS}, and at most the {full_key_count} full keys"
    )]
    InvalidThreshold {
        threshold: u8,
        full_key_count: usize,
    },
}

impl InvalidKeys {
    /// Returns the limits behind the error code `too_many_keys`.
    pub fn describe_limits() -> String {
        format!(
            "an account has at most {MAX_ACCOUNT_KEYS} keys, whose scopes list at most {MAX_ACCOUNT_SCOPE_ENTRIES} contracts and actions"
        )
    }
}

/// Checks that the `keys` of `account` are distinct and that their full keys can reach `threshold`.
pub fn validate_keys(
    account: &Name,
    keys: &[AccountKey],
    threshold: u8,
) -> Result<(), InvalidKeys> {
    if keys.len() > MAX_ACCOUNT_KEYS {
        return Err(InvalidKeys::TooManyKeys {
            key_count: keys.len(),
        });
    }
    let scopes = keys.iter().filter_map(AccountKey::get_calls);
    let entry_count = scopes.flat_map(CallScope::entries).count();
    if entry_count > MAX_ACCOUNT_SCOPE_ENTRIES {
        return Err(InvalidKeys::TooManyScopeEntries { entry_count });
    }
    for (index, key) in keys.iter().enumerate() {
        let public_key = key.public_key;
        if keys[..index]
            .iter()
            .any(|other| other.public_key.id == public_key.id)
        {
            return Err(InvalidKeys::DuplicateKey { public_key });
        }
        // Such a key could add a full key.
        // The operator gets no recovery key, because nobody could replace an expired one.
        if (key.get_calls()).is_some_and(|calls| calls.names_contract(&Name::SYSTEM))
            && (!key.is_recovery() || *account == Name::OPERATOR)
        {
            return Err(InvalidKeys::SystemSession { public_key });
        }
        if public_key.is_passkey() && *account == Name::OPERATOR {
            return Err(InvalidKeys::OperatorPasskey { public_key });
        }
    }
    let full_key_count = keys
        .iter()
        .filter(|key| key.scope == KeyScope::Full)
        .count();
    let signer_count = full_key_count.max(keys.iter().any(AccountKey::is_recovery).into());
    if !(1..=signer_count.min(MAX_AUTHORIZATIONS)).contains(&threshold.into()) {
        return Err(InvalidKeys::InvalidThreshold {
            threshold,
            full_key_count,
        });
    }
    Ok(())
}

/// Checks `transaction` for a block at `slot` in `incarnation`, and returns its `sender`.
///
/// R2: "Each transaction is well formed, authorized, within its lifetime and incarnation and not a
/// duplicate on this branch, and its `max_cpu_us` is within the chain's minimum and maximum." The
/// callers check the signatures and the duplicates.
pub(crate) fn check_transaction(
    transaction: &SignedTransaction,
    sender: Option<Account>,
    rules: &'static Rules,
    parameters: &Parameters,
    slot: u64,
    incarnation: Incarnation,
) -> Result<Account, Refusal> {
    transaction
        .check_limits()
        .map_err(|reason| Refusal::Malformed { reason })?;
    let expiry_slot = transaction.expiry_slot;
    if expiry_slot < slot {
        return Err(Refusal::Expired {
            expiry_slot,
            final_slot: slot.saturating_sub(1),
        });
    }
    check_options(transaction, rules)?;
    // A lost transaction can have any expiry, and must not get the retryable `ExpiryTooFar`.
    check_incarnation(transaction, incarnation)?;
    let max_expiry_slot = slot.saturating_add(MAX_LIFETIME_SLOTS);
    if expiry_slot > max_expiry_slot {
        return Err(Refusal::ExpiryTooFar {
            expiry_slot,
            max_expiry_slot,
        });
    }
    check_max_cpu(transaction, rules, parameters)?;
    let account = transaction.sender;
    let sender = sender.ok_or(Refusal::UnknownAccount { account })?;
    if sender.is_banned {
        return Err(Refusal::AccountBanned { account });
    }
    if find_last_authorized_slot(transaction, &sender) < Some(slot) {
        let key = sender.keys.iter().find(|key| has_signed(transaction, key));
        let excluded_call = key.and_then(|key| key.get_calls()?.find_excluded_call(transaction));
        return Err(Refusal::Unauthorized {
            account,
            contract: excluded_call.map_or(transaction.contract, |call| call.contract),
            action: excluded_call
                .and_then(|call| call.action)
                .unwrap_or(transaction.action),
        });
    }
    if rules.restricts_recovery_keys {
        check_recovery_key(rules, transaction, &sender)?;
    }
    Ok(sender)
}

/// A recovery key replaces the keys of its own account, whatever role that has.
pub(crate) fn check_recovery_key(
    rules: &Rules,
    transaction: &SignedTransaction,
    sender: &Account,
) -> Result<(), Refusal> {
    let is_misused = transaction.can_remove_keys()
        && (sender.keys.iter()).any(|key| key.is_recovery() && has_signed(transaction, key))
        && SystemAction::decode_under(rules, &transaction.action, &transaction.args)
            .is_ok_and(|action| action.is_recovery(transaction.sender));
    match is_misused {
        true => Err(Refusal::Unauthorized {
            account: transaction.sender,
            contract: transaction.contract,
            action: transaction.action,
        }),
        false => Ok(()),
    }
}

/// A transaction of a lost block names an earlier incarnation, and so never runs again. Under rules
/// without incarnations, neither a header nor a transaction has one.
fn check_incarnation(transaction: &Transaction, expected: Incarnation) -> Result<(), Refusal> {
    match transaction.options.incarnation.unwrap_or(0) {
        incarnation if incarnation == expected.number => Ok(()),
        incarnation => Err(Refusal::WrongIncarnation {
            incarnation,
            chain_incarnation: expected.number,
        }),
    }
}

pub(crate) fn check_options(transaction: &Transaction, rules: &Rules) -> Result<(), Refusal> {
    (transaction.check_calls()).map_err(|reason| Refusal::Malformed { reason })?;
    if transaction.options.draw.is_some() {
        let reason = "only the chain creates a transaction of format 4".to_owned();
        return Err(Refusal::Malformed { reason });
    }
    if !rules.has_idempotency_keys && transaction.options.incarnation.is_some() {
        return Err(Refusal::Malformed {
            reason: format!(
                "protocol version {} has no transaction format 3",
                rules.version
            ),
        });
    }
    if !rules.has_transaction_options && transaction.options != TransactionOptions::default() {
        return Err(Refusal::Malformed {
            reason: format!(
                "protocol version {} has no sponsors or ABI fingerprints",
                rules.version
            ),
        });
    }
    Ok(())
}

/// Returns the lowest and the highest valid `max_cpu_us`. The lowest covers the resources that
/// `transaction` uses before it runs, so that no outcome pays less for them.
pub(crate) fn compute_max_cpu_range(
    transaction: &SignedTransaction,
    rules: &'static Rules,
    parameters: &Parameters,
) -> (u64, u64) {
    let (minimum_us, maximum_us) = (
        parameters.min_transaction_cpu_us,
        parameters.max_transaction_cpu_us,
    );
    let (Some(resource_rules), Some(resources)) =
        (&rules.resources, ResourceCounter::new(rules, transaction))
    else {
        return (minimum_us, maximum_us);
    };
    let resource_us = resources.compute_charge_us();
    let extra_us = match transaction.contract {
        Name::SYSTEM if !is_interruptible(rules, transaction) => resource_rules.system_extra_us,
        _ => 0,
    };
    (
        minimum_us.max(resource_us),
        maximum_us.saturating_add(extra_us),
    )
}

pub(crate) fn check_max_cpu(
    transaction: &SignedTransaction,
    rules: &'static Rules,
    parameters: &Parameters,
) -> Result<(), Refusal> {
    let max_cpu_us = transaction.max_cpu_us;
    let (minimum_us, maximum_us) = compute_max_cpu_range(transaction, rules, parameters);
    if !(minimum_us..=maximum_us).contains(&max_cpu_us) {
        return Err(Refusal::InvalidMaxCpu {
            max_cpu_us,
            minimum_us,
            maximum_us,
        });
    }
    Ok(())
}

fn has_signed(transaction: &SignedTransaction, key: &AccountKey) -> bool {
    (transaction.authorizations().iter()).any(|signer| signer.public_key == key.public_key)
}

/// Accepts one session key that has every call in its scope, or at least `threshold` distinct full
/// keys and no other. A relay therefore cannot raise the fuel of a transaction by appending signatures.
fn find_last_authorized_slot(transaction: &SignedTransaction, sender: &Account) -> Option<u64> {
    let authorizations = transaction.authorizations();
    let signing_keys = sender
        .keys
        .iter()
        .filter(|key| has_signed(transaction, key));
    if authorizations.len() == 1
        && let Some(KeyScope::Session { calls, expiry_slot }) =
            signing_keys.clone().next().map(|key| &key.scope)
    {
        return (calls.find_excluded_call(transaction).is_none()).then_some(*expiry_slot);
    }
    let full_key_count = signing_keys
        .filter(|key| key.scope == KeyScope::Full)
        .count();
    (full_key_count == authorizations.len() && full_key_count >= sender.threshold.into())
        .then_some(u64::MAX)
}

/// Returns the resource charge of `transaction` with its compilation, if it deploys a valid module.
fn compute_deployment_us(transaction: &SignedTransaction, rules: &'static Rules) -> Option<u64> {
    let request = SystemRequest::decode_under(rules, &transaction.action, &transaction.args);
    let SystemAction::Deploy { code } = request.ok()?.action else {
        return None;
    };
    let mut resources = ResourceCounter::new(rules, transaction)?;
    resources.record_compilation(validate_module(rules, &code).ok()?.compile_us);
    Some(resources.compute_charge_us())
}

impl ChainState {
    /// Refuses a deployment whose `max_cpu_us` does not cover its compilation. This is the policy of
    /// admission, and no rule of validity. It validates the module, so check the signatures first.
    pub fn check_deployment(&self, transaction: &SignedTransaction) -> Result<(), Refusal> {
        if transaction.contract == Name::SYSTEM
            && let Ok(rules) = self.epoch.get_rules()
            // Other senders must not get a validation for free. Their deployments fail before it.
            && !matches!(self.get_account(&transaction.sender), Ok(Some(sender)) if !sender.can_deploy)
            && let Some(minimum_us) = compute_deployment_us(transaction, rules)
            && minimum_us > transaction.max_cpu_us
        {
            return Err(Refusal::InvalidMaxCpu {
                max_cpu_us: transaction.max_cpu_us,
                minimum_us,
                maximum_us: compute_max_cpu_range(transaction, rules, &self.epoch.parameters).1,
            });
        }
        Ok(())
    }

    /// Returns the last slot in which `sender` authorizes an admitted `transaction`, or `None` if
    /// the account, the epoch or the incarnation has changed so that the next block cannot hold it.
    pub fn find_last_valid_slot(
        &self,
        transaction: &SignedTransaction,
        sender: &Account,
    ) -> Option<u64> {
        let rules = self.epoch.get_rules().ok()?;
        check_max_cpu(transaction, rules, &self.epoch.parameters).ok()?;
        check_policy(rules, &self.epoch.parameters, transaction, sender).ok()?;
        check_recovery_key(rules, transaction, sender).ok()?;
        check_incarnation(transaction, self.header.incarnation).ok()?;
        find_last_authorized_slot(transaction, sender)
            .filter(|slot| !sender.is_banned && *slot > self.header.slot)
    }
}
