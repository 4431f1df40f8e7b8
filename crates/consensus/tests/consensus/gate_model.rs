//! An exhaustive model check of the rejoin gate. The model calls the production [`VoteLimits`] and
//! [`may_release_nullify`], and abstracts Simplex to its voting conditions.
//!
//! Four honest producers need three votes for a certificate. For safety, that is also five
//! producers with a quorum of four, of which a Byzantine one signs everything and reports nothing.
//! A signed vote stays deliverable forever, and any producer can receive any certificate at any
//! time. An empty disk covers a rolled-back one, because local knowledge only raises the limits.

mod checks;

use meterchain_consensus::gate::rules::{PollResult, VoteKind, VoteLimits, may_release_nullify};
use stateright::{Model, Property};

const PRODUCER_COUNT: usize = 4;
const QUORUM: usize = 3;
const VOTE_KINDS: [VoteKind; 3] = [VoteKind::Notarize, VoteKind::Nullify, VoteKind::Finalize];

const NO_DOUBLE_VOTE: &str = "no double vote, except a released nullify vote";
const AGREEMENT: &str = "no view is both finalized and nullified";
const SAFE_RELEASE: &str = "no nullify vote is released in a view finalized before the restart";
const RECOVERY: &str = "once faults stop, every producer votes again";
const RELEASE_REACHED: &str = "a nullify vote is released";

/// For each kind of vote, a bit set of views.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Votes([u16; 3]);

impl Votes {
    fn contains(self, kind: VoteKind, view: u64) -> bool {
        self.0[kind as usize] >> view & 1 == 1
    }

    fn insert(&mut self, kind: VoteKind, view: u64) {
        self.0[kind as usize] |= 1 << view;
    }

    /// A second notarize vote counts as a conflict, because the leader may equivocate.
    fn conflicts_with(self, kind: VoteKind, view: u64) -> bool {
        let conflicting_kind = match kind {
            VoteKind::Notarize => VoteKind::Notarize,
            VoteKind::Nullify => VoteKind::Finalize,
            VoteKind::Finalize => VoteKind::Nullify,
        };
        self.contains(conflicting_kind, view)
    }
}

/// The contents of a poll reply, or the maximum over several replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Knowledge {
    /// The highest certificate's view, and whether the certificate ends that view.
    certificate: (u64, bool),
    notarize_view: u64,
    view: u64,
}

impl Knowledge {
    const EMPTY: Self = Self {
        certificate: (0, true),
        notarize_view: 0,
        view: 1,
    };

    fn add_certificate(&mut self, certificate @ (view, has_ended): (u64, bool)) {
        self.certificate = self.certificate.max(certificate);
        if has_ended {
            self.view = self.view.max(view + 1);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Producer {
    /// Every vote ever signed. It survives the loss of the disk, as the votes on the network do.
    signed: Votes,
    journal: Votes,
    knowledge: Knowledge,
    limits: VoteLimits,
    /// The highest view that a quorum had finalized when this producer last restarted.
    finalized_before_restart: u64,
    /// The replies of the poll in progress.
    poll: Option<Knowledge>,
    /// Whether this producer has replied to the poll in progress.
    has_replied: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// Sorted, since producers are interchangeable.
    producers: [Producer; PRODUCER_COUNT],
    has_restarted: bool,
    has_double_vote: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Vote(VoteKind, u64),
    ReceiveCertificate(u64, bool),
    Certify,
    Restart {
        loses_disk: bool,
    },
    /// Every producer restarts at once. `lost_disks` is a bit set of producer indexes.
    RestartAll {
        lost_disks: u8,
    },
    /// Replies arrive one at a time, between any other steps. Polls only read, so the model
    /// interleaves one poll at a time with the votes.
    ReceiveReply {
        peer_index: usize,
    },
    /// A poll as one step, which keeps the state space small when every producer polls.
    ReceiveAllReplies {
        silent_index: usize,
    },
}

impl State {
    fn has_quorum(&self, kind: VoteKind, view: u64) -> bool {
        self.producers
            .iter()
            .filter(|producer| producer.signed.contains(kind, view))
            .count()
            >= QUORUM
    }

    fn can_vote(&self, index: usize, kind: VoteKind, view: u64) -> bool {
        let Producer {
            journal,
            knowledge,
            limits,
            ..
        } = self.producers[index];
        let is_due = match kind {
            VoteKind::Notarize => {
                view == knowledge.view && !journal.contains(VoteKind::Nullify, view)
            }
            VoteKind::Nullify => view == knowledge.view,
            VoteKind::Finalize => {
                view < knowledge.view && self.has_quorum(VoteKind::Notarize, view)
            }
        };
        is_due
            && !journal.contains(kind, view)
            && !journal.conflicts_with(kind, view)
            && limits.permits_vote(kind, view)
    }

    fn needs_poll(&self, index: usize) -> bool {
        let producer = &self.producers[index];
        producer.poll.is_some()
            || !producer
                .limits
                .permits_vote(VoteKind::Nullify, producer.knowledge.view)
    }

    fn clear_poll(&mut self) {
        for producer in &mut self.producers {
            (producer.poll, producer.has_replied) = (None, false);
        }
    }
}

#[derive(Clone)]
struct GateModel {
    /// The only view with a proposal. Earlier views end by nullification.
    last_view: u64,
    restarts_all: bool,
    max_disk_losses: u32,
    /// Whether a released nullify vote may conflict with a lost vote.
    excuses_releases: bool,
    derive_limits: fn(&PollResult) -> VoteLimits,
    may_release: fn(u64, &PollResult, usize) -> bool,
    property_names: &'static [&'static str],
}

impl GateModel {
    fn apply_action(&self, state: &mut State, index: usize, action: Action) {
        let finalized_view = if state.has_quorum(VoteKind::Finalize, self.last_view) {
            self.last_view
        } else {
            0
        };
        let producer = &mut state.producers[index];
        match action {
            Action::Vote(kind, view) => {
                let is_released =
                    kind == VoteKind::Nullify && view == producer.limits.released_view;
                state.has_double_vote |= producer.signed.conflicts_with(kind, view)
                    && !(is_released && self.excuses_releases);
                producer.signed.insert(kind, view);
                producer.journal.insert(kind, view);
                if kind == VoteKind::Notarize {
                    producer.knowledge.notarize_view = view;
                }
            }
            Action::ReceiveCertificate(view, has_ended) => {
                producer.knowledge.add_certificate((view, has_ended))
            }
            Action::Certify => producer.knowledge.view = producer.knowledge.certificate.0 + 1,
            Action::Restart { loses_disk } => {
                producer.limits = VoteLimits::CLOSED;
                producer.finalized_before_restart = finalized_view;
                if loses_disk {
                    (producer.journal, producer.knowledge) = (Votes::default(), Knowledge::EMPTY);
                }
                state.has_restarted = true;
            }
            Action::RestartAll { lost_disks } => {
                for index in 0..PRODUCER_COUNT {
                    self.apply_action(
                        state,
                        index,
                        Action::Restart {
                            loses_disk: lost_disks >> index & 1 == 1,
                        },
                    );
                }
            }
            Action::ReceiveReply { peer_index } => self.receive_reply(state, index, peer_index),
            Action::ReceiveAllReplies { silent_index } => {
                for peer_index in
                    (0..PRODUCER_COUNT).filter(|peer| ![index, silent_index].contains(peer))
                {
                    self.receive_reply(state, index, peer_index);
                }
            }
        }
    }

    fn receive_reply(&self, state: &mut State, index: usize, peer_index: usize) {
        let reply = state.producers[peer_index].knowledge;
        state.producers[peer_index].has_replied = true;
        let replies = state.producers[index].poll.get_or_insert(reply);
        replies.certificate = replies.certificate.max(reply.certificate);
        replies.notarize_view = replies.notarize_view.max(reply.notarize_view);
        replies.view = replies.view.max(reply.view);
        let replies = *replies;
        if state
            .producers
            .iter()
            .filter(|producer| producer.has_replied)
            .count()
            + 1
            < QUORUM
        {
            return;
        }
        state.clear_poll();
        let Producer {
            knowledge, limits, ..
        } = &mut state.producers[index];
        let stalled_view = knowledge.view;
        knowledge.add_certificate(replies.certificate);
        let poll = PollResult {
            certificate_view: knowledge.certificate.0,
            is_only_notarized: !knowledge.certificate.1,
            notarize_view: knowledge.notarize_view.max(replies.notarize_view),
            peer_views: vec![replies.view],
        };
        if *limits == VoteLimits::CLOSED {
            *limits = (self.derive_limits)(&poll);
        } else if (self.may_release)(stalled_view, &poll, 0) {
            limits.released_view = stalled_view;
        }
    }

    /// Runs a fair schedule without faults or proposals, so that views end only by timeouts.
    fn can_recover(&self, state: &State) -> bool {
        let mut state = state.clone();
        state.clear_poll();
        while state
            .producers
            .iter()
            .any(|producer| producer.knowledge.view <= producer.limits.observe_through)
        {
            let previous_state = state.clone();
            for index in 0..PRODUCER_COUNT {
                if state.needs_poll(index) {
                    for offset in 1..QUORUM {
                        self.receive_reply(&mut state, index, (index + offset) % PRODUCER_COUNT);
                    }
                }
                let view = state.producers[index].knowledge.view;
                if state.can_vote(index, VoteKind::Nullify, view) {
                    self.apply_action(&mut state, index, Action::Vote(VoteKind::Nullify, view));
                }
                // Recovery may rely only on the votes, certificates and blocks that are on a disk.
                let voters = state
                    .producers
                    .iter()
                    .filter(|peer| peer.journal.contains(VoteKind::Nullify, view));
                if voters.count() >= QUORUM {
                    self.apply_action(&mut state, index, Action::ReceiveCertificate(view, true));
                }
                for peer in state.producers {
                    let knowledge = &mut state.producers[index].knowledge;
                    knowledge.add_certificate(peer.knowledge.certificate);
                    knowledge.view = knowledge.view.max(peer.knowledge.view);
                }
            }
            if state == previous_state {
                return false;
            }
        }
        true
    }

    fn list_engine_actions(&self, state: &State, index: usize) -> Vec<Action> {
        let knowledge = state.producers[index].knowledge;
        let mut actions = Vec::new();
        for view in 1..=self.last_view {
            for kind in VOTE_KINDS {
                if (kind == VoteKind::Nullify || view == self.last_view)
                    && state.can_vote(index, kind, view)
                {
                    actions.push(Action::Vote(kind, view));
                }
                let has_ended = kind != VoteKind::Notarize;
                if (view, has_ended) > knowledge.certificate && state.has_quorum(kind, view) {
                    actions.push(Action::ReceiveCertificate(view, has_ended));
                }
            }
        }
        if knowledge.certificate.0 >= knowledge.view {
            actions.push(Action::Certify);
        }
        actions
    }
}

impl Model for GateModel {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        let producer = Producer {
            signed: Votes::default(),
            journal: Votes::default(),
            knowledge: Knowledge::EMPTY,
            limits: VoteLimits {
                observe_through: 0,
                withhold_nullify_through: 0,
                released_view: 0,
            },
            finalized_before_restart: 0,
            poll: None,
            has_replied: false,
        };
        vec![State {
            producers: [producer; PRODUCER_COUNT],
            has_restarted: false,
            has_double_vote: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        if !state.has_restarted && self.restarts_all {
            let disk_sets = (0..1 << PRODUCER_COUNT)
                .filter(|disks: &u8| disks.count_ones() <= self.max_disk_losses);
            actions.extend(disk_sets.map(|lost_disks| (0, Action::RestartAll { lost_disks })));
        }
        let poller_index = state
            .producers
            .iter()
            .position(|producer| producer.poll.is_some());
        for (index, producer) in state.producers.iter().enumerate() {
            if !state.has_restarted && !self.restarts_all {
                actions.extend(
                    [false, true].map(|loses_disk| (index, Action::Restart { loses_disk })),
                );
            }
            if state.needs_poll(index)
                && poller_index.is_none_or(|poller_index| poller_index == index)
            {
                let peers = (0..PRODUCER_COUNT)
                    .filter(|&peer| peer != index && !state.producers[peer].has_replied);
                actions.extend(peers.map(|peer_index| match self.restarts_all {
                    true => (
                        index,
                        Action::ReceiveAllReplies {
                            silent_index: peer_index,
                        },
                    ),
                    false => (index, Action::ReceiveReply { peer_index }),
                }));
            }
            if producer.limits != VoteLimits::CLOSED {
                actions.extend(
                    self.list_engine_actions(state, index)
                        .into_iter()
                        .map(|action| (index, action)),
                );
            }
        }
    }

    fn next_state(&self, state: &State, (index, action): Self::Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_action(&mut state, index, action);
        state.producers.sort_unstable();
        Some(state)
    }

    /// Without a safety property, [`GateModel::can_recover`] alone explores what follows a restart.
    fn within_boundary(&self, state: &State) -> bool {
        self.property_names != [RECOVERY]
            || !state.has_restarted
            || state
                .producers
                .iter()
                .all(|producer| producer.limits == VoteLimits::CLOSED)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::<Self>::always(NO_DOUBLE_VOTE, |_, state| !state.has_double_vote),
            Property::<Self>::always(AGREEMENT, |model, state| {
                !state.has_quorum(VoteKind::Finalize, model.last_view)
                    || !state.has_quorum(VoteKind::Nullify, model.last_view)
            }),
            Property::<Self>::always(SAFE_RELEASE, |_, state| {
                let mut restarted = state
                    .producers
                    .iter()
                    .filter(|producer| producer.finalized_before_restart > 0);
                restarted.all(|producer| {
                    producer.limits.released_view != producer.finalized_before_restart
                })
            }),
            Property::<Self>::always(RECOVERY, Self::can_recover),
            Property::<Self>::sometimes(RELEASE_REACHED, |_, state| {
                state
                    .producers
                    .iter()
                    .any(|producer| producer.limits.released_view > 0)
            }),
        ];
        properties.retain(|property| self.property_names.contains(&property.name));
        properties
    }
}
