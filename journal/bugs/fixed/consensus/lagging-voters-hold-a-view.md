# Producers that were catching up held a split view open

**Found by** a model that ran the chain in four regions.

**Symptom.** With `f` producers catching up, a view that one healthy voter had given up stopped finality for 10 to 23 s.

**Cause.** The other voters counted silent, stalled and abstaining peers as absent. One that lacked the parent said `Ready`, so they waited for its vote until the timeout.

**Fix.** A status names a notarized or final block that its sender has lacked for 1 s. Such a voter is absent in later views, once another producer has given the view up,
and only while the silent, stalled and lagging ones are at most `f`. With more, no nullification can form without them either.

**Not chosen.**

- Inferring the lag from a missing vote for the parent needs no message. But a voter can have the parent without having voted for it, and would then count as absent exactly while the current block is slow,
  which a loss can cause.
- Reporting a missing parent at once would make the slowest voters of every loaded view absent for 100 ms.
- `NotVoting` would also decline the voter's own turn, and does not say which block is missing. A heavy block would then end its own view.

**Cost.** Up to 9 bytes in each status. A view that a faulty voter nullifies is lost if `f` others lag, as it is if they are dead. A lagging producer of 0.5.0 reports nothing.

**Test.** `progress::split_view_waits_for_no_impaired_producer` generates mixes of slow, frozen and dead producers, splits views, and bounds the gap at 3 s. It failed without the fix, with gaps of up to 14 s. Seeds 1 to 100 pass with it,
and seven processes paused for at most 1.6 s in one run.
