//! Compares the vector arithmetic with arbitrary-precision integers and with curve25519-dalek.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::BigUint;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::decoding::decode_points;
use super::field::{Field, Limbs, Token, Unreduced, canonicalize_limbs};
use super::multiscalar::{Term, sum_terms};
use super::point::Addend;
use super::{Avx2, Ifma};

fn run_if_supported<T: Token>(test: fn(T, &mut ChaCha8Rng)) {
    match T::detect() {
        Some(token) => test(token, &mut ChaCha8Rng::seed_from_u64(0)),
        None => eprintln!(
            "skipped: the processor lacks {}",
            std::any::type_name::<T>()
        ),
    }
}

fn convert_to_integer(limbs: Limbs) -> BigUint {
    limbs
        .iter()
        .rev()
        .fold(BigUint::ZERO, |value, limb| (value << 51) + *limb)
}

#[test]
fn field_operations_are_exact_at_the_limb_bounds() {
    fn check_operations<T: Token>(token: T, rng: &mut ChaCha8Rng) {
        const RADIX: u64 = 1 << 51;
        let modulus = (BigUint::from(1u8) << 255u8) - 19u8;
        for _ in 0..3_000 {
            let mut operands = [token.broadcast_integer(0); 2];
            for index in 0..2 * T::Field::LANE_COUNT {
                let choices = [
                    0,
                    1,
                    RADIX - 20,
                    RADIX - 19,
                    RADIX - 1,
                    RADIX,
                    2 * RADIX - 1,
                    rng.random_range(0..2 * RADIX),
                ];
                let mut limbs = [choices[rng.random_range(0..8)]; 5];
                for _ in 0..rng.random_range(0..5) {
                    limbs[rng.random_range(0..5)] = choices[rng.random_range(0..8)];
                }
                operands[index % 2].set_lane(index / 2, limbs);
            }
            let [left, right] = operands;
            let (product, square) = (left.multiply(&right), left.square());
            let difference = product
                .add(product)
                .add(product)
                .subtract(square.add(square).add(square));
            for lane in 0..T::Field::LANE_COUNT {
                let [x, y] =
                    operands.map(|operand| convert_to_integer(operand.get_lane(lane)) % &modulus);
                let expected = [x.clone(), &x * &y, &x * &x, 3u8 * &x * (&modulus + &y - &x)];
                for (actual, expected) in [left.into(), product, square, difference]
                    .iter()
                    .zip(expected)
                {
                    assert_eq!(
                        convert_to_integer(canonicalize_limbs(actual.reduce().get_lane(lane))),
                        expected % &modulus
                    );
                }
            }
        }
    }
    run_if_supported(check_operations::<Ifma>);
    run_if_supported(check_operations::<Avx2>);
}

#[test]
fn decoding_and_multiscalar_sums_match_the_library_at_every_window_size() {
    fn check_sums<T: Token>(token: T, rng: &mut ChaCha8Rng) {
        for (encoding_count, short_percent) in [0, 1, 9, 40, 200, 400, 700, 1_000, 3_000]
            .into_iter()
            .flat_map(|count| [(count, 0), (count, 50), (count, 95)])
        {
            let encodings: Vec<[u8; 32]> = (0..encoding_count).map(|_| rng.random()).collect();
            let decoded = decode_points(token, &encodings);
            let (mut terms, mut scalars, mut points) =
                ([Vec::new(), Vec::new()], Vec::new(), Vec::new());
            for (encoding, actual) in encodings.iter().zip(&decoded) {
                let expected = CompressedEdwardsY(*encoding).decompress();
                assert_eq!(actual.is_some(), expected.is_some());
                let Some((actual, expected)) = actual.as_ref().zip(expected) else {
                    continue;
                };
                let is_short = rng.random_ratio(short_percent, 100);
                let scalar = match (is_short, rng.random_range(0..8)) {
                    (_, 0) => Scalar::ZERO,
                    (true, 1) => Scalar::from(u128::MAX >> 1),
                    (true, _) => Scalar::from(rng.random::<u128>() >> 1),
                    (false, 1) => -Scalar::ONE,
                    (false, _) => Scalar::from_bytes_mod_order(rng.random()),
                };
                terms[usize::from(is_short)].push(Term::new(scalar.as_bytes(), actual));
                scalars.push(scalar);
                points.push(expected);
            }
            let negated_sum = (-EdwardsPoint::vartime_multiscalar_mul(scalars, points))
                .compress()
                .0;
            let difference = sum_terms(token, &terms[1], &terms[0]).add(&Addend::broadcast(
                token,
                &decode_points(token, &[negated_sum])[0].unwrap(),
            ));
            assert_eq!(
                difference.y.subtract(difference.z).find_zero_lanes() & 1,
                1,
                "{encoding_count} encodings"
            );
            assert_eq!(difference.z.find_lanes(|limbs| limbs == [0; 5]), 0);
        }
    }
    run_if_supported(check_sums::<Ifma>);
    run_if_supported(check_sums::<Avx2>);
}
