//! Measures a run, and keeps a producer's run within the time that its block can spare.
//!
//! Fuel does not bound real time: a cache miss or a disk read costs many times its price. Before its
//! first draw, a run can be *abandoned*, which leaves no receipt and no effect. Abandoning it later
//! would give it a second draw, so a run draws only if its allowance fits, and it then ends with a
//! receipt. These decisions are local and never yield a verdict, so clocks may reach them.

use meterchain_platform::{CpuClock, DelayKind, DiskPolicy, replace_disk_policy, report_delay};
use meterchain_types::{Input, Parameters, Rules};

use crate::recorder::compute_slow_us;
use crate::{
    Checkpoint, CheckpointKind, FuelBand, InputSource, MeterValue, TimeStop, compute_max_run_us,
};

/// The part of every draw's allowance that is meant for disk reads and for loading code.
const BASE_DRAW_ALLOWANCE_US: u64 = 32_000;
/// The speed of the slowest code that the rules protect: dependent loads in a small memory.
const PROTECTED_FUEL_PER_US: u64 = 250;
/// The speed that is assumed for code that awaits the compiler.
const INTERPRETED_FUEL_PER_US: u64 = 125;
/// A run that has drawn and taken longer is not cancelled, since its block has no time for a second.
const MAX_REPEATED_NS: u64 = 16_000_000;
/// A run that has drawn and taken longer reports a delay, so that its view can be extended.
pub const MIN_REPORTED_DRAW_US: u64 = 16_000;
/// With [`TrialLimit::has_cpu_limit`], a run with such a reservation reports it from its draw on, because
/// the limit can stop the process for longer than its voters wait before the run has used that time.
const LARGE_RESERVATION_FUEL: u64 = 100_000_000;
/// Otherwise it reports after this time, because an extension also delays the skip of a failed leader.
const MIN_REPORTED_LARGE_DRAW_US: u64 = 4_000;
/// A shorter run has no [`RunCost::stopped_ns`].
const MIN_STOP_MEASUREMENT_US: u64 = 2_000;
/// A run that the rules forbid to end with a receipt is abandoned this long after its limit.
pub const HARD_TIMEOUT_MARGIN_US: u64 = 64_000;
/// The resources that a run uses after its draw raise its limit by up to this much.
pub const MAX_DRAW_OVERRUN_US: u64 = 128_000;
/// One outcome of a draw can read more rows than another, so this much waiting for the disk after
/// a draw counts against no limit.
pub const MAX_DRAW_WAIT_US: u64 = 1_500_000;
/// Many reads fit between two checkpoints. A run that has waited this long is abandoned even after
/// its draw, because it would otherwise cost the view, and so cancel all draws of its block.
const LAST_RESORT_WAIT_US: u64 = 3_000_000;
/// Beyond [`MAX_DRAW_OVERRUN_US`], only this many state accesses can wait in that way, which keeps a
/// contract from delaying a block for seconds on a healthy disk.
const MAX_DRAW_WAIT_COUNT: u32 = 512;

/// What one run may use. Times are those of [`CpuClock::work_ns`], plus the deferred work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrialLimit {
    /// The highest fuel before the first draw, used or reserved.
    pub fuel: u64,
    /// The longest time before the first draw. A run that passes [`compute_max_run_us`] instead ends
    /// as `time_exceeded`, where the rules permit that.
    pub elapsed_us: u64,
    /// The longest total time of a run that draws.
    pub draw_elapsed_us: u64,
    /// Whether the run may wait for the disk before its first draw.
    pub may_wait_for_disk: bool,
    /// Whether a CPU limit is expected to stop the process during the run. The run then reports a
    /// delay from its start if its block has a draw, whose outcome can decide how long it takes.
    pub has_cpu_limit: bool,
}

impl TrialLimit {
    /// The limit under which every valid transaction can finish.
    pub const NONE: Self = Self {
        fuel: u64::MAX,
        elapsed_us: u64::MAX,
        draw_elapsed_us: u64::MAX,
        may_wait_for_disk: true,
        has_cpu_limit: false,
    };
}

/// Why a run was abandoned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AbandonReason {
    /// Nobody needs the result any more.
    Cancelled,
    /// The used or reserved fuel passed [`TrialLimit::fuel`].
    TrialFuel,
    /// The run passed [`TrialLimit::elapsed_us`], or the allowance for its first draw did not fit in
    /// [`TrialLimit::draw_elapsed_us`].
    TrialTime,
    /// The run needed a page that is on disk. The read has been started.
    PageMiss,
    /// The run is too slow for any block, and could not be ended with a receipt. Only under rules
    /// that protect some fuel, or after seconds of waiting for the disk, can this follow a draw.
    RealTimeStop,
    /// The run was about to draw after its callees had nearly used up a limit. Under rules that do
    /// not isolate draws, the rest of that limit can suffice for a win and not for a loss.
    DepletedLimit,
}

/// The resources of one run, whether it finished or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunCost {
    /// The fuel at the latest checkpoint, which is the exit if the run finished.
    pub fuel: u64,
    /// The highest total fuel that the run asked to reserve, or 0.
    pub reserved_fuel: u64,
    /// The run's [`CpuClock::work_ns`], plus `deferred_ns`.
    pub elapsed_ns: u64,
    /// The estimated time to hash and to store the run's writes.
    pub deferred_ns: u64,
    /// The part of `elapsed_ns` in which the run waited for the disk.
    pub waited_ns: u64,
    /// The most of it between two checks, such as in one state access.
    pub longest_wait_ns: u64,
    /// The real time beyond `elapsed_ns` for which a CPU limit or other threads stopped the run. It is
    /// measured only at the end of a run of over 2 ms.
    pub stopped_ns: u64,
    /// The disk reads that a run with a [`AbandonReason::PageMiss`] has started.
    pub started_read_count: u64,
    /// Whether a run with limits has drawn.
    pub has_drawn: bool,
}

/// Which of a leader's runs of one transaction this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunKind {
    /// It can be cancelled shortly after a draw, if a [`Self::Repeated`] run follows at once.
    First,
    /// A worker's, ahead of its turn. It is cancelled at a call after a draw, whose callee could
    /// reveal the draw to an earlier transaction through the caches that it fills.
    Speculative,
    /// An earlier run has drawn, so all of this one counts as following a draw.
    Repeated,
    /// Its draws are not the block's, so it stays abandonable.
    Dry,
}

/// The limits of a producer's run, and the state that they need.
struct Limits {
    trial: TrialLimit,
    band: FuelBand,
    max_run_us: u64,
    /// The most fuel of a reservation that the rules forbid to end as `time_exceeded`.
    protected_fuel: u64,
    /// Whether the latest interval checkpoint permitted `time_exceeded`.
    is_stoppable: bool,
    is_meter_paused: bool,
    /// [`RunCost::elapsed_ns`] without the deferred work, at the latest check.
    checked_ns: u64,
    /// The time with a paused meter, which goes to code that is not loaded or not compiled.
    paused_ns: u64,
    /// The longest interval between two checks after the draw, with a running meter and without
    /// an exempt wait.
    longest_stall_ns: u64,
    /// [`RunCost::waited_ns`] at the latest check.
    waited_ns: u64,
    /// The intervals after the draw that are exempt because they waited for the disk.
    draw_wait_ns: u64,
    draw_wait_count: u32,
    /// The resource charge, and the part of it that the action has added after its draw.
    resource_us: u64,
    draw_resource_us: u64,
    /// Whether the action has returned, so that the player's code can be running.
    is_in_deferred_calls: bool,
    /// The time that loading code can take without a checkpoint: before the draw for the game's own
    /// code, and afterwards for that of its callees.
    expected_load_ns: u64,
}

impl Limits {
    /// Returns the time that a draw needs for the rest of its reservation.
    fn compute_draw_allowance_us(&self, cost: RunCost) -> u64 {
        let fuel = cost.reserved_fuel.saturating_sub(cost.fuel);
        let protected_fuel =
            (cost.reserved_fuel.min(self.protected_fuel)).saturating_sub(cost.fuel);
        let interpreted_fuel = if self.is_meter_paused { fuel } else { 0 };
        compute_slow_us(self.band.compute_ceiling_us(fuel))
            .max(protected_fuel / PROTECTED_FUEL_PER_US)
            .max(interpreted_fuel / INTERPRETED_FUEL_PER_US)
            .saturating_add(BASE_DRAW_ALLOWANCE_US)
            .saturating_add(self.expected_load_ns / 1_000)
            .min(self.max_run_us)
    }

    /// Returns whether no run has the time to interpret the rest of the reservation.
    fn needs_native_code(&self, cost: RunCost) -> bool {
        let fuel = cost.reserved_fuel.saturating_sub(cost.fuel);
        self.is_meter_paused && fuel / INTERPRETED_FUEL_PER_US > self.max_run_us
    }

    fn record_time(&mut self, cost: RunCost) {
        let has_waited = cost.waited_ns > std::mem::replace(&mut self.waited_ns, cost.waited_ns);
        let run_ns = cost.elapsed_ns.saturating_sub(cost.deferred_ns);
        let interval_ns = run_ns.saturating_sub(std::mem::replace(&mut self.checked_ns, run_ns));
        if cost.has_drawn && has_waited && self.is_next_wait_exempt() {
            self.draw_wait_ns = self.draw_wait_ns.saturating_add(interval_ns);
            self.draw_wait_count = self.draw_wait_count.saturating_add(1);
        } else if self.is_meter_paused {
            self.paused_ns = self.paused_ns.saturating_add(interval_ns);
        } else if cost.has_drawn {
            self.longest_stall_ns = self.longest_stall_ns.max(interval_ns);
        }
    }

    /// Under rules that protect no fuel, ending a call after a draw leaves the draw standing.
    fn can_stop_cancel_draw(&self) -> bool {
        !self.is_in_deferred_calls || self.protected_fuel > 0
    }

    fn is_next_wait_exempt(&self) -> bool {
        let max_wait_us = match self.draw_wait_count < MAX_DRAW_WAIT_COUNT {
            true => MAX_DRAW_WAIT_US,
            false => MAX_DRAW_OVERRUN_US,
        };
        self.can_stop_cancel_draw() && self.draw_wait_ns / 1_000 < max_wait_us
    }

    /// Returns whether the run must end as `time_exceeded` at the next checkpoint that permits it.
    fn check_cost(&self, cost: RunCost) -> Result<bool, AbandonReason> {
        // One stall, such as a page fault, must not cancel a draw.
        let exempt_ns = self.longest_stall_ns.saturating_add(self.draw_wait_ns);
        let elapsed_us = cost.elapsed_ns.saturating_sub(exempt_ns) / 1_000;
        if cost.has_drawn {
            // Loading a page takes CPU time too, and the reservation covers only fuel.
            let extra_us = compute_slow_us(self.draw_resource_us).min(MAX_DRAW_OVERRUN_US);
            // A view's timeouts also count the time for which a CPU limit stops this thread.
            if elapsed_us > MIN_REPORTED_DRAW_US
                || cost.reserved_fuel >= LARGE_RESERVATION_FUEL
                    && (self.trial.has_cpu_limit || elapsed_us > MIN_REPORTED_LARGE_DRAW_US)
                || extra_us > 0 && elapsed_us > self.trial.draw_elapsed_us
            {
                report_delay(DelayKind::LongRun);
            }
            let limit_us = self.trial.draw_elapsed_us.saturating_add(extra_us);
            let is_last_resort = self.protected_fuel > 0
                && !self.is_stoppable
                && elapsed_us > limit_us.saturating_add(HARD_TIMEOUT_MARGIN_US);
            return match is_last_resort || cost.waited_ns / 1_000 > LAST_RESORT_WAIT_US {
                true => Err(AbandonReason::RealTimeStop),
                false => Ok(elapsed_us.saturating_add(self.expected_load_ns / 1_000) > limit_us),
            };
        }
        if cost.fuel.max(cost.reserved_fuel) > self.trial.fuel {
            return Err(AbandonReason::TrialFuel);
        }
        if elapsed_us <= self.max_run_us {
            return match elapsed_us > self.trial.elapsed_us {
                true => Err(AbandonReason::TrialTime),
                false => Ok(false),
            };
        }
        // A sender is not failed for this node's delay in loading or compiling.
        let is_code_missing = self.paused_ns > cost.elapsed_ns / 2;
        let is_overdue = elapsed_us > self.max_run_us.saturating_add(HARD_TIMEOUT_MARGIN_US);
        match self.is_stoppable && !is_code_missing && !is_overdue {
            true => Ok(true),
            false => Err(AbandonReason::RealTimeStop),
        }
    }
}

/// Decides whether one run goes on, and measures it.
pub struct Watchdog<'a> {
    is_cancelled: &'a dyn Fn() -> bool,
    /// The clock, and its reading at the start.
    stopwatch: Option<(&'a dyn CpuClock, u64)>,
    /// [`CpuClock::waited_ns`] at the start.
    start_waited_ns: u64,
    /// [`CpuClock::monotonic_ns`] at the start.
    start_monotonic_ns: u64,
    /// [`RunCost::waited_ns`] at the latest check, with or without limits.
    checked_waited_ns: u64,
    limits: Option<Limits>,
    cost: RunCost,
    kind: Option<RunKind>,
    requires_shared_code: bool,
}

impl<'a> Watchdog<'a> {
    /// Returns a watchdog that reads no clock, and abandons the run once `is_cancelled` is true.
    pub fn new(is_cancelled: &'a dyn Fn() -> bool) -> Self {
        Self {
            is_cancelled,
            stopwatch: None,
            start_waited_ns: 0,
            start_monotonic_ns: 0,
            checked_waited_ns: 0,
            limits: None,
            cost: RunCost::default(),
            kind: None,
            requires_shared_code: false,
        }
    }

    /// Starts measuring the run, without limiting it.
    pub fn start_stopwatch(&mut self, clock: &'a dyn CpuClock) {
        self.start_monotonic_ns = clock.monotonic_ns();
        self.stopwatch = Some((clock, clock.work_ns()));
        self.start_waited_ns = clock.waited_ns();
    }

    /// Starts measuring the run, and limits it to `trial` and to the longest valid run.
    pub fn start_timer(
        &mut self,
        clock: &'a dyn CpuClock,
        rules: &Rules,
        parameters: &Parameters,
        mut trial: TrialLimit,
    ) {
        let max_run_us = compute_max_run_us(parameters);
        let max_draw_us = max_run_us.saturating_add(BASE_DRAW_ALLOWANCE_US);
        trial.draw_elapsed_us = trial.draw_elapsed_us.min(max_draw_us);
        let time_rules = rules.engine.time;
        self.limits = Some(Limits {
            trial,
            band: FuelBand::new(parameters),
            max_run_us,
            protected_fuel: time_rules.map_or(u64::MAX, |rules| rules.small_memory.reserved),
            is_stoppable: false,
            is_meter_paused: false,
            checked_ns: 0,
            paused_ns: 0,
            longest_stall_ns: 0,
            waited_ns: 0,
            draw_wait_ns: 0,
            draw_wait_count: 0,
            resource_us: 0,
            draw_resource_us: 0,
            is_in_deferred_calls: false,
            expected_load_ns: 0,
        });
        self.start_stopwatch(clock);
    }

    /// Declares the run to be a leader's, of `kind`.
    pub fn set_kind(&mut self, kind: RunKind) {
        self.kind = Some(kind);
        self.cost.has_drawn = kind == RunKind::Repeated;
    }

    /// Makes the run interpret native code that other producers may not have, as they would.
    pub fn require_shared_code(&mut self) {
        self.requires_shared_code = true;
    }

    /// Returns `source` under this watchdog's supervision.
    pub fn supervise_source<S>(&mut self, source: S) -> SupervisedSource<'_, 'a, S> {
        SupervisedSource {
            watchdog: self,
            source,
        }
    }

    /// Returns the cost of the run, which has ended.
    pub fn measure_cost(&self) -> RunCost {
        let mut cost = self.measure_work();
        let run_ns = cost.elapsed_ns.saturating_sub(cost.deferred_ns);
        if let Some((clock, _)) = self.stopwatch
            && run_ns / 1_000 > MIN_STOP_MEASUREMENT_US
        {
            let real_ns = clock.monotonic_ns().saturating_sub(self.start_monotonic_ns);
            cost.stopped_ns = real_ns.saturating_sub(run_ns);
        }
        cost
    }

    /// Returns the cost of the run so far, without [`RunCost::stopped_ns`].
    fn measure_work(&self) -> RunCost {
        let (run_ns, waited_ns) = (self.stopwatch).map_or((0, 0), |(clock, start_ns)| {
            (
                clock.work_ns().saturating_sub(start_ns),
                clock.waited_ns().saturating_sub(self.start_waited_ns),
            )
        });
        RunCost {
            waited_ns,
            longest_wait_ns: self.find_longest_wait_ns(waited_ns),
            elapsed_ns: run_ns.saturating_add(self.cost.deferred_ns),
            ..self.cost
        }
    }

    fn find_longest_wait_ns(&self, waited_ns: u64) -> u64 {
        (self.cost.longest_wait_ns).max(waited_ns.saturating_sub(self.checked_waited_ns))
    }

    fn record_wait(&mut self) {
        if let Some((clock, _)) = self.stopwatch {
            let waited_ns = clock.waited_ns().saturating_sub(self.start_waited_ns);
            self.cost.longest_wait_ns = self.find_longest_wait_ns(waited_ns);
            self.checked_waited_ns = waited_ns;
        }
    }

    /// Brings `cost` and the times in `limits` up to date, and returns the latter.
    fn update_limits(&mut self) -> Option<&mut Limits> {
        self.limits.as_ref()?;
        self.cost = self.measure_work();
        let limits = self.limits.as_mut()?;
        limits.record_time(self.cost);
        Some(limits)
    }

    /// See [`Limits::check_cost`].
    fn check_limits(&mut self) -> Result<bool, AbandonReason> {
        self.record_wait();
        let is_too_late =
            self.kind.is_some() && self.cost.has_drawn && self.cost.elapsed_ns > MAX_REPEATED_NS;
        if !is_too_late && (self.is_cancelled)() {
            return Err(AbandonReason::Cancelled);
        }
        self.update_limits();
        (self.limits.as_ref()).map_or(Ok(false), |limits| limits.check_cost(self.cost))
    }

    /// The last point at which the run is abandoned under all rules.
    fn permit_draw(&mut self) -> Result<(), AbandonReason> {
        if self.cost.has_drawn || self.limits.is_none() || self.kind == Some(RunKind::Dry) {
            return Ok(());
        }
        self.check_limits()?;
        let (cost, Some(limits)) = (self.cost, &self.limits) else {
            return Ok(());
        };
        if self.kind.is_some() && limits.needs_native_code(cost) {
            return Err(AbandonReason::RealTimeStop);
        }
        let end_us =
            (cost.elapsed_ns / 1_000).saturating_add(limits.compute_draw_allowance_us(cost));
        if end_us > limits.trial.draw_elapsed_us {
            return Err(AbandonReason::TrialTime);
        }
        // Running other transactions before a second run would let them depend on the draw.
        if replace_disk_policy(DiskPolicy::Wait) == DiskPolicy::Missed {
            return Err(AbandonReason::PageMiss);
        }
        self.cost.has_drawn = true;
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

/// An input source that asks a [`Watchdog`] at each checkpoint, reservation, draw and state access.
pub struct SupervisedSource<'a, 'run, S> {
    watchdog: &'a mut Watchdog<'run>,
    source: S,
}

impl<S: InputSource> InputSource for SupervisedSource<'_, '_, S> {
    type Error = Interruption<S::Error>;

    fn set_meter_running(&mut self, is_running: bool) {
        let limits = self.watchdog.limits.as_ref();
        if limits.is_some_and(|limits| limits.is_meter_paused == is_running)
            && let Some(limits) = self.watchdog.update_limits()
        {
            limits.is_meter_paused = !is_running;
        }
        self.source.set_meter_running(is_running);
    }

    fn run_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<MeterValue, Self::Error> {
        self.watchdog.cost.fuel = checkpoint.fuel;
        let is_stoppable = checkpoint.time_stop != TimeStop::Forbidden;
        if let (CheckpointKind::Interval, Some(limits)) =
            (checkpoint.kind, &mut self.watchdog.limits)
        {
            limits.is_stoppable = is_stoppable;
        }
        let value = (self.source.run_checkpoint(checkpoint)).map_err(Interruption::Input)?;
        // A run that ends here has a receipt, and keeping it costs nothing more.
        if checkpoint.kind == CheckpointKind::Exit || !matches!(value, MeterValue::Within(_)) {
            return Ok(value);
        }
        match self.watchdog.check_limits() {
            Ok(true) if is_stoppable => Ok(MeterValue::TimeExceeded),
            Ok(_) => Ok(value),
            Err(reason) => Err(Interruption::Abandoned(reason)),
        }
    }

    fn record_reservation(&mut self, total_fuel: u64) -> Result<(), Self::Error> {
        (self.source.record_reservation(total_fuel)).map_err(Interruption::Input)?;
        let reserved_fuel = &mut self.watchdog.cost.reserved_fuel;
        *reserved_fuel = total_fuel.max(*reserved_fuel);
        self.check_interruption()
    }

    fn check_interruption(&mut self) -> Result<(), Self::Error> {
        (self.watchdog.check_limits().map(drop)).map_err(Interruption::Abandoned)
    }

    fn add_deferred_work(&mut self, estimated_ns: u64) {
        let deferred_ns = &mut self.watchdog.cost.deferred_ns;
        *deferred_ns = deferred_ns.saturating_add(estimated_ns);
    }

    fn record_resource_charge(&mut self, charge_us: u64) {
        if let Some(limits) = &mut self.watchdog.limits {
            let added_us =
                charge_us.saturating_sub(std::mem::replace(&mut limits.resource_us, charge_us));
            if self.watchdog.cost.has_drawn && limits.can_stop_cancel_draw() {
                limits.draw_resource_us = limits.draw_resource_us.saturating_add(added_us);
            }
        }
        self.source.record_resource_charge(charge_us);
    }

    fn expect_load(&mut self, estimated_ns: u64) {
        if let Some(limits) = &mut self.watchdog.limits {
            limits.expected_load_ns = limits.expected_load_ns.saturating_add(estimated_ns);
        }
    }

    fn requires_shared_code(&self) -> bool {
        self.watchdog.requires_shared_code
    }

    fn renew_reservation(&mut self, total_fuel: u64) {
        let cost = &mut self.watchdog.cost;
        cost.reserved_fuel = cost.reserved_fuel.max(total_fuel);
        self.source.renew_reservation(total_fuel);
    }

    fn check_depleted_limit(&mut self) -> Result<(), Self::Error> {
        match self.watchdog.kind {
            Some(_) => Err(Interruption::Abandoned(AbandonReason::DepletedLimit)),
            None => Ok(()),
        }
    }

    fn begin_deferred_call(&mut self) -> Result<(), Self::Error> {
        if let Some(limits) = &mut self.watchdog.limits {
            limits.is_in_deferred_calls = true;
        }
        match self.watchdog.kind {
            Some(RunKind::Speculative) => Err(Interruption::Abandoned(AbandonReason::Cancelled)),
            _ => Ok(()),
        }
    }

    fn read_time_us(&mut self) -> Result<u64, Self::Error> {
        self.source.read_time_us().map_err(Interruption::Input)
    }

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Self::Error> {
        (self.watchdog.permit_draw()).map_err(Interruption::Abandoned)?;
        if let Some(limits) = &mut self.watchdog.limits {
            limits.expected_load_ns = 0;
        }
        self.source.draw_random(output).map_err(Interruption::Input)
    }

    fn into_inputs(self) -> Result<Vec<Input>, Self::Error> {
        self.source.into_inputs().map_err(Interruption::Input)
    }
}
