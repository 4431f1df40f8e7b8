//! The unit of compression: consecutive entries, stored as columns.
//!
//! Values that other data determines are masked to zeros first. Every step is reversible for any
//! entry, valid or not.

use std::cell::{LazyCell, RefCell};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_metering::derive_draw;
use meterchain_types::{
    Assertion, Authorization, BlockEntry, Hash, Input, KeyScheme, Name, PlayerKey, PlayerKeyId,
    Receipt, Signature, SignedTransaction, Transaction, TransactionId, encode, encode_into,
    get_block_time_us,
};
use zstd::bulk::{Compressor, Decompressor};

use crate::history::block_reader::PlainEntry;

const COMPRESSION_LEVEL: i32 = 3;
const INTEGER_COLUMN_COUNT: usize = 8;
const KEY_COLUMN: usize = INTEGER_COLUMN_COUNT - 1;
/// Marks the signature count of a template that is followed by a [`Passkey`] option for each.
const HAS_PASSKEYS: u32 = 1 << 31;

thread_local! {
    // Creating a context takes as long as using it for a chunk.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::new(COMPRESSION_LEVEL).expect("Zstandard has this level").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The values of a block that predict parts of its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Predictor {
    pub slot: u64,
    pub seed: Hash,
}

impl Predictor {
    /// Masks `inputs` if `shift_time` subtracts, and restores them if it adds.
    fn mask_inputs(
        self,
        get_id: impl FnOnce() -> TransactionId,
        inputs: &mut [Input],
        shift_time: fn(u64, u64) -> u64,
    ) {
        let id = LazyCell::new(get_id);
        let (mut draw_index, mut draw) = (0, Vec::new());
        for input in inputs {
            match input {
                Input::Time(time_us) => {
                    *time_us = shift_time(*time_us, get_block_time_us(self.slot).unwrap_or(0));
                }
                Input::Cpu(_) => {}
                Input::Random(bytes) => {
                    draw.resize(bytes.len(), 0);
                    derive_draw(&self.seed, &id, draw_index, &mut draw);
                    (bytes.iter_mut().zip(&draw)).for_each(|(byte, mask)| *byte ^= mask);
                    draw_index += 1;
                }
            }
        }
    }
}

/// What an authorization has besides the bytes of its key and signature, unless it is Ed25519.
type Passkey = (KeyScheme, Box<Assertion>);

/// An authorization whose key is in the key table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MaskedAuthorization {
    key_index: u32,
    signature: Signature,
    passkey: Option<Passkey>,
}

impl MaskedAuthorization {
    pub fn new(authorization: Authorization, key_index: u32) -> Self {
        let scheme = authorization.public_key.scheme;
        Self {
            key_index,
            signature: authorization.signature,
            passkey: authorization.assertion.map(|assertion| (scheme, assertion)),
        }
    }
}

/// An entry with its expiry, times and draws relative to its block, and its keys in the key table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MaskedEntry {
    /// The start of the entry within its encoded block.
    pub offset: u32,
    body: Transaction,
    authorizations: Vec<MaskedAuthorization>,
    receipt: Receipt,
}

impl MaskedEntry {
    /// Takes the id of `entry`, and its signatures with the indexes of their keys.
    pub fn new(
        entry: PlainEntry,
        id: &TransactionId,
        authorizations: Vec<MaskedAuthorization>,
        predictor: Predictor,
    ) -> Self {
        let (offset, mut body, mut receipt) = (entry.range.start, entry.body, entry.receipt);
        body.expiry_slot = body.expiry_slot.wrapping_sub(predictor.slot);
        predictor.mask_inputs(|| *id, &mut receipt.inputs, u64::wrapping_sub);
        Self {
            offset,
            body,
            authorizations,
            receipt,
        }
    }

    pub fn compute_id(&self, predictor: Predictor) -> TransactionId {
        self.restore_body(predictor).compute_id()
    }

    fn restore_body(&self, predictor: Predictor) -> Transaction {
        Transaction {
            expiry_slot: self.body.expiry_slot.wrapping_add(predictor.slot),
            ..self.body.clone()
        }
    }

    fn restore_authorizations<E>(
        &self,
        get_key: impl Fn(u32) -> Result<PlayerKeyId, E>,
    ) -> Result<Vec<Authorization>, E> {
        let authorizations = self.authorizations.iter().map(|masked| {
            let (scheme, assertion) = masked.passkey.clone().unzip();
            Ok(Authorization {
                public_key: PlayerKey {
                    scheme: scheme.unwrap_or(KeyScheme::Ed25519),
                    id: get_key(masked.key_index)?,
                },
                signature: masked.signature,
                assertion,
            })
        });
        authorizations.collect()
    }

    /// Appends the encoding of what [`Self::restore_entry`] returns, without most of its hashes.
    pub fn encode_entry<E>(
        &self,
        predictor: Predictor,
        get_key: impl Fn(u32) -> Result<PlayerKeyId, E>,
        output: &mut Vec<u8>,
    ) -> Result<(), E> {
        let (body, mut receipt) = (self.restore_body(predictor), self.receipt.clone());
        predictor.mask_inputs(|| body.compute_id(), &mut receipt.inputs, u64::wrapping_add);
        encode_into(
            &(body, self.restore_authorizations(get_key)?, receipt),
            output,
        );
        Ok(())
    }

    pub fn restore_entry<E>(
        &self,
        predictor: Predictor,
        get_key: impl Fn(u32) -> Result<PlayerKeyId, E>,
    ) -> Result<BlockEntry, E> {
        let (body, mut receipt) = (self.restore_body(predictor), self.receipt.clone());
        let transaction = SignedTransaction::new(body, self.restore_authorizations(get_key)?);
        predictor.mask_inputs(|| transaction.id(), &mut receipt.inputs, u64::wrapping_add);
        Ok(BlockEntry {
            transaction,
            receipt: receipt.into(),
        })
    }
}

/// A chunk as it is stored. Each `Vec<u8>` is a Zstandard frame.
#[derive(BorshSerialize, BorshDeserialize)]
struct EncodedChunk {
    entry_count: u32,
    /// Each body, signature count and receipt, with zeros for the values of the other columns.
    templates: Vec<u8>,
    senders: Vec<u8>,
    /// The readings of the clock and of the meter.
    readings: Vec<u8>,
    /// Seven columns with one value for each entry, then the key index of each signature.
    integers: [Vec<u8>; INTEGER_COLUMN_COUNT],
    signatures: Vec<Signature>,
}

fn list_readings(receipt: &mut Receipt) -> impl Iterator<Item = &mut u64> {
    receipt.inputs.iter_mut().filter_map(|input| match input {
        Input::Time(value) | Input::Cpu(value) => Some(value),
        Input::Random(_) => None,
    })
}

pub fn encode_chunk(entries: &[MaskedEntry]) -> io::Result<Vec<u8>> {
    use std::mem::{replace, take};

    let (mut templates, mut senders) = (Vec::new(), Vec::new());
    let (mut readings, mut signatures) = (Vec::new(), Vec::new());
    let mut columns: [Vec<u64>; INTEGER_COLUMN_COUNT] = Default::default();
    let mut previous_offset = 0;
    for entry in entries {
        let (mut body, mut receipt) = (entry.body.clone(), entry.receipt.clone());
        let usage = take(&mut receipt.scaled_usage);
        let values = [
            (entry.offset)
                .wrapping_sub(replace(&mut previous_offset, entry.offset))
                .into(),
            take(&mut body.salt),
            take(&mut body.expiry_slot),
            take(&mut receipt.fuel),
            take(&mut receipt.cpu_us),
            usage as u64,
            (usage >> u64::BITS) as u64,
        ];
        for (column, value) in columns.iter_mut().zip(values) {
            column.push(value);
        }
        for authorization in &entry.authorizations {
            columns[KEY_COLUMN].push(authorization.key_index.into());
            signatures.push(authorization.signature);
        }
        readings.extend(list_readings(&mut receipt).map(take));
        encode_into(&replace(&mut body.sender, Name::SYSTEM), &mut senders);
        let signature_count = entry.authorizations.len() as u32;
        let passkeys = entry.authorizations.iter().map(|masked| &masked.passkey);
        let has_passkeys = passkeys.clone().any(Option::is_some);
        let flag = if has_passkeys { HAS_PASSKEYS } else { 0 };
        encode_into(&(body, signature_count | flag, receipt), &mut templates);
        for passkey in passkeys.filter(|_| has_passkeys) {
            encode_into(passkey, &mut templates);
        }
    }
    let compress = |bytes: &[u8]| COMPRESSOR.with_borrow_mut(|context| context.compress(bytes));
    let mut integers: [Vec<u8>; INTEGER_COLUMN_COUNT] = Default::default();
    for (frame, column) in integers.iter_mut().zip(&columns) {
        *frame = compress(&split_byte_planes(column))?;
    }
    Ok(encode(&EncodedChunk {
        entry_count: entries.len() as u32,
        templates: compress(&templates)?,
        senders: compress(&senders)?,
        readings: compress(&split_byte_planes(&readings))?,
        integers,
        signatures,
    }))
}

/// Returns the chunk's first entries, up to `max_count`.
pub fn decode_chunk(bytes: &[u8], max_count: u32) -> io::Result<Vec<MaskedEntry>> {
    let chunk: EncodedChunk = borsh::from_slice(bytes)?;
    let decompress = |frame: &[u8]| {
        let length = zstd::zstd_safe::get_frame_content_size(frame)
            .ok()
            .flatten();
        let length = length.and_then(|length| u32::try_from(length).ok());
        let length = take_next(&mut length.into_iter())? as usize;
        DECOMPRESSOR.with_borrow_mut(|context| context.decompress(frame, length))
    };
    let (templates, senders) = (decompress(&chunk.templates)?, decompress(&chunk.senders)?);
    let (mut templates, mut senders) = (&templates[..], &senders[..]);
    let mut readings = join_byte_planes(&decompress(&chunk.readings)?).into_iter();
    let mut columns = Vec::new();
    for frame in &chunk.integers {
        columns.push(join_byte_planes(&decompress(frame)?).into_iter());
    }
    let (mut signatures, mut offset) = (chunk.signatures.into_iter(), 0u32);
    let decode_entry = |_| {
        let (mut body, signature_count, mut receipt): (Transaction, u32, Receipt) =
            BorshDeserialize::deserialize(&mut templates)?;
        body.sender = BorshDeserialize::deserialize(&mut senders)?;
        let mut read_column = |index: usize| take_next(&mut columns[index]);
        offset = offset.wrapping_add(read_column(0)? as u32);
        (body.salt, body.expiry_slot) = (read_column(1)?, read_column(2)?);
        (receipt.fuel, receipt.cpu_us) = (read_column(3)?, read_column(4)?);
        receipt.scaled_usage =
            u128::from(read_column(5)?) | u128::from(read_column(6)?) << u64::BITS;
        for reading in list_readings(&mut receipt) {
            *reading = take_next(&mut readings)?;
        }
        let decode_authorization = |_| {
            Ok(MaskedAuthorization {
                key_index: read_column(KEY_COLUMN)? as u32,
                signature: take_next(&mut signatures)?,
                passkey: match signature_count & HAS_PASSKEYS {
                    0 => None,
                    _ => BorshDeserialize::deserialize(&mut templates)?,
                },
            })
        };
        let authorizations = (0..signature_count & !HAS_PASSKEYS)
            .map(decode_authorization)
            .collect::<io::Result<_>>()?;
        Ok(MaskedEntry {
            offset,
            body,
            authorizations,
            receipt,
        })
    };
    (0..chunk.entry_count.min(max_count))
        .map(decode_entry)
        .collect()
}

fn take_next<T>(values: &mut impl Iterator<Item = T>) -> io::Result<T> {
    (values.next()).ok_or_else(|| io::Error::other("a column of the chunk is incomplete"))
}

/// Returns the lowest byte of every value, then the second byte of every value, and so on.
fn split_byte_planes(values: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size_of_val(values));
    for shift in (0..u64::BITS).step_by(8) {
        bytes.extend(values.iter().map(|value| (value >> shift) as u8));
    }
    bytes
}

fn join_byte_planes(bytes: &[u8]) -> Vec<u64> {
    let count = bytes.len() / size_of::<u64>();
    (0..count)
        .map(|index| u64::from_le_bytes(std::array::from_fn(|plane| bytes[plane * count + index])))
        .collect()
}
