# A devnet as a copy of production

A studio could rehearse an upgrade only on its live chain: a snapshot exported in 0.08 s, but every other chain refused it.

| Option | Result |
|---|---|
| Write the accounts and rows into a genesis file | It loses roles, sponsorships, windows, scheduled calls, tickets and owed calls, and each node parses the JSON three times |
| A genesis that names a file of raw entries | It keeps all records, but needs a new genesis format. The copy restarts at height 0, so a `RevealTicket` of height 40 million never becomes ready, and `get_height() - row.height` overflows |
| Keep the chain id and change the producers | Transactions of the copy would be valid in production |
| A new genesis whose producers certify a snapshot at the next height (chosen) | No format or rule changes. Heights and seeds continue, and nodes install it through the verified path of any snapshot |

The options were compared on paper; only the last was built. Its cost is that a copy cannot be replayed from its genesis, so `verify`, `tx replay`
and `state rebuild` start from the devnet's `start.snapshot`. That file is also a test of the rewrite, because each node verifies it.

The start block ends epoch 0, as the last block of `devnet backfill` does, since no consensus journal covers its view. Its parent is a header
more than one transaction lifetime older, which is all the history that a snapshot must prove.

The rewrite drops the epochs, the missed turns, the draw keys and the key index, and replaces each account's keys. Every other record is copied
without being decoded. The new key index arrives out of order, so all entries pass through the external sort that a genesis uses.

Time is not shifted. Slots are wall-clock time, and contracts keep times in rows that nothing can identify, so the copy is production after an outage.

The first version left producers with their default of keeping every block, and they searched their peers for the blocks before the copy without end.
Nodes of a copy now have a retention budget.

## Measurements

One run each in the dev profile, on two cores of a loaded machine, with one producer. The larger snapshots are from `devnet backfill` of release 0.4.0.

| Entries | Accounts | File | Until the node is ready | Peak memory of the command | `TestChain::from_snapshot` |
|---|---|---|---|---|---|
| 45 | 8 | | 4.6 s | | 0.2 s |
| 2.3 million | 100,000 | 20 MB | 13 s | 208 MB | 1.5 s |
| 23 million | 1,000,000 | 200 MB | 75 s | 265 MB | 15 s |

The rejoin gate takes 4 s of each start.
