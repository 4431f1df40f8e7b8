//! One client's subscription to rows: a cursor in a feed, and the read that it may wait for.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::channel::oneshot;
use meterchain_models::SubscribeRowsRequest;
use tokio::task::AbortHandle;

use super::catch_up::replay_changes;
use super::feed::{Feed, Holding, Member, Position, Step, Update};
use super::query::RowQuery;
use crate::caller::Caller;
use crate::context::Context;
use crate::delivery::Inbox;
use crate::error::{ApiError, ApiResult};
use crate::limits::{Flow, Lease, Resource};
use crate::queries::branch_check::check_incarnation;

pub enum RowMessage {
    Rows(Update),
    Paused(ApiError),
}

pub struct RowSubscription {
    context: Arc<Context>,
    feed: Arc<Feed>,
    member_index: usize,
    /// What precedes the feed's next update.
    backlog: Option<Box<Backlog>>,
    _lease: Lease,
}

type LeasedUpdates = (Vec<Update>, Lease);

struct Backlog {
    /// The rows that the client has, or the oldest that it may get.
    cursor: Position,
    /// Yields `None` if the client needs a snapshot.
    read: Option<oneshot::Receiver<Option<LeasedUpdates>>>,
    task: AbortHandle,
    updates: VecDeque<Update>,
    lease: Option<Lease>,
}

impl RowSubscription {
    /// The first rows of a subscription that does not resume are not older than `min_height`.
    pub fn start(
        caller: &Caller,
        inbox: &Arc<Inbox>,
        request: SubscribeRowsRequest,
        min_height: u64,
    ) -> ApiResult<Self> {
        let head = caller.context.source.get_head();
        head.check_caught_up()?;
        let incarnation = head.get_incarnation();
        // A node that has missed a recovery must not answer.
        check_incarnation(&head, request.incarnation.unwrap_or_default(), 0)?;
        let (height, holding) = match (request.after_height, request.incarnation) {
            (Some(_), None) => {
                return Err(ApiError::malformed("`after_height` needs `incarnation`"));
            }
            (Some(height), Some(seen)) if seen == incarnation => (height, Holding::ResumedRows),
            _ => (min_height, Holding::Nothing),
        };
        let member = Member {
            caller: caller.clone(),
            inbox: inbox.clone(),
            cursor: Position {
                incarnation,
                height,
            },
            holding,
        };
        let (feed, member_index) =
            (caller.context.rows).join_feed(RowQuery::from_request(request)?, member);
        Ok(Self {
            context: caller.context.clone(),
            feed,
            member_index,
            backlog: None,
            _lease: caller.connection.acquire_lease(Resource::Streams, 1),
        })
    }

    /// Returns the height from which the client would resume in `incarnation`, if it has rows.
    pub fn find_height(&self, incarnation: u32) -> Option<u64> {
        let position = self.feed.advance_cursor(self.member_index)?;
        let position = self
            .backlog
            .as_ref()
            .map_or(position, |backlog| backlog.cursor);
        (position.incarnation == incarnation).then_some(position.height)
    }

    /// Returns the next message. After `None`, `inbox` is signalled when there can be another.
    pub fn take_message(
        &mut self,
        caller: &Caller,
        inbox: &Arc<Inbox>,
    ) -> ApiResult<Option<RowMessage>> {
        loop {
            if let Some(backlog) = &mut self.backlog {
                match backlog.read.as_mut().map(oneshot::Receiver::try_recv) {
                    Some(Ok(None)) => return Ok(None),
                    Some(Ok(Some(Some((updates, lease))))) => {
                        (backlog.updates, backlog.lease) = (updates.into(), Some(lease));
                    }
                    Some(_) => {
                        (self.feed).set_cursor(self.member_index, backlog.cursor, Holding::Nothing)
                    }
                    None => {}
                }
                backlog.read = None;
                if let Some(update) = backlog.updates.pop_front() {
                    backlog.cursor = update.position;
                    return Ok(Some(self.accept_update(update)));
                }
                self.backlog = None;
            }
            match self.feed.take_step(self.member_index)? {
                Step::Send(update) => return Ok(Some(RowMessage::Rows(update))),
                Step::ReportPause(error) => return Ok(Some(RowMessage::Paused(error))),
                Step::Wait => return Ok(None),
                Step::Snapshot {
                    is_large: false, ..
                } => {
                    if let Some(update) = self.feed.encode_snapshot() {
                        return Ok(Some(self.accept_update(update)));
                    }
                }
                Step::Snapshot { cursor, .. } => {
                    let read = read_snapshot(caller.clone(), self.feed.clone());
                    self.backlog = Some(Backlog::start(caller, inbox, cursor, read));
                }
                Step::Replay { after, last_height } => {
                    let read =
                        read_changes(caller.clone(), self.feed.query.clone(), after, last_height);
                    self.backlog = Some(Backlog::start(caller, inbox, after, read));
                }
            }
        }
    }

    fn accept_update(&self, update: Update) -> RowMessage {
        if update.is_snapshot {
            (self.feed).set_cursor(self.member_index, update.position, Holding::Rows);
        }
        RowMessage::Rows(update)
    }
}

impl Drop for RowSubscription {
    fn drop(&mut self) {
        self.context
            .rows
            .leave_feed(&self.context, &self.feed, self.member_index);
    }
}

impl Backlog {
    fn start(
        caller: &Caller,
        inbox: &Arc<Inbox>,
        cursor: Position,
        read: impl Future<Output = Option<Vec<Update>>> + Send + 'static,
    ) -> Box<Self> {
        let (sender, receiver) = oneshot::channel();
        let (caller, inbox) = (caller.clone(), inbox.clone());
        let task = tokio::spawn(async move {
            caller
                .context
                .connections
                .wait_for_room(Resource::Bytes)
                .await;
            let output = read.await.map(|updates| {
                let byte_count = updates.iter().map(Update::count_shared_bytes).sum();
                (
                    updates,
                    caller.connection.acquire_lease(Resource::Bytes, byte_count),
                )
            });
            drop(sender.send(output));
            inbox.signal.notify_one();
        });
        Box::new(Self {
            cursor,
            read: Some(receiver),
            task: task.abort_handle(),
            updates: VecDeque::new(),
            lease: None,
        })
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn read_snapshot(caller: Caller, feed: Arc<Feed>) -> Option<Vec<Update>> {
    let read = move |_: &Caller| Ok(feed.encode_snapshot());
    Some(vec![caller.run_subscription_read(None, read).await.ok()??])
}

/// A snapshot is always right, so it replaces a replay that fails or finds the read queue full.
async fn read_changes(
    caller: Caller,
    query: Arc<RowQuery>,
    after: Position,
    last_height: u64,
) -> Option<Vec<Update>> {
    // A gateway has no past states, and its follower can prove only the latest.
    let context = Some(caller.context.clone()).filter(|context| context.gateway.is_none())?;
    let flow = Flow::new(caller.client, "replay", caller.connection.id);
    let read = move || replay_changes(&caller, &query, after, last_height);
    context.reads.run_job(flow, read).await.ok()?
}
