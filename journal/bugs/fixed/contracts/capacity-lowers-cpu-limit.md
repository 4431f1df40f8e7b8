# `--capacity` lowered `max_transaction_cpu_us` silently and for good

**Found by:** a tester of the operator's tools.

**How it showed:** After `--capacity 2000` and `--capacity 150000`, a call with `max_cpu_us` 100,000 stayed refused.

**Cause:** The option took the minimum with the current value.

**Fix:** A limit that equals the old budget's bound rises with the budget, up to the default, and any change is logged.
A limit below 5,000 µs needs `--force`.

**Cost:** None.

**Test:** `parameters::tests::larger_capacity_restores_the_cpu_limit_unless_the_operator_set_it` and
`only_new_usability_problems_are_refused`.
