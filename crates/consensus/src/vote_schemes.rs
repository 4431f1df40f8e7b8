//! Selects the signing domain of a view, which depends on its incarnation.

use commonware_consensus::simplex::scheme::ed25519;
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;
use meterchain_crypto::get_vote_namespace;
use meterchain_types::EpochConfig;

use crate::ConsensusConfig;
use crate::scheme::get_private_key;

/// The schemes of one epoch. A resumed epoch starts from a certificate of an earlier incarnation,
/// whose votes count in no later view.
#[derive(Debug)]
pub struct VoteSchemes {
    /// The last view and the scheme of each incarnation that a recovery has ended, oldest first.
    ended: Vec<(u64, ed25519::Scheme)>,
    /// The scheme of the views after the epoch's last recovery.
    pub latest: ed25519::Scheme,
}

impl VoteSchemes {
    /// Returns `None` unless this node is among `participants`, the producers of `epoch`.
    pub(crate) fn new(
        config: &ConsensusConfig,
        epoch: &EpochConfig,
        participants: &Set<PublicKey>,
    ) -> Option<Self> {
        let create_scheme = |view| {
            let incarnation = config.lineage.get_vote_incarnation(epoch, view);
            let namespace = get_vote_namespace(&config.chain_id, incarnation);
            ed25519::Scheme::signer(
                &namespace,
                participants.clone(),
                get_private_key(&config.keys),
            )
        };
        let recoveries = config.lineage.list_recoveries().iter();
        Some(Self {
            ended: (recoveries.filter(|recovery| recovery.epoch == epoch.epoch))
                .map(|recovery| Some((recovery.view, create_scheme(recovery.view)?)))
                .collect::<Option<_>>()?,
            latest: create_scheme(u64::MAX)?,
        })
    }

    pub(crate) fn select_scheme(&self, view: u64) -> &ed25519::Scheme {
        let ended = self.ended.iter().find(|(last_view, _)| view <= *last_view);
        ended.map_or(&self.latest, |(_, scheme)| scheme)
    }
}
