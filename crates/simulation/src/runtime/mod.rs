//! Commonware's deterministic runtime, with a disk and a network interface for each machine.

mod blob;
mod context;
mod datagram;
mod socket;
mod task_thread;
mod work;

pub(crate) use context::{ProcessContext, get_current_task, set_current_task};
pub(crate) use meterchain_testkit::WakeQueue;
pub(crate) use socket::SimulatedNetwork;
pub(crate) use task_thread::is_task_thread;
pub(crate) use work::{charge_execution, get_work_times};
