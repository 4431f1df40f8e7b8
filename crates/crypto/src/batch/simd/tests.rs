//! Compares the vector arithmetic with arbitrary-precision integers and with curve25519-dalek.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use num_bigint::{BigInt, BigUint};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::decoding::decode_points;
use super::digits::PaddedScalar;
use super::field::{Field, Limbs, Token, Unreduced, canonicalize_limbs};
use super::multiscalar::{Term, sum_terms};
use super::point::{Addend, Point};
use super::{Avx2, EmulatedIfma, Ifma};

/// [`EmulatedIfma`] is always supported, so no test passes without running the IFMA code.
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

fn get_modulus() -> BigUint {
    (BigUint::from(1u8) << 255u8) - 19u8
}

/// Asserts that `lane` of `actual` is a valid representation of exactly `expected`. A verdict does
/// not show this, because it ignores small-order differences.
fn assert_point<F: Field>(actual: &Point<F>, lane: usize, expected: EdwardsPoint) {
    let modulus = get_modulus();
    let inverse = convert_to_integer(actual.z.get_lane(lane))
        .modinv(&modulus)
        .expect("z is not 0");
    let [x, y, t] = [actual.x, actual.y, actual.t]
        .map(|coordinate| convert_to_integer(coordinate.get_lane(lane)) * &inverse % &modulus);
    assert_eq!(&x * &y % &modulus, t);
    // The curve equation times 121666, the denominator of d.
    assert_eq!(
        (121_666u32 * &y * &y + 121_665u32 * &t * &t) % &modulus,
        121_666u32 * (&x * &x + 1u8) % &modulus
    );
    assert_eq!(
        y + ((x % 2u8) << 255u8),
        BigUint::from_bytes_le(&expected.compress().0)
    );
}

#[test]
fn field_operations_are_exact_at_the_limb_bounds() {
    fn check_operations<T: Token>(token: T, rng: &mut ChaCha8Rng) {
        const RADIX: u64 = 1 << 51;
        let modulus = get_modulus();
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
                    let limbs = actual.reduce().get_lane(lane);
                    assert!(limbs.iter().all(|limb| *limb < 2 * RADIX), "{limbs:?}");
                    assert_eq!(
                        convert_to_integer(canonicalize_limbs(limbs)),
                        expected % &modulus
                    );
                }
            }
        }
    }
    run_if_supported(check_operations::<EmulatedIfma>);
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
    run_if_supported(check_sums::<EmulatedIfma>);
    run_if_supported(check_sums::<Ifma>);
    run_if_supported(check_sums::<Avx2>);
}

/// Both instruction sets use one key cache, so each must accept the other's decoded points.
#[test]
fn extreme_and_non_canonical_encodings_decode_to_the_same_point_as_in_the_library() {
    fn check_decoding<Decoder: Token, T: Token>(token: T, _: &mut ChaCha8Rng) {
        let Some(decoder) = Decoder::detect() else {
            return;
        };
        // The values of y around each limb boundary; modulo 2^255, these include p and 0.
        let mut encodings = EIGHT_TORSION.map(|point| point.compress().0).to_vec();
        for bit in [26u8, 51, 77, 102, 128, 153, 179, 204, 230, 255] {
            for offset in 0..48u8 {
                let mut bytes = ((BigUint::from(1u8) << bit) + offset - 24u8).to_bytes_le();
                bytes.resize(32, 0);
                encodings.push(bytes.try_into().unwrap());
            }
        }
        for mut encoding in encodings.clone() {
            encoding[31] ^= 0x80;
            encodings.push(encoding);
        }
        for chunk in [1, 7, 19].iter().flat_map(|size| encodings.chunks(*size)) {
            for (encoding, actual) in chunk.iter().zip(decode_points(decoder, chunk)) {
                let expected = CompressedEdwardsY(*encoding).decompress();
                assert_eq!(actual.is_some(), expected.is_some(), "{encoding:?}");
                if let Some((actual, expected)) = actual.zip(expected) {
                    let point =
                        Point::<T::Field>::identity(token).add(&Addend::broadcast(token, &actual));
                    assert_point(&point, 0, expected);
                }
            }
        }
    }
    run_if_supported(check_decoding::<EmulatedIfma, EmulatedIfma>);
    run_if_supported(check_decoding::<Ifma, Ifma>);
    run_if_supported(check_decoding::<Ifma, Avx2>);
    run_if_supported(check_decoding::<Avx2, Ifma>);
    run_if_supported(check_decoding::<Avx2, Avx2>);
}

#[test]
fn point_formulas_are_exact_for_equal_opposite_and_small_order_operands() {
    fn check_formulas<T: Token>(token: T, _: &mut ChaCha8Rng) {
        let base = ED25519_BASEPOINT_POINT;
        let points = EIGHT_TORSION.map(|point| [point, point + base, point - base]);
        let decode_point =
            |point: &EdwardsPoint| decode_points(token, &[point.compress().0])[0].unwrap();
        for chunk in points.as_flattened().chunks(T::Field::LANE_COUNT) {
            let mut lanes = Addend::identity(token);
            for (lane, left) in chunk.iter().enumerate() {
                lanes.set_lane(lane, &decode_point(left));
            }
            let vector = Point::<T::Field>::identity(token).add(&lanes);
            for (lane, left) in chunk.iter().enumerate() {
                assert_point(&vector.double(1), lane, left + left);
                assert_point(&vector.double(3), lane, left.mul_by_cofactor());
                assert_eq!(
                    vector.find_small_order_lanes() >> lane & 1 == 1,
                    left.is_small_order()
                );
                for right in points.as_flattened() {
                    let addend = Addend::broadcast(token, &decode_point(right));
                    assert_point(&vector.add(&addend), lane, left + right);
                    let negated = addend.negate_lanes(1 << lane);
                    assert_point(&vector.add_affine(&negated), lane, left - right);
                }
            }
        }
    }
    run_if_supported(check_formulas::<EmulatedIfma>);
    run_if_supported(check_formulas::<Ifma>);
    run_if_supported(check_formulas::<Avx2>);
}

#[test]
fn digits_sum_to_their_scalar_at_every_window_size() {
    for (byte_count, pattern) in (0..=u8::MAX).flat_map(|pattern| [(16, pattern), (32, pattern)]) {
        let mut bytes = vec![pattern; byte_count];
        bytes[byte_count - 1] &= 0x7f;
        let scalar = PaddedScalar::new(&bytes);
        for window_bits in 3..=8 {
            let mut sum = BigInt::ZERO;
            for position in (0..8 * byte_count).step_by(window_bits) {
                let (magnitude, is_negative) = scalar.get_digit(position, window_bits);
                assert!(magnitude <= 1 << (window_bits - 1));
                let term = BigInt::from(magnitude) << position;
                sum += if is_negative { -term } else { term };
            }
            assert_eq!(sum, BigInt::from_signed_bytes_le(&bytes));
        }
    }
}
