//! Bounds the concurrent requests to a follower, in total and for each client address.

use std::net::IpAddr;
use std::sync::{Arc, Weak};

use ahash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// The limits of each slow kind of request. Those of one connection together stay below the number at
/// which a follower stops reading it, so none of them delays a submission or a read of the state.
pub struct Permits {
    /// Of feeds that catch up.
    pub searches: FairPermits,
    pub lookups: FairPermits,
    /// Of transactions that are past their expiry, whose blocks can be anywhere in the history.
    pub old_lookups: FairPermits,
    pub forwarded_requests: FairPermits,
}

impl Default for Permits {
    fn default() -> Self {
        Self {
            searches: FairPermits::new(64, 128),
            lookups: FairPermits::new(1_024, 2_048),
            old_lookups: FairPermits::new(64, 128),
            forwarded_requests: FairPermits::new(1_024, 3_072),
        }
    }
}

/// An address queues for the shared permits only with its own, so its backlog delays no other.
pub struct FairPermits {
    max_client_count: usize,
    by_client: Mutex<HashMap<IpAddr, Weak<Semaphore>>>,
    total: Semaphore,
}

impl FairPermits {
    fn new(max_client_count: usize, max_total_count: usize) -> Self {
        Self {
            max_client_count,
            by_client: Mutex::default(),
            total: Semaphore::new(max_total_count),
        }
    }

    /// Returns a value that holds the permit until it is dropped.
    pub async fn acquire_permit(&self, client: IpAddr) -> impl Send {
        let client_permit = self.get_client_semaphore(client).acquire_owned().await;
        (client_permit, self.total.acquire().await)
    }

    fn get_client_semaphore(&self, client: IpAddr) -> Arc<Semaphore> {
        let mut by_client = self.by_client.lock();
        if let Some(semaphore) = by_client.get(&client).and_then(Weak::upgrade) {
            return semaphore;
        }
        if by_client.len() == by_client.capacity() {
            by_client.retain(|_, semaphore| semaphore.strong_count() > 0);
        }
        let semaphore = Arc::new(Semaphore::new(self.max_client_count));
        by_client.insert(client, Arc::downgrade(&semaphore));
        semaphore
    }
}
