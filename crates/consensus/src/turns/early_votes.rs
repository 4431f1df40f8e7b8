//! Skips a run of dead leaders without a round of votes for each.
//!
//! A producer signs its votes to nullify the run during the view before it. Its peers hold them, and
//! give them to their engines as these reach each view. This is an experiment: the votes are not
//! journaled, and the rejoin gate assumes that none is signed ahead of its view.

use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Nullify, Vote};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::Scheme;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::{Message, Recipients};
use commonware_runtime::Clock;
use meterchain_types::timing::TICK;
use tokio::sync::mpsc;

use super::Turns;
use crate::control::{Body, ControlSender};
use crate::scheme::GatedScheme;

pub(crate) async fn exchange_early_votes(
    clock: impl Clock,
    turns: Turns,
    scheme: GatedScheme,
    control: ControlSender,
    engine_votes: mpsc::Sender<Message<PublicKey>>,
) {
    loop {
        for view in turns.update(|monitor, _| monitor.refuse_next_dead_views()) {
            let round = Round::new(Epoch::new(control.epoch), View::new(view));
            if let Some(vote) = Nullify::sign::<Digest>(&scheme, round) {
                let vote = Vote::<GatedScheme, Digest>::Nullify(vote).encode().to_vec();
                control.send(&Recipients::All, Body::EarlyVote { view, vote });
            }
        }
        for (index, vote) in turns.update(|monitor, _| monitor.take_early_votes()) {
            let _ = (engine_votes.send((scheme.participants()[index].clone(), vote.into()))).await;
        }
        clock.sleep(TICK / 8).await;
    }
}
