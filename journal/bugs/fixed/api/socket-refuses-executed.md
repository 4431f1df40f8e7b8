# An overloaded socket answered `refused` for an executed transaction

**Found by** a tester who checked recorded requests against the promises. A burst filled the mempool, and a resent call
that had executed was then refused as `overloaded`.

**Cause.** A socket that was shed, above its rate or at a node that had not caught up refused each id without a lookup.

**Fix.** An id that may be final or expired gets its outcome, as after `watch`. Above the rate limit, where a lookup
would be free, its result is `unknown` with `rate_limited`.

**Cost.** One search in memory for each such refusal.

**Test.** `executed_transaction_is_not_refused_while_the_socket_admits_nothing`. The tester's script now gets `final`.
