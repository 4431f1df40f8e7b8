# A seed that closed connections kept a healthy quorum halted after an outage

**Found by** a tester of [the check at a producer's start](../recovery/missed-producer-halts-resumed-chain.md). No release has the bug.

**Symptom.** After an outage of 12 s, no block came for 60 s, in 7 of 7 runs with short seed lists. In three of them the only
seed was down behind a proxy, and no key was wrong. Release 0.3.0 resumed in 6 s.

**Cause.** An early close counts as a refusal of the network key, and a refusal kept a producer out of the mesh until a seed or a
producer had accepted its key. After a common restart, no producer knows another's relay address.

**Fix.** That rule is undone. Requiring a refusal from every seed would not have helped a single proxied one.

**Cost.** A new network key alone did not keep a missed producer out, as in 0.3.0, until
[the mesh checked that key](mesh-ignores-network-key.md).

**Test.** `producers_resume_after_an_outage_although_their_only_seed_closes_connections`, which replaces the test of the rule.
