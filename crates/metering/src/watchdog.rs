//! Measures a run, cancels it when nobody needs it, and applies a producer's [`TrialLimit`].

use meterchain_platform::{CpuClock, DiskPolicy, replace_disk_policy};
use meterchain_types::{Input, Parameters};

use crate::time_limit::TimeLimit;
use crate::{Checkpoint, CheckpointKind, InputSource, MeterValue, TrialLimit};

/// A run that has drawn and taken longer is not restarted, since its block has no time for a second.
const MAX_REPEATED_NS: u64 = 16_000_000;

/// Why a run was abandoned. Only the first can follow an immediate draw.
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
    /// The run is too slow for any block, and could not be ended with a receipt.
    RealTimeStop,
    /// The run was about to draw after its callees had nearly used up a limit. Under rules that do
    /// not isolate draws, the rest of that limit can suffice for a win and not for a loss.
    DepletedLimit,
    /// The run was about to commit a ticket shortly before its contract's upgrade, or it settled one
    /// before the new code was ready.
    Upgrade,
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
    /// The disk reads that a run with a [`AbandonReason::PageMiss`] has started.
    pub started_read_count: u64,
    /// Whether the run has drawn. A dry run's draws do not count.
    pub has_drawn: bool,
    /// Whether the run was about to draw in a contract whose draw limit is at most the default.
    pub has_default_draw_limit: bool,
    /// The rest of the reservation at the first draw.
    pub draw_fuel: u64,
    /// The part of `elapsed_ns` from that draw on, without the calls that a producer can end. It omits
    /// the longest wait for the disk, because one read that hangs says nothing about the contract.
    pub draw_ns: u64,
}

/// Which of a leader's runs of one transaction this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunKind {
    /// It can be cancelled shortly after a draw, if a [`Self::Repeated`] run follows at once.
    First,
    /// One before its turn. It is cancelled at a call after a draw, whose callee could
    /// reveal the draw to an earlier transaction through the caches that it fills.
    Early,
    /// An earlier run has drawn, so all of this one counts as following a draw.
    Repeated,
    /// Its draws are not the block's, so it stays abandonable.
    Dry,
}

/// Measures [`RunCost::draw_ns`].
#[derive(Clone, Copy)]
struct DrawStopwatch {
    start_ns: u64,
    end_ns: Option<u64>,
    /// [`CpuClock::waited_ns`] at the latest check.
    waited_ns: u64,
    longest_wait_ns: u64,
}

/// Decides whether one run goes on, and measures it.
pub struct Watchdog<'a> {
    is_cancelled: &'a dyn Fn() -> bool,
    /// The kind of a leader's run, and whether its view is nullified.
    leader: Option<(RunKind, &'a dyn Fn() -> bool)>,
    /// The clock, and its reading at the start.
    stopwatch: Option<(&'a dyn CpuClock, u64)>,
    draw_stopwatch: Option<DrawStopwatch>,
    limit: Option<TimeLimit>,
    cost: RunCost,
    max_fuel: u64,
    /// See [`Self::set_mandatory`].
    mandatory_limit_ns: Option<u64>,
    requires_shared_code: bool,
    are_limited_contracts_slow: bool,
}

impl<'a> Watchdog<'a> {
    /// Returns a watchdog that reads no clock, and abandons the run once `is_cancelled` is true.
    pub fn new(is_cancelled: &'a dyn Fn() -> bool) -> Self {
        Self {
            is_cancelled,
            leader: None,
            stopwatch: None,
            draw_stopwatch: None,
            limit: None,
            cost: RunCost::default(),
            max_fuel: u64::MAX,
            mandatory_limit_ns: None,
            requires_shared_code: false,
            are_limited_contracts_slow: false,
        }
    }

    /// Cancels the run once it has used more than `max_fuel`.
    pub fn cancel_above_fuel(&mut self, max_fuel: u64) {
        self.max_fuel = max_fuel;
    }

    /// Starts measuring the run, without limiting it.
    pub fn start_stopwatch(&mut self, clock: &'a dyn CpuClock) {
        self.stopwatch = Some((clock, clock.work_ns()));
    }

    /// Starts measuring the run, and limits it to `trial` and to the longest valid run.
    pub fn start_timer(
        &mut self,
        clock: &'a dyn CpuClock,
        parameters: &Parameters,
        trial: TrialLimit,
    ) {
        self.limit = Some(TimeLimit::new(trial, parameters));
        self.start_stopwatch(clock);
    }

    /// Declares the run to be a leader's, of `kind`. It ends at any point once `is_view_nullified`.
    pub fn set_kind(&mut self, kind: RunKind, is_view_nullified: &'a dyn Fn() -> bool) {
        self.leader = Some((kind, is_view_nullified));
        self.cost.has_drawn = kind == RunKind::Repeated;
    }

    /// Declares that the block needs the run's receipt, so that neither a limit nor a nullified view
    /// abandons it. It ends as `time_exceeded` at the first checkpoint after `limit_ns` that permits that.
    pub fn set_mandatory(&mut self, limit_ns: u64) {
        self.mandatory_limit_ns = Some(limit_ns);
    }

    fn get_kind(&self) -> Option<RunKind> {
        self.leader.map(|(kind, _)| kind)
    }

    /// Makes the run interpret native code that other producers may not have, as they would.
    pub fn require_shared_code(&mut self) {
        self.requires_shared_code = true;
    }

    /// Sets [`TrialLimit::assumes_slowest_code`] once the run has [`RunCost::has_default_draw_limit`].
    pub fn set_limited_contracts_slow(&mut self, are_slow: bool) {
        self.are_limited_contracts_slow = are_slow;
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
        let elapsed_ns = self.measure_elapsed_ns();
        let draw_ns = self.draw_stopwatch.map_or(0, |draw| {
            let exempt_ns = draw.start_ns.saturating_add(draw.longest_wait_ns);
            draw.end_ns.unwrap_or(elapsed_ns).saturating_sub(exempt_ns)
        });
        RunCost {
            elapsed_ns,
            draw_ns,
            ..self.cost
        }
    }

    fn measure_elapsed_ns(&self) -> u64 {
        (self.stopwatch)
            .map_or(0, |(clock, start_ns)| {
                clock.work_ns().saturating_sub(start_ns)
            })
            .saturating_add(self.cost.deferred_ns)
    }

    /// Brings the measurements up to date. A replay does not read [`CpuClock::work_ns`] here.
    fn record_interval(&mut self) {
        if self.limit.is_some() {
            self.update_elapsed_time();
        }
        if let (Some((clock, _)), Some(draw @ DrawStopwatch { end_ns: None, .. })) =
            (self.stopwatch, &mut self.draw_stopwatch)
        {
            let previous_ns = std::mem::replace(&mut draw.waited_ns, clock.waited_ns());
            let wait_ns = draw.waited_ns.saturating_sub(previous_ns);
            draw.longest_wait_ns = draw.longest_wait_ns.max(wait_ns);
        }
    }

    fn update_elapsed_time(&mut self) {
        let elapsed_ns = self.measure_elapsed_ns();
        let previous_ns = std::mem::replace(&mut self.cost.elapsed_ns, elapsed_ns);
        if let Some(limit) = &mut self.limit {
            limit.record_interval(elapsed_ns.saturating_sub(previous_ns), self.cost.has_drawn);
        }
    }

    /// See [`TimeLimit::check_cost`].
    fn check_limit(&mut self) -> Result<bool, AbandonReason> {
        if let Some(limit_ns) = self.mandatory_limit_ns {
            self.record_interval();
            return Ok(self.cost.elapsed_ns >= limit_ns);
        }
        let is_too_late_to_repeat = self.get_kind() == Some(RunKind::First)
            && self.cost.has_drawn
            && self.cost.elapsed_ns > MAX_REPEATED_NS;
        if (self.leader).is_some_and(|(_, is_view_nullified)| is_view_nullified())
            || self.cost.fuel > self.max_fuel
            || !is_too_late_to_repeat && (self.is_cancelled)()
        {
            return Err(AbandonReason::Cancelled);
        }
        self.record_interval();
        (self.limit.as_ref()).map_or(Ok(false), |limit| limit.check_cost(self.cost))
    }

    /// Precedes each draw. The first one is the last point at which a limit abandons the run.
    fn permit_draw(&mut self) -> Result<(), AbandonReason> {
        if self.draw_stopwatch.is_some() || self.get_kind() == Some(RunKind::Dry) {
            return Ok(());
        }
        let fuel = self.cost.reserved_fuel.saturating_sub(self.cost.fuel);
        match self.limit.is_some() && !self.cost.has_drawn {
            true => self.check_draw(fuel)?,
            false => self.update_elapsed_time(),
        }
        if let Some(limit) = &mut self.limit {
            (limit.is_stoppable, limit.expected_load_ns) = (false, 0);
        }
        (self.cost.has_drawn, self.cost.draw_fuel) = (true, fuel);
        self.draw_stopwatch = Some(DrawStopwatch {
            start_ns: self.cost.elapsed_ns,
            end_ns: None,
            waited_ns: self.stopwatch.map_or(0, |(clock, _)| clock.waited_ns()),
            longest_wait_ns: 0,
        });
        Ok(())
    }

    fn check_draw(&mut self, fuel: u64) -> Result<(), AbandonReason> {
        self.check_limit()?;
        if let Some(limit) = &self.limit {
            if self.leader.is_some() && limit.needs_native_code(fuel) {
                return Err(AbandonReason::RealTimeStop);
            }
            if !limit.admits_draw(self.cost.elapsed_ns, fuel) {
                return Err(AbandonReason::TrialTime);
            }
        }
        // Running other transactions before a second run would let them depend on the draw.
        match replace_disk_policy(DiskPolicy::Wait) {
            DiskPolicy::Missed => Err(AbandonReason::PageMiss),
            DiskPolicy::Wait | DiskPolicy::Fail => Ok(()),
        }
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
        if (self.watchdog.limit.as_ref()).is_some_and(|limit| limit.is_meter_paused == is_running) {
            self.watchdog.update_elapsed_time();
        }
        if let Some(limit) = &mut self.watchdog.limit {
            limit.is_meter_paused = !is_running;
        }
        self.source.set_meter_running(is_running);
    }

    fn run_checkpoint(&mut self, checkpoint: Checkpoint) -> Result<MeterValue, Self::Error> {
        let watchdog = &mut *self.watchdog;
        watchdog.cost.fuel = checkpoint.fuel;
        let is_repeating_prefix = watchdog.cost.has_drawn && watchdog.draw_stopwatch.is_none();
        let is_stoppable = checkpoint.is_stoppable() && !is_repeating_prefix;
        if let (CheckpointKind::Interval, Some(limit)) = (checkpoint.kind, &mut watchdog.limit) {
            limit.is_stoppable = is_stoppable;
        }
        let value = (self.source.run_checkpoint(checkpoint)).map_err(Interruption::Input)?;
        // A run that ends here has a receipt, and keeping it costs nothing more.
        if checkpoint.kind == CheckpointKind::Exit || !matches!(value, MeterValue::Within(_)) {
            return Ok(value);
        }
        match watchdog.check_limit() {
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
        (self.watchdog.check_limit().map(drop)).map_err(Interruption::Abandoned)
    }

    fn add_deferred_work(&mut self, estimated_ns: u64) {
        let deferred_ns = &mut self.watchdog.cost.deferred_ns;
        *deferred_ns = deferred_ns.saturating_add(estimated_ns);
    }

    fn expect_load(&mut self, estimated_ns: u64) {
        if let Some(limit) = &mut self.watchdog.limit {
            limit.expected_load_ns = limit.expected_load_ns.saturating_add(estimated_ns);
        }
    }

    fn record_default_draw_limit(&mut self) {
        self.watchdog.cost.has_default_draw_limit = true;
        if self.watchdog.are_limited_contracts_slow
            && let Some(limit) = &mut self.watchdog.limit
        {
            limit.assume_slowest_code();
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
        match self.watchdog.leader {
            Some(_) => Err(Interruption::Abandoned(AbandonReason::DepletedLimit)),
            None => Ok(()),
        }
    }

    fn check_pending_upgrade(&mut self) -> Result<(), Self::Error> {
        match (self.watchdog.leader, self.watchdog.mandatory_limit_ns) {
            (Some(_), None) => Err(Interruption::Abandoned(AbandonReason::Upgrade)),
            _ => Ok(()),
        }
    }

    fn begin_settlement(&mut self, max_fuel: u64) -> Result<(), Self::Error> {
        self.watchdog.cost.reserved_fuel = max_fuel;
        (self.watchdog.permit_draw()).map_err(Interruption::Abandoned)
    }

    fn begin_deferred_call(&mut self, is_stoppable: bool) -> Result<(), Self::Error> {
        let watchdog = &mut *self.watchdog;
        if watchdog.get_kind() == Some(RunKind::Early) {
            return Err(Interruption::Abandoned(AbandonReason::Cancelled));
        }
        if is_stoppable
            && let Some(draw @ DrawStopwatch { end_ns: None, .. }) = watchdog.draw_stopwatch
        {
            watchdog.update_elapsed_time();
            let end_ns = Some(watchdog.cost.elapsed_ns);
            watchdog.draw_stopwatch = Some(DrawStopwatch { end_ns, ..draw });
        }
        Ok(())
    }

    fn read_time_us(&mut self) -> Result<u64, Self::Error> {
        self.source.read_time_us().map_err(Interruption::Input)
    }

    fn draw_random(&mut self, output: &mut [u8]) -> Result<(), Self::Error> {
        (self.watchdog.permit_draw()).map_err(Interruption::Abandoned)?;
        self.source.draw_random(output).map_err(Interruption::Input)
    }

    fn into_inputs(self) -> Result<Vec<Input>, Self::Error> {
        self.source.into_inputs().map_err(Interruption::Input)
    }
}
