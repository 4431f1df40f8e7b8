# Every call that a producer with a delayed link accepted expired

A tester of the core delayed one producer of four by 600 ms or more. It stayed ready. At 400 ms only long calls expired.

**Cause.** Its own turns were skipped, and each batch that it forwarded reached the leader after the seal.

**Fix.** A producer with a recently skipped turn and a median round trip of over 350 ms forwards to the leader of a view that starts after the arrival.
A first attempt looked ahead only after three blocks without any of its transactions. It failed in the simulation, because copies that
clients had sent to other nodes counted as progress.

**Cost.** Such a call takes the delay and up to a few slots more, and is sent to several leaders meanwhile.

**Tests.** `calls_that_a_delayed_producer_accepts_reach_a_block`.
