//! Executes a block the way a dishonest producer would: with chosen inputs and no checks.

use std::convert::Infallible;
use std::slice;

use meterchain_chain::execution::{Environment, execute_with_allowance};
use meterchain_chain::records::read_sender;
use meterchain_chain::{Chain, ChainState};
use meterchain_crypto::ProducerKeys;
use meterchain_metering::{Checkpoint, CheckpointKind, InputSource, MeterValue};
use meterchain_platform::WorkerPool;
use meterchain_types::{
    Block, BlockEntry, BlockHeader, BodyCommitments, ErrorCode, Input, Receipt, Rules,
    SignedHeader, get_block_time_us,
};
use meterchain_vm::Engine;

/// Serves the values of a receipt, each kind in its own order, whether or not they are valid.
struct UncheckedSource<'a> {
    receipt: &'a Receipt,
    block_time_us: u64,
    times: slice::Iter<'a, Input>,
    readings: slice::Iter<'a, Input>,
    draws: slice::Iter<'a, Input>,
}

impl InputSource for UncheckedSource<'_> {
    type Error = Infallible;

    fn set_meter_running(&mut self, _: bool) {}

    fn run_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<MeterValue, Infallible> {
        if self.receipt.error_code
            == Some(ErrorCode::CpuExceeded {
                checkpoint_index: checkpoint.index,
            })
        {
            return Ok(MeterValue::Exceeded);
        }
        let checkpoint_index = checkpoint.index;
        if self.receipt.error_code == Some(ErrorCode::TimeExceeded { checkpoint_index }) {
            return Ok(MeterValue::TimeExceeded);
        }
        if checkpoint.kind == CheckpointKind::Reading
            && let Some(Input::Cpu(reading_us)) =
                self.readings.find(|input| matches!(input, Input::Cpu(_)))
        {
            return Ok(MeterValue::Within(*reading_us));
        }
        Ok(MeterValue::Within(self.receipt.cpu_us))
    }

    fn read_time_us(&mut self) -> Result<u64, Infallible> {
        match self.times.find(|input| matches!(input, Input::Time(_))) {
            Some(Input::Time(time_us)) => Ok(*time_us),
            _ => Ok(self.block_time_us),
        }
    }

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        if let Some(Input::Random(bytes)) =
            self.draws.find(|input| matches!(input, Input::Random(_)))
        {
            output
                .iter_mut()
                .zip(bytes)
                .for_each(|(target, byte)| *target = *byte);
        }
        Ok(())
    }

    fn into_inputs(self) -> Result<Vec<Input>, Infallible> {
        Ok(self.receipt.inputs.clone())
    }
}

/// Makes a block consistent with the producer's choices in `entries`: the input logs, the bills,
/// and the claims of `cpu_exceeded` and `allowance_exceeded`.
///
/// It recomputes the rest of each receipt, the fuel bucket and the state root. The block then
/// breaks only the rules that the choices themselves break.
pub fn rebuild_block(parent: &ChainState, header: &mut BlockHeader, entries: &mut [BlockEntry]) {
    let environment = Environment {
        rules: parent.epoch.get_rules().unwrap(),
        runner: &Engine::shared(),
        epoch: &parent.epoch,
        history: &parent.history,
        height: header.height,
        slot: header.slot,
    };
    let parameters = &parent.epoch.parameters;
    let refill = (header.slot - parent.header.slot) * parameters.fuel_per_slot;
    header.fuel_bucket = parameters
        .get_bucket_capacity()
        .min(parent.header.fuel_bucket + refill);
    let mut state = parent.state.clone();
    for BlockEntry {
        transaction,
        receipt,
    } in entries
    {
        let sender = read_sender(&state, transaction)
            .unwrap()
            .expect("the sender exists");
        let claimed_allowance_us = if receipt.error_code == Some(ErrorCode::AllowanceExceeded) {
            0
        } else {
            u64::MAX
        };
        let source = UncheckedSource {
            receipt,
            block_time_us: get_block_time_us(header.slot).unwrap(),
            times: receipt.inputs.iter(),
            readings: receipt.inputs.iter(),
            draws: receipt.inputs.iter(),
        };
        let output = execute_with_allowance(
            &environment,
            &state,
            transaction,
            sender,
            Ok(claimed_allowance_us),
            source,
        )
        .unwrap();
        state = state.apply(output.writes, &WorkerPool::inline()).unwrap();
        header.fuel_bucket = header.fuel_bucket.saturating_sub(output.receipt.fuel);
        let claimed_stop = receipt
            .error_code
            .filter(|code| matches!(code, ErrorCode::CpuExceeded { .. }));
        **receipt = Receipt {
            error_code: claimed_stop.or(output.receipt.error_code),
            cpu_us: receipt.cpu_us,
            ..output.receipt
        };
    }
    header.state_root = state.root();
}

/// Commits `header` to `entries` and signs it with `keys`.
pub fn sign_block(
    chain: &Chain,
    mut header: BlockHeader,
    entries: Vec<BlockEntry>,
    keys: &ProducerKeys,
) -> Block {
    let rules = header.get_rules().unwrap_or(Rules::LATEST);
    header.commitments = BodyCommitments::of_entries(rules, &entries);
    let signature = keys
        .signing_key()
        .sign(&header.compute_signing_message(&chain.id()));
    Block::new(SignedHeader::new(header, signature), entries)
}
