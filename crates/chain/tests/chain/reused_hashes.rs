//! A replay reuses the hashes of a stream only where they are those of its own entries.

use std::sync::Arc;

use meterchain_chain::{BlockError, BlockReplayer, InvalidBlock};
use meterchain_testkit::TestChain;
use meterchain_types::{Block, BodyHasher, HashedEntries, Rules, Signature, SignedTransaction};

fn build_block(chain: &TestChain) -> Block {
    let transactions = ["player0", "player1", "player2"].map(|name| chain.sign_roll(name));
    chain.build_block(&transactions).0
}

/// Returns one chunk for each entry of `block`.
fn hash_chunks(rules: &Rules, block: &Block) -> Vec<HashedEntries> {
    let mut hasher = BodyHasher::new(rules);
    let chunks = block.entries.chunks(1);
    (chunks.map(|entries| hasher.add_entries(Arc::new(entries.to_vec())))).collect()
}

fn replay_chunks(
    chain: &TestChain,
    block: &Block,
    chunks: Vec<HashedEntries>,
) -> Result<(), BlockError> {
    let verify_chunk = |chunk| chain.chain.verify_hashed_entries(chunk, |_| true).unwrap();
    let chunks = Vec::from_iter(chunks.into_iter().map(verify_chunk));
    let replayer = BlockReplayer::new(&chain.chain, &chain.head, block.header.context())?;
    let replayer = replayer.replay_until(&chunks, &|| false)?.unwrap();
    replayer.finish(&block.header).map(drop)
}

#[test]
fn block_is_valid_with_any_mix_of_usable_and_unusable_hashes() {
    let chain = TestChain::default();
    let block = build_block(&chain);
    let sources = [Rules::LATEST, Rules::V1].map(|rules| hash_chunks(rules, &block));
    for mask in 0..8 {
        let chunks = (0..3).map(|index| sources[mask >> index & 1][index].clone());
        replay_chunks(&chain, &block, chunks.collect()).unwrap();
    }
}

#[test]
fn hashes_of_later_chunks_do_not_hide_a_changed_entry() {
    let chain = TestChain::default();
    let block = build_block(&chain);
    // Only the commitments cover a signature, so the state root still matches.
    let mut forged = block.clone();
    let transaction = &mut Arc::make_mut(&mut forged.entries)[0].transaction;
    let mut authorizations = transaction.authorizations().to_vec();
    authorizations[0].signature = Signature::ZERO;
    *transaction = SignedTransaction::new(transaction.body().clone(), authorizations);
    let mut chunks = hash_chunks(Rules::LATEST, &block);
    chunks[0] = hash_chunks(Rules::LATEST, &forged).remove(0);
    assert!(matches!(
        replay_chunks(&chain, &block, chunks),
        Err(BlockError::Invalid(InvalidBlock::CommitmentMismatch {
            field: "commitments",
            ..
        }))
    ));
}
