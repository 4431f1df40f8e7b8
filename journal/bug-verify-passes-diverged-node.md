# `verify` passed a node that had stopped on a divergence

**Found by** a tester of the operator's tools, by reading.

**Symptom.** The node was `behind` or `match`, and the command exited with 0.

**Cause.** Such a node stores only the blocks before the disagreement, and nothing in its status told it from a slow
one.

**Fix.** The status has `has_diverged`, and `verify` reports that node as `diverged`.

**Cost.** One more field. A node of 0.3.0 lacks it, and stays `behind`.

**Test.** `one_microsecond_is_found_and_the_divergence_reproduces_offline`.
