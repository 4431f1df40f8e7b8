//! The derivation of seeds and random bytes.

use meterchain_types::{BlockContext, Hash, Input, TransactionId};

/// Returns the VRF input for the seed of the block at `context`.
///
/// It excludes the slot and the block's contents, which the producer could vary to choose a seed.
pub fn compute_seed_input(chain_id: &Hash, context: &BlockContext, parent_seed: &Hash) -> Hash {
    Hash::of_value(
        "meterchain/vrf-input/v1",
        &(chain_id, context.epoch, context.view, parent_seed),
    )
}

/// Yields the 32-byte blocks of one draw.
fn generate_blocks(seed: &Hash, id: &TransactionId, draw_index: u32) -> impl Iterator<Item = Hash> {
    (0..=u32::MAX).map(move |block_index| {
        Hash::of_parts(&[
            b"meterchain/draw/v1",
            &seed.0,
            &id.0,
            &draw_index.to_le_bytes(),
            &block_index.to_le_bytes(),
        ])
    })
}

/// Fills `output` with draw number `draw_index` of transaction `id` in the block with `seed`.
pub fn derive_draw(seed: &Hash, id: &TransactionId, draw_index: u32, output: &mut [u8]) {
    for (chunk, block) in output
        .chunks_mut(32)
        .zip(generate_blocks(seed, id, draw_index))
    {
        chunk.copy_from_slice(&block.0[..chunk.len()]);
    }
}

/// Returns the index of the first draw in `inputs` that differs from [`derive_draw`].
pub fn find_wrong_draw(seed: &Hash, id: &TransactionId, inputs: &[Input]) -> Option<u32> {
    let draws = inputs.iter().filter_map(|input| match input {
        Input::Random(bytes) => Some(bytes),
        Input::Time(_) | Input::Cpu(_) => None,
    });
    draws.zip(0..=u32::MAX).find_map(|(bytes, draw_index)| {
        let mut blocks = bytes.chunks(32).zip(generate_blocks(seed, id, draw_index));
        blocks
            .any(|(chunk, block)| !block.0.starts_with(chunk))
            .then_some(draw_index)
    })
}
