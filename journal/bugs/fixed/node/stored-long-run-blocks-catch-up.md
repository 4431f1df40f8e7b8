# No node could catch up across a stored run of more than 256 MiB

**Found by** a tester of the core.

**Symptom.** [Leaders avoid such runs](long-run-blocks-catch-up.md), but one that 0.3.0 had finalized stayed
impassable.

**Cause.** A response had a fixed limit of size, and above 16 MiB one of 60 s.

**Fix.** After two rounds over all known peers in which the next block's response was too large or too slow, the
node reads it in steps of 1 MiB, and checks each block's signature, link and body on the way. The format's limit is
4 GiB.

**Cost.** The run must fit in memory. A faulty peer can use that path against a node that no honest peer serves,
with real blocks from which it has removed the certificates.

**Test.** `catch_up::catch_up_crosses_a_run_that_exceeds_the_frame_limit` and
`access::response_above_the_frame_limit_is_read_only_while_it_has_signed_blocks`.
