# A repeated call waits for its expiry after an unseen fall of its allowance

Status: open.

**Found by** a tester of the clients' fixes, who lowered an allowance by command between two calls.

**Cause.** A repeated call is signed without a request, with up to half of the allowance that the client knows. A node
refuses it if the operator, another tab or another device has just taken more than the other half, or if an epoch has
lowered `max_transaction_cpu_us`. The client replaces it after its expiry, 60 s by default. It executes once.

**Attempts.** [A shared estimate with a lifetime](bug-stale-allowance-estimate.md) covers the client's own spending and
slow spending elsewhere. A replacement right after the refusal of a single WebSocket message was rejected, because the
client would then sign a second payment on one node's word. Reading the allowance before each call would add a round
trip to every move.

**Cost.** None.

**Test.** The known issue in `sdk/typescript/tests/allowances.test.ts`.
