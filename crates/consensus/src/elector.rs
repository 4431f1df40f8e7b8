//! Gives the engine the leader schedule of [`EpochConfig`], which also validates blocks.

use std::sync::Arc;

use commonware_consensus::simplex::elector::{Config, Elector, Scheduled, Terms};
use commonware_consensus::types::{Participant, Round};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;
use meterchain_types::EpochConfig;

use crate::scheme::GatedScheme;

#[derive(Clone)]
pub(crate) struct EpochElector(pub Arc<EpochConfig>);

impl Config<GatedScheme> for EpochElector {
    type Elector = Self;

    /// The participants are the epoch's voters, in the same order.
    fn build(self, _participants: &Set<PublicKey>) -> Self {
        self
    }
}

impl Elector<GatedScheme> for EpochElector {
    type Mode = Scheduled;

    fn terms(&self) -> Terms {
        Terms::rotating()
    }

    fn elect(&self, round: Round, (): ()) -> Participant {
        let index = self.0.get_leader_index(round.view().get());
        Participant::from_usize(index.expect("an epoch with an engine has a producer"))
    }
}
