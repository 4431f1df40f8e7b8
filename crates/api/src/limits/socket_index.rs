//! Decides which WebSockets stay open when there are more than the limit.
//!
//! A socket replaces another only if that makes the shares more equal: first between addresses, then
//! between the accounts at one address. The replaced socket can therefore never replace one in turn.
//! The anonymous sockets of an address share as one account.

use std::collections::BTreeSet;
use std::hash::Hash;
use std::net::IpAddr;

use ahash::{HashMap, RandomState};
use meterchain_types::Name;

/// An address, and the hash of an account or of none.
type Group = (IpAddr, u64);

#[derive(Debug, PartialEq, Eq)]
pub enum SocketAdmission {
    Admitted,
    /// The socket with this connection id must be closed.
    Replaces(u64),
    /// Only a socket of an account that holds fewer at this address would be admitted.
    NeedsAccount,
    Refused,
}

pub struct SocketIndex {
    limit: usize,
    hasher: RandomState,
    groups_by_id: HashMap<u64, Group>,
    members: BTreeSet<(Group, u64)>,
    group_sizes: HashMap<Group, usize>,
    address_sizes: HashMap<IpAddr, usize>,
    /// The address, the size and the newest socket of each group.
    ranked_groups: BTreeSet<(IpAddr, usize, u64)>,
    ranked_addresses: BTreeSet<(usize, IpAddr)>,
}

impl SocketIndex {
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            hasher: RandomState::new(),
            groups_by_id: HashMap::default(),
            members: BTreeSet::new(),
            group_sizes: HashMap::default(),
            address_sizes: HashMap::default(),
            ranked_groups: BTreeSet::new(),
            ranked_addresses: BTreeSet::new(),
        }
    }

    pub fn count_sockets(&self) -> usize {
        self.groups_by_id.len()
    }

    /// Adds the socket `id` if it is admitted. One that is already open only changes its account.
    pub fn admit_socket(
        &mut self,
        id: u64,
        address: IpAddr,
        account: Option<Name>,
    ) -> SocketAdmission {
        self.remove_socket(id);
        let group = (address, self.hasher.hash_one(account));
        let admission = self.decide_admission(group);
        match admission {
            SocketAdmission::Admitted => {}
            SocketAdmission::Replaces(other_id) => self.remove_socket(other_id),
            SocketAdmission::NeedsAccount | SocketAdmission::Refused => return admission,
        }
        self.groups_by_id.insert(id, group);
        self.update_group(group, id, 1);
        admission
    }

    pub fn remove_socket(&mut self, id: u64) {
        if let Some(group) = self.groups_by_id.remove(&id) {
            self.update_group(group, id, -1);
        }
    }

    fn decide_admission(&self, group @ (address, _): Group) -> SocketAdmission {
        if self.count_sockets() < self.limit {
            return SocketAdmission::Admitted;
        }
        if let Some(&(size, largest_address)) = self.ranked_addresses.last()
            && size > get_size(&self.address_sizes, &address) + 1
            && let Some((_, id)) = self.find_largest_group(largest_address)
        {
            return SocketAdmission::Replaces(id);
        }
        match self.find_largest_group(address) {
            Some((size, id)) if size > get_size(&self.group_sizes, &group) + 1 => {
                SocketAdmission::Replaces(id)
            }
            Some((2.., _)) => SocketAdmission::NeedsAccount,
            _ => SocketAdmission::Refused,
        }
    }

    /// Returns its size and its newest socket.
    fn find_largest_group(&self, address: IpAddr) -> Option<(usize, u64)> {
        let mut groups =
            (self.ranked_groups).range((address, 0, 0)..=(address, usize::MAX, u64::MAX));
        groups.next_back().map(|&(_, size, id)| (size, id))
    }

    fn find_group_rank(&self, group: Group) -> Option<(IpAddr, usize, u64)> {
        let (_, newest_id) = self
            .members
            .range((group, 0)..=(group, u64::MAX))
            .next_back()?;
        Some((group.0, get_size(&self.group_sizes, &group), *newest_id))
    }

    /// Adds the member `id` if `change` is 1, and removes it if that is -1.
    fn update_group(&mut self, group @ (address, _): Group, id: u64, change: isize) {
        if let Some(rank) = self.find_group_rank(group) {
            self.ranked_groups.remove(&rank);
        }
        (self.ranked_addresses).remove(&(get_size(&self.address_sizes, &address), address));
        match change > 0 {
            true => self.members.insert((group, id)),
            false => self.members.remove(&(group, id)),
        };
        change_size(&mut self.group_sizes, group, change);
        change_size(&mut self.address_sizes, address, change);
        self.ranked_groups.extend(self.find_group_rank(group));
        (self.ranked_addresses).extend(
            self.address_sizes
                .get(&address)
                .map(|size| (*size, address)),
        );
    }
}

fn get_size<K: Eq + Hash>(sizes: &HashMap<K, usize>, key: &K) -> usize {
    sizes.get(key).copied().unwrap_or(0)
}

fn change_size<K: Eq + Hash>(sizes: &mut HashMap<K, usize>, key: K, change: isize) {
    match get_size(sizes, &key).saturating_add_signed(change) {
        0 => sizes.remove(&key),
        size => sizes.insert(key, size),
    };
}

#[cfg(test)]
mod tests {
    use super::SocketAdmission::*;
    use super::*;

    fn admit_socket(index: &mut SocketIndex, id: u64, host: u8, account: &str) -> SocketAdmission {
        index.admit_socket(id, [192, 0, 2, host].into(), account.parse().ok())
    }

    #[test]
    fn socket_replaces_the_newest_of_the_largest_holder() {
        let mut index = SocketIndex::new(5);
        for (id, account) in (0..).zip(["", "", "", "", "ann"]) {
            assert_eq!(admit_socket(&mut index, id, 1, account), Admitted);
        }
        assert_eq!(admit_socket(&mut index, 5, 1, ""), NeedsAccount);
        assert_eq!(admit_socket(&mut index, 5, 1, "bob"), Replaces(3));
        assert_eq!(admit_socket(&mut index, 6, 2, ""), Replaces(2));
        assert_eq!(admit_socket(&mut index, 1, 1, "cyd"), Admitted);
        // Further accounts win nothing from a neighbour or from another address.
        assert_eq!(admit_socket(&mut index, 7, 1, "free"), Refused);
        (0..8).for_each(|id| index.remove_socket(id));
        assert!(
            index.members.is_empty()
                && index.group_sizes.is_empty()
                && index.address_sizes.is_empty()
        );
        assert!(index.ranked_groups.is_empty() && index.ranked_addresses.is_empty());
    }

    #[test]
    fn replacements_end_although_every_closed_socket_returns() {
        let players = Vec::from_iter((0..400u64).map(|number| {
            let account = ["".to_owned(), "hog".to_owned(), format!("player{number}")];
            (
                (number / 10).isqrt() as u8,
                account[number as usize % 3].clone(),
            )
        }));
        let (mut index, mut replacement_counts) = (SocketIndex::new(320), Vec::new());
        for round in 0..10 {
            let mut replacement_count = 0;
            for (number, (host, account)) in (0..).zip(&players) {
                if !index.groups_by_id.keys().any(|id| id % 400 == number) {
                    let admission = admit_socket(&mut index, 400 * round + number, *host, account);
                    replacement_count += usize::from(matches!(admission, Replaces(_)));
                }
            }
            replacement_counts.push(replacement_count);
        }
        assert!(
            replacement_counts[0] > 0 && replacement_counts[5..] == [0; 5],
            "{replacement_counts:?}"
        );
        assert_eq!(index.count_sockets(), 320);
    }
}
