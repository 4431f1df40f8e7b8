//! One client connection and the resources that it holds.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::task::AbortHandle;

use super::ConnectionTable;
use super::refusal_budget::LastRefusal;

/// A connection that has a request or a stream in progress counts as this many times less idle.
const BUSY_IDLE_DIVISOR: u64 = 16;

/// What the node has a limited amount of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Connections,
    Streams,
    /// The memory of requests in progress and of responses that have not been sent.
    Bytes,
}

impl Resource {
    pub const ALL: [Self; 3] = [Self::Connections, Self::Streams, Self::Bytes];
}

pub struct Connection {
    pub id: u64,
    pub client: IpAddr,
    pub last_refusal: LastRefusal,
    table: Arc<ConnectionTable>,
    usage: Mutex<Usage>,
    task: OnceLock<AbortHandle>,
    is_closing: AtomicBool,
}

#[derive(Default)]
struct Usage {
    amounts: [usize; 3],
    /// The sum of each lease's amount times its start time.
    weighted_start_us: [u128; 3],
    last_activity_us: u64,
}

impl Connection {
    /// All connections to the admin address count as this client, which no peer can be. Operators
    /// therefore have a share of their own, even at the address of the players' proxy.
    pub const ADMIN_CLIENT: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

    pub fn is_admin(&self) -> bool {
        self.client == Self::ADMIN_CLIENT
    }

    pub(super) fn new(id: u64, client: IpAddr, table: Arc<ConnectionTable>) -> Self {
        let connection = Self {
            id,
            client,
            last_refusal: LastRefusal::default(),
            usage: Mutex::default(),
            task: OnceLock::new(),
            is_closing: AtomicBool::new(false),
            table,
        };
        connection.add_usage(Resource::Connections, 1, connection.table.get_time_us());
        connection
    }

    /// Sets the task that [`Self::close`] aborts.
    pub fn set_task(&self, task: AbortHandle) {
        self.task.get_or_init(|| task);
    }

    /// Drops the socket, and with it every request and response of this connection.
    pub fn close(&self) {
        self.is_closing.store(true, Ordering::Relaxed);
        if let Some(task) = self.task.get() {
            task.abort();
        }
    }

    /// Counts `amount` against the limit of `resource` until the lease is dropped. This always
    /// succeeds; the table closes connections when the total exceeds the limit.
    pub fn acquire_lease(self: &Arc<Self>, resource: Resource, amount: usize) -> Lease {
        let mut lease = Lease {
            connection: self.clone(),
            resource,
            amount: 0,
            start_us: self.table.get_time_us(),
        };
        lease.add_amount(amount);
        lease
    }

    /// Returns `buffer` as bytes that count against the memory limit until they have been sent.
    pub fn lease_buffer(self: &Arc<Self>, buffer: Vec<u8>) -> Bytes {
        self.acquire_lease(Resource::Bytes, buffer.capacity())
            .attach_to(buffer)
    }

    pub(super) fn is_closing(&self) -> bool {
        self.is_closing.load(Ordering::Relaxed)
    }

    /// Returns the time since the last request, or `None` if a request or a stream is in progress.
    pub(super) fn get_idle_us(&self, now_us: u64) -> Option<u64> {
        let usage = self.usage.lock();
        (!usage.is_busy()).then(|| now_us.saturating_sub(usage.last_activity_us))
    }

    /// Returns the held amount of `resource`, and a score that orders connections for eviction.
    ///
    /// The score of memory and streams is the amount times how long it has been held, so a client that
    /// reads a large response quickly outlasts one that stalls on a smaller one.
    pub(super) fn measure_usage(&self, resource: Resource, now_us: u64) -> (usize, u128) {
        let (usage, index) = (self.usage.lock(), resource as usize);
        let amount = usage.amounts[index];
        let score = if resource == Resource::Connections {
            let divisor = if usage.is_busy() {
                BUSY_IDLE_DIVISOR
            } else {
                1
            };
            (now_us.saturating_sub(usage.last_activity_us) / divisor).into()
        } else {
            (amount as u128 * u128::from(now_us)).saturating_sub(usage.weighted_start_us[index])
        };
        (amount, score)
    }

    fn add_usage(&self, resource: Resource, amount: usize, start_us: u64) {
        let mut usage = self.usage.lock();
        usage.amounts[resource as usize] += amount;
        usage.weighted_start_us[resource as usize] += amount as u128 * u128::from(start_us);
        usage.last_activity_us = usage.last_activity_us.max(start_us);
        drop(usage);
        self.table.add_total(resource, amount);
    }
}

impl Usage {
    fn is_busy(&self) -> bool {
        self.amounts[Resource::Streams as usize] + self.amounts[Resource::Bytes as usize] > 0
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.table.remove_connection(self);
    }
}

/// An amount of a resource that a connection holds.
pub struct Lease {
    connection: Arc<Connection>,
    resource: Resource,
    amount: usize,
    start_us: u64,
}

impl Lease {
    pub fn add_amount(&mut self, amount: usize) {
        self.amount += amount;
        self.connection
            .add_usage(self.resource, amount, self.start_us);
    }

    /// Returns `buffer` as bytes that keep this lease until their last reference is dropped.
    pub fn attach_to(self, buffer: impl AsRef<[u8]> + Send + 'static) -> Bytes {
        struct LeasedBuffer<T> {
            buffer: T,
            _lease: Lease,
        }
        impl<T: AsRef<[u8]>> AsRef<[u8]> for LeasedBuffer<T> {
            fn as_ref(&self) -> &[u8] {
                self.buffer.as_ref()
            }
        }
        Bytes::from_owner(LeasedBuffer {
            buffer,
            _lease: self,
        })
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let (mut usage, index) = (self.connection.usage.lock(), self.resource as usize);
        usage.amounts[index] -= self.amount;
        usage.weighted_start_us[index] -= self.amount as u128 * u128::from(self.start_us);
        drop(usage);
        self.connection
            .table
            .subtract_total(self.resource, self.amount);
    }
}
