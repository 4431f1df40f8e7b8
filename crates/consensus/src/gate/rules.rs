//! The gate's decisions, as pure functions that the node and the model check share.
//!
//! They rest on one fact: the poller and its `quorum - 1` responders share an intact, honest
//! producer with every quorum that voted before the poll.

use meterchain_crypto::get_quorum;

/// What a disk knows about its producer's votes in the epoch that follows its last final block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum DiskState {
    /// It has a voting record. It may still be an older copy of itself.
    Intact,
    /// It has no voting record, so it is new, emptied or restored. It is no witness in a poll.
    Lost,
    /// Its voting record names a later epoch, so this epoch is over.
    Superseded,
}

impl DiskState {
    /// Returns the state in `epoch` of a disk whose voting record names `recorded_epoch`.
    pub fn new(recorded_epoch: Option<u64>, epoch: u64) -> Self {
        match recorded_epoch {
            None => Self::Lost,
            Some(recorded_epoch) if recorded_epoch > epoch => Self::Superseded,
            Some(_) => Self::Intact,
        }
    }
}

/// Returns whether a poll may end. Both counts include the poller.
///
/// Lost disks use up the allowance of `f` faults, which a quorum has to spare, but they never
/// replace the `f + 1` witnesses that intersect every earlier quorum. The fault bound says nothing
/// about the producers of a past epoch, so all of them can be lost.
pub fn is_poll_complete(producer_count: usize, intact_count: usize, lost_count: usize) -> bool {
    let quorum = get_quorum(producer_count);
    intact_count + lost_count >= quorum && intact_count + quorum > producer_count
}

/// The three votes of Simplex. Two votes in one view conflict if they notarize different
/// proposals, or if one nullifies and the other finalizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteKind {
    /// The proposal is valid.
    Notarize,
    /// The view is to be skipped.
    Nullify,
    /// The notarized proposal is replayed and stored.
    Finalize,
}

/// What the poller and at least `quorum - 1` peers know.
#[derive(Clone, Debug, Default)]
pub struct PollResult {
    /// The highest view with a verified certificate of any kind.
    pub certificate_view: u64,
    /// Whether that view has only a notarization, which does not end a view by itself.
    pub is_only_notarized: bool,
    /// The highest view in which any of them claims to have voted to notarize.
    pub notarize_view: u64,
    /// The view that each peer claims to be in.
    pub peer_views: Vec<u64>,
}

/// The views in which a producer must not vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct VoteLimits {
    /// No proposal, notarize vote or finalize vote up to this view.
    pub observe_through: u64,
    /// No nullify vote up to this view, except in `released_view`.
    pub withhold_nullify_through: u64,
    /// A stalled view in which [`may_release_nullify`] permitted the nullify vote, or 0.
    pub released_view: u64,
}

impl VoteLimits {
    /// The limits before the poll has finished.
    pub const CLOSED: Self = Self {
        observe_through: u64::MAX,
        withhold_nullify_through: u64::MAX,
        released_view: 0,
    };

    /// Derives the limits from the first poll after a start.
    pub fn from_poll(poll: &PollResult) -> Self {
        let highest = poll.certificate_view;
        Self {
            // A vote in view v needs a certificate for v - 1, whose signers hold one for v - 2.
            observe_through: highest + 2,
            // A finalize vote in view v needs a notarization of v, whose signers report their
            // vote and hold a certificate for v - 1. The upper bound disarms false claims.
            withhold_nullify_through: poll.notarize_view.clamp(highest, highest + 1),
            released_view: 0,
        }
    }

    /// Returns whether the producer may sign a vote of `kind` in `view`.
    pub fn permits_vote(&self, kind: VoteKind, view: u64) -> bool {
        match kind {
            VoteKind::Notarize | VoteKind::Finalize => view > self.observe_through,
            VoteKind::Nullify => view > self.withhold_nullify_through || view == self.released_view,
        }
    }
}

/// Returns whether a producer that is stalled in `view` may nullify it, given a new poll.
///
/// A finalization of `view` needs a quorum that certified its block and left it. If no peer has
/// left, none exists, and without this vote the chain may never advance. A peer cannot prove that
/// it certified a block, so after a long stall the caller ignores up to `ignored_peer_count` claims.
pub fn may_release_nullify(view: u64, poll: &PollResult, ignored_peer_count: usize) -> bool {
    let has_ended =
        poll.certificate_view > view || (poll.certificate_view == view && !poll.is_only_notarized);
    let advanced_peer_count = poll
        .peer_views
        .iter()
        .filter(|&&peer_view| peer_view > view)
        .count();
    !has_ended && advanced_peer_count <= ignored_peer_count
}
