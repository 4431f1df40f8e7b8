//! The validator's input source, which checks rules R3 to R7.

use meterchain_types::{ErrorCode, Input, Receipt};

use crate::{Checkpoint, CheckpointKind, InputSource, MeterValue, TimeRange, TimeStop};

/// Why a receipt makes its block invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the error messages document the variants and their fields"
)]
pub enum InvalidReceipt {
    #[error("input {index} is {recorded:?}, but replay expects {expected}")]
    InputMismatch {
        index: usize,
        recorded: Option<Input>,
        expected: String,
    },
    #[error("recorded time {time_us} is outside the range {earliest_us} to {latest_us}")]
    TimeOutOfRange {
        time_us: u64,
        earliest_us: u64,
        latest_us: u64,
    },
    #[error("recorded time {time_us} is before the previous time {previous_us}")]
    TimeDecreased { time_us: u64, previous_us: u64 },
    #[error(
        "CPU reading {reading_us} is not between the previous reading {previous_us} and the bill {cpu_us}"
    )]
    ReadingOutOfOrder {
        reading_us: u64,
        previous_us: u64,
        cpu_us: u64,
    },
    #[error(
        "meter value {meter_us} is outside the band {floor_us} to {ceiling_us} for fuel {fuel}"
    )]
    OutsideFuelBand {
        meter_us: u64,
        floor_us: u64,
        ceiling_us: u64,
        fuel: u64,
    },
    #[error(
        "the meter is at least {meter_us} at checkpoint {checkpoint_index}, above max_cpu_us {max_cpu_us}"
    )]
    AboveMaxCpu {
        meter_us: u64,
        checkpoint_index: u32,
        max_cpu_us: u64,
    },
    #[error(
        "replay does not justify cpu_exceeded at checkpoint {checkpoint_index} with bill {cpu_us} and max_cpu_us {max_cpu_us}"
    )]
    FalseCpuExceeded {
        checkpoint_index: u32,
        cpu_us: u64,
        max_cpu_us: u64,
    },
    #[error("replay does not allow time_exceeded at checkpoint {checkpoint_index}")]
    FalseTimeExceeded { checkpoint_index: u32 },
    #[error(
        "error code {recorded:?} is wrong for max_cpu_us {max_cpu_us} and an available allowance of {available_us} us"
    )]
    AllowanceMismatch {
        recorded: Option<ErrorCode>,
        max_cpu_us: u64,
        available_us: u64,
    },
    #[error("recorded {field} is {recorded}, but replay gives {replayed}")]
    ResultMismatch {
        field: &'static str,
        recorded: String,
        replayed: String,
    },
}

impl InvalidReceipt {
    /// Returns the number of the broken rule, as in `docs/reference/protocol.md`.
    pub fn rule(&self) -> &'static str {
        match self {
            Self::InputMismatch { .. } => "R3",
            Self::TimeOutOfRange { .. } => "R4",
            Self::TimeDecreased { .. } => "R5",
            Self::ReadingOutOfOrder { .. } => "R6",
            Self::OutsideFuelBand { .. }
            | Self::AboveMaxCpu { .. }
            | Self::FalseTimeExceeded { .. }
            | Self::FalseCpuExceeded { .. } => "R7",
            Self::AllowanceMismatch { .. } => "R9",
            Self::ResultMismatch { .. } => "R10",
        }
    }
}

/// Takes each value from a receipt and checks it. It has no access to a clock.
///
/// Random bytes are taken on trust here, because the seed is secret until the block is sealed.
pub struct Replayer<'a> {
    time_range: TimeRange,
    max_cpu_us: u64,
    receipt: &'a Receipt,
    remaining_inputs: &'a [Input],
    previous_time_us: u64,
    previous_reading_us: u64,
}

impl<'a> Replayer<'a> {
    /// Returns the replayer for `receipt`, whose transaction has `max_cpu_us`.
    pub fn new(time_range: TimeRange, max_cpu_us: u64, receipt: &'a Receipt) -> Self {
        Self {
            time_range,
            max_cpu_us,
            receipt,
            remaining_inputs: &receipt.inputs,
            previous_time_us: 0,
            previous_reading_us: 0,
        }
    }

    /// R3: "Replay consumes each input log exactly: same kinds, lengths and order, nothing missing
    /// or left over."
    fn create_input_mismatch(&self, expected: impl Into<String>) -> InvalidReceipt {
        InvalidReceipt::InputMismatch {
            index: self
                .receipt
                .inputs
                .len()
                .abs_diff(self.remaining_inputs.len()),
            recorded: self.remaining_inputs.first().cloned(),
            expected: expected.into(),
        }
    }

    fn take_reading(&mut self) -> Result<u64, InvalidReceipt> {
        let &[Input::Cpu(reading_us), ref rest @ ..] = self.remaining_inputs else {
            return Err(self.create_input_mismatch("a CPU reading"));
        };
        // R6: "CPU readings never decrease within a transaction and never exceed its bill."
        let (previous_us, cpu_us) = (self.previous_reading_us, self.receipt.cpu_us);
        if !(previous_us..=cpu_us).contains(&reading_us) {
            return Err(InvalidReceipt::ReadingOutOfOrder {
                reading_us,
                previous_us,
                cpu_us,
            });
        }
        (self.previous_reading_us, self.remaining_inputs) = (reading_us, rest);
        Ok(reading_us)
    }

    /// Returns whether the producer stopped the transaction at `checkpoint`.
    ///
    /// R7, for `cpu_exceeded`: "The bill is exactly `max_cpu_us`, replay reaches the recorded
    /// checkpoint, and `ceiling_us` there passes `max_cpu_us`." That `floor_us` did not pass it at
    /// the previous checkpoint was checked there.
    fn is_recorded_stop(&self, checkpoint: Checkpoint) -> Result<bool, InvalidReceipt> {
        let Some(ErrorCode::CpuExceeded { checkpoint_index }) = self.receipt.error_code else {
            return Ok(false);
        };
        let (cpu_us, max_cpu_us) = (self.receipt.cpu_us, self.max_cpu_us);
        let is_stop = checkpoint.index == checkpoint_index;
        let is_valid = if is_stop {
            cpu_us == max_cpu_us && checkpoint.ceiling_us > max_cpu_us
        } else {
            checkpoint.kind != CheckpointKind::Exit
        };
        if !is_valid {
            return Err(InvalidReceipt::FalseCpuExceeded {
                checkpoint_index,
                cpu_us,
                max_cpu_us,
            });
        }
        Ok(is_stop)
    }

    /// R7, for `time_exceeded`: "Replay reaches the recorded checkpoint, and the run is not protected
    /// there." R10 checks the bill, and that a stop in a call after a draw ended that call.
    fn is_recorded_time_stop(&self, checkpoint: Checkpoint) -> Result<bool, InvalidReceipt> {
        let stop_here = ErrorCode::TimeExceeded {
            checkpoint_index: checkpoint.index,
        };
        let call_code = (self.receipt.calls.iter())
            .find_map(|call| call.error_code.filter(|code| *code == stop_here));
        let Some(ErrorCode::TimeExceeded { checkpoint_index }) =
            self.receipt.error_code.or(call_code)
        else {
            return Ok(false);
        };
        let is_stop = checkpoint.index == checkpoint_index;
        if is_stop && checkpoint.time_stop == TimeStop::Forbidden
            || checkpoint.kind == CheckpointKind::Exit
        {
            return Err(InvalidReceipt::FalseTimeExceeded { checkpoint_index });
        }
        Ok(is_stop)
    }
}

impl InputSource for Replayer<'_> {
    type Error = InvalidReceipt;

    fn set_meter_running(&mut self, _: bool) {}

    fn run_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<MeterValue, InvalidReceipt> {
        if self.is_recorded_stop(checkpoint)? {
            return Ok(MeterValue::Exceeded);
        }
        if self.is_recorded_time_stop(checkpoint)? {
            return Ok(MeterValue::TimeExceeded);
        }
        let Checkpoint {
            kind,
            index,
            fuel,
            floor_us,
            ceiling_us,
            ..
        } = checkpoint;
        // The fuel count of R10 is checked early, so that replay does no more work than is recorded.
        if fuel > self.receipt.fuel {
            return Err(InvalidReceipt::ResultMismatch {
                field: "fuel",
                recorded: self.receipt.fuel.to_string(),
                replayed: format!("at least {fuel}"),
            });
        }
        let meter_us = match kind {
            CheckpointKind::Interval => floor_us,
            CheckpointKind::Reading => self.take_reading()?,
            CheckpointKind::Exit => self.receipt.cpu_us,
        };
        // R7: "Each reading and the bill lie in the fuel band, and the bill is at most `max_cpu_us`."
        if !(floor_us..=ceiling_us).contains(&meter_us) {
            return Err(InvalidReceipt::OutsideFuelBand {
                meter_us,
                floor_us,
                ceiling_us,
                fuel,
            });
        }
        if meter_us > self.max_cpu_us {
            return Err(InvalidReceipt::AboveMaxCpu {
                meter_us,
                checkpoint_index: index,
                max_cpu_us: self.max_cpu_us,
            });
        }
        Ok(MeterValue::Within(meter_us))
    }

    fn read_time_us(&mut self) -> Result<u64, InvalidReceipt> {
        let &[Input::Time(time_us), ref rest @ ..] = self.remaining_inputs else {
            return Err(self.create_input_mismatch("a time"));
        };
        // R4: "`block_time − 500 ms ≤ recorded time ≤ block_time`."
        let TimeRange {
            earliest_us,
            latest_us,
        } = self.time_range;
        if !(earliest_us..=latest_us).contains(&time_us) {
            return Err(InvalidReceipt::TimeOutOfRange {
                time_us,
                earliest_us,
                latest_us,
            });
        }
        // R5: "Recorded time never decreases within a transaction …"
        if time_us < self.previous_time_us {
            return Err(InvalidReceipt::TimeDecreased {
                time_us,
                previous_us: self.previous_time_us,
            });
        }
        (self.previous_time_us, self.remaining_inputs) = (time_us, rest);
        Ok(time_us)
    }

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), InvalidReceipt> {
        match self.remaining_inputs {
            [Input::Random(bytes), rest @ ..] if bytes.len() == output.len() => {
                output.copy_from_slice(bytes);
                self.remaining_inputs = rest;
                Ok(())
            }
            _ => Err(self.create_input_mismatch(format!("{} random bytes", output.len()))),
        }
    }

    fn into_inputs(self) -> Result<Vec<Input>, InvalidReceipt> {
        if !self.remaining_inputs.is_empty() {
            return Err(self.create_input_mismatch("the end of the log"));
        }
        Ok(self.receipt.inputs.clone())
    }
}
