//! Asks the peers how far the epoch has progressed, and applies the gate's rules to the replies.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::Epochable;
use commonware_cryptography::certificate::{Scheme, Verifier};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Recipients};
use commonware_parallel::Sequential;
use meterchain_crypto::get_quorum;
use rand::RngExt;
use tokio::sync::mpsc;

use super::journal::store_observed_view;
use super::rules::{PollResult, VoteKind, VoteLimits, may_release_nullify};
use super::state::get_rank;
use crate::control::{Body, ControlSender, PollInput, PollReply};
use crate::scheme::{GatedScheme, ViewCertificate};
use crate::{ConsensusError, RuntimeContext};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a new process waits for further replies once it has a quorum. If more disks are lost
/// than the fault bound allows, the replies beyond the quorum still reveal the newest certificate.
pub(crate) const BOOT_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The time in one view after which a withheld nullify vote may be released.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The time in one view after which the unproven claims of up to `f` peers are ignored.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct Poller<E> {
    pub context: E,
    pub scheme: GatedScheme,
    pub control: ControlSender,
    pub inputs: mpsc::Receiver<(PublicKey, PollInput)>,
    /// Feeds the engine's certificate channel.
    pub engine_certificates: mpsc::Sender<Message<PublicKey>>,
    pub local_key: PublicKey,
}

impl<E: RuntimeContext> Poller<E> {
    /// Polls the peers and sets the gate's limits. Returns the highest view with a certificate.
    pub async fn open_gate(&mut self, grace_period: Duration) -> Result<u64, ConsensusError> {
        let epoch = self.control.epoch;
        let poll = self.poll_peers(grace_period).await;
        let mut limits = VoteLimits::from_poll(&poll);
        // Every producer observes the first views of an epoch, so none has voted to finalize them.
        // Without this, one false claim would stall each new epoch until the release.
        if limits.withhold_nullify_through
            <= VoteLimits::from_poll(&PollResult::default()).observe_through
        {
            limits.withhold_nullify_through = 0;
        }
        limits.observe_through =
            store_observed_view(&self.context, epoch, limits.observe_through).await?;
        tracing::info!(epoch, limits.observe_through, "rejoin gate opened");
        self.scheme.gate.lock().limits = limits;
        Ok(poll.certificate_view)
    }

    /// Releases the nullify vote of a stalled view. Returns once no such vote is withheld.
    pub async fn resolve_stalls(mut self) {
        let gate = self.scheme.gate.clone();
        let producer_count = self.scheme.participants().len();
        let check_interval = STALL_TIMEOUT / 4;
        let (mut view, mut stall_duration) = (0, Duration::ZERO);
        while view <= gate.lock().limits.withhold_nullify_through {
            self.context.sleep(check_interval).await;
            let previous_view = std::mem::replace(&mut view, gate.lock().engine_view);
            stall_duration = if view == previous_view {
                stall_duration + check_interval
            } else {
                Duration::ZERO
            };
            if stall_duration < STALL_TIMEOUT
                || gate.lock().limits.permits_vote(VoteKind::Nullify, view)
            {
                continue;
            }
            let poll = self.poll_peers(RETRY_INTERVAL).await;
            let ignored_peer_count = if stall_duration < CLAIM_TIMEOUT {
                0
            } else {
                producer_count - get_quorum(producer_count)
            };
            if may_release_nullify(view, &poll, ignored_peer_count) {
                tracing::info!(
                    epoch = self.control.epoch,
                    view,
                    "gate released a nullify vote"
                );
                gate.lock().limits.released_view = view;
            }
        }
    }

    /// Collects replies from all peers, or from `quorum - 1` and then for `grace_period` longer.
    async fn poll_peers(&mut self, mut grace_period: Duration) -> PollResult {
        // The nonce rejects replies to an earlier process, which may predate its votes.
        let nonce: u128 = self.context.random();
        let producer_count = self.scheme.participants().len();
        let mut replies = BTreeMap::new();
        let mut retry_timer = Box::pin(self.context.sleep(Duration::ZERO));
        loop {
            let has_quorum = replies.len() + 1 >= get_quorum(producer_count);
            if replies.len() + 1 == producer_count || (has_quorum && grace_period.is_zero()) {
                return self.summarize_replies(&replies);
            }
            tokio::select! {
                biased;
                () = &mut retry_timer => {
                    let pending = self.scheme.participants().iter().filter(|key| !replies.contains_key(*key));
                    self.control.send(&Recipients::Some(pending.cloned().collect()), Body::PollRequest { nonce });
                    if has_quorum {
                        grace_period = grace_period.saturating_sub(RETRY_INTERVAL);
                    }
                    retry_timer = Box::pin(self.context.sleep(RETRY_INTERVAL));
                }
                Some((key, input)) = self.inputs.recv() => match input {
                    _ if replies.contains_key(&key) => {}
                    PollInput::PeerStarted => self.control.send(&Recipients::One(key), Body::PollRequest { nonce }),
                    PollInput::Reply(reply) => {
                        if reply.nonce == nonce && self.record_certificates(&reply) {
                            replies.insert(key, reply);
                        }
                    }
                },
            }
        }
    }

    /// Verifies and records the new certificates of `reply`. Returns false if one is invalid.
    fn record_certificates(&mut self, reply: &PollReply) -> bool {
        let codec_config = self.scheme.certificate_codec_config();
        reply.certificates.iter().take(2).all(|bytes| {
            let Ok(certificate) =
                ViewCertificate::decode_cfg(Bytes::copy_from_slice(bytes), &codec_config)
            else {
                return false;
            };
            if !self.scheme.gate.lock().is_new(&certificate) {
                return true;
            }
            let is_valid = certificate.epoch().get() == self.control.epoch
                && certificate.verify(&mut self.context, &self.scheme, &Sequential);
            if is_valid {
                self.scheme.gate.lock().record_certificate(certificate);
            }
            is_valid
        })
    }

    /// Combines `replies` with the local state, and passes the best certificates to the engine.
    fn summarize_replies(&self, replies: &BTreeMap<PublicKey, PollReply>) -> PollResult {
        let gate = self.scheme.gate.lock();
        for certificate in gate.get_certificates() {
            // The queue is full only while the engine has yet to read an earlier poll's result.
            let _ = self
                .engine_certificates
                .try_send((self.local_key.clone(), certificate.encode().into()));
        }
        let (certificate_view, has_ended) = gate
            .highest_certificate
            .as_ref()
            .map_or((0, true), get_rank);
        PollResult {
            certificate_view,
            is_only_notarized: !has_ended,
            notarize_view: replies
                .values()
                .map(|reply| reply.notarize_view)
                .fold(gate.notarize_view, u64::max),
            peer_views: replies.values().map(|reply| reply.current_view).collect(),
        }
    }
}
