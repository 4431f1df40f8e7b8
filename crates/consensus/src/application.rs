//! The interface between consensus and the node.

use meterchain_types::{Certificate, Hash, Name};
use tokio::sync::oneshot::Receiver;

use crate::SkipReason;

/// The position that a proposal must occupy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ViewContext {
    /// The epoch.
    pub epoch: u64,
    /// The view. Each epoch starts at view 1.
    pub view: u64,
    /// The parent's view, or 0 if the parent is the epoch's anchor.
    pub parent_view: u64,
    /// The parent block.
    pub parent_id: Hash,
}

/// Progress of consensus. After a restart, events from the journal are reported again.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Event {
    /// The engine entered `view`. Views only increase within an epoch.
    ViewEntered { epoch: u64, view: u64 },
    /// A quorum holds `block_id`. The block can still be invalid or abandoned.
    Notarized {
        epoch: u64,
        view: u64,
        block_id: Hash,
    },
    /// This producer's vote to finalize `block_id` is on its disk, and has been sent.
    FinalizeVoteSynced { block_id: Hash },
    /// A quorum voted to skip `view`.
    Nullified { epoch: u64, view: u64 },
    /// The view that was nullified last made no block of its leader `producer`, for `reason`.
    TurnSkipped { producer: Name, reason: SkipReason },
    /// A block and its ancestors are final. The node may not have the block yet.
    Finalized(Certificate),
    /// The gate's poll has finished, and `view` is the highest view with a certificate.
    /// The highest finalization that the poll found is reported before this event.
    Synchronized { epoch: u64, view: u64 },
    /// A peer claims, without proof, to be in the later epoch `epoch`. Repeats with each heartbeat.
    PeerAhead { epoch: u64 },
    /// `producer` sent conflicting votes.
    Equivocation { producer: Name },
}

/// The node, as consensus sees it. No method may block. Consensus cancels a request by dropping
/// its receiver.
pub trait Application: Clone + Send + Sync + 'static {
    /// Builds a block and returns its id, or returns the parent's id if that block is the last of
    /// the current epoch. Dropping the sender declines the view at once. It is never called twice
    /// for one view, even across restarts.
    fn propose(&self, context: ViewContext) -> Receiver<Hash>;

    /// Returns whether `block_id` is a block for `context` that is not known to be invalid. `false` gives the
    /// view up, so the request stays pending while data is missing or the block is slightly early by the local clock.
    fn verify(&self, context: ViewContext, block_id: Hash) -> Receiver<bool>;

    /// Returns true once the notarized `block_id` is replayed and synced to disk, and false if it is
    /// invalid. For the last block of an epoch, `view` can exceed the view in its header.
    fn certify(&self, epoch: u64, view: u64, block_id: Hash) -> Receiver<bool>;

    /// Returns, once the block is known, whether it is the last of its epoch. After such a block,
    /// consensus accepts only the same block again, without calling `verify`.
    fn is_epoch_boundary(&self, block_id: Hash) -> Receiver<bool>;

    /// Returns `None` while no disk operation is pending, and else a number that changes when one ends.
    fn get_disk_operation(&self) -> Option<u64> {
        None
    }

    /// Returns a number that changes with each step of this node's block, and throughout a long run.
    fn get_build_step(&self) -> Option<u64> {
        None
    }

    /// Reports progress.
    fn report(&self, event: Event);
}
