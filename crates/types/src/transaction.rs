//! Transactions, their ids and their authorizations.

use std::hint::black_box;
use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::byte_array::define_byte_array;
use crate::encoding::{create_decode_error, encode_inline, read_extended, write_extended};
use crate::{Authorization, DrawTerms, Hash, Name, encode, get_encoded_length};

/// The maximum encoded size of a signed transaction. A deployment carries its module.
pub const MAX_TRANSACTION_BYTES: usize = 576 * 1024;
/// The maximum number of signatures on one transaction.
pub const MAX_AUTHORIZATIONS: usize = 16;
/// The maximum number of calls in one transaction.
pub const MAX_CALLS: usize = 8;
/// An encoding of up to this size, which covers a usual game action, needs no allocation of its own.
const INLINE_ENCODING_BYTES: usize = 200;
const CACHE_LINE_BYTES: usize = 64;
/// The format of a transaction that names an incarnation.
const FORMAT_3: u8 = 3;
/// The format of the entries of deferred draws, which only the chain creates.
const FORMAT_4: u8 = 4;
/// Extends format 4 with a sponsor, a caller and the index of the attempt.
const FORMAT_5: u8 = 5;

define_byte_array!(
    /// The big-endian `expiry_slot` (8 bytes), then 24 bytes of a digest; see [`Transaction::compute_id`].
    TransactionId, 32
);

impl TransactionId {
    pub(crate) fn new(expiry_slot: u64, digest: &Hash) -> Self {
        let mut bytes = [0; 32];
        bytes[..8].copy_from_slice(&expiry_slot.to_be_bytes());
        bytes[8..].copy_from_slice(&digest.0[..24]);
        Self(bytes)
    }

    /// Returns the last slot whose block may hold the transaction.
    pub fn expiry_slot(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|index| self.0[index]))
    }
}

define_byte_array!(
    /// Identifies the names, order and types of an action's arguments; see `docs/reference/abi.md`.
    AbiFingerprint, 8
);

/// A call that precedes the last one of its transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeadingCall {
    /// The contract to call.
    pub contract: Name,
    /// The action to run.
    pub action: Name,
    /// The action's Borsh-encoded arguments.
    pub args: Vec<u8>,
    /// The fingerprint of the action that `args` were encoded for.
    pub abi_fingerprint: Option<AbiFingerprint>,
}

/// Any call of a transaction, with the fields of a [`LeadingCall`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "`LeadingCall` documents the fields")]
pub struct CallRef<'a> {
    pub contract: &'a Name,
    pub action: &'a Name,
    pub args: &'a [u8],
    pub abi_fingerprint: Option<AbiFingerprint>,
}

/// The fields that the transaction formats 2 and 3 add. A transaction that sets none has format 1.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransactionOptions {
    /// The account that pays in place of the sender, under its [`Sponsorship`](crate::Sponsorship).
    pub sponsor: Option<Name>,
    /// The fingerprint of the action that `args` were encoded for.
    pub abi_fingerprint: Option<AbiFingerprint>,
    /// The number of the latest recovery of the chain that the signer knows. It selects format 3.
    pub incarnation: Option<u32>,
    /// The calls that run before the transaction's own, all with its outcome. They need format 3.
    pub leading_calls: Box<[LeadingCall]>,
    /// Selects format 4, which has none of the other options, no `max_cpu_us`, salt or signature. With a
    /// `sponsor`, it selects format 5.
    pub draw: Option<Box<DrawTerms>>,
}

/// The calls that a sender asks the chain to run. Its own fields hold the last call, which is usually
/// the only one and alone may draw. [`Self::iter_calls`] returns all of them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    /// The account that authorizes the action, and pays for it unless there is a sponsor.
    pub sender: Name,
    /// The contract to call, or [`Name::SYSTEM`].
    pub contract: Name,
    /// The action to run.
    pub action: Name,
    /// The action's Borsh-encoded arguments.
    pub args: Vec<u8>,
    /// The largest bill that the sender accepts.
    pub max_cpu_us: u64,
    /// The last slot whose block may hold the transaction.
    pub expiry_slot: u64,
    /// Distinguishes calls that are otherwise equal. In format 3 it is the idempotency key.
    pub salt: u64,
    /// The sponsor, the ABI fingerprint and the incarnation.
    pub options: TransactionOptions,
}

/// The fields that start format 3 and that its id covers.
struct Identity<'a>(&'a Transaction);

impl BorshSerialize for Identity<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self(transaction) = self;
        // No decoder accepts the saturated count.
        let call_count = u8::try_from(transaction.call_count()).unwrap_or(u8::MAX);
        (FORMAT_3, &transaction.sender, call_count).serialize(writer)?;
        for call in transaction.iter_calls() {
            (call.contract, call.action, call.args).serialize(writer)?;
        }
        (transaction.expiry_slot, transaction.salt).serialize(writer)
    }
}

fn check_call_count(call_count: usize) -> Result<(), String> {
    match call_count {
        1..=MAX_CALLS => Ok(()),
        _ => Err(format!(
            "transaction has {call_count} calls, expected 1 to {MAX_CALLS}"
        )),
    }
}

impl BorshSerialize for Transaction {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(terms) = &self.options.draw {
            let call = (&self.sender, &self.contract, &self.action, &self.args);
            let fields = (call, self.expiry_slot, terms);
            return match self.options.sponsor {
                None => (FORMAT_4, fields).serialize(writer),
                Some(sponsor) => {
                    (FORMAT_5, fields, sponsor, terms.caller, terms.attempt_index).serialize(writer)
                }
            };
        }
        let extension = (self.options.sponsor, self.options.abi_fingerprint);
        if let Some(incarnation) = self.options.incarnation {
            let terms = (self.max_cpu_us, incarnation, self.options.sponsor);
            (Identity(self), terms).serialize(writer)?;
            return (self.iter_calls()).try_for_each(|call| call.abi_fingerprint.serialize(writer));
        }
        let call = (&self.sender, &self.contract, &self.action, &self.args);
        let fields = (call, self.max_cpu_us, self.expiry_slot, self.salt);
        write_extended(&fields, &extension, writer)
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let format = u8::deserialize_reader(reader)?;
        let (sender, contract, action, args, max_cpu_us, expiry_slot, salt, extension);
        let (mut incarnation, mut leading_calls) = (None, Vec::new());
        match format {
            1 | 2 => {
                (
                    (
                        sender,
                        contract,
                        action,
                        args,
                        max_cpu_us,
                        expiry_slot,
                        salt,
                    ),
                    extension,
                ) = read_extended(format, reader)?;
            }
            FORMAT_3 => {
                sender = Name::deserialize_reader(reader)?;
                let call_count = u8::deserialize_reader(reader)?;
                check_call_count(call_count.into()).map_err(create_decode_error)?;
                for _ in 1..call_count {
                    let (contract, action, args) = BorshDeserialize::deserialize_reader(reader)?;
                    leading_calls.push(LeadingCall {
                        contract,
                        action,
                        args,
                        abi_fingerprint: None,
                    });
                }
                (contract, action, args, expiry_slot, salt, max_cpu_us) =
                    BorshDeserialize::deserialize_reader(reader)?;
                incarnation = Some(u32::deserialize_reader(reader)?);
                let sponsor = Option::deserialize_reader(reader)?;
                for call in &mut leading_calls {
                    call.abi_fingerprint = Option::deserialize_reader(reader)?;
                }
                extension = (sponsor, Option::deserialize_reader(reader)?);
            }
            FORMAT_4 | FORMAT_5 => {
                let (call, expiry_slot, mut terms): (_, _, DrawTerms) =
                    BorshDeserialize::deserialize_reader(reader)?;
                let mut sponsor = None;
                if format == FORMAT_5 {
                    sponsor = Some(Name::deserialize_reader(reader)?);
                    (terms.caller, terms.attempt_index) =
                        BorshDeserialize::deserialize_reader(reader)?;
                }
                let mut transaction = terms.create_transaction(call, expiry_slot);
                transaction.options.sponsor = sponsor;
                return Ok(transaction);
            }
            _ => {
                return Err(create_decode_error(format!(
                    "unsupported format version {format}, expected 1 to {FORMAT_5}"
                )));
            }
        }
        let (sponsor, abi_fingerprint) = extension;
        Ok(Self {
            sender,
            contract,
            action,
            args,
            max_cpu_us,
            expiry_slot,
            salt,
            options: TransactionOptions {
                sponsor,
                abi_fingerprint,
                incarnation,
                leading_calls: leading_calls.into(),
                draw: None,
            },
        })
    }
}

impl Transaction {
    /// Returns the number of its calls.
    pub fn call_count(&self) -> usize {
        self.options.leading_calls.len().saturating_add(1)
    }

    /// Returns its calls in the order in which they run.
    #[inline]
    pub fn iter_calls(&self) -> impl Iterator<Item = CallRef<'_>> + Clone {
        let leading_calls = self.options.leading_calls.iter().map(|call| CallRef {
            contract: &call.contract,
            action: &call.action,
            args: &call.args,
            abi_fingerprint: call.abi_fingerprint,
        });
        leading_calls.chain([CallRef {
            contract: &self.contract,
            action: &self.action,
            args: &self.args,
            abi_fingerprint: self.options.abi_fingerprint,
        }])
    }

    /// Checks the number of calls, and that several have format 3 and include no system action.
    pub fn check_calls(&self) -> Result<(), String> {
        if self.options.leading_calls.is_empty() {
            return Ok(());
        }
        check_call_count(self.call_count())?;
        if self.options.incarnation.is_none() {
            return Err("several calls in one transaction need protocol version 5".to_owned());
        }
        match self
            .iter_calls()
            .find(|call| *call.contract == Name::SYSTEM)
        {
            Some(call) => Err(format!(
                "system.{} must be the only call of its transaction",
                call.action
            )),
            None => Ok(()),
        }
    }

    /// Returns the account whose usage window is charged: the sponsor, or else the sender.
    pub fn get_payer(&self) -> Name {
        self.options.sponsor.unwrap_or(self.sender)
    }

    /// Returns whether it runs a contract's code, as every action does except those of `system`
    /// other than `retry_call`.
    pub fn runs_contract(&self) -> bool {
        self.contract != Name::SYSTEM || self.action.as_str() == "retry_call"
    }

    /// Returns the id, which does not depend on the signatures. In format 3 it does not depend on
    /// `max_cpu_us`, the sponsor, the fingerprints or the incarnation either,
    /// so at most one of the copies that differ in those runs.
    pub fn compute_id(&self) -> TransactionId {
        let encoded = encode(self);
        self.derive_id(&encoded, || compute_digest(&encoded))
    }

    /// `encoded` starts with the encoding of `self`, whose digest `get_digest` returns.
    fn derive_id(&self, encoded: &[u8], get_digest: impl FnOnce() -> Hash) -> TransactionId {
        if let Some(terms) = &self.options.draw {
            return terms.compute_entry_id(self.expiry_slot);
        }
        let digest = match self.options.incarnation {
            Some(_) => {
                let identity = &encoded[..get_encoded_length(&Identity(self))];
                Hash::of_parts(&[b"meterchain/transaction-id/v1", identity])
            }
            None => get_digest(),
        };
        TransactionId::new(self.expiry_slot, &digest)
    }

    /// Returns the 32 bytes that each key signs on the chain `chain_id`.
    pub fn compute_signing_message(&self, chain_id: &Hash) -> Hash {
        bind_to_chain(chain_id, &compute_digest(&encode(self)))
    }
}

fn compute_digest(encoded_body: &[u8]) -> Hash {
    Hash::of_parts(&[b"meterchain/transaction/v1", encoded_body])
}

fn bind_to_chain(chain_id: &Hash, digest: &Hash) -> Hash {
    Hash::of_parts(&[b"meterchain/authorization/v1", &chain_id.0, &digest.0])
}

/// A transaction with its authorizations. Clones share one allocation.
///
/// Decoding checks the size and the number of authorizations, but no signature.
#[derive(Clone, Debug)]
pub struct SignedTransaction(Arc<SignedParts>);

#[derive(Debug)]
struct SignedParts {
    id: TransactionId,
    digest: Hash,
    body: Transaction,
    authorizations: SmallVec<[Authorization; 1]>,
    encoded: SmallVec<[u8; INLINE_ENCODING_BYTES]>,
}

impl SignedTransaction {
    /// Attaches `authorizations` to `body`.
    pub fn new(body: Transaction, authorizations: Vec<Authorization>) -> Self {
        Self::from_parts(body, SmallVec::from_iter(authorizations))
    }

    fn from_parts(body: Transaction, authorizations: SmallVec<[Authorization; 1]>) -> Self {
        let encoded = encode_inline(&(&body, &authorizations[..]));
        let digest = compute_digest(&encoded[..get_encoded_length(&body)]);
        let id = body.derive_id(&encoded, || digest);
        Self(Arc::new(SignedParts {
            id,
            digest,
            body,
            authorizations,
            encoded,
        }))
    }

    /// Reads `transactions` into the CPU cache. The misses of this loop overlap, whereas those of
    /// hashing or cloning one transaction after another do not (`journal/decisions/node/leader-throughput.md`).
    pub fn prefetch_all<'a>(transactions: impl IntoIterator<Item = &'a Self>) {
        for Self(parts) in transactions {
            let body = &parts.body;
            black_box((Arc::strong_count(parts), parts.id.0[0], parts.digest.0[0]));
            black_box((body.sender, body.action, body.args.first().copied()));
            black_box(
                (parts.authorizations.first()).map(|first| (first.public_key, first.signature)),
            );
            for byte in parts
                .encoded
                .iter()
                .take(INLINE_ENCODING_BYTES)
                .step_by(CACHE_LINE_BYTES)
            {
                black_box(*byte);
            }
        }
    }

    /// Returns the id.
    pub fn id(&self) -> TransactionId {
        self.0.id
    }

    /// Returns the hash of the signed content. Unlike the id, it covers every field in every format.
    pub fn get_digest(&self) -> Hash {
        self.0.digest
    }

    /// Returns the signed content.
    pub fn body(&self) -> &Transaction {
        &self.0.body
    }

    /// Returns the signatures with their keys.
    pub fn authorizations(&self) -> &[Authorization] {
        &self.0.authorizations
    }

    /// Returns how many of its signatures are those of passkeys, which are slow to verify.
    pub fn count_passkeys(&self) -> usize {
        (self.authorizations().iter())
            .filter(|authorization| authorization.public_key.is_passkey())
            .count()
    }

    /// Returns whether it has no signature. Only a block can hold such a transaction, and replay
    /// checks that the chain itself asks for it.
    pub fn is_unsigned(&self) -> bool {
        self.0.authorizations.is_empty()
    }

    /// Returns the canonical encoding, signatures included.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0.encoded
    }

    /// Returns the 32 bytes that each key signs on the chain `chain_id`.
    pub fn compute_signing_message(&self, chain_id: &Hash) -> Hash {
        bind_to_chain(chain_id, &self.0.digest)
    }

    /// Checks the limits that decoding enforces.
    pub fn check_limits(&self) -> Result<(), String> {
        let (byte_count, authorization_count) =
            (self.as_bytes().len(), self.authorizations().len());
        if byte_count > MAX_TRANSACTION_BYTES {
            return Err(format!(
                "transaction size {byte_count} exceeds {MAX_TRANSACTION_BYTES} bytes"
            ));
        }
        if self.options.draw.is_some() && !self.is_unsigned() {
            return Err("a transaction of format 4 has no signature".to_owned());
        }
        let is_from_chain =
            self.is_unsigned() && (self.is_scheduled() || self.options.draw.is_some());
        if !(is_from_chain || (1..=MAX_AUTHORIZATIONS).contains(&authorization_count)) {
            return Err(format!(
                "transaction has {authorization_count} signatures, expected 1 to {MAX_AUTHORIZATIONS}"
            ));
        }
        (self.authorizations().iter()).try_for_each(Authorization::check_limits)?;
        self.check_calls()
    }
}

impl Deref for SignedTransaction {
    type Target = Transaction;

    fn deref(&self) -> &Transaction {
        self.body()
    }
}

impl PartialEq for SignedTransaction {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl Eq for SignedTransaction {}

impl BorshSerialize for SignedTransaction {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.as_bytes())
    }
}

impl BorshDeserialize for SignedTransaction {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (body, authorization_count) = <(Transaction, u32)>::deserialize_reader(reader)?;
        let mut authorizations = SmallVec::new();
        for _ in 0..authorization_count {
            authorizations.push(Authorization::deserialize_reader(reader)?);
        }
        let transaction = Self::from_parts(body, authorizations);
        transaction.check_limits().map_err(create_decode_error)?;
        Ok(transaction)
    }
}
