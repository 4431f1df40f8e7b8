//! Keeps connections, streams and buffered bytes within their limits by closing connections.
//!
//! Refusing the newcomer would let whoever came first keep everything, and a fixed quota for each
//! address would lock out the players behind one router or proxy. So a request always gets what it
//! needs, and the excess is taken from the address that holds the most, and within that address in
//! the order of [`Connection::measure_usage`], and from the accounts within their share last.
//!
//! A closed WebSocket would return at once. [`SocketIndex`] therefore limits the number of those, and
//! the other connections share what they leave.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ahash::HashMap;
use meterchain_types::Name;
use parking_lot::Mutex;
use rustix::process::getrlimit;
use tokio::sync::{Notify, Semaphore};
use tokio::time::sleep;

use super::socket_index::{SocketAdmission, SocketIndex};
use super::{Connection, Peer, Resource};
use crate::config::ApiConfig;
use crate::error::{ApiError, ApiResult};

/// WebSockets leave this fraction of the connections to HTTP requests and handshakes.
const HTTP_DIVISOR: usize = 16;
/// An eviction frees this fraction of the limit in addition, because it scans all connections.
const EVICTION_MARGIN_DIVISOR: usize = 32;
/// A client's newest connections, up to this fraction of the limit, are evicted last. A newcomer is
/// therefore served even if others at its address hold everything.
const NEWCOMER_DIVISOR: usize = 32;
const MIN_NEWCOMER_COUNT: usize = 2;
/// Lets closed connections release what they hold before the next scan.
pub(super) const EVICTION_INTERVAL: Duration = Duration::from_millis(10);
/// A total may exceed its limit by this fraction while eviction catches up.
const OVERDRAFT_DIVISOR: usize = 8;
/// The same for connections, each of which takes one of the reserved file descriptors.
const CONNECTION_OVERDRAFT_DIVISOR: usize = 64;
/// The memory of waits for each transaction that the mempool can hold. It covers a request of its own.
const WAIT_BYTES_PER_PENDING: usize = 4 << 10;

pub struct ConnectionTable {
    /// Bounds the checks of sockets' keys that nothing waits for.
    pub authentication_permits: Semaphore,
    limits: [usize; Resource::COUNT],
    totals: [AtomicUsize; Resource::COUNT],
    eviction_counts: [AtomicUsize; Resource::COUNT],
    peak_bytes: AtomicUsize,
    /// 0 means no quota.
    max_connections_per_client: u32,
    quota_counts: Mutex<HashMap<IpAddr, u32>>,
    connections: Mutex<HashMap<u64, Weak<Connection>>>,
    sockets: Mutex<SocketIndex>,
    /// The size of `sockets`.
    socket_count: AtomicUsize,
    refused_socket_count: AtomicUsize,
    next_id: AtomicU64,
    excess: Notify,
    start_time: Instant,
}

impl ConnectionTable {
    pub fn new(
        config: &ApiConfig,
        max_pending_count: usize,
        reserved_descriptor_count: u64,
    ) -> Self {
        let descriptor_limit = getrlimit(rustix::process::Resource::Nofile).current;
        let descriptor_count = descriptor_limit.map_or(u64::MAX, |limit| {
            limit - (limit / 2).min(reserved_descriptor_count)
        });
        if descriptor_count < config.max_connections.into() {
            tracing::info!(
                "the open-file limit allows {descriptor_count} of the {} in api.max_connections",
                config.max_connections
            );
        }
        let max_connections = descriptor_count.min(config.max_connections.into()) as usize;
        Self {
            authentication_permits: Semaphore::new(config.get_read_thread_count().div_ceil(2)),
            sockets: Mutex::new(SocketIndex::new(compute_socket_limit(max_connections))),
            socket_count: AtomicUsize::new(0),
            refused_socket_count: AtomicUsize::new(0),
            limits: [
                max_connections,
                config.max_streams as usize,
                config.max_buffered_bytes as usize,
                max_pending_count.saturating_mul(WAIT_BYTES_PER_PENDING),
            ],
            totals: Default::default(),
            eviction_counts: Default::default(),
            peak_bytes: AtomicUsize::new(0),
            max_connections_per_client: config.max_connections_per_client,
            quota_counts: Mutex::default(),
            connections: Mutex::default(),
            next_id: AtomicU64::new(0),
            excess: Notify::new(),
            start_time: Instant::now(),
        }
    }

    pub fn admit_connection(self: &Arc<Self>, peer: Peer) -> ApiResult<Arc<Connection>> {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let connection = Arc::new(Connection::new(id, peer, self.clone()));
        if !connection.is_from_proxy {
            connection.acquire_quota()?;
        }
        (self.connections.lock()).insert(id, Arc::downgrade(&connection));
        Ok(connection)
    }

    /// Returns `client` if one more connection now counts against its quota.
    pub(super) fn acquire_quota(&self, client: IpAddr) -> ApiResult<Option<IpAddr>> {
        if self.max_connections_per_client == 0 {
            return Ok(None);
        }
        let mut counts = self.quota_counts.lock();
        let count = counts.entry(client).or_default();
        if *count >= self.max_connections_per_client {
            let message = format!("{client} has reached its limit of {count} connections");
            return Err(ApiError::rate_limited(message));
        }
        *count += 1;
        Ok(Some(client))
    }

    pub(super) fn admit_socket(
        &self,
        connection: &Connection,
        account: Option<Name>,
    ) -> SocketAdmission {
        let mut sockets = self.sockets.lock();
        if connection.is_closing() {
            return SocketAdmission::Refused;
        }
        let admission = sockets.admit_socket(connection.id, connection.get_client(), account);
        (self.socket_count).store(sockets.count_sockets(), Ordering::Relaxed);
        drop(sockets);
        if let SocketAdmission::Replaces(id) = admission {
            let replaced = self.connections.lock().get(&id).and_then(Weak::upgrade);
            self.eviction_counts[Resource::Connections as usize].fetch_add(1, Ordering::Relaxed);
            replaced.inspect(|connection| connection.close());
        }
        admission
    }

    pub(super) fn remove_socket(&self, id: u64) {
        let mut sockets = self.sockets.lock();
        sockets.remove_socket(id);
        (self.socket_count).store(sockets.count_sockets(), Ordering::Relaxed);
    }

    /// Counts the refusal of a socket.
    pub fn create_socket_limit_error(&self) -> ApiError {
        self.refused_socket_count.fetch_add(1, Ordering::Relaxed);
        ApiError::overloaded(format!(
            "the node has reached its limit of {} WebSockets; connect to another node",
            self.get_socket_limit()
        ))
    }

    pub fn get_socket_limit(&self) -> usize {
        compute_socket_limit(self.limits[Resource::Connections as usize])
    }

    pub fn get_socket_count(&self) -> usize {
        self.socket_count.load(Ordering::Relaxed)
    }

    pub fn get_refused_socket_count(&self) -> usize {
        self.refused_socket_count.load(Ordering::Relaxed)
    }

    /// However many sockets there are, one other connection is served.
    fn get_limit(&self, resource: Resource) -> usize {
        let limit = self.limits[resource as usize];
        match resource {
            Resource::Connections => limit.max(self.get_socket_count() + 1),
            _ => limit,
        }
    }

    pub fn notify_status_change(&self) {
        for connection in self.list_open_connections() {
            connection.status_signal.notify_waiters();
        }
    }

    pub fn get_total(&self, resource: Resource) -> usize {
        self.totals[resource as usize].load(Ordering::Relaxed)
    }

    pub fn get_peak_bytes(&self) -> usize {
        self.peak_bytes.load(Ordering::Relaxed)
    }

    pub fn get_eviction_count(&self, resource: Resource) -> usize {
        self.eviction_counts[resource as usize].load(Ordering::Relaxed)
    }

    pub(super) fn has_room(&self, resource: Resource) -> bool {
        self.get_total(resource) < self.limits[resource as usize]
    }

    /// Returns whether eviction has fallen behind, so that sources of large amounts must pause.
    pub fn is_overdrawn(&self, resource: Resource) -> bool {
        let limit = self.get_limit(resource);
        let overdraft = match resource {
            Resource::Connections => limit / CONNECTION_OVERDRAFT_DIVISOR,
            _ => limit / OVERDRAFT_DIVISOR,
        };
        self.get_total(resource) > limit + overdraft.max(1)
    }

    pub async fn wait_for_room(&self, resource: Resource) {
        while self.is_overdrawn(resource) {
            sleep(EVICTION_INTERVAL).await;
        }
    }

    /// Closes connections whenever a total exceeds its limit. It never returns.
    pub async fn run_eviction(&self) {
        loop {
            let is_exceeded =
                |resource: &Resource| self.get_total(*resource) > self.get_limit(*resource);
            let exceeded: Vec<_> = Resource::EVICTING.into_iter().filter(is_exceeded).collect();
            if exceeded.is_empty() {
                self.excess.notified().await;
                continue;
            }
            for resource in exceeded {
                self.evict_connections(resource, self.get_time_us());
            }
            sleep(EVICTION_INTERVAL).await;
        }
    }

    pub fn close_idle_connections(&self, idle_timeout: Duration) {
        let (now_us, timeout_us) = (self.get_time_us(), idle_timeout.as_micros() as u64);
        for connection in self.list_open_connections() {
            if connection.get_idle_us(now_us) > Some(timeout_us) {
                connection.close();
            }
        }
    }

    fn evict_connections(&self, resource: Resource, now_us: u64) {
        let (mut limit, mut candidates) = (self.get_limit(resource), self.list_open_connections());
        if resource == Resource::Connections {
            candidates.retain(|connection| !connection.is_admitted_socket());
            limit = limit.saturating_sub(self.get_socket_count()).max(1);
        }
        let mut clients: HashMap<_, Vec<_>> = HashMap::default();
        for connection in candidates {
            (clients.entry(connection.get_client()).or_default()).push(connection);
        }
        let mut clients = Vec::from_iter(clients.into_values());
        let (mut total, mut largest_clients) = (0, BinaryHeap::new());
        for (index, connections) in clients.iter_mut().enumerate() {
            let measure = |connection: &Arc<Connection>| connection.measure_usage(resource, now_us);
            connections.retain(|connection| measure(connection).0 > 0);
            let newcomer_count = match resource {
                Resource::Bytes => 0,
                _ => (limit / NEWCOMER_DIVISOR).max(MIN_NEWCOMER_COUNT),
            };
            connections.sort_unstable_by_key(|connection| Reverse(connection.id));
            if let Some(others) = connections.get_mut(newcomer_count..) {
                others.sort_by_cached_key(|connection| measure(connection).1);
            }
            let client_total = connections
                .iter()
                .map(|connection| measure(connection).0)
                .sum();
            total += client_total;
            move_light_accounts_first(connections, client_total, measure);
            largest_clients.extend(rank_client(
                connections,
                client_total,
                index,
                resource,
                now_us,
            ));
        }
        if total <= limit {
            return;
        }
        while total > limit - limit / EVICTION_MARGIN_DIVISOR
            && let Some((client_total, _, index)) = largest_clients.pop()
            && let Some(connection) = clients[index].pop()
        {
            let amount = connection
                .measure_usage(resource, now_us)
                .0
                .min(client_total);
            if amount > 0 {
                tracing::debug!(client = %connection.get_client(), ?resource, amount, "evicted an API connection");
                self.eviction_counts[resource as usize].fetch_add(1, Ordering::Relaxed);
                connection.close();
            }
            total -= amount;
            largest_clients.extend(rank_client(
                &clients[index],
                client_total - amount,
                index,
                resource,
                now_us,
            ));
        }
    }

    /// Returns the connections, without those that are about to release everything.
    pub fn list_open_connections(&self) -> Vec<Arc<Connection>> {
        // Dropping the last reference to a connection takes the lock, so none is dropped under it.
        let mut connections: Vec<_> = (self.connections.lock().values())
            .filter_map(Weak::upgrade)
            .collect();
        connections.retain(|connection| !connection.is_closing());
        connections
    }

    pub(super) fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    pub(super) fn add_total(&self, resource: Resource, amount: usize) {
        let previous = self.totals[resource as usize].fetch_add(amount, Ordering::Relaxed);
        if resource == Resource::Bytes && previous + amount > self.get_peak_bytes() {
            self.peak_bytes
                .fetch_max(previous + amount, Ordering::Relaxed);
        }
        if previous + amount > self.limits[resource as usize] {
            self.excess.notify_one();
        }
    }

    pub(super) fn subtract_total(&self, resource: Resource, amount: usize) {
        self.totals[resource as usize].fetch_sub(amount, Ordering::Relaxed);
    }

    pub(super) fn remove_connection(&self, id: u64, quota_client: Option<IpAddr>) {
        self.subtract_total(Resource::Connections, 1);
        self.connections.lock().remove(&id);
        self.remove_socket(id);
        if let Some(client) = quota_client
            && let Entry::Occupied(mut entry) = self.quota_counts.lock().entry(client)
        {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}

fn compute_socket_limit(max_connections: usize) -> usize {
    max_connections - max_connections / HTTP_DIVISOR
}

/// Moves the connections of the accounts that hold at most an equal share of their address's `total`
/// to the front, where they are evicted last. The anonymous connections have one share together.
fn move_light_accounts_first(
    connections: &mut [Arc<Connection>],
    total: usize,
    measure: impl Fn(&Arc<Connection>) -> (usize, u128),
) {
    let mut amounts: HashMap<Name, usize> = HashMap::default();
    for connection in connections.iter() {
        if let Some(account) = connection.get_account() {
            *amounts.entry(account).or_default() += measure(connection).0;
        }
    }
    let share = total / (amounts.len() + 1);
    connections.sort_by_cached_key(|connection| {
        let amount = (connection.get_account()).and_then(|account| amounts.get(&account));
        amount.is_none_or(|amount| *amount > share)
    });
}

/// Orders clients by their total, and equal ones by the score of the last of their `connections`.
fn rank_client(
    connections: &[Arc<Connection>],
    total: usize,
    index: usize,
    resource: Resource,
    now_us: u64,
) -> Option<(usize, u128, usize)> {
    Some((
        total,
        connections.last()?.measure_usage(resource, now_us).1,
        index,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARED: Peer = Peer::Client(IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1)));
    const OTHER: Peer = Peer::Client(IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 2)));

    fn create_table() -> Arc<ConnectionTable> {
        let config = ApiConfig {
            max_buffered_bytes: 1_000,
            max_connections: 5,
            ..ApiConfig::default()
        };
        Arc::new(ConnectionTable::new(&config, 1, 0))
    }

    fn list_closing<const N: usize>(connections: &[Arc<Connection>; N]) -> [bool; N] {
        connections
            .each_ref()
            .map(|connection| connection.is_closing())
    }

    #[test]
    fn excess_is_taken_from_the_largest_holder_of_the_largest_client() {
        let table = create_table();
        let connections =
            [OTHER, SHARED, SHARED, SHARED].map(|client| table.admit_connection(client).unwrap());
        let leases: Vec<_> = (connections.iter().zip([450, 10, 400, 300]))
            .map(|(connection, amount)| connection.acquire_lease(Resource::Bytes, amount))
            .collect();
        // The second scan sees that the first has freed enough.
        for _ in 0..2 {
            table.evict_connections(Resource::Bytes, 1 << 40);
            assert_eq!(list_closing(&connections), [false, false, true, false]);
        }
        drop((leases, connections));
        assert_eq!(
            Resource::EVICTING.map(|resource| table.get_total(resource)),
            [0; 3]
        );
        assert!(table.connections.lock().is_empty());
    }

    #[test]
    fn admitted_waits_close_no_connection_until_they_outgrow_the_mempool() {
        let table = create_table();
        let connections = [SHARED].map(|client| table.admit_connection(client).unwrap());
        let mut leases = Vec::new();
        for is_closed in [false, true] {
            leases.push(connections[0].acquire_wait_lease(WAIT_BYTES_PER_PENDING, true));
            table.evict_connections(Resource::Bytes, 1 << 40);
            assert_eq!(list_closing(&connections), [is_closed]);
        }
    }

    #[test]
    fn stalled_transfer_is_evicted_before_a_larger_new_one() {
        let table = create_table();
        let connections = [SHARED; 2].map(|client| table.admit_connection(client).unwrap());
        let _stalled = connections[0].acquire_lease(Resource::Bytes, 300);
        std::thread::sleep(Duration::from_millis(2));
        let now_us = table.get_time_us();
        let _new = connections[1].acquire_lease(Resource::Bytes, 800);
        table.evict_connections(Resource::Bytes, now_us);
        assert_eq!(list_closing(&connections), [true, false]);
    }

    #[test]
    fn job_of_an_evicted_connection_does_not_wait_for_its_own_lease() {
        let table = create_table();
        let connection = table.admit_connection(SHARED).unwrap();
        let _lease = connection.acquire_lease(Resource::Bytes, 2_000);
        table.evict_connections(Resource::Bytes, 1 << 40);
        assert!(connection.block_for_room().unwrap_err().is_overloaded());
    }

    #[test]
    fn idle_connection_is_evicted_before_a_busy_one() {
        let table = create_table();
        let connections = [OTHER, SHARED, SHARED, SHARED, SHARED, SHARED]
            .map(|client| table.admit_connection(client).unwrap());
        let _streams = [1, 3].map(|index| connections[index].acquire_lease(Resource::Streams, 1));
        table.evict_connections(Resource::Connections, 1 << 40);
        assert_eq!(
            list_closing(&connections),
            [false, false, true, false, false, false]
        );
    }

    #[test]
    fn burst_displaces_neither_earlier_players_nor_the_newest() {
        let table = create_table();
        let connections = [SHARED; 8].map(|client| table.admit_connection(client).unwrap());
        (connections[..2].iter()).for_each(|connection| connection.upgrade_to_socket().unwrap());
        let _streams =
            [2, 3, 4, 5, 6].map(|index| connections[index].acquire_lease(Resource::Streams, 1));
        table.evict_connections(Resource::Connections, 1 << 40);
        assert_eq!(
            list_closing(&connections),
            [false, false, false, true, true, true, false, false]
        );
    }

    #[test]
    fn flood_of_small_holders_does_not_evict_an_account_at_its_address() {
        let table = create_table();
        let connections = [SHARED; 5].map(|client| table.admit_connection(client).unwrap());
        connections[0].set_account(Some(Name::OPERATOR));
        let _leases = Vec::from_iter(
            (connections.iter().zip([300, 250, 200, 200, 200]))
                .map(|(connection, amount)| connection.acquire_lease(Resource::Bytes, amount)),
        );
        table.evict_connections(Resource::Bytes, 1 << 40);
        assert_eq!(
            list_closing(&connections),
            [false, true, false, false, false]
        );
    }
}
