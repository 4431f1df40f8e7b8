# A test of the compile trigger fails on a stalled machine

**Found by** the full test run. `hot_contract_is_interpreted_unbilled_and_then_compiled` failed once, because its empty call had caused a compilation.

**Cause,** from reading. A contract also becomes hot after 5 ms of interpreted CPU time. The empty call usually takes about 1 ms, but it was
the process's first, and the test assumed a bound on its time.

**Fix.** The test measures the call's CPU time, and allows the compilation only above that threshold. The call has its own engine, so
it cannot affect the other assertions.

**Cost.** None. The node is unchanged.

**Test.** The same one. `fuel_or_cpu_time_alone_makes_a_contract_hot` checks the thresholds without a clock.
