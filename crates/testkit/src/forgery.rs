//! Turns an honest block into a correctly signed one that breaks a chosen rule.

use meterchain_chain::{BlockError, Chain, ChainState};
use meterchain_crypto::ProducerKeys;
use meterchain_metering::FuelBand;
use meterchain_types::{
    Block, BlockEntry, ErrorCode, FailedCall, Input, Receipt, SignedTransaction, get_block_time_us,
};
use meterchain_vm::fuel::CHECKPOINT_INTERVAL;

use crate::{parse_name, rebuild_block, sign_block};

/// A rule violation that a Byzantine producer can put in a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Forgery {
    /// An empty block in its parent's slot.
    RepeatedSlot,
    /// The header names another producer.
    WrongProducer,
    /// A transaction runs twice.
    DuplicateTransaction,
    /// A transaction has an invalid signature.
    InvalidSignature,
    /// An input log has an entry that nothing reads.
    LeftoverInput,
    /// A recorded time is 1 µs after the block time.
    LateTime,
    /// A recorded time is 1 µs before the previous one.
    DecreasingTime,
    /// A CPU reading is 1 µs above the bill.
    ReadingAboveBill,
    /// A bill is 1 µs above the fuel band.
    InflatedBill,
    /// A transaction whose `max_cpu_us` covers its ceiling is failed as `cpu_exceeded`.
    FalseCpuExceeded,
    /// A bill is 1 µs below the charge for the entry's bytes and cold keys.
    UnpaidResources,
    /// A draw has one bit flipped.
    ChosenDraw,
    /// A transaction within its sender's allowance is rejected as `allowance_exceeded`.
    FalseAllowanceExceeded,
    /// A return value has an extra byte.
    WrongReturnValue,
    /// A receipt counts one cold key too many.
    WrongColdKeyCount,
    /// A receipt lists a failed call that never happened.
    InventedFailedCall,
    /// A transaction without a fingerprint is rejected as `abi_mismatch`.
    FalseAbiMismatch,
    /// A long or endless execution is recorded as a success with the base fuel and the lowest bill.
    LoopWithSmallBill,
    /// A recorded fuel count exceeds the bucket.
    ExcessFuel,
    /// The state root has one bit flipped.
    WrongStateRoot,
}

impl Forgery {
    /// Every forgery.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// Returns the rule that validators must report.
    pub fn rule(self) -> &'static str {
        match self {
            Self::RepeatedSlot | Self::WrongProducer => "R1",
            Self::DuplicateTransaction | Self::InvalidSignature => "R2",
            Self::LeftoverInput => "R3",
            Self::LateTime => "R4",
            Self::DecreasingTime => "R5",
            Self::ReadingAboveBill => "R6",
            Self::InflatedBill | Self::FalseCpuExceeded | Self::UnpaidResources => "R7",
            Self::ChosenDraw => "R8",
            Self::FalseAllowanceExceeded => "R9",
            Self::WrongReturnValue
            | Self::WrongColdKeyCount
            | Self::InventedFailedCall
            | Self::FalseAbiMismatch
            | Self::LoopWithSmallBill => "R10",
            Self::ExcessFuel => "R11",
            Self::WrongStateRoot => "R12",
        }
    }
}

/// Returns a copy of the honest `block`, a child of `parent`, with `forgery` applied and signed
/// with `keys`. Returns `None` if no entry suits the forgery; an executed `battle` suits them all.
pub fn forge_block(
    chain: &Chain,
    parent: &ChainState,
    block: &Block,
    keys: &ProducerKeys,
    forgery: Forgery,
) -> Option<Block> {
    let (mut header, mut entries) = (block.header.header().clone(), block.entries.to_vec());
    let band = FuelBand::new(&parent.epoch.parameters);
    match forgery {
        Forgery::WrongProducer => header.producer = parse_name("impostor"),
        Forgery::WrongStateRoot => header.state_root.0[0] ^= 1,
        Forgery::WrongReturnValue => entries.last_mut()?.receipt.return_value.push(0),
        Forgery::WrongColdKeyCount => entries.last_mut()?.receipt.cold_key_count += 1,
        Forgery::InventedFailedCall => entries.last_mut()?.receipt.failed_calls.push(FailedCall {
            index: 0,
            error_code: ErrorCode::Unreachable,
        }),
        Forgery::FalseAbiMismatch => {
            let receipt = &mut entries.last_mut()?.receipt;
            (receipt.error_code.is_none())
                .then(|| receipt.record_failure(ErrorCode::AbiMismatch))?;
        }
        Forgery::ExcessFuel => entries.last_mut()?.receipt.fuel += header.fuel_bucket + 1,
        Forgery::LoopWithSmallBill => {
            let entry = entries
                .iter_mut()
                .max_by_key(|entry| entry.receipt.fuel)
                .filter(|entry| entry.receipt.fuel > CHECKPOINT_INTERVAL)?;
            entry.receipt.error_code = None;
            entry.receipt.fuel = meterchain_chain::execution::compute_transaction_fuel(
                parent.epoch.get_rules().ok()?,
                &entry.transaction,
            );
            entry.receipt.cpu_us =
                find_last_reading(&mut entry.receipt).map_or(1, |reading_us| *reading_us);
        }
        Forgery::RepeatedSlot => {
            (header.slot, entries) = (parent.header.slot, Vec::new());
            rebuild_block(parent, &mut header, &mut entries);
        }
        Forgery::DuplicateTransaction => {
            entries.push(entries.last()?.clone());
            rebuild_block(parent, &mut header, &mut entries);
        }
        _ => {
            let block_time_us = get_block_time_us(header.slot)?;
            entries
                .iter_mut()
                .rev()
                .filter(|entry| entry.receipt.error_code.is_none())
                .find_map(|entry| forge_entry(entry, forgery, band, block_time_us))?;
            rebuild_block(parent, &mut header, &mut entries);
        }
    }
    // Another draw or reading can change an execution path, and so break a second rule first.
    Some(sign_block(chain, header, entries, keys)).filter(|forged| !matches!(chain.apply_block(parent, forged), Err(BlockError::Invalid(error)) if error.rule() != forgery.rule()))
}

/// Changes one of the producer's choices, or returns `None` and leaves `entry` as it is.
fn forge_entry(
    entry: &mut BlockEntry,
    forgery: Forgery,
    band: FuelBand,
    block_time_us: u64,
) -> Option<()> {
    let BlockEntry {
        transaction,
        receipt,
    } = entry;
    let receipt: &mut Receipt = receipt;
    let (floor_us, ceiling_us) = (
        band.compute_floor_us(receipt.fuel),
        band.compute_ceiling_us(receipt.fuel),
    );
    let mut times = receipt
        .inputs
        .iter_mut()
        .rev()
        .filter(|input| matches!(input, Input::Time(_)));
    match forgery {
        Forgery::InvalidSignature => {
            let mut authorizations = transaction.authorizations().to_vec();
            authorizations[0].signature.0[40] ^= 1;
            *transaction = SignedTransaction::new(transaction.body().clone(), authorizations);
        }
        Forgery::LeftoverInput => receipt.inputs.push(Input::Time(block_time_us)),
        Forgery::LateTime => *times.next()? = Input::Time(block_time_us + 1),
        Forgery::DecreasingTime => {
            let (last, previous) = (times.next()?, times.next()?);
            (*previous, *last) = (Input::Time(block_time_us), Input::Time(block_time_us - 1));
        }
        Forgery::ReadingAboveBill => {
            let reading_us = find_last_reading(receipt)?;
            let bill_us =
                Some(floor_us.max(*reading_us)).filter(|bill_us| *bill_us < ceiling_us / 2)?;
            *reading_us = bill_us + 1;
            receipt.cpu_us = bill_us;
        }
        Forgery::InflatedBill => receipt.cpu_us = ceiling_us.max(receipt.cpu_us) + 1,
        Forgery::UnpaidResources => {
            receipt.cpu_us = receipt.resource_us.checked_sub(1)?.into();
            // A reading above the bill would break R6 first.
            for input in &mut receipt.inputs {
                if let Input::Cpu(reading_us) = input {
                    *reading_us = receipt.cpu_us.min(*reading_us);
                }
            }
        }
        Forgery::FalseCpuExceeded if ceiling_us <= transaction.max_cpu_us => {
            *receipt = Receipt {
                error_code: Some(ErrorCode::CpuExceeded {
                    checkpoint_index: 0,
                }),
                cpu_us: transaction.max_cpu_us,
                ..receipt.clone()
            };
        }
        Forgery::ChosenDraw => {
            *receipt.inputs.iter_mut().find_map(|input| match input {
                Input::Random(bytes) => bytes.last_mut(),
                _ => None,
            })? ^= 1;
            // The middle of the band also suits the path that the other draw takes.
            let middle_us = floor_us.midpoint(ceiling_us).min(transaction.max_cpu_us);
            receipt.cpu_us = receipt.cpu_us.max(middle_us);
        }
        Forgery::FalseAllowanceExceeded => {
            *receipt = Receipt {
                error_code: Some(ErrorCode::AllowanceExceeded),
                ..Receipt::default()
            }
        }
        _ => return None,
    }
    Some(())
}

fn find_last_reading(receipt: &mut Receipt) -> Option<&mut u64> {
    receipt
        .inputs
        .iter_mut()
        .rev()
        .find_map(|input| match input {
            Input::Cpu(reading_us) => Some(reading_us),
            _ => None,
        })
}
