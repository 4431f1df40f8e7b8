//! Starts a gateway's tasks, and moves it between its followers.

use std::convert::Infallible;
use std::num::NonZeroUsize;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::future::select_all;
use meterchain_api::{Api, ApiConfig, GatewayServices, RemoteHead, SyncPhase};
use meterchain_platform::PeerFilter;
use meterchain_storage::{SignedLineage, TrustAnchor};
use meterchain_types::{
    BlockHeader, BodyCommitments, Hash, Lineage, Name, Rules, SeedProof, Signature, SignedHeader,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, RwLock, watch};
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::bodies::needs_whole_block;
use crate::config::GatewayConfig;
use crate::error::LinkError;
use crate::failover::{Candidate, Failover, Position};
use crate::follower::{connect_follower, find_obstacle};
use crate::shared::{Follower, Session, Shared};
use crate::state::ProvenState;
use crate::state_reads::send_reads;
use crate::submissions::{count_pending_transactions, resubmit_transactions, send_batches};
use crate::upstream::Followers;
use crate::verifier::Verifier;

const SELECTION_INTERVAL: Duration = Duration::from_millis(50);
/// A starting gateway waits this long for all followers, since any of them can know of a recovery.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(1);
/// They wait for followers, not for a processor, and start when they are needed.
const DEFAULT_READ_THREAD_COUNT: usize = 256;

/// What a gateway gets from its machine.
#[derive(Clone)]
pub struct GatewayResources {
    /// The part of the genesis against which it verifies everything.
    pub anchor: TrustAnchor,
    /// The verified recoveries that it already knows.
    pub lineage: Lineage,
    /// Whether the genesis allows publicly derivable keys.
    pub is_devnet: bool,
    /// The partitions of a devnet.
    pub peer_filter: Arc<dyn PeerFilter>,
    /// Returns the time since the machine's start, suspensions included, by which blocks age.
    pub read_boot_time: Arc<dyn Fn() -> Duration + Send + Sync>,
}

/// One gateway on one lineage.
pub struct Gateway {
    shared: Arc<Shared>,
    /// Its API, which is not ready until [`Self::follow_chain`] has verified a block.
    pub api: Api,
}

impl Gateway {
    /// Creates a gateway whose tasks run on the current runtime. `config` must name a follower.
    pub fn new(
        config: &GatewayConfig,
        mut api_config: ApiConfig,
        resources: GatewayResources,
    ) -> Self {
        let followers = config.followers.iter().map(|address| Follower {
            address: address.clone(),
            view: Mutex::default(),
        });
        let shared = Arc::new(Shared {
            runtime: Handle::current(),
            verifier: Verifier::new(&resources.anchor, resources.lineage.clone()),
            bodies: Default::default(),
            lineage_checks: RwLock::new(()),
            followers: followers.collect(),
            active: watch::Sender::new(None),
            operator: Mutex::default(),
            blocks: Mutex::default(),
            block_height: watch::Sender::new(0),
            interests: Mutex::default(),
            head: watch::Sender::new(None),
            submissions: Default::default(),
            reads: Default::default(),
            code: Default::default(),
            permits: Default::default(),
            follower_signal: Notify::new(),
            metrics: Default::default(),
            resources: resources.clone(),
        });
        let core_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        api_config.io_threads.get_or_insert(core_count);
        (api_config.read_threads).get_or_insert(DEFAULT_READ_THREAD_COUNT);
        let (renderer, recorder) = (shared.clone(), shared.clone());
        let services = GatewayServices {
            upstream: Arc::new(Followers(shared.clone())),
            chain_id: resources.anchor.chain_id,
            lineage: resources.lineage,
            read_boot_time: resources.read_boot_time,
            render_metrics: Arc::new(move || renderer.metrics.render_text()),
            record_refusal: Arc::new(move |code| recorder.metrics.record_refusal(code)),
            is_devnet: resources.is_devnet,
        };
        let api = Api::for_gateway(api_config, services, create_empty_head(&resources.anchor));
        Self { shared, api }
    }

    /// Follows the chain, and returns a verified later lineage when it learns of one. Its blocks
    /// can then be abandoned, so the caller must replace it with a new gateway.
    pub async fn follow_chain(&self) -> Arc<SignedLineage> {
        let indexes = 0..self.shared.followers.len();
        let sessions =
            indexes.map(|index| Box::pin(connect_follower(&self.shared, &self.api, index)));
        tokio::select! {
            (lineage, ..) = select_all(sessions) => lineage,
            never = select_followers(&self.shared) => match never {},
            never = count_pending_transactions(&self.shared) => match never {},
            never = send_reads(&self.shared) => match never {},
            never = send_batches(&self.shared) => match never {},
        }
    }
}

/// Returns the API's head before the first block. It is never shown, and has no readable state.
fn create_empty_head(anchor: &TrustAnchor) -> RemoteHead {
    let header = BlockHeader {
        protocol_version: anchor.epoch.protocol_version,
        epoch: 0,
        view: 0,
        parent_view: 0,
        height: 0,
        slot: 0,
        parent_id: anchor.chain_id,
        producer: Name::SYSTEM,
        next_epoch: None,
        seed_proof: SeedProof::ZERO,
        seeds_hash: Hash::ZERO,
        fuel_bucket: 0,
        commitments: BodyCommitments::of_entries(Rules::LATEST, &[]),
        state_root: Hash::ZERO,
        incarnation: Default::default(),
    };
    let header = Arc::new(SignedHeader::new(header, Signature::ZERO));
    RemoteHead {
        state: Arc::new(ProvenState::new(Weak::new(), header.clone(), None)),
        epoch: Arc::new(anchor.epoch.clone()),
        header,
    }
}

/// Returns once each follower has answered or failed, or after [`STARTUP_TIMEOUT`].
pub async fn wait_for_followers(shared: &Shared) {
    let has_answered = |follower: &Follower| {
        let view = follower.view.lock();
        view.status.is_some() || view.error.is_some()
    };
    let wait_for_answers = async {
        while !shared.followers.iter().all(has_answered) {
            sleep(SELECTION_INTERVAL).await;
        }
    };
    let _ = timeout(STARTUP_TIMEOUT, wait_for_answers).await;
}

async fn select_followers(shared: &Arc<Shared>) -> Infallible {
    wait_for_followers(shared).await;
    drop(shared.lineage_checks.write().await);
    let mut failover = Failover::new(shared.followers.len());
    let (mut own_time, mut tick_time) = (Instant::now(), Instant::now());
    loop {
        // A gateway that is short of CPU, or was paused, has not read its sockets meanwhile. That
        // time counts against no follower.
        let step = std::mem::replace(&mut tick_time, Instant::now())
            .elapsed()
            .min(SELECTION_INTERVAL);
        own_time += step;
        let inspect = |follower: &Follower| {
            let view = follower.view.lock();
            view.session
                .iter()
                .for_each(|session| session.add_silence(step));
            let candidate = Candidate {
                is_usable: find_obstacle(shared, &view).is_none(),
                is_current: (view.status.as_ref())
                    .is_some_and(|status| status.phase == SyncPhase::Current),
                height: view.tip.as_ref().map_or(0, |tip| tip.height),
            };
            (candidate, view.session.clone())
        };
        let (candidates, sessions): (Vec<_>, Vec<_>) = shared.followers.iter().map(inspect).unzip();
        let usable_count = candidates
            .iter()
            .filter(|candidate| candidate.is_usable)
            .count();
        shared.metrics.usable_followers.set(usable_count as i64);
        let active = (shared.active.borrow().clone()).filter(|session| session.is_open());
        let position = Position {
            height: shared.blocks.lock().get_height(),
            arrivals: active.map(|session| *session.feed.arrivals.lock()),
        };
        let index = failover.select_follower(&candidates, position, own_time);
        if let Some(session) = index.and_then(|index| sessions[index].clone()) {
            activate_session(shared, session);
        }
        let _ = timeout(SELECTION_INTERVAL, shared.follower_signal.notified()).await;
    }
}

/// Closing the previous session repeats its unanswered requests on `session`.
fn activate_session(shared: &Arc<Shared>, session: Arc<Session>) {
    let tip = (shared.followers[session.follower_index].view.lock().tip).clone();
    let (blocks, mut interests) = (shared.blocks.lock(), shared.interests.lock());
    let header = blocks.last_header.as_ref().or(tip.as_ref());
    interests.select_whole_blocks(header.is_some_and(|header| needs_whole_block(header)));
    let next_height = (blocks.last_header.as_ref()).map_or(0, |header| header.height + 1);
    interests.follow_link(session.feed.clone(), next_height);
    let pending = Vec::from_iter(interests.list_pending_transactions().cloned());
    let follower = &shared.followers[session.follower_index].address;
    info!(
        follower,
        next_height,
        pending_count = pending.len(),
        "following another follower"
    );
    if let Some(previous) = shared.active.send_replace(Some(session.clone())) {
        previous.close(LinkError::closed("another follower has replaced it"));
        shared.metrics.failovers.inc();
    }
    tokio::spawn(resubmit_transactions(shared.clone(), session, pending));
}
