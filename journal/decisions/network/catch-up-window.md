# Catch-up follows the cores, and the ledger thread limits it

## The problem

Catch-up was built for blocks of 500 KB on 2 cores. At 40,000 transactions a second a block has 5 MB. Reading the code showed these limits; they were removed
together, and their gains were not measured one by one.

| Limit | Effect with such blocks | Now |
|---|---|---|
| The first four requests were 32 blocks apart, and 8 MiB of buffered responses stopped all but the next | A response ends after one large block, so three blocks that were needed last filled the buffer, and the fetch was serial | One request until the size is known, then a window of heights, with 4 MiB for each request |
| Four requests, one for each peer, in turn | One peer's reading, the transfer and the verification did not overlap, and a distant peer got as many ranges as a near one | Two for each core, from 4 to 16. A peer that has supplied a verified range gets several connections, and the nearest idle peer is asked first |
| A peer served one response at a time, at 80 MiB/s, and decoded its last block to find the certificate | At most about 320,000 transactions a second, before any work | A quarter of its cores, 40 MiB/s for each core, and no decoding of logged blocks |
| The relay kept 8 MiB of recent blocks | One block. On 33 machines, 4-core followers that lagged by their processor fetched and verified again what they had received | It keeps up to 16 unapplied blocks, and a request for blocks waits while those are queued. Not yet measured under load |

## Results

All runs were on a shared machine, where the same run varied by a quarter.

| `scripts/measure-catch-up --workload arcade`, one run, with the process's start | Transactions a second | CPU for each | Target |
|---|---|---|---|
| 2 cores | 52,000 | 26 µs | 60,000 |
| 8 cores | 164,000 | 38 µs | 220,000 |
| 16 cores | 189,000 | 40 µs | 320,000 |

With a producer that had been running for some seconds, 1.6 million transactions took 6.7 and 8.3 s on 8 cores.

`scripts/measure-rejoin away --cores 3 --rate 15000`, with one producer in each of four regions: after 60 s away, the producer was current in 12.5 s. The load's p99 over
the whole run was 784 ms, and nothing was refused or lost. Neither 8 cores at 40,000 a second nor several returning nodes were run.

## The next limit

On 8 cores the ledger thread runs for three quarters or more of the time, at 3.1 to 4.9 µs for each transaction, so no core count gives more than 200,000 to 320,000 a second.
Its profile is flat: SHA-256 has 7%, copying 6%, and no other function over 3%. The next block cannot start before the root, because its bills depend on the tree.
On 2 cores the process used only 1.3, and the cause was not found.

A wrong guess was that a block's signatures, which occupy the whole pool at once, delay the executor's jobs. Verifying them on threads of their own changed nothing
beyond the noise, in two rounds of 1.6 million transactions:

| Signatures on | Seconds |
|---|---|
| The pool (kept) | 8.3, 6.7 |
| 8 other threads | 7.1, 8.1 |
| The same at a lower priority | 6.8, 8.2 |
| 4 other threads | 6.4, 8.1 |

The leader's limit of 64 MiB of blocks that are not final stays. One certificate's blocks must [fit one response](../../bugs/open/large-unverified-responses.md).
