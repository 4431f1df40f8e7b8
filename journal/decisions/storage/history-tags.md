# Finding transactions by sponsor and by topic

> Its rule for a topic that equals the sender is **superseded** by [readers-of-large-blocks](readers-of-large-blocks.md).

## The problem

A sponsor's history lacked what it paid, and a player could find an incoming payment only by reading every event. Topics depend on the ABI that was deployed at
the block, which the block store does not know. Packs of release 0.2.0 have no such index and must still give right answers, and a pack may take 120 bytes a transaction.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A third table in the log's index | It decodes every event on the path that stores a block, and a restart would need the state before it has opened the log |
| A file beside each pack | A second object to upload, verify, prune and bind to its branch |
| A new pack version | 0.2.0 could not read a shared archive during an upgrade |
| **Two records after the pack's last one** | 0.2.0 ignores them, and a node can append them to an old pack in place. The empty second record follows a sync, so a torn index counts as absent |

The packer takes the ABIs from the API's latest state. Blocks that have no pack yet are indexed in memory by the first search that meets them, so a producer that nobody asks pays nothing.

A topic that equals the sender gets no posting, because the index of senders finds it. A search reads both lists, so its cost grows with the player's own traffic.

A pack without the index is read whole. Any account might have been a sponsor, which would have made every player's history that slow. The usage that a sponsor
has paid stays in the state, however, so one prefix scan excludes all other accounts. Old packs that only the archive has stay without an index: every writer would have to upload the whole archive again.

## Measurements

One producer, 60,000 accounts, 4,000 `arcade` transactions a second, three packs with 759,000 transactions. Release builds, one run each, on a busy machine.

| | 0.2.0 | With the index |
|---|---|---|
| Bytes per transaction | 108.9 | 108.8 |
| The packer's thread CPU per transaction | 5.3 µs | 4.5 µs |

Both differences are noise. This workload has few events, and they name their sender. Each topic that names someone else, and each sponsor, adds 8 bytes, so
a chain on which every transaction has both would take about 125 bytes, by calculation.

A search for an unknown topic through those packs and the log took 1 ms. The first search, which indexed the log, took 65 ms.

## Empty pages

A filter used to give empty pages in two ways. A full page ended at the account's next transaction, and now ends at the next match. A request also stopped after 4,096
entries; it now continues for up to two seconds, in steps between which other clients get the read threads.
