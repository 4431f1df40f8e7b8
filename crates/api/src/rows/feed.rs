//! The rows and the latest changes of one query, which all its subscribers share.
//!
//! A subscriber is only a cursor. One that the log no longer covers gets a snapshot, so a slow client
//! holds no memory and never misses a change unnoticed.

use std::collections::VecDeque;
use std::sync::Arc;

use meterchain_state::StateReader;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use slab::Slab;

use super::Progress;
use super::query::{RowQuery, Selection};
use super::window::{Delta, Window, report_closed_owner};
use crate::caller::Caller;
use crate::delivery::{Inbox, Wakeups};
use crate::error::{ApiError, ApiResult};
use crate::limits::{Lease, Resource};
use crate::queries::indexes::report_incomplete_index;

/// A backlog of changes is replaced by a snapshot once it exceeds both this and the snapshot.
const MIN_BACKLOG_BYTES: usize = 64 << 10;
/// Each further subscriber pays for this much of a log that all have read, for clients that resume.
const LOG_BYTES_PER_SUBSCRIBER: usize = 256;
/// The memory of a feed up to this size is covered by the limit on subscriptions.
const UNLEASED_BYTES: usize = 4 << 10;
/// The memory of a row or an update beyond its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 64;
/// A larger snapshot is assembled on a read thread.
const MAX_INLINE_SNAPSHOT_BYTES: usize = 32 << 10;

/// A block on the branch of one incarnation. Later incarnations follow all blocks of earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub incarnation: u32,
    pub height: u64,
}

/// One `rows` message, apart from the subscription's number.
#[derive(Clone)]
pub struct Update {
    pub position: Position,
    pub is_snapshot: bool,
    /// The JSON fields `rows` and `removed`.
    pub text: Arc<[u8]>,
}

impl Update {
    pub fn from_delta(position: Position, selection: &Selection, delta: &Delta) -> Self {
        Self {
            position,
            is_snapshot: false,
            text: delta.encode_rows(selection).into(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.text.len() + ENTRY_OVERHEAD_BYTES
    }

    /// Returns the share of its memory that each of its present holders has.
    pub fn count_shared_bytes(&self) -> usize {
        self.count_bytes() / Arc::strong_count(&self.text)
    }
}

/// Returns how many bytes of changes a client gets rather than a snapshot of `window_bytes`.
pub fn compute_max_backlog_bytes(window_bytes: usize) -> usize {
    window_bytes.max(MIN_BACKLOG_BYTES)
}

/// What a subscriber's client holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Holding {
    /// No rows. They must not be older than the cursor.
    Nothing,
    /// Likewise, and it knows that the feed is paused.
    PauseNotice,
    /// The rows at the cursor, from an earlier subscription. The log may start after it.
    ResumedRows,
    /// The rows at the cursor.
    Rows,
}

pub struct Member {
    pub caller: Caller,
    pub inbox: Arc<Inbox>,
    pub cursor: Position,
    pub holding: Holding,
}

/// What a subscriber does next.
pub enum Step {
    Send(Update),
    /// It needs [`Feed::encode_snapshot`], which is slow if `is_large`.
    Snapshot {
        cursor: Position,
        is_large: bool,
    },
    /// It needs the changes that precede the log, which it gets next.
    Replay {
        after: Position,
        last_height: u64,
    },
    ReportPause(ApiError),
    /// Its inbox is signalled when there is more.
    Wait,
}

enum Phase {
    Loading,
    Ready,
    /// The rows are unavailable until a later snapshot.
    Paused(ApiError),
    Failed(ApiError),
}

pub struct Feed {
    pub number: u64,
    pub query: Arc<RowQuery>,
    /// It is written only together with `state`, which is locked second.
    window: RwLock<Window>,
    state: Mutex<FeedState>,
    progress: Arc<Progress>,
}

struct FeedState {
    phase: Phase,
    /// Every change up to this block has been published.
    position: Position,
    /// Whether that also holds for every block up to the hub's `Progress`.
    is_current: bool,
    /// All changes after `log_start_height`.
    log: VecDeque<Update>,
    log_start_height: u64,
    log_bytes: usize,
    window_bytes: usize,
    snapshot_text: Option<Arc<[u8]>>,
    members: Slab<Member>,
    /// The member that pays for the feed's memory and reads.
    owner_index: usize,
    lease: Option<Lease>,
}

impl Feed {
    pub fn new(number: u64, query: Arc<RowQuery>, progress: Arc<Progress>) -> Self {
        let state = FeedState {
            phase: Phase::Loading,
            position: Position::default(),
            is_current: false,
            log: VecDeque::with_capacity(2),
            log_start_height: 0,
            log_bytes: 0,
            window_bytes: 0,
            snapshot_text: None,
            members: Slab::with_capacity(1),
            owner_index: 0,
            lease: None,
        };
        Self {
            number,
            query,
            window: RwLock::default(),
            state: state.into(),
            progress,
        }
    }

    pub fn add_member(&self, member: Member) -> usize {
        self.state.lock().members.insert(member)
    }

    /// Returns whether it was the last member. The feed then takes no other.
    pub fn remove_member(&self, index: usize) -> bool {
        let mut state = self.state.lock();
        state.members.remove(index);
        if index == state.owner_index {
            let last_index = state.members.iter().next_back().map(|(index, _)| index);
            state.owner_index = last_index.unwrap_or_default();
            state.update_lease();
        }
        state.members.is_empty()
    }

    pub fn count_members(&self) -> usize {
        self.state.lock().members.len()
    }

    /// Returns `None` once the feed has no member.
    pub fn get_owner(&self) -> Option<Caller> {
        let state = self.state.lock();
        (state.members.get(state.owner_index)).map(|member| member.caller.clone())
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.state.lock().phase, Phase::Failed(_))
    }

    pub fn read_window(&self) -> RwLockReadGuard<'_, Window> {
        self.window.read()
    }

    pub fn get_position(&self) -> Position {
        self.state.lock().get_position(&self.progress)
    }

    /// Sets whether its source publishes each block's changes before the hub's progress passes it.
    pub fn set_current(&self, is_current: bool) {
        let mut state = self.state.lock();
        (state.position, state.is_current) = (state.get_position(&self.progress), is_current);
    }

    /// Returns the rows in `state`, at the owner's expense.
    pub fn scan_window(
        &self,
        selection: &Selection,
        state: &impl StateReader,
    ) -> ApiResult<Window> {
        let owner = self.get_owner().ok_or_else(report_closed_owner)?;
        Window::read(selection, state, &owner.connection)
    }

    /// Replaces the rows with those in `state`, or pauses the feed if its index is incomplete.
    pub fn load_rows(
        &self,
        position: Position,
        selection: &Selection,
        state: &impl StateReader,
    ) -> ApiResult<()> {
        let (new_window, phase) = match selection.layout.is_complete {
            true => (self.scan_window(selection, state)?, Phase::Ready),
            false => {
                let error = report_incomplete_index(self.query.contract, &self.query.table);
                (Window::default(), Phase::Paused(error))
            }
        };
        let mut window = self.window.write();
        let _previous_window = std::mem::replace(&mut *window, new_window);
        let mut state = self.state.lock();
        state.restart_log(position.height);
        (state.phase, state.position) = (phase, position);
        state.record_window(&window);
        drop((state, window));
        Ok(())
    }

    /// Takes the changes of the block `height`, and returns whether the members have something new.
    /// With `has_gap` they include those of earlier blocks, so the members get a snapshot instead.
    pub fn publish_changes(
        &self,
        height: u64,
        selection: &Selection,
        delta: Delta,
        has_gap: bool,
    ) -> ApiResult<bool> {
        let position = Position {
            height,
            ..self.state.lock().position
        };
        if delta.is_empty() && !has_gap {
            self.state.lock().position = position;
            return Ok(false);
        }
        let update = Update::from_delta(position, selection, &delta);
        let mut window = self.window.write();
        let result = window.apply_delta(delta);
        let mut state = self.state.lock();
        // No snapshot may be taken of rows that the log does not lead to.
        result.inspect_err(|error| state.phase = Phase::Failed(error.clone()))?;
        state.trim_log(update.count_bytes());
        state.log_bytes += update.count_bytes();
        state.log.push_back(update);
        if has_gap {
            state.restart_log(height);
        }
        state.position = position;
        state.record_window(&window);
        Ok(true)
    }

    /// Ends every subscription with `error`.
    pub fn fail(&self, error: ApiError) {
        let mut state = self.state.lock();
        (state.position, state.is_current) = (state.get_position(&self.progress), false);
        state.phase = Phase::Failed(error);
    }

    pub fn queue_wakeups(&self, wakeups: &mut Wakeups) {
        let state = self.state.lock();
        for (_, member) in &state.members {
            wakeups.add_inbox(&member.inbox, state.members.len());
        }
    }

    /// Returns what the member `index` does next, and moves its cursor past an update or a replay.
    pub fn take_step(&self, index: usize) -> ApiResult<Step> {
        let state = &mut *self.state.lock();
        let (position, next_update) =
            (state.get_position(&self.progress), state.find_update(index));
        let log_start = Position {
            height: state.log_start_height,
            ..position
        };
        let member = &mut state.members[index];
        let has_rows = matches!(member.holding, Holding::Rows | Holding::ResumedRows);
        if has_rows
            && member.cursor >= log_start
            && let Some(update) = next_update
        {
            (member.cursor, member.holding) = (update.position, Holding::Rows);
            return Ok(Step::Send(update));
        }
        match &state.phase {
            Phase::Failed(error) => return Err(error.clone()),
            Phase::Loading => return Ok(Step::Wait),
            _ if has_rows && member.cursor >= log_start => {
                member.holding = Holding::Rows;
                return Ok(Step::Wait);
            }
            Phase::Paused(_) if member.holding == Holding::PauseNotice => return Ok(Step::Wait),
            Phase::Paused(error) => {
                member.holding = Holding::PauseNotice;
                return Ok(Step::ReportPause(error.clone()));
            }
            Phase::Ready => {}
        }
        if member.holding == Holding::ResumedRows
            && member.cursor.incarnation == position.incarnation
        {
            let after = std::mem::replace(&mut member.cursor, log_start);
            member.holding = Holding::Rows;
            return Ok(Step::Replay {
                after,
                last_height: log_start.height,
            });
        }
        member.holding = Holding::Nothing;
        if position < member.cursor {
            // A feed that is not current wakes its members when it has caught up.
            if state.is_current {
                self.progress.signal_after(position.height, &member.inbox);
            }
            return Ok(Step::Wait);
        }
        let is_large =
            state.snapshot_text.is_none() && state.window_bytes > MAX_INLINE_SNAPSHOT_BYTES;
        Ok(Step::Snapshot {
            cursor: member.cursor,
            is_large,
        })
    }

    /// Returns the present rows, if there are any.
    pub fn encode_snapshot(&self) -> Option<Update> {
        let window = self.window.read();
        let cached_text = self.state.lock().snapshot_text.clone();
        let text = cached_text.unwrap_or_else(|| window.encode_rows().into());
        let mut state = self.state.lock();
        if !matches!(state.phase, Phase::Ready) {
            return None;
        }
        if state.members.len() > 1 && state.snapshot_text.is_none() {
            state.snapshot_text = Some(text.clone());
            state.update_lease();
        }
        Some(Update {
            position: state.get_position(&self.progress),
            is_snapshot: true,
            text,
        })
    }

    pub fn set_cursor(&self, index: usize, cursor: Position, holding: Holding) {
        let member = &mut self.state.lock().members[index];
        (member.cursor, member.holding) = (cursor, holding);
    }

    /// Moves the cursor of the member `index` to the latest block at which the rows that it has taken
    /// are right, and returns it.
    pub fn advance_cursor(&self, index: usize) -> Option<Position> {
        let mut state = self.state.lock();
        let position = state.get_position(&self.progress);
        let log_start = Position {
            height: state.log_start_height,
            ..position
        };
        let is_read = matches!(state.phase, Phase::Ready) && state.find_update(index).is_none();
        let member = &mut state.members[index];
        if matches!(member.holding, Holding::Nothing | Holding::PauseNotice) {
            return None;
        }
        if is_read && member.cursor >= log_start {
            member.cursor = member.cursor.max(position);
        }
        Some(member.cursor)
    }
}

impl FeedState {
    fn get_position(&self, progress: &Progress) -> Position {
        let height = match self.is_current {
            true => self.position.height.max(progress.get_height()),
            false => self.position.height,
        };
        Position {
            height,
            ..self.position
        }
    }

    /// Returns the first update after the cursor of the member `index`.
    fn find_update(&self, index: usize) -> Option<Update> {
        let cursor = self.members[index].cursor;
        let log_index = self.log.partition_point(|update| update.position <= cursor);
        self.log.get(log_index).cloned()
    }

    fn restart_log(&mut self, height: u64) {
        self.log.clear();
        (self.log_start_height, self.log_bytes) = (height, 0);
    }

    /// Drops the oldest updates that may not stay beside one of `added_bytes`.
    fn trim_log(&mut self, added_bytes: usize) {
        let max_bytes = compute_max_backlog_bytes(self.window_bytes);
        let spare_bytes = self.members.len().saturating_sub(1) * LOG_BYTES_PER_SUBSCRIBER;
        let min_cursor = self.members.iter().map(|(_, member)| member.cursor).min();
        while let Some(update) = self.log.pop_front_if(|update| {
            let is_read = min_cursor >= Some(update.position);
            self.log_bytes > max_bytes || (is_read && self.log_bytes + added_bytes > spare_bytes)
        }) {
            self.log_bytes -= update.count_bytes();
            self.log_start_height = update.position.height;
        }
        self.log.shrink_to(2 * self.log.len() + 2);
    }

    fn record_window(&mut self, window: &Window) {
        self.window_bytes = window.get_byte_count() + window.get_row_count() * ENTRY_OVERHEAD_BYTES;
        self.snapshot_text = None;
        self.update_lease();
    }

    fn update_lease(&mut self) {
        let snapshot_bytes = self.snapshot_text.as_ref().map_or(0, |text| text.len());
        let byte_count = self.window_bytes + self.log_bytes + snapshot_bytes;
        self.lease = None;
        self.lease = (self.members.get(self.owner_index))
            .filter(|_| byte_count > UNLEASED_BYTES)
            .map(|owner| (owner.caller.connection).acquire_lease(Resource::Bytes, byte_count));
    }
}
