//! The changes of keys that an owner can make without an allowance.
//!
//! Each one succeeds and removes a key whose addition was paid for, so an account cannot repeat them.

use meterchain_state::StateReader;
use meterchain_types::{
    Account, AccountBase, AccountKey, LocalFault, Rules, SystemAction, SystemRequest, Transaction,
};

use crate::records::read_change_slots;
use crate::validate_keys;

/// Returns whether `transaction` only removes keys of its `sender` or redeems its recovery key, has
/// no sponsor and cannot fail in `state`, under `rules` that exempt such a transaction from R9.
pub(crate) fn is_exempt_revocation(
    rules: &Rules,
    state: &impl StateReader,
    transaction: &Transaction,
    sender: &Account,
) -> Result<bool, LocalFault> {
    let name = transaction.sender;
    if !(rules.has_exempt_revocations && transaction.can_remove_keys())
        || transaction.options.sponsor.is_some()
    {
        return Ok(false);
    }
    let Ok(SystemRequest { action, base }) =
        SystemRequest::decode_under(rules, &transaction.action, &transaction.args)
    else {
        return Ok(false);
    };
    let is_subset = |keys: &[AccountKey]| {
        keys.len() < sender.keys.len() && keys.iter().all(|key| sender.keys.contains(key))
    };
    let is_effective = match &action {
        SystemAction::RemoveKey { public_key } => {
            let mut keys = sender.keys.clone();
            keys.retain(|key| key.public_key.id != *public_key);
            is_subset(&keys) && validate_keys(&name, &keys, sender.threshold).is_ok()
        }
        SystemAction::SetKeys {
            account,
            keys,
            threshold,
        } => {
            *account == name
                && (is_subset(keys) || sender.keys.iter().any(AccountKey::is_recovery))
                && !keys.iter().any(AccountKey::is_recovery)
                && validate_keys(&name, keys, *threshold).is_ok()
        }
        _ => false,
    };
    Ok(is_effective
        && match base {
            None => true,
            Some(AccountBase::ObservedSlot(slot)) => {
                read_change_slots(state, &name)?.find_last_conflict(&action, name, sender)
                    <= Some(slot)
            }
            Some(AccountBase::Digest(_)) => false,
        })
}
