# A stale node refused a valid simulation as `malformed`, by an outdated ABI

**Found by** a tester of access rules, on a follower that was cut off during a contract upgrade.

**Cause.** A stale node passed every `malformed` on, also one that depends on its state.

**Fix.** The checks that need no state run first. On a stale node, a later `malformed` becomes `not_ready`.

**Cost.** Wrong arguments get their exact error only from a fresh node.

**Test.** `lagging_node_admits_and_makes_no_refusal_from_its_state`.
