# After one failed request, `tx sign` and `contract call` omitted the ABI fingerprint

**Found by** a tester of access rules.

**Symptom.** A proxy answered one `GET /v1/chain` with 502. `tx sign` exited 0, and after an upgrade that swapped
two arguments its call for 5 executed with 9,000.

**Cause.** `accepts_fingerprints` turned each error, and each protocol version newer than the binary, into "this
chain has no fingerprints". `tx sign` asked once for the whole input.

**Fix.** The error is returned. A stopped devnet answers from its genesis, because a protocol version never
decreases. `tx sign` asks again with each ABI while the answer is no, because a pipe can stay open while the chain
leaves version 1. A search of the commands and the Rust client for other errors that become a default found the same
mistake in the [upgrade check](upgrade-without-abi.md) and in the Parquet writer, which wrote null for a value
of another type and now fails.

**Cost.** A stopped devnet whose genesis has protocol version 1 can no longer be signed for.

**Test.** `command_answers::failed_request_does_not_drop_the_fingerprint`.

**Follow-up.** Asking again ended the audit's signer when a node of its version 1 devnet was down. A signer of a
devnet keeps its last answer while no node answers, as it keeps the ABI of `arcade`. Elsewhere a request for an ABI
is repeated for 30 s, because an idle signer does not notice that its connections have closed.
`command_answers::open_signer_outlasts_a_restart_of_its_node` covers both.
