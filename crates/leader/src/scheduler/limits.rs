//! How long one run may take, so that it costs the leader neither its seal nor its view.
//!
//! A voter starts a transaction when the leader has finished it, so every run counts twice.

use std::time::Duration;

use meterchain_chain::TrialLimit;
use meterchain_metering::{MAX_DRAW_OVERRUN_US, MAX_DRAW_WAIT_US};
use meterchain_types::timing::{
    CERTIFICATION_TIMEOUT, LEADER_TIMEOUT, MAX_BUILD_TIME, MAX_EXTENDED_VIEW_TIME, MAX_LAG, SLOT,
    STEP_TIME, STORE_TIME,
};

use crate::cost::{FUEL_PER_NS, MAX_LIGHT_COST_NS, SLOW_RUN_NS, Trust};

/// Heavy runs must have been replayed by the voters this long before the seal.
const SEAL_MARGIN: Duration = Duration::from_millis(30);
const MIN_HEAVY_TIME: Duration = Duration::from_millis(5);
/// A draw almost never needs its allowance, so this much of it may lie after the seal. Otherwise no
/// game could play in the last part of a slot.
const DRAW_GRACE_TIME: Duration = Duration::from_millis(64);
/// While the seal is this far away, a heavy run gets the time of the longest valid transaction.
pub(super) const UNLIMITED_TIME_UNTIL_SEAL: Duration = Duration::from_millis(400);
/// The same for a trusted action. A leader that is far from the previous one starts later than the
/// former, and a large reservation needs that time although it seldom takes a tenth of it.
const TRUSTED_TIME_UNTIL_SEAL: Duration =
    Duration::from_nanos(2 * SLOW_RUN_NS).saturating_sub(SEAL_MARGIN);

/// A block takes no further run once those that have drawn have waited this long for the disk.
pub(super) const MAX_BLOCK_DRAW_WAIT: Duration = SLOT;

/// What the accounts expect of a heavy run.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reputation {
    /// Its sender, or several senders of its action, have overrun. It gets no grace time.
    pub is_suspect: bool,
    pub trust: Trust,
    /// See [`TrialLimit::has_cpu_limit`].
    pub has_cpu_limit: bool,
}

const _: () = {
    // The slowest run that starts at the latest seal leaves the proposal and its replay in time.
    let overrun_us = DRAW_GRACE_TIME.as_micros() + MAX_DRAW_OVERRUN_US as u128;
    assert!(MAX_BUILD_TIME.as_micros() + overrun_us < LEADER_TIMEOUT.as_micros());
    let voter_us = MAX_LAG.as_micros() + 2 * overrun_us + STORE_TIME.as_micros();
    assert!(LEADER_TIMEOUT.as_micros() + voter_us < CERTIFICATION_TIMEOUT.as_micros());
    // An extended view covers the waits of the leader, and then those of voters with equal disks.
    let wait_us = 2 * MAX_DRAW_WAIT_US as u128 + STORE_TIME.as_micros();
    assert!(MAX_BUILD_TIME.as_micros() + wait_us < MAX_EXTENDED_VIEW_TIME.as_micros());
};

/// The limit of a light run, at any time up to the seal.
pub(super) const LIGHT_LIMIT: TrialLimit = TrialLimit {
    fuel: MAX_LIGHT_COST_NS * FUEL_PER_NS,
    elapsed_us: MAX_LIGHT_COST_NS / 1_000,
    draw_elapsed_us: DRAW_GRACE_TIME.as_micros() as u64,
    may_wait_for_disk: false,
    has_cpu_limit: false,
};

fn compute_heavy_time(time_until_seal: Duration) -> Duration {
    time_until_seal.saturating_sub(SEAL_MARGIN) / 2
}

/// Returns whether heavy runs can wait for the parent's finality and still get unlimited time.
pub(super) fn may_await_parent(time_until_seal: Duration) -> bool {
    time_until_seal > UNLIMITED_TIME_UNTIL_SEAL + 2 * STEP_TIME
}

/// Returns whether a light run that uses all of its allowance is replayed before the seal.
pub(super) fn has_time_for_suspect(time_until_seal: Duration) -> bool {
    compute_heavy_time(time_until_seal) >= DRAW_GRACE_TIME
}

/// Returns the limit of a heavy run, or `None` if none may start.
pub(super) fn compute_heavy_limit(
    time_until_seal: Duration,
    remaining_fuel: u64,
    reputation: Reputation,
) -> Option<TrialLimit> {
    let time = compute_heavy_time(time_until_seal);
    let is_early = time_until_seal >= UNLIMITED_TIME_UNTIL_SEAL;
    if is_early || reputation.trust != Trust::None && time_until_seal >= TRUSTED_TIME_UNTIL_SEAL {
        return Some(TrialLimit {
            fuel: remaining_fuel,
            elapsed_us: match is_early || reputation.trust == Trust::All {
                true => u64::MAX,
                false => time.as_micros() as u64,
            },
            has_cpu_limit: reputation.has_cpu_limit,
            ..TrialLimit::NONE
        });
    }
    let draw_time = match reputation.is_suspect {
        true => time,
        false => time + DRAW_GRACE_TIME,
    };
    (time >= MIN_HEAVY_TIME).then_some(TrialLimit {
        fuel: remaining_fuel.min(time.as_nanos() as u64 * FUEL_PER_NS),
        elapsed_us: time.as_micros() as u64,
        draw_elapsed_us: draw_time.as_micros() as u64,
        may_wait_for_disk: true,
        has_cpu_limit: reputation.has_cpu_limit,
    })
}
