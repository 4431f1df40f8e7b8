//! The time that a producer gives to a run.
//!
//! Fuel does not bound real time: a cache miss or a disk read costs many times its price. Before its
//! first draw, a run can be *abandoned*, which leaves no receipt and no effect. Giving it up later
//! would cancel its draw, so a run draws only if its reservation is expected to fit, and no clock then
//! limits the action within that reservation. These decisions are local and never yield a verdict.

use meterchain_platform::OperationTimes;
use meterchain_types::Parameters;
use meterchain_types::timing::VIEW_TIMEOUT;

use crate::{AbandonReason, RunCost, compute_max_run_us};

/// The part of every draw's allowance that is meant for disk reads and for loading code.
const BASE_DRAW_ALLOWANCE_NS: u64 = 32_000_000;
/// Twenty times what game code takes on an ordinary core.
const EXPECTED_NS_PER_FUEL: u64 = 2;
/// The same for code that awaits the compiler.
const INTERPRETED_NS_PER_FUEL: u64 = 8;
/// What cache misses or disk reads can take on the minimum hardware of `docs/operations/sizing.md`.
const SLOWEST_NS_PER_FUEL: u64 = 32;
/// The fuel of the cheapest access that can read a page.
const FUEL_PER_READ: u128 = 6_250;
/// A leader's run and its voters' replay take turns, and leave the rest of the timeout to the links and syncs.
const MAX_DRAW_NS: u128 = VIEW_TIMEOUT.as_nanos() / 100 * 41;

/// What one run may use. Times are those of [`RunCost::elapsed_ns`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrialLimit {
    /// The highest fuel before the first draw, used or reserved.
    pub fuel: u64,
    /// The longest time before the first draw. A run that passes [`compute_max_run_us`] instead ends
    /// as `time_exceeded`, where the rules permit that.
    pub elapsed_us: u64,
    /// The total time into which a draw's allowance must fit. It also ends the calls after the draw,
    /// and an action that has outgrown its reservation.
    pub draw_elapsed_us: u64,
    /// Whether the run may wait for the disk before its first draw.
    pub may_wait_for_disk: bool,
    /// Whether a draw's allowance is that of the slowest code.
    pub assumes_slowest_code: bool,
    /// The most fuel that may be left of a reservation at its draw. See [`compute_max_draw_fuel`].
    pub max_draw_fuel: u64,
}

impl TrialLimit {
    /// The limit under which every valid transaction can finish.
    pub const NONE: Self = Self {
        fuel: u64::MAX,
        elapsed_us: u64::MAX,
        draw_elapsed_us: u64::MAX,
        may_wait_for_disk: true,
        assumes_slowest_code: false,
        max_draw_fuel: u64::MAX,
    };
}

/// Returns the time that a leader plans for the `fuel` that an action has reserved at its draw.
pub fn compute_draw_allowance_ns(fuel: u64, assumes_slowest_code: bool) -> u64 {
    let expected_ns =
        (fuel.saturating_mul(EXPECTED_NS_PER_FUEL)).saturating_add(BASE_DRAW_ALLOWANCE_NS);
    match assumes_slowest_code {
        true => expected_ns.max(fuel.saturating_mul(SLOWEST_NS_PER_FUEL)),
        false => expected_ns,
    }
}

/// Returns the most fuel after a draw whose slowest use, on a machine with `times`, keeps its view
/// within the unextended timeout.
pub fn compute_max_draw_fuel(times: OperationTimes) -> u64 {
    let read_ns = times.read_time.as_nanos().checked_div(FUEL_PER_READ);
    let ns_per_fuel = times.load_time.as_nanos().max(read_ns.unwrap_or(0));
    let fuel = MAX_DRAW_NS.checked_div(ns_per_fuel);
    (fuel.and_then(|fuel| u64::try_from(fuel).ok())).unwrap_or(u64::MAX)
}

/// Applies a [`TrialLimit`] to one run.
pub(crate) struct TimeLimit {
    trial: TrialLimit,
    max_run_ns: u64,
    max_draw_ns: u64,
    /// Whether the latest interval checkpoint permitted `time_exceeded`.
    pub is_stoppable: bool,
    pub is_meter_paused: bool,
    /// The time with a paused meter, which goes to code that is not loaded or not compiled.
    paused_ns: u64,
    /// The time after the draw in which the run could not be stopped.
    protected_ns: u64,
    /// The longest other interval after the draw, such as a page fault, which ends no call.
    longest_stall_ns: u64,
    /// The time that loading code can take without a checkpoint: before the draw for the game's own
    /// code, and afterwards for that of its callees.
    pub expected_load_ns: u64,
}

impl TimeLimit {
    pub fn new(trial: TrialLimit, parameters: &Parameters) -> Self {
        let max_run_ns = compute_max_run_us(parameters).saturating_mul(1_000);
        Self {
            trial,
            max_run_ns,
            max_draw_ns: (trial.draw_elapsed_us.saturating_mul(1_000))
                .min(max_run_ns.saturating_add(BASE_DRAW_ALLOWANCE_NS)),
            is_stoppable: false,
            is_meter_paused: false,
            paused_ns: 0,
            protected_ns: 0,
            longest_stall_ns: 0,
            expected_load_ns: 0,
        }
    }

    /// Sets [`TrialLimit::assumes_slowest_code`].
    pub fn assume_slowest_code(&mut self) {
        self.trial.assumes_slowest_code = true;
    }

    /// Counts the time between two checks.
    pub fn record_interval(&mut self, interval_ns: u64, has_drawn: bool) {
        if has_drawn && !self.is_stoppable {
            self.protected_ns = self.protected_ns.saturating_add(interval_ns);
        } else if self.is_meter_paused {
            self.paused_ns = self.paused_ns.saturating_add(interval_ns);
        } else if has_drawn {
            self.longest_stall_ns = self.longest_stall_ns.max(interval_ns);
        }
    }

    /// Returns whether the run must end as `time_exceeded` at the next checkpoint that permits it.
    pub fn check_cost(&self, cost: RunCost) -> Result<bool, AbandonReason> {
        if cost.has_drawn {
            let exempt_ns = self.protected_ns.saturating_add(self.longest_stall_ns);
            let counted_ns = cost.elapsed_ns.saturating_sub(exempt_ns);
            return Ok(counted_ns.saturating_add(self.expected_load_ns) > self.max_draw_ns);
        }
        if cost.fuel.max(cost.reserved_fuel) > self.trial.fuel {
            return Err(AbandonReason::TrialFuel);
        }
        if cost.elapsed_ns <= self.max_run_ns {
            return match cost.elapsed_ns / 1_000 > self.trial.elapsed_us {
                true => Err(AbandonReason::TrialTime),
                false => Ok(false),
            };
        }
        // A sender is not failed for this node's delay in loading or compiling.
        let is_code_missing = self.paused_ns > cost.elapsed_ns / 2;
        // Many reads fit between two checkpoints.
        let is_overdue = cost.elapsed_ns > self.max_run_ns.saturating_add(self.max_run_ns / 4);
        match self.is_stoppable && !is_code_missing && !is_overdue {
            true => Ok(true),
            false => Err(AbandonReason::RealTimeStop),
        }
    }

    fn estimate_interpretation_ns(&self, fuel: u64) -> u64 {
        (fuel.saturating_mul(INTERPRETED_NS_PER_FUEL)).saturating_mul(self.is_meter_paused.into())
    }

    /// Returns whether no run has the time to interpret `fuel`.
    pub fn needs_native_code(&self, fuel: u64) -> bool {
        self.estimate_interpretation_ns(fuel) > self.max_run_ns
    }

    /// Returns whether a run that has taken `elapsed_ns` has the time for a draw with `fuel`.
    pub fn admits_draw(&self, elapsed_ns: u64, fuel: u64) -> bool {
        let interpreted_ns =
            (self.estimate_interpretation_ns(fuel)).saturating_add(BASE_DRAW_ALLOWANCE_NS);
        // The upper bound lets any reservation run at the start of a slot.
        let expected_ns = (compute_draw_allowance_ns(fuel, false).max(interpreted_ns))
            .saturating_add(self.expected_load_ns)
            .min(self.max_run_ns);
        let allowance_ns = match self.trial.assumes_slowest_code {
            true => expected_ns.max(compute_draw_allowance_ns(fuel, true)),
            false => expected_ns,
        };
        fuel <= self.trial.max_draw_fuel
            && elapsed_ns.saturating_add(allowance_ns) <= self.max_draw_ns
    }
}
