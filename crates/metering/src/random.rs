//! The derivation of seeds and random bytes.

use meterchain_types::{BlockContext, Hash, Incarnation, Input, Rules, TransactionId};

/// A block whose view is more than this above its parent's follows a resumption or a long outage.
const MAX_ORDINARY_VIEW_GAP: u64 = 32;

/// Returns the VRF input for the seed of the block at `context`.
///
/// It excludes the block's contents and, in a running chain, the slot, which the producer could vary
/// to choose a seed. No abandoned block shares `incarnation`, the value in the block's header. Under
/// rules without incarnations, the slot after a resumption has that purpose.
pub fn compute_seed_input(
    rules: &Rules,
    chain_id: &Hash,
    context: &BlockContext,
    incarnation: Incarnation,
    parent_seed: &Hash,
) -> Hash {
    let position = (chain_id, context.epoch, context.view, parent_seed);
    if incarnation != Incarnation::default() {
        return Hash::of_value("meterchain/vrf-input/v2", &(position, incarnation));
    }
    let view_gap = context.view.saturating_sub(context.parent_view);
    if rules.has_slot_in_resumed_seed && view_gap > MAX_ORDINARY_VIEW_GAP {
        return Hash::of_value("meterchain/resumed-vrf-input/v1", &(position, context.slot));
    }
    Hash::of_value("meterchain/vrf-input/v1", &position)
}

/// Returns how many views `incarnation` must skip after the block that it continues.
///
/// Unless seeds depend on the incarnation, a lost block with the same parent and view would have the
/// same seed, and so could all later ones. The gap exceeds that of a running chain. It also differs
/// between recoveries from one block, for rules that leave the slot out of the seed.
pub fn compute_resume_gap(rules: &Rules, incarnation: Incarnation) -> u64 {
    const STEP_VIEWS: u64 = 8;
    const STEP_COUNT: u64 = 32;
    if rules.has_incarnations {
        return 0;
    }
    (u64::from(incarnation.number) % STEP_COUNT)
        .saturating_mul(STEP_VIEWS)
        .saturating_add(2 * MAX_ORDINARY_VIEW_GAP)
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
