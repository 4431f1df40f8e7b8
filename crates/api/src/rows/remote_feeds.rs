//! A gateway's row feeds. Its follower names the queries that each block changes, and proves their
//! new rows. What it does not send is requested on the read threads, at the expense of a feed's owner.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use ahash::HashMap;
use meterchain_state::{ChangeSet, PartialState, StateReader};
use meterchain_types::{LocalFault, SignedHeader};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::catch_up::wake_members;
use super::feed::{Feed, Position};
use super::query::{Selection, TableLayout};
use crate::caller::{Caller, OVERLOAD_RETRY_DELAY};
use crate::context::Context;
use crate::delivery::Wakeups;
use crate::error::ApiResult;
use crate::limits::Resource;
use crate::link::{ProvenRows, RowNotice};

/// A full queue delays the link's receipts. New subscriptions can cause a batch every millisecond.
const QUEUE_LENGTH: usize = 1_024;
/// A feed that is further behind reads its rows again, so that it holds few proofs.
const MAX_BACKLOG_LENGTH: usize = 16;

/// Why a gateway does not take a follower's rows.
#[derive(Clone, Copy, Debug)]
pub enum RowsRefusal {
    /// It does not have their block, or not the state after it.
    UnknownBlock,
    /// Their proof does not match that header.
    WrongProof,
}

/// The part of a block's state that a follower has proven.
struct ProvenState {
    header: Arc<SignedHeader>,
    /// The follower has reported every change up to this height earlier, or else it is 0.
    parent_height: u64,
    state: PartialState,
}

struct Batch {
    block: Arc<ProvenState>,
    notices: Vec<(u64, RowNotice)>,
    is_last: bool,
}

pub struct RemoteFeeds {
    by_number: Mutex<HashMap<u64, Arc<RemoteFeed>>>,
    sender: mpsc::Sender<Batch>,
    receiver: tokio::sync::Mutex<mpsc::Receiver<Batch>>,
}

struct RemoteFeed {
    feed: Arc<Feed>,
    /// `None` until it has rows or is paused.
    selection: Mutex<Option<Arc<Selection>>>,
    /// Present while a read thread has the feed: the notices that have arrived since.
    backlog: Mutex<Option<Backlog>>,
}

/// `None` stands for notices that were dropped.
type Backlog = VecDeque<Option<(Arc<ProvenState>, RowNotice)>>;

impl Default for RemoteFeeds {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        Self {
            by_number: Mutex::default(),
            sender,
            receiver: receiver.into(),
        }
    }
}

impl RemoteFeeds {
    pub(super) fn insert_feed(&self, feed: Arc<Feed>) {
        let (selection, backlog) = Default::default();
        (self.by_number.lock()).insert(
            feed.number,
            Arc::new(RemoteFeed {
                feed,
                selection,
                backlog,
            }),
        );
    }

    pub(super) fn remove_feed(&self, feed: &Feed) {
        let _feed = self.by_number.lock().remove(&feed.number);
    }

    /// Applies `batch`. The feeds that it has changed are woken later.
    fn apply_batch(&self, context: &Context, batch: Batch, wakeups: &mut Wakeups) {
        let (progress, height) = (&context.rows.progress, batch.block.header.height);
        for (number, notice) in batch.notices {
            let Some(remote) = self.by_number.lock().get(&number).cloned() else {
                continue;
            };
            if let Some(backlog) = &mut *remote.backlog.lock() {
                if backlog.len() >= MAX_BACKLOG_LENGTH {
                    *backlog = [None].into();
                } else {
                    backlog.push_back(Some((batch.block.clone(), notice)));
                }
                continue;
            }
            // A new follower can be behind the previous one, and starts a new query at its own height.
            // A current feed counts as complete up to `progress`, so it must not start below that.
            if remote.feed.get_position().height < height && height < progress.get_height() {
                start_reload(remote);
                continue;
            }
            match remote.apply_notice(context, &batch.block, notice) {
                Ok(has_changed) => {
                    remote.feed.set_current(true);
                    if has_changed {
                        remote.feed.queue_wakeups(wakeups);
                    }
                }
                Err(_) => start_reload(remote),
            }
        }
        if batch.is_last && height > progress.get_height() {
            progress.set_height(height, wakeups);
        }
    }
}

/// Verifies `rows`, and queues them for the feeds.
pub async fn accept_rows(context: &Context, rows: ProvenRows) -> Result<(), RowsRefusal> {
    let is_applied = rows.height <= context.source.get_head().chain_state.header.height;
    let block = (context.source.get_cached_block(rows.height)).filter(|_| is_applied);
    let header = block.ok_or(RowsRefusal::UnknownBlock)?.block.header.clone();
    let state = (rows.proof.verify(&header.state_root)).ok_or(RowsRefusal::WrongProof)?;
    let batch = Batch {
        block: Arc::new(ProvenState {
            header,
            parent_height: rows.parent_height,
            state,
        }),
        notices: rows.notices,
        is_last: rows.is_last,
    };
    // `context` owns the receiver.
    let _ = context.rows.remote_feeds.sender.send(batch).await;
    Ok(())
}

/// Keeps a gateway's feeds current. It never returns.
pub(super) async fn update_remote_feeds(context: Arc<Context>) {
    let mut batches = context.rows.remote_feeds.receiver.lock().await;
    let mut wakeups = Wakeups::default();
    loop {
        // Each job waits twice for an I/O thread, so it takes all that has arrived meanwhile.
        let mut arrived = Vec::new();
        batches.recv_many(&mut arrived, QUEUE_LENGTH).await;
        let context = context.clone();
        let job = spawn_blocking(move || {
            for batch in arrived {
                let is_last = batch.is_last;
                (context.rows.remote_feeds).apply_batch(&context, batch, &mut wakeups);
                if is_last {
                    context.queue_wakeups(std::mem::take(&mut wakeups));
                }
            }
            wakeups
        });
        wakeups = job.await.expect("the update of the row feeds has panicked");
    }
}

/// Reads the rows of `remote` at the gateway's head, and then applies the notices that follow it.
fn start_reload(remote: Arc<RemoteFeed>) {
    *remote.backlog.lock() = Some(Backlog::new());
    remote.feed.set_current(false);
    tokio::spawn(async move {
        while let Some(owner) = remote.feed.get_owner() {
            (owner.context.connections.wait_for_room(Resource::Bytes)).await;
            let job_remote = remote.clone();
            let job = move |owner: &Caller| job_remote.reload_rows(&owner.context);
            let is_done = match owner.run_subscription_read(None, job).await {
                Ok(is_done) => is_done,
                Err(error) if error.body.retryable => {
                    sleep(OVERLOAD_RETRY_DELAY).await;
                    continue;
                }
                Err(error) => {
                    remote.feed.fail(error);
                    true
                }
            };
            wake_members(&owner.context, &remote.feed);
            if is_done {
                return;
            }
        }
    });
}

impl RemoteFeed {
    /// Returns whether it has caught up, and takes notices directly again.
    fn reload_rows(&self, context: &Context) -> ApiResult<bool> {
        let head = context.source.get_head().chain_state.clone();
        self.read_rows(context, &head.header, 0, &head.state)?;
        loop {
            let mut backlog = self.backlog.lock();
            let Some(entry) = backlog.as_mut().and_then(Backlog::pop_front) else {
                self.feed.set_current(true);
                *backlog = None;
                return Ok(true);
            };
            drop(backlog);
            if entry
                .is_none_or(|(block, notice)| self.apply_notice(context, &block, notice).is_err())
            {
                return Ok(false);
            }
        }
    }

    /// Returns whether the members have something new. It fails if the proof lacks a read.
    fn apply_notice(
        &self,
        context: &Context,
        block: &ProvenState,
        notice: RowNotice,
    ) -> ApiResult<bool> {
        let ProvenState {
            header,
            parent_height,
            state,
        } = block;
        let selection =
            (self.selection.lock().clone()).filter(|selection| selection.layout.is_complete);
        let (RowNotice::Keys(keys), Some(selection)) = (notice, selection) else {
            return self.read_rows(context, header, *parent_height, state);
        };
        let Some(has_gap) = self.find_gap(header.height, *parent_height) else {
            return Ok(false);
        };
        let keys = keys
            .into_iter()
            .filter(|key| key.starts_with(&selection.prefix));
        let writes = keys.map(|key| state.get(&key).map(|value| (key, value)));
        let writes: BTreeMap<_, _> = writes.collect::<Result<_, LocalFault>>()?;
        let changes = ChangeSet::from_writes(
            writes
                .iter()
                .map(|(key, value)| (&key[..], value.as_deref())),
        )?;
        let run = (&changes, changes.get_indexes());
        let delta = (self.feed.read_window()).compute_delta(&selection, [run], || Ok(state))?;
        self.feed
            .publish_changes(header.height, &selection, delta, has_gap)
    }

    /// Replaces the rows with those in `state`, the state after `header`.
    fn read_rows(
        &self,
        context: &Context,
        header: &SignedHeader,
        parent_height: u64,
        state: &impl StateReader,
    ) -> ApiResult<bool> {
        let Some(has_gap) = self.find_gap(header.height, parent_height) else {
            return Ok(false);
        };
        let (query, head) = (&self.feed.query, context.source.get_head());
        let abi = (context.source.abis).load_active_abi(
            &head.chain_state.state,
            query.contract,
            header.slot,
        )?;
        let layout = TableLayout::read(abi, state, query.contract, &query.table)?;
        let previous =
            (self.selection.lock().clone()).filter(|selection| selection.layout == layout);
        if let Some(selection) = previous.filter(|_| layout.is_complete && !has_gap) {
            let window = self.feed.scan_window(&selection, state)?;
            let delta = self.feed.read_window().compute_difference(window);
            return self
                .feed
                .publish_changes(header.height, &selection, delta, false);
        }
        let selection = Selection::new(query, layout)?;
        let position = Position {
            incarnation: head.get_incarnation(),
            height: header.height,
        };
        self.feed.load_rows(position, &selection, state)?;
        *self.selection.lock() = Some(selection.into());
        Ok(true)
    }

    /// Returns whether a block between the feed's position and `height` can have changed its rows, or
    /// `None` if it has the rows at `height` already.
    fn find_gap(&self, height: u64, parent_height: u64) -> Option<bool> {
        let own_height = self.feed.get_position().height;
        (own_height < height).then(|| own_height.max(parent_height) + 1 < height)
    }
}
