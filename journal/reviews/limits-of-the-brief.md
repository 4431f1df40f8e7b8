# Where the manual qualifies the brief

A review listed the places where the manual promises less than the brief. Those that the code could change have a
bug file and a known issue. These remain:

- **Final blocks are never lost.** No program can keep a block once every copy is destroyed, or pruned on the
  operator's instruction. The avoidable case is [volume snapshots](../bugs/limits/volume-snapshots-replace-blocks.md).
- **Refused the same way at every node.** The verdict in a block is the same everywhere. Before that, nodes at
  different heights or with different pending bills know different things, and agreeing on each refusal would put
  it through consensus. The brief allows refusals during partitions.
- **A block every half second.** A slot without a quorum has no block, because the alternative is a fork.
- **4,000 a second.** The one-hour and 1,000-machine figures date from earlier releases, and are labelled so.

Two risks have shown no failure: the batch verifier's curve arithmetic has had no outside audit, and any difference
between the interpreter and compiled code would be a fork. Differential tests cover both. The audit does not check
exports, S3 or the replacement of producer keys; separate tests do.
