//! The duplicate set and the seed history.

use std::collections::BTreeSet;

use meterchain_chain::{ChainState, RecentHistory};
use meterchain_testkit::Step::*;
use meterchain_testkit::TestChain;
use meterchain_types::{ErrorCode, Hash, SEED_HISTORY_LENGTH, Transaction, TransactionId};

use crate::support::*;

fn create_hash(number: u64) -> Hash {
    Hash::of_bytes(&number.to_le_bytes())
}

fn create_id(expiry_slot: u64, number: u64) -> TransactionId {
    let mut id = TransactionId(create_hash(number).0);
    id.0[..8].copy_from_slice(&expiry_slot.to_be_bytes());
    id
}

#[test]
fn every_version_of_the_duplicate_set_equals_a_model() {
    let mut versions = vec![(RecentHistory::default(), BTreeSet::new())];
    let mut all_ids = Vec::new();
    for slot in 1..60_u64 {
        // Every third block forks from its grandparent.
        let (mut history, mut model) =
            versions[versions.len() - 1 - usize::from(slot % 3 == 0)].clone();
        let ids: Vec<_> = (0..slot * 37 % 200)
            .map(|index| {
                create_id(
                    (slot + index % 3).next_multiple_of(1 + index % 2 * 19),
                    slot << 32 | index,
                )
            })
            .collect();
        model.extend(ids.iter().copied());
        model.retain(|id: &TransactionId| id.expiry_slot() >= slot);
        all_ids.extend(ids.iter().copied());
        history.push_block(slot, Hash::ZERO, ids);
        versions.push((history, model));
    }
    for (history, model) in &versions {
        assert!(
            all_ids
                .iter()
                .all(|id| history.contains(id) == model.contains(id))
        );
    }
}

#[test]
fn a_million_ids_can_share_one_expiry_slot() {
    let mut history = RecentHistory::default();
    for slot in 0..500 {
        history.push_block(
            slot,
            Hash::ZERO,
            (slot * 2_000..(slot + 1) * 2_000)
                .map(|number| create_id(600, number))
                .collect(),
        );
    }
    assert!(
        (0..1_100_000)
            .all(|number| history.contains(&create_id(600, number)) == (number < 1_000_000))
    );
}

#[test]
fn exactly_the_previous_172_800_seeds_are_readable() {
    let mut history = RecentHistory::default();
    for height in 0..SEED_HISTORY_LENGTH + 1_000 {
        history.push_block(height, create_hash(height), Vec::new());
        let first_height = (height + 1).saturating_sub(SEED_HISTORY_LENGTH);
        for readable_height in [first_height, first_height.midpoint(height), height] {
            assert_eq!(
                history.get_seed(readable_height),
                Some(create_hash(readable_height))
            );
        }
        assert_eq!(
            (
                history.get_seed(first_height.wrapping_sub(1)),
                history.get_seed(height + 1)
            ),
            (None, None)
        );
    }
}

#[test]
fn contract_reads_the_parents_seed_but_not_its_own() {
    let mut chain = TestChain::default();
    assert_eq!(
        chain.run_script(&[ReadSeed(1)]).error_code,
        Some(ErrorCode::SeedUnavailable)
    );
    let seed = chain.head.header.seed();
    assert_eq!(
        decode_checksum(&chain.run_script(&[ReadSeed(1)])).to_le_bytes(),
        seed.0[..8]
    );
}

#[test]
fn restored_chain_builds_the_same_block_as_the_live_one() {
    let mut chain = TestChain::default();
    let (mut seeds, mut transactions) = (vec![chain.head.header.seed()], Vec::new());
    for height in 0..6 {
        let ids = transactions
            .iter()
            .map(meterchain_types::SignedTransaction::id);
        let history =
            RecentHistory::restore(&chain.head.header, seeds.clone(), ids.clone()).unwrap();
        assert!(
            ids.clone()
                .all(|id| history.contains(&id) == chain.head.history.contains(&id))
        );
        assert!(RecentHistory::restore(&chain.head.header, seeds[1..].to_vec(), ids).is_err());
        let mut restored = chain.clone();
        restored.head = ChainState::restore(
            (*chain.head.header).clone(),
            chain.head.state.clone(),
            history,
        )
        .unwrap();

        transactions.extend((0..3).map(|lifetime| {
            chain.sign_transaction(Transaction {
                expiry_slot: chain.next_slot + lifetime,
                ..chain.create_script("player0", &[ReadSeed(height / 2), SetRow(1)])
            })
        }));
        let block = chain.append_block(&transactions);
        assert_eq!(
            (block.entries.len(), &block),
            (3, &restored.append_block(&transactions))
        );
        seeds.push(block.header.seed());
    }
}
