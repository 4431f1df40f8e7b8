//! The producer's input source.

use std::convert::Infallible;

use meterchain_platform::{Clocks, NodeEvent, emit_event};
use meterchain_types::{DrawTerms, Hash, Input, Parameters, SLOT_DURATION_US, TransactionId};

use crate::draw_prefix::{DrawPrefix, SharedDrawPrefix};
use crate::{Checkpoint, CheckpointKind, InputSource, MeterValue, TimeRange, derive_draw};

/// A run is too slow once its CPU time is this many times the band's ceiling,
const SLOW_CEILING_FACTOR: u64 = 4;
/// ... and at least this long.
const MIN_SLOW_CPU_US: u64 = 20_000;
/// A run with less fuel is not too slow, whatever the CPU clock says.
const MIN_SLOW_FUEL: u64 = 2_000_000;

/// Returns the time by which every run that keeps to the fuel band has ended, with a margin. It is
/// at least half a slot, which an ordinary run survives on a busy machine.
pub fn compute_max_run_us(parameters: &Parameters) -> u64 {
    let max_bill_us = parameters.max_transaction_cpu_us;
    (max_bill_us.saturating_add(max_bill_us / 4)).max(SLOT_DURATION_US / 2)
}

/// What the recorders of one block share.
#[derive(Clone)]
pub struct RecorderConfig {
    clocks: Clocks,
    /// What every time reading returns until the next [`Self::sample_time`].
    time_us: u64,
    latest_time_us: u64,
    seed: Hash,
    /// Above this fuel a transaction stops as soon as the band permits, whatever the clock says.
    /// Otherwise a fast endless loop would fit in no block, and so would never be billed.
    fuel_limit: u64,
    max_run_us: u64,
}

impl RecorderConfig {
    /// Returns the producer's clocks.
    pub fn get_clocks(&self) -> &Clocks {
        &self.clocks
    }

    /// Returns this configuration with draws that say nothing about the block's.
    pub fn without_seed(&self) -> Self {
        Self {
            seed: Hash::ZERO,
            ..self.clone()
        }
    }

    /// Returns the configuration for a block with `time_range` and `seed`.
    pub fn new(clocks: Clocks, parameters: &Parameters, time_range: TimeRange, seed: Hash) -> Self {
        Self {
            clocks,
            time_us: time_range.earliest_us,
            latest_time_us: time_range.latest_us,
            seed,
            fuel_limit: parameters.fuel_per_slot,
            max_run_us: compute_max_run_us(parameters),
        }
    }

    /// Fixes the time of the following runs, which is never below that of the earlier ones.
    ///
    /// No run reads the wall clock, so its time depends neither on when or how often it runs, nor
    /// on its thread.
    pub fn sample_time(&mut self) {
        self.time_us = (self.clocks.wall.now_us()).clamp(self.time_us, self.latest_time_us);
    }
}

/// Samples the clocks and the random stream, and logs each value.
///
/// It clamps every sample, so a [`Replayer`](crate::Replayer) accepts the log whatever the clocks return.
pub struct Recorder<'a> {
    config: &'a RecorderConfig,
    seed: Hash,
    id: TransactionId,
    max_cpu_us: u64,
    inputs: Vec<Input>,
    draw_count: u32,
    measured_ns: u64,
    /// The latest sample of the CPU clock, while the meter is running.
    previous_sample_ns: Option<u64>,
    /// The CPU time at the first stoppable checkpoint after a draw.
    stoppable_start_us: Option<u64>,
    /// See [`InputSource::renew_reservation`].
    renewed_fuel: Option<u64>,
    checkpoint_count: u32,
    shared_prefix: Option<&'a SharedDrawPrefix>,
    /// That of an earlier run, until this one draws or has another sequence of inputs.
    earlier_prefix: Option<DrawPrefix>,
}

impl<'a> Recorder<'a> {
    /// Returns the recorder for transaction `id`.
    pub fn new(config: &'a RecorderConfig, id: TransactionId, max_cpu_us: u64) -> Self {
        Self {
            config,
            seed: config.seed,
            id,
            max_cpu_us,
            inputs: Vec::new(),
            draw_count: 0,
            measured_ns: 0,
            previous_sample_ns: None,
            stoppable_start_us: None,
            renewed_fuel: None,
            checkpoint_count: 0,
            shared_prefix: None,
            earlier_prefix: None,
        }
    }

    /// Draws from the seed and the id of a ticket, not from those of the block and the transaction.
    pub fn use_ticket(&mut self, terms: &DrawTerms) {
        (self.seed, self.id) = (terms.seed, terms.ticket_id);
    }

    /// Repeats the CPU readings of an earlier run in `prefix`, and stores this run's there at its
    /// first draw. Returns whether there was an earlier run.
    pub fn share_prefix(&mut self, prefix: &'a SharedDrawPrefix) -> bool {
        (self.shared_prefix, self.earlier_prefix) = (Some(prefix), prefix.get_prefix());
        self.earlier_prefix.is_some()
    }

    /// Returns the earlier run's next input if that is a CPU reading.
    fn repeat_cpu_reading(&mut self) -> Option<u64> {
        let inputs = &self.earlier_prefix.as_ref()?.inputs;
        if let Some(&Input::Cpu(reading_us)) = inputs.get(self.inputs.len()) {
            return Some(reading_us);
        }
        self.earlier_prefix = None;
        None
    }

    /// Judges by CPU time, so that a producer that is paused or preempted fails nobody.
    fn is_too_slow(&mut self, checkpoint: Checkpoint) -> bool {
        let measured_us = self.measured_ns / 1_000;
        // The time before a draw, or within its reservation, must not end what follows.
        let start_us = match self.draw_count {
            0 => 0,
            _ => *self.stoppable_start_us.get_or_insert(measured_us),
        };
        let slow_us = (checkpoint.ceiling_us.saturating_mul(SLOW_CEILING_FACTOR))
            .clamp(MIN_SLOW_CPU_US, self.config.max_run_us);
        measured_us.saturating_sub(start_us) > slow_us
    }

    /// Saturation only affects a faulty clock, whose measurement is clamped into the band anyway.
    fn sample_cpu_clock(&mut self) {
        let sample_ns = self.config.clocks.cpu.thread_cpu_ns();
        if let Some(previous_ns) = self.previous_sample_ns.replace(sample_ns) {
            self.measured_ns = self
                .measured_ns
                .saturating_add(sample_ns.saturating_sub(previous_ns));
        }
    }
}

impl InputSource for Recorder<'_> {
    type Error = Infallible;

    fn set_meter_running(&mut self, is_running: bool) {
        self.sample_cpu_clock();
        if !is_running {
            self.previous_sample_ns = None;
        }
    }

    fn run_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<MeterValue, Infallible> {
        let Checkpoint {
            kind,
            fuel,
            floor_us,
            ceiling_us,
            ..
        } = checkpoint;
        let can_exceed = ceiling_us > self.max_cpu_us;
        // The clock is a system call, so it is skipped where no measurement could change the result.
        let can_time_out = checkpoint.is_stoppable() && fuel > MIN_SLOW_FUEL;
        let is_running = self.previous_sample_ns.is_some();
        if is_running && (can_exceed || can_time_out || kind != CheckpointKind::Interval) {
            self.sample_cpu_clock();
        }
        self.checkpoint_count = checkpoint.index.saturating_add(1);
        let mut measured_us = self.measured_ns.div_ceil(1_000);
        if kind == CheckpointKind::Reading
            && let Some(reading_us) = self.repeat_cpu_reading()
        {
            // No later reading, and no bill, may be lower.
            self.measured_ns = self.measured_ns.max(reading_us.saturating_mul(1_000));
            measured_us = reading_us;
        }
        let has_passed_before = (self.earlier_prefix.as_ref())
            .is_some_and(|prefix| checkpoint.index < prefix.checkpoint_count);
        let is_renewed = self.renewed_fuel >= Some(fuel);
        if has_passed_before || is_renewed {
            measured_us = measured_us.min(self.max_cpu_us);
        }
        let meter_us = measured_us.clamp(floor_us, ceiling_us);
        if meter_us > self.max_cpu_us
            || (can_exceed && !is_renewed && fuel > self.config.fuel_limit)
        {
            return Ok(MeterValue::Exceeded);
        }
        if can_time_out && !has_passed_before && self.is_too_slow(checkpoint) {
            return Ok(MeterValue::TimeExceeded);
        }
        if kind == CheckpointKind::Reading {
            self.inputs.push(Input::Cpu(meter_us));
        }
        Ok(MeterValue::Within(meter_us))
    }

    fn renew_reservation(&mut self, total_fuel: u64) {
        self.renewed_fuel = Some(total_fuel);
    }

    fn read_time_us(&mut self) -> Result<u64, Infallible> {
        self.inputs.push(Input::Time(self.config.time_us));
        Ok(self.config.time_us)
    }

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        self.earlier_prefix = None;
        if let Some(shared_prefix) = self.shared_prefix.take() {
            shared_prefix.set_prefix(DrawPrefix {
                inputs: self.inputs.iter().cloned().collect(),
                checkpoint_count: self.checkpoint_count,
            });
        }
        derive_draw(&self.seed, &self.id, self.draw_count, output);
        if self.draw_count == 0 {
            emit_event(NodeEvent::RandomDrawn {
                transaction_id: self.id.0,
                seed: self.seed.0,
                first_byte: output.first().copied().unwrap_or(0),
            });
        }
        // The engine limits the log to a few hundred entries.
        self.draw_count = self.draw_count.saturating_add(1);
        self.inputs.push(Input::Random(output.to_vec()));
        Ok(())
    }

    fn into_inputs(self) -> Result<Vec<Input>, Infallible> {
        Ok(self.inputs)
    }
}
