//! Chooses which transactions a leader executes next.

use std::time::Duration;

use meterchain_mempool::{Cursor, Mempool};
use meterchain_types::{BlockEntry, SignedTransaction, TransactionId};

use crate::forwarding::Inbox;
use crate::wire::Round;

/// The number of transactions that one batch takes from each of the mempool and the inbox.
const BATCH_TRANSACTION_COUNT: usize = 768;

/// What the block can still use. The build enforces it, so a source may exceed it.
#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "selection is by count")]
pub(super) struct Allowance {
    pub time: Duration,
    pub fuel: u64,
    pub byte_count: u64,
}

pub(super) struct Batch {
    /// Correctly signed transactions, in the order of their priority.
    pub transactions: Vec<SignedTransaction>,
    /// Whether more transactions are waiting, so that the next step must not pause.
    pub has_backlog: bool,
}

/// The local and the forwarded transactions for one round's block. It returns each at most once.
pub(super) struct TransactionSource {
    round: Round,
    mempool: Mempool,
    inbox: Inbox,
    cursor: Cursor,
}

impl TransactionSource {
    pub fn new(round: Round, mempool: Mempool, inbox: Inbox) -> Self {
        Self {
            round,
            mempool,
            inbox,
            cursor: Cursor::default(),
        }
    }

    /// The build executes the whole batch before it takes another, unless the block ends first.
    pub fn take_batch(
        &mut self,
        _allowance: Allowance,
        is_on_branch: impl Fn(&TransactionId) -> bool,
    ) -> Batch {
        let limit = BATCH_TRANSACTION_COUNT;
        let mut transactions = self.mempool.select(&mut self.cursor, limit, &is_on_branch);
        let (forwarded, has_more) = self.inbox.take(self.round, limit, &is_on_branch);
        let has_backlog = has_more || transactions.len() >= limit;
        transactions.extend(forwarded);
        Batch {
            transactions,
            has_backlog,
        }
    }

    /// Reports the `entries` that one step added to the block in `elapsed` real time.
    pub fn record_entries(&mut self, _entries: &[BlockEntry], _elapsed: Duration) {}

    /// Drops what the block had no room for. The senders offer it to the next leader.
    pub fn close(self) {
        self.inbox.close_round(self.round);
    }
}
