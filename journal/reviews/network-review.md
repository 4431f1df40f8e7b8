# An independent attempt to break the leader and the long links

The capacity estimate, the scheduler and the datagram links each passed their authors' tests. This review combined their features
with faults, sizes and defaults, on devnets and in the simulation. The devnets shared a busy machine, and each figure is from one run,
so only losses, missed slots and differences of several times count as results.

## Faults

| Fault | How it showed | Cause | Fix and its effect alone |
|---|---|---|---|
| Halt on thin links | 7 producers, 30 ms delay, 20 Mbit/s, 1,500 a second: 57 missed slots and 16,898 of 22,500 lost. 0.2.0 missed one slot and lost none | A leader without two near producers sent each peer a chunk that asked it to relay to all: n² copies | Last hops get a plain chunk, and large chunks take two distant relays. No missed slot, p99 854 ms |
| Long draws starve | `long-battles` at 1,000 a second lost 32 of about 150 battles at 40 ms of delay, 100 at 80 ms and 21 with syncs of 100 ms. At 100 ms the longest never ran. 0.2.0 lost none at those delays | A large reservation fitted only 400 ms before the seal, and such turns start later | Trusted actions start until 170 ms before it. None lost at 100 ms, p99 1.5 s |
| One route instead of two | `frozen_producer_on_one_route_delays_no_chunk` failed on 2 of 6 seeds | One relay's copy reached the other relay before the leader's, which then counted as a duplicate and was not passed on | The leader's copy is relayed once even then. 6 of 6 seeds pass |
| A stall capped later blocks | After pauses of 0.4 s under light load, a burst on loopback was bound by `link` | The few bytes of a light stream were taken for the link's rate | Limits lift within a turn (`capacity-estimate.md`) |
| Repairs fed a congestion | 9 scattered producers at 20 Mbit/s, simulated: 20 to 34 repairs, p99 817 to 1,057 ms over six seeds | A chunk was requested before a route with two long hops could deliver it | A wait of one round trip: 1 to 4 repairs, 759 to 806 ms. Relaying from 8 instead of 16 KiB gained nothing |
| Costly decoding | A message of 1,281 bytes that needs its recovery shard took 260 µs | The codec's fixed cost | Parity for messages below 9 KB: 1 µs |
| Byzantine tests tested little | A test of fetched blocks failed on 5 of 6 seeds | The simulated Byzantine leader sent no beacons, so voters left its view before its block came | It sends them |

### Trust, for long draws

The allowance of a draw is a worst case, over ten times what a battle takes. The options were:

- **A lower threshold for all.** A cheater could then make every block late by up to 400 ms.
- **A window from the start of the turn.** Forwarded calls reach a distant leader after such a window, and 70 ms hold few battles.
- **Not being suspect.** Two honest long battles make a sender suspect.
- **A record of cheap calls.** A cheater can buy one for each of any number of actions.
- **One switch that any slow run turns off.** One slow run a minute would deny long draws to everybody.

The choice is a bar that each slow run raises to four times the use of its action, and that decays with the accounts. A group of ten
makes one block of 80 late, and a busy game stays above the bar.

## What held

No loss and no divergence showed in: a rolling upgrade from 0.2.0 through every proportion of 7 producers, near and 50 ms apart; four changes
of the producers and their order with datagrams in use; 1 and 2 producers with a restart and 5% loss; a pause and a restart of all; 21 producers
with a jump in delay, six restarts and a partition; a quorum at 0.1 core that recovers; delays of 300 and 600 ms; eight deployments of 490 KB at once
over 80 ms with 1% loss; a key file that was half written, empty, missing, rotated and replaced under load; a UDP port that was taken; 30% loss at two producers; and 900 generated simulations.

Reading found no nonce reuse across restarts, no unbounded queue in the links, and no vote that leaves before the journal's commit.

A wrong guess: with overloaded links `bench` reported almost nothing as final for 15 s, which looked like a halt. Blocks were flowing. A request
returns when all of its transactions are final, and the fair order leaves the busiest senders for last.

## Tests that had changed

Running the fixed simulations under eight other seeds showed which depended on theirs. Two that count rare paths had been relaxed, and
again need 3 declined turns and 2 discarded drafts for each run, now on average over longer or more delayed runs. The burst beside a jump in the delay
takes 796 to 848 ms over six seeds, so its limit is 900 ms again. Slow disks in every quorum take 708 to 812 ms over ten seeds, against 850.

Two scheduler tests could not be restored as they were, because the scheduler behaves differently:

- Rejected heavy calls of 90 new senders take the heavy lane's 200 ms until each is throttled, after five blocks. The old test allowed 40 ms at once.
- In a budget of 1,000 a second, calls of 2.8 million fuel can use up what the last milliseconds release, and a burst of light calls then waits a block.

## Left

- At 20 Mbit/s and 1,500 a second, three runs beside 0.2.0 missed no slot (0.2.0: 1, 10 and 13), and one on a busier machine missed 7. After a pause of 2 s
  neither version recovers while the load lasts: 15 to 22 missed slots against 17 to 20. A relay passes a whole chunk on, and a backlog makes chunks of 256 KiB.
- Links that cannot carry the load lose more than they must. At 10 Mbit/s and 2,500 a second, 41 slots of 71 were missed (0.2.0: 43 of 72). At 50 Mbit/s and 12,000 a second,
  blocks carry about 3,500 a second. Forwarding, which shares the links, is not paced by them.
- A faulty producer can still occupy one core of a peer with about 300 Mbit/s of messages that need decoding.
- With two clocks wrong by an hour and two producers absent of seven, which is beyond the fault bound, no quorum corrects a clock: 12 slots were missed, and none on 0.2.0.
