# A state tree in key order

This replaces the designs of `state-tree.md` and `large-state.md`. `page-log.md` covers the files.

## Problem

At 31 million rows a 40-byte row cost 65 µs and 3.2 KB of writes, and both grew with the state. The tree was
ordered by key hash, so each of a pack's 50 rows read, verified and rewrote its own cold page. Scans needed a second
index, whose tombstones made one scan after a million removals miss three slots.

## The commitment

| Option | Outcome |
|---|---|
| Keep the hashed tree, on better storage | Built: it is version 1's side tree. Measured below |
| Crit-bit tree over the keys | Built and chosen |
| Prolly tree, Merkle search tree or treap | Not built. Their shape comes from hashes of the keys, which a sender can grind: a few tries per key avoid every boundary, and about n tries per key make a treap a list. A size cap restores the bound but makes one insertion move all later boundaries |
| Hashed stem and raw suffix, as in EIP-7864 | Not built. The state does not know where a contract's key splits, and scans across stems would keep the index |
| Deterministic coin tossing | Not built. It bounds the depth for any keys, but an update changes several nodes per level, and the reference program would be long |

Chosen keys can make a crit-bit path 9 nodes deep per key byte, so 2,304 for the longest row key, and the sender has to store
a row for each level. We accepted that bound: it is about 0.2 ms of hashing, less than one disk read. We first expected
such a path to cross at most 4 pages. The test showed 94, because a page of 32 children covers only 31 nodes of a chain.

Leaves hold up to 1 KiB of records and are hashed flat. An item then costs 0.8 SHA-256 blocks, against 6 for a leaf and an inner node
of its own, which is what makes verifying a page on load and importing a snapshot cheap. An account costs 11 blocks
instead of about 9. The price is that a proof carries up to 1 KiB of neighbours, and a proof of absence that ends at a module carries that module.

Nodes store no key prefix. An update takes a sample key from the bucket that it is about to visit anyway.

## Both trees on the same store

`state_cost COMMITMENT WORKLOAD ACCOUNTS ROWS TRANSACTIONS BLOCKS THREADS` at aea54f3, a checkpoint every 16 blocks, on idle
2-core machines with 8 GiB and an uncapped disk. One run each; the differences are far above the noise. The figures
are per written key and exclude contract execution. A `hashed` state also maintains the ordered tree, whose share is the `ordered` row.

| Workload | Rows | Tree | CPU µs | `apply` µs | Bytes written | Pages read |
|---|---|---|---|---|---|---|
| Packs of 50, uniform owners | 3M | hashed | 28.3 | 9.2 | 334 | 0.63 |
| | | ordered | 2.4 | 0.50 | 51 | 0.01 |
| | 100M | hashed | 92.1 | 33.6 | 1,453 | 1.70 |
| | | ordered | 3.2 | 0.54 | 70 | 0.03 |
| The same with 1M owners | 350M | ordered | 5.3 | 0.61 | 160 | 0.06 |
| `arcade` mix, 60,000 accounts | none | hashed | 8.7 | 4.7 | 200 | 0.03 |
| | | ordered | 2.6 | 1.4 | 96 | 0 |
| | 100M | hashed | 72.4 | 25.7 | 1,002 | 0.69 |
| | | ordered | 9.3 | 2.8 | 123 | 0.01 |
| The same with 1M accounts | 350M | ordered | 22.2 | 3.5 | 900 | 0.17 |
| Transfers, 15,000 a block | none | hashed | 3.5 | 1.8 | 26 | 0 |
| | | ordered | 1.4 | 0.47 | 13 | 0 |
| Uniformly random updates | 100M | hashed | 230 | 68 | 5,461 | 3.87 |
| | | ordered | 75 | 9.6 | 2,532 | 1.47 |

A stored entry took 9.7 bytes in the ordered tree and 33 with both. The hashed tree loses even on random keys: its
records do not compress, and a page costs four hashes per entry to load, so its pages must be small and its index large.
It also slows the keys that are hot, because they are spread over the depth of the whole state. Better storage alone halved the old
3,180 bytes per row at three times the size, and did nothing for the CPU time.

## Cache misses

Hashing was 4 to 8% of the first profile, and the rest was mostly pointer chasing. Two changes were measured together, twice each in
alternation on a busy machine, so only the ratios mean much. The first aligns inner nodes to cache lines, loads a bucket's lines at once, and
compares the last 8 bytes of a key first: the last byte alone filtered nothing, because every name in a row key ends in 0. It is the only one
that affects reads, which fell by 22 to 35%. The second walks the paths of 128 updates level by level before applying them. With both, `apply` fell
by 30% for `arcade` on either tree and by 17% for transfers.

## Version 1 as a side tree

The hashed tree is the same code with another sort key and one entry per leaf. It keeps whole records rather than hashes, so
that a version 1 snapshot, which is in hash order, needs no lookup per row. Importing one needs an external sort for the ordered tree.
A chain that stays on version 1 pays for both trees, in binary nodes instead of the earlier 16-way ones.

Checked against the binary of b1a3053 on a live chain: the new node migrated its directory, an old follower installed the new
node's snapshot, each binary verified the other's snapshot file, and the roots matched under load.

## Keys that miss

Only running a transaction reveals its keys.

| Option | Outcome |
|---|---|
| Run later transactions on I/O threads | Not built. Each thread needs its own instances, it preempts the executing thread on 2 cores, and one transaction's keys still load one by one |
| The leader defers a transaction at its first miss | Not built. A contract could miss only after a losing draw, and draw again in the next block |
| Discarded runs on the executing thread, in which a miss starts its read and returns nothing | Chosen. It needs no thread, and one run starts the reads of all independent keys |

`preadv2` with `RWF_NOWAIT` tells a miss from a hit in the page cache, so a warm state never pays for a discarded run. Each wait and each
miss found earns the fuel of one disk read, which bounds the waste at about the time that was lost anyway. The leader's trial limit
already counts real time, so a sender whose runs wait for the disk loses its turn to the others.
