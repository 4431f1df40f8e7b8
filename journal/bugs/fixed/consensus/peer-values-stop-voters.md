# One faulty producer could stop every voter in three ways

**Found by** a model that reviewed the design of 0.5.0. The simulation then showed all three.

| Message | Symptom | Fix |
|---|---|---|
| A signed chunk of 2 MiB, or a larger one in fragments | Passing it on, or repairing it, exceeded the mesh's limit, whose assertion stopped the node | A block message must leave 64 KiB for its route, or it is dropped on receipt. The mesh drops an oversized message instead of asserting |
| `SkipNotice` or `EarlyVote` for view `u64::MAX` during a poll | An addition overflowed on entering the first view, at each restart | Before the first view, only views up to 16 are recorded |
| `ClockReply` with a request time of 0 | A round trip of 57 years became billions of upcoming turns, and the allocation failed | A reply that is over 20 s late counts as none. The repair timer takes at most a slot of a leader's round trip |

**Cause.** The mesh authenticates a peer, and its values were then used without bounds.

**Not chosen.** Accepting only outstanding request times bounds nothing that the limit does not, since a peer can delay its reply. Clamping a round trip
to 3 s would make a producer behind a longer queue report its blocks as fresher than they are.

**Relatives.**

- A repeated datagram counted as a sign of life, so one captured packet kept a dead leader's view open. Only the highest nonce so far counts now.
- A stream whose body does not match its header could draw early votes and hold its view for 20 s. That view now ends after two slots. Ending it at once
  failed `valid_block_is_fetched_when_its_chunks_differ_or_are_withheld`. A faulty leader that withholds its block still costs the 20 s.
- The transmitter kept the shards of a message that had timed out, so a blocked socket let its queue grow. It now skips them.
- A peer could request a block of 64 MiB every 50 ms. It now gets 10 MB a second.
- The ledger discarded a fault of `get_final_height`, which cannot occur today. It now returns it.

**Cost.** One reference count for each message in datagrams, which was not measured.

**Tests.** In `byzantine_producers`, `chunks_that_exceed_a_message_stop_no_node` and the two `extreme_values_in_…` tests failed without the fixes, each with one of the symptoms. They generate every field of every
message kind from its Borsh layout, so they cover later fields too. `links::tests`, `turns::tests` and `block_sync::tests` have the relatives. Extreme reports to the leader's capacity model and
extreme datagram headers found nothing. The fuzz targets are `decode_mesh_message` and `receive_datagrams`, which found nothing in four minutes each.
