# Selecting for several executing threads

## Problem

A prototype of the dependency graph executed mixed batches at about 4 µs per transaction, but the leader gained only a third. Two causes
lay outside the executor:

- The fair queue serves the sender that has used the least, so the busiest senders come last and together. One of them sends 7% of `arcade`, and
  its calls depend on each other, so those batches took 15 to 19 µs per transaction. Under overload the same senders got nothing, and had the worst p99 of every run.
- Selection, accounting and the seal took 2.6 µs on the thread that commits, while the workers idled.

The shares of a block also counted CPU time. At 250,000 a second, five ordinary senders would have used 170 of the restricted 200 ms (computed).

## Design

| Part | Rule | Why not otherwise |
|---|---|---|
| Backlogs | After every 32 transactions in the fair order, senders with a backlog get up to half as much time: overdue ones by age, then the longest | Arrival order whenever everything seems to fit needs an estimate to protect light senders. Half of a batch would hurt light senders whose load exceeds half of the capacity |
| One sender's part | What one thread runs meanwhile | More makes its chain the batch's critical path |
| Its cost | The mean of its own last 16 runs | With the action's estimate, a sender of 1.9 ms calls would get a third of the entries and nearly all of the time |
| Order | Fixed while selecting | The former sort of a finished batch lost the priority order, so it had to be off whenever a budget could cut the batch |
| Shares | A run counts with its cost divided by its batch's measured parallelism | Multiplying by the thread count would let a group on one hot row take the whole slot |
| Lookahead | A worker books the previous batch, queues arrivals and selects the next. After a cut, an overrun or a disk read, that batch returns to its queue | A dedicated thread would need its own simulation. If no worker starts, the committing thread selects as before |
| Entries | A receipt keeps its encoding, so an entry is two shared pointers | Keeping each block's encoded chunks would have changed every reader of a block, to save one copy |

The alternatives in the last column were rejected on paper. With one executing thread, only overdue calls leave the fair order.
The scheduler grew from 939 to about 1,400 lines without tests, and by 9 constants. `sender_spacing.rs` (56 lines) went.

## Each change by itself

A quiet 32-core guest, loopback, 2 producers with 14 cores each, 200,000 accounts, `arcade` in batches at 170,000 a second for 5 s, which is above the
capacity. One binary with temporary switches; the variants ran in turn, three times. The runs are too short to stand for a sustained rate.

| Variant | Final, thousands a second | Not executed, % | Committing thread's ms per turn: collect; select; book |
|---|---|---|---|
| As built | 152, 151, 152 | 0.7, 1.5, 0.3 | 30; 4 to 8; 3 to 4 |
| Without the backlogs' part | 144, 135, 143 | 5.8, 8.9, 7.9 | 30 to 41; 6 to 13; 4 to 6 |
| Without lookahead | 128, 144, 138 | 15.0, 4.6, 8.4 | 64 to 81; 18 to 23; 16 to 20 |
| Hashing up to four times less often early in the slot | 127, 150, 163 | 3.1, 0.9, 1.8 | |
| That, and batches of 16 instead of 8 ms | 155, 145, 167 | 1.1, 4.6, 0 | |

The last two rows are within the noise and were not adopted. Doubling the batches took execution from 4.7–4.8 to 4.6–4.7 µs per transaction, and would
double the time for which the ledger answers no message. The encoded receipts and the shares in real time were not measured by themselves.

A turn now has about 70,000 entries. Besides execution, its thread spends 0.45 µs per entry on collecting, 0.15 on selecting and booking, 0.15 on chunks, 0.05
waiting for the state root and 0.13 on the seal.

## What limits a node now

| Cores | Measured | Limit |
|---|---|---|
| 14 | About 150,000 a second; 4.7 µs of real time and 60 µs of CPU per transaction | Execution's real time in about 330 ms of a turn, and the voters' replay. 250,000 a second need 2.7 µs, and at most 56 µs of CPU |
| 7 | 100,000 a second for 8 s: p99 610, 617 and 6,277 ms; 52 to 56 µs of CPU, before the packer ran from the first block | 130,000 a second would fill all seven cores |
| 2 | Offered 34,000 for 8 s, 7 producers: 32,800, 31,600 and 32,800 final, with 3 to 5% not executed; 51 to 53 µs | 45,000 a second allow 44 µs. The executing thread alone takes 20, and signatures 11 on that machine |

With a million accounts, ea3be2fc ran six times on 4 producers with 7 cores, at 90,000 a second for 15 s. Four runs executed everything, with a p99 of 602, 609, 614
and 1,015 ms and 60 to 63 µs. **Two fell to 68,600 and 72,900 a second**, with 73 µs and a fifth not executed. The host withheld cores in one of those,
and the cause of the other is unknown. So 90,000 is not yet a capacity. No run of 150 s was made, and none with a million accounts on 2 or 14 cores was completed.

On two cores de503a64 finalized 28,600, 30,300 and 34,000 a second in alternating runs, with 47 to 51 µs, and lost nothing. Its packer had not
started yet, which is 4 µs. **Two cores have thus not become measurably faster.**

## Wrong guesses

| Guess | Result |
|---|---|
| Link-time optimization gains much, since the profile is flat | `lto = "fat"` with one codegen unit: 50.5, 52.6 and 50.9 µs against 55.7, 53.0 and 52.2 on seven cores, and nothing clear on two or 14. The build took 775 instead of 187 s. Not adopted |
| Zeroing new pages, 6% of a two-core profile, is a steady cost | It is the heap's growth in the first 20 s. After 30 s, 1.8% remain, for the page cache |
| Compilers at idle priority leave a measurement undisturbed | The ledger thread waited for a core as long as it ran. `/proc/PID/task/*/schedstat` shows that, and such runs were discarded |
| The limit on pending bytes caps the rate | It applies only once more than two blocks await their certificates |

The block budget did cap it, at 150,000 a second, and is now 400,000 for a new chain. The price is that a faulty leader can make each node hold
51 instead of 21 MB per block.

## Not built

- A lagging follower could skip the signatures of certified blocks. They were about 7% of such a follower's profile, and every node would no longer check every rule.
- A late leader's timing is unchanged here. `block-size-controller.md` covers what limits its block.
