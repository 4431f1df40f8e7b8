# A feed that starts in the future makes each failover of the TypeScript client slower

**Found by** a model that tested [the fix for idle feeds](idle-feed-slows-failover.md) with a `fromHeight` that the chain had not reached. The failover still grew from 1 to 5 s.
In release 0.5.0 it stayed at 1 s.

**Cause.** Only an advance of the position reset a feed's count of timeouts, and this position cannot advance.

**Fix.** A status in which the position is beyond the node's next block also resets the count, because no message of that feed can be on its way.

**Test.** In `scripted-sockets.test.ts`, "an idle feed from height 1000 does not make repeated failovers slower". It failed without the fix.

**Cost.** None was found.
