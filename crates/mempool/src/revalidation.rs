//! Finds the entries that a final block has made invalid, by a change of keys, a ban, a debt, a new
//! epoch or the end of a session. No block can include them, so nobody would pay for their space.

use ahash::{HashMap, HashSet};
use meterchain_chain::ChainState;
use meterchain_types::{Block, Name, Outcome, SignedTransaction, SystemAction, TransactionId};

use crate::entries::Entries;

/// An entry's transaction and its spare copy.
type Copies = (SignedTransaction, Option<SignedTransaction>);

/// Returns the accounts whose keys, ban or allowance `block` has changed, or whose debt it can have raised.
/// A debt that it can have repaid matters only for the senders of invalid entries of `pool_entries`.
pub(crate) fn list_changed_accounts(block: &Block, pool_entries: &Entries) -> HashSet<Name> {
    let entries = block.entries.iter().filter(|entry| {
        entry.transaction.contract == Name::SYSTEM && entry.receipt.outcome() == Outcome::Executed
    });
    let transactions = entries.map(|entry| &entry.transaction);
    let accounts = transactions.filter_map(|transaction| {
        match SystemAction::decode(&transaction.action, &transaction.args).ok()? {
            SystemAction::SetKeys { account, .. }
            | SystemAction::SetBanned { account, .. }
            | SystemAction::SetAllowance { account, .. } => Some(account),
            SystemAction::AddKey { .. } | SystemAction::RemoveKey { .. } => {
                Some(transaction.sender)
            }
            _ => None,
        }
    });
    let has_debts = (block.header.get_rules()).is_ok_and(|rules| !rules.has_sender_overdrafts);
    let invalidated = pool_entries.iter_invalidated().take_while(|_| has_debts);
    let held_senders = HashSet::from_iter(invalidated.map(|transaction| transaction.sender));
    let debt_entries = (block.entries.iter().take_while(|_| has_debts)).filter(|entry| {
        entry.receipt.cpu_us == entry.transaction.max_cpu_us && !entry.transaction.is_unsigned()
            || held_senders.contains(&entry.transaction.sender)
    });
    accounts
        .chain(debt_entries.map(|entry| entry.transaction.sender))
        .collect()
}

/// Returns the entries of `changed_accounts`, or all without it, and those whose session has ended.
/// That includes the invalid ones, which the change can have made valid again.
pub(crate) fn list_affected_entries(
    entries: &Entries,
    state: &ChainState,
    changed_accounts: Option<HashSet<Name>>,
) -> Vec<Copies> {
    let is_changed = |sender: &Name| {
        (changed_accounts.as_ref()).is_none_or(|accounts| accounts.contains(sender))
    };
    let affected = (entries.iter()).filter(|(_, entry)| {
        entry.last_valid_slot <= state.header.slot || is_changed(&entry.sender)
    });
    let has_changes = (changed_accounts.as_ref()).is_none_or(|accounts| !accounts.is_empty());
    let invalidated = (entries.iter_invalidated().take_while(|_| has_changes))
        .filter(|transaction| is_changed(&transaction.sender));
    affected
        .map(|(_, entry)| &entry.transaction)
        .chain(invalidated)
        .map(|transaction| {
            (
                transaction.clone(),
                entries.get_spare_copy(&transaction.id()),
            )
        })
        .collect()
}

/// Returns the first valid copy of each of `entries`, with its last valid slot. It omits an entry
/// whose sender cannot be read.
pub(crate) fn revalidate_entries(
    state: &ChainState,
    entries: Vec<Copies>,
) -> Vec<(TransactionId, Option<(SignedTransaction, u64)>)> {
    let mut accounts = HashMap::default();
    let results = entries.into_iter().filter_map(|(transaction, spare_copy)| {
        let sender = (accounts.entry(transaction.sender)).or_insert_with_key(|name| {
            (state.get_account(name)).inspect_err(
                |fault| tracing::error!(%fault, %name, "the mempool cannot read an account"),
            )
        });
        let (id, sender) = (transaction.id(), sender.as_ref().ok()?.as_ref()?);
        let valid_copy = std::iter::once(transaction)
            .chain(spare_copy)
            .find_map(|copy| (state.find_last_valid_slot(&copy, sender)).map(|slot| (copy, slot)));
        Some((id, valid_copy))
    });
    results.collect()
}
