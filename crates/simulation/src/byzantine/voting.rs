//! How a Byzantine producer answers the votes of its peers.

use std::collections::BTreeMap;

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Finalize, Notarize, Nullify, Proposal, Vote};
use commonware_consensus::types::Round;
use commonware_consensus::{Epochable, Viewable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;

/// How a Byzantine producer votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VotingStyle {
    /// It agrees with every peer: it notarizes and finalizes whatever that peer notarizes, and
    /// nullifies whatever that peer nullifies. It stores no block, and it answers gate polls falsely.
    Echo,
    /// It echoes half of the messages, so that peers assemble different certificates.
    SelectiveEcho,
    /// It notarizes only after the peer has voted to nullify, and nullifies a moment later.
    /// When the quorum depends on it, notarized blocks accumulate without becoming final.
    LateEcho,
    /// Like [`Self::LateEcho`], but it also waits before it notarizes. Every honest producer has then
    /// voted to nullify, so each of those blocks can be abandoned.
    DelayedLateEcho,
    /// It echoes at once, but finalizes no block and declines its turns.
    NoFinalize,
    /// It answers every vote with nullify votes for that view and the next.
    Hostile,
    /// It signs only its own proposals.
    Silent,
}

impl VotingStyle {
    /// Returns whether it notarizes only after the peer has voted to nullify.
    pub(super) fn is_late(self) -> bool {
        matches!(self, Self::LateEcho | Self::DelayedLateEcho)
    }
}

/// Signs each vote of one epoch once, however many peers get it.
pub(super) struct EchoVoter {
    scheme: Scheme,
    style: VotingStyle,
    /// The encoded notarize and finalize votes, by encoded proposal.
    approvals: BTreeMap<Bytes, [Bytes; 2]>,
    nullify_votes: BTreeMap<Round, Bytes>,
    postponed_proposals: BTreeMap<(PublicKey, Round), Proposal<Digest>>,
}

fn encode_vote(vote: Option<Vote<Scheme, Digest>>) -> Bytes {
    vote.unwrap().encode()
}

/// Returns the encoded notarize and finalize votes for `proposal`.
pub(super) fn sign_approval(scheme: &Scheme, proposal: Proposal<Digest>) -> [Bytes; 2] {
    let notarize = Notarize::sign(scheme, proposal.clone()).map(Vote::Notarize);
    [
        notarize,
        Finalize::sign(scheme, proposal).map(Vote::Finalize),
    ]
    .map(encode_vote)
}

impl EchoVoter {
    pub fn new(scheme: Scheme, style: VotingStyle) -> Self {
        Self {
            scheme,
            style,
            approvals: BTreeMap::new(),
            nullify_votes: BTreeMap::new(),
            postponed_proposals: BTreeMap::new(),
        }
    }

    /// Returns the encoded votes that answer `vote` of `peer`.
    pub fn answer_vote(&mut self, peer: PublicKey, vote: Vote<Scheme, Digest>) -> Vec<Bytes> {
        match vote {
            vote if self.style == VotingStyle::Hostile => [vote.view(), vote.view().next()]
                .map(|view| self.sign_nullify(Round::new(vote.epoch(), view)))
                .to_vec(),
            Vote::Notarize(Notarize { proposal, .. }) if self.style.is_late() => {
                self.postponed_proposals
                    .insert((peer, proposal.round), proposal);
                Vec::new()
            }
            Vote::Notarize(Notarize { proposal, .. }) if self.style == VotingStyle::NoFinalize => {
                self.approve_proposal(proposal)[..1].to_vec()
            }
            Vote::Notarize(Notarize { proposal, .. }) => self.approve_proposal(proposal).to_vec(),
            Vote::Nullify(Nullify { round, .. }) => {
                let proposal = self.postponed_proposals.remove(&(peer, round));
                let notarize = proposal.map(|proposal| self.approve_proposal(proposal)[0].clone());
                notarize
                    .into_iter()
                    .chain([self.sign_nullify(round)])
                    .collect()
            }
            Vote::Finalize(_) => Vec::new(),
        }
    }

    pub fn sign_nullify(&mut self, round: Round) -> Bytes {
        let sign_vote =
            || encode_vote(Nullify::sign::<Digest>(&self.scheme, round).map(Vote::Nullify));
        self.nullify_votes
            .entry(round)
            .or_insert_with(sign_vote)
            .clone()
    }

    fn approve_proposal(&mut self, proposal: Proposal<Digest>) -> &[Bytes; 2] {
        self.approvals
            .entry(proposal.encode())
            .or_insert_with(|| sign_approval(&self.scheme, proposal))
    }
}
