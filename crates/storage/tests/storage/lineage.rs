//! The operator's statement of a recovery: who can sign it, and what a history does with it.

use std::sync::Arc;

use meterchain_crypto::derive_devnet_key;
use meterchain_storage::snapshot::{InvalidSnapshot, SnapshotExport, SnapshotVerifier};
use meterchain_storage::{
    HistoryConfig, HistoryStore, InvalidLineage, MemoryFileSystem, SignedLineage, TrustAnchor,
};
use meterchain_testkit::{TestChain, create_genesis, create_producer};
use meterchain_types::{
    AccountKey, Block, FinalBlock, Hash, Incarnation, Name, Recovery, Rules, SystemAction, decode,
    encode,
};

/// A node of a chain whose operator needs two of the keys `a`, `b` and `c`.
struct Node {
    chain: TestChain,
    files: MemoryFileSystem,
    history: HistoryStore,
    anchor: TrustAnchor,
}

fn create_keys(names: &[&str]) -> Vec<AccountKey> {
    Vec::from_iter(
        (names.iter()).map(|name| AccountKey::full(derive_devnet_key(name).public_key())),
    )
}

fn open_history(files: &MemoryFileSystem) -> HistoryStore {
    HistoryStore::open(Arc::new(files.clone()), HistoryConfig::default()).unwrap()
}

impl Node {
    fn create(rules: &Rules, height: u64) -> Self {
        let mut genesis = create_genesis(4, 2);
        genesis.protocol_version = rules.version;
        let operator = (genesis.accounts.iter_mut()).find(|account| account.name == Name::OPERATOR);
        let operator = operator.unwrap();
        (operator.keys, operator.threshold) = (create_keys(&["a", "b", "c"]), 2);
        let (chain, files) = (TestChain::new(&genesis), MemoryFileSystem::default());
        let block = Block {
            header: chain.head.header.clone(),
            entries: Arc::default(),
        };
        let history = open_history(&files);
        let certificate = None;
        (history.append_final(&[FinalBlock { block, certificate }])).unwrap();
        let anchor = TrustAnchor::from_genesis(&genesis);
        let mut node = Self {
            chain,
            files,
            history,
            anchor,
        };
        node.append_blocks(height);
        node
    }

    fn append_blocks(&mut self, block_count: u64) {
        for _ in 0..block_count {
            (self
                .history
                .append_final(&[self.chain.append_final_block(&[])]))
            .unwrap();
        }
    }

    fn run_action(&mut self, action: &SystemAction) {
        let transaction = self.chain.create_system_transaction("operator", action);
        let transaction = self.chain.sign_with_keys(transaction, &["a", "b"]);
        let block = self.chain.append_final_block(&[transaction]);
        assert_eq!(block.block.entries[0].receipt.error_code, None);
        self.history.append_final(&[block]).unwrap();
    }

    fn replace_operator_keys(&mut self) {
        self.run_action(&SystemAction::SetKeys {
            account: Name::OPERATOR,
            keys: create_keys(&["a", "d"]),
            threshold: 2,
        });
    }

    fn read_final_block(&self) -> FinalBlock {
        let height = self.chain.head.header.height;
        self.history.read_block(height).unwrap().unwrap()
    }

    fn sign_recovery(&self, number: u32, key_names: &[&str]) -> SignedLineage {
        let head = &self.chain.head;
        let salt = head.header.height;
        let recovery = Recovery::new(Incarnation { number, salt }, &head.header);
        let mut signed = SignedLineage::new(
            self.anchor.chain_id,
            self.history
                .get_lineage()
                .append_recovery(recovery)
                .unwrap(),
            self.history.read_epoch_boundaries().unwrap(),
            &self.read_final_block(),
            &head.state,
        )
        .unwrap();
        for name in key_names {
            signed.add_signature(&derive_devnet_key(name));
        }
        signed
    }

    fn resume_chain(&mut self, number: u32) -> SignedLineage {
        let signed = self.sign_recovery(number, &["a", "b"]);
        self.history.record_lineage(signed.clone()).unwrap();
        self.chain.chain = (self.chain.chain.clone()).with_lineage(signed.lineage().clone());
        signed
    }

    fn accepts_lineage(&self, signed: &SignedLineage) -> bool {
        signed.verify(&self.anchor).unwrap();
        (self.history.accepts_lineage(signed, &self.chain.head.state)).unwrap()
    }
}

#[test]
fn a_recovery_needs_the_threshold_of_distinct_operator_keys() {
    for (rules, height) in itertools::iproduct!(Rules::ALL, [0, 3]) {
        let node = Node::create(rules, height);
        for (key_names, is_valid) in [
            (&["a", "c"][..], true),
            (&["a"], false),
            (&["a", "a"], false),
            (&["a", "player0"], false),
        ] {
            let bytes = encode(&node.sign_recovery(1, key_names));
            match SignedLineage::decode_verified(&bytes, &node.anchor) {
                Err(InvalidLineage::MissingSignatures { actual: 1, .. }) => assert!(!is_valid),
                result => assert!(result.is_ok() && is_valid, "{key_names:?}: {result:?}"),
            }
        }
    }
}

#[test]
fn a_recovery_is_verified_with_the_keys_and_producers_of_its_block() {
    let mut node = Node::create(Rules::LATEST, 0);
    node.run_action(&SystemAction::ScheduleEpoch {
        activation_height: 4,
        protocol_version: Rules::LATEST.version,
        producers: vec![create_producer("p9")],
        parameters: node.anchor.epoch.parameters.clone(),
    });
    node.replace_operator_keys();
    // The first of these blocks ends epoch 0.
    for _ in 0..3 {
        node.append_blocks(1);
        let signed = node.sign_recovery(1, &["a", "d"]);
        signed.verify(&node.anchor).unwrap();
        assert_eq!(signed.lineage().get_latest().unwrap().epoch, 1);
        (node.sign_recovery(1, &["a", "b"]).verify(&node.anchor)).unwrap_err();
    }
}

#[test]
fn a_changed_statement_never_proves_another_lineage() {
    let node = Node::create(Rules::LATEST, 2);
    let signed = node.sign_recovery(1, &["a", "b"]);
    let bytes = encode(&signed);
    for index in (0..bytes.len()).step_by(3) {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        if let Ok(other) = SignedLineage::decode_verified(&changed, &node.anchor) {
            assert_eq!(other, signed, "byte {index}");
        }
    }
    let anchor = TrustAnchor {
        chain_id: Hash::ZERO,
        ..node.anchor
    };
    signed.verify(&anchor).unwrap_err();
}

#[test]
fn a_history_follows_a_recovery_only_if_that_keeps_its_blocks() {
    let signed = Node::create(Rules::V4, 5).resume_chain(1);
    for height in [0, 4, 5, 6] {
        let node = Node::create(Rules::V4, height);
        assert!(node.accepts_lineage(&signed));
        node.history.record_lineage(signed.clone()).unwrap();
        assert!(!node.accepts_lineage(&signed));
        let history = open_history(&node.files);
        assert_eq!(history.get_highest_incarnation_number(), 1);
        assert_eq!(history.is_abandoned(), height > 5);
        assert_eq!(history.get_lineage() == *signed.lineage(), height <= 5);
    }
}

#[test]
fn a_second_recovery_decides_between_all_earlier_branches() {
    let create_resumed_node = || {
        let mut node = Node::create(Rules::V4, 5);
        let signed = node.resume_chain(1);
        node.chain.next_slot += 1;
        node.append_blocks(3);
        (node, signed)
    };
    let first = create_resumed_node().1;
    for (second, keeps_resumed_blocks, keeps_original_blocks) in [
        (create_resumed_node().0.resume_chain(2), true, false),
        // From a backup that is older than the first recovery.
        (Node::create(Rules::V4, 2).resume_chain(2), false, false),
        // From the branch that the first recovery has abandoned.
        (Node::create(Rules::V4, 9).resume_chain(2), false, true),
    ] {
        let original = Node::create(Rules::V4, 8);
        original.history.record_lineage(first.clone()).unwrap();
        for (node, is_kept) in [
            (create_resumed_node().0, keeps_resumed_blocks),
            (original, keeps_original_blocks),
        ] {
            assert!(node.accepts_lineage(&second));
            for signed in [&second, &first] {
                node.history.record_lineage(signed.clone()).unwrap();
                assert_eq!(node.history.is_abandoned(), !is_kept);
                assert_eq!(node.history.get_highest_incarnation_number(), 2);
            }
        }
    }
    let same_number = Node::create(Rules::V4, 2).resume_chain(1);
    assert!(!create_resumed_node().0.accepts_lineage(&same_number));
}

#[test]
fn keys_that_are_not_the_operators_at_the_final_block_abandon_no_block() {
    let mut live = Node::create(Rules::LATEST, 2);
    let with_replaced_keys = live.sign_recovery(7, &["a", "b"]);
    live.replace_operator_keys();
    assert!(!live.accepts_lineage(&with_replaced_keys));

    // A recovery has undone the replacement, so the keys of the lost block cannot undo that.
    let mut resumed = Node::create(Rules::LATEST, 2);
    resumed.resume_chain(1);
    resumed.append_blocks(1);
    assert!(!resumed.accepts_lineage(&live.sign_recovery(2, &["a", "d"])));
    assert!(resumed.accepts_lineage(&live.sign_recovery(2, &["a", "d", "b"])));
}

#[test]
fn a_snapshot_names_its_branch_under_every_protocol_version() {
    for rules in Rules::ALL {
        let (abandoned, mut resumed) = (Node::create(rules, 6), Node::create(rules, 3));
        resumed.resume_chain(1);
        resumed.append_blocks(1);
        for (node, is_live) in [
            (&abandoned, false),
            (&resumed, true),
            (&Node::create(rules, 3), true),
        ] {
            let (block, state) = (node.read_final_block(), node.chain.head.state.clone());
            let export = SnapshotExport::new(node.anchor.chain_id, block, state).unwrap();
            let bytes = encode(export.add_history(&node.history).unwrap().manifest());
            // Release 0.4.0 reads only format 1.
            assert_eq!(bytes[0] == 1, node.history.get_signed_lineage().is_none());
            let manifest: meterchain_storage::snapshot::Manifest = decode(&bytes).unwrap();
            SnapshotVerifier::new(manifest.clone(), &node.anchor).unwrap();
            match manifest.check_branch(&resumed.history.get_lineage()) {
                Err(InvalidSnapshot::OtherBranch { .. }) => assert!(!is_live),
                result => assert!(result.is_ok() && is_live),
            }
        }
    }
}

#[test]
fn headers_votes_and_seeds_carry_the_incarnation_from_version_5_on() {
    for rules in [Rules::V4, Rules::V5] {
        let (mut original, mut resumed) = (Node::create(rules, 2), Node::create(rules, 2));
        let (mut offline, mut live) = (original.chain.clone(), original.chain.clone());
        let lineage = resumed.resume_chain(1).lineage().clone();
        live.chain = live.chain.with_lineage(lineage.clone());
        let [lost, next] = [&mut original, &mut resumed].map(|node| {
            node.append_blocks(1);
            node.read_final_block()
        });
        let has_incarnations = rules.version >= 5;
        let header = &next.block.header;
        assert_eq!(
            header.incarnation == lineage.get_current(),
            has_incarnations
        );
        assert_eq!(header.seed() != lost.block.header.seed(), has_incarnations);
        assert_eq!(decode::<FinalBlock>(&encode(&next)).unwrap(), next);
        let verdict = meterchain_crypto::verify_certificate(
            &original.anchor.chain_id,
            header.incarnation,
            &original.anchor.epoch,
            lost.certificate.as_ref().unwrap(),
        );
        assert_eq!(verdict.is_err(), has_incarnations);
        assert_eq!(live.apply_block(&lost.block).is_err(), has_incarnations);
        offline.apply_block(&next.block).unwrap();
    }
}
