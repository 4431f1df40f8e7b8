# On thin links, each attempt to include a large transaction can delay everyone by a few seconds

Status: open.

It remains of [the stall that a stress tester found](../fixed/scheduling/large-transactions-stall-thin-links.md). With calls of 500,000 bytes pending, light calls had a p99 of 2.6 s
with 7 producers at 20 Mbit/s, and 3.5 s with 21 at 50 Mbit/s. Most of the large calls did not become final.

**Cause.** The leader sends each byte twice, and several holders can forward to it at once. Light traffic does not reveal the bandwidth, so only an attempt shows that it is too low.

**Attempt.** [Sending in fragments](../fixed/scheduling/relay-repeats-large-transaction.md) removed the missed slots at 50 Mbit/s, and about half of them at 10 and 20 Mbit/s.

**Why it is open.** At 20 Mbit/s, forwarding 500,000 bytes and sending them twice takes 600 ms, which exceeds a slot. One route would halve the sending, but would depend
on every producer. Never trying would keep large calls off all links.

**Test.** `large_calls_cost_no_slot_at_10_mbit`, which passes since the simulation keeps a downlink free until a packet arrives. `large_calls_cost_no_slot_at_20_mbit` missed 3 slots only while the simulation delivered each message at once. The first test of 20 Mbit/s
modelled one relay that sends five copies. Fragments ended that, so `0da7c75` replaced it with a simulation, but only at 10 Mbit/s.
