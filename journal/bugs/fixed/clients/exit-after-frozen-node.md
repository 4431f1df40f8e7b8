# A script took 30 s to exit after it had left a frozen node

**Found by** a tester of the clients. It should take 2 s.

**Cause.** `close` of the package `ws` waits for the peer's close frame.

**Fix.** The client also calls `terminate` where it exists.

**Cost.** None.

**Test.** `sdk/typescript/tests/scripted-sockets.test.ts`, "the connection to a frozen node ends without a wait for its
close frame".
