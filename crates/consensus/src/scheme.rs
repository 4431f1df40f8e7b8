//! The engine's Ed25519 scheme, with every signature subject to the rejoin gate.

use std::sync::Arc;

use commonware_codec::DecodeExt;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519;
use commonware_consensus::simplex::types::{self, Finalization, Proposal, Subject};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::{
    self, AssemblyError, Attestation, Membership, Scheme, Signers, Verification, Verifier,
};
use commonware_cryptography::ed25519::certificate::Certificate as Signatures;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey, Signature};
use commonware_cryptography::{Digest, sha256};
use commonware_parallel::Strategy;
use commonware_utils::iter::NonEmpty;
use commonware_utils::ordered::Set;
use commonware_utils::{N3f1, Participant};
use meterchain_crypto::ProducerKeys;
use meterchain_platform::{NodeEvent, SignedVote, emit_event};
use meterchain_types::{Certificate, Hash, Version};
use rand::CryptoRng;

use crate::gate::rules::VoteKind;
use crate::gate::state::SharedGate;
use crate::vote_schemes::VoteSchemes;

/// A notarization, nullification or finalization.
pub(crate) type ViewCertificate = types::Certificate<GatedScheme, sha256::Digest>;
pub(crate) type EngineFinalization = Finalization<GatedScheme, sha256::Digest>;

/// Decodes one of Commonware's fixed-size types.
pub(crate) fn decode_array<T: DecodeExt<()>>(bytes: &[u8]) -> Option<T> {
    T::decode(bytes::Bytes::copy_from_slice(bytes)).ok()
}

pub(crate) fn get_private_key(keys: &ProducerKeys) -> PrivateKey {
    decode_array(&keys.signing_key().to_seed()).expect("any 32 bytes are an Ed25519 seed")
}

/// Converts a finalization that the engine has verified.
pub(crate) fn export_certificate(finalization: &EngineFinalization) -> Certificate {
    let Finalization {
        proposal,
        certificate,
    } = finalization;
    let signatures =
        certificate
            .signers
            .iter()
            .zip(&certificate.signatures)
            .map(|(signer, signature)| {
                let bytes = signature
                    .get()
                    .and_then(|signature| signature.as_ref().try_into().ok());
                let bytes = bytes.expect("a verified signature has 64 bytes");
                (signer.get() as u16, meterchain_types::Signature(bytes))
            });
    Certificate {
        version: Version,
        epoch: proposal.round.epoch().get(),
        view: proposal.round.view().get(),
        parent_view: proposal.parent.get(),
        block_id: Hash(proposal.payload.0),
        signatures: signatures.collect(),
    }
}

/// Converts `certificate` without verifying it. Returns `None` if its signers are out of range.
fn import_certificate(
    certificate: &Certificate,
    producer_count: usize,
) -> Option<EngineFinalization> {
    let round = Round::new(Epoch::new(certificate.epoch), View::new(certificate.view));
    let payload = sha256::Digest(certificate.block_id.0);
    let votes = certificate.signatures.iter();
    let signers = votes
        .clone()
        .map(|&(index, _)| Participant::new(index.into()));
    let signatures =
        votes.map(|(_, signature)| decode_array::<Signature>(&signature.0).map(Into::into));
    Some(Finalization {
        proposal: Proposal::new(round, View::new(certificate.parent_view), payload),
        certificate: Signatures {
            signers: Signers::new(producer_count as u32, signers).ok()?,
            signatures: signatures.collect::<Option<_>>()?,
        },
    })
}

/// Signs only the votes that the gate permits. The engine skips a vote for which `sign` returns
/// `None`, and otherwise follows the view as usual. Everything else is delegated.
#[derive(Clone, Debug)]
pub(crate) struct GatedScheme {
    pub inner: Arc<VoteSchemes>,
    pub gate: SharedGate,
}

impl GatedScheme {
    fn select_scheme<D: Digest>(&self, subject: &Subject<'_, D>) -> &ed25519::Scheme {
        self.inner.select_scheme(subject.view().get())
    }

    /// Records the verified `certificate` and returns it, if it is the highest of `epoch` so far.
    pub fn record_finalization(
        &self,
        epoch: u64,
        certificate: &Certificate,
    ) -> Option<ViewCertificate> {
        let mut gate = self.gate.lock();
        let final_view = gate
            .highest_finalization
            .as_ref()
            .map(|value| value.proposal.round.view());
        if certificate.epoch != epoch || final_view >= Some(View::new(certificate.view)) {
            return None;
        }
        let finalization = import_certificate(certificate, self.participants().len())?;
        let finalization = ViewCertificate::Finalization(finalization);
        gate.record_certificate(finalization.clone());
        Some(finalization)
    }
}

fn convert_attestation<A, B>(attestation: Attestation<A>) -> Attestation<B>
where
    A: Scheme<Signature = Signature>,
    B: Scheme<Signature = Signature>,
{
    Attestation {
        signer: attestation.signer,
        signature: attestation.signature,
    }
}

impl Verifier for GatedScheme {
    type Subject<'a, D: Digest> = Subject<'a, D>;
    type Faults = N3f1;
    type PublicKey = PublicKey;
    type Certificate = Signatures;

    fn verify_certificate<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        certificate: &Signatures,
        strategy: &impl Strategy,
    ) -> bool {
        self.select_scheme(&subject)
            .verify_certificate(rng, subject, certificate, strategy)
    }

    fn is_batchable() -> bool {
        ed25519::Scheme::is_batchable()
    }

    fn max_certificate_size(participants: u32) -> usize {
        ed25519::Scheme::max_certificate_size(participants)
    }

    fn certificate_codec_config(&self) -> usize {
        self.inner.latest.certificate_codec_config()
    }

    fn certificate_codec_config_unbounded() -> usize {
        ed25519::Scheme::certificate_codec_config_unbounded()
    }
}

impl Scheme for GatedScheme {
    type Signature = Signature;

    fn me(&self) -> Option<Membership> {
        self.inner.latest.me()
    }

    fn participants(&self) -> &Set<PublicKey> {
        self.inner.latest.participants()
    }

    fn sign<D: Digest>(&self, subject: Subject<'_, D>) -> Option<Attestation<Self>> {
        let get_block = |proposal: &Proposal<D>| {
            let block_id = proposal.payload.as_ref().try_into().unwrap_or_default();
            (block_id, proposal.parent.get())
        };
        let (kind, round, vote) = match subject {
            Subject::Notarize { proposal } => {
                let (block_id, parent_view) = get_block(proposal);
                (
                    VoteKind::Notarize,
                    proposal.round,
                    SignedVote::Notarize {
                        block_id,
                        parent_view,
                    },
                )
            }
            Subject::Nullify { round } => (VoteKind::Nullify, round, SignedVote::Nullify),
            Subject::Finalize { proposal } => {
                let (block_id, parent_view) = get_block(proposal);
                (
                    VoteKind::Finalize,
                    proposal.round,
                    SignedVote::Finalize {
                        block_id,
                        parent_view,
                    },
                )
            }
        };
        let (epoch, view) = (round.epoch().get(), round.view().get());
        if !self.gate.lock().authorize_vote(kind, view) {
            tracing::debug!(epoch, view, ?kind, "gate withheld a vote");
            emit_event(NodeEvent::VoteWithheld);
            return None;
        }
        tracing::debug!(epoch, view, ?kind, "signed a vote");
        emit_event(NodeEvent::VoteSigned { epoch, view, vote });
        self.select_scheme(&subject)
            .sign(subject)
            .map(convert_attestation)
    }

    fn verify_attestation<R: CryptoRng, D: Digest>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestation: &Attestation<Self>,
        strategy: &impl Strategy,
    ) -> bool {
        let attestation = convert_attestation(attestation.clone());
        self.select_scheme(&subject)
            .verify_attestation(rng, subject, &attestation, strategy)
    }

    fn verify_attestations<R: CryptoRng, D: Digest, I>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        attestations: I,
        strategy: &impl Strategy,
    ) -> Verification<Self>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: Send>,
    {
        let attestations = attestations.into_iter().map(convert_attestation);
        let result =
            self.select_scheme(&subject)
                .verify_attestations(rng, subject, attestations, strategy);
        Verification::new(
            result
                .verified
                .into_iter()
                .map(convert_attestation)
                .collect(),
            result.invalid,
        )
    }

    fn optimistic_assemble<'a, R: CryptoRng, D: Digest, I, J>(
        &self,
        rng: &mut R,
        subject: Subject<'_, D>,
        pending: I,
        verified: J,
        strategy: &impl Strategy,
    ) -> Result<Signatures, Verification<Self>>
    where
        I: IntoIterator<Item = Attestation<Self>, IntoIter: ExactSizeIterator + Send>,
        J: IntoIterator<Item = &'a Attestation<Self>, IntoIter: Send>,
    {
        certificate::verify_then_assemble::<Self, R, D, I, J>(
            self, rng, subject, pending, verified, strategy,
        )
    }

    fn assemble<I>(
        &self,
        attestations: NonEmpty<I>,
        strategy: &impl Strategy,
    ) -> Result<Signatures, AssemblyError>
    where
        I: Iterator<Item = Attestation<Self>> + Send,
    {
        let attestations = NonEmpty::try_new(attestations.into_iter().map(convert_attestation));
        self.inner.latest.assemble(
            attestations.expect("mapping keeps an iterator non-empty"),
            strategy,
        )
    }

    fn is_attributable() -> bool {
        ed25519::Scheme::is_attributable()
    }
}
