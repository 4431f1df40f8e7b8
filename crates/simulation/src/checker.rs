//! The one true history, against which everything that a node reports is checked. A violation
//! panics, which ends the run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meterchain_chain::{Chain, ChainState};
use meterchain_crypto::verify_certificate;
use meterchain_platform::{SignedVote, WorkerPool, observe_events};
use meterchain_storage::{HistoryStore, MemoryFileSystem, StateStore};
use meterchain_types::{
    Block, BlockEntry, FinalBlock, Genesis, Hash, Input, Name, SignedHeader, TransactionId,
    get_block_time_us, get_encoded_length,
};
use parking_lot::Mutex;

use crate::cluster::studio::Studio;
use crate::coin::DrawLog;
use crate::scenario::MAX_COMMON_CLOCK_OFFSET_MS;
use crate::ticket_adversary::TicketAdversary;
use crate::timer_log::TimerLog;

/// Only the calls of `Fault::LargeReceipt` have receipts of this size.
pub(crate) const LARGE_RECEIPT_BYTES: usize = 1_900;

/// A quorum includes a producer whose clock is at most the common offset ahead. It votes up to
/// 100 ms early, and as a leader it may date a block one slot after such a parent.
const MAX_BLOCK_LEAD_US: u64 = (MAX_COMMON_CLOCK_OFFSET_MS as u64 + 100 + 500) * 1_000;

pub(crate) type SharedChecker = Arc<Mutex<Checker>>;
/// A machine index, an epoch and a view.
type VoterView = (usize, u64, u64);

pub(crate) struct Checker {
    pub chain: Chain,
    pub counters: crate::Counters,
    pub draws: DrawLog,
    pub tickets: TicketAdversary,
    pub timers: TimerLog,
    pub studio: Option<Studio>,
    pub is_halt_expected: bool,
    /// The block log of each running process, by machine index.
    pub block_logs: BTreeMap<usize, HistoryStore>,
    /// The true time at which each transfer of the steady load was submitted.
    pub submission_times_us: BTreeMap<TransactionId, u64>,
    pub latencies_ms: Vec<u64>,
    pub final_submission_times_ms: Vec<u64>,
    pub entry_counts: Vec<usize>,
    pub producers: Vec<(u64, Name)>,
    /// The state after each final block, by height.
    states: Vec<ChainState>,
    final_transactions: BTreeSet<TransactionId>,
    /// The size of the final blocks since the last one with a certificate of its own.
    run_bytes: u64,
    /// Blocks that a node has replayed and stored, by height and id.
    candidates: BTreeMap<u64, BTreeMap<Hash, Block>>,
    /// Each charged account's scaled usage and last charged slot, computed without the node's code.
    windows: BTreeMap<Name, (u128, u64)>,
    /// The rule that each forged block breaks.
    forged_blocks: BTreeMap<Hash, &'static str>,
    /// The machines that rejected each block.
    rejections: BTreeMap<Hash, BTreeSet<usize>>,
    votes: BTreeMap<VoterView, BTreeSet<SignedVote>>,
    released_votes: BTreeSet<VoterView>,
    started_streams: BTreeSet<VoterView>,
    /// The epoch, view and block of each machine's last finalize vote with its current disk.
    last_finalize_votes: BTreeMap<usize, ((u64, u64), Hash)>,
}

impl Checker {
    pub fn new(genesis: &Genesis) -> Self {
        let chain = Chain::new(genesis.compute_chain_id(), WorkerPool::inline());
        let empty_state = StateStore::open(Arc::new(MemoryFileSystem::default()))
            .unwrap()
            .get_empty_state();
        let (_, state) = chain.create_genesis(genesis, empty_state).unwrap();
        // Compiling during a transaction reads the CPU clock, which would make the first run differ.
        chain.prepare_contracts(&state).unwrap();
        let mut tickets = TicketAdversary::default();
        tickets.record_dealing(&state);
        Self {
            chain,
            counters: BTreeMap::new(),
            draws: DrawLog::default(),
            tickets,
            timers: TimerLog::default(),
            studio: None,
            is_halt_expected: false,
            block_logs: BTreeMap::new(),
            submission_times_us: BTreeMap::new(),
            latencies_ms: Vec::new(),
            final_submission_times_ms: Vec::new(),
            entry_counts: Vec::new(),
            producers: Vec::new(),
            states: vec![state],
            final_transactions: BTreeSet::new(),
            run_bytes: 0,
            candidates: BTreeMap::new(),
            windows: BTreeMap::new(),
            forged_blocks: BTreeMap::new(),
            rejections: BTreeMap::new(),
            votes: BTreeMap::new(),
            released_votes: BTreeSet::new(),
            started_streams: BTreeSet::new(),
            last_finalize_votes: BTreeMap::new(),
        }
    }

    pub fn add_count(&mut self, name: impl Into<String>, count: u64) {
        if count > 0 {
            *self.counters.entry(name.into()).or_default() += count;
        }
    }

    /// Returns the state after the highest block that any node has reported as final.
    pub fn get_head(&self) -> &ChainState {
        self.states.last().unwrap()
    }

    /// Returns the ids of the final blocks, by height.
    pub fn list_block_ids(&self) -> Vec<Hash> {
        self.states.iter().map(|state| state.header.id()).collect()
    }

    pub fn is_final(&self, id: &TransactionId) -> bool {
        self.final_transactions.contains(id)
    }

    /// P1 and P2: `state` must be the state of the one final block at its height.
    pub fn check_state(&self, node_name: &str, state: &ChainState) {
        let expected = &self.states[state.header.height as usize].header;
        assert_eq!(
            (state.header.id(), state.state.root()),
            (expected.id(), expected.state_root),
            "{node_name} diverged at height {}",
            expected.height
        );
    }

    /// Compares a block that `node_name` reports before its replay with the chain, if that has reached it.
    pub fn check_certified_block(&self, node_name: &str, block: &Block) {
        let height = block.header.height;
        let state = self.states.get(height as usize);
        assert!(
            block.has_matching_body() && state.is_none_or(|state| state.header.id() == block.id()),
            "{node_name} reported a wrong block at height {height}"
        );
    }

    /// Replays and checks `block` if it is the first report of its height.
    pub fn extend_chain(
        &mut self,
        FinalBlock { block, certificate }: &FinalBlock,
        true_time_us: u64,
    ) {
        let (parent, height) = (self.get_head(), block.header.height);
        if height <= parent.header.height {
            return;
        }
        assert!(
            !self.is_halt_expected,
            "block {height} became final during a halt"
        );
        if let Some(certificate) = certificate {
            assert_eq!(
                certificate.block_id,
                block.id(),
                "block {height} has the certificate of another block"
            );
            verify_certificate(
                &self.chain.id(),
                block.header.incarnation,
                &parent.epoch,
                certificate,
            )
            .unwrap();
        }
        // This replay takes none of the node's time.
        let _observer = observe_events(|_| ());
        let state = self
            .chain
            .apply_block(parent, block)
            .unwrap_or_else(|error| panic!("final block {height} is invalid: {error}"));
        let missed_slot_count = if height > 1 {
            block.header.slot - parent.header.slot - 1
        } else {
            0
        };
        self.add_count("chain.missed_slots", missed_slot_count);
        let block_time_us = get_block_time_us(block.header.slot).unwrap();
        assert!(
            block_time_us <= true_time_us + MAX_BLOCK_LEAD_US,
            "final block {height} is dated ahead"
        );
        let genesis_time_us = get_block_time_us(self.states[0].header.slot).unwrap();
        let mut previous_time_us = block_time_us - 500_000;
        for entry in block.entries.iter() {
            let id = entry.transaction.id();
            assert!(
                self.final_transactions.insert(id),
                "transaction {id} is final twice"
            );
            if let Some(time_us) = self.submission_times_us.remove(&id) {
                self.latencies_ms.push((true_time_us - time_us) / 1_000);
                (self.final_submission_times_ms).push((time_us - genesis_time_us) / 1_000);
            }
            check_inputs(entry, &mut previous_time_us, block_time_us);
            self.draws.record_final_entry(entry, block.header.seed());
            let is_large = get_encoded_length(&entry.receipt) >= LARGE_RECEIPT_BYTES;
            self.add_count("chain.large_receipts", is_large.into());
            self.charge_payer(entry, block.header.slot);
            if let Some(studio) = &mut self.studio
                && let Some(counter) = studio.apply_entry(entry, block.header.slot)
            {
                self.add_count(counter, 1);
            }
            self.add_count(
                format!(
                    "receipt.{}",
                    entry
                        .receipt
                        .error_code
                        .map_or("executed", |code| code.as_str())
                ),
                1,
            );
        }
        for (name, expected) in &self.windows {
            let window = state.get_account(name).unwrap().unwrap().window;
            assert_eq!(
                (window.scaled_usage, window.last_charged_slot),
                *expected,
                "usage window of {name} at height {height}"
            );
        }
        let (call_count, late_call_count) = self.timers.apply_block(block);
        self.add_count("timers.calls", call_count);
        self.add_count("timers.late_calls", late_call_count);
        self.tickets.apply_block(block);
        self.tickets.record_dealing(&state);
        self.entry_counts.push(block.entries.len());
        self.producers.push((
            (true_time_us - genesis_time_us) / 1_000,
            block.header.producer,
        ));
        self.count_overlapping_candidates(block);
        self.run_bytes += get_encoded_length(block) as u64;
        if certificate.is_some() {
            let maximum = self
                .counters
                .entry("chain.most_mebibytes_under_a_certificate".to_owned())
                .or_default();
            *maximum = (std::mem::take(&mut self.run_bytes) >> 20).max(*maximum);
        }
        self.add_count("chain.final_blocks", 1);
        self.add_count(
            format!("chain.version_{}_blocks", block.header.protocol_version),
            1,
        );
        self.add_count(
            "chain.epoch_changes",
            block.header.next_epoch.is_some().into(),
        );
        self.states.push(state);
    }

    pub fn record_candidates(&mut self, blocks: Vec<Block>) {
        let final_height = self.get_head().header.height;
        for block in blocks
            .into_iter()
            .filter(|block| block.header.height > final_height)
        {
            self.candidates
                .entry(block.header.height)
                .or_default()
                .insert(block.id(), block);
        }
    }

    /// Counts the abandoned candidates that share a transaction with `block`. Each leader prefers other
    /// transactions of a backlog, so a candidate is compared with one block of each.
    fn count_overlapping_candidates(&mut self, block: &Block) {
        let ids: BTreeSet<_> = block
            .entries
            .iter()
            .map(|entry| entry.transaction.id())
            .collect();
        let (height, rotation_length) = (
            block.header.height,
            self.get_head().epoch.producers.len() as u64,
        );
        self.candidates
            .retain(|candidate_height, _| candidate_height + rotation_length > height);
        let mut overlap_count = 0;
        let mut competing_count = 0;
        for (candidate_height, candidates) in self.candidates.range_mut(..=height) {
            candidates.remove(&block.id());
            let overlaps = |candidate: &Block| {
                candidate
                    .entries
                    .iter()
                    .any(|entry| ids.contains(&entry.transaction.id()))
            };
            let count = candidates
                .extract_if(.., |_, candidate| overlaps(candidate))
                .count();
            overlap_count += count;
            if *candidate_height == height {
                competing_count = count;
            }
        }
        self.add_count(
            "fork_switch.overlapping_at_one_height",
            competing_count as u64,
        );
        self.add_count("fork_switch.overlapping_blocks", overlap_count as u64);
    }

    fn charge_payer(&mut self, entry: &BlockEntry, slot: u64) {
        let charged_us = u128::from(entry.receipt.charged_us());
        if charged_us > 0 {
            let (scaled_usage, last_charged_slot) = self
                .windows
                .entry(entry.transaction.get_payer())
                .or_default();
            let remaining_slots = 172_800_u128.saturating_sub((slot - *last_charged_slot).into());
            *scaled_usage = *scaled_usage * remaining_slots / 172_800 + charged_us * 1_000;
            *last_charged_slot = slot;
        }
    }

    pub fn record_forgery(&mut self, block_id: Hash, rule: &'static str) {
        self.forged_blocks.insert(block_id, rule);
    }

    /// A node may reject only a forged block, and only under the rule that the block breaks.
    pub fn check_rejection(&mut self, machine_index: usize, block_id: Hash, rule: &str) {
        let expected = self.forged_blocks.get(&block_id).copied();
        assert_eq!(
            Some(rule),
            expected,
            "verdict of machine {machine_index} on block {block_id}"
        );
        self.add_count(format!("rejected_block.{rule}"), 1);
        let machines = self.rejections.entry(block_id).or_default();
        machines.insert(machine_index);
        let maximum = self
            .counters
            .entry("node.most_rejections_of_a_block".to_owned())
            .or_default();
        *maximum = (machines.len() as u64).max(*maximum);
    }

    pub fn record_disk_replacement(&mut self, machine_index: usize) {
        self.last_finalize_votes.remove(&machine_index);
    }

    /// P1: a finalize vote promises that the block survives a power loss.
    pub fn check_recovered_blocks(
        &self,
        machine_index: usize,
        final_header: &SignedHeader,
        candidates: &[Block],
    ) {
        let Some((round, voted_id)) = self.last_finalize_votes.get(&machine_index) else {
            return;
        };
        let mut block_ids = candidates.iter().map(Block::id).chain([final_header.id()]);
        assert!(
            (final_header.epoch, final_header.view) >= *round
                || block_ids.any(|block_id| block_id == *voted_id),
            "machine {machine_index} lost the block that it voted to finalize: {voted_id}"
        );
    }

    /// P1: the answer that permits a finalize vote is given only for a block in the block log.
    pub fn check_certification(&self, machine_index: usize, block_id: Hash, height: u64) {
        let block_log = &self.block_logs[&machine_index];
        // A log that a fault has broken proves nothing.
        if let (Ok(final_height), Ok(candidate_ids)) =
            (block_log.get_final_height(), block_log.list_candidate_ids())
        {
            assert!(
                final_height >= Some(height) || candidate_ids.contains(&block_id),
                "machine {machine_index} certified block {height} before it had stored it"
            );
        }
    }

    /// A second stream in one view would reuse a seed whose draws the first has revealed.
    pub fn check_stream_start(&mut self, voter_view: VoterView) {
        assert!(
            self.started_streams.insert(voter_view),
            "(machine, epoch, view) {voter_view:?} started two block streams"
        );
    }

    pub fn record_release(&mut self, voter_view: VoterView) {
        self.released_votes.insert(voter_view);
    }

    /// An honest producer never signs conflicting votes, whatever happened to its disk. The one
    /// exception is a nullify vote that the gate releases to end a stall.
    pub fn check_vote(&mut self, voter_view: VoterView, vote: SignedVote) {
        use SignedVote::{Finalize, Notarize, Nullify};
        if let Finalize { block_id, .. } = vote {
            let (machine_index, epoch, view) = voter_view;
            self.last_finalize_votes
                .insert(machine_index, ((epoch, view), Hash(block_id)));
            assert!(
                !self.forged_blocks.contains_key(&Hash(block_id)),
                "(machine, epoch, view) {voter_view:?} voted to finalize a forged block"
            );
        }
        let votes = self.votes.entry(voter_view).or_default();
        let conflicting_vote = votes
            .iter()
            .copied()
            .find(|&earlier| match (earlier, vote) {
                (Notarize { .. }, Notarize { .. }) | (Finalize { .. }, Finalize { .. }) => {
                    earlier != vote
                }
                (Nullify, Finalize { .. }) | (Finalize { .. }, Nullify) => true,
                _ => false,
            });
        let is_new = votes.insert(vote);
        assert!(
            conflicting_vote.is_none()
                || (vote == Nullify && self.released_votes.contains(&voter_view)),
            "double vote at (machine, epoch, view) {voter_view:?}: {vote:?} after {conflicting_vote:?}"
        );
        self.add_count("consensus.votes", 1);
        if let Notarize { block_id, .. } = vote
            && self.forged_blocks.contains_key(&Hash(block_id))
        {
            self.add_count("consensus.notarize_votes_for_forgeries", is_new.into());
        }
        self.add_count(
            "gate.released_conflicts",
            (conflicting_vote.is_some() && is_new).into(),
        );
    }
}

/// P3: time stays in its slot and CPU readings stay within the bill, and neither decreases.
fn check_inputs(
    BlockEntry {
        transaction,
        receipt,
    }: &BlockEntry,
    previous_time_us: &mut u64,
    block_time_us: u64,
) {
    let (mut times, mut readings) = (vec![*previous_time_us], Vec::new());
    for input in &receipt.inputs {
        match input {
            Input::Time(time_us) => times.push(*time_us),
            Input::Cpu(reading_us) => readings.push(*reading_us),
            Input::Random(_) => {}
        }
    }
    *previous_time_us = times[times.len() - 1];
    times.push(block_time_us);
    readings.push(receipt.cpu_us);
    assert!(
        times.is_sorted() && readings.is_sorted(),
        "transaction {} has times {times:?} and CPU readings {readings:?}",
        transaction.id()
    );
}
