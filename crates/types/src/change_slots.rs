//! The slot of the last change of each of an account's settings and keys.
//!
//! A change names the slot that its signer observed, and fails if something that it replaces or
//! depends on is newer. A pending change therefore never undoes a later one.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{Account, AccountKey, KeyScope, Name, PlayerKeyId, SystemAction};

/// How many keys have a slot of their own.
const MAX_KEY_SLOTS: usize = 32;

/// A part of an account, or of its contract, that has a slot. The variant index is stored.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize,
)]
#[serde(rename_all = "snake_case")]
enum Setting {
    /// The account's creation by a role.
    Creation,
    /// The full keys and the threshold.
    FullKeys,
    /// The replacement of the keys by another account.
    Recovery,
    /// All keys that [`ChangeSlots::keys`] no longer lists.
    OlderKeys,
    Allowance,
    Quota,
    DeployPermission,
    Role,
    Ban,
    Sponsorship,
    Deployment,
    Pause,
    DrawLimit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
struct KeyChange {
    public_key: PlayerKeyId,
    slot: u64,
    /// What the signer of the change observed, at most `slot`.
    observed_slot: u64,
}

/// The value under [`state_key::change_slots`](crate::state_key::change_slots).
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ChangeSlots {
    settings: BTreeMap<Setting, u64>,
    /// The latest keys that were added, renewed or removed, newest first.
    keys: Vec<KeyChange>,
}

impl ChangeSlots {
    /// Returns the record of an account that a role creates in `slot`.
    pub fn from_creation(slot: u64) -> Self {
        Self {
            settings: BTreeMap::from([(Setting::Creation, slot)]),
            keys: Vec::new(),
        }
    }

    /// Returns the slot of the last change that makes `action` of `sender` on `account` stale
    /// unless its signer has observed it.
    pub fn find_last_conflict(
        &self,
        action: &SystemAction,
        sender: Name,
        account: &Account,
    ) -> Option<u64> {
        let get_slot = |setting| self.settings.get(&setting).copied();
        let named_keys = action.list_named_keys();
        if action.is_recovery(sender) {
            // A thief must not be able to make a recovery stale, so of the account's own changes
            // only the removal of one of the new keys counts.
            let is_removed = |public_key: &&PlayerKeyId| {
                (account.keys.iter()).all(|key| key.public_key.id != **public_key)
            };
            let removal_slots = named_keys.iter().filter(is_removed);
            return (removal_slots.filter_map(|key| Some(self.find_key_change(key)?.slot)))
                .chain(get_slot(Setting::Recovery))
                .max();
        }
        let key_slots = named_keys
            .iter()
            .filter_map(|key| match self.find_key_change(key) {
                // A renewal that was signed before a removal must not keep the key by executing first.
                Some(change) if matches!(action, SystemAction::RemoveKey { .. }) => {
                    Some(change.observed_slot)
                }
                Some(change) => Some(change.slot),
                None => get_slot(Setting::OlderKeys),
            });
        let setting = get_setting(action);
        let depends_on_keys = action.depends_on_keys(account);
        let settings = [
            setting,
            depends_on_keys.then_some(Setting::FullKeys),
            // A grant must not reach whoever has taken the name meanwhile.
            setting.and(depends_on_keys.then_some(Setting::Creation)),
        ];
        (settings.into_iter().flatten().filter_map(get_slot))
            .chain(key_slots)
            .max()
    }

    /// Records that `sender` runs `action` on `account` in `slot`, having seen `observed_slot`.
    pub fn record_change(
        &mut self,
        action: &SystemAction,
        sender: Name,
        account: &Account,
        slot: u64,
        observed_slot: u64,
    ) {
        let changed_keys = list_changed_keys(action, account);
        let changes_full_keys = matches!(action, SystemAction::SetKeys { .. })
            || changed_keys.iter().any(|key| key.scope == KeyScope::Full);
        let is_recovery = action.is_recovery(sender);
        let settings = [
            get_setting(action),
            changes_full_keys.then_some(Setting::FullKeys),
            is_recovery.then_some(Setting::Recovery),
            is_recovery.then_some(Setting::Sponsorship),
        ];
        (self.settings).extend(
            settings
                .into_iter()
                .flatten()
                .map(|setting| (setting, slot)),
        );
        for public_key in changed_keys.iter().map(|key| key.public_key.id) {
            self.keys.retain(|change| change.public_key != public_key);
            let change = KeyChange {
                public_key,
                slot,
                observed_slot: observed_slot.min(slot),
            };
            self.keys.insert(0, change);
        }
        if let Some(change) = self.keys.get(MAX_KEY_SLOTS) {
            self.settings.insert(Setting::OlderKeys, change.slot);
            self.keys.truncate(MAX_KEY_SLOTS);
        }
    }

    fn find_key_change(&self, public_key: &PlayerKeyId) -> Option<&KeyChange> {
        (self.keys.iter()).find(|change| change.public_key == *public_key)
    }
}

/// Returns the setting that `action` replaces, unless it changes keys.
fn get_setting(action: &SystemAction) -> Option<Setting> {
    match action {
        SystemAction::SetAllowance { .. } => Some(Setting::Allowance),
        SystemAction::SetQuota { .. } => Some(Setting::Quota),
        SystemAction::SetDeployPermission { .. } => Some(Setting::DeployPermission),
        SystemAction::SetRole { .. } => Some(Setting::Role),
        SystemAction::SetBanned { .. } => Some(Setting::Ban),
        SystemAction::SetSponsorship { .. } => Some(Setting::Sponsorship),
        SystemAction::Deploy { .. } => Some(Setting::Deployment),
        SystemAction::SetPaused { .. } => Some(Setting::Pause),
        SystemAction::SetDrawLimit { .. } => Some(Setting::DrawLimit),
        _ => None,
    }
}

/// Returns the keys that `action` adds to `account` or renews, and then those that it removes. An
/// expired key that `add_key` drops keeps its slot, so the drop makes no renewal stale.
fn list_changed_keys(action: &SystemAction, account: &Account) -> Vec<AccountKey> {
    let current_keys = account.keys.iter();
    match action {
        SystemAction::AddKey { key } => vec![key.clone()],
        SystemAction::RemoveKey { public_key } => Vec::from_iter(
            current_keys
                .filter(|key| key.public_key.id == *public_key)
                .cloned(),
        ),
        SystemAction::SetKeys { keys, .. } => {
            let added_keys = keys.iter().filter(|key| !account.keys.contains(key));
            let removed_keys = current_keys.filter(|key| !keys.contains(key));
            added_keys.chain(removed_keys).cloned().collect()
        }
        _ => Vec::new(),
    }
}
