//! The rate that the accounts at an address have once its common rate is exhausted.
//!
//! They divide it equally, so that no flood takes an account's share, and no number of accounts
//! raises the total.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use ahash::HashMap;
use meterchain_types::Name;
use parking_lot::Mutex;

/// An unused share accumulates for this long, and to at least `MIN_BURST_COUNT` requests.
const BURST_DURATION: Duration = Duration::from_secs(1);
const MIN_BURST_COUNT: u32 = 16;
/// An address or an account is forgotten after it has needed no share for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct AccountShares(Mutex<HashMap<IpAddr, AddressShares>>);

struct AddressShares {
    exhaustion_time: Instant,
    /// When the token bucket of each account is full again.
    refill_times: HashMap<Name, Instant>,
}

impl AccountShares {
    /// Records that `client` has exhausted its common rate. Returns whether the share of `account`
    /// in `total_rate` covers `request_count`.
    pub fn take_tokens(
        &self,
        client: IpAddr,
        account: Option<Name>,
        request_count: u32,
        total_rate: u32,
        now: Instant,
    ) -> bool {
        let mut addresses = self.0.lock();
        let shares = addresses.entry(client).or_insert_with(|| AddressShares {
            exhaustion_time: now,
            refill_times: HashMap::default(),
        });
        shares.exhaustion_time = now;
        let Some(account) = account else {
            return false;
        };
        let refill_time = now.max(*shares.refill_times.entry(account).or_insert(now));
        let request_cost = Duration::from_secs(shares.refill_times.len() as u64) / total_rate;
        let refill_time = refill_time + request_cost * request_count;
        let is_covered = refill_time <= now + BURST_DURATION.max(request_cost * MIN_BURST_COUNT);
        if is_covered {
            shares.refill_times.insert(account, refill_time);
        }
        is_covered
    }

    /// Returns whether `client` has exhausted its common rate lately.
    pub fn is_contended(&self, client: IpAddr) -> bool {
        self.0.lock().contains_key(&client)
    }

    pub fn remove_idle_entries(&self, now: Instant) {
        self.0.lock().retain(|_, shares| {
            (shares.refill_times).retain(|_, refill_time| now < *refill_time + IDLE_TIMEOUT);
            now < shares.exhaustion_time + IDLE_TIMEOUT || !shares.refill_times.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_of_many_accounts_neither_raises_the_rate_nor_takes_a_share() {
        let (shares, start, client) = (
            AccountShares::default(),
            Instant::now(),
            [192, 0, 2, 1].into(),
        );
        let take_token =
            |account: &str, now| shares.take_tokens(client, account.parse().ok(), 1, 1_000, now);
        let mut counts_by_second = [0; 6];
        for (second, count) in (0..).zip(&mut counts_by_second) {
            let now = start + Duration::from_secs(second);
            for account in (0..199).map(|number| format!("free{number}")) {
                while take_token(&account, now) {
                    *count += 1;
                }
            }
            assert!((0..5).all(|_| take_token("ann", now)) && !take_token("", now));
        }
        assert_eq!(counts_by_second[2..], [995; 4]);
        shares.remove_idle_entries(start + 2 * IDLE_TIMEOUT);
        assert!(!shares.is_contended(client));
    }
}
