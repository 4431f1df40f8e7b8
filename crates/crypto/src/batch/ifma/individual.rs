//! Verifies eight signatures at once, each by its own equation, so an invalid one costs no more.

use std::arch::x86_64::*;
use std::sync::OnceLock;

use super::super::Claim;
use super::IfmaBackend;
use super::digits::{Digits, PaddedScalar};
use super::field::{LANE_COUNT, LaneMask};
use super::point::{Addend, Point};

const WINDOW_BITS: usize = 4;
const MULTIPLE_COUNT: usize = 1 << (WINDOW_BITS - 1);

/// Returns the lanes `i` for which R + k·A − s·B of `claims[i]` has small order.
#[target_feature(enable = "avx512ifma")]
pub(super) fn verify_lanes(backend: &IfmaBackend, claims: &[Claim]) -> LaneMask {
    /// Lane `i mod 8` holds −i·B for `i` in 1..=8.
    static BASE_MULTIPLES: OnceLock<Addend> = OnceLock::new();
    let base_multiples = BASE_MULTIPLES.get_or_init(|| {
        let digits = Digits {
            magnitudes: _mm512_setr_epi64(8, 1, 2, 3, 4, 5, 6, 7),
            negative_lanes: LaneMask::MAX,
        };
        select_multiple(
            &compute_multiples(&Addend::broadcast(&backend.base)),
            digits,
        )
    });

    let [mut keys, mut commitments] = [Addend::identity(); 2];
    let [mut challenges, mut responses] = [[PaddedScalar::new(&[]); LANE_COUNT]; 2];
    for (lane, claim) in claims.iter().enumerate() {
        keys.set_lane(lane, backend.get_key(claim.key_index));
        commitments.set_lane(lane, backend.get_commitment(claim.index));
        challenges[lane] = PaddedScalar::new(claim.challenge.as_bytes());
        responses[lane] = PaddedScalar::new(&claim.response);
    }
    let key_multiples = compute_multiples(&keys);

    let mut sum = Point::identity();
    for position in (0..256).step_by(WINDOW_BITS).rev() {
        let key_multiple = select_multiple(&key_multiples, extract_digits(&challenges, position));
        let Digits {
            magnitudes,
            negative_lanes,
        } = extract_digits(&responses, position);
        let base_multiple = base_multiples
            .permute(magnitudes)
            .blend(
                _mm512_testn_epi64_mask(magnitudes, magnitudes),
                &Addend::identity(),
            )
            .negate_lanes(negative_lanes);
        sum = sum
            .double(WINDOW_BITS)
            .add(&key_multiple)
            .add(&base_multiple);
    }
    sum.add(&commitments).find_small_order_lanes()
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn extract_digits(scalars: &[PaddedScalar; LANE_COUNT], position: usize) -> Digits {
    let mut bits = [0; LANE_COUNT];
    for (lane_bits, scalar) in bits.iter_mut().zip(scalars) {
        *lane_bits = scalar.get_bits(position);
    }
    Digits::recode(bytemuck::cast(bits), WINDOW_BITS)
}

/// Returns `point` times 1 to 8.
#[target_feature(enable = "avx512ifma")]
fn compute_multiples(point: &Addend) -> [Addend; MULTIPLE_COUNT] {
    let (mut multiples, mut sum) = ([*point; MULTIPLE_COUNT], Point::identity());
    for multiple in &mut multiples {
        sum = sum.add(point);
        *multiple = sum.to_addend();
    }
    multiples
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn select_multiple(multiples: &[Addend; MULTIPLE_COUNT], digits: Digits) -> Addend {
    let mut selected = Addend::identity();
    for (magnitude, multiple) in (1..).zip(multiples) {
        selected = selected.blend(
            _mm512_cmpeq_epi64_mask(digits.magnitudes, _mm512_set1_epi64(magnitude)),
            multiple,
        );
    }
    selected.negate_lanes(digits.negative_lanes)
}
