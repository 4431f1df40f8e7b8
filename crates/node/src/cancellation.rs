//! Tells a running replay or build that its block is not worth finishing.
//!
//! Fuel does not bound real time, so a leader can stream a block that takes minutes to replay. The
//! ledger reads no message meanwhile, so its mailbox also records here what the messages say.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use meterchain_platform::CpuClock;
use meterchain_types::Certificate;
use parking_lot::Mutex;

use crate::wire::Round;

/// How long one replay may take before its view, on a node that does not see views, or after a view
/// that was both notarized and nullified.
const SPECULATION_TIMEOUT_NS: u64 = 250_000_000;
/// A replay polls about ten times per transaction, and the status is read once in this many polls.
const POLLS_PER_CHECK: u32 = 16;
const MAX_OUTCOME_COUNT: usize = 64;

/// The progress of consensus as of the last message sent to the ledger. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct ViewTracker(Arc<Mutex<Views>>);

/// What quorums have voted for in one round.
#[derive(Clone, Copy, Default)]
struct Outcome {
    /// A notarized block can be invalid, or take minutes to replay.
    is_notarized: bool,
    is_nullified: bool,
    is_final: bool,
}

#[derive(Default)]
struct Views {
    entered: Round,
    /// The latest rounds with a quorum's votes.
    outcomes: BTreeMap<Round, Outcome>,
    /// The round of the highest certificate.
    final_round: Round,
    /// The round of this node's latest build, and whether it is over.
    build: Option<(Round, Arc<AtomicBool>)>,
    /// Whether a build has advanced since `step_count` was last read. Many threads set it.
    has_step: Arc<AtomicBool>,
    step_count: u64,
}

impl ViewTracker {
    pub fn record_entry(&self, round: Round) {
        let mut views = self.0.lock();
        views.entered = views.entered.max(round);
        if let Some((_, is_over)) = views.build.take_if(|(build_round, _)| *build_round < round) {
            is_over.store(true, Ordering::Relaxed);
        }
    }

    pub fn record_notarization(&self, round: Round) {
        self.update_outcome(round, |outcome| outcome.is_notarized = true);
    }

    pub fn record_nullification(&self, round: Round) {
        self.update_outcome(round, |outcome| outcome.is_nullified = true);
    }

    pub fn record_certificate(&self, certificate: &Certificate) {
        for view in [certificate.parent_view, certificate.view] {
            let epoch = certificate.epoch;
            self.record_finality(Round { epoch, view });
        }
    }

    fn record_finality(&self, round: Round) {
        self.update_outcome(round, |outcome| outcome.is_final = true);
        let final_round = &mut self.0.lock().final_round;
        *final_round = round.max(*final_round);
    }

    fn update_outcome(&self, round: Round, update: impl FnOnce(&mut Outcome)) {
        let outcomes = &mut self.0.lock().outcomes;
        update(outcomes.entry(round).or_default());
        if outcomes.len() > MAX_OUTCOME_COUNT {
            // Any number of views can be lost after a block that this node must still replay.
            let is_lost = |outcome: &Outcome| outcome.is_nullified && !outcome.is_final;
            let lost = outcomes.iter().find(|(_, outcome)| is_lost(outcome));
            match lost.map(|(round, _)| *round).filter(|lost| *lost != round) {
                Some(lost_round) => drop(outcomes.remove(&lost_round)),
                None => drop(outcomes.pop_first()),
            }
        }
    }

    /// Returns the cancellation check for this node's block of `round`, which no quorum can have yet.
    pub(super) fn watch_build(&self, round: Round) -> Arc<dyn Fn() -> bool + Send + Sync> {
        let mut views = self.0.lock();
        let is_over = Arc::new(AtomicBool::new(round < views.entered));
        views.build = Some((round, is_over.clone()));
        let has_step = views.has_step.clone();
        Arc::new(move || {
            if !has_step.load(Ordering::Relaxed) {
                has_step.store(true, Ordering::Relaxed);
            }
            is_over.load(Ordering::Relaxed)
        })
    }

    /// Records that the loop which builds this node's blocks has begun an iteration.
    pub(super) fn record_build_step(&self) {
        self.0.lock().has_step.store(true, Ordering::Relaxed);
    }

    /// Returns a number that grows unless the build loop is stuck. A long run makes it grow too,
    /// because it polls the check of [`Self::watch_build`].
    pub fn count_build_steps(&self) -> u64 {
        let views = &mut *self.0.lock();
        views.step_count += u64::from(views.has_step.swap(false, Ordering::Relaxed));
        views.step_count
    }

    /// Returns the cancellation check for a replay of the block of `round` that starts now.
    pub(super) fn watch_replay(&self, round: Round, clock: &dyn CpuClock) -> impl Fn() -> bool {
        let (start_ns, poll_count) = (clock.monotonic_ns(), Cell::new(0_u32));
        let is_cancelled = Cell::new(false);
        move || {
            let count = poll_count.replace(poll_count.get().wrapping_add(1));
            if count.is_multiple_of(POLLS_PER_CHECK) && !is_cancelled.get() {
                let elapsed_ns = clock.monotonic_ns().saturating_sub(start_ns);
                is_cancelled.set(self.is_abandoned(round, elapsed_ns));
            }
            is_cancelled.get()
        }
    }

    fn is_abandoned(&self, round: Round, elapsed_ns: u64) -> bool {
        let views = self.0.lock();
        let is_long = elapsed_ns > SPECULATION_TIMEOUT_NS;
        match views.outcomes.get(&round).copied().unwrap_or_default() {
            outcome if outcome.is_final => false,
            outcome if outcome.is_notarized => {
                is_long && (outcome.is_nullified || round < views.final_round)
            }
            _ => round < views.entered || round > views.entered && is_long,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn build_runs_until_its_view_is_over() {
        let (tracker, create_round) = (ViewTracker::default(), |view| Round { epoch: 0, view });
        let is_cancelled = tracker.watch_build(create_round(2));
        let results = [1, 2, 3].map(|view| {
            tracker.record_entry(create_round(view));
            is_cancelled()
        });
        assert_eq!(results, [false, false, true]);
        assert!(tracker.watch_build(create_round(2))());
    }

    #[test]
    fn long_replay_runs_only_while_its_block_is_final_current_or_unskippable() {
        let (tracker, create_round) = (ViewTracker::default(), |view| Round { epoch: 0, view });
        tracker.record_finality(create_round(2));
        for view in [1, 2, 3, 4, 8] {
            tracker.record_notarization(create_round(view));
        }
        for view in [2, 4, 5] {
            tracker.record_nullification(create_round(view));
        }
        tracker.record_entry(create_round(6));
        for (elapsed_ns, expected_views) in [(0, vec![5]), (u64::MAX, vec![1, 4, 5, 7])] {
            let views =
                (1..=8).filter(|view| tracker.is_abandoned(create_round(*view), elapsed_ns));
            assert_eq!(Vec::from_iter(views), expected_views);
        }
    }

    #[test]
    fn lost_views_do_not_displace_an_unskippable_block() {
        let (tracker, create_round) = (ViewTracker::default(), |view| Round { epoch: 0, view });
        tracker.record_notarization(create_round(1));
        (2..200).for_each(|view| tracker.record_nullification(create_round(view)));
        tracker.record_entry(create_round(200));
        assert!(!tracker.is_abandoned(create_round(1), u64::MAX));
    }
}
