# Minting 100,000 rows a second on two cores

## Problem

At 2,000 packs of 50 items a second, a large state had a p99 of 11 to 17 s. We expected the tree or the page log to be the limit. On a small state, release 0.2.0 already
served that rate with half a core, and with a million accounts and 100 million items it needed 0.85. No single function was the limit: the node runs out of processor on
small machines, first on the follower that also serves the players.

## Changes

`state_cost ordered pack 1000000 30000000 1000 128 1` on a busy machine, where CPU figures vary by about 10%. Bytes are exact.

| Change | CPU µs per row | Bytes written per row | Live bytes per entry |
|---|---|---|---|
| None | 3.17 | 126 | 12.3 |
| A thread reuses its last path for an adjacent key | 2.92, 2.84 | 126 | 12.3 |
| Also leaf pages of 4 KiB (chosen) | 2.71 | 100 | 12.8 |
| Instead 4 KiB, and 16 children in an index page | 2.78, 2.52 | 97 | 13.0 |
| Instead 2 KiB, with 32 and 16 children | 2.95; 2.57 | 89; 85 | 14.2; 14.5 |

Smaller pages than the chosen ones need a quarter to two fifths more page reads, which a capped disk lacks.

A block's key table was sized by the previous block's transactions, so a block of packs had 13 keys for each slot of the table. Sizing it by the previous block's keys took
its search from 6.3% of a node's profile to 2.9%.

## On separate machines

Three chains ran at once, each with 4 producers and a follower on 2 cores, disks capped at 3,000 operations and 125 MiB a second, a million accounts and 150 million items.
The load was `packs.toml` at 2,000 a second through the follower. The new build also has that day's changes to the leader and the API, so this does not isolate the ones above.

| | 0.2.0 | New, two chains |
|---|---|---|
| First 60 s, after minutes without load: p99 ms | 5,712 | 4,129; 4,869 |
| The worst 3 s of that run's last 40 s | 5,806 | 861; 715 |
| The next 45 s: p50 / p99 ms | 473 / 2,174 | 351 / 750; 345 / 650 |
| The follower's cores; its peak memory in MiB | 1.34; 926 | 1.00, 0.94; 785, 812 |
| `state/` after 10.5 million new rows, with past heights, in bytes per entry | 16 to 17 | 16 |

## Not solved

The first 12 to 18 s take up to 7 s. The follower read 9 MB a second from its disk in that run, so we attribute them to a cold page cache; nothing isolated that.
Each new row leaves about 130 bytes of replaced pages, which past heights retain for ten minutes. A small state that was just minted is therefore mostly such pages.
