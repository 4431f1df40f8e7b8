//! Numbers a transaction's checkpoints and turns the input source's answers into outcomes.

use meterchain_metering::{Checkpoint, CheckpointKind, FuelBand, InputSource, MeterValue};
use meterchain_types::{ErrorCode, Receipt};
use meterchain_vm::Execution;

pub(super) struct Meter<S: InputSource> {
    pub source: S,
    band: FuelBand,
    max_cpu_us: u64,
    checkpoint_count: u32,
    source_error: Option<S::Error>,
}

impl<S: InputSource> Meter<S> {
    pub fn start(mut source: S, band: FuelBand, max_cpu_us: u64) -> Self {
        source.set_meter_running(true);
        Self {
            source,
            band,
            max_cpu_us,
            checkpoint_count: 0,
            source_error: None,
        }
    }

    /// Calls `read` on the source. If that fails, the returned code only unwinds the contract:
    /// [`Self::into_receipt`] reports the source's error instead.
    pub fn read_source<T>(
        &mut self,
        read: impl FnOnce(&mut S) -> Result<T, S::Error>,
    ) -> Result<T, ErrorCode> {
        read(&mut self.source).map_err(|error| {
            self.source_error = Some(error);
            ErrorCode::InputLimitExceeded
        })
    }

    /// Returns the meter in microseconds.
    pub fn run_checkpoint(&mut self, kind: CheckpointKind, fuel: u64) -> Result<u64, ErrorCode> {
        let index = self.checkpoint_count;
        self.checkpoint_count = index.checked_add(1).ok_or(ErrorCode::ArithmeticOverflow)?;
        match self.read_source(|source| source.run_checkpoint(Checkpoint { kind, index, fuel }))? {
            MeterValue::Within(meter_us) => Ok(meter_us),
            MeterValue::Exceeded => Err(ErrorCode::CpuExceeded {
                checkpoint_index: index,
            }),
        }
    }

    pub fn check_reservation(&mut self, total_fuel: u64) -> Result<(), ErrorCode> {
        if self.band.compute_ceiling_us(total_fuel) > self.max_cpu_us {
            return Err(ErrorCode::ReservationExceeded);
        }
        self.read_source(|source| source.record_reservation(total_fuel))
    }

    /// Runs the exit checkpoint, where `cpu_exceeded` takes precedence over the action's result.
    pub fn into_receipt(mut self, execution: Execution) -> Result<Receipt, S::Error> {
        let bill = match execution.result {
            Err(code)
                if self.source_error.is_some() || matches!(code, ErrorCode::CpuExceeded { .. }) =>
            {
                Err(code)
            }
            _ => self.run_checkpoint(CheckpointKind::Exit, execution.fuel),
        };
        if let Some(error) = self.source_error {
            return Err(error);
        }
        let result = bill.and(execution.result);
        Ok(Receipt {
            error_code: result.as_ref().err().copied(),
            fuel: execution.fuel,
            cpu_us: bill.unwrap_or(self.max_cpu_us),
            scaled_usage: 0,
            inputs: self.source.into_inputs()?,
            return_value: result.unwrap_or_default(),
            events: execution.events,
            ..Receipt::default()
        })
    }
}
