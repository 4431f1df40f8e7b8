//! Typed events for a simulation that runs nodes on its own thread. Other threads discard them.

use std::cell::RefCell;

/// A step that the simulation checks, counts or charges time for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum NodeEvent {
    /// The producer signed `vote` in a view.
    VoteSigned {
        epoch: u64,
        view: u64,
        vote: SignedVote,
    },
    /// The node told the engine that `block_id` is replayed and on its disk.
    BlockCertified { block_id: [u8; 32], height: u64 },
    /// The engine asked that about a block that is final, and it is not on the disk yet.
    CertificationAwaitsFinalBlock,
    /// The rejoin gate refused a vote.
    VoteWithheld,
    /// The rejoin gate permitted the nullify vote of a stalled view.
    NullifyReleased { epoch: u64, view: u64 },
    /// A peer's rejoin gate asked this producer what it knows.
    PollRequestReceived,
    /// The rejoin gate finished its poll.
    GateOpened,
    /// A corrupt voting record was replaced.
    VotingRecordRepaired,
    /// A view made no block, for `reason`.
    TurnSkipped { reason: &'static str },
    /// The leader sent the first chunk of a block.
    StreamStarted { epoch: u64, view: u64 },
    /// The leader proposed the last block of its epoch again.
    BoundaryRepeated,
    /// The leader dropped a draft for another parent or slot.
    DraftDiscarded,
    /// The leader sent a chunk again to a voter that missed it.
    ChunkRepaired,
    /// The leader streamed a receipt.
    ReceiptStreamed {
        /// Its encoded size.
        byte_count: usize,
    },
    /// The leader declined because it had not replayed the parent.
    ParentMissing,
    /// The node asked a producer for a block whose stream was incomplete.
    BlockRequested,
    /// The block `block_id` breaks `rule`.
    BlockRejected {
        block_id: [u8; 32],
        rule: &'static str,
    },
    /// The node executed or replayed `count` transactions.
    TransactionsExecuted { count: usize },
    /// A run has used the fuel of one more checkpoint interval.
    FuelIntervalUsed,
    /// A run accesses a key that can be on disk, after `previous_count` others.
    ColdKeyAccessed { previous_count: u32 },
    /// The producer sent its share of `message`, for the tickets of the block at `height`.
    SeedShareSent {
        height: u64,
        message: [u8; 32],
        subject: [u8; 32],
        signature: [u8; 48],
    },
    /// A run of a transaction has made its first draw from `seed`.
    RandomDrawn {
        transaction_id: [u8; 32],
        seed: [u8; 32],
        first_byte: u8,
    },
}

/// A vote of the consensus engine, with the id of its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(
    missing_docs,
    reason = "docs/internals/consensus.md describes the votes"
)]
pub enum SignedVote {
    Notarize {
        block_id: [u8; 32],
        parent_view: u64,
    },
    Nullify,
    Finalize {
        block_id: [u8; 32],
        parent_view: u64,
    },
}

type Observer = Box<dyn Fn(NodeEvent)>;

thread_local! {
    static OBSERVER: RefCell<Option<Observer>> = const { RefCell::new(None) };
}

/// Passes `event` to the calling thread's observer, if it has one.
pub fn emit_event(event: NodeEvent) {
    OBSERVER.with_borrow(|observer| observer.iter().for_each(|observe| observe(event)));
}

/// Restores the thread's previous observer when it is dropped.
pub struct ObserverGuard(Option<Observer>);

/// Makes `observe` the calling thread's observer.
pub fn observe_events(observe: impl Fn(NodeEvent) + 'static) -> ObserverGuard {
    ObserverGuard(OBSERVER.replace(Some(Box::new(observe))))
}

impl Drop for ObserverGuard {
    fn drop(&mut self) {
        OBSERVER.set(self.0.take());
    }
}
