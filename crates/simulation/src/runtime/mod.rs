//! Commonware's deterministic runtime, with a disk and a network interface for each machine.

mod blob;
mod context;
mod datagram;
mod socket;
mod wake_queue;

pub(crate) use context::{ProcessContext, charge_execution, get_current_task, set_current_task};
pub(crate) use socket::SimulatedNetwork;
pub(crate) use wake_queue::WakeQueue;
