# A deployment that the links could not carry stalled the chain repeatedly until it expired

A tester of the network found it before any release had it. With 7 producers at 10 Mbit/s and a module of 500 KB, the chain stalled for up to 9.8 s and missed 47 to 74 slots.

**Cause.** The [exemption of deployments](deployment-expires-on-thin-links.md) had no bound, so each leader sent the module while the previous copies were still queued.

**Fix.** After every second lost view, such deployments wait for 16 blocks. That does not double, and they are forwarded again afterwards. The case then missed 23 slots, with a
stall of 4.3 s. [Fragments](relay-repeats-large-transaction.md) alone gave 36 and 5.8 s. Modules of 250 and 400 KB still took 6 to 16 s at 20 Mbit/s.

**Cost.** A deployment that meets two lost views waits for 8 s. [Its attempts still cost slots](large-transaction-costs-a-view.md).

**Tests.** `deployments_wait_for_16_blocks_after_every_second_loss`, and the two of the exemption.
