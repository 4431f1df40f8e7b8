//! Neither end of a gateway's link panics on a message, nor a gateway on the proofs and errors in one.

#![no_main]

use meterchain_api::link::{
    Admission, Finding, FollowerMessage, GatewayMessage, ProvenBlock, Reply,
};
use meterchain_types::{Hash, Rules, decode};

fn verify_block(proven: &ProvenBlock) {
    for rules in [Rules::V5, Rules::V6] {
        let (block, proof) = (&proven.block, &proven.proof);
        let receipts_hash = &block.header.commitments.receipts_hash;
        let _ = proof.verify_entries(rules, receipts_hash, &block.entries, proven.totals);
    }
    proven.block.has_matching_body();
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    drop(decode::<GatewayMessage>(bytes));
    match FollowerMessage::decode_checked(bytes) {
        Ok(FollowerMessage::Block { block, .. }) => verify_block(&block),
        Ok(FollowerMessage::Rows(rows)) => {
            assert!(rows.parent_height < rows.height);
            assert!(rows.proof.verify(&Hash([1; 32])).is_none());
        }
        Ok(FollowerMessage::Reply(_, Ok(Reply::Findings(findings, blocks)))) => {
            blocks.iter().for_each(verify_block);
            for finding in findings {
                if let Finding::Failed(error) = finding {
                    error.to_failure();
                }
            }
        }
        Ok(FollowerMessage::Reply(_, Ok(Reply::Admissions(admissions)))) => {
            for admission in admissions {
                if let Admission::Refused(error) = admission {
                    assert!(error.to_refusal().body.details.is_object());
                }
            }
        }
        Ok(FollowerMessage::Reply(_, Err(error))) => {
            assert!(matches!(
                error.to_failure().status.as_u16(),
                410 | 429 | 500 | 503
            ));
        }
        _ => {}
    }
});
