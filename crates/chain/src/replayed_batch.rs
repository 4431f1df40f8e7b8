//! Runs entries on their recorded inputs, and compares each result with its receipt.

use std::ops::Range;
use std::sync::Arc;

use meterchain_metering::window::WindowOverflow;
use meterchain_metering::{InvalidReceipt, Replayer, RunKind, TimeRange, Watchdog};
use meterchain_platform::{DiskPolicy, prefetch_value};
use meterchain_types::{Account, BlockEntry, ErrorCode, Receipt, SignedTransaction};
use meterchain_vm::CodeUse;

use crate::batch::{Attempt, Batch};
use crate::error::find_differing_field;
use crate::execution::{
    Environment, TransactionRun, check_allowance, read_available_us, run_with_allowance,
};
use crate::open_block::OpenBlock;
use crate::replay_observer::ReplayMeter;
use crate::transaction_state::TransactionState;
use crate::{BlockError, InvalidBlock, VerifiedEntries};

/// The reads of accounts, code and adjacent leaves, which are not among a receipt's cold keys.
const UNCOUNTED_READ_COUNT: u64 = 16;
/// Half the price of `get_row`, which can need a page of each of two trees.
const MIN_FUEL_PER_READ: u64 = 3_000;

#[derive(Clone)]
pub(crate) struct ReplayedBatch {
    /// Each chunk with the index after its last entry.
    chunks: Arc<[(usize, VerifiedEntries)]>,
    time_range: TimeRange,
    meter: Option<ReplayMeter>,
    is_early: bool,
}

impl ReplayedBatch {
    pub fn new(block: &OpenBlock, chunks: &[VerifiedEntries]) -> Self {
        let chunks = chunks.iter().scan(0_usize, |end, chunk| {
            *end = end.saturating_add(chunk.len());
            Some((*end, chunk.clone()))
        });
        Self {
            chunks: chunks.collect(),
            time_range: block.time_range,
            meter: block.shared.chain.replay_meter.clone(),
            is_early: false,
        }
    }

    fn get_entry(&self, index: usize) -> &BlockEntry {
        let (end, chunk) = &self.chunks[self.chunks.partition_point(|(end, _)| *end <= index)];
        &chunk[chunk.len().abs_diff(end.abs_diff(index))]
    }
}

impl Batch for ReplayedBatch {
    const HAS_SECRET_DRAWS: bool = false;
    type Output = Vec<CodeUse>;

    fn len(&self) -> usize {
        self.chunks.last().map_or(0, |(end, _)| *end)
    }

    fn get_transaction(&self, index: usize) -> &SignedTransaction {
        &self.get_entry(index).transaction
    }

    fn get_recorded_fuel(&self, index: usize) -> Option<u64> {
        Some(self.get_entry(index).receipt.fuel)
    }

    fn prefetch_inputs(&self, indexes: Range<usize>) {
        let entries = indexes.map(|index| self.get_entry(index));
        (entries.clone()).for_each(|entry| prefetch_value::<Receipt>(&entry.receipt));
        SignedTransaction::prefetch_all(entries.clone().map(|entry| &entry.transaction));
        for BlockEntry { receipt, .. } in entries {
            prefetch_value(receipt.as_bytes());
            prefetch_value(&receipt.inputs[..]);
        }
    }

    fn with_kind(&self, kind: RunKind) -> Self {
        Self {
            is_early: kind == RunKind::Early,
            ..self.clone()
        }
    }

    fn finish_run(
        &self,
        index: usize,
        mut run: TransactionRun,
        is_usage_provisional: bool,
    ) -> Result<Vec<CodeUse>, BlockError> {
        let entry = self.get_entry(index);
        if is_usage_provisional {
            run.receipt.scaled_usage = entry.receipt.scaled_usage;
        }
        check_result(&entry.receipt, &run.receipt).map_err(|error| to_block_error(entry, error))?;
        Ok(run.code_uses)
    }

    fn set_scaled_usage(&self, index: usize, _: &mut Vec<CodeUse>, scaled_usage: u128) -> bool {
        self.get_entry(index).receipt.scaled_usage == scaled_usage
    }

    /// An early run only starts a disk read, which can then finish before the transaction's turn.
    fn get_disk_policy(&self) -> DiskPolicy {
        match self.is_early {
            true => DiskPolicy::Fail,
            false => DiskPolicy::Wait,
        }
    }

    fn get_read_limit(&self, index: usize) -> u64 {
        let receipt = &self.get_entry(index).receipt;
        let key_count = match receipt.resource_us {
            // Rules without a resource charge count no keys.
            0 => receipt.fuel / MIN_FUEL_PER_READ,
            _ => receipt.cold_key_count.into(),
        };
        key_count.saturating_add(UNCOUNTED_READ_COUNT)
    }

    fn run_with_source(
        &self,
        index: usize,
        environment: &Environment<'_>,
        state: &mut TransactionState<'_>,
        sender: Account,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Attempt, BlockError> {
        let entry @ BlockEntry {
            transaction,
            receipt,
        } = self.get_entry(index);
        let available_us = read_available_us(environment, state, transaction, &sender)?;
        check_recorded_allowance(entry, available_us)
            .map_err(|error| to_block_error(entry, error))?;
        let source = Replayer::new(self.time_range, transaction.max_cpu_us, receipt);
        let mut watchdog = Watchdog::new(is_cancelled);
        if self.is_early {
            watchdog.cancel_above_fuel(receipt.fuel);
        }
        if let Some(meter) = &self.meter {
            watchdog.start_stopwatch(&*meter.clock);
        }
        let source = watchdog.supervise_source(source);
        let result = run_with_allowance(
            environment,
            state,
            transaction,
            sender,
            available_us,
            source,
        );
        Attempt::from_result(result, &watchdog, |error| to_block_error(entry, error))
    }
}

pub(crate) fn to_block_error(entry: &BlockEntry, error: InvalidReceipt) -> BlockError {
    BlockError::from(InvalidBlock::InvalidReceipt {
        id: entry.transaction.id(),
        error: error.into(),
    })
}

/// R9, in both directions; [`check_allowance`] quotes the rule.
fn check_recorded_allowance(
    entry: &BlockEntry,
    available_us: Result<u64, WindowOverflow>,
) -> Result<(), InvalidReceipt> {
    const EXCEEDED: Option<ErrorCode> = Some(ErrorCode::AllowanceExceeded);
    let (recorded, expected) = (
        entry.receipt.error_code,
        check_allowance(available_us, &entry.transaction).err(),
    );
    if (recorded == EXCEEDED) == (expected == EXCEEDED) {
        return Ok(());
    }
    Err(InvalidReceipt::AllowanceMismatch {
        recorded,
        max_cpu_us: entry.transaction.max_cpu_us,
        available_us: available_us.unwrap_or(0),
    })
}

/// R10: "Each recorded outcome, error code, fuel count, return value and event equals the replayed one."
fn check_result(recorded: &Receipt, replayed: &Receipt) -> Result<(), InvalidReceipt> {
    match find_differing_field!(
        recorded,
        replayed,
        Receipt without inputs,
        [
            error_code,
            fuel,
            cpu_us,
            return_value,
            events,
            scaled_usage,
            resource_us,
            cold_key_count,
            failed_calls,
            calls,
            has_overdraft,
            leading_results,
            failed_call_index
        ]
    ) {
        Some((field, recorded, replayed)) => Err(InvalidReceipt::ResultMismatch {
            field,
            recorded,
            replayed,
        }),
        None => Ok(()),
    }
}
