//! Deferred draws: the ticket that a transaction commits, and the two entries that settle it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Event, Hash, MAX_LIFETIME_SLOTS, Name, SystemAction, ThresholdSignature, Transaction,
    TransactionId, TransactionOptions, decode, encode,
};

/// A call that the chain runs once, with random bytes that nobody knew when it was committed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    /// See [`Ticket::compute_id`].
    pub id: TransactionId,
    /// The sender of the transaction that committed it.
    pub sender: Name,
    /// The contract that committed it, and that it calls.
    pub contract: Name,
    /// The action that settles it.
    pub action: Name,
    /// That action's arguments.
    pub args: Vec<u8>,
    /// The fuel that the action and its calls can use, which the commit has paid for.
    pub max_fuel: u64,
}

/// What the transaction format 4 has besides its call. Only the chain creates that format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DrawTerms {
    /// The ticket. The entry's id differs from it at most in the expiry.
    pub ticket_id: TransactionId,
    /// The seed of the block that committed the ticket.
    pub seed: Hash,
    /// See [`Ticket::max_fuel`].
    pub max_fuel: u64,
}

impl Ticket {
    /// The event of `system` that commits a ticket.
    pub const EVENT_NAME: &str = "ticket";

    /// Returns the id of ticket number `index` of the transaction `transaction_id`, which runs in
    /// `slot`. It is also the id of the settlement, unless that is over a lifetime late.
    pub fn compute_id(transaction_id: &TransactionId, index: u32, slot: u64) -> TransactionId {
        let digest = Hash::of_value("meterchain/ticket/v1", &(transaction_id, index));
        TransactionId::new(slot.saturating_add(MAX_LIFETIME_SLOTS), &digest)
    }

    /// Returns the id that a settlement has once `id` has expired.
    pub fn compute_next_id(id: TransactionId) -> TransactionId {
        replace_expiry(id, id.expiry_slot().saturating_add(MAX_LIFETIME_SLOTS))
    }

    /// Returns the event that commits this ticket.
    pub fn to_event(&self) -> Event {
        Event {
            contract: Name::SYSTEM,
            name: Self::EVENT_NAME.parse().expect("the event's name is valid"),
            data: encode(self),
        }
    }

    /// Returns the ticket that `event` commits, if any.
    pub fn from_event(event: &Event) -> Option<Self> {
        (event.contract == Name::SYSTEM && event.name.as_str() == Self::EVENT_NAME)
            .then(|| decode(&event.data).ok())?
    }

    /// Returns the transaction that settles this ticket in `slot`, from the `seed` of its block.
    pub fn create_settlement(&self, slot: u64, seed: Hash) -> Transaction {
        let first_expiry_slot = self.id.expiry_slot();
        let delay_slots =
            (slot.saturating_sub(first_expiry_slot)).next_multiple_of(MAX_LIFETIME_SLOTS);
        let terms = DrawTerms {
            ticket_id: self.id,
            seed,
            max_fuel: self.max_fuel,
        };
        let call = (self.sender, self.contract, self.action, self.args.clone());
        terms.create_transaction(call, first_expiry_slot.saturating_add(delay_slots))
    }
}

impl DrawTerms {
    /// Returns the transaction that records, in `slot`, the seed of the tickets of block `height`.
    pub fn create_seed_record(
        height: u64,
        signature: ThresholdSignature,
        slot: u64,
    ) -> Transaction {
        let action = SystemAction::RecordSeed { height, signature };
        let terms = Self {
            ticket_id: TransactionId::new(
                slot,
                &Hash::of_value("meterchain/seed-record/v1", &height),
            ),
            seed: signature.compute_seed(),
            max_fuel: 0,
        };
        let call = (
            Name::SYSTEM,
            Name::SYSTEM,
            action.name(),
            action.encode_args(),
        );
        terms.create_transaction(call, slot)
    }

    pub(crate) fn create_transaction(
        self,
        (sender, contract, action, args): (Name, Name, Name, Vec<u8>),
        expiry_slot: u64,
    ) -> Transaction {
        Transaction {
            sender,
            contract,
            action,
            args,
            max_cpu_us: 0,
            expiry_slot,
            salt: 0,
            options: TransactionOptions {
                draw: Some(Box::new(self)),
                ..TransactionOptions::default()
            },
        }
    }

    /// Returns the id of the entry with `expiry_slot`.
    pub(crate) fn compute_entry_id(&self, expiry_slot: u64) -> TransactionId {
        replace_expiry(self.ticket_id, expiry_slot)
    }
}

fn replace_expiry(mut id: TransactionId, expiry_slot: u64) -> TransactionId {
    id.0[..8].copy_from_slice(&expiry_slot.to_be_bytes());
    id
}
