//! The block that a leader is building.

use std::time::Duration;

use meterchain_chain::{BlockBuilder, ChainState};
use meterchain_consensus::ViewContext;
use meterchain_mempool::Cursor;
use meterchain_types::{Block, BlockContext, LocalFault, SignedTransaction};

use super::LedgerServices;
use super::pacing::{StepPacer, execute_slice};
use super::root_budget::RootBudget;
use crate::peers::Mesh;
use crate::stream::StreamSender;
use crate::wire::{ChunkSigner, Round, StreamPosition};

/// The number of transactions that one step takes from each of the mempool and the inbox.
const STEP_TRANSACTION_COUNT: usize = 768;

pub(super) struct Build {
    round: Round,
    builder: BlockBuilder,
    view: ViewContext,
    slot: u64,
    stream: StreamSender,
    cursor: Cursor,
    /// Transactions that a draft selected and this block has yet to execute.
    unexecuted: Vec<SignedTransaction>,
    is_published: bool,
    pacer: StepPacer,
    root_budget: RootBudget,
    /// When the seal is due by the wall clock. It only paces and bounds the steps.
    seal_time_us: u64,
}

impl Build {
    pub fn start(
        services: &LedgerServices,
        mesh: &Mesh,
        parent: &ChainState,
        view: &ViewContext,
        slot: u64,
        build_time: Duration,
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
        Ok(Self {
            round: position.round(),
            builder: BlockBuilder::new(
                &services.chain,
                parent,
                context,
                &mesh.keys,
                services.clocks.clone(),
            )?
            .defer_uncompiled_contracts()?,
            view: *view,
            slot,
            stream: StreamSender::new(
                ChunkSigner::new(services.chain_id, position),
                mesh.clone(),
                mesh.list_peers(&parent.epoch),
                services.network.clone(),
            ),
            cursor: Cursor::default(),
            unexecuted: Vec::new(),
            is_published: false,
            pacer: StepPacer::new(),
            root_budget: RootBudget::new(),
            seal_time_us: compute_seal_time_us(services, build_time),
        })
    }

    /// Executes and streams one batch. Returns the pause before the next step.
    pub fn execute_step(&mut self, services: &LedgerServices) -> Result<Duration, LocalFault> {
        let start_us = services.clocks.wall.now_us();
        let mut transactions = std::mem::take(&mut self.unexecuted);
        if !transactions.is_empty() {
            self.execute_batch(services, &transactions)?;
            return Ok(Duration::ZERO);
        }
        if !self.builder.is_full() {
            let is_on_branch = |id: &_| self.builder.contains(id);
            transactions =
                services
                    .mempool
                    .select(&mut self.cursor, STEP_TRANSACTION_COUNT, is_on_branch);
            let (forwarded, has_more) =
                services
                    .inbox
                    .take(self.round, STEP_TRANSACTION_COUNT, is_on_branch);
            let has_backlog = has_more || transactions.len() >= STEP_TRANSACTION_COUNT;
            transactions.extend(forwarded);
            self.builder.space_senders(&mut transactions);
            self.execute_batch(services, &transactions)?;
            if has_backlog || !self.unexecuted.is_empty() {
                return Ok(Duration::ZERO);
            }
        }
        let time_until_seal = Duration::from_micros(self.seal_time_us.saturating_sub(start_us));
        let step_time =
            Duration::from_micros(services.clocks.wall.now_us().saturating_sub(start_us));
        Ok(self
            .pacer
            .compute_pause(transactions.len(), time_until_seal)
            .saturating_sub(step_time))
    }

    fn execute_batch(
        &mut self,
        services: &LedgerServices,
        mut transactions: &[SignedTransaction],
    ) -> Result<(), LocalFault> {
        while !transactions.is_empty() {
            let entries = execute_slice(
                &mut self.builder,
                &mut transactions,
                &*services.clocks.wall,
                self.seal_time_us,
            )?;
            self.stream.send_entries(entries);
            self.limit_unhashed_writes(services)?;
            // A long step would overrun the draft's deadline and delay its own publication.
            if !self.is_published {
                self.unexecuted = transactions.to_vec();
                break;
            }
        }
        Ok(())
    }

    fn limit_unhashed_writes(&mut self, services: &LedgerServices) -> Result<(), LocalFault> {
        let write_count = self.builder.get_unhashed_write_count() as u64;
        if self.root_budget.is_exceeded(write_count) {
            self.stream.announce_root();
            let start_us = services.clocks.wall.now_us();
            self.builder.compute_root()?;
            let elapsed_us = services.clocks.wall.now_us().saturating_sub(start_us);
            self.root_budget.record_hashing(write_count, elapsed_us);
        }
        Ok(())
    }

    /// Returns whether this is the block for `view` and `slot`.
    pub fn has_position(&self, view: &ViewContext, slot: u64) -> bool {
        (self.view, self.slot) == (*view, slot)
    }

    /// Queues the transactions of a discarded draft. Their senders offer them only once per view.
    pub fn inherit_transactions(&mut self, draft: Self) {
        self.unexecuted
            .extend(draft.builder.into_transactions().chain(draft.unexecuted));
    }

    /// Sends the chunks so far, and later ones at once. The seal is due after `build_time`.
    pub fn publish(&mut self, services: &LedgerServices, build_time: Duration) {
        self.seal_time_us = compute_seal_time_us(services, build_time);
        self.stream.release_chunks();
    }

    /// Ends the stream and returns the block.
    pub fn seal(mut self, services: &LedgerServices) -> Result<(Block, ChainState), LocalFault> {
        self.stream.announce_root();
        let (block, state) = self.builder.seal()?;
        self.stream.send_seal(block.header.clone());
        services.inbox.close_round(self.round);
        Ok((block, state))
    }
}

fn compute_seal_time_us(services: &LedgerServices, build_time: Duration) -> u64 {
    let now_us = services.clocks.wall.now_us();
    now_us.saturating_add(build_time.as_micros() as u64)
}
