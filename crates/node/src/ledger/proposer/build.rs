//! The block that a leader is building: executes transactions and streams the entries.

use meterchain_chain::{BlockBuilder, ChainState};
use meterchain_leader::scheduler::BlockRoom;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{Block, BlockContext, LocalFault, Name};
use tracing::debug;

use super::BuildPlan;
use super::policy::{BuildPolicy, POLL_INTERVAL, StepLimit};
use crate::forwarding::TransactionSource;
use crate::ledger::LedgerServices;
use crate::peers::Mesh;
use crate::stream::StreamSender;
use crate::timer::{TimerSource, Uptime};
use crate::wire::{ChunkSigner, Round, StreamPosition};

pub(in crate::ledger) struct Build {
    round: Round,
    builder: BlockBuilder,
    stream: StreamSender,
    source: TransactionSource,
    policy: BuildPolicy,
    timers: TimerSource,
    /// Whether the last step ended with transactions waiting.
    has_backlog: bool,
    /// When the next step is due unless a backlog forms earlier.
    pause_end_time: Uptime,
}

impl Build {
    /// Starts a block whose chunks are withheld until [`Self::publish`].
    pub fn start(
        services: &LedgerServices,
        mesh: &Mesh,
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
        let builder = BlockBuilder::new(&services.chain, parent, context, &mesh.keys, clocks)?;
        let own_name = mesh.get_own_name(&parent.epoch).unwrap_or(Name::SYSTEM);
        Ok(Self {
            round,
            policy: BuildPolicy::new(builder.get_usage(), services.feedback.get_storage_budget()),
            builder,
            stream: StreamSender::new(
                round,
                ChunkSigner::new(services.chain.id(), position),
                mesh.clone(),
                mesh.list_peers(&parent.epoch),
                services.network.clone(),
                services.feedback.clone(),
            ),
            source: TransactionSource::new(
                round,
                own_name,
                services.mempool.clone(),
                services.inbox.clone(),
            ),
            timers: services.timers.clone(),
            has_backlog: false,
            pause_end_time: Uptime::ZERO,
        })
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
        self.stream.release_chunks();
        self.pause_end_time = Uptime::ZERO;
    }

    /// Executes and streams transactions for a bounded time. Returns when the next step is due.
    pub fn execute_step(&mut self, seal_time: Uptime) -> Result<Uptime, LocalFault> {
        let start_time = self.timers.get_uptime();
        if start_time < self.pause_end_time.min(seal_time) && !self.has_waiting_arrivals() {
            return Ok(self.pause_end_time.min(start_time + POLL_INTERVAL));
        }
        let Some(allowance) = self.stream.get_step_allowance() else {
            return Ok(start_time + POLL_INTERVAL);
        };
        let limit =
            (self.policy).plan_step(start_time, seal_time, self.builder.get_usage(), allowance);
        let first_index = self.builder.get_entries().len();
        if !self.is_full() {
            self.source
                .collect_arrivals(self.has_backlog, |id| self.builder.contains(id));
        }
        let mut has_backlog = false;
        while !has_backlog && self.execute_batch(seal_time, limit)? {
            has_backlog = limit.is_reached(self.timers.get_uptime(), self.builder.get_usage());
        }
        let entries = &self.builder.get_entries()[first_index..];
        let entry_count = entries.len();
        self.stream.send_entries(entries);
        self.source.answer_holders();
        self.stream
            .finish_step(self.timers.get_uptime() - start_time);
        self.limit_unhashed_writes(seal_time)?;
        self.has_backlog = has_backlog;
        if has_backlog || self.has_waiting_arrivals() {
            self.policy.record_backlog();
            self.pause_end_time = start_time;
            return Ok(start_time);
        }
        let time_until_seal = seal_time.saturating_sub(start_time);
        self.pause_end_time =
            start_time + self.policy.compute_interval(entry_count, time_until_seal);
        Ok(self.pause_end_time.min(start_time + POLL_INTERVAL))
    }

    fn has_waiting_arrivals(&self) -> bool {
        !self.is_full() && self.source.has_waiting_arrivals()
    }

    /// Returns whether more is waiting than the arrivals of the last few milliseconds.
    pub fn is_behind(&mut self) -> bool {
        const MIN_BACKLOG_COUNT: usize = 32;
        self.has_backlog && !self.is_full() || self.count_backlog() >= MIN_BACKLOG_COUNT
    }

    /// Returns the number of waiting transactions for which the block has room.
    fn count_backlog(&mut self) -> usize {
        if self.is_full() {
            return 0;
        }
        self.source
            .collect_arrivals(self.has_backlog, |id| self.builder.contains(id));
        self.source.get_backlog_count()
    }

    fn is_full(&self) -> bool {
        self.builder.is_full() || self.policy.is_block_full(self.builder.get_usage())
    }

    /// Executes what the source selects, but starts nothing past `limit`. Returns false if there
    /// is nothing to execute now.
    fn execute_batch(&mut self, seal_time: Uptime, limit: StepLimit) -> Result<bool, LocalFault> {
        if self.is_full() {
            return Ok(false);
        }
        let usage = self.builder.get_usage();
        let room = BlockRoom {
            time_until_seal: seal_time.saturating_sub(self.timers.get_uptime()),
            used_share: self.policy.compute_used_share(usage),
            remaining_fuel: usage.remaining_fuel,
            remaining_bytes: usage.remaining_bytes,
        };
        let Some(batch) = self
            .source
            .take_batch(&room, |id| self.builder.contains(id))
        else {
            return Ok(false);
        };
        let executed = batch.execute(&mut self.builder, room.time_until_seal, |usage| {
            emit_event(NodeEvent::TransactionsExecuted { count: 1 });
            self.policy.is_block_full(usage) || limit.is_reached(self.timers.get_uptime(), usage)
        })?;
        let used_share = self.policy.compute_used_share(self.builder.get_usage());
        self.source.settle_batch(executed, used_share);
        Ok(true)
    }

    fn limit_unhashed_writes(&mut self, seal_time: Uptime) -> Result<(), LocalFault> {
        let write_count = self.builder.get_usage().unhashed_write_count as u64;
        let start_time = self.timers.get_uptime();
        if self
            .policy
            .poll_hashing(write_count, seal_time.saturating_sub(start_time))
        {
            self.stream.announce_root();
            self.builder.start_root()?;
            let elapsed = self.timers.get_uptime() - start_time;
            self.policy.record_hashing_wait(elapsed);
            self.stream.finish_step(elapsed);
        }
        Ok(())
    }

    /// Takes the latest arrivals unless others are waiting, and ends the stream. Returns the block
    /// and the backlog that it left.
    pub fn seal(mut self) -> Result<(Block, ChainState, usize), LocalFault> {
        if !self.has_backlog {
            self.execute_step(self.timers.get_uptime())?;
        }
        let backlog_count = self.count_backlog();
        self.stream.announce_root();
        let (start_time, window) = (self.timers.get_uptime(), self.stream.get_window());
        let (block, state) = self.builder.seal()?;
        let elapsed = self.timers.get_uptime() - start_time;
        debug!(
            view = self.round.view,
            ?window,
            ?elapsed,
            "computed the header"
        );
        self.stream.send_seal(block.header.clone(), elapsed);
        self.source.close();
        Ok((block, state, backlog_count))
    }
}
