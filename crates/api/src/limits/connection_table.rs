//! Keeps connections, streams and buffered bytes within their limits by closing connections.
//!
//! Refusing the newcomer would let whoever came first keep everything, and a fixed quota for each
//! address would lock out the players behind one router or proxy. So a request always gets what it
//! needs, and the excess is taken from the address that holds the most, and within that address from
//! the connection that has held the most for the longest.

use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ahash::HashMap;
use parking_lot::Mutex;
use rustix::process::getrlimit;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::{Connection, Resource};
use crate::config::ApiConfig;
use crate::error::{ApiError, ApiResult};

/// The most file descriptors that are kept from clients for storage and peers.
const RESERVED_DESCRIPTOR_COUNT: u64 = 4_096;
/// An eviction frees this fraction of the limit in addition, because it scans all connections.
const EVICTION_MARGIN_DIVISOR: usize = 32;
/// Lets closed connections release what they hold before the next scan.
const EVICTION_INTERVAL: Duration = Duration::from_millis(10);
/// A total may exceed its limit by this fraction while eviction catches up.
const OVERDRAFT_DIVISOR: usize = 8;

pub struct ConnectionTable {
    limits: [usize; 3],
    totals: [AtomicUsize; 3],
    eviction_counts: [AtomicUsize; 3],
    peak_bytes: AtomicUsize,
    max_connections_per_client: usize,
    entries: Mutex<Entries>,
    excess: Notify,
    start_time: Instant,
}

#[derive(Default)]
struct Entries {
    next_id: u64,
    by_client: HashMap<IpAddr, HashMap<u64, Weak<Connection>>>,
}

impl ConnectionTable {
    pub fn new(config: &ApiConfig) -> Self {
        let descriptor_limit = getrlimit(rustix::process::Resource::Nofile).current;
        let descriptor_count = descriptor_limit.map_or(u64::MAX, |limit| {
            limit - (limit / 2).min(RESERVED_DESCRIPTOR_COUNT)
        });
        Self {
            limits: [
                descriptor_count.min(config.max_connections.into()) as usize,
                config.max_streams as usize,
                config.max_buffered_bytes as usize,
            ],
            totals: Default::default(),
            eviction_counts: Default::default(),
            peak_bytes: AtomicUsize::new(0),
            max_connections_per_client: match config.max_connections_per_client {
                0 => usize::MAX,
                count => count as usize,
            },
            entries: Mutex::default(),
            excess: Notify::new(),
            start_time: Instant::now(),
        }
    }

    pub fn admit_connection(self: &Arc<Self>, client: IpAddr) -> ApiResult<Arc<Connection>> {
        let entries = &mut *self.entries.lock();
        let connections = entries.by_client.entry(client).or_default();
        if connections.len() >= self.max_connections_per_client {
            return Err(ApiError::rate_limited(format!(
                "{client} has reached its limit of {} connections",
                connections.len()
            )));
        }
        entries.next_id += 1;
        let connection = Arc::new(Connection::new(entries.next_id, client, self.clone()));
        connections.insert(connection.id, Arc::downgrade(&connection));
        Ok(connection)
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

    /// Returns whether eviction has fallen behind, so that sources of large amounts must pause.
    pub fn is_overdrawn(&self, resource: Resource) -> bool {
        let limit = self.limits[resource as usize];
        self.get_total(resource) > limit + (limit / OVERDRAFT_DIVISOR).max(1)
    }

    pub async fn wait_for_room(&self, resource: Resource) {
        while self.is_overdrawn(resource) {
            sleep(EVICTION_INTERVAL).await;
        }
    }

    /// [`Self::wait_for_room`] for a thread that may block.
    pub fn block_for_room(&self, resource: Resource) {
        while self.is_overdrawn(resource) {
            std::thread::sleep(EVICTION_INTERVAL);
        }
    }

    /// Closes connections whenever a total exceeds its limit. It never returns.
    pub async fn run_eviction(&self) {
        loop {
            let is_exceeded =
                |resource: &Resource| self.get_total(*resource) > self.limits[*resource as usize];
            let exceeded: Vec<_> = Resource::ALL.into_iter().filter(is_exceeded).collect();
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
        for connection in self.list_open_connections().iter().flatten() {
            if connection.get_idle_us(now_us) > Some(timeout_us) {
                connection.close();
            }
        }
    }

    fn evict_connections(&self, resource: Resource, now_us: u64) {
        let mut clients = self.list_open_connections();
        let (mut total, mut largest_clients) = (0, BinaryHeap::new());
        for (index, connections) in clients.iter_mut().enumerate() {
            let measure = |connection: &Arc<Connection>| connection.measure_usage(resource, now_us);
            connections.retain(|connection| measure(connection).0 > 0);
            connections.sort_by_cached_key(|connection| measure(connection).1);
            let client_total = connections
                .iter()
                .map(|connection| measure(connection).0)
                .sum();
            total += client_total;
            largest_clients.extend(rank_client(
                connections,
                client_total,
                index,
                resource,
                now_us,
            ));
        }
        let limit = self.limits[resource as usize];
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
                tracing::debug!(client = %connection.client, ?resource, amount, "evicted an API connection");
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

    /// Returns the connections of each client, without those that are about to release everything.
    fn list_open_connections(&self) -> Vec<Vec<Arc<Connection>>> {
        // Dropping the last reference to a connection takes the lock, so none is dropped under it.
        let mut clients: Vec<Vec<_>> = (self.entries.lock().by_client.values())
            .map(|connections| connections.values().filter_map(Weak::upgrade).collect())
            .collect();
        for connections in &mut clients {
            connections.retain(|connection| !connection.is_closing());
        }
        clients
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

    pub(super) fn remove_connection(&self, connection: &Connection) {
        self.subtract_total(Resource::Connections, 1);
        if let Entry::Occupied(mut entry) = self.entries.lock().by_client.entry(connection.client) {
            entry.get_mut().remove(&connection.id);
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }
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

    const SHARED: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const OTHER: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 2));

    fn create_table() -> Arc<ConnectionTable> {
        Arc::new(ConnectionTable::new(&ApiConfig {
            max_buffered_bytes: 1_000,
            max_connections: 3,
            ..ApiConfig::default()
        }))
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
            Resource::ALL.map(|resource| table.get_total(resource)),
            [0; 3]
        );
        assert!(table.entries.lock().by_client.is_empty());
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
    fn idle_connection_is_evicted_before_a_busy_one() {
        let table = create_table();
        let connections =
            [OTHER, SHARED, SHARED, SHARED].map(|client| table.admit_connection(client).unwrap());
        let _streams = [1, 3].map(|index| connections[index].acquire_lease(Resource::Streams, 1));
        table.evict_connections(Resource::Connections, 1 << 40);
        assert_eq!(list_closing(&connections), [false, false, true, false]);
    }
}
