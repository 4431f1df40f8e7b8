//! Everything that differs between protocol versions. No other code compares version numbers.

mod billing;
mod commitment;
mod engine;
mod scheduling;

pub use self::billing::{OwedCallLimits, PasskeyPrice, ResourceRules, TieredPrice};
pub use self::commitment::Commitment;
pub use self::engine::{
    DrawCeiling, DrawLimits, EngineRules, FuelCost, FuelSchedule, InstructionPrices, PagePrices,
    ProtectedFuel, TimeRules,
};
pub use self::scheduling::ScheduleRules;
use crate::{Incarnation, LocalFault};

/// The newest protocol version that this build implements. New chains start on it.
pub const PROTOCOL_VERSION: u32 = Rules::LATEST.version;

/// The rules of one protocol version. A block runs under those of its epoch.
#[derive(Debug, PartialEq, Eq)]
pub struct Rules {
    /// The protocol version. It identifies the rules in headers, messages and cache keys; a rule
    /// that depends on it gets a field of its own.
    pub version: u32,
    /// The prices, limits and imports of contracts.
    pub engine: EngineRules,
    /// Whether producers lead in the order in which the operator lists them, not in that of their keys.
    pub keeps_producer_order: bool,
    /// Whether a substitute leads the views of a producer that has missed its turns.
    pub has_substitutes: bool,
    /// Whether a producer votes to notarize a block before its replay has ended.
    pub has_early_votes: bool,
    /// Whether a recorded time below that of an earlier transaction makes the block invalid.
    pub has_ordered_times: bool,
    /// The tree behind the state root.
    pub commitment: Commitment,
    /// Whether `receipts_hash` is the root of a [`ReceiptTree`](crate::ReceiptTree).
    pub has_receipt_tree: bool,
    /// Whether that tree also covers all signed fields of each transaction, and the
    /// [`EntryTotals`](crate::EntryTotals).
    pub has_complete_receipt_tree: bool,
    /// The prices and limits of bytes, cold keys, compilation and rejections, if there are any.
    pub resources: Option<ResourceRules>,
    /// Whether a transaction may name a sponsor or an ABI fingerprint.
    pub has_transaction_options: bool,
    /// Whether a transaction may have format 3, with an incarnation and an idempotency key.
    pub has_idempotency_keys: bool,
    /// How many variants of [`SystemAction`](crate::SystemAction) exist, counted from the first.
    pub system_action_count: usize,
    /// How many calls a contract may make after a draw. They run once its action has returned.
    pub max_deferred_calls: usize,
    /// Whether a transaction's limits start anew at its first draw, and each call after a draw has
    /// a receipt and stays owed until it succeeds.
    pub has_isolated_draws: bool,
    /// Whether what sponsored bills leave unpaid is kept apart from the sender's own `unpaid_us`.
    pub has_sponsored_unpaid: bool,
    /// Whether a role can have `can_recover`.
    pub has_account_recovery: bool,
    /// Whether the seed of a block after many skipped views depends on its slot.
    pub has_slot_in_resumed_seed: bool,
    /// Whether headers, votes and seeds depend on the [`Incarnation`].
    pub has_incarnations: bool,
    /// Whether a change of an account can have a [`base`](crate::SystemRequest::base).
    pub has_account_bases: bool,
    /// Whether accounts have [`ChangeSlots`](crate::ChangeSlots).
    pub has_change_slots: bool,
    /// Whether a key beyond an account's limit fails as `too_many_keys`.
    pub has_key_limit_error: bool,
    /// Whether an offer also pays for adding a session key of its contract, and for removing a key.
    pub has_sponsored_sessions: bool,
    /// Whether a session key or an offer can list several contracts, or single actions.
    pub has_scope_lists: bool,
    /// The price of a passkey's signature, if an account can have one.
    pub passkeys: Option<PasskeyPrice>,
    /// Whether the state lists the accounts of each full key.
    pub has_key_index: bool,
    /// Whether a role can have `can_raise_allowances`.
    pub has_allowance_roles: bool,
    /// Whether a sponsor is charged at once for the resources that a bill does not cover.
    pub has_sponsor_overdrafts: bool,
    /// Whether every payer is. Nothing then stays unpaid, and what an earlier version left is dropped.
    pub has_sender_overdrafts: bool,
    /// Whether the removal of a key and the redemption of a recovery link need no allowance.
    pub has_exempt_revocations: bool,
    /// Whether a recovery key signs only the replacement of its own account's keys.
    pub restricts_recovery_keys: bool,
    /// Whether contracts can commit tickets, which the chain settles from a threshold seed.
    pub has_deferred_draws: bool,
    /// Whether settlements have format 5: a ticket keeps its caller and stays pending until an attempt
    /// executes, and its contract pays for what the commit has not.
    pub has_sponsored_settlements: bool,
    /// Whether a recovery ends the account's sponsorship.
    pub ends_sponsorship_on_recovery: bool,
    /// Whether an overflowing division or conversion is `arithmetic_overflow`, and `cpu_exceeded`
    /// cannot replace that code.
    pub rejects_every_overflow: bool,
    /// If present, owed calls count against these limits instead of their debtor's storage usage.
    pub owed_call_limits: Option<OwedCallLimits>,
    /// Whether a deployment that fails because `max_cpu_us` does not cover its compilation owes that.
    pub charges_uncovered_compilation: bool,
    /// Whether a reservation defers the charge for a module before a draw, as it does after one.
    pub defers_module_charges: bool,
    /// Whether the path that is charged for an absent key goes on past the key's end, to a leaf.
    pub charges_paths_to_leaves: bool,
    /// `None` if contracts cannot schedule calls.
    pub scheduled_calls: Option<ScheduleRules>,
}

impl Rules {
    /// Protocol version 1. It is released, so no value may change.
    pub const V1: &'static Self = &Self {
        version: 1,
        engine: EngineRules::V1,
        has_sponsored_settlements: false,
        has_deferred_draws: false,
        scheduled_calls: None,
        keeps_producer_order: false,
        has_substitutes: false,
        has_early_votes: false,
        has_ordered_times: false,
        commitment: Commitment::Hashed,
        has_receipt_tree: false,
        has_complete_receipt_tree: false,
        resources: None,
        has_transaction_options: false,
        has_idempotency_keys: false,
        system_action_count: 9,
        max_deferred_calls: 0,
        has_isolated_draws: false,
        has_sponsored_unpaid: false,
        has_account_recovery: false,
        has_slot_in_resumed_seed: false,
        has_incarnations: false,
        has_account_bases: false,
        has_change_slots: false,
        has_key_limit_error: false,
        has_sponsored_sessions: false,
        has_scope_lists: false,
        passkeys: None,
        has_key_index: false,
        has_allowance_roles: false,
        has_sponsor_overdrafts: false,
        has_sender_overdrafts: false,
        has_exempt_revocations: false,
        restricts_recovery_keys: false,
        ends_sponsorship_on_recovery: false,
        rejects_every_overflow: false,
        owed_call_limits: None,
        charges_uncovered_compilation: true,
        defers_module_charges: false,
        charges_paths_to_leaves: true,
    };

    /// Protocol version 2. It is released, so no value may change.
    pub const V2: &'static Self = &Self {
        version: 2,
        engine: EngineRules::V2,
        has_sponsored_settlements: false,
        has_deferred_draws: false,
        scheduled_calls: None,
        keeps_producer_order: false,
        has_substitutes: false,
        has_early_votes: false,
        has_ordered_times: false,
        commitment: Commitment::Ordered,
        has_receipt_tree: false,
        has_complete_receipt_tree: false,
        resources: Some(ResourceRules::V2),
        has_transaction_options: true,
        has_idempotency_keys: false,
        system_action_count: 14,
        max_deferred_calls: 128,
        has_isolated_draws: false,
        has_sponsored_unpaid: false,
        has_account_recovery: false,
        has_slot_in_resumed_seed: false,
        has_incarnations: false,
        has_account_bases: false,
        has_change_slots: false,
        has_key_limit_error: false,
        has_sponsored_sessions: false,
        has_scope_lists: false,
        passkeys: None,
        has_key_index: false,
        has_allowance_roles: false,
        has_sponsor_overdrafts: false,
        has_sender_overdrafts: false,
        has_exempt_revocations: false,
        restricts_recovery_keys: false,
        ends_sponsorship_on_recovery: false,
        rejects_every_overflow: false,
        owed_call_limits: None,
        charges_uncovered_compilation: true,
        defers_module_charges: false,
        charges_paths_to_leaves: true,
    };

    /// Protocol version 3. It is released, so no value may change.
    pub const V3: &'static Self = &Self {
        version: 3,
        engine: EngineRules::V3,
        keeps_producer_order: true,
        resources: Some(ResourceRules::V3),
        system_action_count: 16,
        has_isolated_draws: true,
        has_sponsored_unpaid: true,
        has_account_recovery: true,
        has_slot_in_resumed_seed: true,
        ..*Self::V2
    };

    /// Protocol version 4. It is released, so no value may change.
    pub const V4: &'static Self = &Self {
        version: 4,
        has_account_bases: true,
        ends_sponsorship_on_recovery: true,
        rejects_every_overflow: true,
        owed_call_limits: Some(OwedCallLimits {
            sender_bytes: 32 << 10,
            min_debtor_bytes: 1 << 20,
            guaranteed_sender_bytes: None,
        }),
        charges_uncovered_compilation: false,
        defers_module_charges: true,
        resources: Some(ResourceRules::V3),
        ..*Self::V3
    };

    /// Protocol version 5. It is released, so no value may change.
    pub const V5: &'static Self = &Self {
        version: 5,
        engine: EngineRules::V5,
        scheduled_calls: Some(ScheduleRules::V5),
        system_action_count: 21,
        has_incarnations: true,
        has_deferred_draws: true,
        has_substitutes: true,
        has_early_votes: true,
        has_slot_in_resumed_seed: false,
        has_ordered_times: true,
        has_receipt_tree: true,
        has_idempotency_keys: true,
        has_change_slots: true,
        charges_paths_to_leaves: false,
        owed_call_limits: Some(OwedCallLimits {
            sender_bytes: 32 << 10,
            min_debtor_bytes: 1 << 20,
            guaranteed_sender_bytes: Some(1 << 10),
        }),
        has_key_limit_error: true,
        has_sponsored_sessions: true,
        has_scope_lists: true,
        passkeys: Some(PasskeyPrice {
            charge_us: 100,
            fuel: 200_000,
        }),
        has_key_index: true,
        has_allowance_roles: true,
        has_sponsor_overdrafts: true,
        resources: Some(ResourceRules::V3),
        ..*Self::V4
    };

    /// Protocol version 6.
    pub const V6: &'static Self = &Self {
        version: 6,
        engine: EngineRules::V6,
        has_sender_overdrafts: true,
        has_exempt_revocations: true,
        restricts_recovery_keys: true,
        scheduled_calls: Some(ScheduleRules::V6),
        system_action_count: 22,
        has_sponsored_settlements: true,
        has_complete_receipt_tree: true,
        resources: Some(ResourceRules::V3),
        ..*Self::V5
    };

    /// The rules of [`PROTOCOL_VERSION`].
    pub const LATEST: &'static Self = Self::V6;

    /// Every version that this build implements, oldest first.
    pub const ALL: [&'static Self; 6] =
        [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5, Self::V6];

    /// Returns what the headers, votes and seeds of `incarnation` carry under these rules.
    pub fn mask_incarnation(&self, incarnation: Incarnation) -> Incarnation {
        match self.has_incarnations {
            true => incarnation,
            false => Incarnation::default(),
        }
    }

    /// Returns the rules of `version`, or `None` if this build does not implement it.
    pub fn find(version: u32) -> Option<&'static Self> {
        Self::ALL.into_iter().find(|rules| rules.version == version)
    }

    /// Returns the rules of `version`, which governs the chain from `height` on.
    pub fn resolve(version: u32, height: u64) -> Result<&'static Self, LocalFault> {
        Self::find(version).ok_or(LocalFault::UpgradeRequired {
            height,
            required: version,
            supported: PROTOCOL_VERSION,
        })
    }
}
