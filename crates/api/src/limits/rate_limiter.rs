//! Limits the requests per second of each client address, and of each account at it.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use governor::{DefaultKeyedRateLimiter, Quota, RateLimiter};
use meterchain_types::Name;
use parking_lot::Mutex;

use super::account_shares::AccountShares;
use crate::config::MAX_BATCH_SIZE;
use crate::error::{ApiError, ApiResult};

/// An address has this fraction of its rate in addition, for its light connections. A flood then does
/// not lock out the other players behind the same router.
const RESERVE_DIVISOR: u32 = 4;
/// The requests in one second up to which a connection is light.
const MAX_LIGHT_REQUEST_COUNT: u32 = 16;

pub struct ClientRateLimiter {
    max_rate: u32,
    rates: Option<DefaultKeyedRateLimiter<IpAddr>>,
    reserves: Option<DefaultKeyedRateLimiter<IpAddr>>,
    shares: AccountShares,
}

/// What the limiter knows of one connection.
#[derive(Default)]
pub struct RequestWindow(Mutex<WindowState>);

#[derive(Default)]
struct WindowState {
    /// The account that a socket has authenticated as.
    account: Option<Name>,
    /// The start of the current second, and the requests since then.
    second: Option<(Instant, u32)>,
}

impl RequestWindow {
    pub(super) fn get_account(&self) -> Option<Name> {
        self.0.lock().account
    }

    pub(super) fn set_account(&self, account: Option<Name>) {
        self.0.lock().account = account;
    }

    /// Returns the window's new total.
    fn add_requests(&self, request_count: u32, now: Instant) -> u32 {
        let second = &mut self.0.lock().second;
        second.take_if(|(start_time, _)| now >= *start_time + Duration::from_secs(1));
        let (_, total) = second.get_or_insert((now, 0));
        *total = total.saturating_add(request_count);
        *total
    }
}

impl ClientRateLimiter {
    /// A `max_rate` of 0 means no limit.
    pub fn new(max_rate: u32) -> Self {
        let rates = NonZeroU32::new(max_rate).map(|rate| {
            // The burst includes one batch, which could otherwise never pass a low rate.
            let burst = rate.saturating_add(MAX_BATCH_SIZE as u32);
            RateLimiter::keyed(Quota::per_second(rate).allow_burst(burst))
        });
        let reserves = NonZeroU32::new(max_rate / RESERVE_DIVISOR)
            .map(|rate| RateLimiter::keyed(Quota::per_second(rate)));
        Self {
            max_rate,
            rates,
            reserves,
            shares: AccountShares::default(),
        }
    }

    /// `window` is that of the connection which carries the requests.
    pub fn charge_requests(
        &self,
        client: IpAddr,
        window: &RequestWindow,
        request_count: usize,
    ) -> ApiResult<()> {
        let request_count = NonZeroU32::new(request_count.try_into().unwrap_or(u32::MAX));
        let (Some(rates), Some(request_count)) = (&self.rates, request_count) else {
            return Ok(());
        };
        let (now, account) = (Instant::now(), window.get_account());
        let is_light = window.add_requests(request_count.get(), now) <= MAX_LIGHT_REQUEST_COUNT;
        let take_tokens = |limiter: &DefaultKeyedRateLimiter<IpAddr>| {
            matches!(limiter.check_key_n(&client, request_count), Ok(Ok(())))
        };
        if take_tokens(rates)
            || self
                .shares
                .take_tokens(client, account, request_count.get(), self.max_rate, now)
            || (is_light && self.reserves.as_ref().is_some_and(take_tokens))
        {
            return Ok(());
        }
        let suffix =
            account.map(|account| format!(", and account {account} its share of as many more"));
        Err(ApiError::rate_limited(format!(
            "{client} exceeds its limit of {} requests or transactions per second{}",
            self.max_rate,
            suffix.unwrap_or_default()
        )))
    }

    /// Returns whether the requests from `client` may depend on their account's share.
    pub fn is_contended(&self, client: IpAddr) -> bool {
        self.shares.is_contended(client)
    }

    /// Frees the state of clients whose burst has refilled.
    pub fn remove_idle_clients(&self) {
        (self.rates.iter().chain(&self.reserves)).for_each(RateLimiter::retain_recent);
        self.shares.remove_idle_entries(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));

    #[test]
    fn flood_leaves_a_bounded_reserve_to_the_light_connections_of_its_address() {
        let (limiter, flood) = (ClientRateLimiter::new(40), RequestWindow::default());
        while limiter.charge_requests(CLIENT, &flood, 1).is_ok() {}
        let admitted_count = (0..1_000)
            .take_while(|_| (limiter.charge_requests(CLIENT, &RequestWindow::default(), 1)).is_ok())
            .count();
        assert!((10..1_000).contains(&admitted_count), "{admitted_count}");
    }

    #[test]
    fn flood_over_many_connections_spares_a_player_at_its_address() {
        // The player's burst is the minimum of 16 requests, or one second of half of `max_rate`.
        for (max_rate, request_count) in [(4, 16), (200, 100)] {
            let limiter = ClientRateLimiter::new(max_rate);
            let is_admitted = |account| {
                let window = RequestWindow::default();
                window.set_account(account);
                limiter.charge_requests(CLIENT, &window, 1).is_ok()
            };
            for _ in 0..request_count {
                while is_admitted(None) || is_admitted(Some(Name::SYSTEM)) {}
                assert!(is_admitted(Some(Name::OPERATOR)));
            }
        }
    }

    #[test]
    fn window_counts_one_second() {
        let (window, start_time) = (RequestWindow::default(), Instant::now());
        let totals = [0, 999, 1_000].map(|elapsed_ms| {
            window.add_requests(10, start_time + Duration::from_millis(elapsed_ms))
        });
        assert_eq!(totals, [10, 20, 10]);
    }
}
