# Between distant producers, one slow call made other contracts' long calls expire

A tester of the core found it at a delay of 110 ms: after one endless loop, three draws with a large reservation expired on an idle chain.

**Cause.** A turn that starts late gives unlimited time only to a trusted action. Any run of 100 ms withdrew that trust from all little-used actions for
about 45 s, and even an abandoned run started that time again.

**Fix.** Abandoned runs do not count. A slow run that has not drawn does not affect the time after a draw. And a call within 32 slots of its expiry is trusted
if no run has been slow for 17 to 24 blocks. Distrust for each sender and action was rejected, because a group with many contracts could make every block late.

**Cost.** Between distant producers, a group that sends paid slow calls with short lifetimes can make one block in about 24 late, instead of one in 80.
After a slow draw, another little-used action's long call still waits, at worst until 16 s before its expiry. It can expire if its lifetime is under 12 s, or if a
new account's slow call takes each opportunity first.

**Tests.** The last three in `crates/mempool/tests/mempool/starvation.rs`.
