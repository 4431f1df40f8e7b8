//! Random numbers, immediate draws, and the pay-then-reveal tickets of protocol versions 1 to 4.

use crate::view_guard::refuse_in_view;
use crate::{Data, SdkError, abort, get_height, host};

/// The most bytes that one `draw_random` call returns.
const MAX_DRAW_BYTES: usize = 256;

/// A source of uniformly distributed numbers.
pub trait Random {
    /// Returns 64 random bits.
    fn next_u64(&mut self) -> u64;

    /// Returns a number in `0..bound`, with a relative bias below 2^-32.
    ///
    /// There is no rejection sampling, so the fuel used does not depend on the result.
    ///
    /// # Panics
    /// If `bound` is 0.
    #[inline]
    fn next_below(&mut self, bound: u32) -> u32 {
        (self.next_u64() % u64::from(bound)) as u32
    }

    /// Reorders `items` uniformly at random.
    fn shuffle<T>(&mut self, items: &mut [T]) {
        for index in 1..items.len() {
            items.swap(index, self.next_below(index as u32 + 1) as usize);
        }
    }
}

/// Guarantees `fuel` more fuel to the transaction, and returns the generator for its draws.
///
/// The transaction fails here, before any draw, unless its `max_cpu_us` covers `fuel` on the
/// slowest producer. Pass the fuel of the most expensive path through the rest of the action.
/// Otherwise a player can choose a limit at which only the losing paths fail.
#[inline]
pub fn reserve_fuel(fuel: u64) -> Generator {
    refuse_in_view("draw");
    host::reserve_fuel(fuel);
    Generator(())
}

/// Draws from the block's seed, or from a ticket's. Each draw is one of the receipt's at most 256 inputs.
///
/// The block's producer knows an immediate draw. For anything of value, use
/// [`Call::defer_draw`](crate::Call::defer_draw).
pub struct Generator(pub(crate) ());

impl Generator {
    /// Fills `output` with random bytes.
    #[inline]
    pub fn fill_bytes(&mut self, output: &mut [u8]) {
        for chunk in output.chunks_mut(MAX_DRAW_BYTES) {
            // SAFETY: the range is a live, writable slice.
            unsafe { host::draw_random(chunk.as_mut_ptr(), chunk.len()) }
        }
    }

    /// Makes one draw and expands it to any number of values without further host calls.
    #[inline]
    pub fn create_seeded_generator(&mut self) -> SeededGenerator {
        SeededGenerator::new(self.next_u64())
    }
}

impl Random for Generator {
    #[inline]
    fn next_u64(&mut self) -> u64 {
        let mut bytes = [0; 8];
        self.fill_bytes(&mut bytes);
        u64::from_le_bytes(bytes)
    }
}

/// The SplitMix64 generator. One output reveals the rest, so never use it across transactions.
#[derive(Clone, Debug)]
pub struct SeededGenerator {
    state: u64,
}

impl SeededGenerator {
    /// Creates the generator whose outputs are determined by `seed`.
    pub const fn new(seed: u64) -> Self {
        Self { state: seed }
    }
}

impl Random for SeededGenerator {
    #[inline]
    fn next_u64(&mut self) -> u64 {
        self.state = self.state.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mut bits = self.state;
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    }
}

/// Returns the seed of one of the previous 172,800 blocks. Any other height fails the transaction.
pub fn get_block_seed(height: u64) -> [u8; 32] {
    let mut seed = [0; 32];
    // SAFETY: the host writes exactly 32 bytes.
    unsafe { host::get_block_seed(height, seed.as_mut_ptr()) };
    seed
}

/// A commitment to the seed of a future block, for protocol versions without
/// [`Call::defer_draw`](crate::Call::defer_draw). The producers of that block and of those before it can bias it.
///
/// One action takes the payment and stores the ticket. A later action removes the ticket and calls
/// [`reveal`](Self::reveal). The result is fixed by then, so failing or repeating the second action
/// cannot change it. Never refund an expired ticket: its owner has already seen the result. Never
/// overwrite one that has not expired, which would lose its payment.
#[derive(crate::Data, Clone, Copy, Debug, PartialEq, Eq)]
pub struct RevealTicket {
    reveal_height: u64,
}

/// Whether a [`RevealTicket`] can be revealed in the current block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RevealStatus {
    /// The reveal block does not precede the current block yet.
    Pending,
    /// The seed is readable.
    Ready,
    /// The seed is no longer readable.
    Expired,
}

impl RevealTicket {
    /// The distance to the reveal block. It exceeds the 6 faulty producers that 21 tolerate.
    pub const DELAY_BLOCKS: u64 = 7;

    /// The number of blocks after the reveal block in which its seed is readable.
    pub const LIFETIME_BLOCKS: u64 = 172_800;

    /// Commits to the block [`DELAY_BLOCKS`](Self::DELAY_BLOCKS) after the current one.
    pub fn commit() -> Self {
        Self {
            reveal_height: get_height() + Self::DELAY_BLOCKS,
        }
    }

    /// Returns the first height at which [`reveal`](Self::reveal) succeeds.
    pub fn get_ready_height(&self) -> u64 {
        self.reveal_height + 1
    }

    /// Returns the status in the current block.
    pub fn get_status(&self) -> RevealStatus {
        match get_height().saturating_sub(self.reveal_height) {
            0 => RevealStatus::Pending,
            1..=Self::LIFETIME_BLOCKS => RevealStatus::Ready,
            _ => RevealStatus::Expired,
        }
    }

    /// Returns the ticket's generator, or aborts unless the status is [`RevealStatus::Ready`].
    ///
    /// `identity` separates tickets with the same reveal block. It must have been fixed when the
    /// ticket was paid for, like the key of the ticket's row.
    pub fn reveal(&self, identity: &impl crate::Key) -> SeededGenerator {
        match self.get_status() {
            RevealStatus::Pending => abort(SdkError::RevealTooEarly),
            RevealStatus::Expired => abort(SdkError::RevealExpired),
            RevealStatus::Ready => {}
        }
        let mut material = get_block_seed(self.reveal_height).to_bytes();
        identity.encode_key(&mut material);
        let seed = material.iter().fold(0, |state, byte| {
            SeededGenerator::new(state ^ u64::from(*byte)).next_u64()
        });
        SeededGenerator::new(seed)
    }
}
