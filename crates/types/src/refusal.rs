//! Why a node does not admit a transaction. A refusal is not recorded in any block.

use crate::Name;

/// The reason for a refusal. Serializing it gives the API's `details` object.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, strum::IntoStaticStr)]
#[serde(untagged)]
#[strum(serialize_all = "snake_case")]
#[expect(
    missing_docs,
    reason = "the error messages document the variants and their fields"
)]
pub enum Refusal {
    #[error("malformed transaction: {reason}")]
    Malformed { reason: String },
    #[error("expiry_slot {expiry_slot} is not after final slot {final_slot}")]
    Expired { expiry_slot: u64, final_slot: u64 },
    #[error("expiry_slot {expiry_slot} exceeds the maximum {max_expiry_slot}")]
    ExpiryTooFar {
        expiry_slot: u64,
        max_expiry_slot: u64,
    },
    #[error(
        "the transaction is for incarnation {incarnation}, but the chain is in incarnation {chain_incarnation}; each recovery starts one, and a transaction that names none is for incarnation 0"
    )]
    WrongIncarnation {
        incarnation: u32,
        chain_incarnation: u32,
    },
    #[error("max_cpu_us {max_cpu_us} is outside the range {minimum_us} to {maximum_us}")]
    InvalidMaxCpu {
        max_cpu_us: u64,
        minimum_us: u64,
        maximum_us: u64,
    },
    #[error("account {account} does not exist")]
    UnknownAccount { account: Name },
    #[error("the signing keys do not authorize account {account} to call {contract}.{action}")]
    #[strum(serialize = "invalid_signature")]
    Unauthorized {
        account: Name,
        contract: Name,
        action: Name,
    },
    #[error("a signature does not verify for this transaction and chain id")]
    InvalidSignature {},
    #[error(
        "max_cpu_us {required_us} exceeds the available allowance of {available_us} us at height {height}"
    )]
    AllowanceExceeded {
        height: u64,
        #[serde(with = "crate::decimal")]
        required_us: u64,
        #[serde(with = "crate::decimal")]
        available_us: u64,
        retry_slot: Option<u64>,
    },
    #[error("account {account} is banned")]
    AccountBanned { account: Name },
    #[error("contract {contract} is paused")]
    ContractPaused { contract: Name },
    #[error("account {sponsor} does not sponsor {contract}.{action}")]
    NotSponsored {
        sponsor: Name,
        contract: Name,
        action: Name,
    },
    #[error(
        "account {account} has {unpaid_us} us of unpaid charges, which this call would not repay; first send a call with the suggested max_cpu_us, and under protocol version 2 without a sponsor"
    )]
    UnpaidCharges {
        account: Name,
        #[serde(with = "crate::decimal")]
        unpaid_us: u64,
    },
    #[error(
        "the arguments of {contract}.{action} were encoded for an incompatible ABI; load the contract's current ABI and build the transaction again"
    )]
    AbiMismatch { contract: Name, action: Name },
    #[error(
        "account {account} has reached its limit of pending transactions; retry once some are final"
    )]
    PendingLimit { account: Name },
    #[error(
        "transactions of account {account} were rejected repeatedly, so its calls of {contract}.{action} are rate limited; retry later"
    )]
    SenderThrottled {
        account: Name,
        contract: Name,
        action: Name,
    },
    #[error("the mempool is full; retry later or at another node")]
    MempoolFull {},
    #[error("the node has not caught up with the network")]
    NotReady {},
}

impl Refusal {
    /// Returns the API's error code.
    pub fn code(&self) -> &'static str {
        self.into()
    }

    /// Returns whether the same request can pass later without any other transaction.
    pub fn is_retryable(&self) -> bool {
        if let Self::WrongIncarnation {
            incarnation,
            chain_incarnation,
        } = self
        {
            return incarnation > chain_incarnation;
        }
        matches!(
            self,
            Self::AllowanceExceeded {
                retry_slot: Some(_),
                ..
            } | Self::ExpiryTooFar { .. }
                | Self::PendingLimit { .. }
                | Self::SenderThrottled { .. }
                | Self::MempoolFull {}
                | Self::NotReady {}
        )
    }
}
