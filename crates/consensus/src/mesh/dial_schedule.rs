//! Keeps the two producers of a pair from dialling each other at the same time for ever.
//!
//! The network refuses a peer's connection while its own dial to that peer is open, which takes two
//! round trips. If that exceeds the pause between dials, each side refuses the other without end.
//! So the producer with the higher key suspends its dials periodically. It cannot stop for good,
//! because the other side may lack its address.
//!
//! A dial to a wrong address or through a firewall gets no answer, and stays open for seconds. Either
//! producer therefore starts no further dial once it has refused its peer, unless the open one is answered.
//! A proxy without a backend answers and closes, so once handshakes keep failing, a pause of the same
//! length follows each.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup::Oracle;
use commonware_p2p::{Address, AddressableManager, AddressableTrackedPeers};
use commonware_runtime::Clock;
use commonware_utils::ordered::Map;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::network_config::{CONNECTION_COOLDOWN, DIAL_TIMEOUT, UNKNOWN_SOCKET};

const DIAL_PERIOD: Duration = Duration::from_secs(1);
/// Five round trips suffice for the peer to connect, so this covers round trips of 400 ms.
const SUSPENSION_PERIOD: Duration = Duration::from_secs(2);
/// The round trips for which the dials to a more distant peer are suspended after a refusal. A dial
/// that has already started takes two of them.
const SUSPENSION_ROUND_TRIPS: u32 = 7;

/// Each peer's last refusal of a handshake. Clones share them.
#[derive(Clone, Default)]
pub(super) struct Refusals(Arc<Mutex<BTreeMap<PublicKey, Refusal>>>);

struct Refusal {
    round_trip: Duration,
    suspension_end_time: SystemTime,
}

impl Refusals {
    /// One late refusal suspends nothing, because it can stem from a peer that was paused.
    pub fn record_refusal(&self, peer: PublicKey, round_trip: Duration, now: SystemTime) {
        let mut refusals = self.0.lock();
        let previous_round_trip = refusals.get(&peer).map(|refusal| refusal.round_trip);
        let min_round_trip = round_trip.min(previous_round_trip.unwrap_or_default());
        let suspension = match 5 * min_round_trip > SUSPENSION_PERIOD {
            true => SUSPENSION_ROUND_TRIPS * min_round_trip,
            false => Duration::ZERO,
        };
        let refusal = Refusal {
            round_trip,
            suspension_end_time: now + suspension,
        };
        refusals.insert(peer, refusal);
    }

    fn is_suspended(&self, peer: &PublicKey, now: SystemTime) -> bool {
        (self.0.lock().get(peer)).is_some_and(|refusal| now < refusal.suspension_end_time)
    }
}

/// The peers whose dials this producer has refused while its own had no answer. Clones share them.
#[derive(Clone, Default)]
pub(super) struct WaitingPeers {
    contacts: Arc<Mutex<BTreeMap<PublicKey, Contact>>>,
    /// Since when every handshake with each peer has failed.
    failure_times: Arc<Mutex<BTreeMap<PublicKey, SystemTime>>>,
    change_signal: Arc<Notify>,
}

/// The latest event with one peer.
#[derive(Clone, Copy)]
enum Contact {
    /// A handshake has ended at this time. A refusal soon afterwards stems from that connection.
    Handshake(SystemTime),
    /// This producer's own handshake has failed, and its dials pause until this time.
    FailedHandshake(SystemTime),
    /// Its dial was refused at this time. Its key is not authenticated, so the effect is short.
    RefusedDial(SystemTime),
}

impl Contact {
    fn is_waiting(self, now: SystemTime) -> bool {
        self.get_wait_end_time().is_some_and(|time| now < time)
    }

    fn get_wait_end_time(self) -> Option<SystemTime> {
        match self {
            Self::Handshake(_) => None,
            Self::FailedHandshake(time) => Some(time),
            Self::RefusedDial(time) => Some(time + DIAL_TIMEOUT + SUSPENSION_PERIOD),
        }
    }
}

impl WaitingPeers {
    pub fn record_refused_dial(&self, peer: PublicKey, now: SystemTime) {
        let contact = self.contacts.lock().get(&peer).copied();
        let is_late = match contact {
            Some(Contact::Handshake(time)) => now < time + DIAL_PERIOD,
            Some(Contact::FailedHandshake(time)) => now < time,
            _ => false,
        };
        if !is_late {
            self.record_contact(peer, Contact::RefusedDial(now), now);
        }
    }

    /// Records that a handshake with `peer` has succeeded, so that dials to it may start again.
    pub fn record_handshake(&self, peer: PublicKey, now: SystemTime) {
        self.failure_times.lock().remove(&peer);
        self.record_contact(peer, Contact::Handshake(now), now);
    }

    /// Records that this producer's handshake with `peer` has failed after `duration`.
    pub fn record_failed_handshake(&self, peer: PublicKey, duration: Duration, now: SystemTime) {
        let first_time = *self
            .failure_times
            .lock()
            .entry(peer.clone())
            .or_insert(now - duration);
        // A shorter one ends before the network would dial again. Crossed dials get two suspensions first.
        if duration <= CONNECTION_COOLDOWN
            || now < first_time + 2 * (DIAL_PERIOD + SUSPENSION_PERIOD)
        {
            return self.record_contact(peer, Contact::Handshake(now), now);
        }
        (self.contacts.lock()).insert(peer, Contact::FailedHandshake(now + duration));
        self.change_signal.notify_one();
    }

    /// Returns when the next wait ends.
    fn find_wait_end_time(&self, now: SystemTime) -> Option<SystemTime> {
        let contacts = self.contacts.lock();
        let times = contacts
            .values()
            .filter_map(|contact| contact.get_wait_end_time());
        times.filter(|time| now < *time).min()
    }

    fn record_contact(&self, peer: PublicKey, contact: Contact, now: SystemTime) {
        let previous = self.contacts.lock().insert(peer, contact);
        if previous.is_some_and(|previous| previous.is_waiting(now)) != contact.is_waiting(now) {
            self.change_signal.notify_one();
        }
    }

    fn is_waiting(&self, peer: &PublicKey, now: SystemTime) -> bool {
        (self.contacts.lock().get(peer)).is_some_and(|contact| contact.is_waiting(now))
    }
}

/// The other producers of the current epoch, with their configured addresses.
pub(super) type PeerSet = Vec<(PublicKey, Option<Address>)>;

/// Tells the network which of `peer_sets` to accept and which to dial, until their sender is dropped.
pub(super) async fn schedule_dials(
    clock: impl Clock,
    mut oracle: Oracle<PublicKey>,
    local_key: PublicKey,
    refusals: Refusals,
    waiting_peers: WaitingPeers,
    mut peer_sets: watch::Receiver<PeerSet>,
) {
    let (mut is_suspended, mut period_start_time) = (false, clock.current());
    for set_index in 0.. {
        let start_time = clock.current();
        let (mut dialled_peers, mut inbound_peers) = (Vec::new(), Vec::new());
        for (key, address) in peer_sets.borrow_and_update().iter().cloned() {
            let is_peer_suspended = is_suspended || refusals.is_suspended(&key, clock.current());
            match address {
                Some(address)
                    if (!is_peer_suspended || local_key < key)
                        && !waiting_peers.is_waiting(&key, clock.current()) =>
                {
                    dialled_peers.push((key, address))
                }
                // A changed address would close the peer's connection.
                _ => {
                    inbound_peers.push((key, address.unwrap_or(Address::Symmetric(UNKNOWN_SOCKET))))
                }
            }
        }
        // The network accepts connections from the second set, but never dials it.
        let tracked_peers = AddressableTrackedPeers::new(
            Map::from_iter_dedup(dialled_peers),
            Map::from_iter_dedup(inbound_peers),
        );
        oracle.track(set_index, tracked_peers);
        let period = if is_suspended {
            SUSPENSION_PERIOD
        } else {
            DIAL_PERIOD
        };
        let wait_end =
            (waiting_peers.find_wait_end_time(start_time)).map(|time| clock.sleep_until(time));
        is_suspended = tokio::select! {
            biased;
            result = peer_sets.changed() => match result {
                Ok(()) => false,
                Err(_) => return,
            },
            () = clock.sleep_until(period_start_time + period) => !is_suspended,
            () = waiting_peers.change_signal.notified() => continue,
            Some(()) = OptionFuture::from(wait_end) => continue,
        };
        period_start_time = clock.current();
    }
}
