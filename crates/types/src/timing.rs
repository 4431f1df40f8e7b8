//! The times within a view, as fractions of the slot, and the relations that they must keep.
//!
//! They affect latency and progress, never safety.
#![allow(
    clippy::arithmetic_side_effects,
    reason = "it computes constants, whose overflow fails the build"
)]

use std::time::Duration;

use crate::{SLOT_DURATION_US, get_block_time_us};

/// A reading of a monotonic clock: the time since an origin that the caller chooses.
pub type Uptime = Duration;

/// One reading of both clocks. The wall clock selects slots and may jump; deadlines use `uptime`.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// The monotonic clock.
    pub uptime: Uptime,
    /// The wall clock, in microseconds since the Unix epoch.
    pub wall_us: u64,
}

/// Returns how far the block time of `slot` is ahead of `wall_us`.
pub fn get_time_until_slot(slot: u64, wall_us: u64) -> Duration {
    let block_time_us = get_block_time_us(slot).unwrap_or(u64::MAX);
    Duration::from_micros(block_time_us.saturating_sub(wall_us))
}

const fn scale_slot(per_mille: u64) -> Duration {
    Duration::from_micros(SLOT_DURATION_US * per_mille / 1_000)
}

/// The time between two blocks.
pub const SLOT: Duration = scale_slot(1_000);
/// A leader executes for at most this long before it streams the entries.
pub const STEP_TIME: Duration = scale_slot(16);
/// A step's entries occupy the links for at most this long, since a relay's votes wait behind its
/// copies of a chunk.
pub const STEP_LINK_TIME: Duration = scale_slot(50);
/// A leader without a backlog lets transactions accumulate for at most this long.
pub const MAX_PAUSE: Duration = scale_slot(160);
/// The unreplayed work that a quorum may have at the seal, in its own time.
pub const SEAL_LAG: Duration = scale_slot(100);
/// The same earlier in the slot. It also bounds a draft, which the voters get all at once.
pub const MAX_LAG: Duration = scale_slot(250);
/// A block is stored before the next view starts, and should take at most this long.
pub const STORE_TIME: Duration = scale_slot(240);

/// The pause between two messages that forward transactions, while they may be the last for a block.
pub const FORWARDING_PAUSE: Duration = scale_slot(6);
/// The same at any other time.
pub const BULK_FORWARDING_PAUSE: Duration = scale_slot(64);
/// The time before the seal from which transactions are forwarded promptly. It exceeds the way
/// from a follower to a leader in another region.
pub const FORWARDING_LEAD: Duration = scale_slot(300);

/// A producer votes once its clock is at most this far before the block time.
pub const EARLY_VOTE_TIME: Duration = scale_slot(200);
/// A leader that has not replayed the parent after this long declines its turn.
pub const PARENT_TIMEOUT: Duration = scale_slot(200);
/// A leader that starts late builds for at least this long, to receive the waiting transactions.
pub const MIN_BUILD_TIME: Duration = scale_slot(100);
/// It keeps building while they last, for up to this long in all, or longer if the quorum is distant.
pub const MAX_LATE_BUILD_TIME: Duration = scale_slot(440);
/// A leader whose clock is behind seals after this long.
pub const MAX_BUILD_TIME: Duration = SLOT.saturating_add(EARLY_VOTE_TIME);

/// A producer refuses a block for whose time it would have to wait longer than this.
pub const MAX_CLOCK_WAIT: Duration = scale_slot(2_000);
/// A leader that has not begun its block after this long is skipped. A slow network adds to it.
pub const BUILD_START_TIMEOUT: Duration = scale_slot(700);

/// The unit in which a producer counts timeouts, and the time between a leader's beacons.
pub const TICK: Duration = scale_slot(40);
/// The time between a producer's status messages.
pub const STATUS_INTERVAL: Duration = scale_slot(200);
/// A producer's process or link may pause for this long without appearing silent.
pub const MAX_PRODUCER_PAUSE: Duration = scale_slot(600);

/// Returns the time without a byte after which a producer is silent, if it sends at `interval`. Its
/// pause can start just before a message is due, and a tick can follow the last byte at once.
pub const fn get_silence_timeout(interval: Duration) -> Duration {
    MAX_PRODUCER_PAUSE
        .saturating_add(interval)
        .saturating_add(TICK)
}

/// A producer declines its turns while one disk operation has lasted for this long.
pub const DISK_TIMEOUT: Duration = scale_slot(2_000);
/// A producer repeats its votes at this interval while a view lasts longer than that.
pub const RETRANSMISSION_INTERVAL: Duration = scale_slot(1_000);
/// The only limit on a view whose producers are at work. No block needs it on the minimum hardware.
pub const VIEW_TIMEOUT: Duration = scale_slot(40_000);

/// A vote is late if it arrives this long after the notarization, plus two round trips to a quorum.
pub const LOCAL_LATE_VOTE_DELAY: Duration = scale_slot(160);
/// The limit of that sum. It exceeds a round trip between regions.
pub const LATE_VOTE_DELAY: Duration = scale_slot(400);
/// A view that is nullified or late by more than this leaves the next leader too little of the slot.
pub const COSTLY_VIEW_DURATION: Duration = SLOT.saturating_sub(LATE_VOTE_DELAY);

/// A producer declines its turns while it has this much less of a slot to spare than the median producer.
pub const MAX_EXCESS_BUSY_TIME: Duration = scale_slot(200);
/// The time over which it averages that. One busy slot then stays below the excess.
pub const BUSY_TIME_MEMORY: Duration = scale_slot(6_000);

/// Returns whether the sum of `parts` is at most `whole`.
const fn is_sum_within(mut parts: &[Duration], whole: Duration) -> bool {
    let mut sum = Duration::ZERO;
    while let [first, rest @ ..] = parts {
        (sum, parts) = (sum.saturating_add(*first), rest);
    }
    sum.as_nanos() <= whole.as_nanos()
}

const _: () = {
    // One step is built while one is verified and one is replayed.
    assert!(is_sum_within(&[STEP_TIME; 3], SEAL_LAG));
    assert!(is_sum_within(&[SEAL_LAG], MAX_LAG));
    // A next leader that is as fast as the quorum has the parent before it would decline.
    assert!(is_sum_within(&[SEAL_LAG, STEP_TIME], PARENT_TIMEOUT));
    // A late block gets what was waiting at the other producers.
    assert!(is_sum_within(
        &[BULK_FORWARDING_PAUSE, STEP_TIME],
        MIN_BUILD_TIME
    ));
    // A full block leaves the next leader more than the time of a late one.
    assert!(is_sum_within(
        &[SEAL_LAG, STORE_TIME, MAX_LATE_BUILD_TIME],
        SLOT
    ));
    // A late block leaves the next one time to build.
    assert!(is_sum_within(
        &[MAX_LATE_BUILD_TIME, STORE_TIME, MIN_BUILD_TIME],
        SLOT
    ));
    // A leader that declines is not penalized.
    assert!(is_sum_within(
        &[PARENT_TIMEOUT, LATE_VOTE_DELAY],
        COSTLY_VIEW_DURATION
    ));
    assert!(is_sum_within(
        &[PARENT_TIMEOUT, STATUS_INTERVAL],
        BUILD_START_TIMEOUT
    ));
    assert!(is_sum_within(&[MAX_PRODUCER_PAUSE], BUILD_START_TIMEOUT));
    // The next leader still fills the slot of one that has not begun.
    assert!(is_sum_within(&[BUILD_START_TIMEOUT, MIN_BUILD_TIME], SLOT));
    // A leader that stops at its seal leaves at most three slots between two blocks.
    assert!(is_sum_within(
        &[
            SLOT,
            get_silence_timeout(STATUS_INTERVAL),
            MAX_LATE_BUILD_TIME,
            STORE_TIME
        ],
        scale_slot(3_000)
    ));
    // One whose disk hangs at its seal leaves at most five.
    assert!(is_sum_within(
        &[
            SLOT,
            DISK_TIMEOUT,
            STATUS_INTERVAL,
            MAX_LATE_BUILD_TIME,
            STORE_TIME
        ],
        scale_slot(5_000)
    ));
};
