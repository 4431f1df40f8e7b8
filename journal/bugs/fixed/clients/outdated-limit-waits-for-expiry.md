# A repeated call waited for its expiry after an unseen fall of its allowance

**Found by** a tester of the clients' fixes, who lowered an allowance by command between two calls.

**Cause.** A repeated call was signed without a request, with up to half of the allowance that the client knew. A node
refused it if the operator, another tab or another device had taken more than the other half, or if an epoch had lowered
`max_transaction_cpu_us`. The client replaced it after its expiry, 60 s by default. Over HTTP, a ban, a removed key, a
pause, an upgrade and an ended sponsorship took as long.

**Failed attempts.** [A shared estimate with a lifetime](stale-allowance-estimate.md) covered only slow spending
elsewhere. A replacement right after a refusal was rejected, because it signs a second payment on one node's word.

**Fix.** A repeated call first reads its sender and its sponsor, and without a WebSocket its contract. The header
`Meterchain-Epoch`, which release 0.3.0 lacks, reveals new parameters. If the answers take over half of the response
timeout, the estimate stands. [Later refusals](refusal-waits-for-expiry.md) still take until the expiry.

**Cost.** One more round trip and one to three reads for each repeated call, and an HTTP connection beside each player's
WebSocket, for which HAProxy's `maxconn` is doubled. With 100 players on one busy machine, the median move took 226 to
314 ms, against 231 to 324 ms, and the slowest across a follower's pause or partition 1.1 to 1.4 s in both, in six runs
each. Distant links and peak load were not measured.

**Test.** `sdk/typescript/tests/allowances.test.ts`, and "a repeated call is signed once after an epoch has lowered the
highest limit" in `followers.test.ts`. The tests in `round-trips.test.ts` that counted one request count the reads too.
