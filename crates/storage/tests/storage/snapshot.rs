//! Snapshots of real chains: round trips, forgeries and interrupted installations.

use std::sync::Arc;

use bytes::Bytes;
use meterchain_state::StateReader;
use meterchain_storage::{
    FileSystem, HistoryConfig, HistoryStore, MemoryFileSystem, StateConfig, StateStore,
    frame_file::{FrameFormat, FrameReader},
    snapshot::*,
};
use meterchain_testkit::{TestChain, create_genesis, create_producer};
use meterchain_types::{Block, FinalBlock, Hash, SystemAction, TransactionId, decode, encode};

const PLAYER_COUNT: usize = 100;

fn open_history(files: &MemoryFileSystem) -> HistoryStore {
    HistoryStore::open(Arc::new(files.clone()), HistoryConfig::default()).unwrap()
}

/// A node whose chain has replaced all of its producers, and has expired and unexpired ids.
struct Source {
    chain: TestChain,
    history: HistoryStore,
    anchor: TrustAnchor,
}

#[derive(Clone, PartialEq)]
struct Snapshot {
    manifest: Manifest,
    parts: Vec<Bytes>,
}

impl Source {
    fn create() -> Self {
        let genesis = create_genesis(4, PLAYER_COUNT);
        let (chain, history) = (
            TestChain::new(&genesis),
            open_history(&MemoryFileSystem::default()),
        );
        let block = Block {
            header: chain.head.header.clone(),
            entries: Arc::default(),
        };
        history
            .append_final(&[FinalBlock {
                block,
                certificate: None,
            }])
            .unwrap();
        let mut source = Self {
            chain,
            history,
            anchor: TrustAnchor::from_genesis(&genesis),
        };
        let action = SystemAction::ScheduleEpoch {
            activation_height: 4,
            protocol_version: genesis.protocol_version,
            producers: vec![create_producer("p9")],
            parameters: genesis.parameters,
        };
        let transaction = source
            .chain
            .sign_transaction(source.chain.create_system_transaction("operator", &action));
        source
            .history
            .append_final(&[source.chain.append_final_block(&[transaction])])
            .unwrap();
        source.append_blocks(12);
        assert_eq!(source.chain.head.header.epoch, 1);
        source
    }

    /// Appends blocks 100 slots apart, so that some ids expire exactly at a block's slot.
    fn append_blocks(&mut self, block_count: usize) {
        for _ in 0..block_count {
            self.chain.next_slot += 99;
            let transactions = [0, 120, 600].map(|lifetime_slots| {
                let mut transaction =
                    self.chain
                        .create_transaction("player1", "arcade", "open_pack", encode(&3u32));
                transaction.expiry_slot = self.chain.next_slot + lifetime_slots;
                self.chain.sign_transaction(transaction)
            });
            self.history
                .append_final(&[self.chain.append_final_block(&transactions)])
                .unwrap();
        }
    }

    fn start_export(&self, history: &HistoryStore) -> SnapshotExport {
        let block = history
            .read_block(self.chain.head.header.height)
            .unwrap()
            .unwrap();
        SnapshotExport::new(self.anchor.chain_id, block, self.chain.head.state.clone())
            .unwrap()
            .add_history(history)
            .unwrap()
    }

    fn take_snapshot(&self, history: &HistoryStore) -> Snapshot {
        let export = self.start_export(history);
        Snapshot {
            manifest: export.manifest().clone(),
            parts: export.iter_parts().map(Result::unwrap).collect(),
        }
    }

    fn stage_snapshot(
        &self,
        snapshot: &Snapshot,
        store: &StateStore,
    ) -> Result<StagedSnapshot, ImportError> {
        let mut import = SnapshotImport::begin(
            SnapshotVerifier::new(snapshot.manifest.clone(), &self.anchor)?,
            store,
        )?;
        snapshot
            .parts
            .iter()
            .try_for_each(|part| import.import_part(part))?;
        import.finish()
    }

    fn install_head(&self, history: &HistoryStore, store: &StateStore) {
        self.stage_snapshot(&self.take_snapshot(&self.history), store)
            .unwrap()
            .install(history, store)
            .unwrap();
    }

    fn assert_restored(&self, history: &HistoryStore, store: &StateStore) {
        let (header, state) = store.load_checkpoint().unwrap().unwrap();
        assert_eq!(header, *self.chain.head.header);
        assert!(
            state.scan(b"", None, usize::MAX).unwrap()
                == self.chain.head.state.scan(b"", None, usize::MAX).unwrap()
        );
        assert_eq!(
            history.read_recent_history(&header).unwrap(),
            self.history.read_recent_history(&header).unwrap()
        );
        assert_eq!(
            history.read_epoch_boundaries(),
            self.history.read_epoch_boundaries()
        );
    }
}

#[test]
fn successive_snapshots_replace_the_state_on_disk() {
    let mut source = Source::create();
    let directory = tempfile::tempdir().unwrap();
    let open_store = || StateStore::open_directory(&directory, StateConfig::default()).unwrap();
    let history = open_history(&MemoryFileSystem::default());
    for _ in 0..3 {
        source.append_blocks(2);
        let store = open_store();
        let previous = store.load_checkpoint().unwrap();
        source.install_head(&history, &store);
        source.assert_restored(&history, &store);
        if let Some((_, state)) = previous {
            assert_eq!(
                state.scan(b"", None, usize::MAX).unwrap().len(),
                state.get_summary().entry_count
            );
        }
        drop(store);
        source.assert_restored(&history, &open_store());
    }
}

#[test]
fn restored_node_serves_identical_snapshots_at_every_height() {
    let mut source = Source::create();
    let history = open_history(&MemoryFileSystem::default());
    source.install_head(
        &history,
        &StateStore::open(Arc::new(MemoryFileSystem::default())).unwrap(),
    );
    for _ in 0..7 {
        assert!(source.take_snapshot(&history) == source.take_snapshot(&source.history));
        source.append_blocks(1);
        history
            .append_final(
                source
                    .history
                    .read_block(source.chain.head.header.height)
                    .unwrap()
                    .as_slice(),
            )
            .unwrap();
    }
    assert!(source.take_snapshot(&history) == source.take_snapshot(&source.history));
}

impl Snapshot {
    fn get_history(&mut self) -> &mut HistoryManifest {
        self.manifest.history.as_mut().unwrap()
    }

    fn edit_history_part<T: borsh::BorshSerialize + borsh::BorshDeserialize>(
        &mut self,
        index: usize,
        edit: fn(&mut T),
    ) {
        let part = &mut self.parts[self.manifest.subtrees.len() + index];
        let mut value = decode(part).unwrap();
        edit(&mut value);
        *part = encode(&value).into();
    }
}

#[test]
fn forged_snapshots_are_refused() {
    type Seeds = (Hash, Vec<Hash>);
    type Ids = Vec<Vec<TransactionId>>;
    type Forgery = fn(&mut Snapshot);
    let forgeries: &[(&str, Forgery)] = &[
        ("belongs to chain", |snapshot| {
            snapshot.manifest.chain_id = Hash::ZERO
        }),
        ("only the state", |snapshot| {
            snapshot.manifest.block.certificate = None
        }),
        ("only the state", |snapshot| {
            snapshot.manifest.history = None
        }),
        ("invalid signature", |snapshot| {
            snapshot.manifest.block.certificate.as_mut().unwrap().view += 1
        }),
        ("not signed by the leader", |snapshot| {
            snapshot.get_history().boundaries.clear()
        }),
        ("expected at least 3", |snapshot| {
            snapshot.get_history().boundaries[0]
                .1
                .signatures
                .truncate(2)
        }),
        ("transactions of block 13", |snapshot| {
            snapshot.manifest.block.block.entries = Arc::default()
        }),
        ("not the ancestors", |snapshot| {
            snapshot.get_history().ancestors.clear()
        }),
        ("not the ancestors", |snapshot| {
            snapshot.get_history().ancestors.swap(2, 3)
        }),
        ("not the ancestors", |snapshot| {
            snapshot.get_history().ancestors.remove(0);
            snapshot.get_history().block_counts[0] -= 1;
            snapshot.edit_history_part(1, |ids: &mut Ids| _ = ids.remove(0));
        }),
        ("not the ancestors", |snapshot| {
            snapshot.edit_history_part(1, |ids: &mut Ids| _ = ids.pop())
        }),
        ("transactions of block 7", |snapshot| {
            snapshot.edit_history_part(1, |ids: &mut Ids| _ = ids[0].pop())
        }),
        ("seed history", |snapshot| {
            snapshot.edit_history_part(0, |seeds: &mut Seeds| seeds.1.swap(1, 2))
        }),
        ("seed history", |snapshot| {
            snapshot.edit_history_part(0, |(anchor, seeds): &mut Seeds| {
                *anchor = Hash::of_parts(&[&anchor.0, &seeds.remove(0).0])
            });
        }),
        ("combine to state root", |snapshot| {
            snapshot.manifest.subtrees.clear()
        }),
        ("the records have", |snapshot| {
            snapshot.manifest.subtrees[0].summary.entry_count += 1
        }),
        ("malformed compression", |snapshot| {
            snapshot.parts[0].clear()
        }),
        ("the records have", |snapshot| {
            snapshot.parts[0] = lz4_flex::compress(&[]).into()
        }),
        ("has 2 parts, expected 3", |snapshot| {
            _ = snapshot.parts.pop()
        }),
        ("has 4 parts, expected 3", |snapshot| {
            snapshot.parts.push(Bytes::new())
        }),
    ];
    let source = Source::create();
    let store = StateStore::open(Arc::new(MemoryFileSystem::default())).unwrap();
    for (expected_message, forge) in forgeries {
        let mut snapshot = source.take_snapshot(&source.history);
        forge(&mut snapshot);
        let Err(ImportError::Invalid(error)) = source.stage_snapshot(&snapshot, &store) else {
            panic!("expected a refusal with {expected_message:?}");
        };
        assert!(
            error.to_string().contains(expected_message),
            "expected {expected_message:?}, got: {error}"
        );
        assert!(store.load_checkpoint().unwrap().is_none());
    }
}

#[test]
fn crash_during_installation_leaves_the_old_or_the_new_snapshot() {
    let (old_source, mut new_source) = (Source::create(), Source::create());
    new_source.append_blocks(3);
    let snapshot = new_source.take_snapshot(&new_source.history);
    let mut resumed_count = 0;
    for operation_count in 0.. {
        let (files, disk) = (
            MemoryFileSystem::default(),
            Arc::new(MemoryFileSystem::default()),
        );
        let (history, store) = (
            open_history(&files),
            StateStore::open(disk.clone()).unwrap(),
        );
        old_source.install_head(&history, &store);
        files.fail_after(Some(operation_count));
        let result = new_source
            .stage_snapshot(&snapshot, &store)
            .unwrap()
            .install(&history, &store);
        files.crash(operation_count);
        files.fail_after(None);
        disk.crash(operation_count);

        let (history, store) = (open_history(&files), StateStore::open(disk).unwrap());
        resume_installation(&history, &store).unwrap();
        let is_installed =
            history.get_final_height().unwrap() == Some(snapshot.manifest.header().height);
        if is_installed {
            &new_source
        } else {
            &old_source
        }
        .assert_restored(&history, &store);
        if result.is_ok() {
            assert!(is_installed && resumed_count > 0);
            return;
        }
        resumed_count += u32::from(is_installed);
    }
}

#[test]
fn snapshot_that_is_never_installed_stops_being_staged() {
    let source = Source::create();
    let snapshot = source.take_snapshot(&source.history);
    for has_restarted in [true, false] {
        let disk = Arc::new(MemoryFileSystem::default());
        let mut store = StateStore::open(disk.clone()).unwrap();
        drop(source.stage_snapshot(&snapshot, &store).unwrap());
        if has_restarted {
            store = StateStore::open(disk).unwrap();
            resume_installation(&open_history(&MemoryFileSystem::default()), &store).unwrap();
        } else {
            // Replay reaches the snapshot's height.
            let state = store.get_empty_state();
            let header = crate::state_header::create_header(
                snapshot.manifest.header().height,
                state.get_summary().hash,
            );
            store.finalize(&header, &state);
            store.checkpoint().unwrap();
        }
        let result = store.activate_import(snapshot.manifest.header().id());
        assert!(result.is_err_and(|fault| fault.to_string().contains("no state is staged")));
    }
}

#[test]
fn snapshot_file_is_refused_unless_complete() {
    let source = Source::create();
    let file = MemoryFileSystem::default().create_file("snapshot").unwrap();
    let export = source.start_export(&source.history);
    export.write_file(file.clone()).unwrap();
    let reader = FrameReader::new(file.clone(), FrameFormat::Snapshot).unwrap();
    assert_eq!(reader.read_frame(0).unwrap(), encode(export.manifest()));
    assert!(
        (1..reader.frame_count())
            .map(|index| reader.read_frame(index).unwrap())
            .eq(export.iter_parts().map(Result::unwrap))
    );
    assert!(FrameReader::new(file.clone(), FrameFormat::Blocks).is_err());
    for length in (0..file.get_length().unwrap()).rev().step_by(7) {
        file.truncate(length).unwrap();
        assert!(FrameReader::new(file.clone(), FrameFormat::Snapshot).is_err());
    }
}
