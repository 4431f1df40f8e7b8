//! The account and contract records in state.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::{create_decode_error, read_extended, write_extended};
use crate::{CallScope, Hash, Name, PlayerKey, Rules, ScopeEntry, decimal};

/// What a key may authorize.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "KeyScopeJson", into = "KeyScopeJson")]
pub enum KeyScope {
    /// Any action, together with enough other full keys to reach the account's threshold.
    #[default]
    Full,
    /// Some calls, for a limited time.
    Session {
        /// The only calls that the key may sign.
        calls: CallScope,
        /// The last slot in which the key is valid.
        expiry_slot: u64,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum KeyScopeJson {
    Full,
    Session {
        #[serde(skip_serializing_if = "Option::is_none")]
        contract: Option<Name>,
        #[serde(skip_serializing_if = "Option::is_none")]
        calls: Option<Vec<ScopeEntry>>,
        expiry_slot: u64,
    },
}

impl From<KeyScope> for KeyScopeJson {
    fn from(scope: KeyScope) -> Self {
        let KeyScope::Session { calls, expiry_slot } = scope else {
            return Self::Full;
        };
        let (contract, calls) = calls.into_json_fields();
        Self::Session {
            contract,
            calls,
            expiry_slot,
        }
    }
}

impl TryFrom<KeyScopeJson> for KeyScope {
    type Error = String;

    fn try_from(json: KeyScopeJson) -> Result<Self, String> {
        Ok(match json {
            KeyScopeJson::Full => Self::Full,
            KeyScopeJson::Session {
                contract,
                calls,
                expiry_slot,
            } => Self::Session {
                calls: CallScope::from_json_fields(contract, calls)?,
                expiry_slot,
            },
        })
    }
}

/// One of an account's keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountKey {
    /// The key.
    pub public_key: PlayerKey,
    /// What the key may authorize.
    #[serde(default)]
    pub scope: KeyScope,
}

impl AccountKey {
    /// Returns `public_key` as a full key.
    pub fn full(public_key: impl Into<PlayerKey>) -> Self {
        Self {
            public_key: public_key.into(),
            scope: KeyScope::Full,
        }
    }

    /// Returns `public_key` as a session key for `calls` until `expiry_slot`.
    pub fn session(
        public_key: impl Into<PlayerKey>,
        calls: impl Into<CallScope>,
        expiry_slot: u64,
    ) -> Self {
        let calls = calls.into();
        Self {
            public_key: public_key.into(),
            scope: KeyScope::Session { calls, expiry_slot },
        }
    }

    /// Returns `public_key` as a recovery key: a session key that can only replace the account's keys.
    pub fn recovery(public_key: impl Into<PlayerKey>, expiry_slot: u64) -> Self {
        Self::session(public_key, CallScope::for_recovery(), expiry_slot)
    }

    /// Returns whether it is a [recovery key](Self::recovery).
    pub fn is_recovery(&self) -> bool {
        (self.get_calls()).is_some_and(|calls| {
            calls.names_contract(&Name::SYSTEM) && *calls == CallScope::for_recovery()
        })
    }

    /// Returns the calls of a session key.
    pub fn get_calls(&self) -> Option<&CallScope> {
        match &self.scope {
            KeyScope::Full => None,
            KeyScope::Session { calls, .. } => Some(calls),
        }
    }

    /// Returns whether `rules` have its scheme and its kind of scope.
    pub fn exists_under(&self, rules: &Rules) -> bool {
        (rules.passkeys.is_some() || !self.public_key.is_passkey())
            && self
                .get_calls()
                .is_none_or(|calls| calls.exists_under(rules))
    }
}

/// An account's stored CPU usage. The `metering` crate has the arithmetic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UsageWindow {
    /// The limit on decayed usage.
    pub allowance_us: u64,
    /// Usage at `last_charged_slot`, in microseconds times [`PRECISION`](crate::PRECISION).
    pub scaled_usage: u128,
    /// The slot of the latest charge.
    pub last_charged_slot: u64,
}

/// The operator's rights that another account may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Role {
    /// Whether it may send `create_account`.
    #[serde(default)]
    pub can_create_accounts: bool,
    /// Whether it may send `set_keys` for a player's account. It needs protocol version 3.
    #[serde(default)]
    pub can_recover: bool,
    /// Whether it may send `set_allowance` to raise a player's. It needs protocol version 5.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub can_raise_allowances: bool,
    /// The highest allowance that it grants, and that of an account that it recovers.
    #[serde(default, with = "decimal")]
    pub max_allowance_us: u64,
    /// Whether it may send `set_banned`.
    #[serde(default)]
    pub can_ban: bool,
    /// Whether it may send `set_paused`.
    #[serde(default)]
    pub can_pause: bool,
    /// The limit on its successful uses of these rights, which decay like CPU usage.
    pub actions_per_day: u32,
}

impl Role {
    /// Returns whether `other` has each right of this role, and no lower limit.
    pub(crate) fn is_subset(&self, other: &Self) -> bool {
        self.can_create_accounts <= other.can_create_accounts
            && self.can_recover <= other.can_recover
            && self.can_raise_allowances <= other.can_raise_allowances
            && self.max_allowance_us <= other.max_allowance_us
            && self.can_ban <= other.can_ban
            && self.can_pause <= other.can_pause
            && self.actions_per_day <= other.actions_per_day
    }
}

/// The bits of a role's first byte, which protocol version 2 reads as `can_create_accounts`.
const CAN_CREATE_ACCOUNTS: u8 = 1;
const CAN_RECOVER: u8 = 2;
const CAN_RAISE_ALLOWANCES: u8 = 4;

impl BorshSerialize for Role {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let select_flag = |is_set, flag| if is_set { flag } else { 0 };
        let flags = select_flag(self.can_create_accounts, CAN_CREATE_ACCOUNTS)
            | select_flag(self.can_recover, CAN_RECOVER)
            | select_flag(self.can_raise_allowances, CAN_RAISE_ALLOWANCES);
        let rest = (self.can_ban, self.can_pause, self.actions_per_day);
        BorshSerialize::serialize(&(flags, self.max_allowance_us, rest), writer)
    }
}

impl BorshDeserialize for Role {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (flags, max_allowance_us, can_ban, can_pause, actions_per_day): (u8, _, _, _, _) =
            BorshDeserialize::deserialize_reader(reader)?;
        if flags > CAN_CREATE_ACCOUNTS | CAN_RECOVER | CAN_RAISE_ALLOWANCES {
            return Err(create_decode_error(format!(
                "unsupported role flags {flags}"
            )));
        }
        Ok(Self {
            can_create_accounts: flags & CAN_CREATE_ACCOUNTS != 0,
            can_recover: flags & CAN_RECOVER != 0,
            can_raise_allowances: flags & CAN_RAISE_ALLOWANCES != 0,
            max_allowance_us,
            can_ban,
            can_pause,
            actions_per_day,
        })
    }
}

/// A role with its use so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoleGrant {
    /// The rights.
    pub role: Role,
    /// Counts one unit for each action, against an allowance of [`Role::actions_per_day`].
    pub window: UsageWindow,
}

/// An account's offer to pay for other accounts' calls.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "SponsorshipJson", into = "SponsorshipJson")]
pub struct Sponsorship {
    /// The only calls that it pays for.
    pub calls: CallScope,
    /// The allowance of each player's window with this sponsor.
    pub player_allowance_us: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SponsorshipJson {
    #[serde(skip_serializing_if = "Option::is_none")]
    contract: Option<Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    calls: Option<Vec<ScopeEntry>>,
    #[serde(with = "decimal")]
    player_allowance_us: u64,
}

impl From<Sponsorship> for SponsorshipJson {
    fn from(offer: Sponsorship) -> Self {
        let (contract, calls) = offer.calls.into_json_fields();
        Self {
            contract,
            calls,
            player_allowance_us: offer.player_allowance_us,
        }
    }
}

impl TryFrom<SponsorshipJson> for Sponsorship {
    type Error = String;

    fn try_from(json: SponsorshipJson) -> Result<Self, String> {
        Ok(Self {
            calls: CallScope::from_json_fields(json.contract, json.calls)?,
            player_allowance_us: json.player_allowance_us,
        })
    }
}

/// The value under [`state_key::account`](crate::state_key::account).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Account {
    /// The CPU allowance and usage.
    pub window: UsageWindow,
    /// The limit on the size of the code and rows of the account's contract.
    pub storage_quota_bytes: u64,
    /// Whether the account may deploy a contract under its own name.
    pub can_deploy: bool,
    /// How many distinct full keys must sign.
    pub threshold: u8,
    /// The full and session keys.
    pub keys: Vec<AccountKey>,
    /// Whether the account's transactions are refused. This field and the following need format 2.
    pub is_banned: bool,
    /// The resource charges that earlier bills could not cover, which the next bills collect.
    pub unpaid_us: u64,
    /// The rights that the operator has delegated to the account.
    pub role: Option<Box<RoleGrant>>,
    /// The calls that the account pays for.
    pub sponsorship: Option<Sponsorship>,
}

impl BorshSerialize for Account {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let limits = (self.window, self.storage_quota_bytes, self.can_deploy);
        let role = self.role.as_deref().copied();
        let extension = (
            self.is_banned,
            self.unpaid_us,
            role,
            self.sponsorship.as_ref(),
        );
        write_extended(&(limits, self.threshold, &self.keys), &extension, writer)
    }
}

impl BorshDeserialize for Account {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (
            (window, storage_quota_bytes, can_deploy, threshold, keys),
            (is_banned, unpaid_us, role, sponsorship),
        ) = read_extended(u8::deserialize_reader(reader)?, reader)?;
        Ok(Self {
            window,
            storage_quota_bytes,
            can_deploy,
            threshold,
            keys,
            is_banned,
            unpaid_us,
            role,
            sponsorship,
        })
    }
}

/// One deployment of a contract.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContractVersion {
    /// The first slot in which calls run this code.
    pub activation_slot: u64,
    /// The SHA-256 digest of the module, which holds the ABI too.
    pub code_hash: Hash,
}

impl ContractVersion {
    /// The length of the Borsh encoding.
    pub const ENCODED_BYTES: usize = size_of::<u64>() + size_of::<Hash>();
}

/// The value under [`state_key::contract`](crate::state_key::contract).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ContractRecord {
    /// The slot of the latest `deploy` action, or 0 if there was none.
    pub latest_deployment_slot: u64,
    /// The latest deployments, oldest first, so that old receipts decode with their own ABI.
    pub versions: Vec<ContractVersion>,
    /// Whether calls are refused. It needs format 2.
    pub is_paused: bool,
}

impl BorshSerialize for ContractRecord {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = (self.latest_deployment_slot, &self.versions);
        write_extended(&fields, &self.is_paused, writer)
    }
}

impl BorshDeserialize for ContractRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let ((latest_deployment_slot, versions), is_paused) =
            read_extended(u8::deserialize_reader(reader)?, reader)?;
        Ok(Self {
            latest_deployment_slot,
            versions,
            is_paused,
        })
    }
}

impl ContractRecord {
    /// The maximum length of `versions`. A further deployment drops the oldest entry.
    pub const MAX_VERSIONS: usize = 1_024;

    /// Returns the deployment that runs in `slot`.
    pub fn get_active_version(&self, slot: u64) -> Option<&ContractVersion> {
        self.versions
            .iter()
            .rev()
            .find(|version| version.activation_slot <= slot)
    }
}
