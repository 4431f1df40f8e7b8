//! Abandons a run, which then has no receipt and no effect.
//!
//! Fuel does not bound real time: a cache miss or a disk read costs many times its price. Abandoning
//! is always a local decision. It never yields a verdict, so clocks and settings may reach it.

use meterchain_platform::CpuClock;
use meterchain_types::{Input, Parameters, Rules};

use crate::{
    Checkpoint, CheckpointKind, FuelBand, InputSource, MeterValue, TimeStop, compute_max_run_us,
};

const LAST_RESORT_DELAY_US: u64 = 150_000;
/// A protected run that has drawn goes on until this multiple of the real-time stop. Its view has
/// timed out by then, so abandoning it cancels no draw that could have become final.
const PROTECTED_DRAW_FACTOR: u64 = 8;

/// What a run may use before the caller decides whether it is worth more.
///
/// Abandoning a run cancels its draws. After a draw, the limit therefore applies only where the
/// contract has outgrown its reservation so far that a low `max_cpu_us` could cancel the draw too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrialLimit {
    /// The highest total fuel, used or reserved. It is compared at checkpoints and reservations.
    pub fuel: u64,
    /// The longest real time, which includes disk reads, compilation and preemption.
    pub elapsed_us: u64,
    /// The CPU time after which a run that is slower than the fuel band ends as `time_exceeded`, where
    /// the rules permit that. See [`Recorder::with_slow_stop`](crate::Recorder::with_slow_stop).
    pub slow_stop_us: u64,
}

impl TrialLimit {
    /// The limit that abandons nothing.
    pub const NONE: Self = Self {
        fuel: u64::MAX,
        elapsed_us: u64::MAX,
        slow_stop_us: u64::MAX,
    };
}

/// Why a run was abandoned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AbandonReason {
    /// Nobody needs the result any more.
    Cancelled,
    /// The used or reserved fuel passed [`TrialLimit::fuel`].
    TrialFuel,
    /// The run took longer than [`TrialLimit::elapsed_us`].
    TrialTime,
    /// The run took longer than any bill can be. A higher trial limit would not help it.
    RealTimeStop,
    /// It reached that stop while its meter was paused for code that this node has not compiled yet.
    /// A later run can be fast enough.
    UncompiledCode,
}

/// The resources of one run, whether it finished or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunCost {
    /// The fuel at the latest checkpoint, which is the exit if the run finished.
    pub fuel: u64,
    /// The highest total fuel that the run asked to reserve, or 0.
    pub reserved_fuel: u64,
    /// The real time of the run.
    pub elapsed_ns: u64,
    /// Whether the run passed the real-time stop, and went on because it had drawn.
    pub is_overdue: bool,
}

/// The real-time limits of a producer's run.
struct Timer<'a> {
    clock: &'a dyn CpuClock,
    band: FuelBand,
    start_ns: u64,
    trial: TrialLimit,
    stop_us: u64,
}

impl Timer<'_> {
    fn get_elapsed_ns(&self) -> u64 {
        self.clock.monotonic_ns().saturating_sub(self.start_ns)
    }
}

/// Decides whether one run goes on, and measures it.
pub struct Watchdog<'a> {
    is_cancelled: &'a dyn Fn() -> bool,
    timer: Option<Timer<'a>>,
    cost: RunCost,
    has_drawn: bool,
    is_meter_paused: bool,
    /// Whether the rules have protected the run at every checkpoint, which bounds its work.
    is_protected: bool,
}

impl<'a> Watchdog<'a> {
    /// Returns a watchdog that reads no clock, and abandons the run once `is_cancelled` is true.
    pub fn new(is_cancelled: &'a dyn Fn() -> bool) -> Self {
        Self {
            is_cancelled,
            timer: None,
            cost: RunCost::default(),
            has_drawn: false,
            is_meter_paused: false,
            is_protected: false,
        }
    }

    /// Starts timing the run, which also ends at `trial` and at the real-time stop.
    pub fn start_timer(
        &mut self,
        clock: &'a dyn CpuClock,
        rules: &Rules,
        parameters: &Parameters,
        trial: TrialLimit,
    ) {
        // Where a slow run can get a receipt, that has priority, and the stop is a last resort.
        let delay_us = rules
            .engine
            .time
            .as_ref()
            .map_or(0, |_| LAST_RESORT_DELAY_US);
        self.is_protected = rules.engine.time.is_some();
        self.timer = Some(Timer {
            clock,
            band: FuelBand::new(parameters),
            start_ns: clock.monotonic_ns(),
            trial,
            stop_us: compute_max_run_us(parameters).saturating_add(delay_us),
        });
    }

    /// Returns `source` under this watchdog's supervision.
    pub fn supervise_source<S>(&mut self, source: S) -> SupervisedSource<'_, 'a, S> {
        SupervisedSource {
            watchdog: self,
            source,
        }
    }

    /// Returns the cost of the run so far.
    pub fn measure_cost(&self) -> RunCost {
        RunCost {
            elapsed_ns: self.timer.as_ref().map_or(0, Timer::get_elapsed_ns),
            ..self.cost
        }
    }

    fn check_limits(&mut self) -> Result<(), AbandonReason> {
        if (self.is_cancelled)() {
            return Err(AbandonReason::Cancelled);
        }
        let Some(timer) = &self.timer else {
            return Ok(());
        };
        let elapsed_us = timer.get_elapsed_ns() / 1_000;
        let RunCost {
            fuel,
            reserved_fuel,
            ..
        } = self.cost;
        if reserved_fuel > timer.trial.fuel {
            return Err(AbandonReason::TrialFuel);
        }
        let is_draw_reserved = self.has_drawn
            && (fuel <= reserved_fuel
                || elapsed_us <= timer.band.compute_ceiling_us(reserved_fuel));
        if !is_draw_reserved {
            if fuel > timer.trial.fuel {
                return Err(AbandonReason::TrialFuel);
            }
            if elapsed_us > timer.trial.elapsed_us {
                return Err(AbandonReason::TrialTime);
            }
        }
        if elapsed_us > timer.stop_us {
            // A player can choose a callee that is slow only after a loss.
            if self.has_drawn
                && self.is_protected
                && elapsed_us <= timer.stop_us.saturating_mul(PROTECTED_DRAW_FACTOR)
            {
                self.cost.is_overdue |= !self.is_meter_paused;
                return Ok(());
            }
            return Err(match self.is_meter_paused {
                true => AbandonReason::UncompiledCode,
                false => AbandonReason::RealTimeStop,
            });
        }
        Ok(())
    }
}

/// Why a [`SupervisedSource`] ended its run.
#[derive(Debug)]
pub enum Interruption<E> {
    /// The watchdog abandoned it.
    Abandoned(AbandonReason),
    /// The wrapped source failed.
    Input(E),
}

/// An input source that asks a [`Watchdog`] at each checkpoint, reservation and state access.
pub struct SupervisedSource<'a, 'run, S> {
    watchdog: &'a mut Watchdog<'run>,
    source: S,
}

impl<S: InputSource> InputSource for SupervisedSource<'_, '_, S> {
    type Error = Interruption<S::Error>;

    fn set_meter_running(&mut self, is_running: bool) {
        self.watchdog.is_meter_paused = !is_running;
        self.source.set_meter_running(is_running);
    }

    fn run_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<MeterValue, Self::Error> {
        self.watchdog.cost.fuel = checkpoint.fuel;
        self.watchdog.is_protected &= checkpoint.time_stop == TimeStop::Forbidden;
        let value = (self.source.run_checkpoint(checkpoint)).map_err(Interruption::Input)?;
        // A run that ends here has a receipt, and keeping it costs nothing more.
        if checkpoint.kind != CheckpointKind::Exit && matches!(value, MeterValue::Within(_)) {
            self.check_interruption()?;
        }
        Ok(value)
    }

    fn record_reservation(&mut self, total_fuel: u64) -> Result<(), Self::Error> {
        (self.source.record_reservation(total_fuel)).map_err(Interruption::Input)?;
        let reserved_fuel = &mut self.watchdog.cost.reserved_fuel;
        *reserved_fuel = total_fuel.max(*reserved_fuel);
        self.check_interruption()
    }

    fn check_interruption(&mut self) -> Result<(), Self::Error> {
        self.watchdog
            .check_limits()
            .map_err(Interruption::Abandoned)
    }

    fn read_time_us(&mut self) -> Result<u64, Self::Error> {
        self.source.read_time_us().map_err(Interruption::Input)
    }

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Self::Error> {
        self.watchdog.has_drawn = true;
        self.source.draw_random(output).map_err(Interruption::Input)
    }

    fn into_inputs(self) -> Result<Vec<Input>, Self::Error> {
        self.source.into_inputs().map_err(Interruption::Input)
    }
}
