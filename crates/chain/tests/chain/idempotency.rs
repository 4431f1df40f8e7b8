//! Of the copies of a call in format 3, at most one enters the chain.

use meterchain_testkit::{TestChain, parse_name};
use meterchain_types::{AbiFingerprint, BlockEntry, Rules, Sponsorship, SystemAction, Transaction};

use crate::support::{check_edited, create_session_key};

type Edit = fn(&mut Transaction);

fn create_roll(chain: &TestChain) -> Transaction {
    let mut transaction = chain.create_transaction("player0", "arcade", "roll", Vec::new());
    transaction.options.incarnation = Some(0);
    transaction
}

fn apply_edit(transaction: &Transaction, edit: Edit) -> Transaction {
    let mut copy = transaction.clone();
    edit(&mut copy);
    copy
}

#[test]
fn id_covers_the_call_and_the_signature_covers_everything() {
    let chain = TestChain::default();
    let original = create_roll(&chain);
    let edits: [(Edit, bool); 10] = [
        (|copy| copy.max_cpu_us += 1, true),
        (|copy| copy.options.sponsor = Some(copy.contract), true),
        (
            |copy| copy.options.abi_fingerprint = Some(AbiFingerprint::ZERO),
            true,
        ),
        (|copy| copy.options.incarnation = Some(1), true),
        (|copy| copy.sender = parse_name("player1"), false),
        (|copy| copy.contract = parse_name("system"), false),
        (|copy| copy.action = parse_name("raid"), false),
        (|copy| copy.args.push(0), false),
        (|copy| copy.expiry_slot += 1, false),
        (|copy| copy.salt += 1, false),
    ];
    let compute_message = |body: &Transaction| body.compute_signing_message(&chain.chain.id());
    for (edit, has_same_id) in edits {
        let copy = apply_edit(&original, edit);
        assert_eq!(
            copy.compute_id() == original.compute_id(),
            has_same_id,
            "{copy:?}"
        );
        assert_ne!(
            compute_message(&copy),
            compute_message(&original),
            "{copy:?}"
        );
    }
}

#[test]
fn one_copy_runs_in_a_block_and_on_each_branch() {
    let mut chain = TestChain::default();
    let key = create_session_key("session", "arcade", u64::MAX);
    chain.run_system_action("player0", &SystemAction::AddKey { key });
    let sponsorship = Some(Sponsorship {
        calls: parse_name("arcade").into(),
        player_allowance_us: 1_000_000,
    });
    chain.run_system_action("arcade", &SystemAction::SetSponsorship { sponsorship });
    let original = create_roll(&chain);
    let sponsored = apply_edit(&original, |copy| copy.options.sponsor = Some(copy.contract));
    let mut copies = [
        chain.sign_transaction(apply_edit(&original, |copy| copy.max_cpu_us += 1)),
        chain.sign_with_keys(sponsored, &["session"]),
        chain.sign_transaction(original),
    ];
    for _ in 0..copies.len() {
        let mut branch = chain.clone();
        let (block, _) = branch.build_block(&copies);
        let [entry] = &block.entries[..] else {
            panic!("expected 1 entry, got {}", block.entries.len());
        };
        assert_eq!(
            (&entry.transaction, entry.receipt.error_code),
            (&copies[0], None)
        );
        let second_entry = BlockEntry {
            transaction: copies[1].clone(),
            receipt: entry.receipt.clone(),
        };
        let verdict = check_edited(&branch, &block, |_, entries| entries.push(second_entry));
        assert_eq!(verdict, Err("R2"));
        branch.apply_block(&block).unwrap();
        assert_eq!(*branch.append_block(&copies).entries, []);
        copies.rotate_left(1);
    }
}

#[test]
fn block_of_version_4_holds_no_transaction_of_format_3() {
    let chain = TestChain::with_rules(Rules::V4);
    let (block, _) = chain.build_block(&[chain.sign_roll("player0")]);
    let transaction = chain.sign_transaction(create_roll(&chain));
    let verdict = check_edited(&chain, &block, |_, entries| {
        entries[0].transaction = transaction
    });
    assert_eq!(verdict, Err("R2"));
}
