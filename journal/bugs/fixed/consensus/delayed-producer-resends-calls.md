# A delayed producer spent its credit on copies that were still under way, so calls expired under load

A tester of the network sent 1,000 calls a second to a producer that was delayed by 1 s, and 23% expired.

**Cause.** It [forwards to a later leader](delayed-producer-expires-calls.md), and started each view with its oldest calls, which earlier leaders were about to include.

**Fix.** It continues with the calls that no leader has been offered, and starts over only after as many views as it looks ahead. No call then expired, and the p99 was 2.7 s.

**Cost.** A call whose leader is skipped waits for the next pass. With a delay of 2 s, the simulated p99 at a low rate rose from 5.0 to 7.0 s.

**Test.** The last case of `calls_that_a_delayed_producer_accepts_reach_a_block`.
