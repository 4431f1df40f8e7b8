//! Execution on a state whose pages are on a disk.

use std::collections::BTreeSet;
use std::sync::Arc;

use meterchain_state::*;
use meterchain_testkit::{TestChain, create_genesis};
use meterchain_types::LocalFault;
use parking_lot::Mutex;

const PLAYER_COUNT: usize = 10_000;
const TRANSACTION_COUNT: usize = 100;

/// A page is cached from the first attempt to read it on.
#[derive(Clone, Default)]
struct Disk {
    pages: Arc<Mutex<Vec<Vec<u8>>>>,
    cached_offsets: Arc<Mutex<BTreeSet<u32>>>,
}

impl PageReader for Disk {
    fn read_page(&self, location: &Location) -> Result<Vec<u8>, LocalFault> {
        Ok(self.pages.lock()[location.offset as usize].clone())
    }

    fn try_read_page(&self, location: &Location) -> Result<Option<Vec<u8>>, LocalFault> {
        let is_cached = !self.cached_offsets.lock().insert(location.offset);
        is_cached.then(|| self.read_page(location)).transpose()
    }
}

impl PageWriter for Disk {
    fn append_page(&mut self, stream: Stream, page: &[u8]) -> Result<Location, LocalFault> {
        let mut pages = self.pages.lock();
        pages.push(page.to_vec());
        let (offset, length) = (pages.len() as u32 - 1, page.len() as u32);
        Ok(Location {
            stream,
            segment_id: 0,
            offset,
            length,
        })
    }

    fn copy_page(&mut self, _: &Location) -> Result<Location, LocalFault> {
        unreachable!("nothing is collected")
    }
}

fn move_to_cold_disk(state: &State) -> (State, Disk) {
    let (mut disk, commitment) = (Disk::default(), state.get_commitment());
    let pager = Pager::new(Box::new(disk.clone()), usize::MAX);
    let records = state.read_records(&state.list_subtrees(usize::MAX).unwrap()[0]);
    let mut builder = StateBuilder::new(pager.clone(), commitment);
    builder
        .append_records(commitment, &records.unwrap(), &mut disk)
        .unwrap();
    let lease = pager.create_lease(SegmentIds::default());
    (builder.get_stored_state().open_reader(&pager, lease), disk)
}

#[test]
fn building_and_replay_start_most_reads_before_they_need_them() {
    let mut chain = TestChain::new(&create_genesis(4, PLAYER_COUNT as _));
    let senders = (0..PLAYER_COUNT).step_by(PLAYER_COUNT / TRANSACTION_COUNT);
    let transactions =
        Vec::from_iter(senders.map(|index| chain.sign_roll(&format!("player{index}"))));
    let (warm_head, (block, _)) = (chain.head.clone(), chain.build_block(&transactions));
    for is_leader in [true, false] {
        let disk;
        chain.head = warm_head.clone();
        (chain.head.state, disk) = move_to_cold_disk(&warm_head.state);
        let start_count = get_disk_wait_count();
        let built_block = is_leader.then(|| chain.build_block(&transactions).0);
        if !is_leader {
            chain.apply_block(&block).unwrap();
        }
        let (wait_count, read_count) = (
            get_disk_wait_count() - start_count,
            disk.cached_offsets.lock().len(),
        );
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
