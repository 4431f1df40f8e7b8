//! The digests through which protocol version 4 ties a change to the account that its signer saw.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{Account, Hash, KeyScope, Name, PlayerKeyId, SystemAction, encode};

const MAX_REVOKED_KEYS: usize = 32;
const SPONSORSHIP_INDEX: usize = 5;

/// The value under [`state_key::account_revision`](crate::state_key::account_revision). A
/// revocation can restore an earlier [`Account`], but never an earlier revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct AccountRevision {
    /// The number of actions that could take a full key or a right from the account.
    pub revocation_count: u64,
    /// The number of times that another account has replaced its keys.
    pub recovery_count: u64,
    /// The number of keys that were ever added to `revoked_keys`.
    pub revoked_key_count: u64,
    /// The number of its deployments.
    pub deployment_count: u64,
    /// The number of actions that paused or resumed its contract.
    pub pause_count: u64,
    /// The parts of `revocation_count` that concern its allowance, quota, right to deploy, role, ban
    /// and sponsorship.
    pub restriction_counts: [u64; 6],
    /// The latest 32 keys that were removed, newest first. A key can occur repeatedly.
    pub revoked_keys: Vec<PlayerKeyId>,
}

impl SystemAction {
    /// Returns whether the action can take a key or a right from `account`, or keeps one from it.
    fn is_revocation(&self, account: &Account) -> bool {
        match self {
            Self::SetKeys { .. } | Self::RemoveKey { .. } => true,
            Self::SetRole { role, .. } => role.is_none() || account.role.is_some(),
            Self::SetSponsorship { sponsorship } => {
                sponsorship.is_none() || account.sponsorship.is_some()
            }
            _ => self.accepts_account_base() && !self.depends_on_keys(account),
        }
    }

    /// Returns the action's index in [`AccountRevision::restriction_counts`].
    fn get_restriction_index(&self) -> Option<usize> {
        match self {
            Self::SetAllowance { .. } => Some(0),
            Self::SetQuota { .. } => Some(1),
            Self::SetDeployPermission { .. } => Some(2),
            Self::SetRole { .. } => Some(3),
            Self::SetBanned { .. } => Some(4),
            Self::SetSponsorship { .. } => Some(SPONSORSHIP_INDEX),
            _ => None,
        }
    }

    /// Returns the successor of `revision` once `sender` has run the action on `account`, or `None`
    /// if it stays.
    pub fn compute_next_revision(
        &self,
        sender: Name,
        account: &Account,
        mut revision: AccountRevision,
    ) -> Option<AccountRevision> {
        let removed_keys = (account.keys.iter()).filter(|key| match self {
            Self::SetKeys { keys, .. } => !keys.contains(key),
            Self::RemoveKey { public_key } => key.public_key.id == *public_key,
            _ => false,
        });
        let removes_full_key = removed_keys.clone().any(|key| key.scope == KeyScope::Full);
        let removed_keys = Vec::from_iter(removed_keys.map(|key| key.public_key.id));
        let count = match self {
            Self::RemoveKey { .. } if !removes_full_key => None,
            Self::Deploy { .. } => Some(&mut revision.deployment_count),
            Self::SetPaused { .. } => Some(&mut revision.pause_count),
            _ if self.is_revocation(account) => Some(&mut revision.revocation_count),
            _ => return None,
        };
        if let Some(count) = count {
            *count = count.saturating_add(1);
        }
        let ends_sponsorship = self.is_recovery(sender) && account.sponsorship.is_some();
        let index =
            (self.get_restriction_index()).or(ends_sponsorship.then_some(SPONSORSHIP_INDEX));
        if let Some(index) = index {
            let count = &mut revision.restriction_counts[index];
            *count = count.saturating_add(1);
        }
        revision.recovery_count =
            (revision.recovery_count).saturating_add(self.is_recovery(sender).into());
        revision.revoked_key_count = (revision.revoked_key_count)
            .saturating_add(removed_keys.len().try_into().unwrap_or(u64::MAX));
        revision.revoked_keys.splice(..0, removed_keys);
        revision.revoked_keys.truncate(MAX_REVOKED_KEYS);
        Some(revision)
    }

    fn lists_key(&self, public_key: &PlayerKeyId) -> bool {
        match self {
            Self::RemoveKey { public_key: key } => key == public_key,
            _ => (self.get_new_keys().iter()).any(|key| key.public_key.id == *public_key),
        }
    }

    /// Returns whether the base holds [`AccountRevision::revoked_key_count`], unless the action is a
    /// recovery. A new full key needs none, because its removal advances `revocation_count`.
    fn depends_on_revoked_keys(&self) -> bool {
        matches!(self, Self::RemoveKey { .. })
            || (self.get_new_keys().iter()).any(|key| key.scope != KeyScope::Full)
    }

    /// Returns whether the action of `sender` may run on `account` if it has `base`.
    pub fn is_current_base(
        &self,
        base: Hash,
        sender: Name,
        account: &Account,
        revision: &AccountRevision,
    ) -> bool {
        let is_base_of = |account: &Account, revision: &AccountRevision| {
            base == self.compute_account_base(sender, account, revision)
        };
        if is_base_of(account, revision) {
            return true;
        }
        if self.is_recovery(sender) {
            // A recovery to new keys stays current even if a thief has added them meanwhile.
            return is_base_of(&Account::default(), revision);
        }
        // The keys that were revoked since the signature do not matter if the action lists none.
        let mut earlier = revision.clone();
        self.depends_on_revoked_keys()
            && (revision.revoked_keys.iter())
                .take_while(|key| !self.lists_key(key))
                .zip((0..revision.revoked_key_count).rev())
                .any(|(_, key_count)| {
                    earlier.revoked_key_count = key_count;
                    is_base_of(account, &earlier)
                })
    }

    /// Returns the digest of the parts of `account` and its `revision` that the action of `sender`
    /// replaces or depends on.
    pub fn compute_account_base(
        &self,
        sender: Name,
        account: &Account,
        revision: &AccountRevision,
    ) -> Hash {
        let mut replaced_value = match self {
            Self::SetAllowance { .. } => encode(&account.window.allowance_us),
            Self::SetQuota { .. } => encode(&account.storage_quota_bytes),
            Self::SetDeployPermission { .. } => encode(&account.can_deploy),
            // Other session keys come and go without affecting the change.
            Self::SetKeys { .. } | Self::AddKey { .. } => encode(&Vec::from_iter(
                (account.keys.iter()).filter(|key| self.lists_key(&key.public_key.id)),
            )),
            Self::SetRole { .. } => encode(&account.role.as_ref().map(|grant| grant.role)),
            Self::SetBanned { .. } => encode(&account.is_banned),
            Self::SetSponsorship { sponsorship } => encode(&(
                &account.sponsorship,
                sponsorship.as_ref().map(|_| revision.revocation_count),
            )),
            Self::Deploy { .. } => encode(&revision.deployment_count),
            Self::SetPaused { .. } => encode(&revision.pause_count),
            _ => Vec::new(),
        };
        // Only a sender who may change the value can advance its count, so the target of a
        // restriction cannot make it stale.
        if let Some(index) = self.get_restriction_index() {
            replaced_value.extend(encode(&revision.restriction_counts[index]));
        }
        let full_keys = (account.keys.iter()).filter(|key| key.scope == KeyScope::Full);
        let authority = if self.is_recovery(sender) {
            // A thief who does not know the new keys must not be able to make a recovery stale.
            let revoked_count = (revision.revoked_keys.iter())
                .filter(|key| self.lists_key(key))
                .count();
            Some((
                revoked_count.try_into().unwrap_or(u8::MAX),
                Vec::new(),
                revision.recovery_count,
            ))
        } else {
            if self.depends_on_revoked_keys() {
                replaced_value.extend(encode(&revision.revoked_key_count));
            }
            let count = revision.revocation_count;
            (self.depends_on_keys(account))
                .then(|| (account.threshold, Vec::from_iter(full_keys), count))
        };
        Hash::of_parts(&[
            b"meterchain/account-base/v1",
            &encode(&authority),
            &replaced_value,
        ])
    }
}
