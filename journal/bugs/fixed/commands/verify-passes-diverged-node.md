# `verify` passed a node that had stopped on a divergence

**Found by** a tester of the operator's tools, by reading.

**Symptom.** The node was `behind` or `match`, and the command exited with 0.

**Cause.** Such a node stores only the blocks before the disagreement, and nothing in its status told it from a slow
one.

**Fix.** The status has `has_diverged`, and `verify` reports that node as `diverged`.
A tester of the fix got a wrong `divergent_height` for a node with a conflict, whose public address refuses its blocks.
The height is given only after a complete comparison. Commands also select such a node last, although it can have
the highest block during a halt (`diverged_node_is_not_selected_during_a_halt`).

**Cost.** One more field. A node of 0.3.0 lacks it, and stays `behind`.

**Test.** `conflicting_certificates_stop_a_node_with_evidence_and_across_a_restart` and
`one_microsecond_is_found_and_the_divergence_reproduces_offline`.
