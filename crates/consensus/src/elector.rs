//! Gives the engine the leaders of this node's last final block. Nodes that elect different leaders
//! lose that view, but each still votes for one block, so safety needs no agreement here.

use commonware_consensus::simplex::elector::{Config, Elector, Scheduled, Terms};
use commonware_consensus::types::{Participant, Round};
use commonware_cryptography::ed25519::PublicKey;
use commonware_utils::ordered::Set;

use crate::scheme::GatedScheme;
use crate::turns::Turns;

#[derive(Clone)]
pub(crate) struct EpochElector(pub Turns);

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
        Participant::from_usize(
            (self.0).update(|monitor, _| monitor.elect_leader(round.view().get())),
        )
    }
}
