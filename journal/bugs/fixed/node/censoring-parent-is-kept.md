# A follower kept a relay parent that dropped its transactions

A tester of the core found it by reading. The released program cannot play such a parent.

**Cause.** The detector watched only the light lane, fired once for each transaction, and restarted whenever the oldest one expired or any other was included.

**Fix.** The heavy lane has a detector too. An expiry is no progress, detection repeats at doubling intervals, and a transaction that stays the oldest for twice
as long causes one change whatever else is included.

**Cost.** A transaction that no leader includes causes a few needless changes of parent. A parent that drops only some calls keeps its child if those expire within 24 s.

**Tests.** Those of `crates/node/src/forwarding/censorship.rs`. They cover the detector, and no network with such a parent.
