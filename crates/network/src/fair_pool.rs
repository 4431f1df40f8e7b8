//! A bounded resource that no host can monopolize.
//!
//! Any host may use what is free. When nothing is, a request revokes a lease of the host that holds
//! the most, if that host has more than its share or has left the lease stalled.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::error::PeerError;

/// A lease without progress for this long can be revoked for any host, its own included.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

struct Entry {
    host: IpAddr,
    weight: usize,
    /// The time of the last progress, or `None` if the lease cannot be revoked.
    progress_time: Option<SystemTime>,
    revocation: Arc<Notify>,
}

#[derive(Default)]
struct Entries {
    by_key: BTreeMap<u64, Entry>,
    next_key: u64,
}

/// Grants a lease while the total weight of all leases is below `capacity`.
pub(crate) struct FairPool {
    capacity: usize,
    entries: Arc<Mutex<Entries>>,
}

/// A share of a [`FairPool`], which is returned on drop.
pub(crate) struct Lease {
    key: u64,
    entries: Arc<Mutex<Entries>>,
    revocation: Arc<Notify>,
}

impl FairPool {
    pub(crate) fn new(capacity: usize) -> Self {
        let entries = Arc::default();
        Self { capacity, entries }
    }

    /// Returns a lease of weight 1, unless the pool is full and no lease may be revoked for `host`.
    pub(crate) fn try_acquire(&self, host: IpAddr, now: SystemTime) -> Option<Lease> {
        let mut entries = self.entries.lock();
        while entries.sum_weights(|_| true) >= self.capacity {
            let key = entries.find_revocable(host, now)?;
            entries.by_key.remove(&key)?.revocation.notify_one();
        }
        let (key, revocation) = (entries.next_key, Arc::<Notify>::default());
        entries.next_key = key.wrapping_add(1);
        let entry = Entry {
            host,
            weight: 1,
            progress_time: Some(now),
            revocation: revocation.clone(),
        };
        entries.by_key.insert(key, entry);
        Some(Lease {
            key,
            entries: self.entries.clone(),
            revocation,
        })
    }
}

impl Entries {
    fn sum_weights(&self, is_counted: impl Fn(&Entry) -> bool) -> usize {
        let counted = self.by_key.values().filter(|entry| is_counted(entry));
        counted.map(|entry| entry.weight).sum()
    }

    fn find_revocable(&self, requester: IpAddr, now: SystemTime) -> Option<u64> {
        let requester_weight = self.sum_weights(|entry| entry.host == requester);
        let mut host_weights = BTreeMap::<IpAddr, usize>::new();
        for entry in self.by_key.values() {
            let weight = host_weights.entry(entry.host).or_default();
            *weight = weight.saturating_add(entry.weight);
        }
        let candidates = self.by_key.iter().filter_map(|(key, entry)| {
            let stall_time = now.duration_since(entry.progress_time?).unwrap_or_default();
            let host_weight = host_weights[&entry.host];
            let exceeds_share = host_weight.saturating_sub(entry.weight) > requester_weight;
            (exceeds_share || stall_time >= STALL_TIMEOUT).then_some((host_weight, stall_time, key))
        });
        candidates.max().map(|(_, _, key)| *key)
    }
}

impl Lease {
    /// Awaits `work`, and drops it if the lease is revoked first.
    pub(crate) async fn run_until_revoked<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> Result<T, PeerError> {
        tokio::select! {
            biased;
            () = self.revocation.notified() => Err(PeerError::Evicted),
            output = work => Ok(output),
        }
    }

    pub(crate) fn set_weight(&self, weight: usize) {
        self.update_entry(|entry| entry.weight = weight);
    }

    pub(crate) fn record_progress(&self, now: SystemTime) {
        self.update_entry(|entry| entry.progress_time = Some(now));
    }

    /// Makes the lease count as stalled from `deadline` until the next [`Self::record_progress`].
    pub(crate) fn set_stall_deadline(&self, deadline: SystemTime) {
        self.record_progress(deadline.checked_sub(STALL_TIMEOUT).unwrap_or(deadline));
    }

    /// Prevents revocation until the next [`Self::record_progress`].
    pub(crate) fn pin(&self) {
        self.update_entry(|entry| entry.progress_time = None);
    }

    fn update_entry(&self, update: impl FnOnce(&mut Entry)) {
        if let Some(entry) = self.entries.lock().by_key.get_mut(&self.key) {
            update(entry);
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.entries.lock().by_key.remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const START: SystemTime = SystemTime::UNIX_EPOCH;

    fn acquire_all(pool: &FairPool, host: u8, now: SystemTime) -> Vec<Lease> {
        std::iter::from_fn(|| pool.try_acquire([192, 0, 2, host].into(), now)).collect()
    }

    fn count_valid(leases: &[Lease]) -> usize {
        let is_valid = |lease: &&Lease| lease.entries.lock().by_key.contains_key(&lease.key);
        leases.iter().filter(is_valid).count()
    }

    #[test]
    fn greedy_hosts_end_with_equal_shares() {
        let pool = FairPool::new(12);
        let leases = [1, 2, 3].map(|host| acquire_all(&pool, host, START));
        assert_eq!(leases.each_ref().map(|leases| leases.len()), [12, 6, 4]);
        assert_eq!(leases.each_ref().map(|leases| count_valid(leases)), [4; 3]);
        let revoked = leases[0].last().unwrap().run_until_revoked(async {});
        assert!(matches!(revoked.now_or_never(), Some(Err(_))));
    }

    #[test]
    fn stalled_lease_is_revoked_for_its_own_host_unless_it_is_pinned() {
        let pool = FairPool::new(3);
        let leases = acquire_all(&pool, 1, START);
        leases[0].pin();
        leases[1].record_progress(START + STALL_TIMEOUT / 2);
        assert_eq!(acquire_all(&pool, 1, START + STALL_TIMEOUT).len(), 1);
        assert_eq!(count_valid(&leases[..2]), 2);
    }

    #[test]
    fn weights_count_against_the_capacity_until_the_lease_is_dropped() {
        let pool = FairPool::new(100);
        let lease = pool.try_acquire([192, 0, 2, 1].into(), START).unwrap();
        lease.set_weight(98);
        assert_eq!(acquire_all(&pool, 1, START).len(), 2);
        drop(lease);
        assert_eq!(acquire_all(&pool, 1, START).len(), 100);
    }
}
