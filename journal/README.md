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
- [unreproduced-reports](unreproduced-reports.md): Earlier reports that led to no change.
- [limits-of-the-brief](limits-of-the-brief.md): Where the manual qualifies the brief.
- [changed-tests-review](changed-tests-review.md): Review of the tests and promises that changed after 0.3.0.
- [cost-of-fixes](cost-of-fixes.md): What the fixes of 0.4.0 cost on the main path.

## Open bugs

- [accepted-calls-expire-in-overload](bug-accepted-calls-expire-in-overload.md): Under overload, the pool accepts calls that expire before a block has room for them.
- [burst-of-entries-cancels-loss](bug-burst-of-entries-cancels-loss.md): A burst of small receipts or of large calls cancels a loss on links of 100 Mbit/s.
- [call-sent-without-backup](bug-call-sent-without-backup.md): A call is sent without a backup in a browser that denies IndexedDB.
- [cleared-guest-key-returns](bug-cleared-guest-key-returns.md): A guest's key returns after `localStorage.clear()`.
- [clocks-without-agreed-time](bug-clocks-without-agreed-time.md): More than `f` clocks that are behind from their start slow the chain, or stall its launch.
- [cpu-limit-cancels-loss](bug-cpu-limit-cancels-loss.md): On producers with a CPU limit, a long losing path costs its view, so the player draws again.
- [dropped-session-is-reinstated](bug-dropped-session-is-reinstated.md): A pending `add_key` can reinstate an expired session key that another addition has dropped.
- [duplicate-key-unseen](bug-duplicate-key-unseen.md): A second node with a producer's key can vote while the first one's votes are in no certificate.
- [earlier-protocol-versions](bug-earlier-protocol-versions.md): Chains on protocol versions 1 to 3 keep the faults of their rules.
- [excess-sockets-evict-each-other](bug-excess-sockets-evict-each-other.md): Players beyond a follower's connection limit evict each other.
- [flood-at-shared-address](bug-flood-at-shared-address.md): A flood over many connections limits the other players at its address.
- [group-fills-owed-calls](bug-group-fills-owed-calls.md): A group's owed calls can stop the draws of a game's other players.
- [index-changes-for-unseen-rows](bug-index-changes-for-unseen-rows.md): An index's function can change unnoticed for values that no row has yet.
- [isolated-node-serves-abandoned-blocks](bug-isolated-node-serves-abandoned-blocks.md): A node that has not heard of a recovery serves abandoned blocks.
- [large-receipt-cancels-loss](bug-large-receipt-cancels-loss.md): On a thin link, a large receipt costs its view, so the player draws again.
- [large-transaction-costs-a-view](bug-large-transaction-costs-a-view.md): On thin links, each attempt to include a large transaction can delay everyone by a few seconds.
- [large-unverified-responses](bug-large-unverified-responses.md): A faulty peer can make a node buffer two responses of 96 MiB.
- [late-clock-beside-stopped-producers](bug-late-clock-beside-stopped-producers.md): With `f` producers down, one clock that is behind at a restart costs most slots.
- [leader-only-caches](bug-leader-only-caches.md): Rows or code that only a leader has cached can cost it its view.
- [long-call-cancels-earlier-loss](bug-long-call-cancels-earlier-loss.md): Under a CPU limit, a long call without a draw cancels the loss before it.
- [long-keys-raise-charges](bug-long-keys-raise-charges.md): One player's long keys raise the charge for another's key.
- [long-thin-links-keep-backlog](bug-long-thin-links-keep-backlog.md): On links that are both thin and long, the backlog after a halt costs further views.
- [mistyped-player-key](bug-mistyped-player-key.md): About one in 16 mistyped players' keys is accepted.
- [producer-ends-drawn-run](bug-producer-ends-drawn-run.md): A dishonest producer can end any run as `time_exceeded` after its draw.
- [queued-removal-lost](bug-queued-removal-lost.md): A collected call is reported again if the browser crashes before the removal is recorded.
- [quorum-restart-pauses](bug-quorum-restart-pauses.md): A restart of more than `f` producers pauses the chain for seconds.
- [random-reads-exceed-disk](bug-random-reads-exceed-disk.md): On a state that exceeds memory, calls with random keys can outrun the disk and expire.
- [raw-blocks-are-public](bug-raw-blocks-are-public.md): Anyone who reaches the API can rebuild the state, although snapshots are only for the admin address.
- [receipt-before-storage](bug-receipt-before-storage.md): A follower can restart below a receipt that it has sent.
- [refusal-waits-for-expiry](bug-refusal-waits-for-expiry.md): A refusal that the client cannot find before sending takes until the expiry.
- [released-vote-conflicts](bug-released-vote-conflicts.md): An emptied producer can sign a nullify vote that conflicts with its lost finalize vote.
- [replay-prolongs-halt](bug-replay-prolongs-halt.md): A halt for emptied producers grows with the chain, and the 21-producer audit fails on a slow machine.
- [reports-without-votes-enlarge-blocks](bug-reports-without-votes-enlarge-blocks.md): Faulty producers that report fast replay and withhold some votes make those blocks too large for a slow quorum.
- [request-prolongs-failover](bug-request-prolongs-failover.md): One player's draws delay the skip of a failed leader.
- [schedule-uses-stale-probes](bug-schedule-uses-stale-probes.md): `epoch schedule` trusts probes from before the end of a key rotation.
- [signed-limit-undoes-later-one](bug-signed-limit-undoes-later-one.md): A pending allowance or quota from `tx sign` can undo a later one.
- [slow-draw-delays-long-calls](bug-slow-draw-delays-long-calls.md): Between distant producers, a slow draw delays the long calls of other little-used actions.
- [stall-accumulates-candidates](bug-stall-accumulates-candidates.md): The block log grows for as long as views advance without a final block.
- [stopped-run-prolongs-failover](bug-stopped-run-prolongs-failover.md): After a pause or CPU contention, a producer's failure stops the chain for 1.2 s.
- [undetected-overflow](bug-undetected-overflow.md): Some arithmetic wraps, and an action outlasts the overflow of its call after a draw.
- [unpaid-with-each-sponsor](bug-unpaid-with-each-sponsor.md): A player can leave the resources of one call unpaid with each sponsor.
- [very-slow-quorum-halts](bug-very-slow-quorum-halts.md): Views that need over 12 s halt the chain.
- [volume-snapshots-replace-blocks](bug-volume-snapshots-replace-blocks.md): Final blocks can be replaced after `f + 1` producers restore volume snapshots.
- [wait-outlasts-extension](bug-wait-outlasts-extension.md): A path that waits for the disk for over 1.5 s after its draw can be cancelled.

## Closed bugs

- [abandoned-node-without-conflict](bug-abandoned-node-without-conflict.md): A node on an abandoned branch served its blocks if pruning hid the conflict.
- [abandoned-simulations-deadlock-api](bug-abandoned-simulations-deadlock-api.md): Abandoned simulations deadlocked a node's API until a restart.
- [abandoned-snapshot-replaces-blocks](bug-abandoned-snapshot-replaces-blocks.md): Live nodes replaced their final blocks with a snapshot of an abandoned branch.
- [abi-estimate-limits-throughput](bug-abi-estimate-limits-throughput.md): The estimate of ABI parsing limited a game with many actions to about 40 calls a second.
- [aborted-watcher-drops-outcome](bug-aborted-watcher-drops-outcome.md): An aborted watcher removed an executed transaction without reporting it.
- [aborted-write-counts-as-saved](bug-aborted-write-counts-as-saved.md): While IndexedDB aborted its writes, calls and new guest keys had no backup.
- [accepted-gap-keeps-alert](bug-accepted-gap-keeps-alert.md): The gap of a recovery counted as a failure of the archive forever.
- [account-list-balance-title](bug-account-list-balance-title.md): The column `Balance (coins)` was ignored.
- [account-list-rows-above-header](bug-account-list-rows-above-header.md): Accounts above the header of a list were dropped.
- [account-list-shifted-cells](bug-account-list-shifted-cells.md): An unquoted `1,500` gave an account a balance of 1.
- [account-list-unclosed-quote](bug-account-list-unclosed-quote.md): A stray double quote dropped the rest of an account list.
- [account-show-omits-recovery](bug-account-show-omits-recovery.md): `account show` omitted a role's right to recover accounts.
- [announced-messages-exceed-memory-limit](bug-announced-messages-exceed-memory-limit.md): Sockets that announced large messages at once exceeded `api.max_buffered_bytes` many times over.
- [announcement-prolongs-failover](bug-announcement-prolongs-failover.md): One player's large receipts made a failed leader stop the chain for 4 s.
- [api-accepts-empty-ranges](bug-api-accepts-empty-ranges.md): The API gave empty totals for a range that was inverted or started in the future.
- [api-caches-keep-abandoned-blocks](bug-api-caches-keep-abandoned-blocks.md): After installing a snapshot of another branch, a ready node served abandoned blocks.
- [archive-damage-unnoticed](bug-archive-damage-unnoticed.md): A writer did not notice damage to an archived pack that it kept.
- [archive-thread-panic](bug-archive-thread-panic.md): A panic silently ended packing or archiving.
- [back-button-cached-reads](bug-back-button-cached-reads.md): After the Back button, a page got old answers that were marked as current.
- [backup-of-stale-node](bug-backup-of-stale-node.md): A backup of a stale node gave no warning.
- [backup-read-once-pays-twice](bug-backup-read-once-pays-twice.md): A transfer was paid twice although IndexedDB had its backup.
- [batch-hides-refusal-height](bug-batch-hides-refusal-height.md): The response to a batch did not say which state had refused a transaction.
- [batch-rotation-loses-session](bug-batch-rotation-loses-session.md): A signed batch that replaces a session key leaves neither key.
- [bench-reconnects-without-backoff](bug-bench-reconnects-without-backoff.md): `bench` reconnected without backoff.
- [browser-crash-loses-guest-key](bug-browser-crash-loses-guest-key.md): A crash of the browser could lose a new guest's only key.
- [browser-crash-pays-twice](bug-browser-crash-pays-twice.md): After a crash of the browser, a repeated call paid twice.
- [browser-crash-restores-ended-session](bug-browser-crash-restores-ended-session.md): A crash of the browser undid "End session".
- [browser-crash-restores-removed-key](bug-browser-crash-restores-removed-key.md): A crash of the browser could bring back a guest's removed key.
- [call-dropped-after-unban](bug-call-dropped-after-unban.md): A call that a ban had removed stayed pending after the ban, and expired.
- [callee-uses-reservation](bug-callee-uses-reservation.md): Under protocol versions 1 and 2, a callee could use up the reservation of a draw.
- [calls-hang-after-full-disk](bug-calls-hang-after-full-disk.md): Every call of a page hung after the disk had been full.
- [capacity-lowers-cpu-limit](bug-capacity-lowers-cpu-limit.md): `--capacity` lowered `max_transaction_cpu_us` silently and for good.
- [censoring-parent-is-kept](bug-censoring-parent-is-kept.md): A follower kept a relay parent that dropped its transactions.
- [changed-archive-index](bug-changed-archive-index.md): Someone who could write to the archive could hide transactions from lookups.
- [changed-pack-is-served](bug-changed-pack-is-served.md): An archived pack with recomputed checksums was served with another root and draw.
- [cleared-site-data-drops-write](bug-cleared-site-data-drops-write.md): After the site's data was cleared, an open tab dropped its next write to IndexedDB.
- [client-installs-invalid-key](bug-client-installs-invalid-key.md): The TypeScript client installed values that are no public keys.
- [client-lifetime-drifts](bug-client-lifetime-drifts.md): While block time runs slow, the TypeScript client signed ever longer lifetimes.
- [clock-bounds-never-converge](bug-clock-bounds-never-converge.md): Producers that started apart lost most slots while block time was ahead.
- [clock-step-keeps-nodes-stale](bug-clock-step-keeps-nodes-stale.md): After the producers' clocks stepped back, healthy nodes stayed stale for 30 s or without end.
- [clock-steps-stall-chain](bug-clock-steps-stall-chain.md): More than `f` clocks that stepped stalled the chain, and a repaired step forward halted it.
- [clock-taken-for-block-time](bug-clock-taken-for-block-time.md): Two uses of the clock were wrong while block time was ahead of it.
- [cold-keys-cancel-loss](bug-cold-keys-cancel-loss.md): The CPU time of many cold keys could end only the losing path.
- [collected-call-pending-after-crash](bug-collected-call-pending-after-crash.md): After a browser crash, a new transfer got an earlier one's receipt.
- [collected-transaction-pending-again](bug-collected-transaction-pending-again.md): A collected purchase became pending again, and the next identical purchase got its receipt.
- [command-fails-over-to-abandoned-branch](bug-command-fails-over-to-abandoned-branch.md): A running export failed over to a node on an abandoned branch.
- [command-range-start](bug-command-range-start.md): `--from 0`, a future start and an inverted range gave empty exports and totals.
- [command-refused-by-older-state](bug-command-refused-by-older-state.md): Commands accepted a refusal from a state older than one that they had read.
- [command-time-rounding](bug-command-time-rounding.md): `--from` and `--to` with a fraction of a second selected the wrong block.
- [command-totals-from-old-node](bug-command-totals-from-old-node.md): `account history` printed the totals of a 0.2.0 node under their new meaning.
- [commands-end-at-gateway-error](bug-commands-end-at-gateway-error.md): A long command ended at a proxy's first 502.
- [commands-fail-behind-proxy](bug-commands-fail-behind-proxy.md): Behind a proxy, one restored follower failed exports, backups and lookups.
- [completed-range-skips-branch-check](bug-completed-range-skips-branch-check.md): A feed that resumed after its last block ended without a check of the branch.
- [concurrent-calls-open-connections](bug-concurrent-calls-open-connections.md): Each concurrent repeated call opened its own HTTP connection.
- [concurrent-renewals-fail](bug-concurrent-renewals-fail.md): Concurrent renewals of one session key can fail as stale.
- [config-check-skips-api-settings](bug-config-check-skips-api-settings.md): `config check` accepted API settings with which the node does not start.
- [conflicting-node-serves-blocks](bug-conflicting-node-serves-blocks.md): A node that knew of another branch kept serving its own blocks.
- [consensus-port-panic](bug-consensus-port-panic.md): A node panicked if its consensus port was in use for a moment.
- [copied-key-creates-second-chain](bug-copied-key-creates-second-chain.md): `chain create` with a copy of the key, or a link to it, started a second chain.
- [copy-without-stamp-counts-as-intact](bug-copy-without-stamp-counts-as-intact.md): A copied data directory counted as intact if its stamp was missing or unreadable.
- [corrupt-page-stays-ready](bug-corrupt-page-stays-ready.md): A node that met a corrupt state page in a request stayed ready.
- [corrupt-voting-record-becomes-valid](bug-corrupt-voting-record-becomes-valid.md): A corrupt voting record was rewritten as a valid one.
- [cpu-exceeded-replaces-overflow](bug-cpu-exceeded-replaces-overflow.md): `cpu_exceeded` replaced an overflow, which was then charged.
- [csv-end-of-data-line](bug-csv-end-of-data-line.md): One player's line `\.` kept an export from loading with `psql`.
- [csv-null-escape](bug-csv-null-escape.md): One player's U+0000 kept an export from loading as `jsonb`.
- [cubic-finalization](bug-cubic-finalization.md): Finalizing a long run of notarized blocks took cubic time.
- [damaged-abandoned-pack](bug-damaged-abandoned-pack.md): A damaged pack of an abandoned branch stopped the recovery and all archiving.
- [damaged-local-pack-stops-archiving](bug-damaged-local-pack-stops-archiving.md): One damaged local pack stopped all archiving and pruning.
- [damaged-log-stops-packing](bug-damaged-log-stops-packing.md): One flipped bit in the block log ended all packing and archiving.
- [damaged-pack-blocks-repairs](bug-damaged-pack-blocks-repairs.md): A local pack that could not be repaired stopped the repair of all later ones.
- [damaged-pack-prevents-start](bug-damaged-pack-prevents-start.md): A missing or recently damaged pack kept a node from starting.
- [damaged-pack-stops-pruning](bug-damaged-pack-stops-pruning.md): A node exited over a damaged pack that it was about to prune.
- [damaged-pack-without-archive](bug-damaged-pack-without-archive.md): Without an archive, a damaged pack gave errors for good.
- [deep-keys-cancel-loss](bug-deep-keys-cancel-loss.md): A player who deepened its own keys turned every loss into `time_exceeded`.
- [delayed-node-is-fresh](bug-delayed-node-is-fresh.md): A follower whose links delayed all blocks by 8 to 12 s reported itself as fresh.
- [delayed-producer-expires-calls](bug-delayed-producer-expires-calls.md): Every call that a producer with a delayed link accepted expired.
- [delayed-producer-resends-calls](bug-delayed-producer-resends-calls.md): A delayed producer spent its credit on copies that were still under way, so calls expired under load.
- [dependency-overflow-billed](bug-dependency-overflow-billed.md): Overflows in a dependency's operators were billed.
- [dependency-panic-text](bug-dependency-panic-text.md): A player's text in a dependency's panic counted as an overflow.
- [deployment-expires-on-thin-links](bug-deployment-expires-on-thin-links.md): On thin links, a large deployment expired where 0.3.0 completed it.
- [deployment-owes-compilation](bug-deployment-owes-compilation.md): A deployment whose limit omitted its compilation was admitted, failed and was billed.
- [deployment-stalls-thin-links](bug-deployment-stalls-thin-links.md): A deployment that the links could not carry stalled the chain repeatedly until it expired.
- [detached-index-goes-stale](bug-detached-index-goes-stale.md): An index that left its table stayed readable and went stale.
- [disk-outage-suspends-game](bug-disk-outage-suspends-game.md): After an outage of all disks, a game stayed stopped for 39 s more.
- [distant-producer-loses-mesh](bug-distant-producer-loses-mesh.md): A producer 1.8 s away did not regain its consensus connections.
- [distant-voter-halts-chain](bug-distant-voter-halts-chain.md): A distant producer stayed behind once another had stopped, and the chain halted.
- [division-overflow-charged](bug-division-overflow-charged.md): A division that overflowed was charged.
- [dropped-call-stays-pending](bug-dropped-call-stays-pending.md): A call that the node would never offer again stayed `pending`.
- [duplicate-causes-retryable-error](bug-duplicate-causes-retryable-error.md): A second tab got an error that invited it to repeat the first tab's call.
- [duplicate-key-joins-mesh](bug-duplicate-key-joins-mesh.md): A second node with a producer's key took the connections of restarted peers.
- [duration-overflow-charged](bug-duration-overflow-charged.md): Some overflows of `Duration` were charged.
- [earlier-release-key-overwrites-backup](bug-earlier-release-key-overwrites-backup.md): A key of release 0.3.0 that a crash brought back could overwrite a later guest's backup.
- [emptied-producers-flood-polls](bug-emptied-producers-flood-polls.md): Emptied producers flood each other with polls while they catch up.
- [empty-journal-section-drops-votes](bug-empty-journal-section-drops-votes.md): A crash at the start of a journal section let the next commit prune votes that were never copied.
- [empty-node-adopts-abandoned-branch](bug-empty-node-adopts-abandoned-branch.md): An empty or restored node installed an abandoned snapshot although its seeds were live.
- [empty-producer-never-joins](bug-empty-producer-never-joins.md): After a recovery from a snapshot, an empty producer never caught up.
- [endless-loop-never-fits](bug-endless-loop-never-fits.md): Under overload with a low fuel budget, an endless loop closed the heavy lane and was never billed.
- [executed-transaction-is-refused](bug-executed-transaction-is-refused.md): A node answered `refused` for a transaction that it had admitted and that was executed.
- [exit-after-frozen-node](bug-exit-after-frozen-node.md): A script took 30 s to exit after it had left a frozen node.
- [expired-sessions-renewal-fails](bug-expired-sessions-renewal-fails.md): Of two expired session keys that were renewed at once, one failed.
- [explorer-filtered-history-height](bug-explorer-filtered-history-height.md): A filtered history in the explorer did not say that it ends at a height.
- [explorer-misread-filters](bug-explorer-misread-filters.md): The explorer misread five kinds of filter.
- [explorer-previous-answer](bug-explorer-previous-answer.md): The explorer showed the previous answer under a changed question.
- [explorer-restricted-sponsor](bug-explorer-restricted-sponsor.md): The explorer showed a banned or paused sponsor's allowance as available.
- [export-of-large-response-has-hex](bug-export-of-large-response-has-hex.md): An export wrote the valid values of a large response as hex.
- [export-retries-no-part](bug-export-retries-no-part.md): One failed request ended `snapshot export`.
- [extension-stalls-chain](bug-extension-stalls-chain.md): One player could stop finality for 12 s with rows that only the leader had cached.
- [failed-import-restarts-at-once](bug-failed-import-restarts-at-once.md): A writer whose import kept failing restarted every 23 s.
- [failed-lookup-withholds-results](bug-failed-lookup-withholds-results.md): One failed lookup withheld the results of a connection's other transactions.
- [failed-removal-not-repeated](bug-failed-removal-not-repeated.md): A call that returned on a full disk was reported again to the next identical one.
- [failed-sync-breaks-restore](bug-failed-sync-breaks-restore.md): A failed sync during a restore from the archive left a directory that never opened.
- [failed-wait-drops-later-lines](bug-failed-wait-drops-later-lines.md): A passing fault in the wait for a deployment made `tx send` drop the rest of its input.
- [failover-test-faults-unused-node](bug-failover-test-faults-unused-node.md): The TypeScript failover test sometimes drained a node that its client did not use.
- [feed-blocks-its-socket](bug-feed-blocks-its-socket.md): A socket sent nothing while one of its feeds waited for a block.
- [feed-skips-recovered-blocks](bug-feed-skips-recovered-blocks.md): A feed that was resumed after a recovery silently skipped the new branch's blocks.
- [final-transaction-becomes-pending](bug-final-transaction-becomes-pending.md): A resent transaction was `pending` on the node that had reported it as final.
- [final-transaction-counted-twice](bug-final-transaction-counted-twice.md): A final transaction counted as a charge and as a pending bill, so the player's next move was refused.
- [final-without-receipt-ends-command](bug-final-without-receipt-ends-command.md): A command gave up on a receipt that one node could not return.
- [fingerprint-omitted-after-error](bug-fingerprint-omitted-after-error.md): After one failed request, `tx sign` and `contract call` omitted the ABI fingerprint.
- [first-deployment-expires-later-lines](bug-first-deployment-expires-later-lines.md): `tx send` let later lines expire while it waited for a first deployment.
- [follower-of-delayed-producer-is-fresh](bug-follower-of-delayed-producer-is-fresh.md): The follower of a delayed producer reported 8 s old state as fresh.
- [follower-ready-below-late-parent](bug-follower-ready-below-late-parent.md): A follower that started below a stale parent became fresh on old state.
- [foreign-file-erases-votes](bug-foreign-file-erases-votes.md): A foreign file made a producer delete its journal while its disk counted as intact.
- [forwarded-calls-wait-for-expiry](bug-forwarded-calls-wait-for-expiry.md): Calls that a follower accepted just before a pause got no answer until they expired.
- [game-keeps-pasted-key](bug-game-keeps-pasted-key.md): The game kept a pasted key after its removal.
- [game-keeps-recovery-notice](bug-game-keeps-recovery-notice.md): The game kept saying that the staff had not recovered an account after they had.
- [game-outage-messages](bug-game-outage-messages.md): The game explained denied storage and outages wrongly.
- [game-outdated-refusals](bug-game-outdated-refusals.md): The game showed a refusal after its cause had ended.
- [game-recovery-messages](bug-game-recovery-messages.md): The game made false statements during an account's recovery.
- [game-sends-partial-key](bug-game-sends-partial-key.md): The game sent part of a secret key to the node as an account's name.
- [game-sign-up-mixes-keys](bug-game-sign-up-mixes-keys.md): A key that was loaded during a slow sign-up was stored under the new account's name.
- [grant-reaches-new-key](bug-grant-reaches-new-key.md): A prepared grant reached a key that was added meanwhile.
- [guest-key-backup-not-restored](bug-guest-key-backup-not-restored.md): After a crash, the game did not show a guest's backed-up key, and then deleted it.
- [handshake-limits-round-trip](bug-handshake-limits-round-trip.md): Above a round trip of 1.5 s, a node that missed a block did not catch up.
- [header-stream-fails-on-status](bug-header-stream-fails-on-status.md): The Rust client's stream of headers failed after 5 idle seconds.
- [healthy-links-delay-large-calls](bug-healthy-links-delay-large-calls.md): A stopped producer delayed calls of 34 KB by up to 32 s on healthy links.
- [heavy-backlog-expires-light-calls](bug-heavy-backlog-expires-light-calls.md): A group's heavy overflows made another throttled player's valid calls expire.
- [heavy-calls-wait-for-holder](bug-heavy-calls-wait-for-holder.md): Under overload, small but expensive calls ran only when the producer that held them led.
- [heavy-rejection-drains-throttle](bug-heavy-rejection-drains-throttle.md): One player's heavy rejection got another throttled player's valid calls refused for minutes.
- [height-header-below-answer](bug-height-header-below-answer.md): `Meterchain-Height` was below the height that the answer came from.
- [history-omits-events-before-topic](bug-history-omits-events-before-topic.md): Histories and feeds silently omitted the events from before a topic was declared.
- [history-page-has-hex-values](bug-history-page-has-hex-values.md): A history page gave valid values as hex, and exports wrote them.
- [history-pages-report-later-heights](bug-history-pages-report-later-heights.md): A feed that started after a later history page's `height` skipped events.
- [holder-blocks-role-reduction](bug-holder-blocks-role-reduction.md): A role's holder could make each reduction of the role stale.
- [hot-contract-test-depends-on-speed](bug-hot-contract-test-depends-on-speed.md): A test of the compile trigger fails on a stalled machine.
- [http-feeds-block-requests](bug-http-feeds-block-requests.md): Six feeds over HTTP/1.1 blocked a browser's reads and calls.
- [hung-archive-directory](bug-hung-archive-directory.md): Requests for archived blocks got no answer while the archive's directory hung.
- [ignored-sigchld](bug-ignored-sigchld.md): A node that inherited an ignored SIGCHLD compiled nothing.
- [import-fails-without-last-certificate](bug-import-fails-without-last-certificate.md): A restore failed on an intact archive whose last block had no certificate of its own.
- [imported-event](bug-imported-event.md): An event of another project was absent from feeds and topic history.
- [incomplete-restore-succeeds](bug-incomplete-restore-succeeds.md): A restore from the archive exited 0 with nothing or a part restored.
- [index-bypassed-by-helper](bug-index-bypassed-by-helper.md): A helper that took `&Table` wrote an `IndexedTable` without its indexes.
- [index-check-misses-delay](bug-index-check-misses-delay.md): An index missed the rows written between a deployment and its activation.
- [index-check-old-sdk](bug-index-check-old-sdk.md): `contract deploy` checked no index of a module built with the SDK of 0.2.0.
- [index-check-samples-rows](bug-index-check-samples-rows.md): `contract deploy` accepted an index function that changed only after the first 200 rows.
- [index-check-without-attribute](bug-index-check-without-attribute.md): `contract deploy` skipped an index without `#[table]`.
- [indexed-table-alias](bug-indexed-table-alias.md): `deploy` did not check the indexes of a table whose type had a path or an alias.
- [interrupted-backup-leaves-file](bug-interrupted-backup-leaves-file.md): Each interrupted backup left a hidden file.
- [interrupted-call-hides-id](bug-interrupted-call-hides-id.md): An interrupted command never showed the id of its transaction.
- [interrupted-pipeline-hides-ids](bug-interrupted-pipeline-hides-ids.md): Ctrl-C on `tx send 2>&1 | tee LOG` left no id in the log.
- [invalid-calls-stay-in-pool](bug-invalid-calls-stay-in-pool.md): Calls whose key was no longer valid kept their space and their pending bills until they expired.
- [ipv6-addresses-bypass-api-limits](bug-ipv6-addresses-bypass-api-limits.md): Each IPv6 address of one host had its own share of the API's limits.
- [json-omits-stale](bug-json-omits-stale.md): Four commands omitted `"stale": true` from their JSON.
- [json-output-omits-results](bug-json-output-omits-results.md): `tx send --json` printed nothing although transactions had executed.
- [key-change-repeated-after-reload](bug-key-change-repeated-after-reload.md): A change of keys that was repeated after a reload ran twice, or was reported as refused.
- [key-change-repeated-by-second-tab](bug-key-change-repeated-by-second-tab.md): A second tab repeated a change of keys that was undecided when its call began.
- [key-reload-ends-after-panic](bug-key-reload-ends-after-panic.md): A panic ended the reloading of network keys.
- [key-removed-on-full-disk-returns](bug-key-removed-on-full-disk-returns.md): "Remove the key" on a full disk showed no error, and a crash brought the key back.
- [lagging-follower-closes-sockets](bug-lagging-follower-closes-sockets.md): After one pause, a busy follower kept closing all of its sockets.
- [lagging-writer-needs-restart](bug-lagging-writer-needs-restart.md): A writer with some blocks stayed behind its pruned peers until someone restarted it.
- [large-overflow-expires](bug-large-overflow-expires.md): Under a flood of small rejections, a large overflow got no receipt.
- [large-receipt-waits-for-archive](bug-large-receipt-waits-for-archive.md): A large receipt of an archived block waited for other clients' archive reads.
- [large-transactions-stall-thin-links](bug-large-transactions-stall-thin-links.md): On thin links, one player's large calls cost one view after another.
- [late-clock-raises-view-timeout](bug-late-clock-raises-view-timeout.md): A late clock raised the view timeout to 12 s.
- [late-clock-skips-seed-check](bug-late-clock-skips-seed-check.md): A producer whose clock was behind did not ask its seeds at its start.
- [late-old-node-never-exits](bug-late-old-node-never-exits.md): A node that missed a protocol switch retried forever instead of exiting with code 3.
- [late-resume-marks-live-archive](bug-late-resume-marks-live-archive.md): A late `chain resume` marked the running chain's archive as abandoned for good.
- [leader-declines-before-requesting-parent](bug-leader-declines-before-requesting-parent.md): A leader whose parent block was withheld declined its turn before it had asked for that block.
- [list-becomes-map](bug-list-becomes-map.md): `contract deploy` accepted a change from a list with repeated keys to a map.
- [live-branch-needs-clock](bug-live-branch-needs-clock.md): An archive writer repaired nothing after a recovery while block time differed from its clock.
- [long-call-waits-for-rotation](bug-long-call-waits-for-rotation.md): A call that was too long for the interpreter waited one rotation if its contract was not compiled.
- [long-cursor-fails-in-upgrade](bug-long-cursor-fails-in-upgrade.md): During the upgrade from 0.3.0, paged histories and totals failed behind a proxy.
- [long-draws-delay-light-calls](bug-long-draws-delay-light-calls.md): On producers with a CPU limit, one player's long draws doubled the latency of the others.
- [long-run-blocks-catch-up](bug-long-run-blocks-catch-up.md): One certificate could finalize more blocks than fit in a catch-up response.
- [loosened-audit](bug-loosened-audit.md): The audit did not hold followers to their receipts, and accepted `pending` for an expired key.
- [lost-blocks-fail-other-times](bug-lost-blocks-fail-other-times.md): Exports by time failed on both sides of lost blocks.
- [lost-pack-fails-other-times](bug-lost-pack-fails-other-times.md): One missing pack failed exports and totals of other times.
- [lost-pack-hides-older-packs](bug-lost-pack-hides-older-packs.md): One lost or damaged archived pack hid all older ones.
- [lost-range-includes-stored-blocks](bug-lost-range-includes-stored-blocks.md): The error for a lost block named stored blocks as lost.
- [map-argument-breaks-owed-call](bug-map-argument-breaks-owed-call.md): `contract deploy` accepted a map argument that an owed call cannot fill.
- [market-feed-reads-one-page](bug-market-feed-reads-one-page.md): The marketplace's feed omitted events after a short page.
- [mesh-ignores-network-key](bug-mesh-ignores-network-key.md): A producer that ran through a recovery halted the resumed chain, even with a new network key.
- [missed-follower-halts-producers](bug-missed-follower-halts-producers.md): While a follower that missed a recovery ran, one producer's restart stopped every producer.
- [missed-producer-halts-resumed-chain](bug-missed-producer-halts-resumed-chain.md): A producer that missed a recovery halted the resumed chain when it started.
- [missed-slot-reconnects-clients](bug-missed-slot-reconnects-clients.md): One missed slot made the TypeScript clients that waited for a block reconnect.
- [missed-slot-reconnects-producers-clients](bug-missed-slot-reconnects-producers-clients.md): One missed slot still made a producer's clients reconnect.
- [missing-chain-id-is-rewritten](bug-missing-chain-id-is-rewritten.md): A data directory without its chain id was adopted by any genesis.
- [module-charge-within-reservation](bug-module-charge-within-reservation.md): A run ended as `resources_exceeded` within its reservation.
- [new-follower-skips-snapshot](bug-new-follower-skips-snapshot.md): An empty follower could replay the whole chain although producers offered a snapshot.
- [new-guest-overwrites-backup](bug-new-guest-overwrites-backup.md): A new guest account overwrote the only copy of another guest's key.
- [nginx-archive-ejects-followers](bug-nginx-archive-ejects-followers.md): An unavailable archive made nginx leave out healthy followers.
- [nginx-delays-reads-on-halted-chain](bug-nginx-delays-reads-on-halted-chain.md): On a halted chain, nginx delayed every request at each frozen follower.
- [nginx-frozen-follower](bug-nginx-frozen-follower.md): Behind nginx, HTTP requests waited at a frozen follower.
- [nginx-restarted-follower](bug-nginx-restarted-follower.md): On a halted chain, nginx failed a third of the requests once a follower had restarted.
- [nginx-submits-to-stale-follower](bug-nginx-submits-to-stale-follower.md): With one follower dead and one cut off, nginx gave a submission to the cut-off one.
- [non-voters-count-as-fast](bug-non-voters-count-as-fast.md): Producers that never voted counted towards the quorum for which blocks were sized.
- [obsolete-lost-record](bug-obsolete-lost-record.md): The record of a filled gap made later damage look permanent.
- [old-commands-fail-on-roles](bug-old-commands-fail-on-roles.md): The commands of 0.2.0 fail on an account with a role once the nodes are upgraded.
- [old-guest-overwrites-new-backup](bug-old-guest-overwrites-new-backup.md): Saving or removing one guest's key destroyed the only copy of another's.
- [old-node-omits-sponsored](bug-old-node-omits-sponsored.md): Beside a 0.2.0 node, histories and totals could miss what a sponsor had paid.
- [old-tab-leaves-backup](bug-old-tab-leaves-backup.md): A call that only a tab of release 0.3.0 collected was reported again.
- [older-backup-counts-as-newer](bug-older-backup-counts-as-newer.md): A guest key whose backup had failed was never backed up, and the key that it replaced came back.
- [one-rejection-throttles-sender](bug-one-rejection-throttles-sender.md): One rejection that waited for room in a block throttled its sender.
- [ordinary-events-prolong-failover](bug-ordinary-events-prolong-failover.md): With events of 600 bytes after each draw, a failed leader stopped the chain for up to 4 s.
- [origin-with-default-port](bug-origin-with-default-port.md): An entry of `api.cors_origins` with its default port matched no browser.
- [outdated-limit-waits-for-expiry](bug-outdated-limit-waits-for-expiry.md): A repeated call waited for its expiry after an unseen fall of its allowance.
- [overlapping-lost-records](bug-overlapping-lost-records.md): After a repeated recovery, lost blocks were answered as retryable.
- [oversized-message-resets-socket](bug-oversized-message-resets-socket.md): The sender of an oversized socket message got a reset instead of close code 1009.
- [overtaken-read](bug-overtaken-read.md): A slow read returned older state than the client had returned meanwhile.
- [owed-calls-fill-quota](bug-owed-calls-fill-quota.md): One player's owed calls stopped every player's draws.
- [owed-calls-without-bound](bug-owed-calls-without-bound.md): Many accounts could store owed calls without a bound.
- [own-directory-locked](bug-own-directory-locked.md): After an import from the archive, a node sometimes found its own directory locked.
- [pacing-caps-distant-links](bug-pacing-caps-distant-links.md): Paced streams made calls expire on distant links.
- [pack-exceeds-s3-upload-limit](bug-pack-exceeds-s3-upload-limit.md): A pack above 5 GiB could not be uploaded to S3.
- [pages-read-admin-address](bug-pages-read-admin-address.md): `api.cors_origins` let pages read metrics and snapshots on the admin address.
- [panic-classification](bug-panic-classification.md): The SDK took a player's text for an overflow, and missed those of `core`.
- [panic-hook-unchecked-release](bug-panic-hook-unchecked-release.md): Another Rust release could silently change which panics count as overflows.
- [parquet-export-memory](bug-parquet-export-memory.md): A Parquet export of a 12 MB table needed 4.3 GiB.
- [partial-packs-ignored](bug-partial-packs-ignored.md): Imports and recoveries ignored `partial-blocks/`.
- [passwords-in-output](bug-passwords-in-output.md): `state diff`, usage errors and configuration errors printed passwords and a secret key.
- [past-range-waits-on-halted-chain](bug-past-range-waits-on-halted-chain.md): A subscription to a past range waited silently for as long as the chain was halted.
- [pending-contract-change](bug-pending-contract-change.md): A pending resumption or deployment undid a later change.
- [pending-key-change](bug-pending-key-change.md): A pending change of keys undid a later revocation.
- [pending-pause-or-restriction](bug-pending-pause-or-restriction.md): A pending pause, or a restriction without a base, can undo a later change.
- [pending-restriction-or-session-key](bug-pending-restriction-or-session-key.md): A pending session key or restriction undid a later change.
- [prefixed-secret-is-printed](bug-prefixed-secret-is-printed.md): A secret key with a `0x` prefix in place of its path is printed.
- [prepared-deployment-unchecked](bug-prepared-deployment-unchecked.md): A prepared deployment was not checked after its activation.
- [prepared-end-undoes-renewed-offer](bug-prepared-end-undoes-renewed-offer.md): A prepared `end-sponsorship` ends an offer that was renewed after a recovery.
- [probe-accepts-wrong-host](bug-probe-accepts-wrong-host.md): `epoch schedule` took any host that accepted connections on the right port for the producer.
- [producer-without-mesh-is-ready](bug-producer-without-mesh-is-ready.md): A producer without consensus connections stayed ready, and every call that it accepted expired.
- [proven-account-omits-ban](bug-proven-account-omits-ban.md): `getProvenAccount` showed a banned account like any other.
- [pruned-follower-behind-proxy](bug-pruned-follower-behind-proxy.md): Behind a proxy, one restored follower made the client discard purchases and end feeds.
- [pruned-live-copy-stops](bug-pruned-live-copy-stops.md): A copy of a running node that prunes refused to start.
- [pruned-seed-is-no-objection](bug-pruned-seed-is-no-objection.md): An import from the archive took a pruned seed for no objection.
- [quorum-margin-counts-non-voters](bug-quorum-margin-counts-non-voters.md): `quorum_margin` counted producers that could not vote.
- [raised-timeout-awaits-lost-view](bug-raised-timeout-awaits-lost-view.md): Producers waited up to 12 s in a view that could no longer become final.
- [read-only-node-prunes-unarchived](bug-read-only-node-prunes-unarchived.md): A node with a read-only archive pruned blocks that the archive lacked.
- [recovery-reinstates-key](bug-recovery-reinstates-key.md): A pending recovery reinstated a key that the owner had added and revoked.
- [recovery-reinstates-session-key](bug-recovery-reinstates-session-key.md): A pending recovery reinstated a removed session key.
- [refused-deployment-is-validated-for-free](bug-refused-deployment-is-validated-for-free.md): Admission validated the module of each refused deployment for free.
- [refusing-seed-halts-chain](bug-refusing-seed-halts-chain.md): A seed that closed connections kept a healthy quorum halted after an outage.
- [regular-players-wait-behind-burst](bug-regular-players-wait-behind-burst.md): At a follower, regular players waited behind the whole burst of other accounts.
- [relay-repeats-large-transaction](bug-relay-repeats-large-transaction.md): Two relays sent every copy of a large transaction, which cost views on links that could carry it.
- [removal-base-shifts-with-revoked-keys](bug-removal-base-shifts-with-revoked-keys.md): With 32 revoked keys, the wrong removals made a pending `remove_key` stale.
- [removed-guest-key-returns](bug-removed-guest-key-returns.md): A removed guest key came back from its backup.
- [removed-released-key-returns](bug-removed-released-key-returns.md): A key of release 0.3.0 returns after its removal on a full disk.
- [renamed-topic-blocks-searches](bug-renamed-topic-blocks-searches.md): Renaming a topic field made every earlier range unsearchable.
- [repeated-deployment-unchecked](bug-repeated-deployment-unchecked.md): A repeated `tx submit` of a deployment neither waited nor checked.
- [repeated-pause-undoes-resumption](bug-repeated-pause-undoes-resumption.md): A pause that was signed during a pause undid the resumption.
- [repeated-post-pays-twice](bug-repeated-post-pays-twice.md): One call paid twice when the browser repeated its POST.
- [replaced-deployment-fails-send](bug-replaced-deployment-fails-send.md): `tx send` failed if its deployment was replaced before the input ended.
- [replaced-key-without-backup](bug-replaced-key-without-backup.md): A key that replaced another on a full disk had no backup, and the page showed no error.
- [resend-withholds-batch](bug-resend-withholds-batch.md): One resent transaction made a late follower refuse a whole batch.
- [resends-reach-one-dead-leader](bug-resends-reach-one-dead-leader.md): A delayed producer sent every resend to the same dead leader.
- [resent-line-reported-unexecuted](bug-resent-line-reported-unexecuted.md): A repeated `tx send` reported "did not execute" for a payment that then executed.
- [restore-counts-skipped-blocks](bug-restore-counts-skipped-blocks.md): A restore from the archive counted the blocks that its snapshot skipped.
- [restored-snapshot-does-not-spread](bug-restored-snapshot-does-not-spread.md): A halted network could not be recovered from a snapshot on one node.
- [restored-writer-leaves-gap](bug-restored-writer-leaves-gap.md): Restoring the archive's writer left a permanent gap.
- [resubmitted-deployment-waits](bug-resubmitted-deployment-waits.md): Submitting a deployment again after its rollback waited and failed.
- [resume-advice-names-no-objects](bug-resume-advice-names-no-objects.md): The advice of `chain resume` did not say which objects to delete.
- [resume-discards-certified-blocks](bug-resume-discards-certified-blocks.md): `chain resume` abandoned final blocks that its producer held.
- [resume-keeps-lost-certificates](bug-resume-keeps-lost-certificates.md): `chain resume` left the chain halted if a journal was ahead of its block log.
- [resumed-export-keeps-old-range](bug-resumed-export-keeps-old-range.md): A resumed export kept the range of its first run.
- [resumed-feeds-repeat-reads](bug-resumed-feeds-repeat-reads.md): Feeds that resumed together each read the same stored blocks.
- [retried-call-not-exported](bug-retried-call-not-exported.md): An export showed a retried payment only as failed.
- [retry-undoes-shortened-session](bug-retry-undoes-shortened-session.md): `createSession` can reinstate a shortened session.
- [return-to-abandoned-branch](bug-return-to-abandoned-branch.md): A recovery that returned to an abandoned branch left the other one valid in the archive.
- [reversed-heights-export-nothing](bug-reversed-heights-export-nothing.md): An export from height N to N − 1 succeeded with no rows.
- [revocation-restores-base](bug-revocation-restores-base.md): A pending grant undid a revocation that had restored the account.
- [revoked-copy-hides-valid-copy](bug-revoked-copy-hides-valid-copy.md): A pending copy with a revoked key hid a validly signed copy of the same transaction.
- [role-recovers-sponsor](bug-role-recovers-sponsor.md): A recovery role could take over a sponsor.
- [row-reader-dead-after-recovery](bug-row-reader-dead-after-recovery.md): After a recovery, a client that had read only rows failed with `node_behind`.
- [row-without-key-parts](bug-row-without-key-parts.md): `getRow` failed for a table whose key is `()`.
- [rust-client-time-drifts](bug-rust-client-time-drifts.md): The Rust client's time drifted while block time ran slow.
- [rust-socket-send-deadlock](bug-rust-socket-send-deadlock.md): The Rust client's socket deadlocked on a send.
- [s3-needs-clock-and-restart](bug-s3-needs-clock-and-restart.md): A wrong clock or a replaced S3 key made the archive unavailable.
- [s3-requests-not-retried](bug-s3-requests-not-retried.md): Occasional S3 errors kept every large snapshot out of the archive.
- [saved-clock-skips-seed-check](bug-saved-clock-skips-seed-check.md): A producer whose clock restarted at its shutdown time did not ask its seeds.
- [saved-height-skips-new-branch](bug-saved-height-skips-new-branch.md): A service that resumed a subscription from a saved height skipped a recovery's blocks.
- [saved-position-waits-on-halted-chain](bug-saved-position-waits-on-halted-chain.md): With `after`, a subscription to a past range waited silently on a halted chain.
- [scan-refuses-key-outside-prefix](bug-scan-refuses-key-outside-prefix.md): `scanRows` failed with a message about a cursor if `after` was outside `prefix`.
- [schedule-ignores-network-key](bug-schedule-ignores-network-key.md): `epoch schedule` accepts new producers that the mesh refuses.
- [search-ignores-dropped-deployments](bug-search-ignores-dropped-deployments.md): After 1,024 deployments, searches by topic silently omitted older events.
- [search-ignores-removed-topic](bug-search-ignores-removed-topic.md): After a topic was removed, totals and exports omitted events and succeeded.
- [second-chain-create](bug-second-chain-create.md): `chain create` on emptied producers replaced final blocks.
- [second-check-compares-module-with-itself](bug-second-check-compares-module-with-itself.md): The check after an activation compared the new module with itself.
- [second-tab-after-replacement](bug-second-tab-after-replacement.md): A second tab paid again after the first tab had replaced its transaction.
- [second-tab-during-planning](bug-second-tab-during-planning.md): A second tab paid again if its call was still being planned while the first executed.
- [second-tab-resends-refused](bug-second-tab-resends-refused.md): A second tab that followed the guide sent a transaction that the first had reported as refused.
- [secret-as-path-is-printed](bug-secret-as-path-is-printed.md): A secret key in place of its file's path was printed.
- [secret-in-usage-error](bug-secret-in-usage-error.md): A usage error repeated a secret key.
- [seed-dropped](bug-seed-dropped.md): A seed that once led to the node itself was never dialled again.
- [send-blocks-on-stderr](bug-send-blocks-on-stderr.md): `tx send` blocked if its caller read only stdout.
- [sent-deployment-returns-early](bug-sent-deployment-returns-early.md): `tx send` returned before a first or forced deployment was active.
- [sent-deployment-unchecked](bug-sent-deployment-unchecked.md): `tx send` made none of a deployment's checks.
- [session-renewal-fails-in-second-tab](bug-session-renewal-fails-in-second-tab.md): `createSession` failed in one of two tabs that renewed a stored key together.
- [setup-refuses-last-producers](bug-setup-refuses-last-producers.md): The set-up steps fail on the last producers.
- [shallow-vacancy-stays-unknown](bug-shallow-vacancy-stays-unknown.md): A deep follower could take minutes to learn of a shallower vacancy.
- [shared-stderr-pipe-blocks](bug-shared-stderr-pipe-blocks.md): Runs of `tx send` that share an unread stderr pipe block.
- [sign-out-fails-grant](bug-sign-out-fails-grant.md): A player's sign-out made a prepared grant fail on the chain.
- [sign-pipe-exits-during-restart](bug-sign-pipe-exits-during-restart.md): `tx sign` exited if a ban arrived while its node restarted.
- [sign-up-burst](bug-sign-up-burst.md): One address took every sign-up with concurrent requests.
- [sign-up-counts-repeats](bug-sign-up-counts-repeats.md): A repeated sign-up request used up its address's limit.
- [sign-up-dead-after-recovery](bug-sign-up-dead-after-recovery.md): After a recovery, the sign-up service answered 503 until the chain regained its height.
- [sign-up-drops-credentials](bug-sign-up-drops-credentials.md): The sign-up service and `contract serve` forwarded requests without their URL's credentials.
- [sign-up-frozen-node](bug-sign-up-frozen-node.md): The sign-up service waited for a frozen node.
- [sign-up-hides-abandoned-branch](bug-sign-up-hides-abandoned-branch.md): The sign-up service replaced a ready node's `branch_abandoned` with a stale node's answer.
- [sign-up-idle-connections](bug-sign-up-idle-connections.md): The sign-up service kept silent connections for ever.
- [sign-up-ignores-raised-limit](bug-sign-up-ignores-raised-limit.md): Sign-up refused an address for up to an hour after the role's limit was raised.
- [sign-up-restart-resets-limit](bug-sign-up-restart-resets-limit.md): A restart of the sign-up service reset each address's hourly count.
- [sign-up-statuses](bug-sign-up-statuses.md): Sign-up answered invalid requests with undocumented statuses.
- [signed-bans-expire](bug-signed-bans-expire.md): A batch of bans expired while `tx sign` read its accounts.
- [signed-batch-expires-on-slow-link](bug-signed-batch-expires-on-slow-link.md): A batch of `tx sign` expired before it was written, on a link with a round trip of 1 s.
- [signed-deployment-skips-draw-check](bug-signed-deployment-skips-draw-check.md): Only `contract deploy` refused a module that cancels a draw.
- [signed-deployment-unchecked](bug-signed-deployment-unchecked.md): `tx sign` signed a deployment without the upgrade check.
- [signed-key-change-has-no-base](bug-signed-key-change-has-no-base.md): `tx sign` did not tie a change of keys to the account's state.
- [silent-seeds-confirm-archive](bug-silent-seeds-confirm-archive.md): An empty node imported an abandoned branch when no seed answered or one S3 request failed.
- [simulated-limit-omits-signatures](bug-simulated-limit-omits-signatures.md): A transaction with surplus signatures was refused as `invalid_max_cpu`.
- [simultaneous-tabs-pay-twice](bug-simultaneous-tabs-pay-twice.md): Two tabs that made an identical call within 10 ms both paid.
- [slewed-blocks-look-old](bug-slewed-blocks-look-old.md): New blocks were reported as seconds old while block time was ahead of the clocks.
- [slow-call-starves-long-calls](bug-slow-call-starves-long-calls.md): Between distant producers, one slow call made other contracts' long calls expire.
- [slow-disk-cancels-loss](bug-slow-disk-cancels-loss.md): A slow disk ended only the losing path as `time_exceeded`.
- [slow-follower-stays-stale](bug-slow-follower-stays-stale.md): A follower that kept up at a lag of one to three blocks stayed unready after one pause.
- [slow-link-stops-export](bug-slow-link-stops-export.md): `blocks export` never finished on a slow link.
- [slow-retry-suspends-all-retries](bug-slow-retry-suspends-all-retries.md): Slow retries of one callee postponed every `retry_call`.
- [slow-syncs-halt-chain](bug-slow-syncs-halt-chain.md): Slow syncs on every producer halted the chain.
- [slowest-snapshot-source](bug-slowest-snapshot-source.md): A snapshot download ran at the pace of its slowest source.
- [small-blocks-after-lost-views](bug-small-blocks-after-lost-views.md): After six consecutive leaders were cut off, blocks stayed smaller than the load.
- [small-disk-takes-no-snapshot](bug-small-disk-takes-no-snapshot.md): A node that pruned for lack of disk space took no snapshot.
- [small-receipts-cancel-loss](bug-small-receipts-cancel-loss.md): A batch of smaller receipts cancelled a loss on a thin link.
- [snapshot-adopts-abandoned-packs](bug-snapshot-adopts-abandoned-packs.md): A snapshot directly after a node's last pack kept the packs of another branch.
- [snapshot-failures-raise-no-alert](bug-snapshot-failures-raise-no-alert.md): No alert fired when every snapshot failed to reach the archive.
- [snapshot-import-not-repeatable](bug-snapshot-import-not-repeatable.md): `snapshot import` could not be run again after a late interruption.
- [socket-origin-ignores-scheme](bug-socket-origin-ignores-scheme.md): A page without TLS counted as the same origin as a socket with TLS.
- [socket-refuses-executed](bug-socket-refuses-executed.md): An overloaded socket answered `refused` for an executed transaction.
- [socket-splices-branches](bug-socket-splices-branches.md): After a recovery, a socket joined the new branch's blocks to abandoned ones.
- [sponsor-throttles-players](bug-sponsor-throttles-players.md): A sponsor or a contract's upgrade could get players throttled for ten minutes.
- [sponsorship-outlasts-recovery](bug-sponsorship-outlasts-recovery.md): A thief's sponsorship outlasted the account's recovery.
- [staged-snapshot-pins-state](bug-staged-snapshot-pins-state.md): A snapshot that was staged but never installed kept every later state file.
- [stale-allowance-estimate](bug-stale-allowance-estimate.md): A repeated call took 61 s once other actions had spent half of the allowance.
- [stale-node-reports-pending-limit](bug-stale-node-reports-pending-limit.md): A stale node with a full mempool refused calls as `pending_limit`.
- [stale-simulation-is-malformed](bug-stale-simulation-is-malformed.md): A stale node refused a valid simulation as `malformed`, by an outdated ABI.
- [start-clock-disables-native-code](bug-start-clock-disables-native-code.md): A producer whose clock was ahead at its start interpreted contracts as a leader.
- [state-ahead-of-block-log](bug-state-ahead-of-block-log.md): A file copy of a running node exited at every start.
- [stored-long-run-blocks-catch-up](bug-stored-long-run-blocks-catch-up.md): No node could catch up across a stored run of more than 256 MiB.
- [systemd-unit-paths](bug-systemd-unit-paths.md): `config systemd` wrote a path that systemd ignores.
- [table-export-loses-renamed-field](bug-table-export-loses-renamed-field.md): A table export at mixed heights wrote nulls for a renamed field.
- [table-export-mixes-branches](bug-table-export-mixes-branches.md): A table export that resumed after a recovery mixed two branches.
- [thief-blocks-recovery](bug-thief-blocks-recovery.md): A thief made every recovery fail by changing the account's keys.
- [thin-link-backlog-persists](bug-thin-link-backlog-persists.md): On thin links, a pause of 2 s left a backlog for as long as the load lasted.
- [topic-feed-on-old-nodes](bug-topic-feed-on-old-nodes.md): On nodes of release 0.3.0, a topic feed skipped the events after a recovery.
- [totals-from-old-node-behind-proxy](bug-totals-from-old-node-behind-proxy.md): Behind a proxy, `account history` still printed the totals of a 0.2.0 node.
- [truncated-journal-counts-as-intact](bug-truncated-journal-counts-as-intact.md): A journal that was truncated, deleted or damaged in a page counted as intact.
- [two-clocks-move-block-time](bug-two-clocks-move-block-time.md): After an undone step, a restart let `f + 1` wrong clocks move block time for good.
- [typescript-absent-topics](bug-typescript-absent-topics.md): `getEvents` with a topic returned nothing for a 0.2.0 node's receipt.
- [typescript-client-accepts-abandoned-blocks](bug-typescript-client-accepts-abandoned-blocks.md): The TypeScript client returned abandoned blocks and histories from a stale node.
- [typescript-client-dead-after-recovery](bug-typescript-client-dead-after-recovery.md): After a recovery, an open TypeScript client failed every read until the chain regained its height.
- [typescript-feed-across-recovery](bug-typescript-feed-across-recovery.md): A TypeScript subscription skipped the new branch's events after a recovery.
- [typescript-hex-of-large-response](bug-typescript-hex-of-large-response.md): The TypeScript client threw for valid events that a large response had in hex.
- [typescript-partial-totals](bug-typescript-partial-totals.md): `getAccountTotals` returned partial sums from a 0.2.0 node.
- [typescript-reconnection-burst](bug-typescript-reconnection-burst.md): TypeScript clients that a node dismissed all reconnected at once.
- [typescript-totals-from-old-node](bug-typescript-totals-from-old-node.md): `getAccountTotals` returned the totals of a 0.2.0 node under their new meaning.
- [unbounded-dry-run](bug-unbounded-dry-run.md): One call stopped replaying nodes for minutes.
- [unchecked-calls-block-sponsor](bug-unchecked-calls-block-sponsor.md): One player's calls to a stale node got all players of its sponsor refused.
- [uncompiled-draw](bug-uncompiled-draw.md): In the interpreter, only a long losing path ended as `time_exceeded`.
- [unconnected-producers-accepted](bug-unconnected-producers-accepted.md): `epoch schedule` accepted new producers that could not reach each other.
- [undeclared-index-refused](bug-undeclared-index-refused.md): An index that lost only its `#[table]` blocked every upgrade.
- [undone-clock-step-halts-chain](bug-undone-clock-step-halts-chain.md): Undoing a forward step of all clocks halted the chain for the length of the step.
- [unmetered-abi-check](bug-unmetered-abi-check.md): The ABI comparison cost an honest leader its view.
- [unread-backup-counts-as-empty](bug-unread-backup-counts-as-empty.md): After a crash, a slow disk made the browser's backups count as empty.
- [unreadable-evidence-is-ignored](bug-unreadable-evidence-is-ignored.md): A node that could not read its evidence directory continued after a conflict.
- [unstored-copy-is-pending](bug-unstored-copy-is-pending.md): A valid copy that the pool did not store was answered `pending`.
- [upgrade-breaks-owed-calls](bug-upgrade-breaks-owed-calls.md): An accepted upgrade made owed calls fail for good.
- [upgrade-changes-return-value](bug-upgrade-changes-return-value.md): `contract deploy` accepted a changed return type.
- [upgrade-check-skips-hex-rows](bug-upgrade-check-skips-hex-rows.md): The upgrade check skipped rows without a JSON form.
- [upgrade-check-skips-undeclared](bug-upgrade-check-skips-undeclared.md): A version that did not declare a table or an event hid a new index or a removed topic.
- [upgrade-expires-later-lines](bug-upgrade-expires-later-lines.md): `tx send` let later lines expire while it waited for an upgrade or a repeated deployment.
- [upgrade-step-omits-earlier-lines](bug-upgrade-step-omits-earlier-lines.md): The upgrade step for `tx sign` did not cover two batches of 0.3.0.
- [upgrade-without-abi](bug-upgrade-without-abi.md): A module without an ABI skipped every upgrade check.
- [verify-blames-block-for-snapshot](bug-verify-blames-block-for-snapshot.md): `verify --snapshot` blamed a valid block for a snapshot of another branch.
- [verify-fails-after-recovery](bug-verify-fails-after-recovery.md): `verify` could not check a chain that had resumed from a snapshot.
- [verify-fails-before-archive-link](bug-verify-fails-before-archive-link.md): `verify` calls healthy nodes unreachable for a minute after a recovery.
- [verify-matches-uncompared-node](bug-verify-matches-uncompared-node.md): `verify` reported `match` for a node of which it compared no block.
- [verify-passes-diverged-node](bug-verify-passes-diverged-node.md): `verify` passed a node that had stopped on a divergence.
- [voters-lack-code-after-restart](bug-voters-lack-code-after-restart.md): After a rolling restart, a player cancelled losses by costing leaders their views.
- [voting-record-falls-back](bug-voting-record-falls-back.md): One damaged copy of the voting record brought back the previous record.
- [wait-for-stale-speculation](bug-wait-for-stale-speculation.md): A voter waited for a speculative run on stale state.
- [watcher-drops-outcome](bug-watcher-drops-outcome.md): Another tab's watcher dropped an executed purchase without reporting it.
- [watcher-ends-in-outage](bug-watcher-ends-in-outage.md): Watchers and subscriptions that started during an outage failed for good.
- [weakened-scheduler-tests](bug-weakened-scheduler-tests.md): Two scheduler tests and two simulations had been weakened after they failed.
- [window-first-day](bug-window-first-day.md): An idle account can use nearly two allowances in 24 hours, which is the required behaviour.
- [writer-counts-old-searches](bug-writer-counts-old-searches.md): A writer's failed searches for a block counted for all later blocks.
- [writer-remedy-keeps-blocks](bug-writer-remedy-keeps-blocks.md): The documented remedy for a writer whose next blocks are lost left it waiting.
- [writer-restart-discards-sigterm](bug-writer-restart-discards-sigterm.md): A writer's restart discarded a SIGTERM.
- [writer-restart-ignores-archive](bug-writer-restart-ignores-archive.md): A restart did not help a writer whose next block every peer had pruned.
- [writer-restart-needs-old-binary](bug-writer-restart-needs-old-binary.md): A writer could not restart itself once its binary was replaced.
- [writer-restarts-at-archive-gap](bug-writer-restarts-at-archive-gap.md): An emptied writer restarted forever if its archive had a gap and no later snapshot.
- [writer-skips-import-ahead-of-clock](bug-writer-skips-import-ahead-of-clock.md): A writer skipped its import while block time was ahead of its clock.
- [writer-snapshot-deletes-blocks](bug-writer-snapshot-deletes-blocks.md): An archive writer deleted unarchived blocks when it installed a peer's snapshot.
- [writers-restart-forever](bug-writers-restart-forever.md): Emptied writers restarted forever if the only survivor was not a seed.
- [wrong-key-file-creates-second-chain](bug-wrong-key-file-creates-second-chain.md): `chain create` with a wrong `key_file` started a second chain.
- [wrong-page-stays-ready](bug-wrong-page-stays-ready.md): A state page with a valid checksum and the wrong hash left the node ready, and entered backups.
