//! Overlaps the disk reads of a batch, whose keys are known only by running its transactions.
//!
//! Once the executing thread has waited for the disk, it runs the following transactions on a view
//! that only starts their reads, and discards the results. It goes on for as long as those runs
//! find reads to start, so a state that is in memory costs nothing.
//!
//! A contract can tell that the view is false, and then take a path that no leader has timed. The
//! discarded runs therefore get only as much real time as the reads that they can save.

use std::cell::Cell;

use meterchain_metering::{RunCost, RunKind};
use meterchain_state::{PrefetchingReader, get_disk_wait_count};

use crate::batch::Batch;
use crate::block_state::{BlockState, BlockWrites};
use crate::open_block::SharedBlock;
use crate::transaction_state::TransactionState;

/// Discarded runs may use this much fuel, about the time of a disk read, for each read that they
/// start or that was awaited.
const FUEL_PER_READ: u64 = 6_000_000;
/// They may take this long for each awaited read, and for each run that starts any. Only a run's
/// first read is one that the real run needs too.
const NS_PER_READ: u64 = 500_000;
/// The time to start one read, which counts against neither limit. It is the price of a cold key.
const NS_PER_STARTED_READ: u64 = 20_000;
/// One of them takes at most this long.
pub(crate) const MAX_DRY_RUN_NS: u64 = 8_000_000;
/// What a run counts in addition to its fuel.
const RUN_OVERHEAD_FUEL: u64 = 100_000;
/// A leader may end its batch early, so the reads of more distant transactions could be in vain.
const MAX_DISTANCE: usize = 256;
/// A transaction that missed a page can need the pages below it next. It runs again at most once
/// while this many others are executed.
const MIN_REPEAT_DISTANCE: usize = 32;
/// A run that has waited this often is restarted after a discarded run has started its other reads.
const MAX_WAITS_PER_RUN: u64 = 4;

/// Runs transactions on a view that only starts their disk reads, and discards the results.
pub(crate) struct DryRun<'a, B> {
    block: &'a SharedBlock,
    batch: B,
    parent: PrefetchingReader<'a>,
    /// The block's own table would remember the entries that the view leaves out.
    writes: BlockWrites,
}

impl<'a, B: Batch> DryRun<'a, B> {
    pub fn new(block: &'a SharedBlock, batch: &B) -> Self {
        Self {
            block,
            batch: batch.with_kind(RunKind::Dry),
            parent: PrefetchingReader::new(&block.parent.state),
            writes: BlockWrites::new(0),
        }
    }

    /// Runs transaction `index` until it has started about `max_read_count` reads. `is_cancelled`
    /// gets their number so far.
    pub fn run_transaction(
        &self,
        index: usize,
        max_read_count: u64,
        is_cancelled: &dyn Fn(u64) -> bool,
    ) -> RunCost {
        let view = BlockState::new(&self.parent, &self.writes);
        let read_count = Cell::new(0_u64);
        let count_reads = || {
            read_count.update(|count| count.saturating_add(self.parent.take_miss_count()));
            read_count.get()
        };
        let should_stop = || count_reads() >= max_read_count || is_cancelled(read_count.get());
        let mut state = TransactionState::new(view, None);
        let attempt = (self.batch).check_and_run(index, self.block, &mut state, &should_stop);
        RunCost {
            started_read_count: count_reads(),
            ..attempt.map_or(RunCost::default(), |attempt| attempt.cost)
        }
    }
}

pub(crate) struct Lookahead {
    /// The value of [`get_disk_wait_count`] that has been accounted for.
    wait_count: u64,
    /// The first transaction that has had no discarded run.
    next_index: usize,
    /// The transactions whose latest discarded run started a read, in ascending order.
    missed_indexes: Vec<usize>,
    next_repeat_index: usize,
    /// The real time that the discarded runs may take in total.
    allowed_ns: u64,
    /// The real time that they have taken.
    used_ns: u64,
}

impl Lookahead {
    pub fn new() -> Self {
        Self {
            wait_count: get_disk_wait_count(),
            next_index: 0,
            missed_indexes: Vec::new(),
            next_repeat_index: 0,
            allowed_ns: 0,
            used_ns: 0,
        }
    }

    fn count_new_waits(&self) -> u64 {
        get_disk_wait_count().wrapping_sub(self.wait_count)
    }

    fn allow_reads(&mut self, read_count: u64) {
        self.allowed_ns = (self.allowed_ns).saturating_add(read_count.saturating_mul(NS_PER_READ));
    }

    /// Tells whether the current run should stop, and be repeated after [`Self::start_reads`].
    pub fn is_run_stalled(&self) -> bool {
        self.count_new_waits() >= MAX_WAITS_PER_RUN
    }

    /// Starts the reads of the transactions from `index` on, if the calling thread has waited for
    /// the disk since the previous call.
    pub fn start_reads(
        &mut self,
        block: &SharedBlock,
        batch: &impl Batch,
        index: usize,
        is_cancelled: &dyn Fn() -> bool,
    ) {
        let mut available_fuel = self.count_new_waits().saturating_mul(FUEL_PER_READ);
        if available_fuel == 0 {
            return;
        }
        self.allow_reads(self.count_new_waits());
        let mut indexes = Vec::from_iter(self.is_run_stalled().then_some(index));
        if index >= self.next_repeat_index {
            indexes.extend(
                self.missed_indexes
                    .drain(..)
                    .filter(|missed| *missed > index),
            );
            self.next_repeat_index = index.saturating_add(MIN_REPEAT_DISTANCE);
        }
        let first_new_index = self.next_index.max(index.saturating_add(1));
        indexes.extend(first_new_index..batch.len().min(index.saturating_add(MAX_DISTANCE)));

        let dry_run = DryRun::new(block, batch);
        for index in indexes {
            let limit_ns = (self.allowed_ns.saturating_sub(self.used_ns)).min(MAX_DRY_RUN_NS);
            if available_fuel == 0 || limit_ns == 0 || is_cancelled() {
                break;
            }
            let get_elapsed_ns = block.chain.start_stopwatch();
            let get_used_ns = |read_count: u64| {
                get_elapsed_ns().saturating_sub(read_count.saturating_mul(NS_PER_STARTED_READ))
            };
            let should_stop = |read_count| get_used_ns(read_count) >= limit_ns || is_cancelled();
            let RunCost {
                fuel,
                started_read_count: miss_count,
                ..
            } = dry_run.run_transaction(index, batch.get_read_limit(index), &should_stop);
            self.used_ns = self.used_ns.saturating_add(get_used_ns(miss_count));
            self.allow_reads(miss_count.min(1));
            self.missed_indexes
                .extend((miss_count > 0).then_some(index));
            self.next_index = self.next_index.max(index.saturating_add(1));
            available_fuel = available_fuel
                .saturating_add(miss_count.saturating_mul(FUEL_PER_READ))
                .saturating_sub(fuel.saturating_add(RUN_OVERHEAD_FUEL));
        }
        self.wait_count = get_disk_wait_count();
    }
}
