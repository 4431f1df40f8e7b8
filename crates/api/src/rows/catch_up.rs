//! The work that one query pays for on the read threads: its first rows, the blocks that it is
//! behind, and those that a client has missed between two subscriptions.

use std::sync::Arc;

use meterchain_state::PastState;
use meterchain_types::state_key;
use tokio::time::sleep;

use super::feed::{Feed, Position, Update, compute_max_backlog_bytes};
use super::query::{RowQuery, Selection};
use super::updater::BlockState;
use super::window::{Delta, Window, find_run};
use crate::caller::{Caller, OVERLOAD_RETRY_DELAY};
use crate::context::Context;
use crate::delivery::Wakeups;
use crate::error::{ApiError, ApiResult};
use crate::limits::Resource;

/// Beyond this many blocks, a feed or a resumed client gets a snapshot. It is about two minutes, well
/// above the interval at which an idle client learns its position.
pub const MAX_LAG_BLOCK_COUNT: u64 = 256;

/// How the rows that a feed has were selected.
#[derive(Clone)]
pub struct LoadedRows {
    pub selection: Arc<Selection>,
    pub generation: u64,
}

/// Brings `feed`, which the updater does not hold, to the latest block, and hands it over.
pub fn start_catch_up(feed: Arc<Feed>, mut loaded: Option<LoadedRows>) {
    feed.set_current(false);
    tokio::spawn(async move {
        while let Some(owner) = feed.get_owner() {
            let context = &owner.context;
            // An older block can lack a table that the client has seen deployed.
            (context
                .rows
                .updater
                .wait_for_head(context.source.get_head()))
            .await;
            context.connections.wait_for_room(Resource::Bytes).await;
            let job_feed = feed.clone();
            let job = move |owner: &Caller| advance_feed(&owner.context, &job_feed, loaded.clone());
            loaded = match owner.run_subscription_read(None, job).await {
                Ok(loaded) => loaded,
                Err(error) if error.body.retryable && owner.connection.is_closing() => {
                    // Another member becomes the owner.
                    sleep(OVERLOAD_RETRY_DELAY).await;
                    loaded = None;
                    continue;
                }
                Err(error) => {
                    feed.fail(error);
                    None
                }
            };
            wake_members(context, &feed);
            if loaded.is_none() {
                return;
            }
        }
    });
}

pub fn wake_members(context: &Context, feed: &Feed) {
    let mut wakeups = Wakeups::default();
    feed.queue_wakeups(&mut wakeups);
    context.queue_wakeups(wakeups);
}

/// Returns `None` once the updater has the feed.
fn advance_feed(
    context: &Context,
    feed: &Arc<Feed>,
    loaded: Option<LoadedRows>,
) -> ApiResult<Option<LoadedRows>> {
    let (query, updater) = (&feed.query, &context.rows.updater);
    let block = (updater.block.borrow().clone()).expect("the catch-up waits for the first block");
    let layout = block.read_layout(context, query.contract, &query.table)?;
    let (start, end) = (feed.get_position(), block.position);
    let mut selection = loaded
        .filter(|loaded| {
            (loaded.generation, &loaded.selection.layout) == (block.generation, &layout)
        })
        .filter(|_| layout.is_complete && is_near(start, end))
        .map(|loaded| loaded.selection);
    for height in start.height + 1..=end.height {
        let Some(current) = &selection else { break };
        let state = (height == end.height).then_some(&block.state);
        let delta =
            compute_block_delta(context, query, current, &feed.read_window(), height, state)?;
        match delta {
            Some(delta) => drop(feed.publish_changes(height, current, delta, false)?),
            None => selection = None,
        }
    }
    let selection = match selection {
        Some(selection) => selection,
        None => {
            let selection = Selection::new(query, layout)?;
            feed.load_rows(end, &selection, &block.state)?;
            selection.into()
        }
    };
    let generation = block.generation;
    Ok(
        (!updater.attach_feed(feed, &selection, &block)).then_some(LoadedRows {
            selection,
            generation,
        }),
    )
}

/// Returns the changes of `query` from `after` to `last_height`, or `None` if the client should get a
/// snapshot instead.
pub fn replay_changes(
    Caller {
        context,
        connection,
        ..
    }: &Caller,
    query: &RowQuery,
    after: Position,
    last_height: u64,
) -> ApiResult<Option<Vec<Update>>> {
    let head = context.source.get_head();
    let end = Position {
        incarnation: head.get_incarnation(),
        height: last_height,
    };
    if !is_near(after, end)
        || !(context.get_node_services()?.state_store).can_cache_heights(after.height..=last_height)
    {
        return Ok(None);
    }
    let read_block = |height| BlockState::read(context, &head, height);
    let Some((first, last)) = read_block(after.height)?.zip(read_block(last_height)?) else {
        return Ok(None);
    };
    let layout = last.read_layout(context, query.contract, &query.table)?;
    if !layout.is_complete || first.read_layout(context, query.contract, &query.table)? != layout {
        return Ok(None);
    }
    let selection = Selection::new(query, layout)?;
    let mut window = Window::read(&selection, &first.state, connection)?;
    let (mut updates, mut byte_count) = (Vec::new(), 0);
    for height in after.height + 1..=last_height {
        let Some(delta) = compute_block_delta(context, query, &selection, &window, height, None)?
        else {
            return Ok(None);
        };
        if delta.is_empty() {
            continue;
        }
        if byte_count > compute_max_backlog_bytes(window.get_byte_count()) {
            return Ok(None);
        }
        let update = Update::from_delta(Position { height, ..after }, &selection, &delta);
        byte_count += updates.push_mut(update).count_bytes();
        window.apply_delta(delta)?;
    }
    Ok(Some(updates))
}

fn is_near(start: Position, end: Position) -> bool {
    start.incarnation == end.incarnation
        && (start.height..=start.height.saturating_add(MAX_LAG_BLOCK_COUNT)).contains(&end.height)
}

/// Returns what the block `height` changes in `window`, or `None` if that is not known. `state` is
/// the one after the block, if the caller has it.
fn compute_block_delta(
    context: &Context,
    query: &RowQuery,
    selection: &Selection,
    window: &Window,
    height: u64,
    state: Option<&PastState>,
) -> ApiResult<Option<Delta>> {
    let state_store = &context.get_node_services()?.state_store;
    let Some(change_sets) = state_store.read_changes_at(height)? else {
        return Ok(None);
    };
    let find_runs = |prefix| {
        change_sets
            .iter()
            .map(move |changes| find_run(changes, prefix))
    };
    // An index can be incomplete between two heights at which it is complete.
    let progress_key = (selection.layout.get_index())
        .map(|index| state_key::row(&query.contract, &index.encode_progress_key()));
    if (progress_key.as_deref())
        .is_some_and(|key| find_runs(key).any(|(_, indexes)| !indexes.is_empty()))
    {
        let block = BlockState::read(context, &context.source.get_head(), height)?;
        let layout = block.and_then(|block| {
            block
                .read_layout(context, query.contract, &query.table)
                .ok()
        });
        if layout.as_ref() != Some(&selection.layout) {
            return Ok(None);
        }
    }
    let get_state = || match state {
        Some(state) => Ok(Box::new(state.clone())),
        None => (state_store.read_state_at(height)?.map(Box::new)).ok_or_else(|| {
            ApiError::overloaded(format!("the state at height {height} was dropped"))
        }),
    };
    (window.compute_delta(selection, find_runs(&selection.prefix), get_state)).map(Some)
}
