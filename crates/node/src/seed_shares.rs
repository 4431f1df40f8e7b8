//! The shares of the seeds of deferred draws: when a producer releases its own, and how a leader
//! combines them.
//!
//! **A share leaves only with this producer's synced finalize vote for the very block that requests
//! the seed, or once the request is in a final state.** A quorum of shares then proves that more than
//! `f` honest producers can never skip that block, so whoever can compute a seed can no longer avoid it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_chain::{ChainState, SeedRequest};
use meterchain_consensus::Channel;
use meterchain_crypto::{RecoveryError, ThresholdScheme, ThresholdSigner};
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::{DrawKeys, Hash, LocalFault, Name, ThresholdSignature};
use parking_lot::Mutex;
use tracing::{error, warn};

use crate::peers::Mesh;
use crate::wire::BlockMessage;

/// The oldest requests that producers sign, and that one block answers.
pub(crate) const MAX_OPEN_REQUESTS: usize = 16;
/// The latest shares that are kept of each producer, which is all that a faulty one can occupy.
const RETAINED_SHARE_COUNT: usize = 4 * MAX_OPEN_REQUESTS;

/// One producer's share of one seed.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct SeedShare {
    /// The result of [`SeedShare::compute_subject`].
    pub subject: Hash,
    /// The share. The connection authenticates its producer.
    pub signature: ThresholdSignature,
}

impl SeedShare {
    /// Identifies `message` under `keys`, so that an honest share is never checked against other keys.
    pub fn compute_subject(keys: &DrawKeys, message: &Hash) -> Hash {
        let content = (keys.polynomial.first(), message);
        Hash::of_value("meterchain/seed-share/v1", &content)
    }
}

/// The shares that have arrived, unchecked. Only a leader reads them.
#[derive(Clone, Default)]
pub(crate) struct ShareInbox(Arc<Mutex<BTreeMap<Name, VecDeque<SeedShare>>>>);

impl ShareInbox {
    pub fn add_share(&self, producer: Name, share: SeedShare) {
        let mut inbox = self.0.lock();
        let shares = inbox.entry(producer).or_default();
        shares.retain(|other| other.subject != share.subject);
        shares.truncate(RETAINED_SHARE_COUNT - 1);
        shares.push_front(share);
    }

    /// Returns the shares of `subject` from `producers`, each with the index that it has there.
    fn list_shares(
        &self,
        subject: &Hash,
        producers: impl Iterator<Item = (u32, Name)>,
    ) -> Vec<(u32, ThresholdSignature)> {
        let inbox = self.0.lock();
        Vec::from_iter(producers.filter_map(|(index, name)| {
            let share = (inbox.get(&name)?.iter()).find(|share| share.subject == *subject)?;
            Some((index, share.signature))
        }))
    }
}

/// A dealing as this producer uses it.
pub(crate) struct Dealing {
    scheme: ThresholdScheme,
    signer: Option<ThresholdSigner>,
    /// The indexes that have sent an invalid share. They are ignored, so each costs one search.
    faulty_indexes: Mutex<BTreeSet<u32>>,
}

/// Returns the request whose share goes with a finalize vote for the block of `state`.
///
/// Votes in different views bind nobody, even if they are a quorum together. That excludes the requests
/// of the block's ancestors, and that of an epoch's last block, which is proposed again.
fn find_voted_request(state: &ChainState) -> Result<Option<SeedRequest>, LocalFault> {
    let request = state.get_seed_request(state.header.height)?;
    Ok(request.filter(|_| state.header.next_epoch.is_none()))
}

/// A producer's side of the threshold signatures.
#[derive(Clone)]
pub(crate) struct SeedShares {
    chain_id: Hash,
    inbox: ShareInbox,
    /// Decoding a polynomial takes milliseconds, so the latest one is kept.
    dealing: Arc<Mutex<Option<Arc<Dealing>>>>,
}

impl SeedShares {
    pub fn new(chain_id: Hash, inbox: ShareInbox) -> Self {
        Self {
            chain_id,
            inbox,
            dealing: Arc::default(),
        }
    }

    /// Returns the dealing under which the child of `state` records seeds.
    pub fn load_dealing(
        &self,
        mesh: &Mesh,
        state: &ChainState,
    ) -> Result<Option<Arc<Dealing>>, LocalFault> {
        let public_key = mesh.keys.signing_key().public_key();
        let (Some(keys), Some(producer)) = (
            state.get_draw_keys(&state.epoch)?,
            state.epoch.find_producer(&public_key),
        ) else {
            return Ok(None);
        };
        let mut cached = self.dealing.lock();
        if (cached.as_ref()).is_none_or(|dealing| *dealing.scheme.get_keys() != keys) {
            let index = state.epoch.get_voter_index(producer) as u32;
            *cached = ThresholdScheme::new(keys).map(|scheme| {
                Arc::new(Dealing {
                    signer: scheme.decrypt_share(index, &mesh.keys),
                    scheme,
                    faulty_indexes: Mutex::default(),
                })
            });
            if (cached.as_ref()).is_none_or(|dealing| dealing.signer.is_none()) {
                error!(
                    "this producer's share of the draw keys is invalid; the operator must run `epoch deal --replace`"
                );
            }
        }
        Ok(cached.clone())
    }

    /// Follows this producer's synced finalize vote for the block of `state`.
    pub fn release_with_vote(&self, mesh: &Mesh, state: &ChainState) -> Result<(), LocalFault> {
        self.send_shares(mesh, state, find_voted_request(state)?.as_slice())
    }

    /// Follows a new final `state`. Sending each open request's share again replaces lost messages,
    /// and reaches a leader that has restarted.
    pub fn release_when_final(&self, mesh: &Mesh, state: &ChainState) -> Result<(), LocalFault> {
        self.send_shares(mesh, state, &state.list_seed_requests(MAX_OPEN_REQUESTS)?)
    }

    fn send_shares(
        &self,
        mesh: &Mesh,
        state: &ChainState,
        requests: &[SeedRequest],
    ) -> Result<(), LocalFault> {
        if !requests.is_empty()
            && let Some(dealing) = self.load_dealing(mesh, state)?
            && let Some((signer, own_name)) =
                (dealing.signer.as_ref()).zip(mesh.get_own_name(&state.epoch))
        {
            for request in requests {
                let message = request.compute_message(&self.chain_id);
                let subject = SeedShare::compute_subject(dealing.scheme.get_keys(), &message);
                let earlier = (self.inbox).list_shares(&subject, [(0, own_name)].into_iter());
                // A share that left with the vote has had no time to be recorded yet.
                if !earlier.is_empty() && request.height == state.header.height {
                    continue;
                }
                let signature = (earlier.first())
                    .map_or_else(|| signer.sign_share(&message), |(_, share)| *share);
                let share = SeedShare { subject, signature };
                self.inbox.add_share(own_name, share);
                emit_event(NodeEvent::SeedShareSent {
                    height: request.height,
                    message: message.0,
                    subject: subject.0,
                    signature: signature.0,
                });
                let peers = mesh.list_peers(&state.epoch);
                mesh.send_message(Channel::Blocks, &peers, &BlockMessage::SeedShare(share));
            }
        }
        Ok(())
    }

    /// Returns the verified signature for `request`, once enough of `voters` have sent valid shares.
    pub fn recover_signature(
        &self,
        dealing: &Dealing,
        voters: &[Name],
        request: &SeedRequest,
    ) -> Option<ThresholdSignature> {
        let message = request.compute_message(&self.chain_id);
        let subject = SeedShare::compute_subject(dealing.scheme.get_keys(), &message);
        let mut faulty_indexes = dealing.faulty_indexes.lock();
        loop {
            let producers = (0..).zip(voters.iter().copied());
            let producers = producers.filter(|(index, _)| !faulty_indexes.contains(index));
            let shares = self.inbox.list_shares(&subject, producers);
            match dealing.scheme.recover_signature(&message, &shares) {
                Ok(signature) => return Some(signature),
                Err(RecoveryError::InvalidShares(indexes)) if !indexes.is_empty() => {
                    for index in indexes {
                        warn!(producer = %voters[index as usize], "received an invalid share of a seed");
                        faulty_indexes.insert(index);
                    }
                }
                Err(_) => return None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use meterchain_testkit::{LossReaction, TestChain, add_lottery_contract, parse_name};
    use meterchain_types::SystemAction;

    use super::*;

    #[test]
    fn vote_releases_no_share_for_an_ancestor_or_the_last_block_of_an_epoch() {
        let mut chain = TestChain::with_genesis(|genesis| add_lottery_contract(genesis, "lottery"));
        let commits = [(); 3].map(|()| chain.sign_commit("player0", LossReaction::Nothing));
        let action = SystemAction::ScheduleEpoch {
            activation_height: 0,
            protocol_version: chain.head.epoch.protocol_version,
            producers: chain.head.epoch.producers.clone(),
            parameters: chain.head.epoch.parameters.clone(),
        };
        let change = chain.sign_transaction(chain.create_system_transaction("operator", &action));
        let last_block = [commits[2].clone(), change];
        for (transactions, expected_height) in [
            (&commits[..1], Some(1)),
            (&commits[1..2], Some(2)),
            (&[], None),
            (&last_block, None),
        ] {
            chain.append_block(transactions);
            let request = find_voted_request(&chain.head).unwrap();
            assert_eq!(request.map(|request| request.height), expected_height);
        }
        assert_eq!(chain.head.list_seed_requests(usize::MAX).unwrap().len(), 3);
    }

    #[test]
    fn producer_displaces_only_its_own_shares() {
        let (inbox, [honest, faulty]) = (ShareInbox::default(), ["p0", "p1"].map(parse_name));
        let create_share = |index: usize| SeedShare {
            subject: Hash::of_value("subject", &index),
            signature: ThresholdSignature::ZERO,
        };
        inbox.add_share(honest, create_share(0));
        (0..=RETAINED_SHARE_COUNT).for_each(|index| inbox.add_share(faulty, create_share(index)));
        let shares = inbox.list_shares(&create_share(0).subject, (0..).zip([honest, faulty]));
        assert_eq!(shares, [(0, ThresholdSignature::ZERO)]);
    }
}
