//! Execution on a state whose pages are on a disk.

use meterchain_state::get_disk_wait_count;
use meterchain_testkit::{ColdDisk, TestChain, create_genesis};

const PLAYER_COUNT: usize = 10_000;
const TRANSACTION_COUNT: usize = 100;

#[test]
fn building_and_replay_start_most_reads_before_they_need_them() {
    let mut chain = TestChain::new(&create_genesis(4, PLAYER_COUNT as _));
    let senders = (0..PLAYER_COUNT).step_by(PLAYER_COUNT / TRANSACTION_COUNT);
    let transactions =
        Vec::from_iter(senders.map(|index| chain.sign_roll(&format!("player{index}"))));
    let (warm_head, (block, _)) = (chain.head.clone(), chain.build_block(&transactions));
    for is_leader in [true, false] {
        let disk = ColdDisk::default();
        chain.head = warm_head.clone();
        chain.head.state = disk.store_state(&warm_head.state);
        let start_count = get_disk_wait_count();
        let built_block = is_leader.then(|| chain.build_block(&transactions).0);
        if !is_leader {
            chain.apply_block(&block).unwrap();
        }
        let (wait_count, read_count) = (get_disk_wait_count() - start_count, disk.get_read_count());
        assert!(
            read_count >= TRANSACTION_COUNT && wait_count * 3 < read_count as u64,
            "{wait_count} of {read_count}"
        );
        if let Some(block) = built_block {
            assert_eq!(block.entries.len(), TRANSACTION_COUNT);
            TestChain::new(&create_genesis(4, PLAYER_COUNT as _))
                .apply_block(&block)
                .unwrap();
        }
    }
}
