# The structure of the node

> The node's tasks, and streaming a block while it is built. Its single ledger type is **superseded** by [ledger-state-machines](ledger-state-machines.md).

## Problem

Chunks, seals, votes, certificates, fetched blocks and disk syncs arrive in any order, and some never
arrive. A node has to reach the same verdict in every order, replay while the block is still being
built, and run unchanged in a seeded simulation.

## Decisions

**One level-triggered ledger task.** An input only records a fact: this chunk arrived, this block is
on disk, the engine asks about this id. One function then does whatever the facts allow. The
alternative, a future per consensus request that awaits its block, was not built: the engine cancels
a pending `verify` when the view ends, and replay has to outlive it.

**Simplex without marshal.** Marshal delivers whole blocks after the seal, and in this version can
deliver one before its certificate is durable. We need chunks before the seal and the opposite order,
so the node stores, streams and fetches blocks itself. Producers and followers then share one catch-up.

**A failed stream is not a verdict.** A leader can stream one body and seal another. If streamed
replay fails for any reason, the node compares the body with the header and replays it whole, or
fetches it. The id covers neither the body nor the header's signature, so both are checked before a
fetched block enters the tree. Otherwise one peer could get an honest block marked invalid.

**Forwarded transactions bypass the leader's mempool.** The pool holds only what this node is
responsible for. A leader keeps forwarded bytes for its own view and decodes them when the block has
room. No pending bill exists for them, so a fork switch has nothing to restore.

**Forwarding goes to one leader at a time.** The starting design sent everything to the current and
the next leader. The next leader's seal is at least 500 ms away, so it loses nothing if it gets the
leftovers when the current block has been replayed. That halves forwarding traffic.

**Transactions carry their public keys.** It costs 33 bytes each, and makes signature checks
independent of state, so they run a stage ahead of replay, also in catch-up.

**Epochs end on demand.** A fixed epoch length would restart the engine regularly for no change. The
last block of an epoch carries the next producer set, so a few headers with certificates prove every
set from genesis.

## What went wrong

- The first two-minute run with one producer at a quarter core, on a machine at load 89, reported
  3,286 of 480,000 transactions lost, and 351 were in no block. The slow producer stayed ready and
  kept its clients waiting until their expiry. A node that is four blocks behind now ends
  `wait=final` with `not_ready`, and clients move on.
- A restart after pruning failed in epoch 0, because the engine's anchor was read from the genesis
  block. The simulation found it.
- The metrics assumed that a local Prometheus counter flushes when dropped. Only local histograms
  do. The test that compares the counters with receipts found it.
