# A gateway refuses a transaction that is final

**Found by** a model that checked recorded client traffic against the promises. An overloaded gateway, or an idle one whose followers were down for 4 s, answered `refused` to a copy of a transaction that it had reported as final.

**Cause.** It refused without a lookup, and its blocks lack most entries.

**Fix.** It never refuses on its own. An HTTP request fails as a whole with `overloaded`, and a socket gets `unknown` with that error.

**Cost.** A client cannot conclude from a shed submission that the call will not run. It resends until the call is decided.

**Test.** `late_refusal_reaches_the_socket_and_later_submissions_are_refused_until_then` and `overloaded_gateway_refuses_sockets_then_reads_then_submissions_and_sends_its_receipts`, both seen failing without the fix. The second had expected `refused`.
