//! The scalar arithmetic of a linear combination of claims.

use curve25519_dalek::Scalar;

use super::Claim;

/// The factors of the keys and of B in a linear combination. Claims with one key share a term.
pub(super) struct Coefficients {
    /// The sum of weight·k for each key index that occurs.
    pub keys: Vec<(usize, Scalar)>,
    /// Minus the sum of weight·s.
    pub base: Scalar,
}

impl Coefficients {
    pub fn new(claims: &[Claim], key_count: usize) -> Self {
        let (mut key_sums, mut base_sum) =
            (vec![None::<ProductSum>; key_count], ProductSum::default());
        for claim in claims {
            key_sums[claim.key_index]
                .get_or_insert_default()
                .add_product(claim.weight, claim.challenge.as_bytes());
            base_sum.add_product(claim.weight, &claim.response);
        }
        let keys = key_sums
            .iter()
            .enumerate()
            .filter_map(|(index, sum)| Some((index, sum.as_ref()?.reduce())));
        Self {
            keys: keys.collect(),
            base: -base_sum.reduce(),
        }
    }
}

/// A 512-bit sum of 381-bit products, reduced modulo the group order only once.
#[derive(Clone, Default)]
struct ProductSum([u64; 8]);

impl ProductSum {
    fn add_product(&mut self, weight: u128, scalar: &[u8; 32]) {
        let words = bytemuck::cast::<_, [u64; 4]>(*scalar).map(u64::from_le);
        for (shift, factor) in [weight as u64, (weight >> 64) as u64]
            .into_iter()
            .enumerate()
        {
            let mut carry = 0;
            for (index, sum) in self.0[shift..].iter_mut().enumerate() {
                (*sum, carry) =
                    factor.carrying_mul_add(words.get(index).copied().unwrap_or(0), carry, *sum);
            }
        }
    }

    fn reduce(&self) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&bytemuck::cast(self.0.map(u64::to_le)))
    }
}
