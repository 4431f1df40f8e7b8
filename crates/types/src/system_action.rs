//! The actions of the built-in `system` contract.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use strum::VariantNames;

use crate::{
    AccountKey, CallId, DrawKeys, ErrorCode, Hash, Name, Parameters, PlayerKeyId, Producer, Role,
    Rules, Sponsorship, SystemRequest, ThresholdSignature, TransactionId, decimal, encode,
};

/// A system action. Its name is the variant in snake case and its arguments are the Borsh-encoded fields.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
pub enum SystemAction {
    /// The operator creates an account.
    CreateAccount {
        /// The new account.
        name: Name,
        /// Its keys.
        keys: Vec<AccountKey>,
        /// How many full keys must sign.
        threshold: u8,
        /// Its CPU allowance.
        #[serde(with = "decimal")]
        allowance_us: u64,
        /// Usage carried over from another chain, charged at the block's slot.
        #[serde(default, with = "decimal")]
        used_us: u64,
    },
    /// The operator sets an account's CPU allowance, or an account with the right raises it.
    SetAllowance {
        /// The account.
        account: Name,
        /// The new allowance.
        #[serde(with = "decimal")]
        allowance_us: u64,
    },
    /// The operator sets an account's storage quota.
    SetQuota {
        /// The account.
        account: Name,
        /// The new quota.
        #[serde(with = "decimal")]
        storage_quota_bytes: u64,
    },
    /// The operator grants or revokes the right to deploy.
    SetDeployPermission {
        /// The account.
        account: Name,
        /// Whether it may deploy.
        can_deploy: bool,
    },
    /// An account, the operator, or an account with the right to recover it replaces all of the account's keys.
    SetKeys {
        /// The account.
        account: Name,
        /// The new keys.
        keys: Vec<AccountKey>,
        /// How many full keys must sign.
        threshold: u8,
    },
    /// The sender adds a key to its own account.
    AddKey {
        /// The key.
        key: AccountKey,
    },
    /// The sender removes a key from its own account.
    RemoveKey {
        /// The key.
        public_key: PlayerKeyId,
    },
    /// The sender deploys or upgrades the contract under its own name.
    Deploy {
        /// The WebAssembly module.
        #[serde(with = "hex")]
        code: Vec<u8>,
    },
    /// The operator schedules the next epoch, replacing any earlier schedule.
    ScheduleEpoch {
        /// The height of the next epoch's first block.
        activation_height: u64,
        /// Its protocol version.
        protocol_version: u32,
        /// Its producers.
        producers: Vec<Producer>,
        /// Its parameters.
        parameters: Parameters,
    },
    /// Like `schedule_epoch`, but fails if the configuration that it was derived from has changed.
    /// The actions from here on need protocol version 2.
    ChangeEpoch {
        /// See [`compute_epoch_base`](crate::compute_epoch_base).
        base: Hash,
        /// The height of the next epoch's first block.
        activation_height: u64,
        /// Its protocol version.
        protocol_version: u32,
        /// Its producers.
        producers: Vec<Producer>,
        /// Its parameters.
        parameters: Parameters,
        /// Their keys of deferred draws. They are the rest of the arguments, and need protocol version 5.
        #[borsh(skip)]
        #[serde(default, skip_serializing_if = "Option::is_none")]
        draw_keys: Option<DrawKeys>,
    },
    /// The operator delegates rights to an account, or revokes them.
    SetRole {
        /// The account.
        account: Name,
        /// Its rights from now on.
        role: Option<Role>,
    },
    /// The operator, or an account with the right, bans an account or lifts the ban.
    SetBanned {
        /// The account.
        account: Name,
        /// Whether its transactions are refused.
        is_banned: bool,
    },
    /// The operator, or an account with the right, pauses or resumes a contract.
    SetPaused {
        /// The contract.
        contract: Name,
        /// Whether its calls are refused.
        is_paused: bool,
    },
    /// The sender starts, changes or ends its offer to pay for other accounts' calls.
    SetSponsorship {
        /// The offer from now on.
        sponsorship: Option<Sponsorship>,
    },
    /// Any account runs a call after a draw that is still owed. It needs protocol version 3.
    RetryCall {
        /// The call.
        id: CallId,
        /// An encoded [`CallProof`](crate::CallProof), if the state holds only a digest of the call.
        /// It is the rest of the arguments, and needs protocol version 5.
        #[borsh(skip)]
        #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
        proof: Vec<u8>,
    },
    /// The operator removes an owed call without running it. It needs protocol version 3.
    CancelCall {
        /// The call.
        id: CallId,
    },
    /// The operator sets a contract's draw limit, also before its deployment. It needs protocol version 5.
    SetDrawLimit {
        /// The contract.
        contract: Name,
        /// The most fuel that it can reserve for a draw.
        #[serde(with = "decimal")]
        fuel: u64,
    },
    /// The operator sets or replaces the keys of deferred draws of the current or the scheduled
    /// producers. It needs protocol version 5.
    SetDrawKeys {
        /// The dealing.
        keys: DrawKeys,
    },
    /// The leader records the seed of a block's tickets. No account can send it.
    RecordSeed {
        /// The block that committed the tickets.
        height: u64,
        /// The producers' threshold signature.
        signature: ThresholdSignature,
    },
    /// The chain moves a scheduled call whose attempt overflowed to a later slot. No account can send it.
    PostponeCall {
        /// The call's contract.
        contract: Name,
        /// Its action.
        action: Name,
        /// Its key.
        #[serde(with = "decimal")]
        key: u64,
        /// The rejected attempt, which is the block's previous entry.
        attempt_id: TransactionId,
    },
    /// The operator or the contract's account removes a pending call. It needs protocol version 5.
    CancelScheduledCall {
        /// The call's contract.
        contract: Name,
        /// Its action.
        action: Name,
        /// Its key.
        #[serde(with = "decimal")]
        key: u64,
    },
    /// The chain keeps a ticket whose settlement overflowed. No account can send it. It needs protocol version 6.
    PostponeTicket {
        /// The rejected attempt, which is the block's previous entry.
        attempt_id: TransactionId,
        /// What the contract pays for that attempt.
        charge_us: u32,
    },
}

impl SystemAction {
    /// Returns the transaction's `action` field.
    pub fn name(&self) -> Name {
        <&str>::from(self)
            .parse()
            .expect("every variant name is a valid name")
    }

    /// Returns whether `rules` have this action.
    pub fn exists_under(&self, rules: &Rules) -> bool {
        (Self::VARIANTS.iter().take(rules.system_action_count))
            .any(|name| *name == <&str>::from(self))
            && self.has_valid_fields(rules)
    }

    fn has_valid_fields(&self, rules: &Rules) -> bool {
        match self {
            Self::SetRole {
                role: Some(role), ..
            } => {
                (rules.has_account_recovery || !role.can_recover)
                    && (rules.has_allowance_roles || !role.can_raise_allowances)
            }
            Self::SetSponsorship {
                sponsorship: Some(offer),
            } => offer.calls.exists_under(rules),
            Self::CreateAccount { keys, .. } => keys.iter().all(|key| key.exists_under(rules)),
            _ => (self.get_new_keys().iter()).all(|key| key.exists_under(rules)),
        }
    }

    /// Returns the transaction's `args` field.
    pub fn encode_args(&self) -> Vec<u8> {
        let mut args = encode(self).split_off(1);
        if let Self::RetryCall { proof, .. } = self {
            args.extend(proof);
        }
        if let Self::ChangeEpoch {
            draw_keys: Some(keys),
            ..
        } = self
        {
            args.extend(encode(keys));
        }
        args
    }

    /// Decodes a transaction's `action` and `args` fields as an action of any protocol version. It
    /// drops the [`base`](SystemRequest::base).
    pub fn decode(action: &Name, args: &[u8]) -> Result<Self, ErrorCode> {
        Self::decode_under(Rules::LATEST, action, args)
    }

    /// Like [`Self::decode`], but an action that `rules` lack is unknown.
    pub fn decode_under(rules: &Rules, action: &Name, args: &[u8]) -> Result<Self, ErrorCode> {
        SystemRequest::decode_under(rules, action, args).map(|request| request.action)
    }

    /// Returns the action whose fields start `args`, and the bytes after them.
    pub(crate) fn decode_prefix(
        rules: &Rules,
        action: &Name,
        args: &[u8],
    ) -> Result<(Self, Vec<u8>), ErrorCode> {
        let (_, tag) = Self::VARIANTS
            .iter()
            .take(rules.system_action_count)
            .zip(0..=u8::MAX)
            .find(|(name, _)| **name == action.as_str())
            .ok_or(ErrorCode::UnknownAction)?;
        let mut remaining = &[&[tag], args].concat()[..];
        (<Self as BorshDeserialize>::deserialize(&mut remaining).ok())
            .filter(|action| action.has_valid_fields(rules))
            .map(|action| (action, remaining.to_vec()))
            .ok_or(ErrorCode::InvalidArguments)
    }

    /// Reads the arguments of `action` from JSON.
    pub fn from_json(action: &str, args: &Value) -> Result<Self, serde_json::Error> {
        serde_json::from_value(serde_json::json!({ action: args }))
    }

    /// Returns the arguments as JSON.
    pub fn to_json(&self) -> Value {
        serde_json::json!(self)[self.name().as_str()].take()
    }
}
