use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use meterchain_state::{Checkpoint, CheckpointReader, Path, StateReader, Summary, WriteSet};
use meterchain_types::LocalFault;
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::model::*;

#[derive(Clone, Debug, Default, PartialEq)]
struct Disk {
    pages: BTreeMap<Path, Bytes>,
    keys: BTreeSet<Bytes>,
}

impl CheckpointReader for Disk {
    fn read_page(&self, path: &Path) -> Result<Option<Bytes>, LocalFault> {
        Ok(self.pages.get(path).cloned())
    }

    fn read_subtree_pages(&self, path: &Path) -> Result<BTreeMap<Path, Bytes>, LocalFault> {
        let pages = self
            .pages
            .range(path..)
            .take_while(|(other, _)| path.contains(other));
        Ok(pages.map(|(path, page)| (*path, page.clone())).collect())
    }

    fn scan_keys(
        &self,
        range: (Bound<&[u8]>, Bound<&[u8]>),
        limit: usize,
    ) -> Result<Vec<Bytes>, LocalFault> {
        Ok(self
            .keys
            .range::<[u8], _>(range)
            .take(limit)
            .cloned()
            .collect())
    }
}

struct Store {
    disk: Disk,
    checkpoint: Checkpoint,
    /// The final states from the checkpoint on.
    chain: Vec<ModelledState>,
}

impl Store {
    /// Creates a store whose first checkpoint holds `writes`.
    fn create(writes: &WriteSet) -> Self {
        let (checkpoint, empty) =
            Checkpoint::open(Box::<Disk>::default(), &Summary::EMPTY).unwrap();
        let mut store = Self {
            disk: Disk::default(),
            checkpoint,
            chain: vec![ModelledState::new(empty).apply(writes)],
        };
        store.write_checkpoint(0);
        store
    }

    fn write_checkpoint(&mut self, index: usize) {
        self.chain.drain(..index);
        let changes = self
            .checkpoint
            .collect_changes(&self.chain[0].state)
            .unwrap();
        for (path, page) in changes.pages {
            self.disk.pages.remove(&path);
            self.disk.pages.extend(page.map(|page| (path, page)));
        }
        for (key, is_present) in changes.keys {
            self.disk.keys.remove(&key);
            self.disk.keys.extend(is_present.then_some(key));
        }
        self.checkpoint
            .advance(&self.chain[0].state, Box::new(self.disk.clone()));
    }

    fn restart(&mut self) {
        self.chain.truncate(1);
        let summary = self.chain[0].state.get_summary();
        (self.checkpoint, self.chain[0].state) =
            Checkpoint::open(Box::new(self.disk.clone()), &summary).unwrap();
    }
}

#[derive(Clone, Debug)]
enum Operation {
    Extend(WriteSet),
    Fork(Index, WriteSet),
    Checkpoint(Index),
    Evict(Index, usize),
    Read(Index),
    Restart,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        8 => generate_writes().prop_map(Operation::Extend),
        2 => (any::<Index>(), generate_writes()).prop_map(|(index, writes)| Operation::Fork(index, writes)),
        5 => any::<Index>().prop_map(Operation::Checkpoint),
        5 => (any::<Index>(), 0..50_000usize).prop_map(|(index, budget)| Operation::Evict(index, budget)),
        3 => any::<Index>().prop_map(Operation::Read),
        1 => Just(Operation::Restart),
    ]
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn held_states_survive_checkpoints_and_eviction(operations in vec(generate_operation(), 1..30), probe_keys in vec(generate_key(), 12)) {
        let mut store = Store::create(&WriteSet::new());
        let mut held = store.chain.clone();
        for operation in operations {
            match operation {
                Operation::Extend(writes) => {
                    held.push(store.chain.last().unwrap().apply(&writes));
                    store.chain.extend(held.last().cloned());
                }
                Operation::Fork(index, writes) => held.push(index.get(&held).apply(&writes)),
                Operation::Checkpoint(index) => {
                    store.write_checkpoint(index.index(store.chain.len()));
                    let entries = store.chain[0].entries.clone();
                    let rebuilt = Store::create(&entries.into_iter().map(|(key, value)| (key, Some(value))).collect());
                    prop_assert!(store.disk == rebuilt.disk, "the stored pages depend on the write history");
                }
                Operation::Evict(index, budget_bytes) => {
                    store.checkpoint.evict_pages(&index.get(&store.chain).state, budget_bytes).unwrap();
                }
                Operation::Read(index) => index.get(&held).assert_matches_model(&probe_keys),
                Operation::Restart => store.restart(),
            }
        }
        for state in held { for subtree in state.state.list_subtrees(20_000).unwrap() { prop_assert!(subtree.verify_records(&state.state.read_records(&subtree).unwrap()).is_ok()); }
            state.assert_matches_model(&probe_keys);
            state.assert_scan_matches(b"", None, usize::MAX);
        }
    }
}

#[test]
fn corrupt_missing_or_misplaced_page_gives_a_fault() {
    let store = Store::create(&create_numbered_writes(400));
    let read_all = |disk: Disk| {
        let (_, state) = Checkpoint::open(Box::new(disk), &store.chain[0].state.get_summary())?;
        state.scan(b"", None, usize::MAX)
    };
    assert_eq!(read_all(store.disk.clone()).unwrap().len(), 400);
    for ((path, page), other_page) in store
        .disk
        .pages
        .iter()
        .zip(store.disk.pages.values().cycle().skip(1))
    {
        let flipped_pages = (0..page.len()).step_by(7).map(|index| {
            let mut changed = page.to_vec();
            changed[index] ^= 1 << (index % 8);
            Some(changed.into())
        });
        for replacement in flipped_pages.chain([None, Some(Bytes::new()), Some(other_page.clone())])
        {
            let mut disk = store.disk.clone();
            disk.pages.remove(path);
            disk.pages.extend(replacement.map(|page| (*path, page)));
            assert!(
                matches!(read_all(disk), Err(LocalFault::Corruption(_))),
                "page {path}"
            );
        }
    }
    let mut disk = store.disk.clone();
    disk.keys.insert("unknown".into());
    assert!(matches!(read_all(disk), Err(LocalFault::Corruption(_))));
}

#[test]
fn eviction_keeps_unstored_pages_and_meets_the_budget_otherwise() {
    let mut store = Store::create(&WriteSet::new());
    store
        .chain
        .push(store.chain[0].apply(&create_numbered_writes(10_000)));
    let state = store.chain[1].state.clone();
    assert!(store.checkpoint.evict_pages(&state, 100_000).unwrap() > 1_000_000);
    store.write_checkpoint(1);
    let newer = store.chain[0].apply(&WriteSet::new()).state;
    newer.get(b"key7").unwrap();
    let resident_bytes = store.checkpoint.evict_pages(&newer, 100_000).unwrap();
    assert!((1..100_000).contains(&resident_bytes));
    newer.get(b"key7").unwrap();
    assert_eq!(
        store.checkpoint.evict_pages(&newer, 100_000).unwrap(),
        resident_bytes
    );
}

#[test]
fn checkpoint_refuses_a_state_from_another_branch() {
    let mut store = Store::create(&WriteSet::new());
    let abandoned = store.chain[0].apply(&create_numbered_writes(1));
    store
        .chain
        .push(store.chain[0].apply(&create_numbered_writes(2)));
    store.write_checkpoint(1);
    for state in [abandoned.state, create_numbered_state(2)] {
        assert!(
            store
                .checkpoint
                .collect_changes(&state)
                .unwrap_err()
                .to_string()
                .contains("does not descend")
        );
    }
}

/// Counts the `tombstones` that its scans skip, as a store does before compaction.
struct UncompactedDisk {
    disk: Disk,
    tombstones: BTreeSet<Bytes>,
    skip_count: Arc<AtomicUsize>,
}

impl CheckpointReader for UncompactedDisk {
    fn read_page(&self, path: &Path) -> Result<Option<Bytes>, LocalFault> {
        self.disk.read_page(path)
    }

    fn read_subtree_pages(&self, path: &Path) -> Result<BTreeMap<Path, Bytes>, LocalFault> {
        self.disk.read_subtree_pages(path)
    }

    fn scan_keys(
        &self,
        range: (Bound<&[u8]>, Bound<&[u8]>),
        limit: usize,
    ) -> Result<Vec<Bytes>, LocalFault> {
        let keys = self.disk.scan_keys(range, limit)?;
        let skipped = self
            .tombstones
            .range::<[u8], _>(range)
            .take_while(|tombstone| keys.get(limit - 1).is_none_or(|last| *tombstone < last));
        self.skip_count
            .fetch_add(skipped.count(), Ordering::Relaxed);
        Ok(keys)
    }
}

#[test]
fn scans_across_blocks_skip_each_removed_key_once() {
    let create_key = |index: usize| Bytes::from(format!("row{index:03}"));
    let store = Store::create(&[(create_key(999), Some(Bytes::new()))].into());
    let skip_count = Arc::default();
    let reader = UncompactedDisk {
        disk: store.disk.clone(),
        tombstones: (1..=200).map(create_key).collect(),
        skip_count: Arc::clone(&skip_count),
    };
    let summary = store.chain[0].state.get_summary();
    let mut head = store.chain[0].clone();
    head.state = Checkpoint::open(Box::new(reader), &summary).unwrap().1;
    for index in (0..200).rev().chain(0..200) {
        let entries = head.state.scan(b"row", Some(&create_key(index)), 1);
        assert_eq!(entries.unwrap()[0].0, create_key(999));
        head = head.apply(&WriteSet::new());
    }
    assert_eq!(skip_count.load(Ordering::Relaxed), 200);
}

/// Returns keys from a small set in which many keys are the successor of another.
fn generate_dense_key() -> impl Strategy<Value = Bytes> {
    vec(0..2_u8, 1..5).prop_map(Bytes::from)
}

proptest! {
    #![proptest_config(create_proptest_config())]

    #[test]
    fn single_key_scans_equal_a_model(steps in vec((generate_dense_key(), any::<bool>(), generate_dense_key(), 0..8_u8), 200)) {
        let mut store = Store::create(&WriteSet::new());
        for (key, is_present, after, choice) in steps {
            let parent = store.chain.last().unwrap().clone();
            let child = parent.apply(&[(key, is_present.then(Bytes::new))].into());
            let (prefix, after) = (&after[..after.len().div_ceil(2)], (choice > 1).then_some(&after[..]));
            for modelled in [&parent, &child] {
                let expected = modelled.entries.keys().find(|key| key.starts_with(prefix) && Some(&key[..]) > after);
                let actual = modelled.state.scan(prefix, after, 1).unwrap();
                prop_assert_eq!(actual.first().map(|(key, _)| key), expected);
            }
            store.chain.push(child);
            if choice == 7 {
                store.write_checkpoint(store.chain.len() - 1);
            }
        }
    }
}
