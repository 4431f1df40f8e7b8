//! Archives that hold an abandoned branch, foreign objects or partial packs.

use std::sync::Arc;

use meterchain_archive::Archive;
use meterchain_storage::snapshot::Manifest;
use meterchain_storage::{HistoryStore, MemoryFileSystem, SignedLineage};
use meterchain_testkit::TestChain;
use meterchain_types::{
    Block, BlockHeader, FinalBlock, Hash, Incarnation, Lineage, LocalFault, Recovery, Signature,
    SignedHeader, encode,
};

use super::archive::*;
use super::fixture::*;

/// Continues the first `kept_count` blocks of `chain` after all its slots and with other seeds,
/// as a recovery does.
pub fn resume_chain(
    chain: &[FinalBlock],
    kept_count: usize,
    block_count: usize,
) -> Vec<FinalBlock> {
    let mut branch = chain[..kept_count].to_vec();
    while branch.len() < block_count {
        let height = branch.len() as u64;
        let slot = get_block_slot(height + chain.len() as u64);
        let entries = vec![create_entry(get_sender(height), slot, height)];
        let mut next = create_block(branch.last(), entries.clone());
        let mut header = next.block.header.header().clone();
        header.slot = slot;
        header.seed_proof.0[8] = 1;
        let parent = &branch[branch.len() - 1].block.header;
        header.seeds_hash = BlockHeader::extend_seeds_hash(&parent.seeds_hash, &header.seed());
        next.block = Block::new(SignedHeader::new(header, Signature::ZERO), entries);
        next.certificate.as_mut().unwrap().block_id = next.block.id();
        branch.push(next);
    }
    branch
}

/// Returns a read-only node that starts from a snapshot of the block at `height`.
pub fn create_reader(
    objects: &Arc<MemoryStore>,
    chain: &[FinalBlock],
    height: usize,
) -> HistoryStore {
    create_resumed_reader(objects, chain, height, None)
}

fn create_resumed_reader(
    objects: &Arc<MemoryStore>,
    chain: &[FinalBlock],
    height: usize,
    signed: Option<&SignedLineage>,
) -> HistoryStore {
    let archive = Archive::new(objects.clone(), Hash::ZERO, false);
    let file_system = Arc::new(MemoryFileSystem::default());
    let store = HistoryStore::open_with_archive(file_system, create_config(), Some(archive));
    let store = store.unwrap();
    if let Some(signed) = signed {
        store.record_lineage(signed.clone()).unwrap();
    }
    install_snapshot(&store, &chain[..=height]).unwrap();
    extend_history(&store, chain).unwrap();
    store.refresh_archive_start().unwrap();
    store.with_archive()
}

fn create_late_writer(
    objects: &Arc<MemoryStore>,
    chain: &[FinalBlock],
    height: usize,
) -> HistoryStore {
    let store = open_node(&MemoryFileSystem::default(), objects, 10_000).unwrap();
    install_snapshot(&store, &chain[..=height]).unwrap();
    extend_history(&store, chain).unwrap();
    store
}

/// Returns the lineage after a recovery from `block`. A history stores it without verifying it.
fn state_recovery(lineage: &Lineage, number: u32, block: &FinalBlock) -> SignedLineage {
    let recovery = Recovery::new(Incarnation { number, salt: 0 }, &block.block.header);
    let (lineage, state) = (
        lineage.append_recovery(recovery),
        TestChain::default().head.state,
    );
    SignedLineage::new(Hash::ZERO, lineage.unwrap(), Vec::new(), block, &state).unwrap()
}

fn create_resumed_writer(
    objects: &Arc<MemoryStore>,
    chain: &[FinalBlock],
    signed: &SignedLineage,
) -> HistoryStore {
    let store = open_node(&MemoryFileSystem::default(), objects, 10_000).unwrap();
    store.record_lineage(signed.clone()).unwrap();
    extend_history(&store, chain).unwrap();
    store
}

/// Marks the packs of `chain` from `first_height` on as abandoned, as release 0.4.0 did.
fn mark_packs(objects: &MemoryStore, chain: &[FinalBlock], first_height: u64, suffix: &str) {
    for blocks in chain.chunks_exact(PACK_BLOCK_COUNT as usize) {
        let (start, last) = (blocks[0].block.header.height, &blocks[3].block.header);
        if last.height >= first_height {
            let name = format!(
                "abandoned/{:012}-{}.{suffix}",
                start.max(first_height),
                last.id()
            );
            objects.objects.lock().insert(get_key(&name), Vec::new());
        }
    }
}

fn get_key(name: &str) -> String {
    format!("{}/{name}", Hash::ZERO)
}

pub fn get_pack_key(height: u64) -> String {
    get_key(&format!("blocks/{height:012}.pack"))
}

fn follow_from_genesis(store: &HistoryStore, chain: &[FinalBlock]) -> u64 {
    let branch = store.follow_archived_branch(0, chain[0].block.id());
    branch.unwrap().last_height
}

#[test]
fn no_block_or_absence_comes_from_a_pack_that_does_not_link() {
    let (abandoned_objects, abandoned) = (Arc::<MemoryStore>::default(), create_chain(24));
    archive_history(&create_node(&abandoned_objects, &abandoned)).unwrap();
    let chain = resume_chain(&abandoned, 6, 40);
    for name in ["04", "08", "20"].map(|height| format!("blocks/0000000000{height}.pack")) {
        let (objects, key) = (Arc::<MemoryStore>::default(), get_key(&name));
        archive_history(&create_node(&objects, &chain)).unwrap();
        let bytes = abandoned_objects.objects.lock()[&key].clone();
        objects.objects.lock().insert(key, bytes);

        let reader = create_reader(&objects, &chain, 34);
        let mut error_count = 0;
        for (height, expected) in (0..).zip(&chain) {
            match reader.read_block(height) {
                Ok(block) => assert_eq!(block.as_ref(), Some(expected)),
                Err(_) => error_count += 1,
            }
        }
        assert!((8..=24).contains(&error_count), "{error_count}");
        for stored in list_transactions(&chain) {
            let result = reader.find_transaction(&stored.entry.transaction.id());
            assert!(result.is_err() || result == Ok(Some(stored)));
        }
        for stored in list_transactions(&abandoned[6..]) {
            let result = reader.find_transaction(&stored.entry.transaction.id());
            assert!(!matches!(result, Ok(Some(_))));
        }
        let link_packs = || std::iter::repeat_with(|| reader.link_archived_pack(&|_, _| true));
        let error = link_packs().find(|result| *result != Ok(true)).unwrap();
        assert!(
            error
                .unwrap_err()
                .to_string()
                .contains("not of this node's chain")
        );
        reader
            .follow_archived_branch(0, chain[0].block.id())
            .unwrap_err();

        // A writer that still has those blocks repairs the archive once the other pack is moved away.
        archive_history(&create_node(&objects, &chain)).unwrap_err();
        objects.objects.lock().remove(&get_key(&name));
        archive_history(&create_node(&objects, &chain)).unwrap();
        compare_with_chain(&reader, &chain).unwrap();
    }
}

#[test]
fn a_recovery_hides_the_abandoned_blocks_from_imports_and_keeps_them() {
    let abandoned = create_chain(24);
    // The recovered node has all blocks or starts from a snapshot.
    for (kept_count, first_height) in [(7, 0), (7, 5), (7, 6), (8, 0)] {
        let objects = Arc::<MemoryStore>::default();
        archive_history(&create_node(&objects, &abandoned)).unwrap();
        let old_objects = objects.objects.lock().clone();
        let chain = resume_chain(&abandoned, kept_count, 40);
        let writer = create_late_writer(&objects, &chain[..kept_count], first_height);
        let signed = state_recovery(&Lineage::default(), 1, &chain[kept_count - 1]);
        writer.record_lineage(signed.clone()).unwrap();
        assert_eq!(
            writer.count_later_archived_blocks(None),
            Ok(24 - kept_count as u64)
        );
        assert_eq!(follow_from_genesis(&writer, &chain), kept_count as u64 - 1);
        assert_eq!(
            writer.find_last_archived_height(),
            Ok(Some(kept_count as u64 - 1))
        );
        assert_eq!(writer.find_archived_id(6), Ok(Some(chain[6].block.id())));
        assert_eq!(writer.find_archived_id(kept_count as u64), Ok(None));
        assert_eq!(writer.find_archived_id(20), Ok(None));

        extend_history(&writer, &chain).unwrap();
        archive_history(&writer).unwrap();
        assert_eq!(follow_from_genesis(&writer, &chain), 39);
        expect_whole_chain(
            &create_resumed_reader(&objects, &chain, 34, Some(&signed)),
            &chain,
        );
        let objects = objects.objects.lock();
        assert!((old_objects.iter()).all(|(key, bytes)| objects[key] == *bytes));
    }
}

#[test]
fn a_writer_that_missed_a_recovery_changes_no_object_of_the_resumed_chain() {
    // Its branch has the later slots, as after a step of the clocks.
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(24));
    let signed = state_recovery(&Lineage::default(), 1, &chain[5]);
    let writer = create_resumed_writer(&objects, &chain, &signed);
    archive_history(&writer).unwrap();
    let expected = objects.objects.lock().clone();
    let excluded_writer = create_node(&objects, &resume_chain(&chain, 6, 40));
    archive_history(&excluded_writer).unwrap();
    let archive = excluded_writer.get_archive().unwrap();
    for height in [5, 6] {
        (archive.write_snapshot_object(height, None, vec![1].into())).unwrap();
    }
    assert!((expected.iter()).all(|(key, bytes)| objects.objects.lock()[key] == *bytes));
    assert_eq!(
        writer.get_archive().unwrap().list_snapshots(40),
        Ok(vec![5])
    );
    assert_eq!(writer.find_last_archived_height(), Ok(Some(23)));
    assert_eq!(follow_from_genesis(&writer, &chain), 23);
    expect_whole_chain(
        &create_resumed_reader(&objects, &chain, 22, Some(&signed)),
        &chain,
    );
}

#[test]
fn a_writer_replaces_no_unmarked_pack_of_another_branch_in_its_incarnation() {
    let (earlier, later) = (create_chain(24), resume_chain(&create_chain(24), 6, 24));
    for (archived, own) in [(&earlier, &later), (&later, &earlier)] {
        let objects = Arc::<MemoryStore>::default();
        archive_history(&create_node(&objects, archived)).unwrap();
        let expected = objects.objects.lock().clone();
        archive_history(&create_node(&objects, own)).unwrap_err();
        assert_eq!(*objects.objects.lock(), expected);
    }
}

#[test]
fn the_marks_of_release_0_4_0_still_hide_packs_until_a_writer_replaces_them() {
    let abandoned = create_chain(24);
    for (kept_count, first_height) in [(7, 0), (7, 5), (8, 0)] {
        let objects = Arc::<MemoryStore>::default();
        archive_history(&create_node(&objects, &abandoned)).unwrap();
        let chain = resume_chain(&abandoned, kept_count, 40);
        let writer = create_late_writer(&objects, &chain[..kept_count], first_height);
        let first_abandoned = kept_count as u64;
        // The second object revokes the mark, and the third renews it.
        for (suffix, last_height) in [
            ("pack", first_abandoned - 1),
            ("1", 23),
            ("2", first_abandoned - 1),
        ] {
            mark_packs(&objects, &abandoned, first_abandoned, suffix);
            assert_eq!(follow_from_genesis(&writer, &chain), last_height);
            assert_eq!(writer.find_last_archived_height(), Ok(Some(last_height)));
        }
        extend_history(&writer, &chain).unwrap();
        archive_history(&writer).unwrap();
        assert_eq!(follow_from_genesis(&writer, &chain), 39);
        expect_whole_chain(&create_reader(&objects, &chain, 34), &chain);
    }
}

#[test]
fn an_empty_archive_and_foreign_objects_do_not_shorten_the_history() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    let names = [
        ".DS_Store",
        "0.pack",
        "000000000000 (1).pack",
        "000000000001.pack",
    ];
    let names =
        (names.map(str::to_owned).into_iter()).chain((0..200).map(|index| format!("-{index}")));
    for name in names {
        let key = get_key(&format!("blocks/{name}"));
        objects.objects.lock().insert(key, b"foreign".to_vec());
    }
    let reader = create_reader(&objects, &chain, 34);
    reader.read_block(5).unwrap_err();
    read_all_pages(&reader, &get_sender(0)).unwrap_err();
    archive_history(&create_node(&objects, &chain)).unwrap();
    expect_whole_chain(&reader, &chain);
    assert_eq!(reader.refresh_archive_start(), Ok(true));
    expect_whole_chain(&reader, &chain);
}

#[test]
fn a_partial_pack_never_replaces_the_object_at_its_key() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    let key = get_key("blocks/000000000008.pack");
    archive_history(&create_late_writer(&objects, &chain, 11)).unwrap();
    let expected = objects.objects.lock()[&key].clone();
    let writer = create_late_writer(&objects, &chain, 9);
    archive_history(&writer).unwrap();
    assert!(writer.get_first_height().unwrap() > Some(12));
    assert_eq!(objects.objects.lock()[&key], expected);
    let reader = create_reader(&objects, &chain, 34);
    assert_eq!(reader.get_first_height(), Ok(Some(9)));
    compare_with_chain(&reader, &chain).unwrap();
}

#[test]
fn links_reach_any_depth_and_survive_a_restart() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(200));
    archive_history(&create_node(&objects, &chain)).unwrap();
    let file_system = MemoryFileSystem::default();
    let open_reader = || {
        open_node(&file_system, &objects, 10_000)
            .unwrap()
            .with_archive()
    };
    let reader = open_reader();
    install_snapshot(&reader, &chain).unwrap();
    let error = reader.read_block(1).unwrap_err().to_string();
    assert!(error.contains("not linked"), "{error}");
    let recent = list_transactions(&chain[180..181]).remove(0);
    let result = reader.find_transaction(&recent.entry.transaction.id());
    assert_eq!(result, Ok(Some(recent)));
    reader.refresh_archive_start().unwrap();
    while reader.link_archived_pack(&|_, _| true).unwrap() {}
    assert_eq!(open_reader().read_block(1), Ok(Some(chain[1].clone())));
}

#[test]
fn a_recovery_can_return_to_an_abandoned_branch() {
    let (objects, first) = (Arc::<MemoryStore>::default(), create_chain(24));
    archive_history(&create_node(&objects, &first)).unwrap();
    let second = resume_chain(&first, 6, 14);
    let original = Lineage::default();
    let resumed = state_recovery(&original, 1, &second[5]);
    let returned = state_recovery(&original, 2, &first[23]);
    let returned_again = state_recovery(resumed.lineage(), 3, &second[11]);
    // The second recovery returns to the first branch, and the third to the second.
    for (chain, signed, archived_height, last_height) in [
        (&second, &resumed, 5, 11),
        (&first, &returned, 23, 23),
        (&second, &returned_again, 11, 11),
    ] {
        let writer = create_resumed_writer(&objects, chain, signed);
        assert_eq!(follow_from_genesis(&writer, chain), archived_height);
        archive_history(&writer).unwrap();
        assert_eq!(follow_from_genesis(&writer, chain), last_height);
        assert_eq!(writer.find_last_archived_height(), Ok(Some(last_height)));
        assert_eq!(writer.find_archived_id(11), Ok(Some(chain[11].block.id())));
    }
}

#[test]
fn two_recoveries_within_one_pack_leave_one_history() {
    let (objects, first) = (Arc::<MemoryStore>::default(), create_chain(24));
    archive_history(&create_node(&objects, &first)).unwrap();
    let second = resume_chain(&first, 9, 28);
    let resumed = state_recovery(&Lineage::default(), 1, &first[8]);
    archive_history(&create_resumed_writer(&objects, &second, &resumed)).unwrap();
    let chain = resume_chain(&second, 11, 40);
    let signed = state_recovery(resumed.lineage(), 2, &second[10]);
    let writer = open_node(&MemoryFileSystem::default(), &objects, 10_000).unwrap();
    writer.record_lineage(signed.clone()).unwrap();
    install_snapshot(&writer, &chain[..=10]).unwrap();
    assert_eq!(follow_from_genesis(&writer, &chain), 10);
    assert_eq!(writer.count_later_archived_blocks(Some(&resumed)), Ok(17));
    let last_slot = second[27].block.header.slot;
    assert_eq!(
        writer.find_last_archived_slot(Some(&resumed)),
        Ok(Some(last_slot))
    );
    extend_history(&writer, &chain).unwrap();
    archive_history(&writer).unwrap();
    expect_whole_chain(
        &create_resumed_reader(&objects, &chain, 34, Some(&signed)),
        &chain,
    );
}

#[test]
fn a_second_recovery_keeps_the_blocks_that_only_the_dropped_incarnation_has_archived() {
    let first = create_chain(11);
    // With `is_upgraded`, release 0.5.0 has already archived an incomplete pack after the second recovery.
    for (second_height, is_upgraded) in [(10, false), (9, false), (10, true)] {
        let objects = Arc::<MemoryStore>::default();
        let resumed = state_recovery(&Lineage::default(), 1, &first[10]);
        let dropped_writer =
            create_resumed_writer(&objects, &resume_chain(&first, 11, 16), &resumed);
        archive_history(&dropped_writer).unwrap();
        if !is_upgraded {
            dropped_writer.archive_lineage(&resumed).unwrap();
        }
        let chain = resume_chain(&create_chain(20), second_height + 1, 40);
        let signed = state_recovery(&Lineage::default(), 2, &chain[second_height]);
        let create_writer = || {
            let writer = create_late_writer(&objects, &chain[..=second_height], second_height);
            writer.record_lineage(signed.clone()).unwrap();
            writer
        };
        if is_upgraded {
            let writer = create_writer();
            assert_eq!(writer.declare_lost_blocks(), Ok(Some(8..10)));
            extend_history(&writer, &chain[..12]).unwrap();
            archive_history(&writer).unwrap();
            dropped_writer.archive_lineage(&resumed).unwrap();
        }
        let writer = create_writer();
        assert_eq!(writer.declare_lost_blocks(), Ok(None));
        let last_height = if is_upgraded { 11 } else { second_height };
        assert_eq!(follow_from_genesis(&writer, &chain), last_height as u64);
        assert_eq!(
            follow_from_genesis(&create_node(&objects, &first[..1]), &first),
            10
        );
        extend_history(&writer, &chain).unwrap();
        archive_history(&writer).unwrap();
        expect_whole_chain(
            &create_resumed_reader(&objects, &chain, 34, Some(&signed)),
            &chain,
        );
    }
}

#[test]
fn a_recovery_revokes_only_the_marks_of_the_blocks_that_it_continues() {
    let marked = create_chain(26);
    let other = resume_chain(&marked, 6, 26);
    for (chain, height, expected_height) in [
        (&marked, 25, 23),
        (&marked, 13, 13),
        (&marked, 5, 5),
        (&other, 25, 5),
    ] {
        let objects = Arc::<MemoryStore>::default();
        archive_history(&create_node(&objects, &marked)).unwrap();
        mark_packs(&objects, &marked, 6, "pack");
        let writer = create_late_writer(&objects, &chain[..=height], height);
        (writer.record_lineage(state_recovery(&Lineage::default(), 1, &chain[height]))).unwrap();
        writer.revoke_obsolete_marks().unwrap();
        assert_eq!(follow_from_genesis(&writer, chain), expected_height);
        assert_eq!(
            writer.find_last_archived_height(),
            Ok(Some(expected_height))
        );
    }
}

/// Archives the manifest and the seeds of a snapshot of protocol version 4 at the end of `chain`.
fn archive_snapshot(writer: &HistoryStore, chain: &[FinalBlock]) {
    let mut block = chain[chain.len() - 1].clone();
    let mut header = block.block.header.header().clone();
    let height = header.height;
    header.protocol_version = 4;
    block.block = Block::new(SignedHeader::new(header, Signature::ZERO), Vec::new());
    let manifest = Manifest {
        chain_id: Hash::ZERO,
        block,
        subtrees: Vec::new(),
        history: None,
        signed_lineage: None,
        call_part_count: 0,
    };
    let seeds = Vec::from_iter(chain.iter().map(|stored| stored.block.header.seed()));
    for (index, bytes) in [
        (Some(0), encode(&(Hash::ZERO, seeds))),
        (None, encode(&manifest)),
    ] {
        (writer
            .get_archive()
            .unwrap()
            .write_snapshot_object(height, index, bytes.into()))
        .unwrap();
    }
}

#[test]
fn a_snapshot_above_the_last_pack_counts_unless_release_0_4_0_has_abandoned_it() {
    let (objects, abandoned) = (Arc::<MemoryStore>::default(), create_chain(31));
    archive_history(&create_node(&objects, &abandoned[..12])).unwrap();
    let writer = create_node(&objects, &abandoned[..6]);
    archive_snapshot(&writer, &abandoned);
    assert_eq!(writer.count_later_archived_blocks(None), Ok(25));
    assert_eq!(
        writer.find_last_archived_slot(None),
        Ok(Some(get_block_slot(30)))
    );

    mark_packs(&objects, &abandoned[..12], 6, "pack");
    assert_eq!(writer.count_later_archived_blocks(None), Ok(0));
    let chain = resume_chain(&abandoned, 6, 21);
    extend_history(&writer, &chain[..16]).unwrap();
    archive_history(&writer).unwrap();
    assert_eq!(writer.count_later_archived_blocks(None), Ok(0));
    archive_snapshot(&writer, &chain);
    assert_eq!(writer.count_later_archived_blocks(None), Ok(5));
}

#[test]
fn a_damaged_abandoned_pack_stops_neither_a_recovery_nor_archiving() {
    let (objects, abandoned) = (Arc::<MemoryStore>::default(), create_chain(12));
    archive_history(&create_node(&objects, &abandoned)).unwrap();
    objects.objects.lock().get_mut(&get_pack_key(8)).unwrap()[500] ^= 1;
    let chain = resume_chain(&abandoned, 6, 40);
    let writer = create_node(&objects, &chain[..6]);
    (writer.record_lineage(state_recovery(&Lineage::default(), 1, &chain[5]))).unwrap();
    assert_eq!(writer.count_later_archived_blocks(None), Ok(6));
    extend_history(&writer, &chain).unwrap();
    archive_history(&writer).unwrap();
    expect_whole_chain(&writer, &chain);
}

/// Returns an archive whose pack at height 8 starts at 11, with a partial pack that starts at 9.
fn create_partial_archive(chain: &[FinalBlock]) -> Arc<MemoryStore> {
    let objects = Arc::default();
    for height in [11, 9] {
        archive_history(&create_late_writer(&objects, chain, height)).unwrap();
    }
    objects
}

#[test]
fn an_import_uses_partial_packs() {
    let chain = create_chain(24);
    let reader = create_reader(&create_partial_archive(&chain), &chain[..=8], 3);
    let branch = reader.follow_archived_branch(8, chain[8].block.id());
    assert_eq!(branch.unwrap().last_height, 23);
    assert_eq!(reader.find_archived_id(9), Ok(Some(chain[9].block.id())));
    let mut blocks = Vec::new();
    let result = reader.visit_archived_blocks::<meterchain_types::LocalFault>(9, 23, |block| {
        blocks.push(block);
        Ok(())
    });
    assert_eq!((result, &blocks[..]), (Ok(()), &chain[9..]));
}

#[test]
fn a_recovery_abandons_partial_packs() {
    let chain = create_chain(24);
    for (kept_count, expected_height) in [(7, None), (10, Some(9))] {
        let objects = create_partial_archive(&chain);
        let signed = state_recovery(&Lineage::default(), 1, &chain[kept_count - 1]);
        let writer = create_resumed_writer(&objects, &chain[..kept_count], &signed);
        assert_eq!(writer.find_last_archived_height(), Ok(expected_height));
        assert_eq!(writer.find_archived_id(10), Ok(None));
    }
    // Release 0.3.0 marked only the pack at the key.
    let objects = create_partial_archive(&chain);
    mark_packs(&objects, &chain, 11, "pack");
    assert_eq!(
        create_node(&objects, &chain[..7]).find_archived_id(10),
        Ok(None)
    );
}

fn link_packs(reader: &HistoryStore, is_final: bool) -> Result<(), LocalFault> {
    while reader.link_archived_pack(&|_, _| is_final)? {}
    Ok(())
}

#[test]
fn a_repeated_recovery_extends_the_lost_blocks() {
    let chain = create_chain(40);
    for (first_index, second_index) in [(10, 11), (10, 22), (14, 22)] {
        let objects = Arc::<MemoryStore>::default();
        archive_history(&create_node(&objects, &chain[..8])).unwrap();
        let [_, writer] = [first_index, second_index].map(|index| {
            let writer = create_late_writer(&objects, &chain[..=index], index);
            assert_eq!(writer.declare_lost_blocks(), Ok(Some(8..index as u64)));
            writer
        });
        extend_history(&writer, &chain).unwrap();
        archive_history(&writer).unwrap();
        let reader = create_reader(&objects, &chain, 34);
        link_packs(&reader, true).unwrap();
        let next_height = second_index as u64;
        for height in 8..next_height {
            let expected = Err(LocalFault::LostBlocks { next_height });
            assert_eq!(reader.read_block(height), expected, "height {height}");
        }
        assert_eq!(reader.get_archive().unwrap().get_error_count(), 0);
    }
}

#[test]
fn the_gap_of_a_recovery_is_no_lasting_failure() {
    let chain = create_chain(40);
    // Without `is_final`, no pack below the gap can be linked.
    for (next_height, is_final) in itertools::iproduct!([10, 12, 14, 22], [true, false]) {
        let objects = Arc::<MemoryStore>::default();
        archive_history(&create_node(&objects, &chain[..8])).unwrap();
        let index = next_height as usize;
        let writer = create_late_writer(&objects, &chain[..=index], index);
        assert_eq!(writer.declare_lost_blocks(), Ok(Some(8..next_height)));
        extend_history(&writer, &chain).unwrap();
        archive_history(&writer).unwrap();
        let reader = create_reader(&objects, &chain, 34);
        let lost = LocalFault::LostBlocks { next_height };
        assert_eq!(reader.read_block(8), Err(lost.clone()));
        for _ in 0..2 {
            link_packs(&reader, is_final).unwrap();
            for (height, block) in (0..).zip(&chain) {
                let expected = match height >= next_height || (height < 8 && is_final) {
                    true => Ok(Some(block.clone())),
                    false => Err(lost.clone()),
                };
                assert_eq!(reader.read_block(height), expected);
                if expected.is_ok() {
                    let slot = get_block_slot(height);
                    assert_eq!(reader.find_height_by_slot(0..40, slot), Ok(height));
                }
            }
            for stored in list_transactions(&chain[8..index]) {
                let result = reader.find_transaction(&stored.entry.transaction.id());
                assert_eq!(result, Err(lost.clone()));
            }
            for stored in list_transactions(&chain[index..]) {
                let result = reader.find_transaction(&stored.entry.transaction.id());
                assert_eq!(result, Ok(Some(stored)));
            }
            let filter = create_sender_filter(get_sender(0));
            let page = (reader.search_transactions(&filter, ALL_TOPICS, None, 1_000)).unwrap();
            let mut expected = list_transactions(&chain[index..]);
            expected.retain(|stored| stored.entry.transaction.sender == get_sender(0));
            expected.reverse();
            assert_eq!(page.transactions, expected);
            assert_eq!(
                (page.next_cursor, page.is_truncated, page.lost_end_height),
                (None, true, Some(next_height))
            );
            reader.refresh_archive_start().unwrap();
        }
        assert_eq!(reader.get_archive().unwrap().get_error_count(), 0);

        archive_history(&create_node(&objects, &chain)).unwrap();
        expect_whole_chain(&create_reader(&objects, &chain, 34), &chain);
        link_packs(&reader, is_final).unwrap();
        compare_with_chain(&reader, &chain).unwrap();
    }
}

#[test]
fn a_recovered_node_reads_the_archive_before_the_chain_has_completed_a_pack() {
    let chain = create_chain(40);
    for next_height in [10, 14, 22] {
        let (objects, index) = (Arc::<MemoryStore>::default(), next_height as usize);
        archive_history(&create_node(&objects, &chain[..8])).unwrap();
        let writer = create_late_writer(&objects, &chain[..=index], index);
        writer.declare_lost_blocks().unwrap();
        let reader = create_reader(&objects, &chain[..=index], index);
        link_packs(&reader, true).unwrap();
        for (height, block) in (0..=next_height).zip(&chain) {
            let expected = match (8..next_height).contains(&height) {
                true => Err(LocalFault::LostBlocks { next_height }),
                false => Ok(Some(block.clone())),
            };
            assert_eq!(reader.read_block(height), expected, "height {height}");
        }
        assert_eq!(reader.get_archive().unwrap().get_error_count(), 0);

        // Another writer then fills the gap.
        archive_history(&create_node(&objects, &chain)).unwrap();
        extend_history(&reader, &chain).unwrap();
        link_packs(&reader, true).unwrap();
        compare_with_chain(&reader, &chain).unwrap();
        assert_eq!(reader.find_archive_gap(9), None);
    }
}

#[test]
fn a_gap_that_no_recovery_has_caused_stays_a_failure() {
    let chain = create_chain(40);
    // Release 0.3.0 restored a writer from a snapshot, and a recovery follows later.
    let objects = Arc::<MemoryStore>::default();
    archive_history(&create_node(&objects, &chain[..8])).unwrap();
    archive_history(&create_late_writer(&objects, &chain, 14)).unwrap();
    let writer = create_late_writer(&objects, &chain, 14);
    assert_eq!(writer.declare_lost_blocks(), Ok(None));
    link_packs(&create_reader(&objects, &chain, 34), true).unwrap_err();

    for missing_height in [4, 12, 16, 24] {
        let objects = Arc::<MemoryStore>::default();
        archive_history(&create_node(&objects, &chain[..8])).unwrap();
        let writer = create_late_writer(&objects, &chain, 14);
        writer.declare_lost_blocks().unwrap();
        archive_history(&writer).unwrap();
        objects.objects.lock().remove(&get_pack_key(missing_height));
        let reader = create_reader(&objects, &chain, 34);
        assert!(link_packs(&reader, true).is_err(), "{missing_height}");
    }
}

#[test]
fn the_record_of_a_filled_gap_explains_no_later_damage() {
    let chain = create_chain(40);
    for (height, is_missing) in itertools::iproduct!([8, 12], [true, false]) {
        let objects = Arc::<MemoryStore>::default();
        archive_history(&create_node(&objects, &chain[..8])).unwrap();
        (create_late_writer(&objects, &chain, 14).declare_lost_blocks()).unwrap();
        archive_history(&create_node(&objects, &chain)).unwrap();
        match is_missing {
            true => objects.objects.lock().remove(&get_pack_key(height)),
            false => objects.objects.lock().insert(get_pack_key(height), vec![0]),
        };
        let result = create_reader(&objects, &chain, 34).read_block(height);
        assert!(matches!(result, Err(LocalFault::Archive(_))), "{result:?}");
    }
}

#[test]
fn a_recovery_declares_the_blocks_before_the_snapshot_of_an_archive_without_packs() {
    let (objects, chain) = (Arc::<MemoryStore>::default(), create_chain(40));
    let writer = create_late_writer(&objects, &chain[..=10], 10);
    assert_eq!(writer.declare_lost_blocks(), Ok(None));
    archive_snapshot(&writer, &chain[..=10]);
    assert_eq!(writer.declare_lost_blocks(), Ok(Some(0..10)));
    extend_history(&writer, &chain).unwrap();
    archive_history(&writer).unwrap();
    let reader = create_reader(&objects, &chain, 34);
    link_packs(&reader, true).unwrap();
    compare_with_chain(&reader, &chain).unwrap();
}
