//! The follower's side of a gateway's row feeds: which of its queries each block has changed, and
//! the proof of their new rows. It keeps no rows, and decodes none.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use ahash::HashMap;
use bytes::Bytes;
use meterchain_state::{ChangeSet, ScanOrder, State, StateRead, StateReader};
use meterchain_types::{LocalFault, Name, get_encoded_length};
use smallvec::SmallVec;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::catch_up::MAX_LAG_BLOCK_COUNT;
use super::prefix_join::join_prefixes;
use super::query::{RowQuery, Selection, TableLayout};
use super::window::{SCAN_PAGE_ROW_COUNT, WriteRun, narrow_run};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::link::{FollowerMessage, Output, ProvenRows, RowNotice, StateWindow};

/// Bounds the size of a proof, and so the time for which it delays a block on the link.
const MAX_NOTICES_PER_MESSAGE: usize = 1_024;
/// A larger proof is omitted, and the gateway requests it in parts.
const MAX_PROOF_BYTES: usize = 16 << 20;
/// A query with at most this many changed keys always gets their proof.
const MAX_FEW_KEY_COUNT: usize = 4;
/// The others share this many for each block. The gateway requests the rest at its clients' expense.
const SHARED_KEY_COUNT: usize = 4_096;
/// Likewise, a first page up to this size is always proven,
const MAX_SMALL_PAGE_BYTES: usize = 1 << 10;
/// a larger one never beyond this size,
const MAX_PAGE_BYTES: usize = 32 << 10;
/// and those in between share this many bytes for each block.
const SHARED_PAGE_BYTES: usize = 2 << 20;

pub enum WatchCommand {
    Watch(u64, RowQuery),
    Unwatch(u64),
    /// The link has announced the state at this height.
    Advance(u64),
}

/// Turns `commands` into messages on `output`, until either is closed.
pub async fn serve_watches(
    context: Arc<Context>,
    states: Arc<StateWindow>,
    mut commands: mpsc::UnboundedReceiver<WatchCommand>,
    output: Output,
) -> ApiResult<Infallible> {
    let mut watches = LinkWatches {
        context,
        states,
        block: None,
        queries: HashMap::default(),
        new_numbers: Vec::new(),
        tables: HashMap::default(),
        shared_page_bytes: 0,
    };
    let report_end = || ApiError::internal("the link has closed");
    loop {
        let mut batch = Vec::new();
        if commands
            .recv_many(&mut batch, MAX_NOTICES_PER_MESSAGE)
            .await
            == 0
        {
            return Err(report_end());
        }
        let job = spawn_blocking(move || (watches.run_commands(batch), watches));
        let messages;
        (messages, watches) = job.await.map_err(ApiError::internal)?;
        for message in messages? {
            output.send_message(FollowerMessage::Rows(message)).await?;
        }
    }
}

#[derive(Clone)]
struct LinkBlock {
    height: u64,
    slot: u64,
    state: State,
}

struct LinkWatches {
    context: Arc<Context>,
    states: Arc<StateWindow>,
    /// The gateway has every notice up to this block.
    block: Option<LinkBlock>,
    queries: HashMap<u64, Watch>,
    /// The queries that have had no notice under their table's present layout.
    new_numbers: Vec<u64>,
    tables: HashMap<(Name, String), WatchedTable>,
    /// What the pages at `block` have used of [`SHARED_PAGE_BYTES`].
    shared_page_bytes: usize,
}

struct Watch {
    query: RowQuery,
    /// `None` unless the query is valid under its table's layout.
    selection: Option<Selection>,
    /// The last key of a full window of at most one page.
    boundary: Option<Bytes>,
}

struct WatchedTable {
    /// `None` if the table does not exist.
    layout: Option<TableLayout>,
    /// The reads that prove it.
    layout_reads: Vec<StateRead>,
    numbers: BTreeSet<u64>,
    prefixes: BTreeMap<Bytes, SmallVec<[u64; 1]>>,
}

type Notices = Vec<(u64, RowNotice, Vec<StateRead>)>;

impl LinkWatches {
    fn run_commands(&mut self, commands: Vec<WatchCommand>) -> ApiResult<Vec<ProvenRows>> {
        let mut messages = Vec::new();
        for command in commands {
            match command {
                WatchCommand::Watch(number, query) => {
                    self.remove_watch(number);
                    let (selection, boundary) = (None, None);
                    (self.queries).insert(
                        number,
                        Watch {
                            query,
                            selection,
                            boundary,
                        },
                    );
                    self.new_numbers.push(number);
                }
                WatchCommand::Unwatch(number) => self.remove_watch(number),
                WatchCommand::Advance(last_height) => {
                    let first_height = self
                        .block
                        .as_ref()
                        .map_or(last_height, |block| block.height + 1);
                    let min_height = last_height.saturating_sub(MAX_LAG_BLOCK_COUNT);
                    for height in first_height.max(min_height)..=last_height {
                        // The notices of a later block cover one whose state is gone.
                        let slot = self
                            .context
                            .source
                            .find_block_reference(&self.context.source.get_head(), height);
                        if let Some((state, block)) = self.states.get_state(height).zip(slot) {
                            self.advance(
                                LinkBlock {
                                    height,
                                    slot: block.slot,
                                    state,
                                },
                                &mut messages,
                            )?;
                        }
                    }
                }
            }
        }
        if let Some(block) = self.block.clone().filter(|_| !self.new_numbers.is_empty()) {
            let notices = self.start_new_watches(&block)?;
            encode_notices(&block, 0, notices, &mut messages)?;
        }
        Ok(messages)
    }

    fn remove_watch(&mut self, number: u64) {
        let Some(watch) = self.queries.remove(&number) else {
            return;
        };
        let table_key = (watch.query.contract, watch.query.table);
        let Some(table) = self.tables.get_mut(&table_key) else {
            return;
        };
        table.numbers.remove(&number);
        if let Some(selection) = watch.selection
            && let Some(numbers) = table.prefixes.get_mut(&selection.prefix)
        {
            numbers.retain(|other| *other != number);
            if numbers.is_empty() {
                table.prefixes.remove(&selection.prefix);
            }
        }
        if table.numbers.is_empty() {
            self.tables.remove(&table_key);
        }
    }

    fn advance(&mut self, block: LinkBlock, messages: &mut Vec<ProvenRows>) -> ApiResult<()> {
        self.shared_page_bytes = 0;
        let parent_height = self
            .block
            .replace(block.clone())
            .map_or(0, |parent| parent.height);
        let change_sets =
            match self.tables.is_empty() || block.height - parent_height > MAX_LAG_BLOCK_COUNT {
                true => None,
                false => self.read_changes(parent_height, block.height)?,
            };
        let context = &self.context;
        let changed_tables = self.tables.extract_if(|(contract, name), table| {
            let layout;
            (layout, table.layout_reads) = read_layout(context, &block, *contract, name);
            change_sets.is_none() || layout != table.layout
        });
        self.new_numbers
            .extend(changed_tables.flat_map(|(_, table)| table.numbers));
        let mut notices = self.list_changes(&block, &change_sets.unwrap_or_default())?;
        notices.extend(self.start_new_watches(&block)?);
        encode_notices(&block, parent_height, notices, messages)
    }

    fn read_changes(
        &self,
        parent_height: u64,
        height: u64,
    ) -> ApiResult<Option<Vec<Arc<ChangeSet>>>> {
        let state_store = &self.context.get_node_services()?.state_store;
        let blocks = (parent_height + 1..=height).map(|height| state_store.read_changes_at(height));
        let blocks: Option<Vec<_>> = blocks.collect::<Result<_, _>>()?;
        Ok(blocks.map(|blocks| blocks.concat()))
    }

    fn list_changes(
        &mut self,
        block: &LinkBlock,
        change_sets: &[Arc<ChangeSet>],
    ) -> ApiResult<Notices> {
        let mut runs_by_number = HashMap::<u64, SmallVec<[WriteRun<'_>; 1]>>::default();
        for (table, changes) in (self.tables.values())
            .flat_map(|table| change_sets.iter().map(move |changes| (table, changes)))
        {
            join_prefixes(&table.prefixes, changes, |numbers, indexes| {
                for number in numbers {
                    let Watch {
                        selection,
                        boundary,
                        ..
                    } = &self.queries[number];
                    let order = selection
                        .as_ref()
                        .map_or(ScanOrder::Ascending, |selection| selection.order);
                    let run = narrow_run(order, boundary.as_deref(), (changes, indexes.clone()));
                    if !run.1.is_empty() {
                        runs_by_number.entry(*number).or_default().push(run);
                    }
                }
            });
        }
        let count_keys =
            |runs: &[WriteRun<'_>]| runs.iter().map(|(_, indexes)| indexes.len()).sum::<usize>();
        let mut changed = Vec::from_iter(runs_by_number);
        changed.sort_by_cached_key(|(_, runs)| count_keys(runs));
        let (mut notices, mut shared_key_count) = (Notices::new(), 0);
        for (number, runs) in changed {
            let watch = self
                .queries
                .get_mut(&number)
                .expect("a prefix lists only open watches");
            let table = &self.tables[&(watch.query.contract, watch.query.table.clone())];
            if watch.selection.as_ref().is_some_and(Selection::fits_page) {
                notices.push((
                    number,
                    RowNotice::Reread,
                    watch.read_first_page(table, block, &mut self.shared_page_bytes)?,
                ));
                continue;
            }
            let key_count = count_keys(&runs);
            shared_key_count += if key_count > MAX_FEW_KEY_COUNT {
                key_count
            } else {
                0
            };
            if key_count > MAX_FEW_KEY_COUNT && shared_key_count > SHARED_KEY_COUNT {
                notices.push((number, RowNotice::Reread, Vec::new()));
                continue;
            }
            let keys = (runs.into_iter())
                .flat_map(|(changes, indexes)| indexes.map(|index| changes.get_write(index).0));
            let keys = Vec::from_iter(keys.map(<[u8]>::to_vec));
            let reads = keys.iter().cloned().map(StateRead::Key).collect();
            notices.push((number, RowNotice::Keys(keys), reads));
        }
        Ok(notices)
    }

    fn start_new_watches(&mut self, block: &LinkBlock) -> ApiResult<Notices> {
        let mut notices = Notices::new();
        for number in std::mem::take(&mut self.new_numbers) {
            let Some(watch) = self.queries.get_mut(&number) else {
                continue;
            };
            let (contract, name) = (watch.query.contract, &watch.query.table);
            let table = self
                .tables
                .entry((contract, name.clone()))
                .or_insert_with(|| {
                    let (layout, layout_reads) = read_layout(&self.context, block, contract, name);
                    WatchedTable {
                        layout,
                        layout_reads,
                        numbers: BTreeSet::new(),
                        prefixes: BTreeMap::new(),
                    }
                });
            if !table.numbers.insert(number) {
                continue;
            }
            // The gateway finds the cause of an invalid query for itself.
            let layout = table.layout.clone().filter(|layout| layout.is_complete);
            watch.selection = layout.and_then(|layout| Selection::new(&watch.query, layout).ok());
            if let Some(selection) = &watch.selection {
                table
                    .prefixes
                    .entry(selection.prefix.clone())
                    .or_default()
                    .push(number);
            }
            notices.push((
                number,
                RowNotice::Reread,
                watch.read_first_page(table, block, &mut self.shared_page_bytes)?,
            ));
        }
        Ok(notices)
    }
}

impl Watch {
    /// Updates the boundary, and returns the reads with which the gateway starts to read the rows.
    fn read_first_page(
        &mut self,
        table: &WatchedTable,
        block: &LinkBlock,
        shared_page_bytes: &mut usize,
    ) -> ApiResult<Vec<StateRead>> {
        let mut reads = table.layout_reads.clone();
        let Some(selection) = &self.selection else {
            return Ok(reads);
        };
        let (order, limit) = (selection.order, selection.limit.min(SCAN_PAGE_ROW_COUNT));
        let mut page = (block.state).scan_in_order(order, &selection.prefix, None, limit)?;
        let byte_count: usize = page
            .iter()
            .map(|(key, value)| key.len() + value.len())
            .sum();
        let is_small = byte_count <= MAX_SMALL_PAGE_BYTES;
        if is_small || byte_count <= MAX_PAGE_BYTES.min(SHARED_PAGE_BYTES - *shared_page_bytes) {
            *shared_page_bytes += if is_small { 0 } else { byte_count };
            reads.push(StateRead::from_scan(order, &selection.prefix, None, limit));
        }
        let is_full = page.len() == selection.limit;
        self.boundary = page.pop().filter(|_| is_full).map(|(key, _)| key);
        Ok(reads)
    }
}

fn read_layout(
    context: &Context,
    block: &LinkBlock,
    contract: Name,
    table: &str,
) -> (Option<TableLayout>, Vec<StateRead>) {
    let reader = RecordingReader {
        state: &block.state,
        reads: RefCell::default(),
    };
    let layout = (context
        .source
        .abis
        .load_active_abi(&block.state, contract, block.slot))
    .and_then(|abi| TableLayout::read(abi, &reader, contract, table));
    (layout.ok(), reader.reads.into_inner())
}

/// Appends at least one message, the last of which completes `block`.
fn encode_notices(
    block: &LinkBlock,
    parent_height: u64,
    mut notices: Notices,
    messages: &mut Vec<ProvenRows>,
) -> ApiResult<()> {
    loop {
        let mut reads = Vec::new();
        let chunk = notices.drain(notices.len().saturating_sub(MAX_NOTICES_PER_MESSAGE)..);
        let chunk = Vec::from_iter(chunk.map(|(number, notice, notice_reads)| {
            reads.extend(notice_reads);
            (number, notice)
        }));
        let mut proof = block.state.prove_reads(&reads)?;
        if get_encoded_length(&proof) > MAX_PROOF_BYTES {
            proof = block.state.prove_reads(&[])?;
        }
        messages.push(ProvenRows {
            height: block.height,
            parent_height,
            notices: chunk,
            proof,
            is_last: notices.is_empty(),
        });
        if notices.is_empty() {
            return Ok(());
        }
    }
}

struct RecordingReader<'a> {
    state: &'a State,
    reads: RefCell<Vec<StateRead>>,
}

impl StateReader for RecordingReader<'_> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        self.reads.borrow_mut().push(StateRead::Key(key.to_vec()));
        self.state.get(key)
    }

    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
        (self.reads.borrow_mut()).push(StateRead::from_scan(order, prefix, cursor, limit));
        self.state.scan_in_order(order, prefix, cursor, limit)
    }
}
