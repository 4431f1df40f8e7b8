# Deferred draws from a threshold seed

Protocol version 6 [keeps a failed ticket](ticket-retries.md), which supersedes what this entry says about the queue and about who pays.

## Problem

A producer knows its own block's seed, so no timing rule protects a valuable draw from it. `RevealTicket` answered with a second transaction
8 blocks later. That needs a keeper or a patient player, lets a ticket expire, and still lets the leader of the reveal block withhold it.

The requirement: one transaction commits a stake, the chain settles it about a block later, and no `f` producers can predict, withhold or redraw the result.

## Options

These were argued, not measured, unless they have numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The seed | Threshold BLS, with a share only after a synced finalize vote or finality | Commonware's threshold VRF has a share in every vote, so the seed exists before its view is decided |
| The signed value | The height and the block's VRF seed | The block's id is unknown while its state is written. The height alone lets votes for different blocks add up |
| Where a block records it | An entry, at any position | The header is sealed last and scheduled calls come first. Either costs a second block, since the shares arrive just after the next block has begun |
| The queue | Its own, written at the seal from the receipts' events | That of scheduled calls retries, bills the contract and lets a producer end a long run. Each would let a leader reorder outcomes that it knows. A counter in the state would make all commits one dependency chain |
| Who pays | The commit, for `max_fuel` | A bill at the settlement needs either a check, which cancels it, or an unbounded overdraft |
| Clocks in a settlement | They fail it | The real time is the leader's choice after it knows the outcome. The commit's time can be below one that a row holds, so a subtraction would lose a win only rarely, and no test would show it |
| A paused contract | Its tickets wait, so the order is by contract | Failing them lets a pause cancel wins, and one global order lets it stop every game |
| New producers | The epoch waits for the old keys' seeds, and newer tickets wait for the new keys | Accepting either set of keys is a redraw, which the simulation finds. Keeping one secret needs a dealer that remembers it, and retired shares stay valid |
| The keys | In the state, by the hash of the producers' keys | In `EpochConfig`, they would be in every epoch's last header and in each proof of the epochs, also when no producer changes |
| Invalid shares | Verify the combined signature, search only after a failure, then ignore the sender | Verifying each share takes 15 pairings a block instead of one |

A settlement's id is known at the commit, so every existing way to wait for a transaction waits for it. It needed a format of its own: with
format 3, a player could have signed a transaction with the same id first.

## Costs

`cargo run --release -p meterchain-chain --example ticket_cost -- THREADS` on a shared machine. A cell has the range of the medians of three to six runs.

| Producers | Keys | Deal | Sign a share | Combine and verify | Verify | Find `f` invalid shares |
|---|---|---|---|---|---|---|
| 4 | 488 B | 0.6–0.8 ms | 0.12–0.17 ms | 1.1–1.5 ms | 0.9–1.3 ms | 4–6 ms |
| 21 | 2,184 B | 2.8–4.1 ms | 0.12–0.18 ms | 2.0–3.0 ms | 0.9–1.3 ms | 23–33 ms |
| 128 | 12,424 B | 17–24 ms | 0.13–0.16 ms | 6.3–8.8 ms | 0.9–1.2 ms | 175–211 ms |

A block with tickets thus costs each producer one share, the next leader one combination, and each node one verification, none of them between a
seal and a vote. A block without tickets costs a few reads of absent keys. The search is slower than verifying 15 shares one by one would be, but a
faulty producer can cause it only once in each leader's process.

| Tickets in a block | Threads | Build the commits | Replay them | Build the settlements | Replay them |
|---|---|---|---|---|---|
| 0 | 1 | 0.19–0.21 ms | 0.13–0.14 ms | 0.19–0.21 ms | 0.12–0.14 ms |
| 1 | 1 | 0.22–0.25 ms | 0.15–0.17 ms | 0.24–0.27 ms | 1.0–1.5 ms |
| 1,000 | 1 | 8.9–9.1 ms | 7.6–8.0 ms | 7.4–7.7 ms | 7.0–9.4 ms |
| 10,000 | 1 | 73–115 ms | 77–99 ms | 64–84 ms | 63–68 ms |
| 10,000 | 4 | 31–53 ms | 27–29 ms | 47–54 ms | 23–25 ms |

A settlement has 200 bytes. A leader gains little from threads there, because it runs one page of 128 at a time.

## Delay

On a devnet of 4 producers, 40 of 40 calls of the template's `guess` were settled in the block after their commit. The whole `contract call` took
0.61 to 1.54 s, with a median of 0.86 s, in a debug build on an overloaded machine. A simulation test requires the next block for 90% of the tickets
with 7 producers, both in one region and in three. No real network between regions was measured, nor the latency of ordinary calls before and after.

## The adversary, and what it misses

The simulated adversary decrypts `f` shares, takes every share that is sent, and combines them with the real library. Each seed that it
computes must become final. Mistakes were planted one at a time:

| Mistake | Found by |
|---|---|
| A share with the notarize vote | 4 of the 7 scenarios |
| A share after certification, before the finalize vote is signed and synced | The scenario whose views are notarized and nullified |
| A new epoch while a seed of the old keys is missing | The scenario with changes of producers: "the tickets of block 5 were drawn again" |
| No shares after finality | 4 scenarios, as tickets that stay pending |
| A settlement that a producer may end | The test of rule R14's forgeries |
| An ancestor's share with a child's vote | **No scenario** |
| A share with a vote for an epoch's last block | **No scenario** |

I expected late Byzantine votes to expose the last two, and 32 runs of each with 7 or 10 producers and delays of 2 to 150 ms did not. They need single
honest finalize votes in several views that are all nullified, and the first producer that sees a notarization passes it on at once. A unit
test of the release rule stands in for them.

## What went wrong

- The first version let a leader start any settlement at any time. A contract could then have made every block late, although the same code after an
  immediate draw is rationed. Settlements now share those debts.
- The prepayment's rate is four times the slowest one, so it did not by itself keep a ticket within a block's fuel.
- The SDK's new error was first named `NoTicket`. The old guide's example has an error of that name, so such contracts no longer built.

## Limits

- Version 4 cannot store the keys, and its nodes must agree on every action. An upgrade therefore takes a second transaction.
- The dealer is trusted. Encrypted shares cannot be checked by others, so wrong ones show only in their producers' logs.
- The outcome is public before its settlement runs. A contract that lets a player change the prize in between is not protected.
