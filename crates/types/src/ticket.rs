//! Deferred draws: the ticket that a transaction commits, and the entries that settle it.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ErrorCode, Event, Hash, MAX_LIFETIME_SLOTS, Name, Rules, SystemAction, ThresholdSignature,
    Transaction, TransactionId, TransactionOptions, Version, decode, encode,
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
    /// The fuel of the action and its calls that the commit has paid for.
    pub max_fuel: u64,
    /// The caller of the action that committed it, from protocol version 6 on. Each record of tickets
    /// encodes it separately.
    #[borsh(skip)]
    pub caller: Option<Name>,
}

/// A ticket whose attempts so far have failed. It stays in the state until one executes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FailedTicket {
    /// The format version.
    pub version: Version<1>,
    /// The ticket.
    #[borsh(
        serialize_with = "write_with_caller",
        deserialize_with = "read_with_caller"
    )]
    pub ticket: Ticket,
    /// The seed of the block that committed it, from which every attempt draws.
    pub seed: Hash,
    /// The first slot whose block can hold the next attempt.
    pub due_slot: u64,
    /// The number of attempts so far.
    pub attempt_count: u32,
    /// The id of the latest attempt.
    pub transaction_id: TransactionId,
    /// Why that failed.
    pub error_code: ErrorCode,
}

fn write_with_caller(ticket: &Ticket, writer: &mut impl Write) -> io::Result<()> {
    (ticket, ticket.caller).serialize(writer)
}

fn read_with_caller(reader: &mut impl Read) -> io::Result<Ticket> {
    let (ticket, caller) = BorshDeserialize::deserialize_reader(reader)?;
    Ok(Ticket { caller, ..ticket })
}

/// What the transaction formats 4 and 5 have besides their call. Only the chain creates them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DrawTerms {
    /// The ticket. The id of a first attempt differs from it at most in the expiry.
    pub ticket_id: TransactionId,
    /// The seed of the block that committed the ticket.
    pub seed: Hash,
    /// See [`Ticket::max_fuel`].
    pub max_fuel: u64,
    /// See [`Ticket::caller`]. Only format 5 has this field and the next.
    #[borsh(skip)]
    pub caller: Option<Name>,
    /// The number of earlier attempts.
    #[borsh(skip)]
    pub attempt_index: u32,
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

    /// Returns the slot of the block that committed this ticket.
    pub fn get_commit_slot(&self) -> u64 {
        self.id.expiry_slot().saturating_sub(MAX_LIFETIME_SLOTS)
    }

    /// Returns the event that commits this ticket. Its data ends with the caller, if there is one.
    pub fn to_event(&self) -> Event {
        let mut data = encode(self);
        data.extend(self.caller.iter().flat_map(encode));
        Event {
            contract: Name::SYSTEM,
            name: Self::EVENT_NAME.parse().expect("the event's name is valid"),
            data,
        }
    }

    /// Returns the ticket that `event` commits, if any.
    pub fn from_event(event: &Event) -> Option<Self> {
        if event.contract != Name::SYSTEM || event.name.as_str() != Self::EVENT_NAME {
            return None;
        }
        let mut remaining = &event.data[..];
        let ticket = Self::deserialize(&mut remaining).ok()?;
        let caller = (!remaining.is_empty()).then(|| decode(remaining));
        Some(Self {
            caller: caller.transpose().ok()?,
            ..ticket
        })
    }

    /// Returns attempt number `attempt_index` to settle this ticket in `slot`, from the `seed` of its block.
    pub fn create_settlement(
        &self,
        rules: &Rules,
        slot: u64,
        seed: Hash,
        attempt_index: u32,
    ) -> Transaction {
        let first_expiry_slot = self.id.expiry_slot();
        let delay_slots =
            (slot.saturating_sub(first_expiry_slot)).next_multiple_of(MAX_LIFETIME_SLOTS);
        let terms = DrawTerms {
            ticket_id: self.id,
            seed,
            max_fuel: self.max_fuel,
            caller: self.caller,
            attempt_index,
        };
        let sponsor = rules.has_sponsored_settlements.then_some(self.contract);
        let call = (self.sender, self.contract, self.action, self.args.clone());
        let mut transaction =
            terms.create_transaction(call, first_expiry_slot.saturating_add(delay_slots));
        transaction.options.sponsor = sponsor;
        transaction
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
        let digest = Hash::of_value("meterchain/seed-record/v1", &height);
        Self::create_system_entry(&action, digest, signature.compute_seed(), slot, None)
    }

    /// Returns the transaction that follows, in `slot`, the rejected settlement `attempt_id` of
    /// `contract`. That could neither keep its ticket nor pay its `charge_us`.
    pub fn create_postponement(
        contract: Name,
        attempt_id: TransactionId,
        charge_us: u32,
        slot: u64,
    ) -> Transaction {
        let action = SystemAction::PostponeTicket {
            attempt_id,
            charge_us,
        };
        let digest = Hash::of_value("meterchain/ticket-postponement/v1", &attempt_id);
        Self::create_system_entry(&action, digest, Hash::ZERO, slot, Some(contract))
    }

    fn create_system_entry(
        action: &SystemAction,
        digest: Hash,
        seed: Hash,
        slot: u64,
        sponsor: Option<Name>,
    ) -> Transaction {
        let terms = Self {
            ticket_id: TransactionId::new(slot, &digest),
            seed,
            max_fuel: 0,
            caller: None,
            attempt_index: 0,
        };
        let call = (
            Name::SYSTEM,
            Name::SYSTEM,
            action.name(),
            action.encode_args(),
        );
        let mut transaction = terms.create_transaction(call, slot);
        transaction.options.sponsor = sponsor;
        transaction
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
        let mut id = replace_expiry(self.ticket_id, expiry_slot);
        (id.0[28..].iter_mut().zip(self.attempt_index.to_be_bytes()))
            .for_each(|(byte, index_byte)| *byte ^= index_byte);
        id
    }
}

impl Transaction {
    /// Returns whether it is an attempt to settle a ticket.
    pub fn is_settlement(&self) -> bool {
        self.options.draw.is_some() && self.contract != Name::SYSTEM
    }

    /// Returns whether it has format 5: a settlement or its postponement, which the contract sponsors.
    pub fn is_sponsored_draw_entry(&self) -> bool {
        self.options.draw.is_some() && self.options.sponsor.is_some()
    }
}

fn replace_expiry(mut id: TransactionId, expiry_slot: u64) -> TransactionId {
    id.0[..8].copy_from_slice(&expiry_slot.to_be_bytes());
    id
}
