//! The input source of contract tests.

use std::convert::Infallible;
use std::vec;

use meterchain_metering::{Checkpoint, CheckpointKind, InputSource, MeterValue, derive_draw};
use meterchain_sdk::testing::protocol::Script;
use meterchain_types::{Hash, Input, SignedTransaction};

/// Returns the scripted values first. After them, time stands still, draws derive from `seed`, and
/// the meter reads the ceiling of the fuel band.
pub struct ScriptedSource<'a> {
    transaction: &'a SignedTransaction,
    seed: Hash,
    times_us: vec::IntoIter<u64>,
    cpu_readings_us: vec::IntoIter<u64>,
    random_bytes: vec::IntoIter<u8>,
    time_us: u64,
    cpu_reading_us: u64,
    draw_count: u32,
    inputs: Vec<Input>,
}

impl<'a> ScriptedSource<'a> {
    pub fn new(
        transaction: &'a SignedTransaction,
        script: Script,
        time_us: u64,
        seed: Hash,
    ) -> Self {
        Self {
            transaction,
            seed,
            times_us: script.times_us.into_iter(),
            cpu_readings_us: script.cpu_readings_us.into_iter(),
            random_bytes: script.random_bytes.into_iter(),
            time_us,
            cpu_reading_us: 0,
            draw_count: 0,
            inputs: Vec::new(),
        }
    }
}

impl InputSource for ScriptedSource<'_> {
    type Error = Infallible;

    fn set_meter_running(&mut self, _is_running: bool) {}

    fn run_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<MeterValue, Infallible> {
        let is_reading = checkpoint.kind == CheckpointKind::Reading;
        let scripted_us = is_reading.then(|| self.cpu_readings_us.next()).flatten();
        let meter_us = scripted_us
            .unwrap_or(checkpoint.ceiling_us)
            .max(self.cpu_reading_us);
        if meter_us > self.transaction.max_cpu_us {
            return Ok(MeterValue::Exceeded);
        }
        if is_reading {
            self.cpu_reading_us = meter_us;
            self.inputs.push(Input::Cpu(meter_us));
        }
        Ok(MeterValue::Within(meter_us))
    }

    fn read_time_us(&mut self) -> Result<u64, Infallible> {
        self.time_us = self.times_us.next().unwrap_or(self.time_us);
        self.inputs.push(Input::Time(self.time_us));
        Ok(self.time_us)
    }

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Infallible> {
        derive_draw(&self.seed, &self.transaction.id(), self.draw_count, output);
        for (byte, scripted_byte) in output.iter_mut().zip(&mut self.random_bytes) {
            *byte = scripted_byte;
        }
        self.draw_count += 1;
        self.inputs.push(Input::Random(output.to_vec()));
        Ok(())
    }

    fn into_inputs(self) -> Result<Vec<Input>, Infallible> {
        Ok(self.inputs)
    }
}
