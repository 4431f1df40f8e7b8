# Eight bugs in the fixes of the clients and the mirror

**Found by** a model that tested those fixes on real processes. Each showed in every one of two or three runs. Rows 2 to 5 and 7 do not occur in 0.5.0. None has a test yet.

| | Steps and symptom | Cause |
|---|---|---|
| 1 | On the season's page, click "Remove all other devices" and reload before the result. Sign in on a second device, and click again: it reports success, and that device keeps its session | `removeOtherDevices` in `contracts/season/web/account.js` takes the earlier receipt as its own. `web/src/game/passkeys.ts` repeats the removal |
| 2 | On the tutorial's `coin.html`, click Flip and reload before the result. Every later click throws `PendingTransactionError` | The record now stays until it is collected, and that page never collects it |
| 3 | Six sessions loop queries of 3 to 6 s on a mirrored table. After an upgrade that appends a field, the mirror stands still for over 90 s, against 4 s | `ALTER TABLE` always reaches its `lock_timeout` of 1.2 s |
| 4 | With `watchRows` on a row that never changes, freeze the socket's follower every 6 s. The TypeScript client's failover grows from 1 to 5 s | `socket.ts` counts each probe's timeout against a feed that has not advanced |
| 5 | The first contract has 100 events and no table. `export follow --until-height 0` exits with 0 and `is_complete`, without any rows | `planner.rs` computes `is_complete` after `create_tables_ahead`, whose 100 tables can all be for events |
| 6 | Under a `UNIQUE` index on text, two values that share 3,000 characters end the mirror with a duplicate key | Both are cut to the same text |
| 7 | With `postgresql://user@host:A/db?port=B`, the mirror writes to port A, and `psql` uses B | `split_hosts` takes the first port |
| 8 | `?keepalives=1` raises the keepalive time from 14 s to 119 min | `url.rs` skips its defaults for any option that starts with `keepalives` |

**Tests that became weaker.** The gateway's tests of overload, recoveries, retired quorums and rows run only on version 6, although the link of version 5 differs.
`export_consistency` counts only the events of `vault`.

**Untried.** The deletion after a recovery locks all event tables in one transaction.
