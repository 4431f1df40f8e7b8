//! Ties a change of an account to the state of the account that its signer saw.

use serde::Deserialize;
use serde::de::Error;
use serde_json::{Value, json};

use crate::{
    Account, AccountKey, ErrorCode, Hash, Name, PlayerKeyId, Rules, SystemAction, decode,
    encode_into,
};

const DIGEST_FIELD: &str = "account_base";
const SLOT_FIELD: &str = "observed_slot";

/// What the signer of a change saw. The length of its encoding tells the variants apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountBase {
    /// The result of [`SystemAction::compute_account_base`]. It needs protocol version 4.
    Digest(Hash),
    /// The slot of a final block; see [`ChangeSlots`](crate::ChangeSlots). It needs protocol version 5.
    ObservedSlot(u64),
}

/// The `action` and `args` fields of a transaction for the `system` contract.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SystemRequest {
    /// The action.
    pub action: SystemAction,
    /// Makes the action fail if its account has changed since. It follows the action's fields.
    pub base: Option<AccountBase>,
}

impl SystemRequest {
    /// Returns the transaction's `args` field.
    pub fn encode_args(&self) -> Vec<u8> {
        let mut args = self.action.encode_args();
        match &self.base {
            Some(AccountBase::Digest(digest)) => encode_into(digest, &mut args),
            Some(AccountBase::ObservedSlot(slot)) => encode_into(slot, &mut args),
            None => {}
        }
        args
    }

    /// Decodes a request of any protocol version.
    pub fn decode(action: &Name, args: &[u8]) -> Result<Self, ErrorCode> {
        Self::decode_under(Rules::LATEST, action, args)
    }

    /// Like [`Self::decode`], but fails for what `rules` lack.
    pub fn decode_under(rules: &Rules, action: &Name, args: &[u8]) -> Result<Self, ErrorCode> {
        let (mut action, mut remaining) = SystemAction::decode_prefix(rules, action, args)?;
        if let SystemAction::RetryCall { proof, .. } = &mut action
            && (rules.owed_call_limits)
                .is_some_and(|limits| limits.guaranteed_sender_bytes.is_some())
        {
            *proof = std::mem::take(&mut remaining);
        }
        if let SystemAction::ChangeEpoch { draw_keys, .. } = &mut action
            && rules.has_deferred_draws
            && let Ok(keys) = decode(&remaining)
        {
            (*draw_keys, remaining) = (Some(keys), Vec::new());
        }
        let digest = decode(&remaining).ok().filter(|_| rules.has_account_bases);
        let slot = decode(&remaining).ok().filter(|_| rules.has_change_slots);
        let base = (digest.map(AccountBase::Digest))
            .or(slot.map(AccountBase::ObservedSlot))
            .filter(|_| action.accepts_account_base());
        if base.is_none() && !remaining.is_empty() {
            return Err(ErrorCode::InvalidArguments);
        }
        Ok(Self { action, base })
    }

    /// Reads the arguments of `action` from JSON.
    pub fn from_json(action: &str, args: &Value) -> Result<Self, serde_json::Error> {
        let mut args = args.clone();
        let [digest, slot] = [DIGEST_FIELD, SLOT_FIELD]
            .map(|field| args.as_object_mut().and_then(|fields| fields.remove(field)));
        let base = match (digest, slot) {
            (None, None) => None,
            (Some(digest), None) => Some(AccountBase::Digest(Hash::deserialize(digest)?)),
            (None, Some(slot)) => Some(AccountBase::ObservedSlot(crate::decimal::deserialize(
                slot,
            )?)),
            (Some(_), Some(_)) => {
                return Err(Error::custom(format!(
                    "expected either {DIGEST_FIELD} or {SLOT_FIELD}"
                )));
            }
        };
        let request = Self {
            action: SystemAction::from_json(action, &args)?,
            base,
        };
        if request.base.is_some() && !request.action.accepts_account_base() {
            return Err(Error::custom(format!(
                "{action} takes no {DIGEST_FIELD} or {SLOT_FIELD}"
            )));
        }
        Ok(request)
    }

    /// Returns the arguments as JSON.
    pub fn to_json(&self) -> Value {
        let mut args = self.action.to_json();
        match self.base {
            Some(AccountBase::Digest(digest)) => args[DIGEST_FIELD] = json!(digest),
            Some(AccountBase::ObservedSlot(slot)) => args[SLOT_FIELD] = json!(slot),
            None => {}
        }
        args
    }
}

impl SystemAction {
    /// Returns the existing account that the action changes, or whose contract it changes, if `sender` sends it.
    pub fn get_changed_account(&self, sender: Name) -> Option<Name> {
        match self {
            Self::SetAllowance { account, .. }
            | Self::SetQuota { account, .. }
            | Self::SetDeployPermission { account, .. }
            | Self::SetKeys { account, .. }
            | Self::SetRole { account, .. }
            | Self::SetPaused {
                contract: account, ..
            }
            | Self::SetDrawLimit {
                contract: account, ..
            }
            | Self::SetBanned { account, .. } => Some(*account),
            Self::AddKey { .. }
            | Self::RemoveKey { .. }
            | Self::Deploy { .. }
            | Self::SetSponsorship { .. } => Some(sender),
            _ => None,
        }
    }

    /// Returns whether the action changes a contract's record, and not that of its account.
    pub fn changes_contract(&self) -> bool {
        matches!(self, Self::Deploy { .. } | Self::SetPaused { .. })
    }

    pub(crate) fn accepts_account_base(&self) -> bool {
        self.get_changed_account(Name::SYSTEM).is_some()
    }

    /// Returns whether the action changes the keys of `account`, or can give their holders more
    /// rights. No other action depends on the keys, so an account cannot evade a restriction by
    /// changing them.
    pub fn depends_on_keys(&self, account: &Account) -> bool {
        match self {
            Self::SetKeys { .. } | Self::AddKey { .. } => true,
            Self::SetAllowance { allowance_us, .. } => *allowance_us > account.window.allowance_us,
            Self::SetQuota {
                storage_quota_bytes,
                ..
            } => *storage_quota_bytes > account.storage_quota_bytes,
            Self::SetDeployPermission { can_deploy, .. } => *can_deploy,
            Self::SetRole {
                role: Some(role), ..
            } => (account.role.as_ref()).is_none_or(|grant| !role.is_subset(&grant.role)),
            Self::SetBanned { is_banned, .. } => !is_banned,
            _ => false,
        }
    }

    /// Returns whether `sender` replaces the keys of another account.
    pub fn is_recovery(&self, sender: Name) -> bool {
        matches!(self, Self::SetKeys { account, .. } if *account != sender)
    }

    /// Returns the keys that the action lists for an existing account.
    pub fn get_new_keys(&self) -> &[AccountKey] {
        match self {
            Self::SetKeys { keys, .. } => keys,
            Self::AddKey { key } => std::slice::from_ref(key),
            _ => &[],
        }
    }

    /// Returns the new keys, or the key that the action removes.
    pub(crate) fn list_named_keys(&self) -> Vec<PlayerKeyId> {
        match self {
            Self::RemoveKey { public_key } => vec![*public_key],
            _ => Vec::from_iter(self.get_new_keys().iter().map(|key| key.public_key.id)),
        }
    }
}

impl crate::Transaction {
    /// Returns whether it calls one of the two actions of `system` that can remove a key.
    pub fn can_remove_keys(&self) -> bool {
        self.contract == Name::SYSTEM && matches!(self.action.as_str(), "remove_key" | "set_keys")
    }
}
