# After a pause or CPU contention, a producer's failure stops the chain for 1.2 s

**Found by** a tester of [the fix for long calls](long-call-cancels-earlier-loss.md), of which it is a regression. Under steady draws
and some heavy calls, 17 of 21 failovers after short pauses took 1.2 s instead of 0.2 s, and 6 of 6 on shared cores. None of 17 did before.

**Cause.** One stopped run made a node count as limited for a day. It then requests an extension in nearly every view, which
[replaces the check of its beacons](request-prolongs-failover.md). The fix stays, because cancelled losses were worse.

**Partial fix.** A first detection lasts for 256 blocks, and each further one within a day nine times as long. A single pause then
costs two minutes, and a real limit reaches a day with its fourth detection. Ending the state at a run that was not stopped was
rejected, because a player could send such runs.

**What remained.** Failovers are slow during those periods, and always on a machine whose runs are often stopped.

**Cost.** On limited producers, a player who waits for each period to end can cancel up to four losses a day instead of one. That follows from the code.

**Fix.** See [no time stop after a draw](../../../decisions/scheduling/no-time-stop-after-a-draw.md). The detection of CPU limits and the requests for more time are deleted, so no earlier run changes when a failed leader is skipped.

**Tests.** Those of [the requests](request-prolongs-failover.md).
