//! The usage window against arbitrary-precision arithmetic.

use meterchain_metering::window::{WindowOverflow, add_charge, compute_usage, find_retry_slot};
use meterchain_types::UsageWindow;
use num_bigint::BigUint;
use proptest::prelude::*;

/// Amounts of any size, and amounts near those at which narrower arithmetic fails: 32 bits, a
/// double, and the signed and unsigned 64-bit products with 172,800 × 1,000.
fn generate_amount() -> impl Strategy<Value = u64> {
    let limits = prop::sample::select(vec![
        0,
        1 << 32,
        53_375_995_583,
        106_751_991_167,
        1 << 53,
        u64::MAX / 1_000,
        u64::MAX,
    ]);
    prop_oneof![
        (any::<u64>(), 0..64).prop_map(|(bits, shift)| bits >> shift),
        (limits, -2..=2_i64).prop_map(|(limit, offset)| limit.saturating_add_signed(offset))
    ]
}

fn generate_elapsed_slots() -> impl Strategy<Value = u64> {
    prop_oneof![4 => 0..3_u64, 4 => 0..172_800_u64, 1 => 172_799..172_802_u64, 1 => 0..1_u64 << 40]
}

fn create_window(allowance_us: u64, used_us: u64) -> UsageWindow {
    add_charge(
        &UsageWindow {
            allowance_us,
            ..UsageWindow::default()
        },
        0,
        used_us,
    )
    .unwrap()
}

/// Each step is the elapsed slots, a new allowance and a bill, which is cut to what is available.
fn compare_with_model(initial_used_us: u64, steps: Vec<(u64, u64, u64)>) {
    let (mut window, mut slot) = (create_window(0, initial_used_us), 0);
    let mut scaled_usage = BigUint::from(initial_used_us) * 1_000_u32;
    for (elapsed, allowance_us, bill_us) in steps {
        slot += elapsed;
        window.allowance_us = allowance_us;
        let decayed = if elapsed >= 172_800 {
            BigUint::ZERO
        } else {
            scaled_usage * (172_800 - elapsed) / 172_800_u32
        };
        let used_us = (&decayed + 999_u32) / 1_000_u32;
        let available_us = BigUint::from(allowance_us).max(used_us.clone()) - &used_us;
        let usage = compute_usage(&window, slot).unwrap();
        assert_eq!(
            (usage.used_us.into(), usage.available_us.into()),
            (used_us, available_us)
        );

        let bill_us = bill_us.min(usage.available_us);
        scaled_usage = decayed + BigUint::from(bill_us) * 1_000_u32;
        window = add_charge(&window, slot, bill_us).unwrap();
        assert_eq!(
            (&window.scaled_usage.into(), window.last_charged_slot),
            (&scaled_usage, slot)
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 4_000,
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn window_equals_arbitrary_precision_arithmetic(
        used_us in generate_amount(),
        steps in prop::collection::vec(
            (generate_elapsed_slots(), generate_amount(), generate_amount()),
            1..30,
        ),
    ) {
        compare_with_model(used_us, steps);
    }

    #[test]
    fn retry_slot_is_the_first_that_passes(
        allowance_us in generate_amount(),
        used_us in generate_amount(),
        required_us in generate_amount(),
        slot in generate_elapsed_slots(),
    ) {
        let window = create_window(allowance_us, used_us);
        let is_enough = |slot| compute_usage(&window, slot).unwrap().available_us >= required_us;
        match find_retry_slot(&window, slot, required_us).unwrap() {
            Some(retry_slot) => prop_assert!(
                is_enough(retry_slot) && (retry_slot == slot || !is_enough(retry_slot - 1))
            ),
            None => prop_assert!(!is_enough(u64::MAX)),
        }
    }
}

#[test]
fn busy_account_keeps_37_percent_of_a_day_old_charge() {
    let window = (1..=172_800).fold(create_window(u64::MAX, 1_000_000_000), |window, slot| {
        add_charge(&window, slot, 0).unwrap()
    });
    assert_eq!(
        compute_usage(&window, 172_800).unwrap().used_us / 1_000_000,
        367
    );
}

#[test]
fn out_of_range_windows_give_an_error() {
    let too_large = UsageWindow {
        scaled_usage: u128::MAX,
        ..UsageWindow::default()
    };
    let charged_later = UsageWindow {
        last_charged_slot: 2,
        ..UsageWindow::default()
    };
    for window in [too_large, charged_later] {
        assert_eq!(compute_usage(&window, 1), Err(WindowOverflow));
        assert_eq!(add_charge(&window, 1, 1), Err(WindowOverflow));
    }
}

#[test]
fn first_day_admits_the_allowance_and_at_most_one_refill() {
    const ALLOWANCE_US: u64 = 1_000_000;
    for interval_slots in [1, 100, 86_400, 172_799] {
        let mut window = UsageWindow {
            allowance_us: ALLOWANCE_US,
            ..UsageWindow::default()
        };
        let mut total_us = 0;
        for slot in (0..meterchain_types::WINDOW_SLOTS).step_by(interval_slots) {
            let available_us = compute_usage(&window, slot).unwrap().available_us;
            window = add_charge(&window, slot, available_us).unwrap();
            total_us += available_us;
            let refill_us = ALLOWANCE_US * slot / meterchain_types::WINDOW_SLOTS;
            // Each charge rounds the decayed usage down by less than a nanosecond.
            let rounding_us = slot / 1_000 + 1;
            assert!(
                total_us.abs_diff(ALLOWANCE_US + refill_us) <= rounding_us,
                "{total_us} us at slot {slot}"
            );
        }
    }
}
