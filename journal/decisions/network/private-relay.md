# A private relay port with fair shares

> The network key, and fair shares of the relay port. Its plaintext stages are **superseded** by [network-keys-and-clocks](network-keys-and-clocks.md).

## Problem

Anyone who reached port 8481 could become a child and download every block and a snapshot. One host could
also take all 128 connections, or all 16 serving permits, which were held until the last byte was written.
Each of up to eleven concurrent responses could be 256 MiB.

## Who may connect

Only the shared key was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A list of followers' keys on every node | 1,000 lists change with every new machine |
| Followers' keys on the chain | A new follower needs the chain to learn who may serve it, and version 1 has no such table |
| A certificate per node, signed by an operator's key | It excludes one machine only with revocation lists or expiry, and followers have no correct clock |
| A key derived from the genesis | The genesis and the chain id are given to clients |
| One shared key | Chosen. Excluding a machine needs a new key |

The handshake is the mesh's, with the same Ed25519 key at both ends. It adds one round trip and no dependency.

The first release closes a connection whose first length prefix exceeds 1 KiB. Our preamble is such a prefix, so
a node with `allow_plaintext` learns in one round trip that it must dial again. The same fact replaces a version
negotiation: new messages are sent only on encrypted connections. Two rolling restarts are the minimum, because the
first upgraded node must accept plaintext and the last state must refuse it.

Four producers and three followers of b1a3053 were upgraded this way on one machine. After each of the 14 restarts,
each follower got 50 transactions: all 2,100 became final, and all roots matched. Three of 92 slots were missed, never
two in a row. Afterwards b1a3053 without the key stayed at height 0.

## Fair shares

A fixed limit for each address would have broken every devnet, where all nodes share one address, and it wastes the
capacity of an idle server. `FairPool` instead lets any host use everything, and takes leases back from the largest holder
when another host asks. A lease without progress for 5 s can be taken by its own host too. One structure serves for
connections, waiting requests and unsent bytes.

Revoking at once between equals was rejected: in a mass join, handshakes would displace each other and none would finish.

A faulty key holder can still make a node buffer one response of 256 MiB, and one more as its parent. A lower bound needs
blocks that are verified while they arrive, which the format of `Blocks` does not allow.

## Segment size

Commonware's sockets have no option for it, so the node has its own (`consensus/src/tcp.rs`). The stall of
`backlog-order.md` was not reproduced on these sockets, but pings create its precondition, steady traffic from the
receiver. The cost is not measured: under random loss, a loss-based congestion control's throughput is proportional to the
segment size. Links with an MTU of 9,000 or less are unaffected.
