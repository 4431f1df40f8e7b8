//! A transaction of a block that a recovery has lost never runs again.

use meterchain_testkit::TestChain;
use meterchain_types::{Lineage, Refusal, Rules, SignedTransaction};

use crate::support::check_edited;

fn sign_roll(chain: &TestChain, incarnation: Option<u32>) -> SignedTransaction {
    let mut transaction = chain.create_transaction("player0", "arcade", "roll", Vec::new());
    transaction.options.incarnation = incarnation;
    chain.sign_transaction(transaction)
}

#[test]
fn transaction_of_a_lost_block_is_invalid_from_the_first_block_of_the_resumed_chain() {
    for incarnation in [None, Some(0)] {
        let mut chain = TestChain::default();
        chain.append_block(&[]);
        let lost = sign_roll(&chain, incarnation);
        let lost_block = chain.build_block(std::slice::from_ref(&lost)).0;
        chain.resume_chain(&Lineage::default(), 2);
        let (block, _) = chain.build_block(&[lost.clone(), sign_roll(&chain, Some(2))]);
        assert_eq!(block.entries.len(), 1);
        assert_eq!(block.entries[0].transaction.options.incarnation, Some(2));
        let verdict = check_edited(&chain, &block, |_, entries| {
            entries[0] = lost_block.entries[0].clone();
        });
        assert_eq!(verdict, Err("R2"));
        chain.apply_block(&block).unwrap();
    }
}

#[test]
fn admission_names_the_incarnation_whatever_the_expiry() {
    let mut chain = TestChain::default();
    chain.append_block(&[]);
    let mut stepped_branch = chain.clone();
    stepped_branch.next_slot += 7_200;
    chain.resume_chain(&Lineage::default(), 2);
    chain.append_block(&[]);
    for signer in [&chain, &stepped_branch] {
        for (option, is_retryable) in [(None, false), (Some(1), false), (Some(3), true)] {
            let admission = chain.head.check_admission(&sign_roll(signer, option));
            let refusal = admission.unwrap().unwrap_err();
            let expected = Refusal::WrongIncarnation {
                incarnation: option.unwrap_or(0),
                chain_incarnation: 2,
            };
            assert_eq!((refusal.is_retryable(), refusal), (is_retryable, expected));
        }
    }
    assert!(
        chain
            .head
            .check_admission(&sign_roll(&chain, Some(2)))
            .unwrap()
            .is_ok()
    );
}

#[test]
fn recovery_changes_no_rule_of_protocol_version_4() {
    let mut chain = TestChain::with_rules(Rules::V4);
    chain.append_block(&[]);
    chain.resume_chain(&Lineage::default(), 1);
    for _ in 0..2 {
        assert_eq!(
            chain.append_block(&[sign_roll(&chain, None)]).entries.len(),
            1
        );
    }
}
