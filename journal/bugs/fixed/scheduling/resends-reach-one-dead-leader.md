# A delayed producer sent every resend to the same dead leader

A tester of the network found it before any release had it. With 7 producers, one delayed by 1.4 or 1.8 s and one dead, 18% of the calls to the delayed one expired at 20 a second.

**Cause.** The producer [offers old calls again](../consensus/delayed-producer-resends-calls.md) at a fixed interval of views. If that equals a rotation, the target is always the same.

**Fix.** A resend waits, for at most a rotation, for a leader that got none of the last `f` resends. The producer's own turn does not count as one. No call then expired at either delay, and the p99 was under 8 s.

**Cost.** Such resends come a few views later. Where the dead leader was not the target, the simulated maximum latency rose from about 6.3 s to between 7.2 and 10.4 s.

**Tests.** `calls_of_a_delayed_producer_reach_a_block_whichever_leader_is_down` (42 s without the fix) and `consecutive_restarts_reach_more_leaders_than_can_be_faulty`.
