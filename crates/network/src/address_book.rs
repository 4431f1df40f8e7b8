//! The bounded set of peer addresses that a node knows.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use crate::relay::is_clearly_longer;

/// The length of the longest DNS name with a port.
pub(crate) const MAX_ADDRESS_BYTES: usize = 260;
const MAX_PRODUCER_COUNT: usize = 128;
const MAX_FOLLOWER_COUNT: usize = 32;
const SHARED_FOLLOWER_COUNT: usize = 4;
const OWN_SEED_SUSPENSION_TICKS: u64 = 20;
const WARNING_INTERVAL_TICKS: u64 = 600;
/// A peer with a shorter round trip is in this node's region.
const MAX_NEAR_ROUND_TRIP: Duration = Duration::from_millis(20);

/// The role of a peer, as the peer or a third node reported it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Producer,
    Follower,
}

#[derive(Default)]
struct Entry {
    /// `None` for a seed about which nothing is known yet.
    role: Option<Role>,
    is_seed: bool,
    /// The result of the last direct contact, if there was one.
    is_reachable: Option<bool>,
    /// The address has the lowest priority until this tick.
    suspended_until: u64,
    next_warning_tick: u64,
    /// The last measured delay to a producer through this peer.
    delay: Option<Duration>,
    /// Whether any handshake has shown it in this node's region. A busy host lengthens the others.
    is_near: bool,
}

/// Seeds, which are never evicted, and a random sample of other peers.
pub(crate) struct AddressBook {
    entries: BTreeMap<String, Entry>,
    own_address: String,
    tick: u64,
    rng: ChaCha8Rng,
}

impl AddressBook {
    pub(crate) fn new(seed_addresses: &[String], own_address: String, rng: ChaCha8Rng) -> Self {
        let mut entries = BTreeMap::<String, Entry>::new();
        for address in seed_addresses.iter().filter(|seed| **seed != own_address) {
            entries.entry(address.clone()).or_default().is_seed = true;
        }
        Self {
            entries,
            own_address,
            tick: 0,
            rng,
        }
    }

    /// Advances the time against which suspensions expire.
    pub(crate) fn advance_tick(&mut self) {
        self.tick = self.tick.saturating_add(1);
    }

    /// Excludes an address that turned out to lead to this node. A seed is only suspended, because it
    /// can be a balancer or a name of several nodes.
    pub(crate) fn record_own_address(&mut self, address: &str) {
        if self.entries.get(address).is_some_and(|entry| entry.is_seed) {
            self.suspend_address(address, OWN_SEED_SUSPENSION_TICKS);
        } else {
            self.entries.remove(address);
            self.own_address = address.to_owned();
        }
    }

    /// Records a completed handshake.
    pub(crate) fn record_contact(&mut self, address: &str, is_producer: bool) {
        let role = if is_producer {
            Role::Producer
        } else {
            Role::Follower
        };
        if let Some(entry) = self.assign_role(address, role) {
            entry.is_reachable = Some(true);
        }
    }

    /// Records addresses that a peer reported. They never override what is already known.
    pub(crate) fn record_reported(&mut self, addresses: &[String], role: Role) {
        let limit = match role {
            Role::Producer => MAX_PRODUCER_COUNT,
            Role::Follower => SHARED_FOLLOWER_COUNT,
        };
        for address in addresses.iter().take(limit) {
            if self
                .entries
                .get(address)
                .is_none_or(|entry| entry.role.is_none())
            {
                self.assign_role(address, role);
            }
        }
    }

    /// Stops sharing `address`, and gives it the lowest priority for `tick_count` ticks.
    pub(crate) fn suspend_address(&mut self, address: &str, tick_count: u64) {
        if let Some(entry) = self.entries.get_mut(address) {
            entry.suspended_until = entry
                .suspended_until
                .max(self.tick.saturating_add(tick_count));
            entry.is_reachable = Some(false);
        }
    }

    /// Returns whether a warning about `address` is due, and if so postpones the next one.
    pub(crate) fn record_warning(&mut self, address: &str) -> bool {
        (self.entries.get_mut(address))
            .filter(|entry| entry.next_warning_tick <= self.tick)
            .map(|entry| entry.next_warning_tick = self.tick.saturating_add(WARNING_INTERVAL_TICKS))
            .is_some()
    }

    pub(crate) fn record_delay(&mut self, address: &str, delay: Duration) {
        if let Some(entry) = self.entries.get_mut(address) {
            entry.delay = Some(delay);
        }
    }

    pub(crate) fn record_round_trip(&mut self, address: &str, round_trip: Duration) {
        if let Some(entry) = self.entries.get_mut(address) {
            entry.is_near |= round_trip <= MAX_NEAR_ROUND_TRIP;
        }
    }

    pub(crate) fn is_near(&self, address: &str) -> bool {
        self.entries.get(address).is_some_and(|entry| entry.is_near)
    }

    /// Returns a random peer of this node's region that is not suspended.
    pub(crate) fn choose_near_address(
        &mut self,
        is_excluded: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let near = self.entries.iter().filter(|(address, entry)| {
            entry.is_near && entry.suspended_until <= self.tick && !is_excluded(address)
        });
        near.choose(&mut self.rng)
            .map(|(address, _)| address.clone())
    }

    /// Returns the delay of the route through `address` when it was last measured.
    pub(crate) fn get_delay(&self, address: &str) -> Option<Duration> {
        self.entries.get(address)?.delay
    }

    /// Returns a random one of the nearest producers that are measured and not suspended, or else
    /// the result of [`Self::choose_address`].
    pub(crate) fn choose_near_producer(
        &mut self,
        is_excluded: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let measured = self.entries.iter().filter_map(|(address, entry)| {
            let is_usable =
                entry.role == Some(Role::Producer) && entry.suspended_until <= self.tick;
            Some((address, entry.delay?)).filter(|_| is_usable && !is_excluded(address))
        });
        let min_delay = measured
            .clone()
            .map(|(_, delay)| delay)
            .min()
            .unwrap_or_default();
        let near = measured.filter(|(_, delay)| !is_clearly_longer(*delay, min_delay, 1));
        let address = near
            .choose(&mut self.rng)
            .map(|(address, _)| address.clone());
        address.or_else(|| self.choose_address(Role::Producer, is_excluded))
    }

    /// Returns a random address that `is_excluded` accepts, preferring one that is not suspended,
    /// and then one with `preferred_role`.
    pub(crate) fn choose_address(
        &mut self,
        preferred_role: Role,
        is_excluded: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let get_rank = |entry: &Entry| {
            (
                entry.suspended_until > self.tick,
                entry.role != Some(preferred_role),
            )
        };
        let candidates = self
            .entries
            .iter()
            .filter(|(address, _)| !is_excluded(address));
        let best_rank = candidates.clone().map(|(_, entry)| get_rank(entry)).min()?;
        let best = candidates.filter(|(_, entry)| get_rank(entry) == best_rank);
        best.choose(&mut self.rng)
            .map(|(address, _)| address.clone())
    }

    /// Returns a random seed that is not suspended. No peer can influence the set of seeds.
    pub(crate) fn choose_seed(&mut self, is_excluded: impl Fn(&str) -> bool) -> Option<String> {
        let seeds = self.entries.iter().filter(|(address, entry)| {
            entry.is_seed && entry.suspended_until <= self.tick && !is_excluded(address)
        });
        seeds
            .choose(&mut self.rng)
            .map(|(address, _)| address.clone())
    }

    pub(crate) fn list_addresses(&self) -> Vec<String> {
        self.entries.keys().cloned().collect()
    }

    pub(crate) fn is_suspended(&self, address: &str) -> bool {
        self.entries
            .get(address)
            .is_some_and(|entry| entry.suspended_until > self.tick)
    }

    /// Returns the addresses with `role` to report to a peer.
    pub(crate) fn sample_addresses(&mut self, role: Role) -> Vec<String> {
        let (limit, shares_uncontacted) = match role {
            Role::Producer => (MAX_PRODUCER_COUNT, true),
            Role::Follower => (SHARED_FOLLOWER_COUNT, false),
        };
        let shared = self.entries.iter().filter(|(_, entry)| {
            entry.role == Some(role) && entry.is_reachable.unwrap_or(shares_uncontacted)
        });
        shared
            .map(|(address, _)| address.clone())
            .sample(&mut self.rng, limit)
    }

    fn assign_role(&mut self, address: &str, role: Role) -> Option<&mut Entry> {
        if address == self.own_address || address.len() > MAX_ADDRESS_BYTES {
            return None;
        }
        if self
            .entries
            .get(address)
            .is_none_or(|entry| entry.role != Some(role))
        {
            self.evict_if_full(role);
        }
        let entry = self.entries.entry(address.to_owned()).or_default();
        entry.role = Some(role);
        Some(entry)
    }

    /// Followers are evicted at random, which keeps the sample uniform. A reachable producer is
    /// evicted only if all are reachable, so reported addresses cannot displace the known ones.
    fn evict_if_full(&mut self, role: Role) {
        let limit = match role {
            Role::Producer => MAX_PRODUCER_COUNT,
            Role::Follower => MAX_FOLLOWER_COUNT,
        };
        let evictable = self
            .entries
            .iter()
            .filter(|(_, entry)| entry.role == Some(role) && !entry.is_seed);
        if evictable.clone().count() < limit {
            return;
        }
        let evicted = evictable
            .clone()
            .filter(|(_, entry)| role == Role::Follower || entry.is_reachable != Some(true))
            .choose(&mut self.rng)
            .or_else(|| evictable.choose(&mut self.rng))
            .map(|(address, _)| address.clone());
        if let Some(address) = evicted {
            self.entries.remove(&address);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn seed_that_once_led_to_this_node_is_dialled_again() {
        let seed = "balancer:8481".to_owned();
        let (seeds, rng) = (std::slice::from_ref(&seed), ChaCha8Rng::seed_from_u64(0));
        let mut book = AddressBook::new(seeds, "own:8481".to_owned(), rng);
        book.record_own_address(&seed);
        assert_eq!(book.choose_seed(|_| false), None);
        let address = book.choose_address(Role::Producer, |_| false);
        assert_eq!(address.as_ref(), Some(&seed));
        (0..100).for_each(|_| book.advance_tick());
        assert_eq!(book.choose_seed(|_| false), Some(seed));
    }
}
