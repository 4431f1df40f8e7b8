# TypeScript clients that a node dismissed all reconnected at once

**Found by** a tester of overload. A follower that had closed 15,000 sockets fell behind again as soon as they returned.

**Cause.** The first two reconnections had no delay, and any result reset that count.

**Fix.** After a dismissal, a client waits a random time of up to 0.5 s, which doubles up to 8 s for each further one
within a minute. A dead node's idle feeds return over a second. A drain causes no backoff.

**Cost.** A move waits that long after a dismissal.

**Test.** `sdk/typescript/tests/scripted-sockets.test.ts`, "players whom a node keeps dismissing", and its two
neighbours.
