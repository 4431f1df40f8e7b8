//! Limits on connections and request rates.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;

use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::config::{ApiConfig, MAX_BATCH_SIZE};
use crate::error::{ApiError, ApiResult};

pub struct ClientLimits {
    max_connections: u32,
    max_connections_per_client: u32,
    max_rate_per_client: u32,
    rates: Option<DefaultKeyedRateLimiter<IpAddr>>,
    connections: Mutex<ConnectionCounts>,
}

#[derive(Default)]
struct ConnectionCounts {
    total: u32,
    by_client: HashMap<IpAddr, u32>,
}

/// Counts as an open connection until it is dropped.
pub struct ConnectionPermit {
    limits: Arc<ClientLimits>,
    client: IpAddr,
}

impl ClientLimits {
    pub fn new(config: &ApiConfig) -> Self {
        let rates = NonZeroU32::new(config.max_rate_per_client).map(|rate| {
            // The burst includes one batch, which could otherwise never pass a low rate.
            RateLimiter::keyed(
                Quota::per_second(rate).allow_burst(rate.saturating_add(MAX_BATCH_SIZE as u32)),
            )
        });
        // Clients must not take the file descriptors that storage and peers need.
        let descriptor_limit = getrlimit(Resource::Nofile)
            .current
            .and_then(|limit| u32::try_from(limit / 2).ok());
        Self {
            max_connections: config
                .max_connections
                .min(descriptor_limit.unwrap_or(u32::MAX)),
            max_connections_per_client: NonZeroU32::new(config.max_connections_per_client)
                .map_or(u32::MAX, u32::from),
            max_rate_per_client: config.max_rate_per_client,
            rates,
            connections: Mutex::default(),
        }
    }

    pub fn admit_connection(self: &Arc<Self>, client: IpAddr) -> ApiResult<ConnectionPermit> {
        let mut counts = self.connections.lock();
        if counts.total >= self.max_connections {
            return Err(ApiError::overloaded(format!(
                "the node has reached its limit of {} connections",
                self.max_connections
            )));
        }
        let client_count = counts.by_client.entry(client).or_default();
        if *client_count >= self.max_connections_per_client {
            return Err(ApiError::rate_limited(format!(
                "{client} has reached its limit of {client_count} connections"
            )));
        }
        *client_count += 1;
        counts.total += 1;
        Ok(ConnectionPermit {
            limits: self.clone(),
            client,
        })
    }

    /// Frees the rate state of clients whose burst has refilled.
    pub fn remove_idle_clients(&self) {
        if let Some(rates) = &self.rates {
            rates.retain_recent();
        }
    }
}

impl ConnectionPermit {
    /// Counts `request_count` requests against the client's rate.
    pub fn charge_requests(&self, request_count: usize) -> ApiResult<()> {
        let request_count = NonZeroU32::new(request_count.try_into().unwrap_or(u32::MAX));
        let (Some(rates), Some(request_count)) = (&self.limits.rates, request_count) else {
            return Ok(());
        };
        match rates.check_key_n(&self.client, request_count) {
            Ok(Ok(())) => Ok(()),
            _ => Err(ApiError::rate_limited(format!(
                "{} exceeds its limit of {} requests or transactions per second",
                self.client, self.limits.max_rate_per_client
            ))),
        }
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut counts = self.limits.connections.lock();
        counts.total -= 1;
        if let Entry::Occupied(entry) = counts
            .by_client
            .entry(self.client)
            .and_modify(|count| *count -= 1)
            && *entry.get() == 0
        {
            entry.remove();
        }
    }
}
