# A node that installed a snapshot of 0.5.0 got none of its digests' calls

**Found by** a model that tested [the calls in snapshots](digest-calls-missing-from-snapshots.md) beside release 0.5.0, in two of two runs.

**Symptom.** The node became ready with none of 78 calls, although its peer had their blocks. An upgrade that replaces every machine then lost those prizes.

**Cause.** Release 0.5.0 does not know the request for calls, and the node took that for a peer without them.

**Fix.** From such a peer, the node requests the block at each digest's height, and verifies its calls against the digest.

**Cost.** One whole block for each such height.

**Test.** `peer_of_an_older_release_supplies_the_calls_in_their_block`. It was seen failing without the fix.
