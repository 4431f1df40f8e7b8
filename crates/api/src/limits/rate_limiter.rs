//! Limits the requests per second of each client address.

use std::net::IpAddr;
use std::num::NonZeroU32;

use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};

use crate::config::MAX_BATCH_SIZE;
use crate::error::{ApiError, ApiResult};

pub struct ClientRateLimiter {
    max_rate: u32,
    rates: Option<DefaultKeyedRateLimiter<IpAddr>>,
}

impl ClientRateLimiter {
    /// A `max_rate` of 0 means no limit.
    pub fn new(max_rate: u32) -> Self {
        let rates = NonZeroU32::new(max_rate).map(|rate| {
            // The burst includes one batch, which could otherwise never pass a low rate.
            let burst = rate.saturating_add(MAX_BATCH_SIZE as u32);
            RateLimiter::keyed(Quota::per_second(rate).allow_burst(burst))
        });
        Self { max_rate, rates }
    }

    pub fn charge_requests(&self, client: IpAddr, request_count: usize) -> ApiResult<()> {
        let request_count = NonZeroU32::new(request_count.try_into().unwrap_or(u32::MAX));
        let (Some(rates), Some(request_count)) = (&self.rates, request_count) else {
            return Ok(());
        };
        match rates.check_key_n(&client, request_count) {
            Ok(Ok(())) => Ok(()),
            _ => Err(ApiError::rate_limited(format!(
                "{client} exceeds its limit of {} requests or transactions per second",
                self.max_rate
            ))),
        }
    }

    /// Frees the state of clients whose burst has refilled.
    pub fn remove_idle_clients(&self) {
        if let Some(rates) = &self.rates {
            rates.retain_recent();
        }
    }
}
