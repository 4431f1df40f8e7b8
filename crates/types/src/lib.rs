//! The data that nodes agree on, and its canonical Borsh encoding.
#![cfg_attr(
    not(test),
    deny(
        clippy::disallowed_methods,
        clippy::disallowed_types,
        clippy::arithmetic_side_effects,
        clippy::as_conversions
    )
)]

mod account;
mod account_revision;
mod block;
mod byte_array;
mod call;
mod call_scope;
mod certificate;
mod change_slots;
mod commitment;
mod cost;
pub mod decimal;
mod draw_keys;
mod encoded_receipt;
mod encoding;
mod epoch;
mod fault;
mod genesis;
mod hash;
mod incarnation;
mod keys;
mod name;
mod player_key;
mod receipt;
mod receipt_tree;
mod refusal;
mod rules;
mod scheduled_call;
mod slot;
pub mod state_key;
mod system_action;
mod system_request;
mod ticket;
pub mod timing;
mod transaction;

pub use account::{
    Account, AccountKey, ContractRecord, ContractVersion, KeyScope, Role, RoleGrant, Sponsorship,
    UsageWindow,
};
pub use account_revision::AccountRevision;
pub use block::{Block, BlockContext, BlockEntry, BlockHeader, SignedHeader};
pub use call::{CallId, CallProof, CallReceipt, DeferredCall, OwedCall, OwedCallDigest};
pub use call_scope::{CallScope, InvalidScope, MAX_SCOPE_ENTRIES, ScopeEntry};
pub use certificate::{Certificate, FinalBlock};
pub use change_slots::ChangeSlots;
pub use commitment::{BodyCommitments, BodyHasher, HashedEntries};
pub use cost::ResourceCost;
pub use draw_keys::{Coefficient, DrawKeys, ThresholdSignature, compute_producers_hash};
pub use encoded_receipt::EncodedReceipt;
pub use encoding::{
    DecodeError, Version, decode, encode, encode_into, get_encoded_length, read_bounded_vec,
    read_extended, write_extended,
};
pub use epoch::{
    EpochConfig, InvalidEpoch, LeaderSchedule, MAX_BLOCK_BYTES, MAX_PRODUCERS, MissedTurn,
    MissedTurns, Parameters, Producer, compute_epoch_base,
};
pub use fault::LocalFault;
pub use genesis::{
    Genesis, GenesisAccount, GenesisContract, GenesisItem, GenesisRow, GenesisSource,
};
pub use hash::Hash;
pub use incarnation::{Incarnation, Lineage, Recovery};
pub use keys::{PublicKey, SeedKey, SeedProof, Signature};
pub use name::{InvalidName, Name};
pub use player_key::{
    Assertion, Authorization, InvalidPlayerKey, KeyScheme, MAX_ASSERTION_BYTES, PlayerKey,
    PlayerKeyId,
};
pub use receipt::{ErrorCode, Event, FailedCall, Input, LeadingResult, Outcome, Receipt};
pub use receipt_tree::{EntryTotals, ReceiptProof, ReceiptTree};
pub use refusal::Refusal;
pub use rules::*;
pub use scheduled_call::{
    SCHEDULE_QUEUE_PREFIX, SCHEDULED_CALL_PREFIX, ScheduledCall, ScheduledCallFailure,
    ScheduledCallId,
};
pub use slot::{
    MAX_LIFETIME_SLOTS, PRECISION, SEED_HISTORY_LENGTH, SLOT_DURATION_US, WINDOW_SLOTS,
    get_block_time_us, get_slot,
};
pub use system_action::SystemAction;
pub use system_request::{AccountBase, SystemRequest};
pub use ticket::{DrawTerms, FailedTicket, Ticket};
pub use transaction::{
    AbiFingerprint, CallRef, LeadingCall, MAX_AUTHORIZATIONS, MAX_CALLS, MAX_TRANSACTION_BYTES,
    SignedTransaction, Transaction, TransactionId, TransactionOptions,
};
