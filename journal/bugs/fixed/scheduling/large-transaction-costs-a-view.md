# On thin links, each attempt to include a large transaction can delay everyone by a few seconds

Status: fixed as far as a link allows. All but the last paragraph describes release 0.4.0.

It remains of [the stall that a stress tester found](large-transactions-stall-thin-links.md). With calls of 500,000 bytes pending, light calls had a p99 of 2.6 s
with 7 producers at 20 Mbit/s, and 3.5 s with 21 at 50 Mbit/s. Most of the large calls did not become final.

**Cause.** The leader sends each byte twice, and several holders can forward to it at once. Light traffic does not reveal the bandwidth, so only an attempt shows that it is too low.

**Attempt.** [Sending in fragments](relay-repeats-large-transaction.md) removed the missed slots at 50 Mbit/s, and about half of them at 10 and 20 Mbit/s.

**Why it is open.** At 20 Mbit/s, forwarding 500,000 bytes and sending them twice takes 600 ms, which exceeds a slot. One route would halve the sending, but would depend
on every producer. Never trying would keep large calls off all links.

**Fix.** A late block [keeps its view](../../../decisions/consensus/view-deadline.md), the leader sends 1.2 to 1.5 times the transaction instead of twice, and
[no second one follows](../../../decisions/node/block-size-controller.md) while the links have a queue. The back-off is deleted. The block is still late by the transfer's time, about 0.5 s at 10 Mbit/s.
`large_calls_cost_no_slot_at_10_mbit` and `large_calls_cost_no_slot_at_20_mbit` are the tests. The former already passed once the simulation
[kept a downlink free](../draws/datagram-burst-silences-leader.md) until a packet arrives. The tester's devnet runs were not repeated.
