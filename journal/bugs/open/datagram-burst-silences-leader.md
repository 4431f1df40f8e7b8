# On a link of 1 Mbit/s, a burst of datagrams cancels a loss

Status: open. The link is far below the minimum hardware.

**Symptom.** In the simulation, four producers at 1 Mbit/s cancelled 3 losses and no win in 16 flips whose loss emits 240 KB.
With UDP blocked they cancelled none.

**Cause.** The link's own queue raises the round trips above 20 ms, so the peers count as distant and get datagrams, which have no
congestion control. A chunk for one peer then fills the uplink's only queue for seconds, and the other peers get no byte.

**Attempts.** The recipients of one message get its shards in turn, and each status also takes TCP. Neither helps a peer that
waits behind another peer's message. Batches of 8 shards instead of 32 changed nothing. A window that follows the measured delivery
would fix it, and belongs in the controller of the block size.

**Test.** `known_issue_large_receipt_in_datagrams_cancels_no_draw` is expected to fail.
