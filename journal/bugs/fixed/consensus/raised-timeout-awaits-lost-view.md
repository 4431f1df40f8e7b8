# Producers waited up to 12 s in a view that could no longer become final

**Found by** a tester of recent fixes. No release has the bug.

**Symptom.** One of four producers was down, one ran release 0.3.0, and syncs took 600 ms for a minute. The first block after that took
0.8 to 11.9 s, against at most 0.6 s with release 0.3.0 alone.

**Cause.** The old producer voted to nullify each view after 1.5 s. The others raised their [view timeout](../node/slow-syncs-halt-chain.md)
and waited it out, because at most `f` views end early between two final blocks.

**Fix.** The configured timeouts apply once more than `f` producers are unreachable or have voted to nullify. Such a view still counts
as timed out. Otherwise only the first producer to time out would raise its timeout while `f` are down.

**Cost.** Such a view ends after the configured timeout even if an unreachable producer would have returned within the
raised one. That case was not measured.

**Tests.** `raised_view_timeout_ends_once_the_view_cannot_become_final`.
`chain_slows_down_with_slow_syncs_while_f_producers_are_down` checks that the timeout still grows.
