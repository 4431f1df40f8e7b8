//! How long one run may take, so that its block is on time.
//!
//! A voter starts a transaction when the leader has finished it, so every run counts twice.

use std::time::Duration;

use meterchain_chain::TrialLimit;
use meterchain_types::timing::STEP_TIME;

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

/// What the accounts expect of a heavy run.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reputation {
    /// Its sender, or several senders of its action, have overrun. It gets no grace time.
    pub is_suspect: bool,
    pub trust: Trust,
    /// Its contract has a debt for stalls, so trust gives its draw no further time.
    pub has_stalled: bool,
}

/// The limit of a light run, at any time up to the seal.
pub(super) const LIGHT_LIMIT: TrialLimit = TrialLimit {
    fuel: MAX_LIGHT_COST_NS * FUEL_PER_NS,
    elapsed_us: MAX_LIGHT_COST_NS / 1_000,
    draw_elapsed_us: DRAW_GRACE_TIME.as_micros() as u64,
    may_wait_for_disk: false,
    ..TrialLimit::NONE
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
    let draw_time = match reputation.is_suspect {
        true => time,
        false => time + DRAW_GRACE_TIME,
    };
    if is_early || reputation.trust != Trust::None && time_until_seal >= TRUSTED_TIME_UNTIL_SEAL {
        let select_limit_us = |is_trusted: bool, time: Duration| match is_early || is_trusted {
            true => u64::MAX,
            false => time.as_micros() as u64,
        };
        return Some(TrialLimit {
            fuel: remaining_fuel,
            elapsed_us: select_limit_us(reputation.trust == Trust::All, time),
            draw_elapsed_us: select_limit_us(!reputation.has_stalled, draw_time),
            ..TrialLimit::NONE
        });
    }
    (time >= MIN_HEAVY_TIME).then_some(TrialLimit {
        fuel: remaining_fuel.min(time.as_nanos() as u64 * FUEL_PER_NS),
        elapsed_us: time.as_micros() as u64,
        draw_elapsed_us: draw_time.as_micros() as u64,
        ..TrialLimit::NONE
    })
}
