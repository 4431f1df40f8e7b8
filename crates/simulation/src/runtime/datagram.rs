//! UDP sockets with latency, loss, reordering and partitions.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::SystemTime;

use commonware_runtime::Clock;
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use meterchain_transport::DatagramSocket;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{ProcessContext, SimulatedNetwork};
use crate::machine::Machine;

/// The source, the bytes and the size of each datagram.
type Batch = (SocketAddr, Vec<u8>, usize);

/// The datagrams on their way to one socket.
pub(super) struct DatagramQueue {
    machine: Arc<Machine>,
    /// By arrival time.
    batches: Mutex<BTreeMap<SystemTime, Vec<Batch>>>,
    change_signal: Notify,
}

struct SimulatedSocket {
    address: SocketAddr,
    network: Arc<SimulatedNetwork>,
    queue: Arc<DatagramQueue>,
}

impl ProcessContext {
    pub fn bind_datagram_socket(&self, address: SocketAddr) -> Arc<dyn DatagramSocket> {
        let queue = Arc::new(DatagramQueue {
            machine: self.machine.clone(),
            batches: Mutex::default(),
            change_signal: Notify::new(),
        });
        let network = self.network.clone();
        (network.datagram_queues.lock()).insert(address, queue.clone());
        Arc::new(SimulatedSocket {
            address,
            network,
            queue,
        })
    }
}

impl DatagramSocket for SimulatedSocket {
    fn send_datagrams(
        &self,
        address: SocketAddr,
        bytes: Vec<u8>,
        datagram_bytes: usize,
    ) -> BoxFuture<'_, ()> {
        let source = &self.queue.machine;
        let queue = self.network.datagram_queues.lock().get(&address).cloned();
        if let Some(queue) = queue
            && !self.network.is_blocked((source.index, queue.machine.index))
            && ![source, &queue.machine]
                .iter()
                .any(|machine| machine.conditions.lock().blocks_datagrams)
        {
            let transit_time = source.draw_transit_time(&queue.machine);
            // A limited link spaces the datagrams of a batch.
            let is_limited = [source, &queue.machine]
                .iter()
                .any(|machine| machine.conditions.lock().link_kbit_per_second.is_some());
            for bytes in bytes.chunks(if is_limited {
                datagram_bytes
            } else {
                bytes.len()
            }) {
                let arrival_time = source.transfer_bytes(&queue.machine, bytes.len(), transit_time);
                let datagrams = bytes
                    .chunks(datagram_bytes)
                    .filter(|_| !source.draw_packet_loss(&queue.machine, 1));
                let batch = (
                    self.address,
                    Vec::from_iter(datagrams).concat(),
                    datagram_bytes,
                );
                queue
                    .batches
                    .lock()
                    .entry(arrival_time)
                    .or_default()
                    .push(batch);
            }
            queue.change_signal.notify_one();
        }
        std::future::ready(()).boxed()
    }

    fn receive_datagrams<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> BoxFuture<'a, (SocketAddr, usize)> {
        let (queue, clock) = (&self.queue, &self.queue.machine.clock);
        async move {
            loop {
                let arrival_time = match queue.batches.lock().first_entry() {
                    Some(mut entry) if *entry.key() <= clock.current() => {
                        let (source, bytes, datagram_bytes) = entry.get_mut().remove(0);
                        if entry.get().is_empty() {
                            entry.remove();
                        }
                        *buffer = bytes;
                        return (source, datagram_bytes);
                    }
                    entry => entry.map(|entry| *entry.key()),
                };
                tokio::select! {
                    biased;
                    () = queue.change_signal.notified() => {}
                    Some(()) = OptionFuture::from(arrival_time.map(|time| clock.sleep_until(time))) => {}
                }
            }
        }
        .boxed()
    }
}
