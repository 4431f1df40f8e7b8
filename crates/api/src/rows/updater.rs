//! Applies each final block's writes to the feeds that they concern.
//!
//! It works only on feeds that are cheap to update. Any other is detached, and catches up on the read
//! threads at its owner's expense, so no query delays the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ahash::HashMap;
use bytes::Bytes;
use meterchain_state::{ChangeSet, PastState};
use meterchain_types::Name;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::catch_up::{LoadedRows, MAX_LAG_BLOCK_COUNT, start_catch_up};
use super::feed::{Feed, Position};
use super::prefix_join::join_prefixes;
use super::query::{Selection, TableLayout};
use super::window::WriteRun;
use crate::context::Context;
use crate::delivery::Wakeups;
use crate::error::ApiResult;
use crate::queries::final_head::FinalHead;

/// A feed is detached if a block has more writes for it than this,
const MAX_INLINE_WRITE_COUNT: usize = 1_024;
/// or if a snapshot, which its update must wait for, can take long,
const MAX_INLINE_WINDOW_BYTES: usize = 256 << 10;
/// or if the cheaper feeds have taken this long.
const MAX_INLINE_TIME: Duration = Duration::from_millis(100);

/// A final block and the state after it.
pub struct BlockState {
    pub position: Position,
    /// That of the head on whose branch it is.
    pub generation: u64,
    slot: u64,
    pub state: PastState,
}

impl BlockState {
    /// Returns `None` if the node no longer has the state at `height`.
    pub fn read(context: &Context, head: &FinalHead, height: u64) -> ApiResult<Option<Self>> {
        let slot = match context.source.find_block_reference(head, height) {
            Some(block) => Some(block.slot),
            None => context
                .source
                .read_header(height)?
                .map(|header| header.slot),
        };
        let state = context
            .get_node_services()?
            .state_store
            .read_state_at(height)?;
        Ok(slot.zip(state).map(|(slot, state)| Self {
            position: Position {
                incarnation: head.get_incarnation(),
                height,
            },
            generation: head.generation,
            slot,
            state,
        }))
    }

    pub fn read_layout(
        &self,
        context: &Context,
        contract: Name,
        table: &str,
    ) -> ApiResult<TableLayout> {
        let head = context.source.get_head();
        let abi =
            (context.source.abis).load_active_abi(&head.chain_state.state, contract, self.slot)?;
        TableLayout::read(abi, &self.state, contract, table)
    }
}

#[derive(Default)]
pub struct Updater {
    /// The latest block whose writes have been matched. It changes only under the lock of `index`.
    pub block: watch::Sender<Option<Arc<BlockState>>>,
    index: Mutex<FeedIndex>,
    /// The feeds to remove from `index`, for whose lock an I/O thread must not wait.
    closed_feeds: Mutex<Vec<Arc<Feed>>>,
}

/// The feeds that are current.
#[derive(Default)]
struct FeedIndex {
    tables: HashMap<(Name, String), WatchedTable>,
    /// By the number of the feed.
    selections: HashMap<u64, Arc<Selection>>,
}

struct WatchedTable {
    layout: TableLayout,
    feeds: BTreeMap<Bytes, SmallVec<[SelectedFeed; 1]>>,
}

type SelectedFeed = (Arc<Feed>, Arc<Selection>);
type WriteRuns<'a> = SmallVec<[WriteRun<'a>; 1]>;

impl Updater {
    /// Makes `feed`, which has the rows at `block`, current. Returns false if a later block has arrived.
    pub fn attach_feed(
        &self,
        feed: &Arc<Feed>,
        selection: &Arc<Selection>,
        block: &Arc<BlockState>,
    ) -> bool {
        let mut index = self.index.lock();
        self.remove_closed_feeds(&mut index);
        let is_latest =
            (self.block.borrow().as_ref()).is_some_and(|latest| Arc::ptr_eq(latest, block));
        // A feed that loses its last member after this check is among `closed_feeds` later.
        if is_latest && feed.count_members() > 0 {
            index.insert_feed(feed, selection);
            feed.set_current(true);
        }
        is_latest
    }

    /// Returns once the latest block is that of `head`, or a later one.
    pub async fn wait_for_head(&self, head: Arc<FinalHead>) {
        let position = Position {
            incarnation: head.get_incarnation(),
            height: head.chain_state.header.height,
        };
        let expected = (head.generation, position);
        drop(head);
        let has_reached = |block: &Arc<BlockState>| (block.generation, block.position) >= expected;
        let _ = (self.block.subscribe())
            .wait_for(|block| block.as_ref().is_some_and(has_reached))
            .await;
    }

    pub fn close_feed(&self, feed: Arc<Feed>) {
        self.closed_feeds.lock().push(feed);
    }

    fn remove_closed_feeds(&self, index: &mut FeedIndex) {
        let feeds = std::mem::take(&mut *self.closed_feeds.lock());
        feeds.iter().for_each(|feed| index.remove_feed(feed));
    }

    /// Returns the height of the latest block, if `head` is on its branch.
    fn find_height_on_branch(&self, head: &FinalHead) -> Option<u64> {
        let block = self.block.borrow().clone()?;
        ((block.generation, block.position.incarnation)
            == (head.generation, head.get_incarnation()))
            .then_some(block.position.height)
    }

    /// Applies the next block, or else skips to `head`. Returns false if its state is unavailable.
    fn advance(&self, context: &Context, head: &FinalHead, wakeups: &mut Wakeups) -> bool {
        let head_height = head.chain_state.header.height;
        let read_block = |height| BlockState::read(context, head, height).ok().flatten();
        let next_block = (self.find_height_on_branch(head))
            .filter(|height| {
                head_height - height <= MAX_LAG_BLOCK_COUNT && context.rows.count_feeds() > 0
            })
            .and_then(|height| {
                let changes = context
                    .get_node_services()
                    .ok()?
                    .state_store
                    .read_changes_at(height + 1);
                Some((read_block(height + 1)?, Some(changes.ok()??)))
            });
        let Some((block, changes)) = next_block.or_else(|| Some((read_block(head_height)?, None)))
        else {
            return false;
        };
        let (height, block) = (block.position.height, Arc::new(block));

        let mut index = self.index.lock();
        self.remove_closed_feeds(&mut index);
        let previous_block = self.block.send_replace(Some(block.clone()));
        let generation = previous_block.as_ref().map_or(0, |block| block.generation);
        let changed_tables = index.tables.extract_if(|(contract, name), table| {
            changes.is_none()
                || !(block.read_layout(context, *contract, name))
                    .is_ok_and(|layout| layout == table.layout)
        });
        let changed_tables = Vec::from_iter(changed_tables.map(|(_, table)| table));
        for (feed, selection) in
            (changed_tables.into_iter()).flat_map(|table| table.feeds.into_values().flatten())
        {
            index.selections.remove(&feed.number);
            start_catch_up(
                feed,
                Some(LoadedRows {
                    selection,
                    generation,
                }),
            );
        }
        let Some(changes) = &changes else {
            // The height can go back, so it must change before a feed of the new branch is attached.
            context.rows.progress.set_height(height, wakeups);
            return true;
        };
        let matches = index.match_writes(changes);
        drop(index);
        self.update_matched_feeds(&block, matches, wakeups);
        context.rows.progress.set_height(height, wakeups);
        true
    }

    fn update_matched_feeds(
        &self,
        block: &BlockState,
        matches: Vec<(SelectedFeed, WriteRuns<'_>)>,
        wakeups: &mut Wakeups,
    ) {
        let deadline = Instant::now() + MAX_INLINE_TIME;
        for ((feed, selection), mut runs) in matches {
            let window = feed.read_window();
            for run in &mut runs {
                *run = window.narrow_run(&selection, run.clone());
            }
            let write_count = count_writes(&runs);
            if write_count == 0 {
                continue;
            }
            if write_count > MAX_INLINE_WRITE_COUNT
                || window.get_byte_count() > MAX_INLINE_WINDOW_BYTES
                || Instant::now() > deadline
            {
                drop(window);
                self.index.lock().remove_feed(&feed);
                start_catch_up(
                    feed,
                    Some(LoadedRows {
                        selection,
                        generation: block.generation,
                    }),
                );
                continue;
            }
            let delta = window.compute_delta(&selection, runs, || Ok(&block.state));
            drop(window);
            match delta.and_then(|delta| {
                feed.publish_changes(block.position.height, &selection, delta, false)
            }) {
                Ok(false) => continue,
                Ok(true) => {}
                Err(error) => {
                    feed.fail(error);
                    self.index.lock().remove_feed(&feed);
                }
            }
            feed.queue_wakeups(wakeups);
        }
    }
}

impl FeedIndex {
    fn insert_feed(&mut self, feed: &Arc<Feed>, selection: &Arc<Selection>) {
        let table = self
            .tables
            .entry((feed.query.contract, feed.query.table.clone()));
        let table = table.or_insert_with(|| WatchedTable {
            layout: selection.layout.clone(),
            feeds: BTreeMap::new(),
        });
        (table.feeds.entry(selection.prefix.clone()).or_default())
            .push((feed.clone(), selection.clone()));
        self.selections.insert(feed.number, selection.clone());
    }

    fn remove_feed(&mut self, feed: &Arc<Feed>) {
        let table_key = (feed.query.contract, feed.query.table.clone());
        if let Some(selection) = self.selections.remove(&feed.number)
            && let Some(table) = self.tables.get_mut(&table_key)
            && let Some(feeds) = table.feeds.get_mut(&selection.prefix)
        {
            feeds.retain(|(other, _)| !Arc::ptr_eq(other, feed));
            if feeds.is_empty() {
                table.feeds.remove(&selection.prefix);
            }
            if table.feeds.is_empty() {
                self.tables.remove(&table_key);
            }
        }
    }

    /// Returns the writes under each feed's prefix, the least work for each subscriber first.
    fn match_writes<'a>(
        &self,
        change_sets: &'a [Arc<ChangeSet>],
    ) -> Vec<(SelectedFeed, WriteRuns<'a>)> {
        let mut runs_by_prefix = HashMap::<_, (&[SelectedFeed], WriteRuns<'_>)>::default();
        for table in self
            .tables
            .values()
            .filter(|table| table.layout.is_complete)
        {
            for changes in change_sets {
                join_prefixes(&table.feeds, changes, |feeds, indexes| {
                    let entry = runs_by_prefix.entry(feeds.as_ptr());
                    (entry.or_insert((feeds, SmallVec::new())).1).push((&**changes, indexes));
                });
            }
        }
        let mut matches = Vec::with_capacity(runs_by_prefix.len());
        for (feeds, runs) in runs_by_prefix.into_values() {
            matches.extend(feeds.iter().map(|feed| (feed.clone(), runs.clone())));
        }
        matches.sort_by_cached_key(|((feed, selection), runs)| {
            count_writes(runs).min(selection.limit) / feed.count_members().max(1)
        });
        matches
    }
}

fn count_writes(runs: &[WriteRun<'_>]) -> usize {
    runs.iter().map(|(_, indexes)| indexes.len()).sum()
}

/// Keeps a node's feeds current. It never returns.
pub async fn update_local_feeds(context: Arc<Context>) {
    let mut unreadable_head = None;
    let identify_head = |head: &FinalHead| (head.generation, head.chain_state.header.height);
    loop {
        let is_new = |head: &FinalHead| {
            context.rows.updater.find_height_on_branch(head) != Some(head.chain_state.header.height)
                && unreadable_head != Some(identify_head(head))
        };
        context.source.wait_until_head(is_new).await;
        let (context, head) = (context.clone(), context.source.get_head());
        let job = spawn_blocking(move || {
            let mut wakeups = Wakeups::default();
            let has_advanced = (context.rows.updater).advance(&context, &head, &mut wakeups);
            context.queue_wakeups(wakeups);
            (!has_advanced).then(|| identify_head(&head))
        });
        unreadable_head = job.await.expect("the update of the row feeds has panicked");
    }
}
