# A peer could fill 4 GiB with real blocks

**Found by** a model that reviewed the relay network.

**Symptom.** While no honest peer served a node, a holder of the network key could remove the certificates from real blocks, and the node read them into one buffer of up to 4 GiB.

**Cause.** Each such block is linked and signed, so the run looked like an [honest long one](stored-long-run-blocks-catch-up.md).

**Fix.** An honest leader adds no transaction to 64 MiB of blocks that are not final. Beyond twice that, and six blocks, the node stops reading once more than `f` leaders have added one.

**Not chosen.** Requesting the headers first proves that the blocks are final, but the peer still chooses the certificate at which they end, and the node applies a range whole.

**What remains.** Blocks of protocol versions before 4 had no such limit, and empty blocks pass too. 4 GiB of those are months of an idle chain. The [buffers of ordinary responses](../../open/large-unverified-responses.md) are unchanged.

**Cost.** A node refuses an honest peer that lacks two consecutive certificates of such a stall, and needs another peer or a snapshot.

**Test.** `catch_up::run_that_honest_leaders_cannot_have_made_is_not_read_to_its_end`, which failed with the check disabled.
