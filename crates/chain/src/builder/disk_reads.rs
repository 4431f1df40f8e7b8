//! Starts the disk reads of candidates without running them for the block.

use meterchain_metering::{AbandonReason, RunCost, TrialLimit};
use meterchain_types::SignedTransaction;

use super::{BlockBuilder, RunReport, RunStatus};
use crate::lookahead::{DryRun, MAX_STARTED_READ_COUNT};

impl BlockBuilder {
    /// While `is_saturated`, a run that may not wait for the disk starts no read, and neither does a dry one.
    pub fn set_disk_saturated(&mut self, is_saturated: bool) {
        self.is_disk_saturated = is_saturated;
    }

    /// Gives `transactions` a dry run each, in order, until `should_stop` returns true for the cost of
    /// one. A run whose `started_read_count` is 0 has found all its pages in memory.
    ///
    /// A dry run goes on beyond a draw, with other random bytes, so it also loads the pages for which the
    /// real run would have to wait. Each transaction must not have run, or its last run must have ended at a page miss:
    /// a cache that its own draw has filled must not decide when it runs.
    pub fn start_reads(
        &mut self,
        transactions: &[SignedTransaction],
        trial: TrialLimit,
        mut should_stop: impl FnMut(RunCost) -> bool,
    ) -> Vec<RunReport> {
        let batch = self.create_batch(transactions, trial);
        let (dry_run, mut runs) = (DryRun::new(&self.block.shared, &batch), Vec::new());
        // Without a read to start, the first miss tells all.
        let max_miss_count = if self.is_disk_saturated {
            1
        } else {
            MAX_STARTED_READ_COUNT
        };
        for index in 0..transactions.len() {
            let cost = dry_run.run_transaction(index, max_miss_count, &|_| false);
            runs.push(RunReport {
                index,
                status: RunStatus::Abandoned(AbandonReason::PageMiss),
                cost,
                error_code: None,
            });
            if should_stop(cost) {
                break;
            }
        }
        runs
    }
}
