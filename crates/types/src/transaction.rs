//! Transactions, their ids and their authorizations.

use std::hint::black_box;
use std::io::{self, Read, Write};
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::byte_array::define_byte_array;
use crate::encoding::create_decode_error;
use crate::{Hash, InlineVec, Name, PublicKey, Signature, Version, get_encoded_length};

/// The maximum encoded size of a signed transaction. A deployment carries its module.
pub const MAX_TRANSACTION_BYTES: usize = 576 * 1024;
/// The maximum number of signatures on one transaction.
pub const MAX_AUTHORIZATIONS: usize = 16;
/// Arguments of up to this size, which covers a usual game action, need no allocation of their own.
const INLINE_ARGUMENT_BYTES: usize = 56;

define_byte_array!(
    /// The big-endian `expiry_slot` (8 bytes), then the first 24 bytes of the transaction's digest.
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

/// One action that a sender asks the chain to run.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    /// The format version.
    pub version: Version<1>,
    /// The account that authorizes and pays for the action.
    pub sender: Name,
    /// The contract to call, or [`Name::SYSTEM`].
    pub contract: Name,
    /// The action to run.
    pub action: Name,
    /// The action's Borsh-encoded arguments.
    pub args: InlineVec<u8, INLINE_ARGUMENT_BYTES>,
    /// The largest bill that the sender accepts.
    pub max_cpu_us: u64,
    /// The last slot whose block may hold the transaction.
    pub expiry_slot: u64,
    /// Distinguishes transactions that are otherwise equal.
    pub salt: u64,
}

impl Transaction {
    /// Returns the id, which does not depend on the signatures.
    pub fn compute_id(&self) -> TransactionId {
        TransactionId::new(self.expiry_slot, &self.compute_digest())
    }

    /// Returns the 32 bytes that each key signs on the chain `chain_id`.
    pub fn compute_signing_message(&self, chain_id: &Hash) -> Hash {
        bind_to_chain(chain_id, &self.compute_digest())
    }

    fn compute_digest(&self) -> Hash {
        Hash::of_value("meterchain/transaction/v1", self)
    }
}

fn bind_to_chain(chain_id: &Hash, digest: &Hash) -> Hash {
    Hash::of_parts(&[b"meterchain/authorization/v1", &chain_id.0, &digest.0])
}

/// A signature with its key, so that it can be verified without reading state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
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
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedTransaction(Arc<SignedParts>);

/// It holds no copy of the encoding, because encoding again costs less than the cache misses of
/// reading one (`journal/execution-cost.md`).
#[derive(Debug, PartialEq, Eq)]
#[repr(C)]
struct SignedParts {
    id: TransactionId,
    encoded_length: usize,
    body: Transaction,
    authorizations: InlineVec<Authorization, 1>,
    digest: Hash,
}

impl SignedTransaction {
    /// Attaches `authorizations` to `body`.
    pub fn new(body: Transaction, authorizations: Vec<Authorization>) -> Self {
        Self::from_parts(body, authorizations.into())
    }

    fn from_parts(body: Transaction, authorizations: InlineVec<Authorization, 1>) -> Self {
        let digest = body.compute_digest();
        Self(Arc::new(SignedParts {
            id: TransactionId::new(body.expiry_slot, &digest),
            encoded_length: get_encoded_length(&(&body, &authorizations)),
            body,
            authorizations,
            digest,
        }))
    }

    /// Reads `transactions` into the CPU cache. The misses of this loop overlap, whereas those of
    /// hashing or cloning one transaction after another do not (`journal/leader-throughput.md`).
    pub fn prefetch_all<'a>(transactions: impl IntoIterator<Item = &'a Self>) {
        for Self(parts) in transactions {
            let body = &parts.body;
            black_box((Arc::strong_count(parts), parts.id.0[0], parts.digest.0[0]));
            black_box((body.sender, body.args.len(), body.salt));
            black_box(
                parts
                    .authorizations
                    .first()
                    .map(|first| first.signature.0[0]),
            );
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

    /// Returns the length of the canonical encoding, signatures included.
    pub fn encoded_length(&self) -> usize {
        self.0.encoded_length
    }

    /// Returns the 32 bytes that each key signs on the chain `chain_id`.
    pub fn compute_signing_message(&self, chain_id: &Hash) -> Hash {
        bind_to_chain(chain_id, &self.0.digest)
    }

    /// Checks the limits that decoding enforces.
    pub fn check_limits(&self) -> Result<(), String> {
        let (byte_count, authorization_count) =
            (self.encoded_length(), self.authorizations().len());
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

impl BorshSerialize for SignedTransaction {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.0.body, &self.0.authorizations).serialize(writer)
    }
}

impl BorshDeserialize for SignedTransaction {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (body, authorizations) = BorshDeserialize::deserialize_reader(reader)?;
        let transaction = Self::new(body, authorizations);
        transaction.check_limits().map_err(create_decode_error)?;
        Ok(transaction)
    }
}
