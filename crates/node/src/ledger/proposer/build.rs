//! The block that a leader is building: executes transactions and streams the entries.

use std::collections::VecDeque;

use meterchain_chain::{BlockBuilder, ChainState};
use meterchain_types::{Block, BlockContext, LocalFault, SignedTransaction};
use tracing::debug;

use super::BuildPlan;
use super::policy::{BuildPolicy, compute_key_limit};
use super::source::{Allowance, TransactionSource};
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
    /// The rest of the current batch.
    unexecuted: VecDeque<SignedTransaction>,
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
        Ok(Self {
            round,
            builder: BlockBuilder::new(
                &services.chain,
                parent,
                context,
                &mesh.keys,
                services.clocks.clone(),
            )?,
            stream: StreamSender::new(
                ChunkSigner::new(services.chain.id(), position),
                mesh.clone(),
                mesh.list_peers(&parent.epoch),
                services.network.clone(),
            ),
            source: TransactionSource::new(round, services.mempool.clone(), services.inbox.clone()),
            policy: BuildPolicy::new(compute_key_limit(parent)),
            timers: services.timers.clone(),
            unexecuted: VecDeque::new(),
        })
    }

    /// Queues the transactions of a draft for the same round, which senders offer only once.
    pub fn inherit_transactions(&mut self, draft: Self) {
        if draft.round == self.round {
            debug!(view = self.round.view, "discarded a draft");
            self.unexecuted
                .extend(draft.builder.into_transactions().chain(draft.unexecuted));
        }
    }

    /// Sends the chunks so far, and later ones at once.
    pub fn publish(&mut self) {
        self.stream.release_chunks();
    }

    /// Executes and streams transactions for a bounded time. Returns when the next step is due.
    pub fn execute_step(&mut self, seal_time: Uptime) -> Result<Uptime, LocalFault> {
        let start_time = self.timers.get_uptime();
        let time_until_seal = seal_time.saturating_sub(start_time);
        let usage = self.builder.get_usage();
        if self.builder.is_full() || self.policy.is_block_full(usage) {
            return Ok(start_time + self.policy.compute_interval(0, time_until_seal));
        }
        let mut has_backlog = !self.unexecuted.is_empty();
        if !has_backlog {
            let allowance = Allowance {
                time: time_until_seal,
                fuel: usage.remaining_fuel,
                byte_count: usage.remaining_bytes,
            };
            let mut batch = (self.source).take_batch(allowance, |id| self.builder.contains(id));
            self.builder.space_senders(&mut batch.transactions);
            (self.unexecuted, has_backlog) = (batch.transactions.into(), batch.has_backlog);
        }
        let transaction_count = self.unexecuted.len();
        if transaction_count > 0 {
            self.execute_transactions()?;
            self.limit_unhashed_writes()?;
        }
        if has_backlog || !self.unexecuted.is_empty() {
            return Ok(start_time);
        }
        Ok(start_time + (self.policy).compute_interval(transaction_count, time_until_seal))
    }

    fn execute_transactions(&mut self) -> Result<(), LocalFault> {
        let start_time = self.timers.get_uptime();
        let deadline = self.policy.get_step_deadline(start_time);
        let transactions = &*self.unexecuted.make_contiguous();
        let (entries, remaining) = (self.builder).execute_until(transactions, |usage| {
            self.policy.is_block_full(usage) || self.timers.get_uptime() >= deadline
        })?;
        let taken_count = transactions.len() - remaining.len();
        self.source
            .record_entries(entries, self.timers.get_uptime() - start_time);
        self.stream.send_entries(entries);
        self.unexecuted.drain(..taken_count);
        Ok(())
    }

    fn limit_unhashed_writes(&mut self) -> Result<(), LocalFault> {
        let write_count = self.builder.get_usage().unhashed_write_count as u64;
        if self.policy.is_root_due(write_count) {
            self.stream.announce_root();
            let start_time = self.timers.get_uptime();
            self.builder.compute_root()?;
            self.policy
                .record_hashing(write_count, self.timers.get_uptime() - start_time);
        }
        Ok(())
    }

    /// Executes a last step, ends the stream and returns the block.
    pub fn seal(mut self) -> Result<(Block, ChainState), LocalFault> {
        self.execute_step(self.timers.get_uptime())?;
        self.stream.announce_root();
        let (block, state) = self.builder.seal()?;
        self.stream.send_seal(block.header.clone());
        self.source.close();
        Ok((block, state))
    }
}
