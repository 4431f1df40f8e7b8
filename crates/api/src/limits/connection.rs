//! One client connection and the resources that it holds.

use std::hash::Hash;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use meterchain_types::Name;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use super::connection_table::EVICTION_INTERVAL;
use super::rate_limiter::RequestWindow;
use super::refusal_budget::LastRefusal;
use super::socket_index::SocketAdmission;
use super::{ConnectionTable, Flow};
use crate::error::{ApiError, ApiResult};

/// All connections to the admin address count as this client, which no peer can be. Operators
/// therefore have a share of their own, even at the address of the players' proxy.
const ADMIN_CLIENT: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

/// What the node has a limited amount of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Connections,
    Streams,
    /// The memory of requests in progress and of responses that have not been sent.
    Bytes,
    /// The memory of the waits for admitted transactions. Admission bounds it, so it closes no connection.
    WaitBytes,
}

impl Resource {
    pub const COUNT: usize = 4;
    /// The resources whose excess closes connections.
    pub const EVICTING: [Self; 3] = [Self::Connections, Self::Streams, Self::Bytes];
}

/// The other end of a connection.
#[derive(Clone, Copy)]
pub enum Peer {
    Client(IpAddr),
    /// A trusted proxy, whose connection counts for the client of its latest request.
    Proxy(IpAddr),
    Admin,
}

pub struct Connection {
    pub id: u64,
    pub is_admin: bool,
    pub is_from_proxy: bool,
    pub last_refusal: LastRefusal,
    pub request_window: RequestWindow,
    /// Wakes its waiters when the node's staleness or protocol version changes, and at a drain or a close.
    pub status_signal: Notify,
    table: Arc<ConnectionTable>,
    client: Mutex<IpAddr>,
    /// The client whose `max_connections_per_client` it counts against.
    quota_client: Mutex<Option<IpAddr>>,
    usage: Mutex<Usage>,
    task: Mutex<Option<AbortHandle>>,
    is_draining: AtomicBool,
    is_closing: AtomicBool,
}

#[derive(Default)]
struct Usage {
    amounts: [usize; Resource::COUNT],
    /// The sum of each lease's amount times its start time.
    weighted_start_us: [u128; Resource::COUNT],
    last_activity_us: u64,
    is_socket: bool,
    /// Whether it is a socket within the limit of sockets. Any other counts like an HTTP connection.
    is_admitted_socket: bool,
}

impl Connection {
    pub(super) fn new(id: u64, peer: Peer, table: Arc<ConnectionTable>) -> Self {
        let connection = Self {
            id,
            is_admin: matches!(peer, Peer::Admin),
            is_from_proxy: matches!(peer, Peer::Proxy(_)),
            last_refusal: LastRefusal::default(),
            request_window: RequestWindow::default(),
            status_signal: Notify::new(),
            client: Mutex::new(match peer {
                Peer::Client(address) | Peer::Proxy(address) => address,
                Peer::Admin => ADMIN_CLIENT,
            }),
            quota_client: Mutex::default(),
            usage: Mutex::default(),
            task: Mutex::default(),
            is_draining: AtomicBool::new(false),
            is_closing: AtomicBool::new(false),
            table,
        };
        connection.add_usage(Resource::Connections, 1, connection.table.get_time_us());
        connection
    }

    /// Returns the address that the connection's resources count for.
    pub fn get_client(&self) -> IpAddr {
        *self.client.lock()
    }

    pub fn set_client(&self, client: IpAddr) {
        *self.client.lock() = client;
    }

    /// Counts the connection against its client's quota, unless it already counts.
    pub(super) fn acquire_quota(&self) -> ApiResult<()> {
        let mut quota_client = self.quota_client.lock();
        if quota_client.is_none() {
            *quota_client = self.table.acquire_quota(self.get_client())?;
        }
        Ok(())
    }

    /// Makes it a WebSocket, which is never idle, and which a proxy keeps for one client. Beyond the
    /// limit of sockets it may still have to win its admission by [`Self::set_account`].
    pub fn upgrade_to_socket(&self) -> ApiResult<()> {
        self.acquire_quota()?;
        if self.request_admission(None) == SocketAdmission::Refused {
            return Err(self.table.create_socket_limit_error());
        }
        self.usage.lock().is_socket = true;
        Ok(())
    }

    /// Makes a socket's resources count for `account` at its address.
    pub fn set_account(&self, account: Option<Name>) {
        self.request_window.set_account(account);
        self.request_admission(account);
    }

    fn request_admission(&self, account: Option<Name>) -> SocketAdmission {
        let admission = self.table.admit_socket(self, account);
        self.usage.lock().is_admitted_socket = matches!(
            admission,
            SocketAdmission::Admitted | SocketAdmission::Replaces(_)
        );
        admission
    }

    pub fn is_admitted_socket(&self) -> bool {
        self.usage.lock().is_admitted_socket
    }

    pub fn get_account(&self) -> Option<Name> {
        self.request_window.get_account()
    }

    /// Returns the flow of a job of `kind`. The accounts at an address together get as much as its
    /// anonymous requesters, and each as much as another.
    pub fn create_flow(&self, client: IpAddr, kind: impl Hash, requester: impl Hash) -> Flow {
        match self.get_account() {
            Some(account) => Flow::new(client, (kind, true), account),
            None => Flow::new(client, (kind, false), requester),
        }
    }

    pub fn is_socket(&self) -> bool {
        self.usage.lock().is_socket
    }

    /// Sets the task that [`Self::close`] aborts, unless that task has already been replaced.
    pub fn set_task(&self, task: AbortHandle) {
        self.task.lock().get_or_insert(task);
    }

    pub fn replace_task(&self, task: AbortHandle) {
        *self.task.lock() = Some(task);
        if self.is_closing() {
            self.close();
        }
    }

    /// Drops the socket, and with it every request and response of this connection.
    pub fn close(&self) {
        self.is_closing.store(true, Ordering::Relaxed);
        if self.is_admitted_socket() {
            self.table.remove_socket(self.id);
        }
        if let Some(task) = &*self.task.lock() {
            task.abort();
        }
        self.status_signal.notify_waiters();
    }

    /// Makes the connection finish what it has begun, and then close.
    pub fn start_draining(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
        self.status_signal.notify_waiters();
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::Relaxed)
    }

    /// Returns once `condition` holds. It is checked at each `status_signal`.
    pub async fn wait_until(&self, condition: impl Fn() -> bool) {
        loop {
            let status_change = self.status_signal.notified();
            if condition() {
                return;
            }
            status_change.await;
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

    /// Counts the memory of a wait. Unless it `is_admitted` and the memory for those has room, it
    /// is a buffer like any other.
    pub fn acquire_wait_lease(self: &Arc<Self>, byte_count: usize, is_admitted: bool) -> Lease {
        match is_admitted && self.table.has_room(Resource::WaitBytes) {
            true => self.acquire_lease(Resource::WaitBytes, byte_count),
            false => self.acquire_lease(Resource::Bytes, byte_count),
        }
    }

    /// Returns `buffer` as bytes that count against the memory limit until they have been sent.
    pub fn lease_buffer(self: &Arc<Self>, buffer: Vec<u8>) -> Bytes {
        self.acquire_lease(Resource::Bytes, buffer.capacity())
            .attach_to(buffer)
    }

    /// Blocks the thread while the memory limit is overdrawn. It fails once the connection closes,
    /// because eviction cannot free what the waiting job itself holds.
    pub fn block_for_room(&self) -> ApiResult<()> {
        while self.table.is_overdrawn(Resource::Bytes) {
            if self.is_closing() {
                return Err(ApiError::overloaded("api.max_buffered_bytes is exceeded"));
            }
            std::thread::sleep(EVICTION_INTERVAL);
        }
        Ok(())
    }

    pub fn is_closing(&self) -> bool {
        self.is_closing.load(Ordering::Relaxed)
    }

    /// Returns the time since the last request, or `None` if a request, a stream or a socket is open.
    pub(super) fn get_idle_us(&self, now_us: u64) -> Option<u64> {
        let usage = self.usage.lock();
        (!usage.is_busy()).then(|| now_us.saturating_sub(usage.last_activity_us))
    }

    /// Returns the held amount of `resource`, and a score that orders connections for eviction.
    ///
    /// The score of memory is the amount times how long it has been held, so a client that reads a
    /// large response quickly outlasts one that stalls on a smaller one. Of connections, idle ones go
    /// first. Otherwise the newest go first, so that a burst displaces itself and not earlier players.
    pub(super) fn measure_usage(&self, resource: Resource, now_us: u64) -> (usize, u128) {
        let (usage, index) = (self.usage.lock(), resource as usize);
        let amount = usage.amounts[index];
        let score = match resource {
            Resource::Connections if usage.is_busy() => self.id.into(),
            Resource::Connections => u128::MAX - u128::from(usage.last_activity_us),
            Resource::Streams => (amount as u128) << u64::BITS | u128::from(self.id),
            Resource::Bytes | Resource::WaitBytes => {
                (amount as u128 * u128::from(now_us)).saturating_sub(usage.weighted_start_us[index])
            }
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
        let resources = [Resource::Streams, Resource::Bytes, Resource::WaitBytes];
        self.is_socket || (resources.iter()).any(|resource| self.amounts[*resource as usize] > 0)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.table
            .remove_connection(self.id, *self.quota_client.get_mut());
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
    pub fn get_connection(&self) -> &Arc<Connection> {
        &self.connection
    }

    pub fn get_amount(&self) -> usize {
        self.amount
    }

    pub fn add_amount(&mut self, amount: usize) {
        self.amount += amount;
        self.connection
            .add_usage(self.resource, amount, self.start_us);
    }

    /// Increases the lease to `amount`, if it is smaller.
    pub fn raise_amount(&mut self, amount: usize) {
        if amount > self.amount {
            self.add_amount(amount - self.amount);
        }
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
