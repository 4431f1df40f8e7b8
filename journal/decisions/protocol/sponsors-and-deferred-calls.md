# Sponsors, calls after a draw and ABI fingerprints

> Sponsors, calls after a draw and ABI fingerprints. Its calls after a draw are **superseded**, from protocol version 3 on, by [isolated-draws](isolated-draws.md).

## Sponsors

A game wants to pay for its players. A co-signature needs a service with the game's key online and a second signature check for every
action, so the offer is a record instead: one contract, and a window for each player.

Every sponsored transaction reads and writes the sponsor's window. With a recorded read, each commit would void every speculative result,
because a worker only runs transactions that are ahead of the committing thread. Splitting the window into shards would keep them apart,
but then R9 has no single answer. Instead a worker reads the window without recording it. At the transaction's turn the committing thread
repeats the comparison, keeps the result if the verdict is the same, and only then charges. The same deferral already served a contract's
storage counter. `builder_takes_results_from_workers_when_one_sponsor_pays_for_all` shows that results survive; the throughput of sponsored
traffic was not measured.

A missing offer is an allowance of 0 in a block, not an invalid transaction. That needs no new rule, and a pending transaction gets a
final answer when its sponsor stops.

## Calls after a draw

Version 1 fails the transaction, which cancelled 15 of 15 losses of a contract that collected a token only on a loss.

| Option | Why not |
|---|---|
| Allow the call | The callee aborts after a loss, or the player makes it |
| A list of trusted callees | A trusted token still aborts on an empty balance |
| Run it at once, and catch its failure | It can burn the fuel that the caller still needs, and deployed contracts have no code for a failed call |
| **Queue it until the action has returned** (chosen) | It cannot return a value |

Containing an abort was not enough. Each of these still let a callee fail the whole transaction, and each has a case in `deferred_calls.rs`:

- Running past `max_cpu_us`. A queued call now fails at the reservation, and the host never sees a higher count.
- Reporting an overflow. It is contained like any failure. The callee writes nothing, but the transaction is not rejected, which narrows
  the promise about overflow in favour of the one about draws.
- Exceeding its own storage quota, which was checked at settlement.
- Exceeding its quota before the draw, and freeing it only after a win. Quotas are therefore checked before each call too.

The chain cannot make a player pay who has no tokens. The loss stands and the receipt lists the failed call, but a game that wants the
money takes it before the draw.

## ABI fingerprints

| Option | Why not |
|---|---|
| The code hash | Every upgrade refuses every open page |
| Fingerprints that the deployer declares | Absent for contracts that are already deployed, and for released tools |
| **The chain computes them from the module's ABI** (chosen) | The ABI parser becomes part of the protocol |

An exact comparison would refuse an appended enum variant, which is the usual compatible upgrade. On a mismatch the chain therefore looks
for the fingerprint among the latest 8 deployments and checks compatibility, so clients need only the plain hash.
