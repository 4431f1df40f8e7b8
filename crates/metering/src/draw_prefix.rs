//! Lets a leader's second run of a transaction reach the draw as its first one did.
//!
//! Whether a run is repeated can depend on its draw: a loss can scan, conflict or wait for the disk.
//! If the CPU clock could end the second run before the draw, a player could cancel only losses.

use meterchain_types::Input;
use parking_lot::Mutex;
use smallvec::SmallVec;

/// The inputs and checkpoints of a run before its first draw.
#[derive(Clone, Debug, Default)]
pub(crate) struct DrawPrefix {
    pub inputs: SmallVec<[Input; 2]>,
    /// None of these checkpoints stopped the run.
    pub checkpoint_count: u32,
}

/// The prefix of the latest run of one transaction that has drawn. Runs on all threads share it.
#[derive(Default)]
pub struct SharedDrawPrefix(Mutex<Option<DrawPrefix>>);

impl SharedDrawPrefix {
    pub(crate) fn get_prefix(&self) -> Option<DrawPrefix> {
        self.0.lock().clone()
    }

    pub(crate) fn set_prefix(&self, prefix: DrawPrefix) {
        *self.0.lock() = Some(prefix);
    }
}
