//! Asks the peers how far the epoch has progressed, and applies the gate's rules to the replies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_consensus::Epochable;
use commonware_cryptography::certificate::{Scheme, Verifier};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Recipients};
use commonware_parallel::Sequential;
use meterchain_crypto::get_quorum;
use meterchain_platform::{NodeEvent, emit_event};
use rand::RngExt;
use tokio::sync::{mpsc, watch};

use super::rules::{PollResult, VoteKind, is_poll_complete, may_release_nullify};
use super::state::get_rank;
use crate::control::{Body, ControlSender, PollInput, PollReply};
use crate::scheme::{GatedScheme, ViewCertificate};
use crate::{ChainStatus, RuntimeContext};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// How long a new process waits for further replies once it has a quorum. If more disks are lost
/// than the fault bound allows, the replies beyond the quorum still reveal the newest certificate.
const BOOT_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The retries between two warnings about a poll that cannot end.
const WARNING_RETRY_COUNT: u32 = 200;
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
    /// Polls for the first time in this process. If the chain stands still, every responder may be
    /// rolled back, so the result waits for the survey of the other nodes, unless `is_launch`.
    pub async fn poll_after_start(
        &mut self,
        chain_status: &watch::Receiver<ChainStatus>,
        is_launch: bool,
    ) -> PollResult {
        let mut poll = self.poll_peers(BOOT_GRACE_PERIOD).await;
        let producer_count = self.scheme.participants().len();
        let open_view = poll.certificate_view + 1;
        let is_chain_advancing = |poll: &PollResult| {
            let advanced_views = poll.peer_views.iter().filter(|&&view| view > open_view);
            advanced_views.count() > producer_count - get_quorum(producer_count)
        };
        let mut is_surveyed = false;
        while !(is_surveyed
            || (is_launch && poll.certificate_view == 0)
            || is_chain_advancing(&poll))
        {
            self.context.sleep(2 * RETRY_INTERVAL).await;
            let status = chain_status.borrow().clone();
            // Every quorum has a witness, which waits for its own survey if its disk can be a backup.
            is_surveyed = status.is_surveyed
                || (status.is_briefly_surveyed && self.scheme.gate.lock().is_disk_lost);
            if let Some(certificate) = &status.certificate {
                if certificate.epoch > self.control.epoch {
                    return std::future::pending().await;
                }
                self.scheme
                    .record_finalization(self.control.epoch, certificate);
            }
            poll = self.poll_peers(Duration::ZERO).await;
        }
        poll
    }

    /// Returns a task that passes each higher certificate from outside the mesh to the gate and
    /// the engine. The current one is recorded before this returns.
    pub fn import_certificates(
        &self,
        mut chain_status: watch::Receiver<ChainStatus>,
    ) -> impl Future<Output = ()> + use<E> {
        let (scheme, epoch) = (self.scheme.clone(), self.control.epoch);
        let (sender, local_key) = (self.engine_certificates.clone(), self.local_key.clone());
        let import = move |status: &ChainStatus| {
            if let Some(certificate) = &status.certificate
                && let Some(finalization) = scheme.record_finalization(epoch, certificate)
                && scheme.gate.lock().engine_view > 0
            {
                let _ = sender.try_send((local_key.clone(), finalization.encode().into()));
            }
        };
        import(&chain_status.borrow_and_update());
        async move {
            while chain_status.changed().await.is_ok() {
                import(&chain_status.borrow_and_update());
            }
        }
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
            self.forward_certificates();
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
                emit_event(NodeEvent::NullifyReleased {
                    epoch: self.control.epoch,
                    view,
                });
                gate.lock().limits.released_view = view;
            }
        }
    }

    /// Collects replies until [`is_poll_complete`], and then for up to `grace_period` longer.
    pub async fn poll_peers(&mut self, mut grace_period: Duration) -> PollResult {
        // The nonce rejects replies to an earlier process, which may predate its votes.
        let nonce: u128 = self.context.random();
        let producer_count = self.scheme.participants().len();
        let mut replies = BTreeMap::new();
        let mut lost_peers = BTreeSet::new();
        let mut retry_timer = Box::pin(self.context.sleep(Duration::ZERO));
        let mut retry_count = 0_u32;
        loop {
            let is_disk_lost = self.scheme.gate.lock().is_disk_lost;
            let intact_count = replies.len() + usize::from(!is_disk_lost);
            let lost_count = lost_peers.len() + usize::from(is_disk_lost);
            let has_quorum = is_poll_complete(producer_count, intact_count, lost_count);
            if has_quorum && (intact_count + lost_count == producer_count || grace_period.is_zero())
            {
                return self.summarize_replies(&replies);
            }
            tokio::select! {
                biased;
                () = &mut retry_timer => {
                    retry_count += 1;
                    if retry_count % WARNING_RETRY_COUNT == WARNING_RETRY_COUNT / 2 {
                        warn_about_poll(producer_count, intact_count, lost_count);
                    }
                    let pending = self.scheme.participants().iter().filter(|key| !replies.contains_key(*key));
                    self.control.send(&Recipients::Some(pending.cloned().collect()), Body::PollRequest { nonce });
                    if has_quorum {
                        grace_period = grace_period.saturating_sub(RETRY_INTERVAL);
                    }
                    retry_timer = Box::pin(self.context.sleep(RETRY_INTERVAL));
                }
                Some((key, input)) = self.inputs.recv() => match input {
                    _ if replies.contains_key(&key) => {}
                    // Only the timer asks such a peer again, because it answers a request with its own.
                    PollInput::PeerStarted if lost_peers.contains(&key) => {}
                    PollInput::PeerStarted => self.control.send(&Recipients::One(key), Body::PollRequest { nonce }),
                    PollInput::Reply(reply) => {
                        if reply.nonce == nonce && self.record_certificates(&reply) {
                            lost_peers.remove(&key);
                            replies.insert(key, reply);
                        }
                    }
                    PollInput::DiskLost { nonce: reply_nonce } => {
                        if reply_nonce == nonce {
                            lost_peers.insert(key);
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

    /// Passes the best certificates to the engine.
    pub fn forward_certificates(&self) {
        for certificate in self.scheme.gate.lock().get_certificates() {
            // The queue is full only while the engine has yet to read an earlier poll's result.
            let _ = self
                .engine_certificates
                .try_send((self.local_key.clone(), certificate.encode().into()));
        }
    }

    /// Combines `replies` with the local state.
    fn summarize_replies(&self, replies: &BTreeMap<PublicKey, PollReply>) -> PollResult {
        let gate = self.scheme.gate.lock();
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

fn warn_about_poll(producer_count: usize, intact_count: usize, lost_count: usize) {
    let quorum = get_quorum(producer_count);
    if lost_count == 0 || is_poll_complete(producer_count, intact_count, producer_count) {
        let reply_count = intact_count + lost_count;
        tracing::warn!(
            reply_count,
            quorum,
            "not voting: too few producers are reachable"
        );
    } else {
        tracing::error!(
            intact_count,
            required_intact_count = producer_count - quorum + 1,
            lost_count,
            "not voting: too few reachable producers have an intact disk. Start the others. \
             For a new chain run `meterchain chain create`; if the disks are gone for good, see \
             `meterchain chain resume --help`"
        );
    }
}
