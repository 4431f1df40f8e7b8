//! Transactions, their ids and their authorizations.

use std::hint::black_box;
use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::byte_array::define_byte_array;
use crate::encoding::{create_decode_error, encode_inline, read_extended, write_extended};
use crate::{Hash, Name, PublicKey, Signature, Version, encode, get_encoded_length};

/// The maximum encoded size of a signed transaction. A deployment carries its module.
pub const MAX_TRANSACTION_BYTES: usize = 576 * 1024;
/// The maximum number of signatures on one transaction.
pub const MAX_AUTHORIZATIONS: usize = 16;
/// An encoding of up to this size, which covers a usual game action, needs no allocation of its own.
const INLINE_ENCODING_BYTES: usize = 200;
const CACHE_LINE_BYTES: usize = 64;
/// The format of a transaction that names an incarnation.
const FORMAT_3: u8 = 3;
/// Format 3 counts its calls, and no protocol version allows another number.
const CALL_COUNT: u8 = 1;

define_byte_array!(
    /// The big-endian `expiry_slot` (8 bytes), then 24 bytes of a digest; see [`Transaction::compute_id`].
    TransactionId, 32
);

impl TransactionId {
    fn new(expiry_slot: u64, digest: &Hash) -> Self {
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

/// The fields that the transaction formats 2 and 3 add. A transaction that sets none has format 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TransactionOptions {
    /// The account that pays in place of the sender, under its [`Sponsorship`](crate::Sponsorship).
    pub sponsor: Option<Name>,
    /// The fingerprint of the action that `args` were encoded for.
    pub abi_fingerprint: Option<AbiFingerprint>,
    /// The number of the latest recovery of the chain that the signer knows. It selects format 3.
    pub incarnation: Option<u32>,
}

/// One action that a sender asks the chain to run.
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

impl BorshSerialize for Transaction {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let extension = (self.options.sponsor, self.options.abi_fingerprint);
        if let Some(incarnation) = self.options.incarnation {
            let terms = (self.max_cpu_us, incarnation, extension);
            return (self.get_identity(), terms).serialize(writer);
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
        let mut incarnation = None;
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
                if call_count != CALL_COUNT {
                    return Err(create_decode_error(format!(
                        "transaction has {call_count} calls, expected {CALL_COUNT}"
                    )));
                }
                (contract, action, args, expiry_slot, salt, max_cpu_us) =
                    BorshDeserialize::deserialize_reader(reader)?;
                incarnation = Some(u32::deserialize_reader(reader)?);
                extension = BorshDeserialize::deserialize_reader(reader)?;
            }
            _ => {
                return Err(create_decode_error(format!(
                    "unsupported format version {format}, expected 1 to {FORMAT_3}"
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
            },
        })
    }
}

impl Transaction {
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
    /// `max_cpu_us` or `options` either, so at most one of the copies that differ in those runs.
    pub fn compute_id(&self) -> TransactionId {
        let encoded = encode(self);
        self.derive_id(&encoded, || compute_digest(&encoded))
    }

    /// Returns the fields that start format 3 and that its id covers.
    fn get_identity(&self) -> impl BorshSerialize {
        let call = (&self.contract, &self.action, &self.args);
        let calls = (CALL_COUNT, call);
        (FORMAT_3, &self.sender, calls, self.expiry_slot, self.salt)
    }

    /// `encoded` starts with the encoding of `self`, whose digest `get_digest` returns.
    fn derive_id(&self, encoded: &[u8], get_digest: impl FnOnce() -> Hash) -> TransactionId {
        let digest = match self.options.incarnation {
            Some(_) => {
                let identity = &encoded[..get_encoded_length(&self.get_identity())];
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

/// A signature with its key, so that it can be verified without reading state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Authorization {
    /// The signature scheme; 1 is Ed25519.
    pub scheme: Version<1>,
    /// One of the sender's keys.
    pub public_key: PublicKey,
    /// The key's signature over the signing message.
    pub signature: Signature,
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
        Self::from_parts(body, SmallVec::from_slice(&authorizations))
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
            black_box(parts.authorizations.first().copied());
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

    /// Returns the signed content.
    pub fn body(&self) -> &Transaction {
        &self.0.body
    }

    /// Returns the signatures with their keys.
    pub fn authorizations(&self) -> &[Authorization] {
        &self.0.authorizations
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
        if !(1..=MAX_AUTHORIZATIONS).contains(&authorization_count) {
            return Err(format!(
                "transaction has {authorization_count} signatures, expected 1 to {MAX_AUTHORIZATIONS}"
            ));
        }
        Ok(())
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
