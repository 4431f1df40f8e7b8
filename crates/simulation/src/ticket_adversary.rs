//! An adversary of deferred draws. It holds the keys of the first `f` producers and sees every share
//! that any other sends. Each seed that it can compute from those must become final.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_crypto::ThresholdScheme;
use meterchain_metering::derive_draw;
use meterchain_node::wire::SeedShare;
use meterchain_testkit::derive_producer_keys;
use meterchain_types::{
    Block, EpochConfig, Hash, Input, SystemAction, ThresholdSignature, Ticket, TransactionId,
};
use tokio::sync::Notify;

use crate::addresses::get_machine_name;

/// A block's tickets, from their commit to their settlement.
#[derive(Default)]
pub(crate) struct TicketAdversary {
    /// The dealings of all final epochs.
    dealings: Vec<(ThresholdScheme, Arc<EpochConfig>)>,
    /// The shares that have been sent, by subject and voter index.
    shares: BTreeMap<Hash, BTreeMap<u32, ThresholdSignature>>,
    computed_subjects: BTreeSet<Hash>,
    /// The seeds that it has computed and that no final block records yet, by the tickets' height.
    computed_seeds: BTreeMap<u64, BTreeSet<Hash>>,
    final_seeds: BTreeMap<u64, Hash>,
    /// The final tickets that have had no attempt, with their heights.
    pending_tickets: VecDeque<(u64, Ticket)>,
    /// The height and the index of the next attempt of each failed ticket, by due slot and id.
    retries: BTreeMap<(u64, TransactionId), (u64, u32)>,
    /// Notified for each seed that it knows before any node has reported its block as final.
    pub early_seed: Arc<Notify>,
    pub counters: crate::Counters,
}

impl TicketAdversary {
    fn add_count(&mut self, name: &str) {
        *self.counters.entry(format!("tickets.{name}")).or_default() += 1;
    }

    /// Learns the dealing that follows the final `state`.
    pub fn record_dealing(&mut self, state: &ChainState) {
        if let Some(keys) = state.get_draw_keys(&state.epoch).unwrap()
            && (self.dealings.iter()).all(|(scheme, _)| *scheme.get_keys() != keys)
        {
            (self.dealings).push((ThresholdScheme::new(keys).unwrap(), state.epoch.clone()));
        }
    }

    /// Takes the `share` of `message` that machine `index` has sent for the tickets of `height`.
    pub fn record_share(
        &mut self,
        index: usize,
        (height, message): (u64, Hash),
        share: SeedShare,
        final_height: u64,
    ) {
        let (scheme, epoch) = (self.dealings.iter())
            .find(|(scheme, _)| {
                SeedShare::compute_subject(scheme.get_keys(), &message) == share.subject
            })
            .expect("a final block has dealt the keys");
        let voters = epoch.list_voters();
        let find_voter = |index| {
            let name = get_machine_name(index);
            let voter_index = voters
                .iter()
                .position(|voter| voter.name.as_str() == name)?;
            Some((voter_index as u32, name))
        };
        let shares = self.shares.entry(share.subject).or_insert_with(|| {
            let held_voters = (0..).filter_map(find_voter).take((voters.len() - 1) / 3);
            BTreeMap::from_iter(held_voters.map(|(voter_index, name)| {
                let signer = scheme.decrypt_share(voter_index, &derive_producer_keys(&name));
                (voter_index, signer.unwrap().sign_share(&message))
            }))
        });
        shares.insert(find_voter(index).unwrap().0, share.signature);
        if self.computed_subjects.contains(&share.subject) {
            return;
        }
        let Ok(signature) = scheme.recover_signature(&message, &Vec::from_iter(shares.clone()))
        else {
            return;
        };
        self.computed_subjects.insert(share.subject);
        self.add_count("computed_seeds");
        if height > final_height {
            self.add_count("seeds_computed_before_finality");
            self.early_seed.notify_one();
        }
        (self.computed_seeds.entry(height).or_default()).insert(signature.compute_seed());
        self.compare_seeds(height);
    }

    fn compare_seeds(&mut self, height: u64) {
        if let Some(final_seed) = self.final_seeds.get(&height) {
            for seed in self.computed_seeds.remove(&height).unwrap_or_default() {
                assert_eq!(
                    seed, *final_seed,
                    "the tickets of block {height} were drawn again"
                );
            }
        }
    }

    /// Checks that the final `block` attempts tickets in order until one executes, from the recorded seed.
    pub fn apply_block(&mut self, block: &Block) {
        let mut has_tickets = false;
        for entry in block.entries.iter() {
            let transaction = &entry.transaction;
            for ticket in entry.receipt.events.iter().filter_map(Ticket::from_event) {
                has_tickets = true;
                self.pending_tickets
                    .push_back((block.header.height, ticket));
            }
            let Some(terms) = &transaction.options.draw else {
                continue;
            };
            if let Ok(SystemAction::RecordSeed { height, .. }) =
                SystemAction::decode(&transaction.action, &transaction.args)
            {
                assert_eq!(self.final_seeds.insert(height, terms.seed), None);
                self.compare_seeds(height);
                continue;
            }
            if !transaction.is_settlement() {
                continue;
            }
            let ((due_slot, ticket_id), (height, index)) = self.take_attempt(block.header.slot);
            let (mut draw, mut id) = (vec![0; 8], ticket_id);
            derive_draw(&self.final_seeds[&height], &ticket_id, 0, &mut draw);
            id.0[31] ^= u8::try_from(index).unwrap();
            assert_eq!(
                (transaction.id(), &entry.receipt.inputs[..]),
                (id, &[Input::Random(draw)][..]),
                "attempt {index} of a ticket of block {height}"
            );
            if entry.receipt.error_code.is_some() && transaction.is_sponsored_draw_entry() {
                (self.retries).insert((due_slot + (2 << index), ticket_id), (height, index + 1));
            }
            if index > 0 {
                self.add_count("retries");
                continue;
            }
            self.add_count("settlements");
            let delay = block.header.height - height;
            self.add_count(&format!("settled_after_{}_blocks", delay.min(5)));
        }
        let height = block.header.height;
        assert!(
            has_tickets || !self.computed_seeds.contains_key(&height),
            "the adversary knew a seed of a block at height {height} that was abandoned"
        );
        if block.header.next_epoch.is_some() && !self.pending_tickets.is_empty() {
            self.add_count("epoch_changes_with_pending_tickets");
        }
    }

    /// Removes the only attempt that can be next in `slot`, in the form of an entry of `retries`.
    fn take_attempt(&mut self, slot: u64) -> ((u64, TransactionId), (u64, u32)) {
        let next_slot =
            (self.pending_tickets.front()).map_or(slot, |(_, ticket)| ticket.get_commit_slot());
        if let Some(retry) = self
            .retries
            .first_entry()
            .filter(|retry| retry.key().0 <= next_slot)
        {
            return retry.remove_entry();
        }
        let (height, ticket) = self.pending_tickets.pop_front().unwrap();
        ((next_slot, ticket.id), (height, 0))
    }

    /// Returns whether each final ticket has had an attempt, and each computed seed is final.
    pub fn is_settled(&self) -> bool {
        self.pending_tickets.is_empty() && self.computed_seeds.is_empty()
    }
}
