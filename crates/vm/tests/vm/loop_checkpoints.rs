//! A checkpoint at a loop header changes neither the loop's fuel nor its operands.
//!
//! Both engines of the differential test run the same instrumented module, so it cannot detect this.

use meterchain_vm::fuel::CHECKPOINT_INTERVAL;

use crate::support::*;

/// Increments `$index` and yields whether it is below `$count`.
const CONDITION: &str = "(i64.lt_u
    (local.tee $index (i64.add (local.get $index) (i64.const 1))) (local.get $count))";

/// Returns the fuel and the checkpoint count of `expression`, which must yield `iteration_count`.
fn measure_loop(expression: &str, iteration_count: u64) -> (u64, usize) {
    let body = format!(
        "(local $index i64) (local $count i64)
         (local.set $count (i64.const {iteration_count}))
         {expression} (call $return)"
    );
    let mut host = TestHost::new(build_action("", &body));
    let execution = host.run_action("run");
    assert_eq!(decode_integer(&execution).cast_unsigned(), iteration_count);
    (execution.fuel, host.checkpoints.len())
}

#[test]
fn fuel_is_linear_in_the_iteration_count_for_every_loop_type() {
    const ITERATION_COUNT: u64 = CHECKPOINT_INTERVAL;
    for expression in [
        format!("(loop (br_if 0 {CONDITION})) (local.get $index)"),
        format!("(loop (loop (br_if 1 {CONDITION}))) (local.get $index)"),
        format!("(loop (result i64) (br_if 0 {CONDITION}) (local.get $index))"),
        format!(
            "(i64.const 0)
             (loop (param i64) (result i64) (i64.add (i64.const 1)) (br_if 0 {CONDITION}))"
        ),
    ] {
        let [first_fuel, second_fuel] = [1, 2].map(|count| measure_loop(&expression, count).0);
        let (fuel, checkpoint_count) = measure_loop(&expression, 1 + ITERATION_COUNT);
        let iteration_fuel = second_fuel - first_fuel;
        assert_eq!(
            fuel,
            first_fuel + ITERATION_COUNT * iteration_fuel,
            "{expression}"
        );
        assert_eq!(
            checkpoint_count as u64,
            (fuel - 1) / CHECKPOINT_INTERVAL,
            "{expression}"
        );
    }
}
