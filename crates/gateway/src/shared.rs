//! The state that the gateway's tasks and the API's threads share.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
pub use meterchain_api::link::CALL_TIMEOUT;
use meterchain_api::link::{FollowerStatus, Reply, Request};
use meterchain_api::{ApiError, ApiResult};
use meterchain_types::SignedHeader;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, RwLock, watch};
use tokio::time::timeout;

use crate::blocks::BlockQueue;
use crate::bodies::BodyVerifier;
use crate::error::LinkError;
use crate::follower::find_obstacle;
use crate::interests::Interests;
use crate::link::Link;
use crate::metrics::Metrics;
use crate::permits::Permits;
use crate::recovery::ProvenOperator;
use crate::state::{CodeCache, ProvenState};
use crate::state_reads::ReadQueue;
use crate::submissions::SubmissionQueue;
use crate::supervisor::GatewayResources;
use crate::verifier::Verifier;

/// For a request that may read a follower's archive or run a contract.
pub const LONG_CALL_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Shared {
    pub resources: GatewayResources,
    pub runtime: Handle,
    pub verifier: Verifier,
    pub bodies: BodyVerifier,
    /// Is read while a recovery is checked that could abandon the gateway's first block.
    pub lineage_checks: RwLock<()>,
    /// In the order of preference.
    pub followers: Vec<Follower>,
    /// The session that sends the blocks and takes the requests. It changes under the locks of
    /// `blocks` and `interests`.
    pub active: watch::Sender<Option<Arc<Session>>>,
    /// The latest keys of the operator that a follower has proven.
    pub operator: Mutex<Option<ProvenOperator>>,
    pub blocks: Mutex<BlockQueue>,
    /// The height of the last of `blocks`.
    pub block_height: watch::Sender<u64>,
    pub interests: Mutex<Interests>,
    /// The state that the API has, once it has one.
    pub head: watch::Sender<Option<Arc<ProvenState>>>,
    pub submissions: SubmissionQueue,
    pub reads: ReadQueue,
    pub code: CodeCache,
    pub permits: Permits,
    /// Tells the supervisor that a follower has come or gone.
    pub follower_signal: Notify,
    pub metrics: Metrics,
}

pub struct Follower {
    pub address: String,
    pub view: Mutex<FollowerView>,
}

/// What the gateway knows of a follower.
#[derive(Default)]
pub struct FollowerView {
    /// Present from a session's first status until its end.
    pub session: Option<Arc<Session>>,
    pub status: Option<FollowerStatus>,
    /// The latest header that this session has proven final.
    pub tip: Option<Arc<SignedHeader>>,
    /// Why the last session ended.
    pub error: Option<String>,
}

/// The connections to one follower, until either fails or the follower is replaced.
pub struct Session {
    pub follower_index: usize,
    /// Blocks, and the requests whose order relative to them matters.
    pub feed: Arc<Link>,
    /// All other requests, whose large replies must not delay a block.
    pub queries: Arc<Link>,
    pub end: watch::Sender<Option<Arc<LinkError>>>,
}

impl Session {
    pub fn close(&self, cause: LinkError) {
        (self.end).send_modify(|end| *end = end.take().or(Some(Arc::new(cause))));
    }

    /// Both connections have heartbeats, and those of `queries` wait behind no block.
    pub fn get_silence(&self) -> Duration {
        let silence = self.feed.arrivals.lock().silence;
        silence.min(self.queries.arrivals.lock().silence)
    }

    pub fn add_silence(&self, duration: Duration) {
        self.feed.arrivals.lock().silence += duration;
        self.queries.arrivals.lock().silence += duration;
    }

    pub fn is_open(&self) -> bool {
        self.end.borrow().is_none()
    }

    /// Returns the output of `request`, if that arrives within `duration`. Invalid data closes the session.
    pub async fn try_request<T>(
        &self,
        duration: Duration,
        request: impl Future<Output = Result<T, LinkError>>,
    ) -> Option<T> {
        match timeout(duration, request).await.ok()? {
            Ok(value) => return Some(value),
            Err(LinkError::Refused(_)) => {}
            Err(error) => self.close(error),
        }
        None
    }

    pub fn call(&self, request: Request) -> impl Future<Output = Result<Reply, LinkError>> + use<> {
        match request {
            Request::Submit(..) | Request::LookUp(_) | Request::GetNextHeight => &self.feed,
            _ => &self.queries,
        }
        .call(request)
    }
}

pub fn lacks_history(error: &ApiError) -> bool {
    matches!(
        &*error.body.code,
        "history_unavailable" | "archive_unavailable"
    )
}

impl Shared {
    /// Returns the sessions of the usable followers other than the active one.
    pub fn list_standbys(&self) -> Vec<Arc<Session>> {
        let sessions = self.followers.iter().filter_map(|follower| {
            let view = follower.view.lock();
            (view.session.clone()).filter(|_| find_obstacle(self, &view).is_none())
        });
        Vec::from_iter(sessions.filter(|session| !self.is_active(session)))
    }

    pub fn is_active(&self, session: &Arc<Session>) -> bool {
        (self.active.borrow().as_ref()).is_some_and(|active| Arc::ptr_eq(active, session))
    }

    /// Returns whether a usable follower, active or not, reports that it reaches the producers.
    pub fn is_connected(&self) -> bool {
        self.followers.iter().any(|follower| {
            let view = follower.view.lock();
            (view.status.as_ref()).is_some_and(|status| status.is_connected)
                && find_obstacle(self, &view).is_none()
        })
    }

    /// Sends `request` to the active follower, and to each successor until `check_reply` accepts a
    /// reply. A follower whose reply it rejects loses its session.
    pub async fn call_follower<T>(
        &self,
        request: Request,
        duration: Duration,
        check_reply: impl Fn(Reply) -> Result<T, LinkError>,
    ) -> ApiResult<T> {
        let attempt = |session: Arc<Session>| {
            session
                .call(request.clone())
                .map(|reply| reply.and_then(&check_reply))
        };
        let call = self.use_active_follower(duration, attempt);
        call.await.map(|(value, _)| value)
    }

    /// Like [`Self::use_active_follower`], but tries the standbys while the result `is_missing`, since
    /// followers can have different parts of the history.
    pub async fn search_followers<T, F: Future<Output = Result<T, LinkError>>>(
        &self,
        attempt: impl Fn(Arc<Session>) -> F,
        is_missing: impl Fn(&T) -> bool,
    ) -> ApiResult<T> {
        let result = self.use_active_follower(LONG_CALL_TIMEOUT, &attempt).await;
        let result = result.map(|(value, _)| value);
        if result.as_ref().map_or_else(lacks_history, &is_missing) {
            for session in self.list_standbys() {
                let value = session.try_request(CALL_TIMEOUT, attempt(session.clone()));
                if let Some(value) = value.await.filter(|value| !is_missing(value)) {
                    return Ok(value);
                }
            }
        }
        result
    }

    /// Makes `attempt` with the active follower, and with each successor until one succeeds or is refused.
    /// Any other failure closes that session. Also returns the number of attempts.
    pub async fn use_active_follower<T, F: Future<Output = Result<T, LinkError>>>(
        &self,
        duration: Duration,
        attempt: impl Fn(Arc<Session>) -> F,
    ) -> ApiResult<(T, usize)> {
        let call = async {
            let (mut active, mut attempt_count) = (self.active.subscribe(), 0);
            loop {
                let session =
                    (active.borrow_and_update().clone()).filter(|session| session.is_open());
                let Some(session) = session else {
                    // `self` owns the sender, so the channel cannot close.
                    let _ = active.changed().await;
                    continue;
                };
                attempt_count += 1;
                match attempt(session.clone()).await {
                    Ok(value) => return Ok((value, attempt_count)),
                    Err(LinkError::Refused(error)) => return Err(error),
                    Err(error) => session.close(error),
                }
            }
        };
        timeout(duration, call).await.unwrap_or_else(|_| {
            let message = format!("no follower has answered within {duration:?}");
            Err(ApiError::upstream_unavailable(message))
        })
    }

    /// Returns the API's state once that has reached `height`.
    pub async fn wait_for_head(&self, height: u64) -> ApiResult<Arc<ProvenState>> {
        let mut head = self.head.subscribe();
        let wait =
            head.wait_for(|head| (head.as_ref()).is_some_and(|head| head.header.height >= height));
        let head = (timeout(CALL_TIMEOUT, wait).await.ok()).and_then(|head| head.ok()?.clone());
        head.ok_or_else(|| {
            ApiError::upstream_unavailable(format!("no follower has applied block {height}"))
        })
    }
}
