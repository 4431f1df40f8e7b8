//! What a producer knows about the current epoch, for its own gate and for its peers' polls.

use std::sync::Arc;

use commonware_consensus::Viewable;
use parking_lot::Mutex;

use super::rules::{VoteKind, VoteLimits};
use crate::scheme::{EngineFinalization, ViewCertificate};

pub(crate) type SharedGate = Arc<Mutex<Gate>>;

#[derive(Debug)]
pub(crate) struct Gate {
    pub limits: VoteLimits,
    /// Whether the disk has no voting record. It gets one when the producer starts to vote.
    pub is_disk_lost: bool,
    /// The verified certificate with the highest [`get_rank`].
    pub highest_certificate: Option<ViewCertificate>,
    pub highest_finalization: Option<EngineFinalization>,
    /// The highest view of this producer's notarize votes.
    pub notarize_view: u64,
    /// The highest view of this process's finalize votes.
    pub finalize_view: u64,
    /// Whether a vote has been signed since the last write to the journal.
    pub has_unwritten_vote: bool,
    /// The highest view entered, according to the journal or the running engine.
    pub current_view: u64,
    /// The view of the running engine, or 0 before it starts.
    pub engine_view: u64,
}

/// Orders certificates by view, and then by whether they end their view.
pub(crate) fn get_rank(certificate: &ViewCertificate) -> (u64, bool) {
    (
        certificate.view().get(),
        !matches!(certificate, ViewCertificate::Notarization(_)),
    )
}

impl Default for Gate {
    fn default() -> Self {
        Self {
            limits: VoteLimits::CLOSED,
            is_disk_lost: true,
            highest_certificate: None,
            highest_finalization: None,
            notarize_view: 0,
            finalize_view: 0,
            has_unwritten_vote: false,
            current_view: 1,
            engine_view: 0,
        }
    }
}

impl Gate {
    /// Returns whether the vote may be signed. A notarize vote is recorded before it can be sent.
    pub fn authorize_vote(&mut self, kind: VoteKind, view: u64) -> bool {
        let is_permitted = self.limits.permits_vote(kind, view);
        self.has_unwritten_vote |= is_permitted;
        match kind {
            VoteKind::Notarize if is_permitted => self.notarize_view = self.notarize_view.max(view),
            VoteKind::Finalize if is_permitted => self.finalize_view = self.finalize_view.max(view),
            _ => {}
        }
        is_permitted
    }

    /// Returns whether [`Self::record_certificate`] would keep `certificate`.
    pub fn is_new(&self, certificate: &ViewCertificate) -> bool {
        self.is_highest(certificate) || self.is_highest_finalization(certificate)
    }

    fn is_highest(&self, certificate: &ViewCertificate) -> bool {
        Some(get_rank(certificate)) > self.highest_certificate.as_ref().map(get_rank)
    }

    fn is_highest_finalization(&self, certificate: &ViewCertificate) -> bool {
        matches!(certificate, ViewCertificate::Finalization(_))
            && Some(certificate.view()) > self.highest_finalization.as_ref().map(Viewable::view)
    }

    /// Records a verified certificate.
    pub fn record_certificate(&mut self, certificate: ViewCertificate) {
        if self.is_highest_finalization(&certificate)
            && let ViewCertificate::Finalization(finalization) = &certificate
        {
            self.highest_finalization = Some(finalization.clone());
        }
        if self.is_highest(&certificate) {
            self.highest_certificate = Some(certificate);
        }
    }

    /// Returns the highest finalization, followed by the highest certificate if that is another.
    pub fn get_certificates(&self) -> Vec<ViewCertificate> {
        let finalization = self
            .highest_finalization
            .clone()
            .map(ViewCertificate::Finalization);
        let mut certificates: Vec<_> = finalization
            .into_iter()
            .chain(self.highest_certificate.clone())
            .collect();
        certificates.dedup_by_key(|certificate| certificate.view());
        certificates
    }
}
