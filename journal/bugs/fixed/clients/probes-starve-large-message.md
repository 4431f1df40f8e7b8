# A client's own probes keep a large message from arriving on a slow link

**Found by** a model that followed public reports about other clients. At 1 Mbit/s, a snapshot of 450 KB never arrived in TypeScript or Python while
the player kept calling.

**Cause.** The answer to a probe waited behind the message, and each small result reset the growing timeout.

**Fix.** Python counts every received byte as an answer, as C# did. A browser shows no part of a message, so each TypeScript feed counts the connections
whose probe timed out before it advanced. Each makes the next probe wait four times as long, until that feed advances.

**Test.** In `scripted-sockets.test.ts`, "a message that takes longer than a probe's timeout…", and the conformance case
`test_feed_outlasts_a_slow_link` for Python. Both failed without the fix.

**Cost.** The TypeScript client still downloads a part of such a message a few times.
