use meterchain_testkit::TestChain;
use meterchain_types::{FinalBlock, Rules, get_block_time_us};
use tokio::sync::oneshot;

use super::*;
use crate::ledger::LedgerStop;
use crate::mailbox::QueryKind;

type Branch = Vec<(FinalBlock, ChainState)>;

/// Returns `length` more blocks on `chain`. Each `missed_slot_count` gives another fork.
fn extend_branch(mut chain: TestChain, missed_slot_count: u64, length: usize) -> Branch {
    chain.next_slot += missed_slot_count;
    let append_block = || (chain.append_final_block(&[]), chain.head.clone());
    std::iter::repeat_with(append_block).take(length).collect()
}

fn build_branch(missed_slot_count: u64, length: usize) -> Branch {
    extend_branch(TestChain::default(), missed_slot_count, length)
}

fn create_fork_choice(final_blocks: &[(FinalBlock, ChainState)]) -> ForkChoice {
    let genesis = TestChain::default().head;
    let mut fork_choice = ForkChoice::new(genesis.clone(), vec![genesis.header]);
    fork_choice.finalize_blocks(final_blocks.to_vec());
    fork_choice
}

/// Reads the headers of `branch`, of which those below `first_height` are pruned.
fn create_reader(branch: &[(FinalBlock, ChainState)], first_height: u64) -> impl HeaderReader {
    move |height| {
        let mut headers = branch.iter().map(|(_, state)| (*state.header).clone());
        Ok(headers.find(|header| header.height == height && height >= first_height))
    }
}

fn get_certificate(branch: &Branch, index: usize) -> Certificate {
    branch[index].0.certificate.clone().unwrap()
}

fn create_round(view: u64) -> Round {
    Round { epoch: 0, view }
}

fn is_conflict<T>(result: Result<T, LedgerStop>) -> bool {
    assert!(matches!(result, Ok(_) | Err(LedgerStop::Conflict(_))));
    result.is_err()
}

fn poll_heights(fork_choice: &mut ForkChoice) -> Vec<u64> {
    let finalization = fork_choice.poll_finalization(|_| Ok(None)).ok().unwrap();
    let blocks = finalization.into_iter().flat_map(|result| result.blocks);
    blocks.map(|(_, state)| state.header.height).collect()
}

#[test]
fn certificate_finalizes_its_ancestors_once_all_are_valid() {
    let (branch, mut fork_choice) = (build_branch(0, 3), create_fork_choice(&[]));
    let result = fork_choice.add_certificate(get_certificate(&branch, 1), |_| Ok(None));
    assert!(result.is_ok());
    for (final_block, _) in branch[..2].iter().rev() {
        let missing_ids = Vec::from_iter(fork_choice.list_missing_blocks(None).into_keys());
        assert_eq!(missing_ids, [final_block.block.id()]);
        (fork_choice.add_block(final_block.block.clone(), false)).unwrap();
    }
    for (final_block, state) in &branch[..2] {
        assert!(poll_heights(&mut fork_choice).is_empty());
        let block = fork_choice.find_replay_task(None).unwrap().block;
        assert_eq!(block, final_block.block);
        assert!(fork_choice.record_valid_block(block, state.clone()));
    }
    assert_eq!(poll_heights(&mut fork_choice), [1, 2]);
    assert_eq!(fork_choice.get_unapplied_certificate_count(), 0);
}

#[test]
fn certificate_of_an_invalid_block_is_a_divergence() {
    let (branch, mut fork_choice) = (build_branch(0, 1), create_fork_choice(&[]));
    (fork_choice.add_block(branch[0].0.block.clone(), false)).unwrap();
    fork_choice.record_invalid_block(&branch[0].0.block.id(), "R12".into());
    let _ = fork_choice.add_certificate(get_certificate(&branch, 0), |_| Ok(None));
    let result = fork_choice.poll_finalization(|_| Ok(None));
    assert!(matches!(result, Err(LedgerStop::Diverged(_))));
}

#[test]
fn certificate_at_any_stored_height_is_compared_with_the_final_chain() {
    let (branch, fork) = (build_branch(0, 50), build_branch(1, 50));
    let mut fork_choice = create_fork_choice(&branch);
    for first_height in [1, 7] {
        for index in 0..50 {
            let reader = create_reader(&branch, first_height);
            let results = [&branch, &fork].map(|blocks| {
                is_conflict(fork_choice.add_certificate(get_certificate(blocks, index), &reader))
            });
            assert_eq!(results, [false, index as u64 + 1 >= first_height]);
        }
    }
}

#[test]
fn certificates_conflict_if_they_share_a_view_or_one_skips_the_other() {
    let (branch, fork) = (build_branch(0, 3), build_branch(1, 3));
    let skipping = Certificate {
        parent_view: 1,
        ..get_certificate(&fork, 2)
    };
    for (other, expected) in [
        (get_certificate(&branch, 1), false),
        (get_certificate(&branch, 2), false),
        (get_certificate(&fork, 1), true),
        (skipping, true),
    ] {
        let own = get_certificate(&branch, 1);
        for [first, second] in [[&own, &other], [&other, &own]] {
            let mut fork_choice = create_fork_choice(&[]);
            let mut add = |certificate: &Certificate| {
                is_conflict(fork_choice.add_certificate(certificate.clone(), |_| Ok(None)))
            };
            assert_eq!([add(first), add(second)], [false, expected]);
        }
    }
}

#[test]
fn repeated_certificate_of_an_epoch_boundary_is_no_conflict() {
    let branch = build_branch(0, 1);
    let repeated = Certificate {
        view: 2,
        parent_view: 1,
        ..get_certificate(&branch, 0)
    };
    let mut fork_choice = create_fork_choice(&[]);
    for certificate in [repeated, get_certificate(&branch, 0)] {
        assert!((fork_choice.add_certificate(certificate, |_| Ok(None))).is_ok());
    }
}

#[test]
fn certified_fork_above_the_final_block_conflicts_once_its_blocks_arrive() {
    let (branch, fork) = (build_branch(0, 2), build_branch(1, 4));
    let mut fork_choice = create_fork_choice(&branch);
    let _ = fork_choice.add_certificate(get_certificate(&fork, 3), |_| Ok(None));
    (fork_choice.add_block(fork[3].0.block.clone(), false)).unwrap();
    assert!(poll_heights(&mut fork_choice).is_empty());
    let conflict = (fork_choice.add_block(fork[2].0.block.clone(), false)).unwrap_err();
    let message = conflict.to_string();
    for block_id in [fork[2].0.block.id(), branch[1].0.block.id()] {
        assert!(message.contains(&block_id.to_string()), "{message}");
    }
}

#[test]
fn early_certificate_conflicts_with_a_range_that_passes_it() {
    let (branch, fork) = (build_branch(0, 3), build_branch(1, 3));
    let mut fork_choice = create_fork_choice(&[]);
    let _ = fork_choice.add_certificate(get_certificate(&fork, 1), |_| Ok(None));
    fork_choice.finalize_blocks(branch);
    assert!(is_conflict(fork_choice.poll_finalization(|_| Ok(None))));
}

#[test]
fn certified_range_from_another_chain_conflicts() {
    let (branch, fork) = (build_branch(0, 42), build_branch(1, 42));
    let fork_choice = create_fork_choice(&branch[..40]);
    let parent = &fork_choice.get_final_state().header;
    for index in 0..42 {
        let [own, other] = [&branch, &fork].map(|blocks| {
            let (header, reader) = (&blocks[index].1.header, create_reader(&branch[..40], 0));
            fork_choice.is_next_certified_block(parent, header, None, reader)
        });
        assert_eq!(own.ok(), Some(index == 40));
        assert_eq!(is_conflict(other), index <= 40);
    }
}

#[test]
fn higher_block_with_an_earlier_slot_conflicts() {
    let (resumed, abandoned) = (build_branch(10, 2), build_branch(0, 6));
    let fork_choice = create_fork_choice(&resumed);
    let (parent, header) = (&resumed[1].1.header, &abandoned[5].1.header);
    assert!(is_conflict(fork_choice.is_next_certified_block(
        parent,
        header,
        None,
        |_| Ok(None)
    )));
}

#[test]
fn block_of_a_skipped_view_is_replayed_only_when_needed() {
    let branch = build_branch(0, 1);
    let block = &branch[0].0.block;
    let (reply, _receiver) = oneshot::channel();
    let query = Query {
        block_id: block.id(),
        question: QueryKind::Certify(create_round(1)),
        reply,
    };
    let [mut queried, mut notarized] = [(); 2].map(|()| {
        let mut fork_choice = create_fork_choice(&[]);
        fork_choice.record_nullification(create_round(1));
        fork_choice.add_block(block.clone(), false).unwrap();
        assert!(fork_choice.find_replay_task(None).is_none());
        fork_choice
    });
    queried.add_query(query);
    notarized.record_notarization(create_round(1), block.id());
    for fork_choice in [queried, notarized] {
        assert!(fork_choice.find_replay_task(None).is_some());
    }
}

#[test]
fn skipping_the_head_starts_a_new_branch_generation() {
    let (branch, mut fork_choice) = (build_branch(0, 1), create_fork_choice(&[]));
    let initial = Progress::new(fork_choice.get_head(), fork_choice.get_head());
    fork_choice.record_valid_block(branch[0].0.block.clone(), branch[0].1.clone());
    assert!(fork_choice.update_progress(&initial, false).is_none());
    fork_choice.record_entry(create_round(1));
    let extended = fork_choice.update_progress(&initial, false).unwrap();
    assert_eq!((extended.head_height, extended.branch_generation), (1, 0));
    fork_choice.record_nullification(create_round(1));
    fork_choice.record_entry(create_round(2));
    let reverted = fork_choice.update_progress(&extended, false).unwrap();
    assert_eq!((reverted.head_height, reverted.branch_generation), (0, 1));
    assert_eq!(reverted.skipped_rounds, [create_round(1)].into());
}

#[test]
fn only_a_quorum_can_make_a_node_finish_a_cancelled_replay() {
    let (branch, mut fork_choice) = (build_branch(0, 2), create_fork_choice(&[]));
    let block = &branch[0].0.block;
    fork_choice.add_block(block.clone(), false).unwrap();
    let task = fork_choice.find_replay_task(None).unwrap();
    assert_eq!(task.awaiting_round, Some(create_round(1)));
    fork_choice.record_cancelled_replay(&block.id());
    (fork_choice.add_block(branch[1].0.block.clone(), false)).unwrap();
    assert!(fork_choice.find_replay_task(None).is_none());
    let _ = fork_choice.add_certificate(get_certificate(&branch, 1), |_| Ok(None));
    let task = fork_choice.find_replay_task(None).unwrap();
    assert_eq!((&task.block, task.awaiting_round), (block, None));
}

#[test]
fn block_of_a_distant_view_waits_for_that_view() {
    let branch = build_branch(0, 1);
    let mut header = branch[0].1.header.header().clone();
    header.view = 5;
    let block = Block::new(
        SignedHeader::new(header, *branch[0].1.header.signature()),
        Vec::new(),
    );
    let mut fork_choice = create_fork_choice(&[]);
    fork_choice.add_block(block, false).unwrap();
    for (view, expected) in [(3, false), (4, true)] {
        fork_choice.record_entry(create_round(view));
        assert_eq!(fork_choice.find_replay_task(None).is_some(), expected);
    }
}

#[test]
fn finalizing_a_long_run_takes_less_cpu_time_than_building_it() {
    let clock = meterchain_platform::Clocks::system().cpu;
    let (mut fork_choice, start_ns) = (create_fork_choice(&[]), clock.thread_cpu_ns());
    let branch = build_branch(0, 600);
    for (final_block, state) in &branch {
        fork_choice.record_valid_block(final_block.block.clone(), state.clone());
    }
    let built_ns = clock.thread_cpu_ns();
    let finalization = fork_choice.finalize_blocks(branch);
    assert!(clock.thread_cpu_ns() - built_ns < built_ns - start_ns);
    let mut blocks = finalization.blocks.iter();
    assert!(blocks.all(|(final_block, _)| !fork_choice.contains_block(&final_block.block.id())));
}

#[test]
fn run_of_blocks_that_are_not_final_is_measured_from_its_third_block() {
    let branch = build_branch(0, 4);
    let block_bytes = get_encoded_length(&branch[0].0.block);
    for (index, max_bytes, expected) in [
        (1, 1, false),
        (2, 1, true),
        (2, 4 * block_bytes, false),
        (3, 4 * block_bytes, true),
    ] {
        let mut fork_choice = create_fork_choice(&[]);
        for (final_block, state) in &branch[..=index] {
            fork_choice.record_valid_block(final_block.block.clone(), state.clone());
        }
        let block_id = branch[index].0.block.id();
        assert_eq!(
            fork_choice.has_pending_bytes(&block_id, max_bytes),
            expected
        );
    }
}

#[test]
fn blocks_of_skipped_views_count_as_pending_until_a_finalization() {
    let mut fork_choice = create_fork_choice(&[]);
    let siblings = Vec::from_iter((0..6).map(|index| build_branch(index, 1).remove(0)));
    let first = &siblings[0].0.block;
    let (genesis_id, min_bytes) = (first.header.parent_id, 4 * get_encoded_length(first));
    for (final_block, state) in &siblings {
        assert!(!fork_choice.has_pending_bytes(&genesis_id, min_bytes));
        fork_choice.record_valid_block(final_block.block.clone(), state.clone());
    }
    assert!(fork_choice.has_pending_bytes(&genesis_id, min_bytes));
    fork_choice.finalize_blocks(siblings[..1].to_vec());
    assert!(!fork_choice.has_pending_bytes(&first.id(), min_bytes));
}

#[test]
fn block_stored_beside_its_replay_is_certified_only_once_valid_and_durable() {
    for is_disk_first in [false, true] {
        let (branch, mut fork_choice) = (build_branch(0, 1), create_fork_choice(&[]));
        let (block, state) = (&branch[0].0.block, &branch[0].1);
        fork_choice.add_block(block.clone(), false).unwrap();
        assert!(fork_choice.try_store_early(block) && !fork_choice.try_store_early(block));
        let answers = [is_disk_first, !is_disk_first].map(|is_disk_step| {
            match is_disk_step {
                true => fork_choice.record_stored_block(&block.id()),
                false => assert!(!fork_choice.record_valid_block(block.clone(), state.clone())),
            }
            query_block(&mut fork_choice, block, QueryKind::Certify(create_round(1)))
        });
        assert_eq!(answers, [None, Some(true)]);
    }
}

#[test]
fn only_two_children_of_valid_blocks_are_stored_early_until_a_finalization() {
    let mut fork_choice = create_fork_choice(&[]);
    let branches = Vec::from_iter((0..3).map(|index| build_branch(index, 2)));
    let store_block = |fork_choice: &mut ForkChoice, block: &Block| {
        fork_choice.add_block(block.clone(), false).unwrap();
        fork_choice.try_store_early(block)
    };
    let child = &branches[0][1].0.block;
    assert!(!store_block(&mut fork_choice, child));
    let results = (branches.iter()).map(|branch| store_block(&mut fork_choice, &branch[0].0.block));
    assert!(results.eq([true, true, false]));
    fork_choice.finalize_blocks(branches[0][..1].to_vec());
    // The tree can hold another peer's copy, whose body nobody has compared with the header.
    let copy = Block {
        entries: Arc::new(child.entries.to_vec()),
        ..child.clone()
    };
    assert!(!store_block(&mut fork_choice, &copy) && store_block(&mut fork_choice, child));
}

/// Asks `question` about `block` at its block time, and returns the answer if there is one.
fn query_block(fork_choice: &mut ForkChoice, block: &Block, question: QueryKind) -> Option<bool> {
    let (reply, mut receiver) = oneshot::channel();
    fork_choice.add_query(Query {
        block_id: block.id(),
        question,
        reply,
    });
    fork_choice.answer_queries(Some(0), get_block_time_us(block.header.slot).unwrap());
    receiver.try_recv().ok()
}

fn query_vote(fork_choice: &mut ForkChoice, block: &Block) -> Option<bool> {
    let header = &block.header;
    let view = ViewContext {
        epoch: header.epoch,
        view: header.view,
        parent_view: header.parent_view,
        parent_id: header.parent_id,
    };
    query_block(fork_choice, block, QueryKind::Verify(view))
}

#[test]
fn whole_stream_on_a_valid_parent_gets_a_vote_before_its_verdict_from_version_5_on() {
    for (rules, expected) in [(Rules::V4, None), (Rules::V5, Some(true))] {
        let mut chain = TestChain::with_rules(rules);
        let mut fork_choice = ForkChoice::new(chain.head.clone(), vec![chain.head.header.clone()]);
        let [parent, child] = [(); 2].map(|()| chain.append_block(&[]));
        assert_eq!(query_vote(&mut fork_choice, &parent), None);
        for block in [&parent, &child] {
            fork_choice.record_streamed_header(block.header.clone());
        }
        assert_eq!(query_vote(&mut fork_choice, &parent), expected);
        assert_eq!(
            fork_choice.has_early_vote(create_round(1)),
            expected.is_some()
        );
        assert_eq!(query_vote(&mut fork_choice, &child), None);
    }
}

#[test]
fn streamed_block_is_missing_only_once_the_queue_is_empty_or_has_passed_its_seal() {
    let block = &build_branch(0, 1)[0].0.block;
    for (view, is_seal) in [(1, true), (2, false)] {
        let mut fork_choice = create_fork_choice(&[]);
        let is_missing =
            |fork_choice: &ForkChoice| !fork_choice.list_missing_blocks(None).is_empty();
        fork_choice.record_notarization(create_round(1), block.id());
        fork_choice.record_stream_event(create_round(1), false);
        assert!(is_missing(&fork_choice));
        fork_choice.record_streamed_header(block.header.clone());
        assert!(!is_missing(&fork_choice));
        assert!(fork_choice.set_stream_input(false) && is_missing(&fork_choice));
        assert!(!fork_choice.set_stream_input(true) && !is_missing(&fork_choice));
        fork_choice.record_stream_event(create_round(view), is_seal);
        assert!(is_missing(&fork_choice));
    }
}

#[test]
fn notarized_block_is_certified_only_by_its_verdict() {
    let (branch, mut fork_choice) = (build_branch(0, 1), create_fork_choice(&[]));
    let block = &branch[0].0.block;
    let certify = |fork_choice: &mut ForkChoice| {
        query_block(fork_choice, block, QueryKind::Certify(create_round(1)))
    };
    fork_choice.record_streamed_header(block.header.clone());
    fork_choice.record_notarization(create_round(1), block.id());
    assert_eq!(certify(&mut fork_choice), None);
    fork_choice.add_block(block.clone(), true).unwrap();
    assert_eq!(certify(&mut fork_choice), None);
    fork_choice.record_invalid_block(&block.id(), "forged".into());
    assert_eq!(certify(&mut fork_choice), Some(false));
    assert_eq!(query_vote(&mut fork_choice, block), Some(false));
}

/// A faulty leader's block can be notarized although it takes minutes to replay.
#[test]
fn cancelled_replay_of_a_notarized_block_resumes_only_for_the_view_of_a_child() {
    let (branch, mut fork_choice) = (build_branch(0, 2), create_fork_choice(&[]));
    let (block, (reply, _receiver)) = (&branch[0].0.block, oneshot::channel());
    fork_choice.record_entry(create_round(1));
    fork_choice.add_block(block.clone(), false).unwrap();
    fork_choice.record_notarization(create_round(1), block.id());
    fork_choice.add_query(Query {
        block_id: block.id(),
        question: QueryKind::Certify(create_round(1)),
        reply,
    });
    let find_round = |fork_choice: &ForkChoice| {
        (fork_choice.find_replay_task(None)).map(|task| task.awaiting_round.unwrap().view)
    };
    assert_eq!(find_round(&fork_choice), Some(1));
    fork_choice.record_nullification(create_round(1));
    fork_choice.record_entry(create_round(2));
    fork_choice.record_cancelled_replay(&block.id());
    assert_eq!(find_round(&fork_choice), None);
    fork_choice.record_streamed_header(branch[1].1.header.clone());
    assert_eq!(find_round(&fork_choice), Some(2));
    fork_choice.record_entry(create_round(3));
    assert_eq!(find_round(&fork_choice), None);
}

/// The last block of an epoch is proposed again without a stream, so only its notarizations name it.
#[test]
fn cancelled_replay_resumes_for_a_notarization_that_no_leader_can_skip() {
    let branch = build_branch(0, 1);
    let block = &branch[0].0.block;
    for (notarized_view, nullified_view) in [(1, 2), (2, 1)] {
        let mut fork_choice = create_fork_choice(&[]);
        fork_choice.add_block(block.clone(), false).unwrap();
        fork_choice.record_cancelled_replay(&block.id());
        fork_choice.record_nullification(create_round(nullified_view));
        fork_choice.record_entry(create_round(nullified_view + 1));
        assert!(fork_choice.find_replay_task(None).is_none());
        fork_choice.record_notarization(create_round(notarized_view), block.id());
        let task = fork_choice.find_replay_task(None).unwrap();
        assert_eq!(task.awaiting_round, Some(create_round(notarized_view)));
        let certificate = get_certificate(&build_branch(1, 3), 2);
        assert!(
            fork_choice
                .add_certificate(certificate, |_| Ok(None))
                .is_ok()
        );
        assert!(fork_choice.find_replay_task(None).is_none());
    }
}
