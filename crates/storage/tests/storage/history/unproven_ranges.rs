//! Blocks below a gap that a recovery of release 0.4.0 or earlier can have abandoned.

use meterchain_storage::{HistoryStore, MemoryFileSystem};
use meterchain_types::{Block, FinalBlock, Hash, Signature, SignedHeader};

use super::archive::extend_history;
use super::backfill::insert_blocks;
use super::branches::resume_chain;
use super::fixture::*;

/// The node's own blocks end before this height.
const GAP_HEIGHT: usize = 10;
const SNAPSHOT_HEIGHT: usize = 22;

fn set_protocol_version(chain: &[FinalBlock], version: u32) -> Vec<FinalBlock> {
    let mut parent_id = Hash::ZERO;
    let convert_block = |stored: &FinalBlock| {
        let (mut header, mut certificate) = (
            stored.block.header.header().clone(),
            stored.certificate.clone(),
        );
        (header.protocol_version, header.parent_id) = (version, parent_id);
        let block = Block::new(
            SignedHeader::new(header, Signature::ZERO),
            stored.block.entries.to_vec(),
        );
        parent_id = block.id();
        certificate
            .iter_mut()
            .for_each(|certificate| certificate.block_id = parent_id);
        FinalBlock { block, certificate }
    };
    chain.iter().map(convert_block).collect()
}

/// Returns a node with the first blocks of `own` and a snapshot of `live`. Unless `has_seeds`, that is too
/// far ahead for its seeds to reach those blocks.
fn create_node(
    own: &[FinalBlock],
    live: &[FinalBlock],
    has_seeds: bool,
) -> (MemoryFileSystem, HistoryStore) {
    let (file_system, store) = create_store(&[], &create_config());
    extend_history(&store, &own[..GAP_HEIGHT]).unwrap();
    let (block, parent) = (
        &live[SNAPSHOT_HEIGHT],
        &live[SNAPSHOT_HEIGHT - 1].block.header,
    );
    let seeds = vec![block.block.header.seed()];
    match has_seeds {
        true => install_snapshot(&store, &live[..=SNAPSHOT_HEIGHT]),
        false => store.install_snapshot(block, parent.seeds_hash, seeds, Vec::new(), Vec::new()),
    }
    .unwrap();
    (file_system, store)
}

/// Returns whether clients and peers get the node's first blocks, and checks that all reads agree.
fn serves_own_blocks(store: &HistoryStore, own: &[FinalBlock]) -> bool {
    let (public, last) = (store.hide_unproven_blocks(), &own[GAP_HEIGHT - 1]);
    let is_served = public.read_block(GAP_HEIGHT as u64 - 1).unwrap().as_ref() == Some(last);
    let id = last.block.entries[0].transaction.id();
    assert_eq!(public.find_transaction(&id).unwrap().is_some(), is_served);
    assert_eq!(store.list_unproven_heights().is_empty(), is_served);
    for ranges in [
        public.list_earlier_heights(),
        store.list_certified_earlier_heights().unwrap(),
    ] {
        assert_eq!(ranges.iter().any(|heights| heights.contains(&1)), is_served);
    }
    assert_eq!(
        store.read_block(GAP_HEIGHT as u64 - 1).unwrap().as_ref(),
        Some(last)
    );
    is_served
}

#[test]
fn blocks_without_incarnations_are_withheld_until_their_branch_is_proven() {
    let chain = create_chain(30);
    let [own, resumed] =
        [&chain, &resume_chain(&chain, 6, 30)].map(|chain| set_protocol_version(chain, 4));
    for live in [&own, &resumed] {
        for is_packed in [false, true] {
            let (file_system, store) = create_node(&own, live, false);
            if is_packed {
                store.join_earlier_blocks(None).unwrap();
            }
            assert!(!serves_own_blocks(&store, &own));
            store
                .confirm_block(&live[GAP_HEIGHT - 1].block.header)
                .unwrap();
            assert_eq!(serves_own_blocks(&store, &own), *live == own);
            let store = open_store(&file_system, &create_config()).unwrap();
            store.join_earlier_blocks(None).unwrap();
            assert_eq!(serves_own_blocks(&store, &own), *live == own);
        }
        // A backfill adds the next blocks, and leaves a gap.
        let (_, store) = create_node(&own, live, false);
        store.join_earlier_blocks(None).unwrap();
        insert_blocks(&store, &live[GAP_HEIGHT..17]).unwrap();
        assert_eq!(serves_own_blocks(&store, &own), *live == own);
        assert_eq!(
            store.hide_unproven_blocks().read_block(16),
            Ok(Some(live[16].clone()))
        );
    }
}

#[test]
fn seeds_prove_a_branch_from_version_3_on_and_incarnations_need_no_proof() {
    for (version, has_seeds, expected) in [
        (2, true, false),
        (3, true, true),
        (4, true, true),
        (5, false, true),
    ] {
        let chain = set_protocol_version(&create_chain(30), version);
        let (_, store) = create_node(&chain, &chain, has_seeds);
        assert_eq!(
            serves_own_blocks(&store, &chain),
            expected,
            "version {version}"
        );
    }
}
