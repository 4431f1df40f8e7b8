//! Generates any Borsh message with extreme values in its fields, including fields added later.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

const EXTREME_NUMBERS: [u64; 7] = [
    0,
    1,
    u32::MAX as u64,
    u64::MAX / 500_000,
    i64::MAX as u64,
    u64::MAX - 1,
    u64::MAX,
];
/// Ends the attempts that have drawn a list of billions of items.
const MAX_ENCODED_BYTES: u64 = 4 << 10;
const MAX_TAG: u8 = 15;

/// Answers each read with a value of its size, because Borsh reads one field at a time.
struct FieldReader<'a, R> {
    rng: &'a mut R,
    plausible_numbers: &'a [u64],
}

impl<R: Rng> Read for FieldReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let rng = &mut *self.rng;
        let number = match buffer.len() {
            1 if rng.random() => rng.random_range(0..=MAX_TAG).into(),
            1 => rng.random_range(0..=1),
            2 | 4 => *[0, 1, 2, 3, u64::MAX].choose(rng).unwrap(),
            _ => {
                let plausible = self.plausible_numbers.choose(rng).filter(|_| rng.random());
                *plausible.or(EXTREME_NUMBERS.choose(rng)).unwrap()
            }
        };
        std::iter::zip(&mut *buffer, number.to_le_bytes().into_iter().cycle())
            .for_each(|(byte, value)| *byte = value);
        Ok(buffer.len())
    }
}

/// Returns a value whose 64-bit fields are extreme or, half of the time, one of `plausible_numbers`.
pub fn generate_extreme_value<T: BorshDeserialize>(
    rng: &mut impl Rng,
    plausible_numbers: &[u64],
) -> T {
    loop {
        let reader = FieldReader {
            rng: &mut *rng,
            plausible_numbers,
        };
        if let Ok(value) = T::deserialize_reader(&mut reader.take(MAX_ENCODED_BYTES)) {
            return value;
        }
    }
}
