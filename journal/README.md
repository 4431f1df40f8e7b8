# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. An entry
describes the code at the time of writing. The [manual](../README.md#documentation) describes the present, and
[performance](../docs/reference/performance.md) has the current figures.

## Bills and protocol rules

- [recorded-inputs-and-billing](recorded-inputs-and-billing.md): How time, randomness and CPU time are settled once and replayed.
- [fuel-schedule](fuel-schedule.md): Calibrating fuel prices and the band.
- [resource-prices](resource-prices.md): Paying for bytes, cold keys and compilation.
- [cost-search](cost-search.md): An automatic search for unbilled work, and the prices of version 3.
- [sponsors-and-deferred-calls](sponsors-and-deferred-calls.md): Sponsors, calls after a draw and ABI fingerprints. Its calls after a draw are **superseded**, from protocol version 3 on, by [isolated-draws](isolated-draws.md).
- [isolated-draws](isolated-draws.md): Draws that no player can cancel, and calls that stay owed.
- [protocol-versions](protocol-versions.md): Running several protocol versions in one binary.

## Contract engine and execution

- [fuel-instrumentation](fuel-instrumentation.md): Counting fuel and stack use deterministically.
- [instance-reuse](instance-reuse.md): Reusing contract instances.
- [compilation](compilation.md): The interpreter, and the compiler in a child process.
- [code-loading](code-loading.md): Loading code without stalling a block.
- [contract-code-speed](contract-code-speed.md): Why a battle is slower than native code.
- [execution-cost](execution-cost.md): The first profile of executing a transaction.
- [overlapped-lookups](overlapped-lookups.md): Overlapping the cache misses of execution.
- [parallel-execution](parallel-execution.md): Optimistic parallel execution.
- [signature-verification](signature-verification.md): Batched signature verification.

## Mempool and scheduling

- [mempool-overload](mempool-overload.md): Throttling rejections, and refusing before parsing.
- [forwarding](forwarding.md): Forwarding by credit against pushing.
- [backlog-order](backlog-order.md): The order in which a backlog drains. Its priority by age is **superseded** by [fair-scheduling](fair-scheduling.md).
- [fair-scheduling](fair-scheduling.md): Sharing a block by cost. Its cost classes, misfits and pacing are **superseded** by [real-time-account](real-time-account.md).
- [real-time-bounds](real-time-bounds.md): Bounding the real time of a call. Its unbilled time and omissions are **superseded** by [real-time-account](real-time-account.md), and its protected fuel, from protocol version 3 on, by [isolated-draws](isolated-draws.md).
- [real-time-account](real-time-account.md): One account of real time, and a leader that always seals.

## The leader and the node

- [node-structure](node-structure.md): The node's tasks, and streaming a block while it is built. Its single ledger type is **superseded** by [ledger-state-machines](ledger-state-machines.md).
- [ledger-state-machines](ledger-state-machines.md): The ledger as three state machines.
- [leader-throughput](leader-throughput.md): The cost of the leader's thread.
- [handover](handover.md): Drafts, and the handover between leaders.
- [leader-pipeline](leader-pipeline.md): The seal, and what limits a leader. Its routes for chunks are **superseded** by [long-links](long-links.md).
- [slow-quorum](slow-quorum.md): Progress when the quorum is slow. Its reliance on the block budget is **superseded** by [block-sizing](block-sizing.md) and then [capacity-estimate](capacity-estimate.md).
- [block-sizing](block-sizing.md): Sizing blocks without a capacity setting. Its flow window is **superseded** by [capacity-estimate](capacity-estimate.md).
- [capacity-estimate](capacity-estimate.md): Pacing by the quorum's reported replay rate.
- [leader-threads](leader-threads.md): Leaving only execution to the executing thread.
- [slow-disks](slow-disks.md): Slow disks in every quorum.

## Consensus

- [consensus-adapter](consensus-adapter.md): How much of Commonware to use.
- [rejoin-gate](rejoin-gate.md): Keeping a restarted producer from voting twice. Its poll, which counted every reply, is **superseded** by [lost-disks](lost-disks.md).
- [lost-disks](lost-disks.md): Lost disks across epochs.
- [degraded-producers](degraded-producers.md): Skipping slow, distant and frozen leaders. Its median rule for clocks is **superseded** by [network-keys-and-clocks](network-keys-and-clocks.md).

## Network

- [relay-tree](relay-tree.md): How followers get blocks. Its choice of a parent is **superseded** by [follower-routes](follower-routes.md).
- [follower-routes](follower-routes.md): Choosing a parent, and the path of a follower's transactions.
- [follower-readiness](follower-readiness.md): When a follower is ready.
- [follower-memory](follower-memory.md): An idle follower's memory.
- [catch-up](catch-up.md): Catch-up by ranges.
- [private-relay](private-relay.md): The network key, and fair shares of the relay port. Its plaintext stages are **superseded** by [network-keys-and-clocks](network-keys-and-clocks.md).
- [network-keys-and-clocks](network-keys-and-clocks.md): Replacing the network key, and correcting clocks.
- [long-links](long-links.md): Datagrams and regional routes for long, lossy links.
- [bursts-across-regions](bursts-across-regions.md): What limits capacity across regions, and the lag that distance allows.

## State and history

- [state-tree](state-tree.md): The hashed tree of protocol version 1, in fjall. **Superseded** by [ordered-state](ordered-state.md) and [page-log](page-log.md).
- [large-state](large-state.md): Writing to a state larger than the cache. **Superseded** by [ordered-state](ordered-state.md) and [page-log](page-log.md).
- [ordered-state](ordered-state.md): A state tree in key order.
- [page-log](page-log.md): Storing the state's pages in a log.
- [minting-rate](minting-rate.md): Minting 100,000 rows a second on two cores.
- [snapshots](snapshots.md): Verifiable snapshots.
- [block-log](block-log.md): The block log and its indexes.
- [history-packs](history-packs.md): Packs and the archive. Its trust in a pack's heights is **superseded** by [one-history](one-history.md).
- [one-history](one-history.md): Linking the archive to the node's chain.
- [history-tags](history-tags.md): Finding transactions by sponsor and by topic.

## API

- [api-cost](api-cost.md): The cost of the HTTP API per transaction.
- [api-request-cost](api-request-cost.md): The cost of one request and one subscription. Its waiting and subscriptions are **superseded** by [player-sockets](player-sockets.md).
- [api-fair-shares](api-fair-shares.md): Sharing the API between clients at one address.
- [api-models](api-models.md): One source for the API's types.
- [stale-nodes](stale-nodes.md): When a node is stale, and what it then answers.
- [early-receipts](early-receipts.md): Receipts before the replay, over HTTP. **Superseded** by [player-sockets](player-sockets.md).
- [player-sockets](player-sockets.md): One WebSocket per player.
- [reverse-proxies](reverse-proxies.md): Running behind nginx and HAProxy.

## SDKs, pages and commands

- [contract-sdk](contract-sdk.md): A contract SDK that works offline.
- [contract-build-safety](contract-build-safety.md): Contracts that cannot wrap, and contracts with dependencies.
- [contract-sdk-features](contract-sdk-features.md): Debug messages, composite types, indexes and views.
- [index-upgrades](index-upgrades.md): Upgrades that break an index.
- [event-topics](event-topics.md): Where an event's topics are declared.
- [typescript-client](typescript-client.md): The TypeScript client's outcomes, types and cost. Its failover times are **superseded** by [client-websocket](client-websocket.md).
- [stored-transactions](stored-transactions.md): Never paying twice across reloads and tabs.
- [stale-answers-in-pages](stale-answers-in-pages.md): Stale answers in the client and the pages.
- [client-websocket](client-websocket.md): The client's WebSocket and its failover.
- [client-cpu-limits](client-cpu-limits.md): Choosing a CPU limit without a simulation.
- [embedded-web-pages](embedded-web-pages.md): Web pages inside the node.
- [pages-on-protocol-2](pages-on-protocol-2.md): The explorer and the client on protocol version 2.
- [sign-up-service](sign-up-service.md): The sign-up service.
- [operator-safeguards](operator-safeguards.md): Refusing an operator's mistakes before they are sent.

## Testing, reviews and measurements

- [devnet-and-load-generator](devnet-and-load-generator.md): Devnets and the load generator.
- [simulation](simulation.md): The seeded simulation.
- [promise-audit](promise-audit.md): The audit of real processes.
- [independent-review](independent-review.md): A review of the fault fixes and protocol version 2.
- [attacks-on-draws](attacks-on-draws.md): A review of protocol version 3 and the scheduler, as a cheating player.
- [shared-native-code](shared-native-code.md): Why a leader interprets code that only it may have compiled.
- [arcade-review](arcade-review.md): A review of roles, sponsors, draws and the private network.
- [player-connection-review](player-connection-review.md): A review of sockets, feeds, proxies and the TypeScript client.
- [storage-review](storage-review.md): A review of the storage under real faults.
- [history-review](history-review.md): A review of the history, the archive and the exports.
- [network-review](network-review.md): A review of the leader, the scheduler and the long links under combined faults.
- [baseline](baseline.md): The first working network, before any tuning.
- [latency-and-capacity](latency-and-capacity.md): The first tuning of 21 producers. Its figures are **superseded** by [as-deployed-measurements](as-deployed-measurements.md).
- [as-deployed-measurements](as-deployed-measurements.md): Measurements of release 0.2.0 through followers. Most are **superseded** by the next entry.
- [measurements-on-real-networks](measurements-on-real-networks.md): Measurements with a connection per player, slow validators, and a link limit that could not lift.
