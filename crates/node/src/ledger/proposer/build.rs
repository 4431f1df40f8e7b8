//! The block that a leader is building: executes transactions and streams the entries.

use std::time::Duration;

use meterchain_chain::{BlockBuilder, ChainState};
use meterchain_leader::capacity::{Step, StepDecision};
use meterchain_leader::scheduler::RemainingBudget;
use meterchain_leader::turn::{BlockLimit, HashingSchedule, SizeLimits, UsedShares, compute_pause};
use meterchain_mempool::Mempool;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::timing::{SEAL_LAG, STEP_TIME};
use meterchain_types::{Block, BlockContext, Hash, LocalFault, Name};
use tracing::debug;

use super::BuildPlan;
use super::tickets::TicketSettler;
use crate::cancellation::ViewTracker;
use crate::forwarding::TransactionSource;
use crate::ledger::LedgerServices;
use crate::ledger::fork_choice::ForkChoice;
use crate::peers::Mesh;
use crate::stream::{StreamFeedback, StreamPublisher, StreamSender, sum_bills_us};
use crate::timer::{TimerSource, Uptime};
use crate::wire::{Round, StreamPosition};

/// The blocks that one certificate makes final reach a lagging node in one response of limited size.
const MAX_PENDING_BYTES: usize = 64 << 20;

/// Scheduled calls beyond the mandatory ones get one part in this many of the time until the seal.
const SCHEDULED_TIME_DIVISOR: u32 = 8;

pub(in crate::ledger) struct Build {
    round: Round,
    parent_height: u64,
    fuel_per_slot: u64,
    builder: BlockBuilder,
    /// The threads that execute a batch.
    thread_count: usize,
    mempool: Mempool,
    stream: StreamPublisher,
    source: TransactionSource,
    tickets: Option<TicketSettler>,
    /// The time spent on seeds and settlements.
    settlement_time: Duration,
    /// The fractions of the block's budgets that they have taken.
    settlement_share: UsedShares,
    feedback: StreamFeedback,
    timers: TimerSource,
    limits: SizeLimits,
    hashing: HashingSchedule,
    /// The stream after the last step that added entries.
    totals: Step,
    /// The time spent in the builder's execution.
    execution_time: Duration,
    /// What has last held back a step since the draft.
    wait_reason: Option<BlockLimit>,
    /// Whether a quorum's replay has held back the last step, and a later seal would allow no more.
    is_replay_full: bool,
    /// The size of the entries at which the links end the current step.
    step_end_bytes: u64,
    /// What the links deliver by the seal, as of the current step.
    deliverable_bytes: u64,
    /// Whether the last step ended with transactions waiting.
    has_backlog: bool,
    /// When a step last left none.
    drain_time: Uptime,
    /// Whether that was the last step.
    is_drained: bool,
    /// Whether the block takes no transaction, because too many earlier ones are not final.
    is_closed: bool,
    /// When the block stops taking optional scheduled calls, once it has started with them.
    scheduled_end_time: Option<Uptime>,
}

impl Build {
    /// Starts a block whose chunks are withheld until [`Self::publish`].
    pub fn start(
        services: &LedgerServices,
        mesh: &Mesh,
        views: &ViewTracker,
        parent: &ChainState,
        BuildPlan { view, slot }: BuildPlan,
    ) -> Result<Self, LocalFault> {
        let context = BlockContext {
            epoch: view.epoch,
            view: view.view,
            parent_view: view.parent_view,
            slot,
        };
        let position = StreamPosition {
            context,
            height: parent.header.height + 1,
            parent_id: view.parent_id,
        };
        let round = position.round();
        let clocks = services.clocks.clone();
        let mut builder = BlockBuilder::new(&services.chain, parent, context, &mesh.keys, clocks)?;
        builder.cancel_runs_when(views.watch_build(round));
        let own_name = mesh.get_own_name(&parent.epoch).unwrap_or(Name::SYSTEM);
        let peers = mesh.list_peers(&parent.epoch);
        services.feedback.begin_stream(mesh, round, &peers);
        services.inbox.open_round(round, own_name, parent);
        services.publisher.begin_stream(StreamSender::new(
            services.chain.id(),
            position,
            mesh.clone(),
            &parent.epoch,
            services.network.clone(),
            services.feedback.clone(),
        ));
        let costs = services.mempool.get_cost_ledger();
        let mut source = TransactionSource::new(round, own_name, costs, services.inbox.clone());
        let thread_count = services.chain.get_execution_thread_count();
        (source.scheduler).set_threads(thread_count, services.chain.get_workers());
        Ok(Self {
            round,
            limits: SizeLimits::new(builder.get_usage()),
            tickets: TicketSettler::start(&services.seed_shares, mesh, parent, &builder)?,
            settlement_time: Duration::ZERO,
            settlement_share: UsedShares::default(),
            parent_height: parent.header.height,
            fuel_per_slot: parent.epoch.parameters.fuel_per_slot,
            builder,
            mempool: services.mempool.clone(),
            stream: services.publisher.clone(),
            source,
            thread_count,
            timers: services.timers.clone(),
            feedback: services.feedback.clone(),
            hashing: HashingSchedule::default(),
            totals: Step::default(),
            execution_time: Duration::ZERO,
            wait_reason: None,
            is_replay_full: false,
            step_end_bytes: 0,
            deliverable_bytes: 0,
            has_backlog: false,
            drain_time: Uptime::ZERO,
            is_drained: false,
            is_closed: false,
            scheduled_end_time: None,
        })
    }

    /// Keeps the block empty if those up to `parent_id` that are not final have [`MAX_PENDING_BYTES`].
    pub fn limit_pending_bytes(&mut self, fork_choice: &ForkChoice, parent_id: &Hash) {
        self.is_closed = fork_choice.has_pending_bytes(parent_id, MAX_PENDING_BYTES);
    }

    /// Queues the transactions of a draft for the same round, which senders offer only once.
    pub fn inherit_transactions(&mut self, draft: Self) {
        if draft.round == self.round {
            debug!(view = self.round.view, "discarded a draft");
            emit_event(NodeEvent::DraftDiscarded);
            (self.source).inherit_transactions(draft.source, draft.builder.into_transactions());
        }
    }

    /// Sends the chunks so far, and later ones at once.
    pub fn publish(&mut self) {
        (self.feedback.capacity.lock()).publish_stream(self.timers.get_uptime());
        self.stream.release_chunks();
        self.wait_reason = None;
    }

    /// Executes and streams transactions for a bounded time. Returns when the next step is due.
    pub fn execute_step(&mut self, seal_time: Uptime) -> Result<Uptime, LocalFault> {
        let start_time = self.timers.get_uptime();
        let time_until_seal = seal_time.saturating_sub(start_time);
        self.is_drained = false;
        let allowance = {
            let capacity = self.feedback.capacity.lock();
            self.limits.update(&capacity);
            let allowance = capacity.get_allowance(start_time, time_until_seal);
            self.is_replay_full = matches!(allowance, StepDecision::Wait(_, BlockLimit::Replay))
                && !(capacity.get_replay_slack(start_time, time_until_seal)).is_zero();
            allowance
        };
        let time = match allowance {
            StepDecision::Execute {
                time,
                byte_count,
                deliverable_bytes,
            } => {
                self.step_end_bytes = self.totals.byte_count.saturating_add(byte_count);
                self.deliverable_bytes = deliverable_bytes;
                time
            }
            StepDecision::Wait(time, reason) => {
                self.wait_reason = Some(reason);
                return Ok(start_time + time);
            }
        };
        let end_time = start_time + time.min(time_until_seal.max(STEP_TIME / 2));
        let had_backlog = std::mem::take(&mut self.has_backlog);
        if !self.is_full()
            && (self.limits).is_ahead_of_pace(self.builder.get_usage(), time_until_seal)
        {
            return Ok(start_time + STEP_TIME);
        }
        // Any other entry ends the block's scheduled calls.
        self.has_backlog = self.execute_scheduled_calls(time_until_seal, end_time)?;
        let has_settlements =
            !self.has_backlog && self.settle_tickets(had_backlog, seal_time, end_time)?;
        if !self.is_full() {
            self.source.collect_arrivals();
        }
        while !self.has_backlog
            && (self.execute_batch(seal_time, end_time)?
                || self.has_waiting_arrivals() && self.source.collect_arrivals())
        {
            self.has_backlog = self.timers.get_uptime() >= end_time
                || self.limits.get_used_bytes(self.builder.get_usage()) >= self.step_end_bytes;
        }
        let entries = &self.builder.get_entries()[self.totals.entry_count as usize..];
        self.stream.send_entries(entries);
        self.source.answer_holders();
        self.limit_unhashed_writes(seal_time)?;
        self.record_step(start_time);
        if has_settlements || self.has_backlog || self.has_waiting_arrivals() {
            return Ok(start_time);
        }
        (self.drain_time, self.is_drained) = (self.timers.get_uptime(), true);
        Ok(match self.source.scheduler.has_delayed_candidates() {
            true => start_time + STEP_TIME / 8,
            false => start_time + compute_pause(time_until_seal),
        })
    }

    /// Runs due scheduled calls until `end_time`. Returns whether the next step continues with them.
    fn execute_scheduled_calls(
        &mut self,
        time_until_seal: Duration,
        end_time: Uptime,
    ) -> Result<bool, LocalFault> {
        let scheduled_end_time = *self.scheduled_end_time.get_or_insert_with(|| {
            self.timers.get_uptime() + time_until_seal / SCHEDULED_TIME_DIVISOR
        });
        let has_more = self.builder.execute_scheduled_calls(|usage| {
            emit_event(NodeEvent::TransactionsExecuted { count: 1 });
            self.is_closed
                || self.timers.get_uptime() >= end_time.min(scheduled_end_time)
                || !self.limits.admits_scheduled_call(usage)
                || self.limits.get_used_bytes(usage) >= self.step_end_bytes
        })?;
        let has_room =
            !self.is_full() && self.limits.admits_scheduled_call(self.builder.get_usage());
        if has_more && has_room && self.timers.get_uptime() < scheduled_end_time {
            return Ok(true);
        }
        self.builder.finish_scheduled_calls().map(|()| false)
    }

    /// Returns whether settlements are left for the next step. Under a backlog they get as much time
    /// as transactions do, and they never get more than half of the budgets.
    fn settle_tickets(
        &mut self,
        has_backlog: bool,
        seal_time: Uptime,
        end_time: Uptime,
    ) -> Result<bool, LocalFault> {
        let is_skipped =
            self.is_full() || has_backlog && self.settlement_time > self.execution_time;
        let Some(tickets) = self.tickets.as_mut().filter(|_| !is_skipped) else {
            return Ok(false);
        };
        let start_time = self.timers.get_uptime();
        let time_until_seal = seal_time.saturating_sub(start_time);
        let costs = self.mempool.get_cost_ledger();
        let (start_usage, earlier_share) = (self.builder.get_usage(), self.settlement_share);
        let compute_share = |usage| self.limits.add_shares(earlier_share, start_usage, usage);
        let is_admitted = |settlement: &_| costs.admits_settlement(settlement, time_until_seal);
        let has_settlements = tickets.execute_step(&mut self.builder, is_admitted, |usage| {
            self.limits.find_reached(usage).is_some()
                || self.limits.is_ahead_of_pace(usage, time_until_seal)
                || self.limits.get_used_bytes(usage) >= self.step_end_bytes
                || self.timers.get_uptime() >= end_time
                || compute_share(usage).is_above_half(time_until_seal)
        })?;
        self.settlement_time += self.timers.get_uptime() - start_time;
        self.settlement_share = compute_share(self.builder.get_usage());
        Ok(has_settlements && !self.settlement_share.is_above_half(time_until_seal))
    }

    /// Tells the capacity estimate about the entries of the step that began at `start_time`.
    fn record_step(&mut self, start_time: Uptime) {
        let (entries, end_time) = (self.builder.get_entries(), self.timers.get_uptime());
        let new_entries = &entries[self.totals.entry_count as usize..];
        if !new_entries.is_empty() {
            self.totals = Step {
                entry_count: entries.len() as u64,
                byte_count: self.limits.get_used_bytes(self.builder.get_usage()),
                billed_us: self.totals.billed_us + sum_bills_us(new_entries),
                cost: self.totals.cost + (end_time - start_time),
                end_time,
            };
            self.feedback.capacity.lock().record_step(self.totals);
        }
    }

    fn has_waiting_arrivals(&self) -> bool {
        !self.is_full() && self.source.inbox.has_backlog()
    }

    /// Returns whether more is waiting than the arrivals of the last few milliseconds.
    pub fn is_behind(&mut self) -> bool {
        const MIN_BACKLOG_COUNT: usize = 32;
        if self.is_full() || self.is_replay_full {
            return false;
        }
        if self.has_backlog {
            return true;
        }
        // What has arrived during that step is no backlog, however high the rate.
        if !self.is_drained {
            self.source.collect_arrivals();
        }
        self.source.get_backlog_count() >= MIN_BACKLOG_COUNT
    }

    fn is_full(&self) -> bool {
        self.find_size_limit().is_some()
    }

    fn find_size_limit(&self) -> Option<BlockLimit> {
        ((self.is_closed || self.builder.is_full()).then_some(BlockLimit::Budget))
            .or_else(|| self.limits.find_reached(self.builder.get_usage()))
    }

    /// Executes what the source selects, but starts nothing past `end_time`. Returns false if there
    /// is nothing to execute now.
    fn execute_batch(&mut self, seal_time: Uptime, end_time: Uptime) -> Result<bool, LocalFault> {
        let usage = self.builder.get_usage();
        let time_until_seal = seal_time.saturating_sub(self.timers.get_uptime());
        if self.is_full() || self.limits.is_ahead_of_pace(usage, time_until_seal) {
            return Ok(false);
        }
        let room = RemainingBudget {
            time_until_seal,
            is_parent_final: self.mempool.get_final_height() >= self.parent_height,
            used_share: self.limits.compute_used_share(usage),
            remaining_fuel: usage.remaining_fuel,
            remaining_bytes: usage.remaining_bytes.min(self.deliverable_bytes),
        };
        let Some(batch) = self.source.scheduler.take_batch(&room) else {
            return Ok(false);
        };
        let start_time = self.timers.get_uptime();
        // Cutting a batch of several threads also discards the one that was selected meanwhile.
        let deadline = match self.thread_count {
            1 => end_time,
            _ => seal_time.clamp(end_time, end_time + STEP_TIME),
        };
        let is_limit_reached = |usage| {
            emit_event(NodeEvent::TransactionsExecuted { count: 1 });
            self.limits.find_reached(usage).is_some()
                || self.limits.is_ahead_of_pace(usage, time_until_seal)
                || self.limits.get_used_bytes(usage) >= self.step_end_bytes
        };
        let is_late = || self.timers.get_uptime() >= deadline;
        let executed = batch.execute(
            &mut self.builder,
            time_until_seal,
            is_limit_reached,
            is_late,
        )?;
        // The closure runs between transactions, so it has not counted the last one.
        emit_event(NodeEvent::TransactionsExecuted { count: 1 });
        let elapsed = self.timers.get_uptime() - start_time;
        self.execution_time += elapsed;
        let used_share = self.limits.compute_used_share(self.builder.get_usage());
        (self.source).settle_batch(executed.with_elapsed(elapsed), used_share);
        (self.limits).reserve_fuel(&self.source.scheduler, self.fuel_per_slot);
        Ok(true)
    }

    fn limit_unhashed_writes(&mut self, seal_time: Uptime) -> Result<(), LocalFault> {
        let write_count = self.builder.get_usage().unhashed_write_count;
        let start_time = self.timers.get_uptime();
        if (self.hashing).poll_hashing(write_count, seal_time.saturating_sub(start_time)) {
            self.stream.announce_root();
            self.builder.start_root()?;
            (self.hashing).record_wait(self.timers.get_uptime() - start_time);
        }
        Ok(())
    }

    /// Takes the latest arrivals unless others are waiting, and ends the stream.
    pub fn seal(mut self, services: &LedgerServices) -> Result<(Block, ChainState), LocalFault> {
        // Recovering a seed now, and verifying it, would delay the votes.
        self.tickets = None;
        if !self.has_backlog {
            self.execute_step(self.timers.get_uptime())?;
        }
        // No step may have had the time, but the block is invalid without the mandatory ones.
        self.builder.finish_scheduled_calls()?;
        let entries = &self.builder.get_entries()[self.totals.entry_count as usize..];
        self.stream.send_entries(entries);
        let limit = match self.find_size_limit() {
            Some(limit) => limit,
            None if self.timers.get_uptime() < self.drain_time + SEAL_LAG => BlockLimit::Traffic,
            None => self.wait_reason.unwrap_or(BlockLimit::Execution),
        };
        self.stream.announce_root();
        let (block, state) = self.builder.seal()?;
        self.stream.send_seal(block.header.clone());
        self.source.inbox.close_round(self.round);
        let (slowdown, link_rate) = {
            let capacity = self.feedback.capacity.lock();
            (
                capacity.get_quorum_slowdown(),
                capacity.get_quorum_link_rate(),
            )
        };
        let (view, entry_count) = (self.round.view, block.entries.len());
        debug!(height = block.header.height, view, entry_count, ?limit, ?self.execution_time, slowdown, link_rate, "sealed a block");
        (services.metrics.turns).record_led_block(limit, self.execution_time, slowdown);
        Ok((block, state))
    }
}
